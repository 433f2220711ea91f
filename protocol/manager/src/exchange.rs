//! Swapping two files' names for a restore, if each still leads where the restore thinks. No system call can demand that.

use std::rc::Rc;

use larkfs_base::{Ino, Level};
use larkfs_host::rpc::{Method, Request, Service};
use larkfs_meta::{Caller, Done, Kind, Name, Redirect, Refusal, Submit};
use larkfs_shard::{Obstacle, Step};
use serde::{Deserialize, Serialize};

use crate::namespace::require_rights_to_name;
use crate::patience::Patience;
use crate::revival::RETRY_PAUSE;
use crate::{Failure, Manager};

/// Since level 7.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Exchange {
    pub dir: Ino,
    /// The restored file's and the displaced one's, each with what has it now. If anything else has, this fails with [`Refusal::Changed`].
    pub names: [(Name, Ino); 2],
    pub caller: Option<Caller>,
    pub complaint: bool,
}

impl Request for Exchange {
    const METHOD: Method = Method(Service::Manager, 45);
    type Reply = Result<Result<(), Refusal>, Redirect>;
}

/// A restore has taken this file's name, which a saver that is away must find out. Since level 9.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct NoteDisplaced {
    pub ino: Ino,
    pub complaint: bool,
}

impl Request for NoteDisplaced {
    const METHOD: Method = Method(Service::Manager, 57);
    type Reply = Result<(), Redirect>;
}

impl Manager {
    pub(crate) async fn note_displaced(self: Rc<Self>, request: NoteDisplaced) -> Result<(), Redirect> {
        self.catch_up().await?;
        self.record(|draft| draft.note_restored(request.ino)).await
    }

    pub(crate) async fn exchange(self: Rc<Self>, request: Exchange) -> <Exchange as Request>::Reply {
        loop {
            match self.try_exchange(&request).await {
                Ok(()) => break,
                Err(Failure::Obstacle(Obstacle::Refused(refusal))) => return Ok(Err(refusal)),
                Err(Failure::Obstacle(Obstacle::Retry)) => {
                    self.host().sleep(self.host().jitter(RETRY_PAUSE)).await
                }
                Err(Failure::Redirect(redirect)) => return Err(redirect),
            }
        }
        // A saver that returns before this is on record is found when the restore asks again.
        let [_, (_, ino)] = request.names;
        if self.view.map().allows(Level(9)) {
            self.router.call(ino.shard(), |complaint| NoteDisplaced { ino, complaint }).await?;
        }
        Ok(Ok(()))
    }

    async fn try_exchange(self: &Rc<Self>, request: &Exchange) -> Result<(), Failure> {
        let &Exchange { dir, names: [(ref one, first), (ref other, second)], ref caller, .. } = request;
        let submit = Submit { now: self.host().wall_clock(), caller: caller.clone(), ..Submit::default() };
        let patience = Patience::default();
        let mut transaction = self.begin(&submit, &patience);
        let found = [self.find(dir, one).await?, self.find(dir, other).await?];
        let files = found.each_ref().map(|it| it.entry.filter(|it| it.kind != Kind::Directory));
        let [Some(a), Some(b)] = files else { return Err(Refusal::Changed.into()) };
        if (a.ino, b.ino) == (second, first) {
            // The request has been repeated.
            return Ok(self.barrier().await?);
        } else if (a.ino, b.ino) != (first, second) {
            return Err(Refusal::Changed.into());
        }
        found.iter().for_each(|it| require_rights_to_name(&mut transaction, it));
        let steps = [(one, a, b), (other, b, a)].into_iter().flat_map(|(name, from, to)| {
            [
                Step::Entry { dir, name: name.clone(), expect: Some(from), set: Some(to) },
                Step::move_to(to.ino, &found[0].dir, name),
            ]
        });
        transaction.take_steps(steps.collect(), Ok(Done::Applied)).await??;
        Ok(())
    }
}
