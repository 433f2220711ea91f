//! Having every node save what it has of a file, for a program that takes the file to be whole.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::rc::Rc;

use futures::future::{Either, join, join_all, select};
use larkfs_base::{Ino, LeaseId, Level};
use larkfs_host::rpc::{Method, Request, Service};
use larkfs_meta::{
    Done, Entry, Handover, Kind, ListedWriter, Marking, Redirect, Refusal, SaveWrites, Submit, Token,
    WriteMode,
};
use larkfs_shard::{Receipt, Step};
use serde::{Deserialize, Serialize};

use crate::killed_writers::SAVE_TIME_MAX;
use crate::tokens::Holders;
use crate::{Failure, Manager};

/// From the manager of a directory in which the file is getting a name.
#[derive(Serialize, Deserialize)]
pub(crate) struct Drain {
    pub ino: Ino,
    pub asker: LeaseId,
    pub complaint: bool,
}

impl Request for Drain {
    const METHOD: Method = Method(Service::Manager, 31);
    /// See [`Manager::drain`].
    type Reply = Result<bool, Redirect>;
}

/// See [`Query::NoteLingering`](larkfs_meta::Query::NoteLingering).
#[derive(Default)]
pub(crate) struct Lingering(RefCell<BTreeMap<Ino, BTreeSet<(LeaseId, u64)>>>);

impl Lingering {
    pub fn set(&self, ino: Ino, lease: LeaseId, handle: u64, lingers: bool) {
        let mut files = self.0.borrow_mut();
        let handles = files.entry(ino).or_default();
        if lingers {
            handles.insert((lease, handle));
        } else {
            handles.retain(|&(holder, its)| (holder.node, its) != (lease.node, handle));
        }
        if handles.is_empty() {
            files.remove(&ino);
        }
    }

    /// Those who must save before `opener` may open the file.
    pub fn others(&self, ino: Ino, opener: LeaseId) -> Holders {
        let files = self.0.borrow();
        let others = files.get(&ino).into_iter().flatten().filter(|&&(holder, _)| holder != opener);
        others.map(|&(holder, _)| (holder, vec![Token::Unsaved(ino)])).collect()
    }

    pub fn forget(&self, lease: LeaseId) {
        self.0.borrow_mut().retain(|_, handles| {
            handles.retain(|&(holder, _)| holder != lease);
            !handles.is_empty()
        });
    }
}

impl Manager {
    pub(crate) async fn drain_for_open(
        &self,
        ino: Ino,
        opener: LeaseId,
        may_write: bool,
    ) -> Result<(), Redirect> {
        // A new manager has yet to hear which of the file's writers are alive, and what they hold.
        if may_write
            && !self.roll_called.get()
            && self.tip(|state| state.marks(ino).any(|it| it != opener)).await
        {
            self.await_roll_call_for(ino).await;
            self.strike_off_absentees().await?;
        }
        let mut holders = self.lingering.others(ino, opener);
        // Nothing tells which of two nodes' dirty pages is the older, so the opener's stores must meet none. A writer's are
        // saved when the opener's first fill recalls it.
        if may_write && !self.write_tokens.has_other_writer(ino, opener) {
            let marks = self.tip(|state| Vec::from_iter(state.marks(ino).filter(|&it| it != opener))).await;
            let has_pages = |&it: &LeaseId| {
                [Token::Inode(ino), Token::Map(ino)]
                    .into_iter()
                    .any(|token| self.tokens.borrow().is_held(token, it))
            };
            holders.extend(marks.into_iter().filter(has_pages).map(|it| (it, vec![Token::Unsaved(ino)])));
        }
        // A job that is run again must find its first run's mark ended, or it would not mend the file. So this waits for a
        // writer that has just died, as the job's first write would. One that is alive answers at once.
        for (writer, mode) in self.write_tokens.writers(ino) {
            if may_write && writer != opener && mode == WriteMode::Write {
                holders.entry(writer).or_insert_with(|| vec![Token::Inode(ino)]);
            }
        }
        if holders.is_empty() {
            return Ok(());
        }
        self.recall(holders).await;
        self.strike_off_absentees().await
    }

