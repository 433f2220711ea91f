//! Auditing a slot: listing its whole group, and restoring whatever belongs in the slot and is not there.
//!
//! Stores answer only once they have adopted the group's present version, so no segment can be saved behind
//! the listing's back by a writer that still counts on the slot's previous owner.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::join_all;
use futures::{StreamExt, stream};
use larkfs_base::{GroupId, NodeId, PARITY_FRAGMENTS, Segment, SegmentId};
use larkfs_map::{Group, Missing, Slot};
use larkfs_store::{Doubt, LIST_PAGE_FRAGMENTS, List};
use larkfs_stripe::Fragment;

use crate::mend::{RESTORES_AT_ONCE, Urgency};
use crate::neighbours::next_two;
use crate::{CALL_TIME_MAX, Repair};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Finding {
    Whole,
    /// So far as any saved segment goes, but a node that should have answered did not.
    LikelyWhole,
    Unfinished,
}

/// What all the members have of one range of ids.
struct Window {
    /// Each segment, with a mask of the fragments that were seen.
    segments: BTreeMap<Segment, u16>,
    /// The last id that it covers, unless it runs to the end.
    end: Option<SegmentId>,
}

impl Repair {
    pub(crate) async fn audit(&self, id: GroupId, group: &Group, slot: usize, missing: &Missing) -> Finding {
        let (view, store) = (&self.0.view, &self.0.store);
        let (mut unheard, mut after, mut still_missing, mut is_unfinished) =
            (BTreeSet::new(), None, 0, false);
        let unaudited = self.doubt_of(group, slot);
        loop {
            let window = self.list_window(id, group, after, &mut unheard).await;
            self.remind_neighbours(group, slot, &window, &unheard);
            let wanted: Vec<(Fragment, Urgency, bool)> = (window.segments.iter())
                .filter_map(|(&segment, &seen)| {
                    let fragment = Fragment::in_slot(segment, slot).filter(|&it| !store.has(it))?;
                    // The slot's previous owner may still have it, and then no redundancy is lacking.
                    let is_missing = seen >> fragment.index & 1 == 0;
                    let (seen, needed) = (seen.count_ones() as usize, segment.layout.data_fragments());
                    let urgency = if seen > needed { Urgency::Routine } else { Urgency::Pressing };
                    // With fewer, it is on its way in or out.
                    (seen + unheard.len() >= needed || !is_missing).then_some((fragment, urgency, is_missing))
                })
                .collect();
            missing.set(unaudited + still_missing + wanted.iter().filter(|it| it.2).count() as u64);
            for pass in [Urgency::Pressing, Urgency::Routine] {
                let mut attempts = stream::iter(wanted.iter().filter(|it| it.1 == pass))
                    .map(async |&(fragment, urgency, is_missing)| {
                        (self.restore(fragment, urgency).await, is_missing)
                    })
                    .buffer_unordered(RESTORES_AT_ONCE);
                while let Some((is_settled, is_missing)) = attempts.next().await {
                    is_unfinished |= !is_settled;
                    still_missing += u64::from(is_missing && !is_settled);
                    missing.set(missing.get() - u64::from(is_missing && is_settled));
                }
            }
            after = window.end;
            if after.is_none() {
                break;
            }
        }

        let is_dark = |slot: &&Slot| {
            unheard.contains(&slot.node) || slot.previous.is_some_and(|node| unheard.contains(&node))
        };
        // With more slots dark than there are parities, whole segments may have gone unseen.
        if is_unfinished || group.slots.iter().filter(is_dark).count() > PARITY_FRAGMENTS {
            Finding::Unfinished
        } else if unheard.iter().any(|&node| view.map().is_up(node)) {
            Finding::LikelyWhole
        } else {
            Finding::Whole
        }
    }

    /// Until it has been audited, a slot counts as one missing fragment, unless its previous owner is up.
    pub(crate) fn doubt_of(&self, group: &Group, slot: usize) -> u64 {
        u64::from(!group.slots[slot].previous.is_some_and(|node| self.0.view.map().is_up(node)))
    }

    /// This node may have been about to check on them when it went down.
    fn remind_neighbours(&self, group: &Group, slot: usize, window: &Window, unheard: &BTreeSet<NodeId>) {
        for (&segment, &seen) in &window.segments {
            let ours = Fragment::in_slot(segment, slot).filter(|&ours| self.0.store.has(ours));
            for theirs in ours.into_iter().flat_map(next_two).filter(|theirs| seen >> theirs.index & 1 == 0) {
                let owner = theirs.slot().and_then(|slot| group.slots.get(slot));
                if owner.is_some_and(|it| it.previous.is_none() && !unheard.contains(&it.node)) {
                    self.0.reminders.add(theirs, Doubt::Real);
                }
            }
        }
    }

    async fn list_window(
        &self,
        id: GroupId,
        group: &Group,
        after: Option<SegmentId>,
        unheard: &mut BTreeSet<NodeId>,
    ) -> Window {
        let view = &self.0.view;
        let holders = group.slots.iter().flat_map(|slot| [slot.node].into_iter().chain(slot.previous));
        let asked = holders.filter(|&node| node != view.me() && view.map().members.contains_key(&node));
        let list = List { group: id, group_version: group.version, after };
        let pages = join_all(asked.filter(|node| !unheard.contains(node)).map(async |node| {
            let reply = match view.is_responsive(node) {
                true => view.rpc().call(node, &list, CALL_TIME_MAX).await.ok(),
                false => None,
            };
            (node, reply.and_then(Result::ok))
        }))
        .await;

        unheard.extend(pages.iter().filter(|(_, page)| page.is_none()).map(|&(node, _)| node));
        let pages: Vec<Vec<Fragment>> = pages.into_iter().filter_map(|(_, page)| page).collect();
        let full_pages = pages.iter().filter(|page| page.len() >= LIST_PAGE_FRAGMENTS);
        let end = full_pages.filter_map(|page| page.last()).map(|last| last.segment.id).min();
        let mut segments = BTreeMap::new();
        for fragment in pages.iter().flatten().filter(|it| it.is_valid() && it.segment.group == id) {
            if end.is_none_or(|end| fragment.segment.id <= end) {
                *segments.entry(fragment.segment).or_default() |= 1 << fragment.index;
            }
        }
        Window { segments, end }
    }
}
