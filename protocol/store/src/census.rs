//! Finding out where a segment is, or that it is lost, by asking everybody.
//!
//! That the owners of its slots lack it proves nothing. A slot counts as filled though its heir could not rebuild some
//! segment. The node that had the slot may come back with the fragment. So all nodes that are up are asked, and those
//! that are down are waited for if they have, or once had, a slot in the group. That has no time limit: only an operator
//! can tell a machine that has burnt from one that is switched off.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::{StreamExt, stream};
use larkfs_base::{NodeId, PARITY_FRAGMENTS, Segment, Span};
use larkfs_map::{ClusterMap, View};
use larkfs_stripe::{Fragment, locate};

use crate::{Depth, Holdings, Holds, slot_of};

const CALLS_AT_ONCE_MAX: usize = 16;
const CALL_TIME_MAX: Duration = Duration::from_secs(10);

/// What the stores that were asked have of some segments.
#[derive(Default)]
pub struct Census {
    /// For each fragment that was found, the node with the best copy, and that copy's bad blocks.
    copies: BTreeMap<Fragment, (NodeId, BTreeSet<u32>)>,
    /// The segments about which every node that is up has answered, by the same map as this node's.
    counted: BTreeSet<Segment>,
    /// The segments of which a node that is down may still bring more.
    awaited: BTreeSet<Segment>,
}

impl Census {
    /// A node that has each fragment that was found.
    pub fn holders(&self) -> BTreeMap<Fragment, NodeId> {
        self.copies.iter().map(|(&fragment, &(node, _))| (fragment, node)).collect()
    }

    /// Whether the fragment was found with no bad block.
    pub fn is_sound(&self, fragment: Fragment) -> bool {
        self.copies.get(&fragment).is_some_and(|(_, bad)| bad.is_empty())
    }

    pub fn shows_damage(&self, segment: Segment) -> bool {
        self.bad_blocks(segment).next().is_some()
    }

    /// Whether all of the segment can be read or rebuilt from what was found.
    pub fn shows_readable(&self, segment: Segment) -> bool {
        let found = Fragment::all_of(segment).filter(|fragment| self.copies.contains_key(fragment));
        found.count() >= segment.layout.data_fragments()
            && self.bad_blocks(segment).all(|block| self.can_rebuild(segment, block))
    }

    /// The same for a part of a segment.
    pub fn shows_span_readable(&self, span: Span) -> bool {
        locate(span).all(|piece| {
            piece
                .blocks()
                .all(|block| self.has_block(piece.fragment, block) || self.can_rebuild(span.segment, block))
        })
    }

    /// Whether the nodes that are up have too little of the segment. That is also so for a segment that was
    /// cleaned away, so ask its manager afterwards.
    pub fn shows_unreadable(&self, segment: Segment) -> bool {
        self.counted.contains(&segment) && !self.shows_readable(segment)
    }

    /// The same, with no node left that is worth waiting for.
    pub fn shows_lost(&self, segment: Segment) -> bool {
        self.shows_unreadable(segment) && !self.awaited.contains(&segment)
    }

    pub fn is_conclusive(&self, segment: Segment) -> bool {
        self.shows_readable(segment) || self.shows_unreadable(segment)
    }

    fn bad_blocks(&self, segment: Segment) -> impl Iterator<Item = u32> {
        let copies = Fragment::all_of(segment).filter_map(|fragment| self.copies.get(&fragment));
        copies.flat_map(|(_, bad)| bad.iter().copied())
    }

    fn has_block(&self, fragment: Fragment, block: u32) -> bool {
        self.copies.get(&fragment).is_some_and(|(_, bad)| !bad.contains(&block))
    }

    fn can_rebuild(&self, segment: Segment, block: u32) -> bool {
        let sources = Fragment::all_of(segment).filter(|&fragment| self.has_block(fragment, block));
        sources.count() >= segment.layout.data_fragments()
    }

    /// Returns whether all the nodes have answered, and by `map`.
    async fn ask(
        &mut self,
        view: &View,
        map: &ClusterMap,
        questions: impl Iterator<Item = (NodeId, Holds)>,
    ) -> bool {
        let calls = stream::iter(questions).map(async |(node, request)| match view.is_responsive(node) {
            true => Some((node, view.rpc().call(node, &request, CALL_TIME_MAX).await.ok()?)),
            false => None,
        });
        let (mut replies, mut has_heard_all) = (calls.buffer_unordered(CALLS_AT_ONCE_MAX), true);
        while let Some(reply) = replies.next().await {
            let Some((node, Holdings { fragments, map_version })) = reply else {
                has_heard_all = false;
                continue;
            };
            if map_version != map.version {
                view.map_wanted().notify();
                has_heard_all = false;
            }
            for (fragment, bad) in fragments {
                if self.copies.get(&fragment).is_none_or(|(_, worse)| bad.len() <= worse.len()) {
                    self.copies.insert(fragment, (node, bad.into_iter().collect()));
                }
            }
        }
        has_heard_all
    }
}

/// Asks only the nodes of the segments' slots. That can show a segment to be readable, but never to be lost.
pub async fn ask_holders(view: &View, segments: &[Segment]) -> Census {
    let (map, mut census) = (view.map(), Census::default());
    census.ask(view, &map, questions_for_holders(&map, segments)).await;
    census
}

/// This costs a call to each member.
pub async fn census(view: &View, segments: &[Segment], depth: Depth) -> Census {
    let map = view.map();
    // So many silent owners are reason enough, and all who wait for them would be asking.
    let is_worth_asking = |segment: &Segment| {
        let owners = map.group(segment.group).into_iter().flat_map(|group| group.nodes());
        owners.filter(|&node| map.is_expected(node) && !view.is_responsive(node)).count() <= PARITY_FRAGMENTS
    };
    let segments: Vec<Segment> = segments.iter().copied().filter(is_worth_asking).collect();
    if segments.is_empty() {
        return Census::default();
    }
    let up = Vec::from_iter(map.members.keys().copied().filter(|&node| map.is_up(node)));
    let may_come_back = |segment: &Segment| map.may_depend_on_absent_node(segment.group);
    let mut census =
        Census { awaited: segments.iter().copied().filter(may_come_back).collect(), ..Census::default() };

    // By one map, a fragment moves only to its owner. So one that slips past is met at the second call.
    let fragments = segments.iter().flat_map(|&segment| Fragment::all_of(segment)).collect();
    let request = Holds { fragments, depth };
    let has_heard_all = census.ask(view, &map, up.into_iter().map(|node| (node, request.clone()))).await;
    if census.ask(view, &map, questions_for_holders(&map, &segments)).await && has_heard_all {
        census.counted.extend(segments);
    }
    census
}

/// Asks each node that is up about the fragments of its slots.
fn questions_for_holders(map: &ClusterMap, segments: &[Segment]) -> impl Iterator<Item = (NodeId, Holds)> {
    let mut asked: BTreeMap<NodeId, Vec<Fragment>> = BTreeMap::new();
    for fragment in segments.iter().flat_map(|&segment| Fragment::all_of(segment)) {
        let holders = slot_of(map, fragment).into_iter().flat_map(|slot| slot.holders());
        holders
            .filter(|&node| map.is_up(node))
            .for_each(|node| asked.entry(node).or_default().push(fragment));
    }
    asked.into_iter().map(|(node, fragments)| (node, Holds { fragments, depth: Depth::Index }))
}
