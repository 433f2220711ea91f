//! Taking the bytes of a cached write out of the pages, before the keeper refuses it.
//!
//! Linux would leave them in mappings, and they would be saved with the next store to their page.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use super::sweep::{Sweep, locked_by, page_bytes};
use crate::connection::Connection;
use crate::shared::{Holder, Slot};
use crate::wire::Request;
use crate::wire::abi::WriteIn;

#[derive(Default)]
pub(super) struct Remnants {
    /// Whether each write's drop has ended, by the number of its request.
    drops: BTreeMap<u64, Arc<AtomicBool>>,
}

fn bytes_of(write: &Request) -> Range<u64> {
    write.peek().map_or(0..0, |WriteIn { offset, size, .. }| offset..offset + u64::from(size))
}

impl Remnants {
    /// Begins to drop the request's pages, if it has any. Returns whether they have gone.
    pub fn remove(&mut self, connection: &Arc<Connection>, sweep: &Sweep, request: &Request) -> bool {
        if !request.is_cached_write() {
            return true;
        }
        let (vnode, unique, Range { start, end }) =
            (request.vnode(), request.header.unique, bytes_of(request));
        // No page is filled in a lapse, so nobody can see one that the write has changed only in part.
        let pages = start - start % page_bytes()..locked_by(request).map_or(end, |page| page.start);
        if !pages.is_empty() && !self.drops.contains_key(&unique) {
            let (connection, has_ended) = (connection.clone(), Arc::new(AtomicBool::new(false)));
            let noted = has_ended.clone();
            let is_begun = sweep.drop_apart(vnode, pages.clone(), move || {
                noted.store(true, SeqCst);
                connection.keepers_bell.ring()
            });
            self.drops.extend(is_begun.then_some((unique, has_ended)));
        }
        connection.shared.is_swept()
            && (pages.is_empty() || self.drops.get(&unique).is_some_and(|it| it.load(SeqCst)))
    }

    pub fn forget_answered(&mut self, connection: &Connection) {
        self.drops.retain(|&unique, _| connection.device.is_pending(unique));
    }
}

/// Nothing tells a refused write's bytes from the stores beside them. So the node takes those for lost, and says so.
pub(super) fn spoil_write_backs(connection: &Connection, me: Holder, write: &Slot, request: &Request) {
    let (slots, refused) = (&connection.shared.slots, bytes_of(request));
    let has_remnants = |it: Request| {
        let written = bytes_of(&it);
        it.is_write_back()
            && it.vnode() == request.vnode()
            && written.start < refused.end
            && refused.start < written.end
    };
    for slot in
        slots.in_use().filter(|it| it.sequence() > write.sequence() && it.request().is_some_and(has_remnants))
    {
        if slot.pass(Holder::Spool, me) {
            slots.take_whole(slot, &connection.memory);
            slots.spool(slot, me);
        }
    }
}
