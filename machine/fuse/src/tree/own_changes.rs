//! This node's own moves and removals of directories, while they wait and if they fail.
//!
//! After `ENOENT` or `EINTR` the kernel drops the names that such a call concerns, so `getcwd` fails in those
//! directories. And the change of a killed program may still be made, which is announced to every node but its own.
//! Either way the directories need a repair.

use std::rc::Rc;

use larkfs_base::{Bytes, Ino};
use larkfs_client::{Client, Error, Name, Refusal};

use super::{Location, Tree};

impl Tree {
    /// Waits for a change that `client` makes to the names at `locations`, the first of which it takes away.
    pub async fn make_own_change<T>(
        self: &Rc<Self>,
        client: &Client,
        locations: &[&Location],
        change: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        let has_double = |at| self.repairs.borrow().values().any(|it| it.destination.as_ref() == Some(at));
        let occupant = |&at| Some((self.table.borrow().occupant(at)?, at.parent));
        let dirs = Vec::from_iter(locations.iter().filter_map(occupant));
        let count = usize::from(!dirs.is_empty() || locations.first().copied().is_some_and(has_double));
        self.own_changes.update(|changes| changes + count);
        let mut in_doubt = scopeguard::guard(dirs, |dirs| {
            self.own_changes.update(|changes| changes - count);
            for (ino, parent) in dirs {
                self.host.spawn(self.clone().repair_after(client.await_own_changes(), ino, parent));
            }
        });
        let outcome = change.await;
        if outcome.as_ref().err() != Some(&Refusal::NotFound.into()) {
            in_doubt.clear();
        }
        outcome
    }

    async fn repair_after(self: Rc<Self>, change: impl Future<Output = ()>, ino: Ino, parent: Ino) {
        // The kernel keeps the parent locked until it has dropped the name, and a name that it lacks needs that lock.
        let name = Bytes::from(vec![b'-'; Name::BYTES_MAX + 1]);
        let _leads_nowhere = self.walk_to(&Location { parent, name }).await;
        self.suspect(ino, None);
        change.await;
        self.suspect(ino, None);
    }
}