    /// Returns whether all who answered have saved everything. The `asker` sees to its own writes.
    pub(crate) async fn drain(self: Rc<Self>, ino: Ino, asker: LeaseId) -> Result<bool, Redirect> {
        self.await_roll_call_for(ino).await;
        let marks =
            self.tip(|state| Vec::from_iter(state.marks(ino).filter(|&it| state.is_on_roll(it)))).await;
        let mut holders = self.readers(ino, Token::Unsaved(ino));
        for &writer in &marks {
            holders.entry(writer).or_insert_with(|| vec![Token::Unsaved(ino)]);
        }
        holders.remove(&asker);
        let mut writers = self.tip(|state| state.writers(ino).listed).await;
        writers.retain(|it| it.lease.node != asker.node && marks.contains(&it.lease));
        // At once, or a steady writer with the new mount would save one full buffer for each.
        let saves = join_all(writers.iter().map(|writer| self.have_saved(ino, writer)));
        let (is_saved, saves) = join(self.recall(holders), saves).await;
        self.strike_off_absentees().await?;
        Ok(is_saved && saves.into_iter().all(|it| it))
    }

    /// The default mount saves for no recall. A writer whose lease ends meanwhile is judged by the mark that it leaves.
    async fn have_saved(&self, ino: Ino, &ListedWriter { lease, run, .. }: &ListedWriter) -> bool {
        self.ask_while_present(lease, ino, &SaveWrites { ino, run }).await.unwrap_or(true)
    }

    /// `None` once the lease has ended.
    pub(crate) async fn ask_while_present<R: Request>(
        &self,
        lease: LeaseId,
        ino: Ino,
        request: &R,
    ) -> Option<R::Reply> {
        loop {
            let ended = pin!(self.view.map_changed().wait_until(|| self.view.has_expired(lease)));
            let answered = pin!(self.reach_within(SAVE_TIME_MAX, lease.node, request));
            if let Either::Right((Some(reply), _)) = select(ended, answered).await {
                return Some(reply);
            }
            // This ends only once the node can be reached, or counts as absent.
            self.recall([(lease, vec![Token::Unsaved(ino)])].into()).await;
            if self.view.has_expired(lease) {
                return None;
            }
        }
    }

    /// See [`Marking::Report`]. It is a change, so that a request which is sent again finds the first one's outcome.
    pub(crate) async fn report_loss(self: &Rc<Self>, submit: &Submit, ino: Ino) -> Result<Receipt, Failure> {
        let is_saved = self.clone().drain(ino, submit.lease).await?;
        let reported = self.commit_once(submit, |draft| {
            let is_news =
                !is_saved || draft.state().loss_of_writes(ino).is_some_and(|loss| !loss.is_reported);
            draft.mark(ino, submit.lease, submit.id.run, Marking::Report)?;
            Ok(if is_news { Err(Refusal::WritesLost) } else { Ok(Done::Applied) })
        });
        reported.await
    }

    /// Before a file gets a new name. Returns the step that keeps it from that if it lacks writes.
    pub(crate) async fn drain_for_name(
        self: &Rc<Self>,
        submit: &Submit,
        Entry { ino, kind, .. }: Entry,
        replaces: bool,
    ) -> Result<Option<Step>, Failure> {
        if submit.handover != Some(Handover::Drain) || kind != Kind::File {
            return Ok(None);
        }
        let asker = submit.lease;
        let is_saved = match ino.shard() == self.shard {
            true => self.clone().drain(ino, asker).await?,
            false => self.router.call(ino.shard(), |complaint| Drain { ino, asker, complaint }).await?,
        };
        if !is_saved {
            return Err(Refusal::WritesLost.into());
        }
        // Below that level the asker has looked.
        let check = self.view.map().allows(Level(8)).then_some(Step::CheckIsAccepted(ino));
        Ok(if replaces { Some(Step::CheckIsWhole(ino)) } else { check })
    }
}
