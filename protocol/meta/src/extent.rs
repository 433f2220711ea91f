//! Where a file's bytes are.

use larkfs_base::{Bytes, KIB, Span};
use serde::{Deserialize, Serialize};

/// The most that one extent may hold in the shard itself.
pub const INLINE_BYTES_MAX: usize = 4 * KIB;
pub const FILE_BYTES_MAX: u64 = i64::MAX as u64;

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum Data {
    Inline(Bytes),
    Stored(Span),
}

impl Data {
    pub fn len(&self) -> u64 {
        match self {
            Data::Inline(bytes) => bytes.len() as u64,
            Data::Stored(span) => u64::from(span.len),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Extent {
    pub offset: u64,
    pub data: Data,
}

impl Extent {
    pub fn end(&self) -> u64 {
        self.offset.saturating_add(self.data.len())
    }

    /// The part that lies within `range` of the file, if any.
    pub fn clip(&self, range: std::ops::Range<u64>) -> Option<Extent> {
        let (start, end) = (range.start.max(self.offset), range.end.min(self.end()));
        (start < end).then(|| {
            let (skip, len) = ((start - self.offset) as usize, (end - start) as usize);
            let data = match &self.data {
                Data::Inline(bytes) => Data::Inline(bytes.slice(skip..skip + len)),
                Data::Stored(span) => Data::Stored(span.slice(skip as u32, len as u32)),
            };
            Extent { offset: start, data }
        })
    }
}
