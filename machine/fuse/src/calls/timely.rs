//! Replies that must not be written after a deadline, because the guard acts then (see `lapses`).

use futures::channel::oneshot;
use larkfs_base::{Ino, Instant};
use larkfs_runtime::defer;
use rustix::io::Errno;

use super::Server;
use crate::errno::Result;
use crate::wire::Reply;
use crate::wire::abi::InHeader;

impl Server {
    /// Gives the reply back, and leaves the request open, if it is too late.
    pub(super) async fn reply_by(&self, deadline: Instant, unique: u64, reply: Reply) -> Option<Reply> {
        let (device, baton) = (self.device.clone(), self.baton.clone());
        let (too_late, was_too_late) = oneshot::channel();
        defer(move || {
            if device.reply_by(deadline, unique, &reply) == Err(Errno::TIMEDOUT) {
                baton.enter(|_, _| too_late.send(reply).is_ok());
            }
        });
        was_too_late.await.ok()
    }

    /// For an answer that sets the kernel's size of `ino`, or whose caller goes by that size. After an inflation, the
    /// first would undo it and the second would show it. So an answer that is too late is made again.
    pub(super) async fn reply_with_size(
        &self,
        caller: InHeader,
        ino: Ino,
        answer: impl AsyncFn() -> Result<Reply>,
    ) -> Result<Reply> {
        while let Some(deadline) = self.lapses.size_deadline(ino).await {
            let reply = answer().await?;
            let Some(_unwritten) = self.reply_by(deadline(), caller.unique, reply).await else {
                return Ok(Reply::sent());
            };
            self.copies.withdraw(ino);
            self.deliveries.heard_from(caller.pid);
        }
        answer().await
    }
}
