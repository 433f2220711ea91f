//! Answering other nodes.
//!
//! A put is accepted only under the version of its group that this node knows. So once a slot's new owner
//! has listed this store under the new version, no write that still counts on the old owner can land here.

use std::time::Duration;

use larkfs_base::{GroupId, Rope};
use larkfs_stripe::Fragment;

use crate::commit::Change;
use crate::{Delete, LIST_PAGE_FRAGMENTS, List, Put, PutError, PutReply, Read, StaleGroup, Store, Suspect};

const MAP_WAIT_MAX: Duration = Duration::from_millis(500);

impl Store {
    pub(crate) fn serve(&self) {
        let rpc = self.0.view.rpc();
        let store = self.clone();
        rpc.serve_with_body(move |_, put: Put, body| {
            let store = store.clone();
            async move { (PutReply { outcome: store.accept(put, body).await, space: store.space() }, Rope::new()) }
        });
        let store = self.clone();
        rpc.serve_with_body(move |_, Read { fragment, blocks }, _| {
            let store = store.clone();
            async move {
                match store.read(fragment, blocks).await {
                    Ok(blocks) => (Ok(()), blocks.into_body()),
                    Err(error) => (Err(error), Rope::new()),
                }
            }
        });
        let store = self.clone();
        rpc.serve(move |_, list: List| store.clone().list_under_version(list));
        let store = self.clone();
        rpc.serve(move |_, Delete(fragments)| {
            let store = store.clone();
            async move { store.delete(fragments).await }
        });
        let store = self.clone();
        rpc.serve(move |_, Suspect(fragment)| {
            store.suspect(fragment);
            async {}
        });
    }

    async fn accept(
        &self,
        Put { fragment, group_version, purpose }: Put,
        body: Rope,
    ) -> Result<(), PutError> {
        let (view, group) = (&self.0.view, fragment.segment.group);
        if self.catch_up(group, group_version).await? != group_version {
            return Err(StaleGroup.into());
        }
        let slot = view.map().group(group).and_then(|group| group.slot_of(view.me()));
        if slot.is_none() || slot != fragment.slot() {
            return Err(PutError::Invalid);
        }
        self.put(fragment, body, purpose).await
    }

    async fn list_under_version(self, list: List) -> Result<Vec<Fragment>, StaleGroup> {
        self.catch_up(list.group, list.group_version).await?;
        if list.after.is_none() {
            let _failed_puts_were_not_accepted = self.submit(Change::Delete(Vec::new())).await;
        }
        Ok(self.list(list.group, list.after, LIST_PAGE_FRAGMENTS))
    }

    /// Fetches the map if the caller's is newer, and returns the version of the group that is then known.
    async fn catch_up(&self, group: GroupId, version: u64) -> Result<u64, StaleGroup> {
        let view = &self.0.view;
        let known = || view.map().group(group).map(|group| group.version).filter(|&known| known >= version);
        if let Some(known) = known() {
            return Ok(known);
        }
        view.map_wanted().notify();
        view.host().timeout(MAP_WAIT_MAX, view.map_changed().wait_for(known)).await.map_err(|_| StaleGroup)
    }
}
