//! The checkpoints' home: one redb database for all of a node's groups. These calls block.
//!
//! A checkpoint holds everything, entries that are still needed included. So it makes all of the
//! write-ahead log before it dead, and an idle group pins nothing there.

use std::collections::BTreeMap;
use std::ops::{Bound, Deref};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, PoisonError};

use larkfs_base::codec::{self, Since};
use larkfs_base::{MIB, ReplicaId, ShardId};
use larkfs_host::disk::File;
use redb::{ReadableDatabase, ReadableTable, TableDefinition, TableError, TableHandle};
use serde::{Deserialize, Serialize};

use super::OpenError;
use super::log::{Entry, Head, LogChanges};
use super::pages::Pages;
use super::table::TableId;
use super::wal::Cut;
use crate::batch::Packed;
use crate::{RaftGroup, Stamp};

const CACHE_BYTES: usize = 8 * MIB;
/// How much a compaction copies with each checkpoint.
const COPIED_BYTES_PER_STEP: usize = 4 * MIB;

pub const SUMMARY: TableDefinition<(), &[u8]> = TableDefinition::new("summary");
pub const HEADS: TableDefinition<u32, &[u8]> = TableDefinition::new("heads");
pub const ENTRIES: TableDefinition<(u32, u64), &[u8]> = TableDefinition::new("entries");
/// The bytes of each group's table, by its [`TableId`]. Kept in step, because redb can tell only by reading them all.
const SIZES: TableDefinition<u64, u64> = TableDefinition::new("sizes");
/// The largest that the sum of [`SIZES`] has been in this file.
const PEAK_SIZE: TableDefinition<(), u64> = TableDefinition::new("peak size");
const COUNCIL_KEY: u32 = u32::MAX;

type RowTable = redb::ReadOnlyTable<&'static [u8], &'static [u8]>;
/// What the rows of each table roughly take of the disk.
pub type TableSizes = BTreeMap<TableId, u64>;

/// A group's rows. Its name in the database is its [`TableId`], in decimal.
pub struct SavedTable {
    rows: RowTable,
    /// Keeps the file open, even if a compacted copy has replaced it.
    _database: Database,
}

/// The file is closed when the last clone, view and table of it are dropped.
#[derive(Clone)]
pub struct Database(Arc<OpenDatabase>);

struct OpenDatabase {
    inner: redb::Database,
    pages: Pages,
    /// What the file took of the disk after the last commit.
    file_bytes: AtomicU64,
    /// See [`Database::reusable_bytes`].
    reusable_bytes: AtomicU64,
}

/// How far a compaction has got: the last table that it has begun to copy, and the last key that it has copied of it.
#[derive(Default)]
pub struct CopiedUpTo(Option<(TableId, Vec<u8>)>);

#[derive(Serialize, Deserialize)]
pub struct Summary {
    pub cut: Cut,
    pub seen: Vec<(ReplicaId, Stamp)>,
    /// See [`Record::Lead`](super::log::Record::Lead).
    #[serde(with = "Since::<6>")]
    pub lead: u64,
}

pub struct Checkpoint {
    pub summary: Summary,
    pub logs: Vec<(RaftGroup, LogChanges)>,
    pub writes: Vec<(TableId, Vec<Packed>)>,
    pub dead_tables: Vec<TableId>,
}

pub struct Loaded {
    pub summary: Summary,
    pub logs: Vec<(RaftGroup, Head, Vec<Entry>)>,
    pub tables: Vec<TableId>,
    pub view: View,
}

/// The database as one checkpoint left it.
pub struct View {
    transaction: redb::ReadTransaction,
    opened: Mutex<BTreeMap<TableId, Option<Arc<SavedTable>>>>,
    database: Database,
}

fn key_of(group: RaftGroup) -> u32 {
    match group {
        RaftGroup::Council => COUNCIL_KEY,
        RaftGroup::Shard(shard) => shard.0.into(),
    }
}

fn group_of(key: u32) -> RaftGroup {
    u16::try_from(key).map_or(RaftGroup::Council, |shard| RaftGroup::Shard(ShardId(shard)))
}

fn definition(name: &str) -> TableDefinition<'_, &'static [u8], &'static [u8]> {
    TableDefinition::new(name)
}

/// With its two offsets, in pages that are about three quarters full.
fn row_bytes(key: &[u8], value: &[u8]) -> u64 {
    (key.len() + value.len() + 2 * size_of::<u32>()) as u64 * 4 / 3
}

impl Database {
    /// Makes a new database in an empty file. `thorough` reads and verifies every page in use.
    pub fn open(file: Arc<dyn File>, thorough: bool) -> Result<Database, redb::Error> {
        let pages = Pages::open(file)?;
        let inner = redb::Builder::new()
            .set_cache_size(CACHE_BYTES)
            .set_check_integrity_on_open(thorough)
            .create_with_backend(pages.clone())?;
        let (file_bytes, reusable_bytes) = Default::default();
        Ok(Database(Arc::new(OpenDatabase { inner, pages, file_bytes, reusable_bytes })))
    }

