//! Giving many of a directory's names to imported inodes, in one change. See journal/import.md.
//!
//! It has no receipt. Each name says what it replaces, so a repeat is refused, and its sender looks again.

use std::cell::Cell;
use std::rc::Rc;

use itertools::Itertools;
use larkfs_base::{Ino, KIB, Timestamp};
use larkfs_host::rpc::{Method, Request, Service};
use larkfs_meta::{Attr, Data, Done, Entry, Kind, Name, Redirect, Refusal, SetAttr, Submit, Token};
use larkfs_shard::{Draft, Obstacle, State, Step, WholeInode};
use serde::{Deserialize, Serialize};

use crate::patience::Patience;
use crate::revival::RETRY_PAUSE;
use crate::{Failure, Manager};

/// All is done or nothing, with no check of rights. From level 8.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Install {
    pub dir: Ino,
    /// At most [`Install::NAMES_MAX`], all different. A new directory must come alone, and replace nothing.
    pub names: Vec<Installment>,
    /// What the directory is left with.
    pub atime: Timestamp,
    pub mtime: Timestamp,
    /// The change time of all that is new.
    pub now: Timestamp,
    /// See [`Submit::stamp`].
    pub stamp: u64,
    pub complaint: bool,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Installment {
    pub name: Name,
    /// What has the name now, which is no directory. If anything else has, all fails with [`Refusal::Changed`].
    pub replaces: Option<Entry>,
    pub with: Replacer,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Replacer {
    Nothing,
    New(Box<WholeInode>),
    /// A file that has a name already.
    Link(Box<Attr>),
    /// One that was made with no name, in this directory.
    Unnamed(Ino),
}

impl Request for Install {
    const METHOD: Method = Method(Service::Manager, 50);
    /// The last inode that it has given its first name.
    type Reply = Result<Result<Option<Attr>, Refusal>, Redirect>;
}

impl Install {
    pub const NAMES_MAX: usize = 128;
    /// For the [metadata](Installment::metadata_bytes) of all names together.
    pub const METADATA_BYTES_MAX: usize = 256 * KIB;

    fn new_directory(&self) -> Option<(&Installment, &WholeInode)> {
        self.names.iter().find_map(|it| match &it.with {
            Replacer::New(whole) if whole.like.attr.kind == Kind::Directory => Some((it, &**whole)),
            _ => None,
        })
    }

    fn is_well_formed(&self) -> bool {
        let names = || self.names.iter();
        self.names.len() <= Install::NAMES_MAX
            && names().map(Installment::metadata_bytes).sum::<usize>() <= Install::METADATA_BYTES_MAX
            && names().map(|it| &it.name).sorted().dedup().count() == self.names.len()
            && names().all(|it| it.name.as_bytes() != Name::HISTORY || matches!(it.with, Replacer::Nothing))
            && names().all(|it| it.replaces.is_none_or(|old| old.kind != Kind::Directory))
            && self.new_directory().is_none_or(|(it, _)| self.names.len() == 1 && it.replaces.is_none())
    }

    /// Returns the directory.
    fn check_names(&self, state: State<'_>) -> Result<Attr, Refusal> {
        // A partial reading goes on past the first mismatch, so that all that it lacks is fetched at once.
        let changed =
            self.names.iter().filter(|it| state.entry(self.dir, &it.name) != Ok(it.replaces)).count();
        state.directory(self.dir).and_then(|dir| if changed == 0 { Ok(dir) } else { Err(Refusal::Changed) })
    }

    /// `elsewhere` is the new directory, if another shard has prepared it.
    fn draft(&self, draft: &mut Draft<'_>, elsewhere: Option<Attr>) -> Result<Option<Attr>, Obstacle> {
        let (dir, mut made) = (self.check_names(draft.state())?, elsewhere);
        for Installment { name, replaces, with } in &self.names {
            let named = match with {
                Replacer::Nothing => None,
                Replacer::Link(target) => Some(**target),
                Replacer::Unnamed(ino) => {
                    made = draft.take_steps(&linking(*ino))?;
                    made
                }
                Replacer::New(whole) => {
                    made = Some(elsewhere.map_or_else(|| draft.add_whole(&dir, name, whole), Ok)?);
                    made
                }
            };
            if named.is_some_and(|it| it.scratch != dir.scratch_below()) {
                return Err(Refusal::CrossesScratch.into());
            }
            let set = named.map(|it| it.entry());
            draft.take_steps(&[Step::Entry { dir: dir.ino, name: name.clone(), expect: *replaces, set }])?;
        }
        draft.set_attr(
            dir.ino,
            &SetAttr { atime: Some(self.atime), mtime: Some(self.mtime), ..SetAttr::default() },
        )?;
        Ok(made)
    }
}

impl Installment {
    /// What it puts into its shard beside a few records: extended attributes, and bytes that are few enough to stay there.
    pub fn metadata_bytes(&self) -> usize {
        let Replacer::New(whole) = &self.with else { return 0 };
        let is_inline =
            |it: &&Data| matches!(it, Data::Inline(bytes) if bytes.len() <= larkfs_meta::INLINE_BYTES_MAX);
        whole.xattr_bytes() + whole.contents.as_ref().filter(is_inline).map_or(0, |it| it.len() as usize)
    }

    /// For inodes that exist already, in whichever shard.
    fn steps(&self) -> impl Iterator<Item = Step> {
        let links = match &self.with {
            Replacer::Link(target) => linking(target.ino).into(),
            Replacer::Nothing | Replacer::New(_) | Replacer::Unnamed(_) => Vec::new(),
        };
        links.into_iter().chain(self.replaces.map(|it| Step::Unlink(it.ino)))
    }
}

fn linking(file: Ino) -> [Step; 2] {
    [Step::CheckIsAccepted(file), Step::Link(file)]
}

impl Manager {
    pub(crate) async fn install(self: Rc<Self>, request: Install) -> <Install as Request>::Reply {
        loop {
            match self.try_install(&request).await {
                Ok(made) => return Ok(Ok(made)),
                // It may rest on the change of an earlier copy, which the sender must then be able to see.
                Err(Failure::Obstacle(Obstacle::Refused(refusal))) => {
                    return self.barrier().await.map(|()| Err(refusal));
                }
                Err(Failure::Obstacle(Obstacle::Retry)) => {
                    self.host().sleep(self.host().jitter(RETRY_PAUSE)).await
                }
                Err(Failure::Redirect(redirect)) => return Err(redirect),
            }
        }
    }

    async fn try_install(self: &Rc<Self>, request: &Install) -> Result<Option<Attr>, Failure> {
        // A placeholder has no inode numbers to give.
        if !request.is_well_formed() || self.view.map().is_placeholder(self.shard) {
            return Err(Refusal::Invalid.into());
        }
        // A directory that another shard has just named may still be an intent here.
        let names = request.names.iter().map(|it| Token::Name(request.dir, it.name.clone()));
        self.await_intents(&Vec::from_iter(names.chain([Token::Inode(request.dir)]))).await;
        let dir = self.tip(|state| request.check_names(state)).await?;
        let (submit, patience) =
            (Submit { now: request.now, stamp: request.stamp, ..Submit::default() }, Patience::default());
        let mut transaction = self.begin(&submit, &patience);
        let elsewhere = match request.new_directory().map(|it| (it, self.draw_shard(None))) {
            Some(((it, whole), home)) if home != self.shard => {
                let add = Step::Add(whole.newborn(&dir, &it.name)?);
                Some(transaction.prepare(home, vec![add]).await?.ok_or(Obstacle::Retry)?)
            }
            _ => None,
        };
        let (steps, made) = (request.names.iter().flat_map(Installment::steps).collect(), Cell::new(None));
        let name_all = |draft: &mut Draft<'_>| request.draft(draft, elsewhere).map(|it| made.set(it));
        transaction.take_steps_and(steps, Ok(Done::Applied), name_all).await??;
        Ok(made.get())
    }
}
