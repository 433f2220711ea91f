//! Finding damage in the database and the log while the other replicas are still sound.
//!
//! Nobody reads a follower's tables, so damage there would otherwise come to light only when it had
//! to lead, or when a power cut made every node read its disk at once.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use larkfs_base::Bytes;
use larkfs_host::Lane;
use larkfs_host::disk::{File, PAGE_BYTES, read_with_retries, write_over_bad_sectors};

use super::frames::{self, SECTOR_BYTES, Sector};
use super::pages::write_anew;
use super::{SharedLog, Store};

/// Metadata is small, and a workstation that is switched off every night must still get its turn.
const PERIOD_MAX: Duration = Duration::from_secs(4 * 3600);
/// So must one that restarts more often than that, and a start does not read the whole database.
const FIRST_PAUSE_MAX: Duration = Duration::from_secs(600);
const PAIRS_PER_STEP: usize = 2048;
const SECTORS_PER_STEP: u64 = 2048;
const SECTORS_PER_PAGE: usize = PAGE_BYTES / SECTOR_BYTES;
/// Stands for a sector that neither the device nor the page cache has. It fails its checksum.
const UNREADABLE: Sector = [u8::MAX; SECTOR_BYTES];
const STEP_PAUSE: Duration = Duration::from_millis(20);

impl Store {
    pub async fn keep_scrubbing(&self, period: Duration) {
        let mut pause = period.min(FIRST_PAUSE_MAX);
        loop {
            self.host.sleep(self.host.jitter(std::mem::replace(&mut pause, period.min(PERIOD_MAX)))).await;
            if let Err(error) = self.scrub().await {
                return self.tables.fail_database("scrubbing metadata", &error);
            }
            for file in &self.wal.files {
                if let Err(error) = self.scrub_log(file).await {
                    return self.tables.fail("scrubbing the metadata log", &error);
                }
            }
            self.host.meters().add("replica_scrubs", 1);
            self.scrubbed.notify();
        }
    }

    /// All that the log says is in memory too, so a damaged sector is simply made dead, and blanked.
    /// This takes turns with the log's writer, and so never sees half of a write.
    async fn scrub_log(&self, file: &Arc<dyn File>) -> io::Result<()> {
        for first in (0..).step_by(SECTORS_PER_STEP as usize) {
            let read = file.clone();
            let find = move || damaged_pages(&read, first, SECTORS_PER_STEP);
            let Some(damaged) = self.on_log_files(find).await? else { break };
            if !damaged.is_empty() {
                tracing::warn!(pages = damaged.len(), "the metadata log was damaged, and is being mended");
                self.flush().await;
                let file = file.clone();
                self.on_log_files(move || blank(&file, &damaged)).await?;
            }
            self.host.sleep(STEP_PAUSE).await;
        }
        Ok(())
    }

    /// Walking the tables checks the pages that redb has not cached, and rereading checks the rest.
    async fn scrub(&self) -> Result<(), redb::Error> {
        for (_, log) in self.held() {
            let mut after = None;
            while let Some(last) = self.walk(&log, after).await? {
                after = Some(last);
                self.host.sleep(STEP_PAUSE).await;
            }
        }
        for group in 0.. {
            let database = self.database.borrow().clone();
            if !self.host.blocking(Lane::Upkeep, move || database.verify_pages(group)).await? {
                break;
            }
            self.host.sleep(STEP_PAUSE).await;
        }
        Ok(())
    }

    /// Returns the last key that it read, if more may follow.
    async fn walk(&self, log: &SharedLog, after: Option<Bytes>) -> Result<Option<Bytes>, redb::Error> {
        let Some(picture) = log.borrow().state.as_ref().map(|state| state.saved_picture()) else {
            return Ok(None);
        };
        let step =
            move || picture.with_pairs_after(after.as_deref(), |pairs| Some(pairs.nth(PAIRS_PER_STEP)?.0));
        self.host.blocking(Lane::Upkeep, step).await
    }
}

/// At most `count`, from the start of a page on. What the device cannot read is mended if it is cached.
fn read_sectors(file: &Arc<dyn File>, first: u64, count: u64) -> io::Result<Vec<Sector>> {
    let count = count.min((file.size()? / SECTOR_BYTES as u64).saturating_sub(first));
    let mut sectors = vec![[0; SECTOR_BYTES]; count as usize];
    let (device, start) = (file.clone().past_cache(), first * SECTOR_BYTES as u64);
    if count == 0 || device.read_at(start, sectors.as_flattened_mut()).is_ok() {
        return Ok(sectors);
    }
    for (offset, page) in (start..).step_by(PAGE_BYTES).zip(sectors.chunks_mut(SECTORS_PER_PAGE)) {
        let bytes = page.as_flattened_mut();
        if device.read_at(offset, bytes).is_err() {
            match read_with_retries(&**file, offset, bytes) {
                Ok(()) => write_anew(&**file, offset, bytes.len())?,
                Err(_) => page.fill(UNREADABLE),
            }
        }
    }
    Ok(sectors)
}

/// Returns the first sector of each. `None` past the end of the file.
fn damaged_pages(file: &Arc<dyn File>, first: u64, count: u64) -> io::Result<Option<Vec<u64>>> {
    let sectors = read_sectors(file, first, count)?;
    let pages = (first..).step_by(SECTORS_PER_PAGE).zip(sectors.chunks(SECTORS_PER_PAGE));
    let damaged =
        pages.filter(|&(first, page)| !(first..).zip(page).all(|(at, it)| frames::is_sound(at, it)));
    Ok((!sectors.is_empty()).then(|| damaged.map(|(first, _)| first).collect()))
}

/// Spares the sectors that are sound, such as those that a new frame has been written over since.
fn blank(file: &Arc<dyn File>, pages: &[u64]) -> io::Result<()> {
    for &first in pages {
        let mut page = read_sectors(file, first, SECTORS_PER_PAGE as u64)?;
        let mut is_damaged = false;
        for (index, sector) in (first..).zip(&mut page).filter(|(index, it)| !frames::is_sound(*index, it)) {
            *sector = if index == 0 { frames::header() } else { [0; SECTOR_BYTES] };
            is_damaged = true;
        }
        if is_damaged {
            write_over_bad_sectors(&**file, first * SECTOR_BYTES as u64, &[], page.as_flattened())?;
        }
    }
    file.sync()
}
