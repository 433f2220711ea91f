//! Who has lately loaded a segment, as noted by the holder of its first fragment.
//!
//! A reader signs the roster once for the whole segment, and is told of a few who signed before it:
//! its [`sources`](crate::sources). When everybody reads, nobody has more than one copy's worth of link
//! to spare. So each signer takes as many shares as it gives, and no share is given twice. Nobody is
//! told of a later reader, so waits form no circle.

use std::time::Duration;

use larkfs_base::{Instant, NodeId, SegmentId};

use crate::calls::Sign;
use crate::recent::Recent;

/// A reader draws on this many earlier ones, and as many later ones draw on it.
pub const SHARES: usize = 4;
/// A large cluster is dealt into neighbourhoods of about this many nodes. Readers draw on their own
/// first, so that each needs connections to dozens of peers and not to hundreds, and chains stay short.
const NEIGHBOURS: usize = 32;
/// Nobody draws on a node whose link is this many times slower than its own.
const SLOWNESS_MAX: u32 = 3;

#[derive(Default)]
pub struct Rosters(Recent<SegmentId, Signer>);

struct Signer {
    node: NodeId,
    segment_time: Duration,
    shares_left: usize,
    expires: Instant,
}

impl Rosters {
    /// Returns the reader's sources. With fewer than [`SHARES`], the rest falls to the holders.
    pub fn sign(&mut self, reader: NodeId, sign: &Sign, cluster_nodes: usize, now: Instant) -> Vec<NodeId> {
        let neighbourhood = |node: NodeId| node.0 as usize % cluster_nodes.div_ceil(NEIGHBOURS).max(1);
        self.0.edit(sign.segment, |roster, ()| {
            roster.retain(|signer| signer.shares_left > 0 && signer.expires > now && signer.node != reader);
            let mut ranked: Vec<_> = roster
                .iter_mut()
                .filter(|signer| signer.segment_time / SLOWNESS_MAX <= sign.segment_time)
                .collect();
            // Otherwise the earliest first, since they are the furthest along.
            ranked.sort_by_key(|signer| neighbourhood(signer.node) != neighbourhood(reader));
            let take_share = |signer: &mut Signer| {
                signer.shares_left -= 1;
                signer.node
            };
            let sources = ranked.into_iter().take(SHARES).map(take_share).collect();
            let (segment_time, expires) = (sign.segment_time, now + sign.stay.bounded());
            roster.push(Signer { node: reader, segment_time, shares_left: SHARES, expires });
            sources
        })
    }
}
