//! A writer's *mark* on a file, which is there from before its first write until it has saved them all.
//!
//! A mark whose lease has left the roll counts as a loss, and a file with a loss replaces no other. Until an `fsync` has
//! reported the loss, it gets no new name at all. No token covers the marks, so changing them recalls nothing. They need no room either, since a full cluster needs them most.

use larkfs_base::{Ino, LeaseId};
use larkfs_meta::{Attr, ListedWriter, LossMark, Marking, Refusal};

use crate::inodes::check_is_file;
use crate::{Draft, State};

impl State<'_> {
    pub fn marks(self, ino: Ino) -> impl Iterator<Item = LeaseId> + use<> {
        self.writers(ino).listed.into_iter().map(|it| it.lease)
    }

    pub fn is_marked_by(self, ino: Ino, lease: LeaseId) -> bool {
        self.marks(ino).any(|it| it == lease)
    }

    /// One mark for all of the file's lost writes, and its writers that are away.
    pub fn loss_of_writes(self, ino: Ino) -> Option<LossMark> {
        let writers = self.writers(ino);
        let away = writers.listed.iter().filter(|it| !self.is_on_roll(it.lease)).map(|it| it.mark);
        away.chain(writers.loss).min_by_key(|mark| mark.is_reported)
    }

    pub fn check_is_accepted(self, ino: Ino) -> Result<(), Refusal> {
        self.loss_of_writes(ino).is_none_or(|loss| loss.is_reported).then_some(()).ok_or(Refusal::WritesLost)
    }

    pub fn check_is_whole(self, ino: Ino) -> Result<(), Refusal> {
        self.loss_of_writes(ino).map_or(Ok(()), |_| Err(Refusal::WritesLost))
    }
}

impl Draft<'_> {
    /// `run` tells the sender from its node's earlier processes.
    pub fn mark(&mut self, ino: Ino, lease: LeaseId, run: u64, marking: Marking) -> Result<Attr, Refusal> {
        let attr = self.load_attr(ino)?;
        check_is_file(&attr)?;
        if let Marking::Set(Some(basis)) = marking {
            self.state().check_basis(ino, basis)?;
        }
        let own = ListedWriter { lease, run, mark: LossMark::default() };
        let mut writers = self.state().writers(ino);
        let is_own =
            |it: &ListedWriter| it.lease.node == lease.node && (it.run == run || marking == Marking::Adopt);
        let was_marked = writers.listed.iter().any(is_own);
        // An earlier process of the node will never come back for its mark.
        let crashed = writers.listed.iter().filter(|it| it.lease.node == lease.node && !is_own(it));
        writers.loss = crashed.map(|it| it.mark).chain(writers.loss).min_by_key(|mark| mark.is_reported);
        writers.listed.retain(|it| it.lease.node != lease.node);
        match marking {
            Marking::Set(_) => writers.listed.push(own),
            Marking::Adopt | Marking::Report | Marking::Reopen => {
                writers.listed.extend(was_marked.then_some(own))
            }
            Marking::Lost(basis) if self.state().was_emptied_after(ino, basis.version) => {}
            Marking::Lost(basis) if was_marked || self.state().check_basis(ino, basis).is_ok() => {
                writers.loss = Some(LossMark::default())
            }
            Marking::Clear | Marking::Lost(_) => {}
        }
        self.change_writers(ino, |stored| *stored = writers);
        match marking {
            Marking::Report => self.change_marks(ino, |mark| Some(LossMark { is_reported: true, ..mark })),
            Marking::Reopen => self.change_marks(ino, |mark| Some(LossMark { is_reopened: true, ..mark })),
            Marking::Clear | Marking::Lost(_) => self.forget_rival(ino, lease.node),
            _ => {}
        }
        Ok(attr)
    }
}
