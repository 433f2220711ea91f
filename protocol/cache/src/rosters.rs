//! Who has lately loaded a segment, as noted by the holder of its first fragment.
//!
//! A reader signs the roster once for the whole segment, and is told of a few who signed before it:
//! its [`sources`](crate::sources). When everybody reads, nobody has much more than one copy's worth of
//! link to spare. So each signer takes as many shares as it gives, and no share is given twice. Nobody is
//! told of a later reader, so waits form no circle.
//!
//! By that rule alone a crowd is one chain, as deep as it is large. So readers who come on the heels of
//! their sources give a little more than they take, and the chain widens as it goes.

use std::time::Duration;

use larkfs_base::{Instant, NodeId, SegmentId};

use crate::calls::Sign;
use crate::recent::Recent;

/// A reader draws on this many earlier ones, and as many later ones draw on it.
pub const SHARES: usize = 4;
/// Of this many close followers, one gives a share more. A crowd of 400 is then under 40 deep.
const FOLLOWERS_PER_EXTRA_SHARE: usize = 2;
/// Nobody draws on a node whose link is this many times slower than its own.
const SLOWNESS_MAX: u32 = 3;
/// A reader that signs again this soon has not had its answer.
const REPEAT_TIME_MAX: Duration = Duration::from_secs(4);

/// With each roster, the count of its close followers.
#[derive(Default)]
pub struct Rosters(Recent<SegmentId, Signer, usize>);

struct Signer {
    node: NodeId,
    at: Instant,
    sources: Vec<NodeId>,
    segment_time: Duration,
    shares_left: usize,
    expires: Instant,
}

impl Signer {
    fn is_on_offer(&self, now: Instant) -> bool {
        self.shares_left > 0 && self.expires > now
    }

    fn may_repeat(&self, now: Instant) -> bool {
        now - self.at < REPEAT_TIME_MAX
    }

    fn is_still_loading(&self, now: Instant) -> bool {
        now - self.at < self.segment_time
    }
}

impl Rosters {
    /// Returns the reader's sources. With fewer than [`SHARES`], the rest falls to the holders.
    pub fn sign(&mut self, reader: NodeId, sign: &Sign, now: Instant) -> Vec<NodeId> {
        self.0.edit(sign.segment, |roster, close_followers| {
            if let Some(same) = roster.iter().find(|signer| signer.node == reader && signer.may_repeat(now)) {
                return same.sources.clone();
            }
            roster.retain(|signer| {
                signer.node != reader && (signer.is_on_offer(now) || signer.may_repeat(now))
            });
            let mut chosen: Vec<_> = roster
                .iter_mut()
                .filter(|signer| {
                    signer.is_on_offer(now) && signer.segment_time / SLOWNESS_MAX <= sign.segment_time
                })
                .collect();
            // Those that it is connected to, and then the earliest, since they are the furthest along.
            chosen.sort_by_key(|signer| !sign.last_sources.contains(&Some(signer.node)));
            chosen.truncate(SHARES);
            chosen.iter_mut().for_each(|signer| signer.shares_left -= 1);

            let is_close = chosen.iter().any(|signer| signer.is_still_loading(now));
            *close_followers += usize::from(is_close);
            let gives_extra = is_close && close_followers.is_multiple_of(FOLLOWERS_PER_EXTRA_SHARE);
            let sources: Vec<_> = chosen.iter().map(|signer| signer.node).collect();
            roster.push(Signer {
                node: reader,
                at: now,
                sources: sources.clone(),
                segment_time: sign.segment_time,
                shares_left: SHARES + usize::from(gives_extra),
                expires: now + sign.stay.bounded(),
            });
            sources
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::calls::Stay;

    fn sign(rosters: &mut Rosters, reader: u32, now: Instant) -> Vec<NodeId> {
        let (segment_time, last_sources) = (Duration::from_millis(100), Default::default());
        let sign = Sign { segment: SegmentId::default(), segment_time, stay: Stay::MAX, last_sources };
        rosters.sign(NodeId(reader), &sign, now)
    }

    #[test]
    fn a_crowd_of_four_hundred_is_not_one_long_chain() {
        let (mut rosters, mut depths, mut given) = (Rosters::default(), Vec::new(), [0; 400]);
        for reader in 0..400 {
            let sources = sign(&mut rosters, reader, Instant(0));
            sources.iter().for_each(|source| given[source.0 as usize] += 1);
            depths.push(sources.iter().map(|source| depths[source.0 as usize] + 1).max().unwrap_or(0));
        }
        assert!(depths[399] <= 40, "{}", depths[399]);
        assert_eq!(given.into_iter().max(), Some(SHARES + 1));
    }

    #[test]
    fn a_signature_that_arrives_twice_is_never_told_of_a_later_reader() {
        let mut rosters = Rosters::default();
        let answers: Vec<_> = (0..20).map(|reader| sign(&mut rosters, reader, Instant(0))).collect();
        assert_eq!(sign(&mut rosters, 5, Instant(1)), answers[5]);
    }
}
