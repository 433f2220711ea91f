//! Hiding the dirty pages that a truncation holds back.
//!
//! Linux writes no page back until a truncation is answered. It may have been made by then, so it must not fail, and waits for the
//! node like any other call. Its file's dirty pages are hidden instead, as an anchor's are. Nothing says which they are, so a drop
//! that sticks is left behind, and its step is split until only single pages stick.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use larkfs_vfs::Vnode;

use super::{Piece, Running, STEP_BYTES, STUCK_AFTER, Work, page_bytes};
use crate::linux::callers::awaits_lock;

const SPLIT_AFTER: Duration = Duration::from_millis(1);
const PARTS_PER_SPLIT: u64 = 16;

impl Work {
    /// Deals with the stuck drops of the files that are being `truncated`. Returns how many have stuck since the last call.
    pub(super) fn hide_held_back(&mut self, truncated: &BTreeSet<Vnode>, now: Instant) -> usize {
        let (mut newly_stuck, mut pieces) = (0, Vec::new());
        self.running.retain(|_, Running { piece, began, thread, is_hiding, .. }| {
            let is_one_page = piece.bytes.end - piece.bytes.start <= page_bytes();
            // If drops that only lack a core were split, their parts would lack one all the more.
            if !truncated.contains(&piece.vnode)
                || now - *began < SPLIT_AFTER
                || !is_one_page && !awaits_lock(*thread)
            {
                return true;
            }
            self.hidden.note_drop(*thread, piece.vnode);
            newly_stuck += usize::from(!std::mem::replace(is_hiding, true));
            if !is_one_page {
                pieces.extend(piece.split());
                return false;
            } else if now - *began < STUCK_AFTER {
                return true;
            }
            pieces.extend((!piece.is_locked).then(|| Piece { is_locked: true, ..piece.clone() }));
            false
        });
        self.queue(pieces);
        newly_stuck
    }
}

impl Piece {
    /// The parts of its first step, and the rest.
    fn split(&self) -> impl Iterator<Item = Piece> {
        let step = self.first_step();
        let len = (step.end - step.start).div_ceil(PARTS_PER_SPLIT).next_multiple_of(page_bytes());
        let start_of = move |part| step.start.saturating_add(part * len).min(step.end);
        let parts = (0..PARTS_PER_SPLIT).map(move |part| start_of(part)..start_of(part + 1));
        let whole = Piece { step_bytes: STEP_BYTES, ..self.clone() };
        std::iter::once(self.first_step().end..u64::MAX).chain(parts).filter_map(move |it| whole.within(it))
    }
}
