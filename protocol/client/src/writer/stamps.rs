//! A *stamp* gives a file new times, for stores that have changed no byte.
//!
//! Such stores are not buffered, since nothing would be lost with them. So a refusal is no failure either. But a stamp is made
//! as soon as a write would be saved. Left for a later call, it would undo the times that another machine has set meanwhile.

use std::rc::Rc;

use larkfs_base::LeaseId;
use larkfs_meta::{Change, Done, Revocation, Token};

use super::Writer;
use super::commit::COMMIT_DELAY;
use crate::files::File;
use crate::session::Order;

impl Writer {
    pub(super) fn owe_stamp(&self, file: &File) {
        file.stamps_owed.update(|owed| owed + 1);
        file.stamp_owed_since.set(Some((self.session.lease(), self.session.host().wall_clock())));
        if file.is_being_stamped.replace(true) {
            return;
        }
        let (writer, open) = (self.by(None), self.files.count_open(file.ino));
        self.session.host().spawn(async move {
            while open.file.owes_stamp() && writer.files.may_be_mapped_for_writing(open.file.ino) {
                writer.session.host().sleep(COMMIT_DELAY).await;
                if open.file.owes_stamp() {
                    let _or_it_is_tried_again = writer.commit_writes(open.file.ino).await;
                }
            }
            open.file.stamps_done.set(open.file.stamps_owed.get());
            open.file.is_being_stamped.set(false);
        });
    }

    /// Afterwards no stamp is under way for the stores so far, so times that are set then will stay.
    pub(super) async fn stamp(&self, file: Rc<File>) {
        let (writer, wanted) = (self.by(None), file.stamps_owed.get());
        let stamp = async move {
            let _turn = file.stamping.take(1).await;
            while file.stamps_done.get() < wanted {
                let (lease, owed) = (writer.session.wait_for_lease().await.id, file.stamps_owed.get());
                if writer.is_stamp_moot(&file, lease).await || writer.submit_stamp(&file, lease).await {
                    file.stamps_done.update(|done| done.max(owed));
                }
            }
        };
        self.session.run_detached(stamp).await
    }

    /// Stores from before a lapse must leave no trace on a later save. Their program may have been killed, or lost its lock.
    async fn is_stamp_moot(&self, file: &File, lease: LeaseId) -> bool {
        let Some((_, time)) = file.stamp_owed_since.get().filter(|&(then, _)| then != Some(lease)) else {
            return false;
        };
        !self.files.may_be_mapped_for_writing(file.ino)
            || self.metadata.inode(file.ino, None).await.is_ok_and(|view| view.attr.ctime > time)
    }

    /// False if the lease has ended first.
    async fn submit_stamp(&self, file: &File, lease: LeaseId) -> bool {
        let change = Change::Commit {
            ino: file.ino,
            writes: Vec::new(),
            mtime: self.session.host().wall_clock(),
            revoke: Revocation::Nothing,
            then: None,
            is_last: false,
            skips_wait: true,
        };
        let order = Order::new(file.ino.shard(), change, vec![Token::Inode(file.ino)]);
        self.session.submit(Order { only_under: Some(lease), ..order }).await.outcome != Ok(Done::Withdrawn)
    }
}
