//! Calls that hold the lock of a file which is open both for appending and for reading.
//!
//! While such a file is inflated, its lock must stay held, so that no append goes by the inflated size. The guard
//! takes the lock with `fsync` (`guard/appenders.rs`). If a `write` or another `fsync` already has the lock, the next
//! append could get in ahead of the guard. So none of these calls is answered while the kernel's size may be inflated.
//!
//! The guard locks only the files that are known to have appenders. Any other append from the inflated size is made again.

use std::pin::pin;
use std::time::Duration;

use futures::future::select;
use larkfs_base::Ino;
use larkfs_host::Lane;
use rustix::io::Errno;

use super::Server;
use crate::caller;
use crate::system_call::SystemCall;
use crate::wire::Reply;
use crate::wire::abi::InHeader;

const KILLED_LOOK_INTERVAL: Duration = Duration::from_millis(500);

impl Server {
    /// Writes `reply` only while the kernel has the file's true size. If it is too late, `again` makes another reply.
    pub(super) async fn reply_unless_inflated(
        &self,
        caller: InHeader,
        mut reply: Reply,
        again: impl AsyncFn() -> Reply,
    ) -> Reply {
        let ino = Ino(caller.nodeid);
        while self.guard.must_lock_out_appenders(ino) {
            if let Some(deadline) = self.lapses.true_size_deadline(ino) {
                let Some(unwritten) = self.reply_by(deadline, caller.unique, reply).await else {
                    return Reply::sent();
                };
                reply = unwritten;
            }
            // Putting the size right waits for the writer of any reply that is still on its way.
            drop(reply);
            self.lapses.await_true_size(ino).await;
            reply = again().await;
        }
        reply
    }

    /// The kernel would give the descriptor a position near 2^63 if this write succeeded. So it waits for the true
    /// size, and is then failed and made again.
    pub(super) async fn refuse_inflated_write(
        &self,
        caller: InHeader,
        size: u32,
        may_append: bool,
        call: SystemCall,
    ) -> Errno {
        let ino = Ino(caller.nodeid);
        if let Err(failure) = self.before_write(caller, size, self.lapses.await_true_size(ino)).await {
            return failure.0;
        }
        if !may_append || !self.copies.renew_if_cached(ino).await {
            return Errno::IO;
        }
        if call == SystemCall::Other {
            // Only the program can repeat a write through io_uring.
            return Errno::AGAIN;
        }
        self.guard.prepare_repetition(caller.pid).await;
        Errno::INTR
    }

    /// Answers the guard's `fsync`. A program that waits for the lock cannot die, so its death ends the wait too.
    pub(super) async fn keep_appenders_waiting(&self, ino: Ino) -> Reply {
        let one_is_killed = async {
            loop {
                self.host.sleep(KILLED_LOOK_INTERVAL).await;
                if self.host.blocking(Lane::Compute, move || caller::is_any_dying_in_call_on(ino)).await {
                    return;
                }
            }
        };
        select(pin!(self.lapses.await_true_size(ino)), pin!(one_is_killed)).await;
        Reply::default()
    }
}
