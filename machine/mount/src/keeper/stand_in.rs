//! What the keeper does with requests during a lapse. It understands no data, so it spools them for the node.
//!
//! It answers only its own calls; write-backs that the sweep waits for, and truncations that hold back too many; calls that keep a killed program from ending; and,
//! once no node is expected any more, all the rest.

use std::collections::BTreeMap;
use std::os::fd::AsFd;
use std::process;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use larkfs_base::Instant;
use larkfs_runtime::now;
use larkfs_vfs::{Fh, OpenReply, SPILLING_BYTES_MAX, UNSPILLED_BYTES_MAX, Vnode};
use rustix::io::Errno;

use super::LOOK_INTERVAL;
use super::remnants::{Remnants, spoil_write_backs};
use super::root::write_pages;
use super::spiller::Spiller;
use super::sweep::Sweep;
use crate::connection::Connection;
use crate::linux::{caches, copies_write_backs};
use crate::patience::{is_forsaken, is_gone};
use crate::shared::{Holder, Slot};
use crate::wire::abi::{Attr, AttrOut, HandleIn, LkIn, OpenOut, op};
use crate::wire::{Reply, Request};

/// A user can have a write waiting for each of thousands of threads. Beyond this they go to the disk.
const SPILLING_FROM_BYTES: usize = 32 << 20;
const REQUESTS_PER_ROUND_MAX: usize = 256;

pub(super) struct StandIn<'a> {
    connection: &'a Arc<Connection>,
    me: Holder,
    buffer: Vec<u8>,
    next_look: Instant,
    /// The last lapse that has met a dirty page.
    dirty_lapse: u64,
    copies_write_backs: bool,
    remnants: Remnants,
    spiller: Spiller,
    /// Of the long writes in the spool.
    unspilled_bytes: usize,
}

