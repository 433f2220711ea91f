//! A data directory in memory that knows what has been synced, and can fail in the ways that disks do.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use larkfs_host::disk::{Disk, DiskSpace, File, Provenance};

use crate::file::Inode;

const CAPACITY_BYTES: u64 = 1 << 40;
const SECTOR_BYTES: u64 = 4096;

/// The chance that each kind of call fails.
#[derive(Debug, Clone, Copy, Default)]
pub struct DiskFaults {
    pub read_errors: f64,
    pub write_errors: f64,
    pub sync_errors: f64,
    /// Only files whose names start with this fail.
    pub prefix: &'static str,
}

#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Damage {
    Flipped,
    Unreadable,
}

/// A copy of a disk, as if taken just after a power cut that lost nothing.
#[derive(Clone, Default)]
pub struct DiskImage {
    files: BTreeMap<String, Inode>,
    is_copy: bool,
}

impl DiskImage {
    /// As a backup of its files would put it back, which shows. An image of the whole volume does not.
    pub fn file_by_file(&self) -> DiskImage {
        DiskImage { is_copy: true, ..self.clone() }
    }
}

#[derive(Clone)]
pub struct SimulatedDisk {
    state: Arc<Mutex<State>>,
    lost_power: Arc<AtomicBool>,
    reads: Arc<AtomicU32>,
}

type Shared<T> = Arc<Mutex<T>>;
type Names = BTreeMap<String, Shared<Inode>>;
/// Names that change at once.
type NameChange = Vec<(String, Option<Shared<Inode>>)>;

struct State {
    names: Names,
    durable_names: Names,
    unsynced_names: Vec<NameChange>,
    /// Handles from an earlier mount belong to a dead process, and do nothing.
    mount: u64,
    is_copy: bool,
    is_in_page_cache: bool,
    capacity_bytes: u64,
    faults: DiskFaults,
    /// Files' names, each with the offset of a sector that cannot be read until it is written whole.
    bad_sectors: Vec<(String, u64)>,
    /// Files' names, each with the offset of a byte that is sound only in the page cache, until its page is written.
    hidden_damage: Vec<(String, u64, Damage)>,
    changes_until_power_loss: Option<u32>,
    random: fastrand::Rng,
}

fn lock<T>(shared: &Mutex<T>) -> MutexGuard<'_, T> {
    shared.lock().unwrap_or_else(PoisonError::into_inner)
}

fn apply(names: &mut Names, change: NameChange) {
    for (name, inode) in change {
        match inode {
            Some(inode) => names.insert(name, inode),
            None => names.remove(&name),
        };
    }
}

impl State {
    fn change_names(&mut self, change: NameChange) {
        self.unsynced_names.push(change.clone());
        apply(&mut self.names, change);
    }

    fn settle_names(&mut self, changes: usize) {
        for change in std::mem::take(&mut self.unsynced_names).into_iter().take(changes) {
            apply(&mut self.durable_names, change);
        }
    }

    fn used_bytes(&self) -> u64 {
        self.names.values().map(|inode| lock(inode).used_bytes()).sum()
    }

    /// The kernel writes whole pages.
    fn forget_hidden_damage(&mut self, file: &str, start: u64, end: u64) {
        let pages = start - start % SECTOR_BYTES..end.next_multiple_of(SECTOR_BYTES);
        self.hidden_damage.retain(|(name, at, _)| name != file || !pages.contains(at));
    }

    fn roll(&mut self, name: &str, chance: fn(&DiskFaults) -> f64) -> io::Result<()> {
        let chance = chance(&self.faults);
        if chance > 0.0 && name.starts_with(self.faults.prefix) && self.random.f64() < chance {
            return Err(io::Error::other("simulated disk error"));
        }
        Ok(())
    }
}

impl SimulatedDisk {
    pub fn new(seed: u64) -> SimulatedDisk {
        let state = State {
            names: Names::new(),
            durable_names: Names::new(),
            unsynced_names: Vec::new(),
            mount: 0,
            is_copy: false,
            is_in_page_cache: false,
            capacity_bytes: CAPACITY_BYTES,
            faults: DiskFaults::default(),
            bad_sectors: Vec::new(),
            hidden_damage: Vec::new(),
            changes_until_power_loss: None,
            random: fastrand::Rng::with_seed(seed),
        };
        SimulatedDisk {
            state: Arc::new(Mutex::new(state)),
            lost_power: Arc::default(),
            reads: Arc::default(),
        }
    }

