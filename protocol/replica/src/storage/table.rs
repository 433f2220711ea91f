//! A group's keys and values: recent writes in memory, over a table in the database.
//!
//! Applying a batch touches only memory. A checkpoint freezes those writes, saves them away from
//! the logic, and then swaps in a newer view of the database. Managers read through a cache that jobs
//! fill (`fetch`). A direct read that misses both layers goes to the database at once, and may wait for the disk.
//!
//! Four replicas in five are never read. So a layer is a list of batches, and is indexed only by a read.

mod fetch;
mod row_cache;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::fmt::Display;
use std::ops::Bound;
use std::rc::{Rc, Weak};
use std::sync::{Arc, OnceLock};

use larkfs_base::Bytes;
use larkfs_host::{Host, Lane, Signal};
use redb::ReadableTable;
use serde::{Deserialize, Serialize};

use self::fetch::Cache;
use self::row_cache::Tick;
use super::database::{SavedTable, View};
use crate::Key;
use crate::batch::{KeyRange, Packed, Pairs, Source, key_range, overlay};

/// A snapshot arrives in a new table, so that the old one stays whole until the switch.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TableId(pub u64);

#[derive(Clone)]
pub struct Tables(Rc<Shared>);

struct Shared {
    host: Host,
    view: RefCell<Arc<View>>,
    live: RefCell<BTreeMap<TableId, Weak<Table>>>,
    /// Unused, and to be deleted by the next checkpoint.
    dead: RefCell<Vec<TableId>>,
    next: Cell<u64>,
    unsaved_bytes: Cell<usize>,
    /// Counts the reads of the caches.
    clock: Cell<Tick>,
    /// Notified when there is more for a checkpoint to do.
    changed: Signal,
    failed: Cell<bool>,
}

/// A replica's applied state. Don't keep it across an `await`: a snapshot replaces it.
#[derive(Clone)]
pub struct State(Rc<Table>);

struct Table {
    id: TableId,
    tables: Tables,
    recent: RefCell<Layer>,
    /// Being saved by the checkpoint that is under way.
    frozen: RefCell<Layer>,
    cache: Cache,
}

pub type Index = BTreeMap<Key, Option<Bytes>>;

/// Writes that are not yet in the database.
#[derive(Default)]
struct Layer {
    batches: Vec<Packed>,
    /// Of the first `indexed` batches.
    index: Index,
    indexed: usize,
}

impl Layer {
    fn index(&mut self) -> &Index {
        self.index.extend(self.batches[self.indexed..].iter().flat_map(Packed::owned_writes));
        self.indexed = self.batches.len();
        &self.index
    }
}

/// A table as it was at one moment, to be read on any thread.
pub struct Picture {
    unsaved: Vec<Packed>,
    index: OnceLock<Index>,
    saved: Option<Arc<SavedTable>>,
}

impl Tables {
    /// `stored` are in the database, and those that no log claims are deleted.
    pub fn new(host: &Host, view: View, stored: &[TableId]) -> (Tables, Vec<State>) {
        let tables = Tables(Rc::new(Shared {
            host: host.clone(),
            view: RefCell::new(Arc::new(view)),
            live: RefCell::default(),
            dead: RefCell::default(),
            next: Cell::new(0),
            unsaved_bytes: Cell::new(0),
            clock: Cell::default(),
            changed: Signal::default(),
            failed: Cell::new(false),
        }));
        let unclaimed = stored.iter().map(|&id| tables.get(id)).collect();
        (tables, unclaimed)
    }

    pub fn create(&self) -> State {
        self.get(TableId(self.0.next.get()))
    }

    pub fn get(&self, id: TableId) -> State {
        self.0.next.update(|next| next.max(id.0.saturating_add(1)));
        let mut live = self.0.live.borrow_mut();
        State(live.get(&id).and_then(Weak::upgrade).unwrap_or_else(|| {
            let (recent, frozen, cache) = Default::default();
            let table = Rc::new(Table { id, tables: self.clone(), recent, frozen, cache });
            live.insert(id, Rc::downgrade(&table));
            table
        }))
    }

    pub fn unsaved_bytes(&self) -> usize {
        self.0.unsaved_bytes.get()
    }

    pub fn changed(&self) -> &Signal {
        &self.0.changed
    }

    pub fn has_changes(&self) -> bool {
        self.unsaved_bytes() > 0 || !self.0.dead.borrow().is_empty()
    }

    /// Begins a checkpoint: returns the writes to save and the tables to delete.
    pub fn freeze(&self) -> (Vec<(TableId, Vec<Packed>)>, Vec<TableId>) {
        self.0.unsaved_bytes.set(0);
        let written = self.all().into_iter().filter(|table| !table.recent.borrow().batches.is_empty());
        let frozen = written.map(|table| {
            table.frozen.replace(table.recent.take());
            (table.id, table.frozen.borrow().batches.clone())
        });
        (frozen.collect(), self.0.dead.take())
    }

