//! Removing the names that an accepted loss has left without their inodes.
//!
//! Two shards that go on from copies of different ages may disagree: one has a name, and the other has forgotten the inode,
//! or has deleted it since. No inode number is used twice, so such a name will never lead anywhere. Nor can a user remove
//! it, because every lookup of it fails.

use std::rc::Rc;

use larkfs_base::Ino;
use larkfs_host::rpc::{Method, Request, Service};
use larkfs_manager::{Failure, Manager};
use larkfs_meta::{Entry, Name, Redirect};
use larkfs_shard::Step;
use serde::{Deserialize, Serialize};

use crate::{CALL_TIME_MAX, Operator, OperatorError};

#[derive(Serialize, Deserialize)]
struct RemoveName {
    dir: Ino,
    name: Name,
    entry: Entry,
    complaint: bool,
}

impl Request for RemoveName {
    const METHOD: Method = Method(Service::Operator, 9);
    type Reply = Result<(), Redirect>;
}

impl Operator {
    pub(crate) async fn remove_dangling_name(
        &self,
        dir: Ino,
        name: &Name,
        entry: Entry,
    ) -> Result<(), OperatorError> {
        let request = |complaint| RemoveName { dir, name: name.clone(), entry, complaint };
        let removal =
            self.view.host().timeout(CALL_TIME_MAX, self.managers.router().call(dir.shard(), request));
        removal.await.ok().and_then(Result::ok).ok_or(OperatorError::NoManager)
    }

    pub(crate) fn serve_removals(&self) {
        let host = self.view.host().clone();
        let remove = move |manager: Rc<Manager>, RemoveName { dir, name, entry, .. }| {
            let (now, steps) =
                (host.wall_clock(), [Step::Entry { dir, name, expect: Some(entry), set: None }]);
            async move {
                match manager.commit(now, |draft| Ok(draft.take_steps(&steps)?)).await {
                    Err(Failure::Redirect(redirect)) => Err(redirect),
                    // After an obstacle the name is gone already, or the next check names it again.
                    Ok(_) | Err(Failure::Obstacle(_)) => Ok(()),
                }
            }
        };
        self.managers.serve(|ask: &RemoveName| (ask.dir.shard(), ask.complaint), remove);
    }
}