    /// The directory, for as long as the current process lives or the power lasts.
    pub fn mount(&self) -> Arc<dyn Disk> {
        self.lost_power.store(false, Ordering::Relaxed);
        Arc::new(Mounted { disk: self.clone(), mount: lock(&self.state).mount })
    }

    pub(crate) fn unmount(&self) {
        lock(&self.state).mount += 1;
    }

    /// How many reads there have been since the last call.
    pub(crate) fn take_reads(&self) -> u32 {
        self.reads.swap(0, Ordering::Relaxed)
    }

    pub(crate) fn has_lost_power(&self) -> bool {
        self.lost_power.load(Ordering::Relaxed)
    }

    /// For a disk on its own. One in a computer goes by [`Computer::lose_power`](crate::Computer::lose_power).
    pub fn lose_power(&self) {
        let state = &mut *lock(&self.state);
        state.mount += 1;
        state.changes_until_power_loss = None;
        let surviving = state.random.usize(0..=state.unsynced_names.len());
        state.settle_names(surviving);
        state.names = state.durable_names.clone();
        state.names.values().for_each(|inode| lock(inode).lose_power(&mut state.random));
        self.lost_power.store(true, Ordering::Relaxed);
    }

    /// The whole computer loses power once this many more writes, syncs and renames have been made.
    pub fn lose_power_after(&self, changes: u32) {
        lock(&self.state).changes_until_power_loss = Some(changes);
    }

    pub fn set_faults(&self, faults: DiskFaults) {
        lock(&self.state).faults = faults;
    }

    /// Makes the sector at `offset` of a file unreadable, until it is written whole or the file is removed.
    pub fn spoil_sector(&self, name: &str, offset: u64) {
        lock(&self.state).bad_sectors.push((name.to_owned(), offset - offset % SECTOR_BYTES));
    }

    /// Damages a byte on the device, while the page cache keeps a sound copy.
    pub fn damage_beneath_cache(&self, name: &str, offset: u64, damage: Damage) {
        lock(&self.state).hidden_damage.push((name.to_owned(), offset, damage));
    }

    pub fn has_bad_sector(&self) -> bool {
        !lock(&self.state).bad_sectors.is_empty()
    }

    pub fn has_damage_beneath_cache(&self) -> bool {
        !lock(&self.state).hidden_damage.is_empty()
    }

    /// Zero if there is no such file.
    pub fn size_of(&self, name: &str) -> u64 {
        lock(&self.state).names.get(name).map_or(0, |inode| lock(inode).size())
    }

    /// Durably cuts a file short, behind its node's back.
    pub fn truncate(&self, name: &str, size: u64) {
        if let Some(inode) = lock(&self.state).names.get(name) {
            let mut inode = lock(inode);
            inode.set_size(size);
            inode.sync();
        }
    }

    /// From now on its files say that all their bytes are in the kernel's page cache.
    pub fn fit_in_page_cache(&self) {
        lock(&self.state).is_in_page_cache = true;
    }

    /// Writes that need more than this fail. It may be less than is in use, as when others fill the disk.
    pub fn set_capacity(&self, bytes: u64) {
        lock(&self.state).capacity_bytes = bytes;
    }

    pub fn used_bytes(&self) -> u64 {
        lock(&self.state).used_bytes()
    }

    /// Flips a stored bit in a file whose name is `chosen`, and returns that name.
    pub fn flip_bit(&self, chosen: impl Fn(&str) -> bool) -> Option<String> {
        let state = &mut *lock(&self.state);
        let mut files: Vec<_> = state.names.iter().filter(|(name, _)| chosen(name)).collect();
        state.random.shuffle(&mut files);
        let (name, _) = files.into_iter().find(|(_, inode)| lock(inode).flip_bit(&mut state.random))?;
        Some(name.clone())
    }

