//! The work that keeps the tables small, and moves announced.

use std::rc::Rc;
use std::time::Duration;

use larkfs_fs::MOVES_ANNOUNCED_FOR;
use larkfs_host::Work;
use larkfs_map::View;

use crate::vfs::Vfs;

const TIDYING_INTERVAL: Duration = Duration::from_secs(1);

impl Vfs {
    pub(crate) async fn keep_tidy(self: Rc<Self>) {
        loop {
            self.host.sleep(TIDYING_INTERVAL).await;
            self.gates.shut_overdue().await;
            self.revoke_old_loans();
            for vnode in self.vnodes.surplus() {
                self.host.charge(Work::Operations(1));
                self.drop_entry(vnode);
                self.host.give_way().await;
            }
        }
    }

    pub(crate) async fn keep_up_with_moves(self: Rc<Self>, view: View) {
        let (mut lease, mut _search) = (None, None);
        loop {
            let new_lease =
                view.lease_changed().wait_for(|| view.valid_lease().filter(|it| Some(it.id) != lease));
            let (vfs, interval) = (self.clone(), MOVES_ANNOUNCED_FOR / 3);
            match self.host.timeout(interval, new_lease).await {
                Ok(new) => {
                    lease = Some(new.id);
                    _search = Some(self.host.spawn_scoped(async move { vfs.find_missed_moves().await }));
                }
                Err(_) => self
                    .host
                    .spawn(async move { _ = vfs.host.timeout(interval, vfs.keep_moves_announced()).await }),
            }
        }
    }
}
