//! Keeping a fragment for a store that is late with it, so that its save need not wait.
//!
//! The copy is a stray. Its writer has it deleted once the owner has the fragment, and otherwise repair hands it in.

use larkfs_base::Rope;
use larkfs_host::rpc::{Method, Request, Service};
use larkfs_stripe::Fragment;
use serde::{Deserialize, Serialize};

use crate::{Purpose, PutError, StaleGroup, Store, footprint, room_for_users};

/// Stores another node's fragment durably. The body is as for a [`Put`](crate::Put). To ask another node takes level 8.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Keep {
    pub fragment: Fragment,
    pub group_version: u64,
}

impl Request for Keep {
    const METHOD: Method = Method(Service::Store, 8);
    type Reply = Result<(), PutError>;
}

/// Undoes a [`Keep`] that has been answered.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct StopKeeping(pub Keep);

impl Request for StopKeeping {
    const METHOD: Method = Method(Service::Store, 9);
    type Reply = ();
}

impl Store {
    pub(crate) fn serve_keeping(&self) {
        let (rpc, store) = (self.0.view.rpc(), self.clone());
        rpc.serve_with_body(move |_, keep: Keep, body| {
            let store = store.clone();
            async move { (store.keep(keep, body).await, Rope::new()) }
        });
        let store = self.clone();
        rpc.serve(move |_, StopKeeping(keep)| {
            let store = store.clone();
            async move {
                // Under another version, the slot may have become this node's.
                if store.is_current(keep) || larkfs_base::planted("a-kept-fragment-is-deleted-by-its-heir") {
                    store.delete(vec![keep.fragment]).await;
                }
            }
        });
    }

    async fn keep(&self, keep: Keep, body: Rope) -> Result<(), PutError> {
        if !self.is_current(keep) {
            return Err(StaleGroup.into());
        }
        if room_for_users(&self.0.view, self.space_with_queue(), 0.0) < footprint(keep.fragment.blocks()) {
            return Err(PutError::Full);
        }
        self.put(keep.fragment, body, Purpose::User).await
    }

    fn is_current(&self, Keep { fragment, group_version }: Keep) -> bool {
        self.0.view.map().group(fragment.segment.group).is_some_and(|group| group.version == group_version)
    }
}