    pub fn copy(&self) -> DiskImage {
        let copy = |inode: &Shared<Inode>| {
            let mut inode = lock(inode).clone();
            inode.sync();
            inode
        };
        let state = lock(&self.state);
        let files = state.names.iter().map(|(name, inode)| (name.clone(), copy(inode))).collect();
        DiskImage { files, is_copy: state.is_copy }
    }

    /// Open handles die with the old contents, so restart the computer afterwards.
    pub fn restore(&self, image: &DiskImage) {
        let mut state = lock(&self.state);
        state.mount += 1;
        let share = |(name, inode): (&String, &Inode)| (name.clone(), Arc::new(Mutex::new(inode.clone())));
        state.names = image.files.iter().map(share).collect();
        state.is_copy = image.is_copy;
        state.durable_names = state.names.clone();
        state.unsynced_names.clear();
        state.bad_sectors.clear();
    }

    /// Leaves the files that are open to a suspended process, and goes on with a copy.
    pub(crate) fn branch(&self) -> impl FnOnce() + use<> {
        let (disk, state) = (self.clone(), lock(&self.state));
        let then =
            (state.names.clone(), state.durable_names.clone(), state.unsynced_names.clone(), state.mount);
        drop(state);
        self.restore(&self.copy());
        move || {
            let state = &mut *lock(&disk.state);
            (state.names, state.durable_names, state.unsynced_names, state.mount) = then;
            disk.lost_power.store(false, Ordering::Relaxed);
        }
    }

    pub fn wipe(&self) {
        self.restore(&DiskImage::default());
    }
}

#[derive(Clone)]
struct Mounted {
    disk: SimulatedDisk,
    mount: u64,
}

impl Mounted {
    fn to_read(&self) -> io::Result<MutexGuard<'_, State>> {
        let state = lock(&self.disk.state);
        if state.mount == self.mount { Ok(state) } else { Err(io::Error::other("the process has ended")) }
    }

    fn to_change(&self) -> io::Result<MutexGuard<'_, State>> {
        let mut state = self.to_read()?;
        match &mut state.changes_until_power_loss {
            None => {}
            Some(0) => {
                drop(state);
                self.disk.lose_power();
                return self.to_read();
            }
            Some(left) => *left -= 1,
        }
        Ok(state)
    }
}

impl Disk for Mounted {
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let mut state = self.to_read()?;
        if !state.names.contains_key(name) {
            state.change_names(vec![(name.to_owned(), Some(Arc::default()))]);
        }
        let inode = state.names[name].clone();
        Ok(Arc::new(Opened { disk: self.clone(), name: name.to_owned(), inode, is_past_cache: false }))
    }

    fn list(&self) -> io::Result<Vec<String>> {
        Ok(self.to_read()?.names.keys().cloned().collect())
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut state = self.to_change()?;
        let inode = state.names.get(from).cloned().ok_or(ErrorKind::NotFound)?;
        state.change_names(vec![(from.to_owned(), None), (to.to_owned(), Some(inode))]);
        // A bad sector goes with its file, and does not spoil the next file of that name.
        state.bad_sectors.retain(|(name, _)| name != to || from == to);
        let spoiled = state.bad_sectors.iter_mut().filter(|(name, _)| name == from);
        spoiled.for_each(|(name, _)| *name = to.to_owned());
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let mut state = self.to_change()?;
        state.names.get(name).ok_or(ErrorKind::NotFound)?;
        state.change_names(vec![(name.to_owned(), None)]);
        state.bad_sectors.retain(|(spoiled, _)| spoiled != name);
        Ok(())
    }

    fn sync_names(&self) -> io::Result<()> {
        let mut state = self.to_change()?;
        state.roll("", |faults| faults.sync_errors)?;
        state.settle_names(usize::MAX);
        Ok(())
    }

    fn space(&self) -> io::Result<DiskSpace> {
        let state = self.to_read()?;
        let free_bytes = state.capacity_bytes.saturating_sub(state.used_bytes());
        Ok(DiskSpace { total_bytes: state.capacity_bytes, free_bytes })
    }

    fn provenance(&self, _: &[&str]) -> io::Result<Provenance> {
        Ok(if self.to_read()?.is_copy { Provenance::Copy } else { Provenance::Original })
    }

    fn claim(&self, _: &[&str]) -> io::Result<()> {
        self.to_change()?.is_copy = false;
        Ok(())
    }
}

