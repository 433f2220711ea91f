//! What a manager answers about its shard's past.

use std::rc::Rc;

use larkfs_base::{Bytes, Epoch, Ino, KIB, ShardId};
use larkfs_host::rpc::{self, Method, Service};
use larkfs_manager::{Failure, Manager, Managers, Tally};
use larkfs_meta::{Name, Redirect, Refusal};
use larkfs_shard::{Link, Obstacle, Page, Past, State, Version};
use serde::{Deserialize, Serialize};

use crate::{Answer, Error, Result};

pub(crate) const INODES_PER_QUESTION_MAX: usize = 256;
/// Answers share a connection with Raft.
const XATTR_BYTES_PER_ANSWER_MAX: usize = 256 * KIB;
const NAMES_PER_ANSWER_MAX: usize = 16_384;
const PAGES_PER_SEARCH_MAX: usize = 32;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Question {
    /// The answer may cover only the first few.
    Versions(Vec<Ino>),
    Lookup(Ino, Name),
    List(Ino, Option<Name>),
    /// Those that end above the offset.
    Extents(Ino, u64),
    ChangesSince(Epoch, Option<Bytes>),
    /// Hints, which must be looked up.
    LastNames(Vec<Ino>),
    /// Reads all the shard's names. The inodes must be sorted.
    SearchNames(Vec<Ino>, Option<Link>),
    /// Whether any segment is known to be unreadable today. Since level 7.
    HasLosses,
    /// See [`Past::last_rights`]. Since level 7.
    LastRights(Ino),
    /// See [`Manager::is_being_saved`]. Since level 9.
    IsBeingSaved(Ino),
}

#[derive(Serialize, Deserialize)]
pub(crate) struct AskPast {
    pub shard: ShardId,
    /// Or [`Epoch::END`], for the present.
    pub snapshot: Epoch,
    pub question: Question,
    /// A deposed manager's answers are right, but the cleaner may since have moved the bytes.
    pub needs_quorum: bool,
    pub complaint: bool,
}

impl rpc::Request for AskPast {
    const METHOD: Method = Method(Service::Manager, 42);
    type Reply = Result<Result<Answer>, Redirect>;
}

#[derive(Serialize, Deserialize)]
pub(crate) struct MarkAsScratch {
    pub dir: Ino,
    pub complaint: bool,
}

impl rpc::Request for MarkAsScratch {
    const METHOD: Method = Method(Service::Manager, 43);
    type Reply = Result<Result<(), Refusal>, Redirect>;
}

/// The reply may cover only the first few.
#[derive(Serialize, Deserialize)]
pub(crate) struct AskTallies {
    pub shard: ShardId,
    pub of: Vec<(Ino, Option<Name>)>,
    pub complaint: bool,
}

impl rpc::Request for AskTallies {
    const METHOD: Method = Method(Service::Manager, 44);
    type Reply = Result<Vec<Tally>, Redirect>;
}

pub(crate) fn serve(managers: &Managers) {
    managers.serve(|ask: &AskTallies| (ask.shard, ask.complaint), tally);
    managers.serve(|ask: &AskPast| (ask.shard, ask.complaint), answer);
    managers.serve(|mark: &MarkAsScratch| (mark.dir.shard(), mark.complaint), mark_as_scratch);
}

async fn answer(manager: Rc<Manager>, ask: AskPast) -> Result<Result<Answer>, Redirect> {
    let AskPast { snapshot, question, needs_quorum, .. } = ask;
    match snapshot {
        Epoch::END => manager.catch_up().await?,
        _ => manager.seal(snapshot).await?,
    }
    if needs_quorum {
        manager.barrier().await?;
    }
    match question {
        Question::Extents(ino, _) => manager.seal_contents(ino).await?,
        Question::IsBeingSaved(ino) => return Ok(Ok(Answer::Truth(manager.is_being_saved(ino).await?))),
        _ => {}
    }
    let (mut question, mut pages) = (question, 1);
    loop {
        let answer = manager.applied(|state| read(&manager, state, snapshot, &question)).await;
        match (&mut question, answer) {
            (Question::SearchNames(_, from), Ok(Answer::Links(Page { items, next: Some(next) })))
                if items.is_empty() && pages < PAGES_PER_SEARCH_MAX =>
            {
                (*from, pages) = (Some(next), pages + 1)
            }
            (_, answer) => return Ok(answer),
        }
    }
}

fn read(manager: &Manager, state: State<'_>, snapshot: Epoch, question: &Question) -> Result<Answer> {
    let at = |snapshot| manager.past(state, snapshot).ok_or(Error::Dropped);
    let past = at(snapshot)?;
    Ok(match question {
        Question::Versions(inos) => Answer::Versions(versions(past, inos)),
        Question::Lookup(dir, name) => Answer::Entry(past.entry(*dir, name)?),
        Question::List(dir, from) => Answer::Entries(past.entries(*dir, from.as_ref())?),
        Question::Extents(ino, after) => {
            Answer::Extents(past.attr(*ino).and(Ok(past.extents(*ino, *after)))?)
        }
        Question::ChangesSince(earlier, from) => {
            Answer::Changes(at(*earlier)?.changes_until(past, from.as_ref()))
        }
        Question::LastNames(inos) => {
            let last_name = |&ino| past.last_name(ino);
            Answer::LastNames(inos.iter().take(INODES_PER_QUESTION_MAX).filter_map(last_name).collect())
        }
        Question::SearchNames(inos, from) => Answer::Links(past.names_of(inos, from.as_ref())),
        Question::HasLosses => Answer::Truth(state.loss_summary().has_records()),
        Question::LastRights(ino) => Answer::Versions(vec![past.last_rights(*ino)]),
        Question::IsBeingSaved(_) => return Err(Refusal::Invalid.into()),
    })
}

fn versions(past: Past<'_>, inos: &[Ino]) -> Vec<Option<Version>> {
    let mut bytes = 0;
    let next = |&ino| {
        let version = (bytes < XATTR_BYTES_PER_ANSWER_MAX).then(|| past.version(ino).ok())?;
        let xattrs = version.iter().flat_map(|it| &it.xattrs);
        bytes += xattrs.map(|(name, value)| name.len() + value.len()).sum::<usize>();
        Some(version)
    };
    inos.iter().take(INODES_PER_QUESTION_MAX).map_while(next).collect()
}

async fn tally(manager: Rc<Manager>, ask: AskTallies) -> Result<Vec<Tally>, Redirect> {
    manager.catch_up().await?;
    let (mut tallies, mut names) = (Vec::new(), 0);
    for key in ask.of.into_iter().take(INODES_PER_QUESTION_MAX) {
        let tally = manager.tally(key).await;
        names += tally.further.len() + tally.linked.len();
        tallies.push(tally);
        if names >= NAMES_PER_ANSWER_MAX {
            break;
        }
    }
    Ok(tallies)
}

async fn mark_as_scratch(manager: Rc<Manager>, mark: MarkAsScratch) -> Result<Result<(), Refusal>, Redirect> {
    loop {
        match manager.commit(manager.host().wall_clock(), |draft| Ok(draft.mark_as_scratch(mark.dir)?)).await
        {
            Ok(()) => return Ok(Ok(())),
            Err(Failure::Obstacle(Obstacle::Refused(refusal))) => return Ok(Err(refusal)),
            Err(Failure::Obstacle(Obstacle::Retry)) => {}
            Err(Failure::Redirect(redirect)) => return Err(redirect),
        }
    }
}
