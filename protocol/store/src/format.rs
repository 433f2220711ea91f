//! The store's one file.
//!
//! It is a sparse run of zones. Each begins with a table of cells, and the rest is space for fragments,
//! each of which lies in one piece: its blocks, then their checksums. A cell is all zeros, or the entry of
//! one fragment in any zone. Cell 0 is the file's label.
//!
//! Index and data share a file so that one sync covers both. Cells are changed in place, so there is no
//! log to compact, and none crosses a sector, so a torn write harms no other.

use std::io;
use std::ops::Range;

use larkfs_base::{Bytes, KIB, MIB, Rope, codec};
use larkfs_host::disk::File;
use larkfs_stripe::{BLOCK_BYTES, Blocks, CHECKSUM_BYTES, Fragment, crc32c};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub const FILE_NAME: &str = larkfs_host::disk::FRAGMENTS;
pub const MAGIC: [u8; 8] = *b"larkfrag";
/// 1: the first.
pub const VERSION: u32 = 1;

pub const ZONE_BYTES: u64 = 128 * MIB as u64;
pub const TABLE_BYTES: usize = 128 * KIB;
/// The unit in which a disk fails to read.
pub const SECTOR_BYTES: usize = 4096;
pub const CELL_BYTES: usize = 128;
pub const CELLS_PER_ZONE: u32 = (TABLE_BYTES / CELL_BYTES) as u32;

pub type Cell = [u8; CELL_BYTES];
pub const EMPTY_CELL: Cell = [0; CELL_BYTES];

#[derive(Serialize, Deserialize)]
pub struct Label {
    pub magic: [u8; 8],
    pub version: u32,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Entry {
    pub fragment: Fragment,
    pub offset: u64,
    /// A batch is written only after those with lower numbers were synced.
    pub batch: u64,
    /// Not read. An earlier release numbered the fragments that it kept after their bytes had moved. The sweep deals with those.
    pub rank: u64,
}

pub fn cell_offset(cell: u32) -> u64 {
    u64::from(cell / CELLS_PER_ZONE) * ZONE_BYTES + u64::from(cell % CELLS_PER_ZONE) * CELL_BYTES as u64
}

/// The part of a zone that fragments may use.
pub fn zone_space(zone: u32) -> Range<u64> {
    let start = u64::from(zone) * ZONE_BYTES;
    start + TABLE_BYTES as u64..start + ZONE_BYTES
}

/// What a fragment of so many blocks takes of a store.
pub fn footprint(blocks: u32) -> u64 {
    Blocks::body_bytes(blocks as usize).next_multiple_of(BLOCK_BYTES) as u64
}

/// A checksum, then the value, then zeros.
pub fn encode_cell(value: &impl Serialize) -> Cell {
    let (mut cell, bytes) = (EMPTY_CELL, codec::encode(value));
    cell[CHECKSUM_BYTES..][..bytes.len()].copy_from_slice(&bytes);
    let checksum = crc32c(&cell[CHECKSUM_BYTES..]);
    cell[..CHECKSUM_BYTES].copy_from_slice(&checksum.to_le_bytes());
    cell
}

pub fn label_cell() -> Cell {
    encode_cell(&Label { magic: MAGIC, version: VERSION })
}

/// `None` if it is empty or damaged.
pub fn decode_cell<T: DeserializeOwned>(cell: &[u8]) -> Option<T> {
    let (checksum, bytes) = cell.split_first_chunk::<CHECKSUM_BYTES>()?;
    (u32::from_le_bytes(*checksum) == crc32c(bytes)).then_some(())?;
    codec::decode_prefix(bytes).ok().map(|(value, _)| value)
}

/// `None` if they are damaged.
pub fn read_blocks(
    file: &dyn File,
    offset: u64,
    fragment: Fragment,
    blocks: Range<u32>,
) -> io::Result<Option<Blocks>> {
    let mut body = vec![0; Blocks::body_bytes(blocks.len())];
    if blocks.len() == fragment.blocks() as usize {
        file.read_at(offset, &mut body)?;
    } else {
        let (data, checksums) = body.split_at_mut(blocks.len() * BLOCK_BYTES);
        let first = blocks.start as usize;
        file.read_at(offset + (first * BLOCK_BYTES) as u64, data)?;
        file.read_at(offset + (fragment.bytes() + first * CHECKSUM_BYTES) as u64, checksums)?;
    }
    Ok(Blocks::from_body(fragment, blocks, &Rope::from(Bytes::from(body))).ok())
}