#[derive(Clone)]
struct Opened {
    disk: Mounted,
    name: String,
    inode: Shared<Inode>,
    is_past_cache: bool,
}

impl File for Opened {
    fn size(&self) -> io::Result<u64> {
        let _state = self.disk.to_read()?;
        Ok(lock(&self.inode).size())
    }

    fn used_bytes(&self) -> io::Result<u64> {
        let _state = self.disk.to_read()?;
        Ok(lock(&self.inode).used_bytes())
    }

    fn set_size(&self, size: u64) -> io::Result<()> {
        self.disk.to_change()?.roll(&self.name, |faults| faults.write_errors)?;
        lock(&self.inode).set_size(size);
        Ok(())
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let mut state = self.disk.to_read()?;
        state.roll(&self.name, |faults| faults.read_errors)?;
        let end = offset.saturating_add(buffer.len() as u64);
        let is_touched =
            |(name, at): &(String, u64)| *name == self.name && *at < end && offset < at + SECTOR_BYTES;
        if state.bad_sectors.iter().any(is_touched) {
            return Err(io::Error::other("simulated bad sector"));
        }
        self.disk.disk.reads.fetch_add(1, Ordering::Relaxed);
        let inode = lock(&self.inode);
        if !buffer.is_empty() && offset.saturating_add(buffer.len() as u64) > inode.size() {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        inode.read(offset, buffer);
        for (name, at, damage) in state.hidden_damage.iter().filter(|_| self.is_past_cache) {
            match damage {
                _ if *name != self.name || !(offset..end).contains(at) => {}
                Damage::Flipped => buffer[(at - offset) as usize] ^= 1,
                Damage::Unreadable => return Err(io::Error::other("simulated bad sector")),
            }
        }
        Ok(())
    }

    fn past_cache(self: Arc<Self>) -> Arc<dyn File> {
        Arc::new(Opened { is_past_cache: true, ..Opened::clone(&self) })
    }

    fn is_in_memory(&self, _: u64) -> bool {
        self.disk.to_read().is_ok_and(|state| state.is_in_page_cache)
    }

    fn write_at(&self, mut offset: u64, pieces: &[&[u8]]) -> io::Result<()> {
        let (mut state, start) = (self.disk.to_change()?, offset);
        // The kernel first reads the rest of a page that is written in part.
        let end = start + pieces.iter().map(|piece| piece.len() as u64).sum::<u64>();
        let splits = |at: u64| [start, end].iter().any(|it| (at + 1..at + SECTOR_BYTES).contains(it));
        if state.bad_sectors.iter().any(|(name, at)| *name == self.name && splits(*at)) {
            return Err(io::Error::other("simulated bad sector"));
        }
        for piece in pieces {
            state.roll(&self.name, |faults| faults.write_errors)?;
            if state.capacity_bytes < CAPACITY_BYTES {
                let growth = lock(&self.inode).growth_bytes(offset, piece.len());
                if growth > 0 && state.used_bytes() + growth > state.capacity_bytes {
                    return Err(ErrorKind::StorageFull.into());
                }
            }
            lock(&self.inode).write(offset, piece);
            offset += piece.len() as u64;
        }
        state
            .bad_sectors
            .retain(|(name, at)| *name != self.name || *at < start || offset < at + SECTOR_BYTES);
        state.forget_hidden_damage(&self.name, start, offset);
        Ok(())
    }

    fn punch_hole(&self, offset: u64, len: u64) -> io::Result<()> {
        let mut state = self.disk.to_change()?;
        state.roll(&self.name, |faults| faults.write_errors)?;
        state.forget_hidden_damage(&self.name, offset, offset + len);
        lock(&self.inode).punch_hole(offset..offset + len);
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        let mut state = self.disk.to_change()?;
        let mut inode = lock(&self.inode);
        let outcome = state.roll(&self.name, |faults| faults.sync_errors);
        match outcome {
            Ok(()) => inode.sync(),
            Err(_) => inode.fail_sync(&mut state.random),
        }
        outcome
    }
}
