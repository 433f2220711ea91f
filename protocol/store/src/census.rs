//! Finding out whether a segment is lost, by asking everybody.
//!
//! That the owners of its slots lack it proves nothing. A slot counts as filled though its heir could not rebuild some
//! segment. The node that had the slot may come back with the fragment, and the map no longer says which that was.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::{StreamExt, stream};
use larkfs_base::{NodeId, Segment};
use larkfs_map::View;
use larkfs_stripe::Fragment;

use crate::Holds;

const CALLS_AT_ONCE_MAX: usize = 16;
const CALL_TIME_MAX: Duration = Duration::from_secs(10);
/// Machines that died long ago stay in the map, and must not turn every real loss into an endless wait.
const ABSENCE_AWAITED_MAX: Duration = Duration::from_secs(3600);

/// Those of `segments` of which all the members together have too little. None, unless all have answered.
///
/// This costs a call to each member. A segment that was cleaned away counts as lost, so ask its manager afterwards.
pub async fn lost_among(view: &View, segments: &[Segment]) -> Vec<Segment> {
    let fragments: Vec<Fragment> = segments.iter().flat_map(|&segment| Fragment::all_of(segment)).collect();
    let Some(found) = find(view, fragments).await else { return Vec::new() };
    let is_lost = |&segment: &Segment| {
        Fragment::all_of(segment).filter(|it| found.contains(it)).count() < segment.layout.data_fragments()
    };
    segments.iter().copied().filter(is_lost).collect()
}

async fn find(view: &View, fragments: Vec<Fragment>) -> Option<BTreeSet<Fragment>> {
    let map = view.map();
    let is_awaited = |&node: &NodeId| map.is_up(node) || view.absence(node) < ABSENCE_AWAITED_MAX;
    let everybody: Vec<NodeId> = map.members.keys().copied().filter(is_awaited).collect();
    if fragments.is_empty() || !everybody.iter().all(|&node| view.is_responsive(node)) {
        return None;
    }
    let groups: BTreeSet<_> = fragments.iter().map(|fragment| fragment.segment.group).collect();
    let owners = groups.iter().filter_map(|&group| map.group(group)).flat_map(|group| group.nodes());
    let owners = owners.filter(|node| everybody.contains(node)).collect::<BTreeSet<_>>();

    // By one map, a fragment moves only to its owner. So one that slips past is met at the second call.
    let (request, mut found) = (Holds(fragments), BTreeSet::new());
    for nodes in [everybody, owners.into_iter().collect()] {
        let calls = stream::iter(nodes).map(|node| view.rpc().call(node, &request, CALL_TIME_MAX));
        let mut replies = calls.buffer_unordered(CALLS_AT_ONCE_MAX);
        while let Some(reply) = replies.next().await {
            let holdings = reply.ok()?;
            if holdings.map_version != map.version {
                view.map_wanted().notify();
                return None;
            }
            found.extend(holdings.fragments);
        }
    }
    Some(found)
}