impl StandIn<'_> {
    pub fn new(connection: &Arc<Connection>) -> std::io::Result<StandIn<'_>> {
        Ok(StandIn {
            connection,
            me: Holder::Keeper(process::id()),
            buffer: Vec::new(),
            next_look: now(),
            dirty_lapse: 0,
            copies_write_backs: copies_write_backs(),
            remnants: Remnants::default(),
            spiller: Spiller::start(connection.clone())?,
            unspilled_bytes: 0,
        })
    }

    /// Returns whether it could take further requests.
    pub fn act(&mut self, sweep: &mut Sweep) -> bool {
        let (can_collect, shared, looks) = (self.collect(), self.connection.shared, now() >= self.next_look);
        if looks {
            self.next_look = now() + LOOK_INTERVAL;
            shared
                .slots
                .spool_orphans(|holder| matches!(holder, Holder::Keeper(process) if is_gone(process)));
            self.connection.nodes_bell.ring();
            self.remnants.forget_answered(self.connection);
        }
        let (mut waiting_bytes, mut write_backs) = (BTreeMap::new(), Vec::new());
        let bytes_max = SPILLING_BYTES_MAX.min(UNSPILLED_BYTES_MAX + self.connection.backlog.bytes());
        let mut exceeds_share = |request: &Request| {
            let bytes = waiting_bytes.entry(request.header.uid).or_insert(0);
            *bytes += request.header.len as usize;
            *bytes > bytes_max
        };
        for slot in shared.slots.in_use().filter(|slot| !slot.is_answered()) {
            let Some(request) = slot.request() else { continue };
            let is_in_the_way = request.is_truncation() && sweep.is_blocked_at(request.vnode());
            if request.is_write_back() {
                write_backs.push((slot, request));
            } else if shared.is_keepers(request.header.pid) {
                self.answer_own(slot, &request);
            } else if is_in_the_way && matches!(slot.holder(), Holder::Node(_)) {
                self.refuse_for_node(slot, &request);
            } else if slot.holder() != Holder::Spool {
                continue;
            } else if now() >= shared.refusing_from.get() || closes_own_file(&request) {
                self.refuse_cleanly(slot, &request, Errno::NOTCONN, sweep);
            } else if request.header.opcode == op::SYNCFS {
                // Otherwise every `sync` on the machine would wait for the node.
                self.refuse(slot, &request, Errno::IO);
            } else if request.is_long_write()
                && slot.is_untouched()
                && !slot.is_spilled()
                && exceeds_share(&request)
            {
                self.refuse_cleanly(slot, &request, Errno::NOMEM, sweep);
            } else if looks && is_forsaken(&request) || slot.is_untouched() && is_in_the_way {
                // A killed write may take effect, so it waits for no drop.
                self.remnants.remove(self.connection, sweep, &request);
                self.refuse(slot, &request, Errno::INTR);
            } else if is_in_the_way {
                // A node has died with it, and the next would call it in doubt too.
                self.refuse(slot, &request, Errno::IO);
            }
        }
        self.unspilled_bytes = waiting_bytes.values().sum();
        // A file's first becomes its anchor.
        write_backs.sort_by_key(|(_, request)| request.header.len);
        write_backs.iter().for_each(|(slot, request)| self.answer_write_back(slot, request, sweep));
        // Before Linux 6.16 a page can go once it has been copied, even if a truncation holds that copy back.
        if (!write_backs.is_empty() && !sweep.seeks_anchors()
            || sweep.is_held_back() && self.copies_write_backs)
            && std::mem::replace(&mut self.dirty_lapse, shared.lapses.load(SeqCst)) != self.dirty_lapse
        {
            write_pages(shared);
        }
        can_collect
    }

    fn collect(&mut self) -> bool {
        let Connection { device, shared, memory, nodes_bell, backlog, .. } = &**self.connection;
        for _ in 0..REQUESTS_PER_ROUND_MAX {
            // The bar, and often the sweep, wait for requests that lie behind the writes.
            if backlog.is_worth_a_wait(now()) && shared.is_swept() {
                return false;
            }
            let Some(slot) = shared.slots.claim(self.me) else { return false };
            shared.slots.collecting.store(now().0, SeqCst);
            let received = device.receive(&slot.head, &mut self.buffer);
            match received {
                Ok(true) => shared.slots.spool_whole(slot, self.me, &self.buffer, memory),
                _ => shared.slots.free(slot),
            }
            shared.slots.collecting.store(0, SeqCst);
            if received != Ok(true) {
                return received.is_ok();
            }
            nodes_bell.ring();
            if slot.request().is_some_and(|it| it.is_long_write()) {
                self.unspilled_bytes += self.buffer.len();
                if self.unspilled_bytes > SPILLING_FROM_BYTES {
                    self.spiller.add(slot, backlog.add(self.buffer.len()));
                }
            }
        }
        true
    }

    /// The node will get it before anything that this answer leads to.
    fn answer_write_back(&self, slot: &Slot, request: &Request, sweep: &mut Sweep) {
        let (Connection { device, shared, .. }, unique) = (&**self.connection, request.header.unique);
        // Only once it is pending has the kernel copied all of it.
        if device.is_pending(unique)
            && let Some(request) = slot.request().filter(|it| it.header.unique == unique)
            && (now() >= shared.refusing_from.get() || !sweep.keeps(&request))
        {
            shared.slots.put_in_order(slot);
            device.reply(unique, Ok(request.all_written()));
            slot.set_answered(unique);
        }
    }

    /// The kernel is made to throw away any attributes that it is given.
    fn answer_own(&self, slot: &Slot, request: &Request) {
        let (device, attr) = (&self.connection.device, Attr { mode: libc::S_IFDIR, ..Attr::default() });
        let opened = OpenReply { fh: Fh::OF_ERRANDS, direct_io: false, keep_cache: true, no_flush: true };
        let reply = match request.header.opcode {
            op::GETATTR if request.vnode() == Vnode::ROOT => {
                Ok(Reply::of(&AttrOut { attr, ..AttrOut::default() }))
            }
            op::OPEN | op::OPENDIR => Ok(Reply::of(&OpenOut::from(opened))),
            _ => Err(Errno::NODATA),
        };
        if device.is_pending(request.header.unique) {
            caches::expire(device.0.as_fd(), request.vnode());
            device.reply(request.header.unique, reply);
            self.discard(slot, request);
        }
    }

    /// A cached write is refused in a later round, once nothing is left of it.
    fn refuse_cleanly(&mut self, slot: &Slot, request: &Request, errno: Errno, sweep: &Sweep) {
        if self.remnants.remove(self.connection, sweep, request) {
            if request.is_cached_write() {
                spoil_write_backs(self.connection, self.me, slot, request);
            }
            self.refuse(slot, request, errno);
        }
    }

    fn refuse(&self, slot: &Slot, request: &Request, errno: Errno) {
        let (Connection { device, shared, .. }, unique) = (&**self.connection, request.header.unique);
        let must_take_effect = match request.header.opcode {
            _ if closes_own_file(request) => false,
            op::RELEASE | op::RELEASEDIR => true,
            // These give up locks. Any number can come, and the release of their handle does the same later.
            op::FLUSH => !shared.slots.is_half_full(),
            op::SETLK | op::SETLKW => {
                request.peek().is_some_and(|LkIn { lk, .. }| lk.kind == libc::F_UNLCK)
                    && !shared.slots.is_half_full()
            }
            _ => false,
        };
        if must_take_effect {
            slot.set_answered(unique);
        }
        if must_take_effect || self.discard(slot, request) {
            device.reply(unique, Err(errno));
        }
    }

    /// The call may have been made, so it fails as one does whose node has crashed. The node gives it up once it sees this.
    fn refuse_for_node(&self, slot: &Slot, request: &Request) {
        slot.set_answered(request.header.unique);
        self.connection.device.reply(request.header.unique, Err(Errno::IO));
    }

    /// False if the node has taken the request.
    fn discard(&self, slot: &Slot, request: &Request) -> bool {
        let Connection { shared, memory, nodes_bell, .. } = &**self.connection;
        if !slot.pass(Holder::Spool, self.me) {
            return false;
        }
        let is_same = slot.request().is_some_and(|it| it.header.unique == request.header.unique);
        if is_same {
            shared.slots.take_whole(slot, memory);
            shared.slots.free(slot);
        } else {
            shared.slots.spool(slot, self.me);
            nodes_bell.ring();
        }
        is_same
    }
}

fn closes_own_file(request: &Request) -> bool {
    matches!(request.header.opcode, op::FLUSH | op::RELEASE | op::RELEASEDIR)
        && request.peek().is_some_and(|HandleIn { fh }| Fh(fh) == Fh::OF_ERRANDS)
}
