//! What the keeper does when the flusher comes for the [tripwire](crate::tripwire) in a lapse.
//!
//! A `sync` may be behind that, so it waits for the node, but not for good. `syncfs` then fails.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use larkfs_base::Instant;
use larkfs_runtime::now;
use larkfs_vfs::SYNCFS_TIME_MAX;
use rustix::io::Errno;

use super::root::OwnThread;
use crate::connection::Connection;
use crate::shared::Slot;
use crate::wire::abi::{AttrOut, op};
use crate::wire::{Reply, Request};

/// The flusher may come back at once.
const LATER_WAIT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Trips {
    first_seen: BTreeMap<u64, Instant>,
    /// The last lapse in which one has waited in vain. A `sync` comes more than once.
    long_lapse: u64,
}

impl Trips {
    /// The node still gets them, and so knows that it must arm the wire again.
    pub fn give_up_if_due(&mut self, connection: &Connection, mut waiting: Vec<(&Slot, Request)>) {
        let Connection { device, shared, .. } = connection;
        let seen_at = |unique| (unique, self.first_seen.get(&unique).copied().unwrap_or_else(now));
        self.first_seen = waiting.iter().map(|(_, request)| seen_at(request.header.unique)).collect();
        let Some(&since) = self.first_seen.values().min() else { return };
        let lapse = shared.lapses.load(SeqCst);
        let is_overdue = now() >= since + if self.long_lapse == lapse { LATER_WAIT } else { SYNCFS_TIME_MAX };
        if is_overdue {
            self.long_lapse = lapse;
        }
        let is_hopeless = is_overdue || now() >= shared.refusing_from.get();
        // A sweep that has met dirty pages needs the flusher. A node that is stopping has those written itself, and answers.
        let node = shared.nodes.load(SeqCst);
        if is_hopeless
            || OwnThread::WritingPages.is_running(shared) && shared.last_stopping.load(SeqCst) != node
        {
            let is_saved = shared.last_saved_all.load(SeqCst) == u64::from(node);
            // `syncfs` must find the page's error when the inode's answer lets it go.
            waiting.sort_by_key(|(_, request)| request.header.opcode == op::SETATTR);
            for (slot, request) in waiting {
                // Only once it is pending has the kernel copied all of it.
                if !device.is_pending(request.header.unique) {
                    continue;
                }
                let reply = match request.header.opcode {
                    _ if !is_saved => Err(Errno::IO),
                    op::WRITE => Ok(request.all_written()),
                    _ => Ok(Reply::of(&AttrOut::default())),
                };
                slot.set_answered(request.header.unique);
                device.reply(request.header.unique, reply);
            }
        }
    }
}
