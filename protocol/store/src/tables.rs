//! Checking the tables of cells while the store runs, and mending them from the index in memory.
//!
//! A running store otherwise never reads its tables. Damage there would stay hidden until the next start, and would
//! then cost every fragment that the damaged cells list, perhaps just when other nodes are down.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;

use larkfs_host::disk::{self, File};
use larkfs_host::{Lane, Work};

use crate::Store;
use crate::format::{self, CELL_BYTES, CELLS_PER_ZONE, Entry, Label, SECTOR_BYTES, TABLE_BYTES};
use crate::index::Place;

const CELLS_PER_SECTOR: u32 = (SECTOR_BYTES / CELL_BYTES) as u32;
/// The index is searched in steps of this many fragments, so that the node's lock is never held for long.
const FRAGMENTS_PER_STEP: usize = 16_384;

impl Store {
    /// The number of tables, which are numbered from zero.
    pub fn table_count(&self) -> u32 {
        self.0.index.borrow().zones()
    }

    /// Reads a table, and writes anew each sector of it that is unreadable or has lost an entry.
    pub async fn scrub_table(&self, zone: u32) {
        self.pay_for_upkeep(TABLE_BYTES).await;
        if self.damaged_sectors(zone).await.is_empty() {
            return;
        }
        // A cell that a batch was about to write looked damaged too, so the table is read again between two batches.
        let _no_batch_meanwhile = self.0.queue.turn.take(1).await;
        self.write_sectors_anew(self.damaged_sectors(zone).await).await;
    }

    /// For a batch that has failed, and still has the turn. No cell of an unreadable sector can be written by itself.
    pub(crate) async fn mend_sectors_of(&self, cells: impl Iterator<Item = u32>) {
        let mut sectors = BTreeSet::from_iter(cells.map(|cell| cell - cell % CELLS_PER_SECTOR));
        let file = self.0.file.clone();
        let unreadable = move || {
            sectors.retain(|&first| blank_cells(&*file, cells_from(first)).is_err());
            Vec::from_iter(sectors)
        };
        self.write_sectors_anew(self.0.view.host().blocking(Lane::FragmentWrite, unreadable).await).await;
    }

    /// Each is given by its first cell. No batch may run meanwhile.
    async fn write_sectors_anew(&self, sectors: Vec<u32>) {
        if sectors.is_empty() {
            return;
        }
        let (host, file) = (self.0.view.host(), self.0.file.clone());
        let contents = self.sectors_from_index(&sectors).await;
        let write = move || {
            // A disk replaces a bad sector when it is written whole.
            for (first_cell, sector) in contents {
                file.write_at(format::cell_offset(first_cell), &[&sector])?;
            }
            file.sync()
        };
        match host.blocking(Lane::FragmentWrite, write).await {
            Ok(()) => {
                tracing::warn!(sectors = sectors.len(), "mended a damaged table of fragments");
                host.meters().add("store_table_sectors_mended", sectors.len() as u64);
            }
            Err(error) => {
                tracing::warn!(%error, "cannot mend a damaged table of fragments");
                host.meters().add(disk::ERRORS_METER, u64::from(!disk::is_full(&error)));
            }
        }
    }

    /// Returns the first cell of each damaged sector.
    async fn damaged_sectors(&self, zone: u32) -> Vec<u32> {
        let (host, file) = (self.0.view.host(), self.0.file.clone().past_cache());
        let first_cells =
            (zone * CELLS_PER_ZONE..(zone + 1) * CELLS_PER_ZONE).step_by(CELLS_PER_SECTOR as usize);
        let read =
            move || Vec::from_iter(first_cells.map(|first| (first, blank_cells(&*file, cells_from(first)))));
        let sectors = host.blocking(Lane::Upkeep, read).await;
        let index = self.0.index.borrow();
        let has_lost_entry = |blank: &Vec<u32>| blank.iter().any(|&cell| !index.is_cell_free(cell));
        let damaged = sectors.iter().filter(|(_, blank)| blank.as_ref().map_or(true, has_lost_entry));
        damaged.map(|&(first_cell, _)| first_cell).collect()
    }

    /// The right contents of the sectors that begin with `first_cells`. No batch may run meanwhile.
    async fn sectors_from_index(&self, first_cells: &[u32]) -> BTreeMap<u32, Vec<u8>> {
        let host = self.0.view.host();
        let mut sectors: BTreeMap<u32, Vec<u8>> =
            first_cells.iter().map(|&first| (first, vec![0; SECTOR_BYTES])).collect();
        if let Some(sector) = sectors.get_mut(&0) {
            sector[..CELL_BYTES].copy_from_slice(&format::label_cell());
        }
        // The index does not keep batch numbers. The latest will do, since all of these fragments have been synced.
        let batch = self.0.view.report().store_history.latest_batch;
        let mut enter = |(cell, entry): (u32, Entry)| {
            let position = cell % CELLS_PER_SECTOR;
            if let Some(sector) = sectors.get_mut(&(cell - position)) {
                let cell = format::encode_cell(&entry);
                sector[position as usize * CELL_BYTES..][..CELL_BYTES].copy_from_slice(&cell);
            }
        };
        let mut after = None;
        loop {
            host.give_way().await;
            let page = self.0.index.borrow().places(after, FRAGMENTS_PER_STEP);
            host.charge(Work::Items(page.len()));
            let Some(&(last, _)) = page.last() else { break };
            after = Some(last);
            for (fragment, Place { cell, offset }) in page {
                enter((cell, Entry { fragment, offset, batch, rank: 0 }));
            }
        }
        sectors
    }
}

fn cells_from(first: u32) -> Range<u32> {
    first..first + CELLS_PER_SECTOR
}

/// Those of one sector's `cells` that hold no valid record. The file may end before or within the sector.
fn blank_cells(file: &dyn File, cells: Range<u32>) -> io::Result<Vec<u32>> {
    let (offset, mut sector) = (format::cell_offset(cells.start), [0; SECTOR_BYTES]);
    let present = file.size()?.saturating_sub(offset).min(SECTOR_BYTES as u64) as usize;
    disk::read_with_retries(file, offset, &mut sector[..present])?;
    let is_blank = |&(cell, bytes): &(u32, &[u8])| match cell {
        0 => format::decode_cell::<Label>(bytes).is_none(),
        _ => bytes == format::EMPTY_CELL || format::decode_cell::<Entry>(bytes).is_none(),
    };
    Ok(cells.zip(sector.chunks_exact(CELL_BYTES)).filter(is_blank).map(|(cell, _)| cell).collect())
}
