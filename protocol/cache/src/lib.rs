//! The read path.

mod read_ahead;

use larkfs_base::{Rope, Segment, Span};
use larkfs_host::Class;
pub use read_ahead::ReadAhead;

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum ReadError {
    /// Its holders say that they do not have it. The extent map that named it is probably old.
    #[error("the segment is no longer stored")]
    Gone,
    /// It may be there, but too few of its holders answer with good bytes. Try again later.
    #[error("too many of the segment's holders are down")]
    Unavailable,
}

#[derive(Clone)]
pub struct Cache;

impl Cache {
    /// Verified bytes. Ready at the first poll if they are in memory. May be dropped at any time.
    pub async fn read(&self, _span: Span, _class: Class) -> Result<Rope, ReadError> {
        Err(ReadError::Unavailable)
    }

    /// Asks for `spans` to be fetched, in order, as the link and the memory allow.
    pub fn prefetch(&self, _spans: &[Span]) {}

    /// Offers the whole of a segment that this node has just saved.
    pub fn offer(&self, _segment: Segment, _data: Rope) {}
}
