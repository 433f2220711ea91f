//! Refusing more below a directory that is over its quota. The map says which are, and usually none is.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::time::Duration;

use larkfs_base::{Ino, Instant};
use larkfs_fs::Kind;
use larkfs_map::View;

use crate::error::{Error, Result};
use crate::ids::Vnode;
use crate::vfs::Vfs;

/// A file that is open may be written for this much longer, so that a save which has emptied it can finish.
pub(crate) const OPEN_FILE_GRACE: Duration = Duration::from_secs(10);

pub(crate) struct Quotas {
    view: View,
    map_version: Cell<u64>,
    /// Each directory that is over its quota in that version: since which version, and since when this node has noticed.
    exceeded: RefCell<BTreeMap<Ino, (u64, Instant)>>,
}

impl Quotas {
    pub fn new(view: &View) -> Quotas {
        Quotas { view: view.clone(), map_version: Cell::new(0), exceeded: RefCell::default() }
    }

    fn is_any_exceeded(&self) -> bool {
        let (map, mut exceeded) = (self.view.map(), self.exceeded.borrow_mut());
        if self.map_version.replace(map.version) != map.version {
            let noticed = |dir, at| {
                exceeded.get(&dir).copied().filter(|it| it.0 == at).unwrap_or((at, self.view.host().now()))
            };
            *exceeded = map
                .quotas
                .iter()
                .filter_map(|(&dir, it)| Some((dir, noticed(dir, it.exceeded_at?))))
                .collect();
        }
        !exceeded.is_empty()
    }
}

impl Vfs {
    /// Fails if the vnode is in a tree that has been over its quota for `grace`.
    pub(crate) async fn check_quota(&self, vnode: Vnode, grace: Duration) -> Result<()> {
        if self.quotas.is_any_exceeded() {
            Box::pin(self.check_ancestors(vnode, grace)).await
        } else {
            Ok(())
        }
    }

    async fn check_ancestors(&self, vnode: Vnode, grace: Duration) -> Result<()> {
        let mut next = Some(vnode.ino());
        while let Some(ino) = next {
            if self
                .quotas
                .exceeded
                .borrow()
                .get(&ino)
                .is_some_and(|&(_, since)| self.host.now() - since >= grace)
            {
                return Err(Error::OverQuota);
            }
            next = self.client.peek(ino).await.ok().and_then(|attr| match attr.kind {
                Kind::Directory => (ino != Ino::ROOT).then_some(attr.parent),
                _ => self.vnodes.with(vnode, |known| Some(known.place()?.dir.ino())),
            });
        }
        Ok(())
    }
}
