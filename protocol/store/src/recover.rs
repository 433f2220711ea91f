//! Rebuilding the index at a start, from the tables alone.
//!
//! An entry can reach the disk before its fragment does, but only in the last batch, so only that batch's
//! fragments are read. Whatever is dropped here is merely missing, and audits will restore it.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use larkfs_host::disk::{COPY_MARK, Disk, File, read_with_retries};
use larkfs_stripe::{BLOCK_BYTES, Blocks};

use crate::format::{
    self, CELL_BYTES, CELLS_PER_ZONE, EMPTY_CELL, Entry, Label, SECTOR_BYTES, TABLE_BYTES, ZONE_BYTES,
};
use crate::index::{Entries, Index};

/// With more in its tables the whole disk is failing, and the store is left as it is.
const BAD_SECTORS_MAX: usize = 16;

#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    #[error(
        "the fragment store has format {0}, and this larkfs knows only up to {known}: run a newer larkfs",
        known = format::VERSION
    )]
    NewerFormat(u32),
    #[error("cannot open the fragment store: {0}")]
    Io(#[from] io::Error),
}

pub struct Recovered {
    pub file: Arc<dyn File>,
    pub index: Index,
    pub next_batch: u64,
    pub is_unread_copy: bool,
}

pub fn recover(disk: &dyn Disk) -> Result<Recovered, OpenError> {
    let file = disk.open(format::FILE_NAME)?;
    let size = file.size()?;
    let zones = size.div_ceil(ZONE_BYTES).max(1) as u32;
    let (mut entries, mut bad_sectors) = (Entries::default(), Vec::new());
    let (mut label, mut last_batch, mut unsound_cells) = (None, 0, Vec::new());
    for zone in 0..zones {
        let table = read_table(&*file, size, zone, &mut bad_sectors)?;
        for (cell, bytes) in (zone * CELLS_PER_ZONE..).zip(table.chunks_exact(CELL_BYTES)) {
            if cell == 0 {
                label = format::decode_cell(bytes);
            } else if let Some(entry) = format::decode_cell::<Entry>(bytes) {
                last_batch = last_batch.max(entry.batch);
                if is_plausible(&entry, zones, size) {
                    entries.add(cell, entry)
                } else {
                    unsound_cells.push(cell)
                }
            }
        }
    }
    if let Some(Label { magic: format::MAGIC, version }) = label
        && version != format::VERSION
    {
        return Err(OpenError::NewerFormat(version));
    }
    for offset in bad_sectors {
        tracing::warn!(offset, "this disk has an unreadable sector; what it listed is rebuilt from parity");
        // A disk replaces a bad sector when it is written whole.
        file.write_at(offset, &[&[0; SECTOR_BYTES]])?;
    }
    // A missing or damaged label is written anew: every entry and block vouches for itself.
    if label.is_none_or(|label| label.magic != format::MAGIC) {
        file.write_at(0, &[&format::label_cell()])?;
    }

    // Newest first: where two entries disagree, the older one's erasure was lost.
    let mut doubtful = entries.take_doubtful(last_batch);
    doubtful.sort_by_key(|(cell, entry)| (std::cmp::Reverse(entry.batch), *cell));
    let (mut seen, mut taken) = (BTreeSet::new(), BTreeMap::new());
    for (cell, entry @ Entry { fragment, offset, batch, .. }) in doubtful {
        let end = offset + format::footprint(fragment.blocks());
        let is_sound = taken.range(..end).next_back().is_none_or(|(_, &taken_end)| taken_end <= offset)
            && (batch < last_batch || verify_and_write_again(&*file, cell, entry))
            && seen.insert((fragment.segment.id, fragment.index));
        if is_sound {
            taken.insert(offset, end);
            entries.add(cell, entry);
        } else {
            unsound_cells.push(cell);
        }
    }
    for cell in unsound_cells {
        file.write_at(format::cell_offset(cell), &[&EMPTY_CELL])?;
    }
    // A process that was killed may have left writes that only the kernel has.
    file.sync()?;
    disk.sync_names()?;

    let (index, gaps) = Index::new(zones, entries);
    for gap in gaps.into_iter().filter(|gap| gap.start < size) {
        let _only_costs_space = file.punch_hole(gap.start, gap.end.min(size) - gap.start);
    }
    let is_unread_copy = disk.list()?.iter().any(|name| name == COPY_MARK);
    Ok(Recovered { file, index, next_batch: last_batch.saturating_add(1), is_unread_copy })
}

/// Whether a store of so many zones could have written the entry, and a file of this size has its fragment. A copy that
/// was cut short has not.
fn is_plausible(&Entry { fragment, offset, .. }: &Entry, zones: u32, size: u64) -> bool {
    let end = offset.saturating_add(format::footprint(fragment.blocks()));
    let space = format::zone_space((offset / ZONE_BYTES).min(u64::from(zones) - 1) as u32);
    fragment.is_valid()
        && space.start <= offset
        && end <= space.end
        && offset + Blocks::body_bytes(fragment.blocks() as usize) as u64 <= size
        && offset.is_multiple_of(BLOCK_BYTES as u64)
}

/// If the batch's sync failed, the kernel still shows its pages but will never write them, unless they are
/// written anew. Where that fails, the fragment may well be the only good copy, so it is kept all the same.
fn verify_and_write_again(file: &dyn File, cell: u32, entry: Entry) -> bool {
    let Entry { fragment, offset, .. } = entry;
    let Ok(Some(blocks)) = format::read_blocks(file, offset, fragment, 0..fragment.blocks()) else {
        return false;
    };
    let _ = file.write_at(offset, &[&blocks.into_body().to_bytes()]);
    let _ = file.write_at(format::cell_offset(cell), &[&format::encode_cell(&entry)]);
    true
}

/// Sectors that cannot be read count as empty cells, and their offsets are added to `bad_sectors`.
fn read_table(file: &dyn File, size: u64, zone: u32, bad_sectors: &mut Vec<u64>) -> io::Result<Vec<u8>> {
    let start = format::cell_offset(zone * CELLS_PER_ZONE);
    let mut table = vec![0; (size - start).min(TABLE_BYTES as u64) as usize];
    if table.is_empty() || file.read_at(start, &mut table).is_ok() {
        return Ok(table);
    }
    for (offset, sector) in (start..).step_by(SECTOR_BYTES).zip(table.chunks_mut(SECTOR_BYTES)) {
        if let Err(error) = read_with_retries(file, offset, sector) {
            if bad_sectors.len() == BAD_SECTORS_MAX {
                return Err(error);
            }
            sector.fill(0);
            bad_sectors.push(offset);
        }
    }
    Ok(table)
}
