//! Finding out which snapshots see each old record and each retired extent.

use larkfs_base::{Bytes, Epoch, Ino};
use larkfs_map::{Catalog, Holdings, Viewers};
use larkfs_meta::Data;

use crate::State;
use crate::keys::{Old, Subject};
use crate::lifetimes::Dated;

const RECORDS_PER_STEP_MAX: usize = 128;

#[derive(Default)]
pub struct Weight {
    /// The bytes that retired extents point to, without parity.
    pub stored: Holdings,
    /// What all old records take of the shard itself.
    pub records: Holdings,
}

/// For each snapshot, the first inode that is younger than it. Oldest first.
pub struct Births(Vec<(Epoch, Ino)>);

impl Births {
    /// The last snapshot that is older than the inode.
    fn before(&self, ino: Ino) -> Epoch {
        let older = &self.0[..self.0.partition_point(|&(_, first_unseen)| first_unseen <= ino)];
        older.last().map_or(Epoch::default(), |&(snapshot, _)| snapshot)
    }
}

impl State<'_> {
    pub fn births(self, catalog: &Catalog) -> Births {
        Births(catalog.snapshots.keys().map(|&it| (it, self.first_ino_after(it))).collect())
    }

    /// Weighs the old records that follow the row `after`. Returns the last row, unless no more follow.
    pub fn weigh(self, catalog: &Catalog, births: &Births, after: Option<&Bytes>) -> (Weight, Option<Bytes>) {
        let from = after.map_or(Old::rows_from(&[]), |it| [it, &[0][..]].concat());
        let rows = self.0.scan(&from, &Old::rows_from(&[u8::MAX]), RECORDS_PER_STEP_MAX);
        let (mut weight, mut previous) = (Weight::default(), after.map(|row| Old::of_row(row)));
        for (row, value) in &rows {
            let (old, subject) = (Old::of_row(row), Subject::of(Old::of_row(row).key));
            let earlier = previous.replace(old).filter(|it| it.key == old.key);
            let viewers = if let Some(Subject::Extent(..)) = subject {
                let Some(retired) = self.decode::<Dated>(value) else { continue };
                let viewers = retired.viewers(catalog);
                if let Data::Stored(span) = retired.extent.data {
                    weight.stored.add(viewers.clone(), span.len.into());
                }
                viewers
            } else {
                let born = subject.and_then(Subject::ino).map(|ino| births.before(ino));
                Viewers::of(&[(born.max(earlier.map(|it| it.last)).unwrap_or_default(), old.last)], catalog)
            };
            // Each key is in the index too.
            weight.records.add(viewers, (2 * row.len() + value.len()) as u64);
        }
        (weight, rows.get(RECORDS_PER_STEP_MAX - 1).map(|(row, _)| row.clone()))
    }
}
