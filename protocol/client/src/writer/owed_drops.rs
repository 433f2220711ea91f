//! Making up for commits that did not wait for other nodes to drop their old pages (see [`Writer::save_stores`]).
//!
//! A drop waits for fills, and for write-backs until they are durable. It never waits for a lock to be free, nor for a
//! program that wants one. So an unlock may wait for it.

use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use larkfs_meta::Change;

use super::Writer;
use crate::files::File;
use crate::session::Order;

/// Each question starts a recall, and most are put by whoever has saved the stores. So the background asks seldom.
const REMINDER_DELAY: Duration = Duration::from_secs(1);

impl Writer {
    /// For the commit that has just been answered. The file counts as open until the pages have gone, since a program
    /// may unmap it, which closes it, and only then give up its lock.
    pub(super) fn owe_drops(&self, file: &File) {
        file.drops_owed.set(file.commits.get() + 1);
        if file.is_kept_for_drops.replace(true) {
            return;
        }
        let (writer, open) = (self.by(None), self.files.count_open(file.ino));
        self.session.host().spawn(async move {
            let file = &open.file;
            while file.owes_drops() {
                let are_done = file.changed.wait_until(|| !file.owes_drops());
                if writer.session.host().timeout(REMINDER_DELAY, are_done).await.is_err() {
                    writer.await_drops(file.clone()).await;
                }
            }
            file.is_kept_for_drops.set(false);
        });
    }

    /// Afterwards no other node has a page that lacks what has been committed to the file so far.
    pub(super) async fn await_drops(&self, file: Rc<File>) {
        if !file.owes_drops() {
            return;
        }
        let (session, ino, owed) = (self.session.clone(), file.ino, file.drops_owed.get());
        let ask = async move {
            // A file that has gone has no pages that matter.
            session.submit(Order::new(ino.shard(), Change::AwaitDrops { ino }, Vec::new())).await;
            file.drops_done.update(|done| done.max(owed));
            file.changed.notify();
        };
        self.session.run_detached(ask).await
    }

    /// The same for every file.
    pub async fn await_all_drops(&self) {
        let owing = self.files.all().into_iter().filter(|file| file.owes_drops());
        join_all(owing.map(|file| self.await_drops(file))).await;
    }
}
