//! Standing in for a holder that is down, towards readers of tiles and small files.
//!
//! Such a reader has no use for the rest of its chunk's row, so rebuilding costs it eight times the bytes that it wants.
//! All of them therefore ask the same holder of parity, the chunk's deputy. It rebuilds the chunk once, and then serves
//! and refers as the holder would have. If the deputy fails or is late, each reader still rebuilds for itself.

use larkfs_base::NodeId;
use larkfs_stripe::{Blocks, Fragment};

use crate::chunk::Chunk;
use crate::flight::{Failure, Flight, Gathering, Urgency};
use crate::{Cache, Location};

/// A deputy takes this many times a holder's time, since a whole row must first cross its link.
pub const DEPUTY_TIME_FACTOR: u32 = 4;

impl Cache {
    /// For a flight whose holder is not worth asking. Two nodes that each take the other for the deputy of their
    /// flights wait only until those are late.
    pub(crate) fn deputy_for(&self, flight: &Flight) -> Option<NodeId> {
        let (view, Fragment { segment, index }) = (&self.0.view, flight.chunk.fragment);
        let data_fragments = segment.layout.data_fragments();
        let is_costly = flight.urgency.get() == Urgency::Small && !self.is_cheap_to_rebuild(&flight.chunk);
        if !is_costly || usize::from(index) >= data_fragments || larkfs_base::planted("tiles-have-no-deputy")
        {
            return None;
        }
        let parity = Fragment::all_of(segment).skip(data_fragments);
        let mut nodes = parity.filter_map(|fragment| self.slot_of(fragment)).map(|slot| slot.node);
        nodes.find(|&node| view.is_responsive(node)).filter(|&node| node != view.me())
    }

    /// Takes the reader's word that the holder is down, so that nobody waits for it again.
    pub(crate) async fn rebuild_as_deputy(&self, chunk: &Chunk) -> Result<Blocks, Failure> {
        if let Some(blocks) = self.copy_of(chunk, |_| false).await {
            return Ok(blocks);
        }
        let rebuilt =
            self.fetch_or_rebuild(chunk, Gathering::unreachable(), Urgency::Small, Location::Trusted).await;
        rebuilt.or(Err(Failure::Unreachable))
    }
}
