//! Fragments on one node's disk.
//!
//! A store decides nothing. It keeps what it is sent, says so only once that is durable, and deletes what
//! it is told to. That it lacks a fragment says nothing about whether the segment exists.
//!
//! | File | Mechanism |
//! |---|---|
//! | `calls`, `serve` | what other nodes may ask, and when a put is refused |
//! | `commit` | many fragments under one sync |
//! | `format`, `index`, `free`, `recover` | the one file, and finding things in it |
//! | `room`, `limits` | how much space there is, and who may take it |
//! | `sample` | finding out whether a failing disk still fails |
//! | `pace` | the limit on the rate of upkeep |
//! | `remind` | telling a slot's owner of a fragment that it may lack |
//! | `copied` | reading all of a file that has been put back from a backup |
//! | `damage` | which blocks of a fragment are bad |
//! | `tables` | checking and mending the tables of cells |
//! | `census` | asking every store before a segment is called lost |

mod calls;
mod census;
mod commit;
mod copied;
mod damage;
mod format;
mod free;
mod index;
mod keeping;
mod limits;
mod pace;
mod recover;
mod remind;
mod room;
mod sample;
mod serve;
mod tables;

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;

use larkfs_base::{GroupId, SegmentId};
use larkfs_host::disk::{self, File};
use larkfs_host::{Lane, Signal};
use larkfs_map::{Missing, StoreHistory, View};
use larkfs_stripe::{BLOCK_BYTES, Blocks, Fragment};
use rand::RngCore;

pub use crate::calls::{
    Delete, Depth, Holdings, Holds, LIST_PAGE_FRAGMENTS, Lacking, List, Measure, Purpose, Put, PutError,
    PutReply, Read, ReadError, StaleGroup, Suspect,
};
pub use crate::census::{Census, ask_holders, census};
use crate::commit::{Change, Queue};
pub use crate::format::footprint;
use crate::index::Index;
pub use crate::keeping::{Keep, StopKeeping};
pub use crate::limits::{admits_upkeep, garbage_covers_debts, room_for_upkeep, room_for_users};
pub use crate::recover::OpenError;
pub use crate::remind::{DELIVERY_TIME_MAX, Reminders};
pub use crate::room::{MetadataReservation, Owed};
pub use crate::serve::slot_of;

/// Reports of damage that wait to be looked into. Audits and the scrub find what is dropped.
pub const SUSPECTS_MAX: usize = 16_384;

/// Where the kernel found the bytes of a read.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Origin {
    PageCache,
    Device,
}

#[derive(Clone)]
pub struct Store(Rc<Shared>);

struct Shared {
    view: View,
    file: Arc<dyn File>,
    /// Only what is durable.
    index: RefCell<Index>,
    queue: Queue,
    room: room::Room,
    suspects: RefCell<BTreeSet<Fragment>>,
    suspected: Signal,
    damage: damage::Damage,
    read_cells: copied::ReadCells,
    suspects_counted: Missing,
    subscribers: RefCell<Vec<Subscriber>>,
    pace: pace::Pace,
    has_last_read_failed: Cell<bool>,
    read_failed: Signal,
}

/// The page cache may have a sound copy of what has rotted on the device.
#[derive(Clone, Copy, PartialEq)]
enum Route {
    ThroughCache,
    PastCache,
}

type Subscriber = Box<dyn Fn(Fragment)>;

impl Store {
    /// Reads the index and starts serving. Its file never takes more of the disk than `capacity_bytes`.
    pub async fn open(view: &View, capacity_bytes: u64) -> Result<Store, OpenError> {
        let disk = view.host().machine().disk();
        let recovered = view.host().blocking(Lane::Upkeep, move || recover::recover(&*disk)).await?;
        let store = Store(Rc::new(Shared {
            view: view.clone(),
            file: recovered.file,
            index: RefCell::new(recovered.index),
            queue: Queue::default(),
            room: room::Room::new(capacity_bytes),
            suspects: RefCell::default(),
            suspected: Signal::default(),
            damage: damage::Damage::default(),
            read_cells: copied::ReadCells::new(recovered.is_unread_copy),
            suspects_counted: Missing::new(view, 0),
            subscribers: RefCell::default(),
            pace: pace::Pace::default(),
            has_last_read_failed: Cell::new(false),
            read_failed: Signal::default(),
        }));
        let (opening, found_batch) =
            (view.host().random(|random| random.next_u32()), recovered.next_batch - 1);
        view.update_report(|it| {
            it.store_history = StoreHistory { opening, found_batch, latest_batch: found_batch }
        });
        if recovered.is_unread_copy {
            let unread = Missing::new(view, store.fragment_count() as u64);
            view.host().spawn(store.clone().check_copy(unread));
        }
        store.measure_disk().await;
        store.serve();
        view.host().spawn(store.clone().commit_for_ever(recovered.next_batch));
        view.host().spawn(store.clone().watch_disk());
        view.host().spawn(store.clone().report_as_slots_move());
        view.host().spawn(store.clone().withhold_room_for_history());
        view.host().spawn(store.clone().sample_while_failing());
        Ok(store)
    }

    /// Reads and checks blocks of a fragment. Damage is noted for mending when it is first met. Otherwise the
    /// owners of a stripe that is beyond repair would keep each other trying for ever.
    pub async fn read(&self, fragment: Fragment, blocks: Range<u32>) -> Result<Blocks, ReadError> {
        Ok(self.read_with_origin(fragment, blocks).await?.0)
    }

