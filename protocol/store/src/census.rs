//! Finding out where a segment is, or that it is lost, by asking everybody.
//!
//! That the owners of its slots lack it proves nothing. A slot counts as filled though its heir could not rebuild some
//! segment. The node that had the slot may come back with the fragment, and the map no longer says which that was.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::{StreamExt, stream};
use larkfs_base::{NodeId, PARITY_FRAGMENTS, Segment};
use larkfs_map::View;
use larkfs_stripe::Fragment;

use crate::{Holdings, Holds};

const CALLS_AT_ONCE_MAX: usize = 16;
const CALL_TIME_MAX: Duration = Duration::from_secs(10);
/// Machines that died long ago stay in the map, and must not turn every real loss into an endless wait.
const ABSENCE_AWAITED_MAX: Duration = Duration::from_secs(3600);

#[derive(Default)]
pub struct Census {
    /// A node that has each fragment that was found.
    pub holders: BTreeMap<Fragment, NodeId>,
    has_heard_all: bool,
}

impl Census {
    /// A segment that was cleaned away counts as lost, so ask its manager afterwards.
    pub fn shows_lost(&self, segment: Segment) -> bool {
        let found = Fragment::all_of(segment).filter(|it| self.holders.contains_key(it));
        self.has_heard_all && found.count() < segment.layout.data_fragments()
    }
}

/// This costs a call to each member.
pub async fn census(view: &View, segments: &[Segment]) -> Census {
    let fragments: Vec<Fragment> = segments.iter().flat_map(|&segment| Fragment::all_of(segment)).collect();
    let map = view.map();
    let is_awaited = |&node: &NodeId| map.is_up(node) || view.absence(node) < ABSENCE_AWAITED_MAX;
    let (asked, silent): (Vec<NodeId>, Vec<NodeId>) =
        map.members.keys().copied().filter(is_awaited).partition(|&node| view.is_responsive(node));
    let groups: BTreeSet<_> = fragments.iter().map(|fragment| fragment.segment.group).collect();
    let owners: BTreeSet<NodeId> =
        groups.iter().filter_map(|&group| map.group(group)).flat_map(|group| group.nodes()).collect();
    // So many silent owners are reason enough, and all who wait for them would be asking.
    if fragments.is_empty() || silent.iter().filter(|node| owners.contains(node)).count() > PARITY_FRAGMENTS {
        return Census::default();
    }
    let owners = owners.into_iter().filter(|node| asked.contains(node)).collect();

    // By one map, a fragment moves only to its owner. So one that slips past is met at the second call.
    let (request, mut census) =
        (Holds(fragments), Census { has_heard_all: silent.is_empty(), ..Census::default() });
    for nodes in [asked, owners] {
        let calls = stream::iter(nodes)
            .map(async |node| (node, view.rpc().call(node, &request, CALL_TIME_MAX).await));
        let mut replies = calls.buffer_unordered(CALLS_AT_ONCE_MAX);
        while let Some((node, reply)) = replies.next().await {
            let Ok(Holdings { fragments, map_version }) = reply else {
                census.has_heard_all = false;
                continue;
            };
            if map_version != map.version {
                view.map_wanted().notify();
                census.has_heard_all = false;
            }
            census.holders.extend(fragments.into_iter().map(|fragment| (fragment, node)));
        }
    }
    census
}