    /// Ends a checkpoint: `view` has what was frozen.
    pub fn thaw(&self, view: View) {
        let frozen: Vec<_> =
            self.all().iter().map(|table| (table.frozen.take(), table.cache.forget_unsaved())).collect();
        self.0.view.replace(Arc::new(view));
        self.free_elsewhere(frozen);
        self.trim_caches();
    }

    /// Freeing a large map takes milliseconds.
    fn free_elsewhere(&self, garbage: impl Send + 'static) {
        self.0.host.machine().run_blocking(Lane::Upkeep, Box::new(|| drop(garbage)));
    }

    fn all(&self) -> Vec<Rc<Table>> {
        self.0.live.borrow().values().filter_map(Weak::upgrade).collect()
    }

    /// Stops the node. Whatever is worked out from now on may be wrong, and must not be written.
    pub fn fail(&self, doing: &str, error: &dyn Display) {
        if !self.0.failed.replace(true) {
            self.0.host.machine().halt(&format!("{doing} failed: {error}"));
        }
    }

    /// Stops the node, and has its next start read the whole database to see if it is damaged.
    pub fn fail_database(&self, doing: &str, error: &dyn Display) {
        if !self.has_failed() {
            super::recovery::ask_for_check(&*self.0.host.machine().disk());
        }
        self.fail(doing, error);
    }

    pub fn has_failed(&self) -> bool {
        self.0.failed.get()
    }
}

impl Drop for Table {
    fn drop(&mut self) {
        self.tables.0.live.borrow_mut().remove(&self.id);
        self.tables.0.dead.borrow_mut().push(self.id);
        self.tables.0.changed.notify();
    }
}

impl State {
    pub(crate) fn id(&self) -> TableId {
        self.0.id
    }

    pub(crate) fn write(&self, batch: Packed) {
        if batch.bytes().is_empty() {
            return;
        }
        let shared = &self.0.tables.0;
        shared.unsaved_bytes.update(|bytes| bytes + batch.bytes().len());
        self.0.cache.apply(&shared.host, &batch);
        self.0.recent.borrow_mut().batches.push(batch);
        shared.changed.notify();
    }

    pub(crate) fn picture(&self) -> Picture {
        let unsaved = [&self.0.frozen.borrow().batches[..], &self.0.recent.borrow().batches[..]].concat();
        Picture { unsaved, ..self.saved_picture() }
    }

    /// Of what the database has, without the writes since.
    pub(crate) fn saved_picture(&self) -> Picture {
        Picture { unsaved: Vec::new(), index: OnceLock::new(), saved: self.saved() }
    }

    fn saved(&self) -> Option<Arc<SavedTable>> {
        let table = self.0.tables.0.view.borrow().table(self.0.id);
        self.or_halt(table)
    }

    fn or_halt<T: Default>(&self, result: Result<T, redb::Error>) -> T {
        result.unwrap_or_else(|error| {
            self.0.tables.fail_database("reading metadata", &error);
            T::default()
        })
    }
}

impl Source for State {
    fn value(&self, key: &[u8]) -> Option<Bytes> {
        for layer in [&self.0.recent, &self.0.frozen] {
            if let Some(written) = layer.borrow_mut().index().get(key) {
                return written.clone();
            }
        }
        let saved = self.saved()?;
        let value = saved.get(key).map(|found| found.map(|value| Bytes::copy_from_slice(value.value())));
        self.or_halt(value.map_err(Into::into))
    }

    fn with_pairs<T: Default>(
        &self,
        from: &[u8],
        below: &[u8],
        _: usize,
        take: impl FnOnce(Pairs) -> T,
    ) -> T {
        let (mut recent, mut frozen) = (self.0.recent.borrow_mut(), self.0.frozen.borrow_mut());
        let layers = [recent.index(), frozen.index()];
        self.or_halt(with_pairs(layers, self.saved().as_deref(), key_range(from, below), take))
    }
}

impl Picture {
    pub fn with_pairs_after<T>(
        &self,
        key: Option<&[u8]>,
        take: impl FnOnce(Pairs) -> T,
    ) -> Result<T, redb::Error> {
        let range = (key.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded);
        let index = self.index.get_or_init(|| {
            let mut layer = Layer { batches: self.unsaved.clone(), ..Layer::default() };
            layer.index();
            layer.index
        });
        with_pairs([index, &Index::new()], self.saved.as_deref(), range, take)
    }
}

pub fn with_pairs<T>(
    [recent, frozen]: [&Index; 2],
    saved: Option<&SavedTable>,
    range: KeyRange,
    take: impl FnOnce(Pairs) -> T,
) -> Result<T, redb::Error> {
    let mut failure = None;
    let rows = saved.map(|table| table.range(range)).transpose()?.into_iter().flatten();
    let saved = rows.map_while(|row| {
        let (key, value) = row.map_err(|error| failure = Some(error)).ok()?;
        Some((Bytes::copy_from_slice(key.value()), Bytes::copy_from_slice(value.value())))
    });
    let taken =
        take(&mut overlay(recent.range::<[u8], _>(range), overlay(frozen.range::<[u8], _>(range), saved)));
    failure.map_or(Ok(taken), |error| Err(error.into()))
}
