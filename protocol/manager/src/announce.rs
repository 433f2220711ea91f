//! Telling nodes that a directory has been moved or removed.
//!
//! A kernel answers `getcwd` from its own tree of directories, and asks nobody. So the nodes that may have the
//! directory in that tree are told before the change is answered. They are all on the roll of the shard that had the
//! directory's name, because a node stays on that roll for as long as it relies on the name.

use std::rc::Rc;

use larkfs_base::{Ino, LeaseId};
use larkfs_host::rpc::{Method, Request, Service};
use larkfs_meta::{Change, Done, Name, Redirect, Submit, Token};
use serde::{Deserialize, Serialize};

use crate::Manager;

/// Asks the manager of `parent` to announce that a rename in another shard has replaced one of its subdirectories.
#[derive(Serialize, Deserialize)]
pub(crate) struct AnnounceReplaced {
    pub parent: Ino,
    dir: Ino,
    by: LeaseId,
    pub complaint: bool,
}

impl Request for AnnounceReplaced {
    const METHOD: Method = Method(Service::Manager, 9);
    type Reply = Result<(), Redirect>;
}

impl Manager {
    /// Announces the directories that a change has displaced, if any. Repeating an announcement is harmless.
    pub(crate) async fn announce_displaced(
        self: &Rc<Self>,
        submit: &Submit,
        done: &Done,
    ) -> Result<(), Redirect> {
        let (&Done::Displaced { dir, replaced }, by) = (done, submit.lease) else { return Ok(()) };
        let Some(Change::Rename { new_dir: parent, new_name, .. }) = submit.change.clone() else {
            self.recall_location(dir, None, by).await;
            return Ok(());
        };
        self.recall_location(dir, Some((parent, new_name)), by).await;
        let Some(dir) = replaced else { return Ok(()) };
        self.router.call(parent.shard(), |complaint| AnnounceReplaced { parent, dir, by, complaint }).await
    }

    pub(crate) async fn announce_replaced(self: Rc<Self>, request: AnnounceReplaced) -> Result<(), Redirect> {
        self.recall_location(request.dir, None, request.by).await;
        Ok(())
    }

    /// The node that made the change is left out, as the change has gone through its own kernel.
    async fn recall_location(self: &Rc<Self>, dir: Ino, moved_to: Option<(Ino, Name)>, changer: LeaseId) {
        self.recall_with(self.audience(Token::Location(dir), changer).await, moved_to).await;
    }
}