    /// Its first sector, as the last commit has written it. This does not block.
    pub fn header(&self) -> Vec<u8> {
        self.0.pages.last_header()
    }

    /// See [`Pages::verify`].
    pub fn verify_pages(&self, group: usize) -> std::io::Result<bool> {
        self.0.pages.verify(group)
    }

    /// What the file took of the disk after the last commit. This does not block.
    pub fn file_bytes(&self) -> u64 {
        self.0.file_bytes.load(Ordering::Relaxed)
    }

    /// Roughly how many bytes of new rows fit into the pages that deleted rows have left, as of the last checkpoint.
    /// This does not block.
    pub fn reusable_bytes(&self) -> u64 {
        self.0.reusable_bytes.load(Ordering::Relaxed)
    }

    /// Finds the sizes that a checkpoint would, and writes nothing.
    pub fn measure(&self) -> Result<TableSizes, redb::Error> {
        self.0.file_bytes.store(self.0.pages.used_bytes()?, Ordering::Relaxed);
        Self::sizes(&self.0.inner.begin_read()?.open_table(SIZES)?)
    }

    fn sizes(table: &impl ReadableTable<u64, u64>) -> Result<TableSizes, redb::Error> {
        let rows = table.iter()?;
        rows.map(|row| row.map(|(id, bytes)| (TableId(id.value()), bytes.value())).map_err(Into::into))
            .collect()
    }

    pub fn load(&self) -> Result<Loaded, OpenError> {
        let view = self.view()?;
        let (summary, heads) = Self::rows(&view.transaction)?;
        let mut logs = Vec::new();
        for (group, head, entries) in heads {
            let entries = entries.iter().map(|entry| codec::decode(entry)).collect::<Result<_, _>>()?;
            logs.push((group, codec::decode(&head)?, entries));
        }
        let tables = view.table_ids()?;
        Ok(Loaded { summary: codec::decode(&summary)?, logs, tables, view })
    }

    fn rows(transaction: &redb::ReadTransaction) -> Result<(Vec<u8>, Vec<EncodedLog>), redb::Error> {
        let summary = transaction.open_table(SUMMARY)?.get(())?.map(|row| row.value().to_vec());
        let (heads, entries) = (transaction.open_table(HEADS)?, transaction.open_table(ENTRIES)?);
        let mut logs = Vec::new();
        for row in heads.iter()? {
            let (key, head) = row?;
            let rows = entries.range((key.value(), 0)..=(key.value(), u64::MAX))?;
            let rows =
                rows.map(|row| row.map(|(_, entry)| entry.value().to_vec())).collect::<Result<_, _>>()?;
            logs.push((group_of(key.value()), head.value().to_vec(), rows));
        }
        Ok((summary.unwrap_or_default(), logs))
    }

    /// Atomic, and durable when it returns.
    pub fn save(&self, checkpoint: &Checkpoint) -> Result<(View, TableSizes), redb::Error> {
        let transaction = self.0.inner.begin_write()?;
        transaction.open_table(SUMMARY)?.insert((), &codec::encode(&checkpoint.summary)[..])?;
        Self::save_logs(&transaction, &checkpoint.logs)?;
        let sizes = Self::save_tables(&transaction, &checkpoint.writes, &checkpoint.dead_tables)?;
        let row_bytes = sizes.values().sum();
        let peak_bytes = Self::raise_peak_size(&transaction, row_bytes)?;
        self.commit(transaction)?;
        // redb may have cut some of the free pages off the end of the file.
        let reusable_bytes = peak_bytes.min(self.file_bytes()).saturating_sub(row_bytes);
        self.0.reusable_bytes.store(reusable_bytes, Ordering::Relaxed);
        Ok((self.view()?, sizes))
    }

    fn raise_peak_size(transaction: &redb::WriteTransaction, row_bytes: u64) -> Result<u64, redb::Error> {
        let mut table = transaction.open_table(PEAK_SIZE)?;
        let peak_bytes = table.get(())?.map_or(0, |size| size.value());
        if row_bytes > peak_bytes {
            table.insert((), row_bytes)?;
        }
        Ok(peak_bytes.max(row_bytes))
    }

    fn commit(&self, mut transaction: redb::WriteTransaction) -> Result<(), redb::Error> {
        // Two syncs, so that opening after a crash need not walk the whole file.
        transaction.set_quick_repair(true);
        transaction.commit()?;
        self.0.file_bytes.store(self.0.pages.used_bytes()?, Ordering::Relaxed);
        Ok(())
    }

