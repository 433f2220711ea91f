//! Auditing a slot: listing its whole group, and restoring whatever belongs in the slot and is not there.
//!
//! Stores answer only once they have adopted the group's present version, so no segment can be saved behind
//! the listing's back by a writer that still counts on the slot's previous owner.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::join_all;
use larkfs_base::{GroupId, NodeId, PARITY_FRAGMENTS, Segment, SegmentId};
use larkfs_map::{Group, Slot};
use larkfs_store::{LIST_PAGE_FRAGMENTS, List};
use larkfs_stripe::Fragment;

use crate::debt::{Debt, Need, Want};
use crate::neighbours::next_two;
use crate::{CALL_TIME_MAX, Repair, Stage};

/// Of one slot, in memory at once. That many full fragments are 64 GiB.
const WANTS_MAX: usize = 65_536;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Finding {
    Whole,
    /// So far as any saved segment goes, but a node that should have answered did not.
    LikelyWhole,
    Unfinished,
    /// All that is left to do waits for nodes that are down.
    Blocked,
}

/// What all the members have of one range of ids.
struct Window {
    /// Each segment, with a mask of the fragments that were seen.
    segments: BTreeMap<Segment, u16>,
    /// The last id that it covers, unless it runs to the end.
    end: Option<SegmentId>,
}

impl Repair {
    /// What it cannot restore stays in `debt`.
    pub(crate) async fn audit(&self, id: GroupId, group: &Group, slot: usize, debt: &Debt) -> Finding {
        let (view, doubt) = (&self.0.view, self.doubt_of(group, slot));
        let (mut unheard, mut after, mut wants, mut left) = (BTreeSet::new(), None, Vec::new(), Vec::new());
        loop {
            let mut window = self.list_window(id, group, slot, after, &mut unheard).await;
            if !debt.is_any_missing() {
                self.close_false_gaps(&mut window).await;
            }
            self.remind_neighbours(group, slot, &window, &unheard);
            let wanted = |(&segment, &seen)| self.want_of(segment, group, slot, seen, &unheard);
            wants.extend(window.segments.iter().filter_map(wanted));
            after = window.end;
            // The listing runs ahead, so that room is kept for the whole slot and the worst goes first.
            if after.is_none() || wants.len() >= WANTS_MAX {
                debt.reset(doubt, wants.iter().chain(&left));
                left.extend(self.restore_all(std::mem::take(&mut wants), debt).await);
                left.truncate(WANTS_MAX);
            }
            if after.is_none() {
                break;
            }
        }

        let is_dark = |slot: &&Slot| {
            let is_unlisted = |node| unheard.contains(&node) || !view.map().is_expected(node);
            slot.holders().filter(|&node| node != Slot::NOBODY).any(is_unlisted)
        };
        // With more slots dark than there are parities, whole segments may have gone unseen.
        let may_see_more =
            !unheard.is_empty() && group.slots.iter().filter(is_dark).count() > PARITY_FRAGMENTS;
        let has_heard_all_up = !unheard.iter().any(|&node| view.map().is_up(node));
        if !left.is_empty() || may_see_more {
            let is_blocked = has_heard_all_up && left.iter().all(|want| want.need == Need::Blocked);
            if is_blocked { Finding::Blocked } else { Finding::Unfinished }
        } else if !has_heard_all_up {
            Finding::LikelyWhole
        } else {
            Finding::Whole
        }
    }

    /// A fragment that is not surely missing counts as seen. If it is this node's, it is still fetched or rebuilt.
    async fn close_false_gaps(&self, window: &mut Window) {
        let gaps = window.segments.iter().flat_map(|(&segment, &seen)| {
            Fragment::all_of(segment).filter(move |&it| seen >> it.index & 1 == 0 && !self.0.store.has(it))
        });
        let gaps = BTreeSet::from_iter(gaps);
        let missing = self.0.absences.confirm(gaps.clone(), Stage::Live).await;
        for gap in gaps.difference(&missing) {
            window.segments.entry(gap.segment).and_modify(|seen| *seen |= 1 << gap.index);
        }
    }

    /// `seen` is a mask of the segment's fragments, and the nodes that are `unheard` may have more.
    fn want_of(
        &self,
        segment: Segment,
        group: &Group,
        slot: usize,
        seen: u16,
        unheard: &BTreeSet<NodeId>,
    ) -> Option<Want> {
        let is_vacant = group.slots[slot].is_vacant();
        let fragment = Fragment::in_slot(segment, slot).filter(|&it| is_vacant || !self.0.store.has(it))?;
        let (count, needed) = (seen.count_ones() as usize, segment.layout.data_fragments());
        let need = match seen >> fragment.index & 1 == 1 {
            // Unless nodes are down, it is most likely on its way in or out.
            false if count < needed => {
                self.report_unrestorable(segment);
                let is_unseen = |other: &Fragment| seen >> other.index & 1 == 0;
                let slots =
                    Fragment::all_of(segment).filter(is_unseen).filter_map(|it| group.slots.get(it.slot()?));
                let awaited = slots.filter(|slot| self.waits_for(slot, unheard)).count();
                return (count + awaited >= needed).then_some(Want { need: Need::Blocked, fragment });
            }
            _ if is_vacant => Need::Rewrite,
            true => Need::Copy,
            false if count > needed => Need::Rebuild,
            false => Need::Pressing,
        };
        Some(Want { need, fragment })
    }

    /// A previous owner that is down is not waited for. If it does return, it hands in what its successor lacks.
    fn waits_for(&self, slot: &Slot, unheard: &BTreeSet<NodeId>) -> bool {
        let is_slow = |node| unheard.contains(&node) && self.0.view.map().is_up(node);
        unheard.contains(&slot.node) || slot.previous.is_some_and(is_slow)
    }

    /// Until it has been audited, a slot counts as one missing fragment, unless its previous owner is up.
    pub(crate) fn doubt_of(&self, group: &Group, slot: usize) -> u64 {
        u64::from(!group.slots[slot].previous.is_some_and(|node| self.0.view.map().is_up(node)))
    }

    /// This node may have been about to check on them when it went down. Or they may have given up on a
    /// segment while the slot's previous owner, who has our fragment, was away.
    fn remind_neighbours(&self, group: &Group, slot: usize, window: &Window, unheard: &BTreeSet<NodeId>) {
        for (&segment, &seen) in &window.segments {
            let is_seen = |fragment: Fragment| seen >> fragment.index & 1 == 1;
            let others: Vec<Fragment> = match Fragment::in_slot(segment, slot) {
                Some(ours) if self.0.store.has(ours) => next_two(ours).collect(),
                Some(ours) if is_seen(ours) => Fragment::all_of(segment).collect(),
                _ => continue,
            };
            for theirs in others.into_iter().filter(|&theirs| !is_seen(theirs)) {
                let owner = theirs.slot().and_then(|slot| group.slots.get(slot));
                if owner.is_some_and(|it| it.previous.is_none() && !unheard.contains(&it.node)) {
                    self.0.reminders.add(theirs);
                }
            }
        }
    }

    async fn list_window(
        &self,
        id: GroupId,
        group: &Group,
        slot: usize,
        after: Option<SegmentId>,
        unheard: &mut BTreeSet<NodeId>,
    ) -> Window {
        let view = &self.0.view;
        // Whoever audits a vacant slot has another in the group.
        let unasked = Some(view.me()).filter(|&me| group.slots[slot].node == me);
        let holders = group.slots.iter().flat_map(|slot| slot.holders());
        let asked = holders.filter(|&node| Some(node) != unasked && view.map().is_expected(node));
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
