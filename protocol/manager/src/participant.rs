//! Taking part in another shard's transaction.
//!
//! Tokens are recalled when an intent is prepared, and none is granted while it stands, so resolving
//! it waits for nobody. An intent that hears nothing asks its coordinator, and so ends without the
//! client, and whichever managers die.

use std::rc::Rc;
use std::time::Duration;

use larkfs_base::{Epoch, Ino, LeaseId, ShardId, Timestamp};
use larkfs_host::rpc::{Method, Request, Service};
use larkfs_meta::{Attr, Caller, Entry, Name, Redirect, Refusal};
use larkfs_shard::{Intent, Obstacle, Right, State, Step, Ticket, TransactionId};
use serde::{Deserialize, Serialize};

use crate::coordinator::Enquire;
use crate::patience::Seniority;
use crate::{Failure, Manager};

const ENQUIRE_AFTER: Duration = Duration::from_millis(250);

/// Reads the latest state of a directory, and of one name in it.
#[derive(Serialize, Deserialize)]
pub(crate) struct Peek {
    pub dir: Ino,
    pub name: Name,
    pub complaint: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Peeked {
    pub dir: Attr,
    pub entry: Option<Entry>,
}

impl Request for Peek {
    const METHOD: Method = Method(Service::Manager, 2);
    type Reply = Result<Result<Peeked, Refusal>, Redirect>;
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Prepare {
    pub shard: ShardId,
    pub transaction: TransactionId,
    pub steps: Vec<Step>,
    pub caller: Option<Caller>,
    /// What the caller needs over the inodes that the steps touch.
    pub rights: Vec<(Ino, Right)>,
    pub now: Timestamp,
    pub stamp: u64,
    /// A client that will have the new file open, and must be asked before it is deleted.
    pub creator: Option<LeaseId>,
    pub complaint: bool,
}

impl Request for Prepare {
    const METHOD: Method = Method(Service::Manager, 3);
    type Reply = Result<Result<(Ticket, Epoch, Option<Attr>), Obstacle>, Redirect>;
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Resolve {
    pub shard: ShardId,
    pub ticket: Ticket,
    pub commit: bool,
    pub complaint: bool,
}

impl Request for Resolve {
    const METHOD: Method = Method(Service::Manager, 4);
    type Reply = Result<(), Redirect>;
}

impl Manager {
    pub(crate) async fn peek(self: Rc<Self>, Peek { dir, name, .. }: Peek) -> <Peek as Request>::Reply {
        self.await_name(dir, &name).await;
        let peeked = self.record(|draft| {
            let entry = draft.state().entry(dir, &name)?;
            Ok(Peeked { dir: draft.state().directory(dir)?, entry })
        });
        peeked.await
    }

    pub(crate) async fn prepare(self: Rc<Self>, prepare: Prepare) -> <Prepare as Request>::Reply {
        // The roll call may be waiting for a page whose fill waits for an inherited intent. If that intent's answer was lost,
        // this is its repeat, and it stands until its coordinator gives up the attempt.
        let is_repeat =
            |state: State<'_>| state.intents().iter().any(|it| it.transaction == prepare.transaction);
        if !self.roll_called.get() && self.applied(is_repeat).await {
            return Ok(Err(Obstacle::Retry));
        }
        if let Some(creator) = prepare.creator {
            self.enrol(creator).await?;
        }
        let ticket = Ticket(self.next_serial());
        let prepared = self.commit_then(
            Seniority(prepare.now, prepare.transaction.coordinator),
            None,
            None,
            |draft| {
                draft.stamp = prepare.stamp;
                let prepared = draft.prepare(ticket, prepare.transaction, &prepare.steps)?;
                if let Some(caller) = &prepare.caller {
                    draft.state().check_rights(caller, &prepare.rights)?;
                }
                self.closed_directories.admit(draft.effects())?;
                Ok(prepared)
            },
            |(intent, _)| self.watch_intent(intent.clone()),
        );
        match prepared.await {
            Ok((intent, subject)) => {
                if let Some((attr, creator)) = subject.zip(prepare.creator) {
                    self.list_as_open(creator.node, &attr);
                    self.keep_saved_list_true(creator.node, &[attr.ino]).await?;
                }
                Ok(Ok((ticket, intent.effects.epoch, subject)))
            }
            Err(Failure::Obstacle(Obstacle::Retry)) => Ok(Err(Obstacle::Retry)),
            Err(Failure::Obstacle(refused)) => self.barrier().await.map(|()| Err(refused)),
            Err(Failure::Redirect(redirect)) => Err(redirect),
        }
    }

    pub(crate) async fn resolve(
        self: Rc<Self>,
        Resolve { ticket, commit, .. }: Resolve,
    ) -> Result<(), Redirect> {
        self.record(|draft| draft.resolve(ticket, commit)).await?;
        self.prepared.borrow_mut().remove(&ticket);
        self.unblocked.notify();
        Ok(())
    }

    pub(crate) fn watch_intent(self: &Rc<Self>, Intent { ticket, transaction, effects, now, .. }: Intent) {
        self.prepared.borrow_mut().insert(ticket, (effects, Seniority(now, transaction.coordinator)));
        let (manager, shard) = (self.clone(), self.shard);
        self.spawn(async move {
            loop {
                manager.host().sleep(ENQUIRE_AFTER).await;
                if !manager.prepared.borrow().contains_key(&ticket) {
                    return Ok(());
                }
                let enquiry = |complaint| Enquire { transaction, intent: (shard, ticket), complaint };
                if let Ok(Some(commit)) = manager.router.call(transaction.coordinator, enquiry).await {
                    return manager.resolve(Resolve { shard, ticket, commit, complaint: false }).await;
                }
            }
        });
    }
}