    /// One step of a compaction, just after `source` has saved `checkpoint`. Returns `None` once this database holds
    /// all that `source` does.
    pub fn copy_some_of(
        &self,
        source: &Database,
        checkpoint: &Checkpoint,
        from: CopiedUpTo,
    ) -> Result<Option<CopiedUpTo>, redb::Error> {
        let (source, transaction) = (source.view()?, self.0.inner.begin_write()?);
        Self::save_tables(&transaction, &checkpoint.writes, &checkpoint.dead_tables)?;
        let (mut rows, mut bytes, mut reached) = (Vec::new(), 0, None);
        for id in source.table_ids()? {
            let after = match &from.0 {
                Some((last, _)) if id < *last => continue,
                Some((last, key)) if id == *last => Bound::Excluded(&key[..]),
                _ => Bound::Unbounded,
            };
            let Some(table) = source.table(id)?.filter(|_| reached.is_none()) else { continue };
            let mut packed = Vec::new();
            for row in table.range((after, Bound::Unbounded))? {
                let (key, value) = row?;
                Packed::push(&mut packed, (key.value(), Some(value.value())));
                if bytes + packed.len() >= COPIED_BYTES_PER_STEP {
                    reached = Some(CopiedUpTo(Some((id, key.value().to_vec()))));
                    break;
                }
            }
            bytes += packed.len();
            rows.push((id, vec![Packed::of_pushed(packed)]));
        }
        Self::save_tables(&transaction, &rows, &[])?;
        if reached.is_none() {
            copy_table(&source, &transaction, SUMMARY)?;
            copy_table(&source, &transaction, HEADS)?;
            copy_table(&source, &transaction, ENTRIES)?;
        }
        self.commit(transaction)?;
        Ok(reached)
    }

    fn save_tables(
        transaction: &redb::WriteTransaction,
        writes: &[(TableId, Vec<Packed>)],
        dead_tables: &[TableId],
    ) -> Result<TableSizes, redb::Error> {
        let mut sizes = transaction.open_table(SIZES)?;
        for (id, batches) in writes {
            let mut table = transaction.open_table(definition(&id.0.to_string()))?;
            let mut bytes = sizes.get(id.0)?.map_or(0, |size| size.value());
            for (key, value) in Packed::last_writes(batches) {
                let old = match value {
                    Some(value) => table.insert(key, value)?,
                    None => table.remove(key)?,
                };
                bytes = bytes.saturating_add(value.map_or(0, |value| row_bytes(key, value)));
                bytes = bytes.saturating_sub(old.map_or(0, |old| row_bytes(key, old.value())));
            }
            sizes.insert(id.0, bytes)?;
        }
        for id in dead_tables {
            transaction.delete_table(definition(&id.0.to_string()))?;
            sizes.remove(id.0)?;
        }
        Self::sizes(&sizes)
    }

    fn save_logs(
        transaction: &redb::WriteTransaction,
        logs: &[(RaftGroup, LogChanges)],
    ) -> Result<(), redb::Error> {
        let (mut heads, mut entries) = (transaction.open_table(HEADS)?, transaction.open_table(ENTRIES)?);
        for (group, log) in logs {
            let key = key_of(*group);
            heads.insert(key, &codec::encode(&log.head)[..])?;
            entries.retain_in((key, 0)..=(key, log.head.base.index), |_, _| false)?;
            entries.retain_in((key, log.after + 1)..=(key, u64::MAX), |_, _| false)?;
            for (index, entry) in (log.after + 1..).zip(&log.entries) {
                entries.insert((key, index), &codec::encode(entry)[..])?;
            }
        }
        Ok(())
    }

    pub fn view(&self) -> Result<View, redb::Error> {
        Ok(View { transaction: self.0.inner.begin_read()?, opened: Mutex::default(), database: self.clone() })
    }
}

type EncodedLog = (RaftGroup, Vec<u8>, Vec<Vec<u8>>);

fn copy_table<K: redb::Key + 'static>(
    source: &View,
    target: &redb::WriteTransaction,
    definition: TableDefinition<K, &'static [u8]>,
) -> Result<(), redb::Error> {
    let mut copy = target.open_table(definition)?;
    for row in source.transaction.open_table(definition)?.iter()? {
        let (key, value) = row?;
        copy.insert(key.value(), value.value())?;
    }
    Ok(())
}

impl Deref for SavedTable {
    type Target = RowTable;

    fn deref(&self) -> &RowTable {
        &self.rows
    }
}

impl Drop for OpenDatabase {
    fn drop(&mut self) {
        self.pages.close();
    }
}

impl View {
    /// In ascending order.
    fn table_ids(&self) -> Result<Vec<TableId>, redb::Error> {
        let names = self.transaction.list_tables()?;
        let mut ids: Vec<TableId> =
            names.filter_map(|table| table.name().parse().ok().map(TableId)).collect();
        ids.sort();
        Ok(ids)
    }

    /// `None` if nothing of it has been saved yet. The first call for a table may wait for the disk.
    pub fn table(&self, id: TableId) -> Result<Option<Arc<SavedTable>>, redb::Error> {
        let opened = || self.opened.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(table) = opened().get(&id) {
            return Ok(table.clone());
        }
        let table = match self.transaction.open_table(definition(&id.0.to_string())) {
            Ok(rows) => Some(Arc::new(SavedTable { rows, _database: self.database.clone() })),
            Err(TableError::TableDoesNotExist(_)) => None,
            Err(error) => return Err(error.into()),
        };
        opened().insert(id, table.clone());
        Ok(table)
    }
}