    /// The same, and also tells where the bytes came from.
    pub async fn read_with_origin(
        &self,
        fragment: Fragment,
        blocks: Range<u32>,
    ) -> Result<(Blocks, Origin), ReadError> {
        self.read_noting_damage(fragment, blocks, Route::ThroughCache).await
    }

    /// Reads and checks all of a fragment on the device, and notes any damage for mending.
    pub async fn scrub(&self, fragment: Fragment) {
        let _is_noted = self.read_noting_damage(fragment, 0..fragment.blocks(), Route::PastCache).await;
    }

    async fn read_noting_damage(
        &self,
        fragment: Fragment,
        blocks: Range<u32>,
        route: Route,
    ) -> Result<(Blocks, Origin), ReadError> {
        let read = self.read_quietly(fragment, blocks, route).await;
        if matches!(read, Err(ReadError::Damaged)) {
            self.0.view.host().meters().add("store_damaged_reads", 1);
            if self.0.damage.note(fragment) {
                self.suspect(fragment);
            }
        }
        read
    }

    /// Whether all of the fragment is on the device, and passes its checksums there.
    pub async fn is_sound(&self, fragment: Fragment) -> bool {
        let read = self.read_quietly(fragment, 0..fragment.blocks(), Route::PastCache).await;
        match read {
            Err(ReadError::Damaged) => _ = self.0.damage.note(fragment),
            _ => self.0.damage.forget(fragment),
        }
        read.is_ok()
    }

    async fn read_quietly(
        &self,
        fragment: Fragment,
        blocks: Range<u32>,
        route: Route,
    ) -> Result<(Blocks, Origin), ReadError> {
        loop {
            let place = self.0.index.borrow().place(fragment).ok_or(ReadError::Absent)?;
            if blocks.is_empty() || blocks.end > fragment.blocks() {
                return Err(ReadError::Absent);
            }
            let (host, file, range) = (self.0.view.host(), self.0.file.clone(), blocks.clone());
            let read = move || {
                let file = if route == Route::PastCache { file.past_cache() } else { file };
                // Even to ask would start the kernel's read-ahead.
                let is_in_memory = route == Route::ThroughCache
                    && file.is_in_memory(place.offset + u64::from(range.start) * BLOCK_BYTES as u64);
                let origin = if is_in_memory { Origin::PageCache } else { Origin::Device };
                (format::read_blocks(&*file, place.offset, fragment, range), origin)
            };
            let (read, origin) = host.blocking(Lane::FragmentRead, read).await;
            self.0.has_last_read_failed.set(read.is_err());
            if read.is_err() {
                host.meters().add(disk::ERRORS_METER, 1);
                self.0.read_failed.notify();
            }
            match read.ok().flatten() {
                Some(blocks) => {
                    host.meters().add("store_read_bytes", blocks.data().len() as u64);
                    return Ok((blocks, origin));
                }
                // It was deleted or mended meanwhile, and its space may have been used again.
                None if self.0.index.borrow().place(fragment) != Some(place) => {}
                None => return Err(ReadError::Damaged),
            }
        }
    }

    /// Returns once the fragments are durably gone, or the disk has failed to say so.
    pub async fn delete(&self, fragments: Vec<Fragment>) {
        for fragment in &fragments {
            tracing::trace!(segment = %fragment.segment.id, fragment.index, "deleting");
        }
        let claims: Vec<_> =
            fragments.iter().filter_map(|&it| self.0.index.borrow_mut().remove(it)).collect();
        self.0.room.note_freed(claims.iter().map(|claim| claim.bytes).sum());
        if !claims.is_empty() {
            let _retried_by_the_next_batch = self.submit(Change::Erase(claims)).await;
        }
    }

    pub fn has(&self, fragment: Fragment) -> bool {
        self.0.index.borrow().place(fragment).is_some()
    }

    /// Fragments of a group in the order of their segments' ids. A page never ends within a
    /// segment, and is shorter than `limit` only if it is the last.
    pub fn list(&self, group: GroupId, after: Option<SegmentId>, limit: usize) -> Vec<Fragment> {
        self.0.index.borrow().list(group, after, limit)
    }

    pub fn fragment_count(&self) -> usize {
        self.0.index.borrow().fragment_count()
    }

    /// The groups of which it has any fragment.
    pub fn groups(&self) -> Vec<GroupId> {
        self.0.index.borrow().groups()
    }

    /// Notes that a fragment may be damaged or missing here.
    pub fn suspect(&self, fragment: Fragment) {
        let mut suspects = self.0.suspects.borrow_mut();
        if suspects.len() < SUSPECTS_MAX && fragment.is_valid() {
            suspects.insert(fragment);
            self.0.suspects_counted.set(suspects.len() as u64);
            self.0.suspected.notify();
        }
    }

    /// Waits until some fragments have been reported, and takes them off the list.
    pub async fn take_suspects(&self) -> BTreeSet<Fragment> {
        self.0.suspected.wait_until(|| !self.0.suspects.borrow().is_empty()).await;
        self.0.suspects_counted.set(0);
        self.0.suspects.take()
    }

    /// Calls `subscriber` for each fragment that is stored from now on. It must not hold the store.
    pub fn on_stored(&self, subscriber: impl Fn(Fragment) + 'static) {
        self.0.subscribers.borrow_mut().push(Box::new(subscriber));
    }
}
