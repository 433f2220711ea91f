//! Reading everything, slowly, so that silent damage is found while parity can still mend it.
//!
//! A pass takes days, and a workstation may be switched off every night. So the scrub keeps its position in a
//! small file, and goes on from there at the next start. The position is only a hint: the scrub goes round in a
//! circle, so any starting point is right, and a file that cannot be read or written costs only repeated work.
//! Each pass ends with the store's tables, which a start reads anyway.

use std::io;
use std::time::Duration;

use larkfs_base::{GroupId, SegmentId, codec};
use larkfs_host::Lane;
use larkfs_host::disk::{Disk, overwrite};
use larkfs_stripe::Fragment;

use crate::Repair;

/// A small store is read more often than its period asks, since that costs next to nothing.
const PAUSE_MAX: Duration = Duration::from_secs(30);
/// The tables of a store of 2 TiB then take under half an hour, at about 1 MB/s.
const TABLE_PAUSE: Duration = Duration::from_millis(100);
const POSITION_FILE: &str = "scrub-position";
/// Room for any encoded position. The file always has this size, so saving it needs no new space.
const POSITION_FILE_BYTES: usize = 64;
/// A restart repeats at most this share of a pass.
const SAVES_PER_PERIOD: u32 = 1000;
const SAVE_GAP_MIN: Duration = Duration::from_secs(10);

/// The last segment that the scrub has read, with its group. Fragments are read in this order.
type Position = (GroupId, SegmentId);

impl Repair {
    pub(crate) async fn scrub(self, period: Duration) {
        let (store, host) = (&self.0.store, self.0.view.host());
        let disk = host.machine().disk();
        let mut position = host.blocking(Lane::Upkeep, move || load_position(&*disk)).await;
        let (save_gap, mut saved_at) = ((period / SAVES_PER_PERIOD).max(SAVE_GAP_MIN), host.now());
        loop {
            host.sleep(host.jitter(PAUSE_MAX.min(period / 8))).await;
            while let Some(fragments) = self.fragments_after(position) {
                for fragment in fragments {
                    position = Some((fragment.segment.group, fragment.segment.id));
                    store.pay_for_upkeep(fragment.bytes()).await;
                    store.scrub(fragment).await;
                    host.meters().add("repair_scrubbed_bytes", fragment.bytes() as u64);
                    let share = (fragment.bytes() as f64 / store.stored_bytes().max(1) as f64).min(1.0);
                    host.sleep(period.mul_f64(share).min(PAUSE_MAX)).await;
                }
                if let Some(position) = position.filter(|_| host.now() - saved_at >= save_gap) {
                    let disk = host.machine().disk();
                    let _only_a_hint =
                        host.blocking(Lane::Upkeep, move || save_position(&*disk, position)).await;
                    saved_at = host.now();
                }
            }
            position = None;
            for table in 0..store.table_count() {
                store.scrub_table(table).await;
                host.sleep(TABLE_PAUSE).await;
            }
        }
    }

    /// This node's fragments of the next segment, or `None` at the end of a pass.
    fn fragments_after(&self, position: Option<Position>) -> Option<Vec<Fragment>> {
        let store = &self.0.store;
        let in_same_group = position.map(|(group, segment)| store.list(group, Some(segment), 1));
        in_same_group.filter(|fragments| !fragments.is_empty()).or_else(|| {
            let is_later = |&group: &GroupId| position.is_none_or(|(last, _)| group > last);
            store.groups().into_iter().find(is_later).map(|group| store.list(group, None, 1))
        })
    }
}

fn load_position(disk: &dyn Disk) -> Option<Position> {
    let mut bytes = [0; POSITION_FILE_BYTES];
    disk.open(POSITION_FILE).ok()?.read_at(0, &mut bytes).ok()?;
    codec::decode_prefix(&bytes).ok().map(|(position, _padding)| position)
}

fn save_position(disk: &dyn Disk, position: Position) -> io::Result<()> {
    let (file, mut bytes) = (disk.open(POSITION_FILE)?, codec::encode(&position));
    bytes.resize(POSITION_FILE_BYTES, 0);
    overwrite(&*file, &bytes)?;
    file.sync()?;
    disk.sync_names()
}
