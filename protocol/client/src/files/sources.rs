//! The *sources* of a file's pages: the segments from which the kernel has been given any of them.
//!
//! A save in place may write the very bytes that were there. It still puts them in a new segment, and so can be told.

use std::collections::BTreeSet;

use larkfs_base::{NodeId, SegmentId};
use larkfs_meta::{Attr, Data, Extent};

/// With more than this, no save is told by its segment any longer.
const SEGMENTS_MAX: usize = 4096;

#[derive(Clone, Default)]
pub(crate) struct Sources {
    segments: BTreeSet<SegmentId>,
    /// The file's [stamp](larkfs_meta::Stamps::contents) at the last fill, if that is known.
    pub stamp: Option<u64>,
}

impl Sources {
    pub fn lacks(&self, segment: SegmentId) -> bool {
        self.segments.len() < SEGMENTS_MAX && !self.segments.contains(&segment)
    }

    pub fn add(&mut self, segment: SegmentId) {
        self.segments.insert(segment);
    }

    /// Whether a node other than `own` seems to have saved the extent since the pages were filled. The cleaner makes new
    /// segments too, but leaves the file's stamp as it is.
    pub fn is_later_save(&self, extent: &Extent, file: &Attr, own: NodeId) -> bool {
        let Data::Stored(span) = extent.data else { return false };
        self.stamp.is_some_and(|then| then < file.stamps.contents)
            && span.segment.id.writer.node != own
            && self.lacks(span.segment.id)
    }
}
