//! The names and attributes that the kernel may use without asking, and how they are taken back.
//!
//! Each is granted for a moment that ends well before its token's lease, so a node that stops
//! leaves nothing stale behind. Attributes can be expired at any time. A name can be expired only
//! with its directory unlocked, and the call that has it locked may be waiting for this very recall.
//!
//! So a recall closes a *gate* instead. The kernel checks a directory's permissions before it uses
//! any name in it. With the directory's attributes expired, every walk must first ask for them, and
//! we hold that answer until the revoked names have been expired or have run out.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use larkfs_base::{Bytes, Ino, Instant};
use larkfs_host::Host;
use rustix::io::Errno;

use crate::guard::Guard;
use crate::wire::Device;

/// What the kernel is told. It is long enough for a busy path to be walked almost for free.
pub(crate) const TIMEOUT: Duration = Duration::from_millis(50);
/// A reply that is written later than this after its grant goes without timeouts.
const REPLY_TIME_MAX: Duration = Duration::from_millis(20);
/// When a grant has surely run out. The rest allows for the kernel's coarse clock, and for the wait
/// of the woken caller, which starts the timeout, for a core.
const LIFE: Duration = Duration::from_millis(150);
/// How long that wait is taken to be, when the caller has not shown that it is over.
const WAKING_TIME: Duration = Duration::from_millis(20);
/// A directory's names are not granted for this long after one has changed: its gate would keep closing.
const BUSY_TIME: Duration = Duration::from_secs(1);
const RETRY_PAUSE: Duration = Duration::from_millis(1);

#[derive(Clone, Copy)]
struct NameGrant {
    at: Instant,
    /// The thread that may have been refreshing the name. That takes no lock, so an expiry could
    /// overtake it and be undone.
    refresher: Option<u32>,
}

#[derive(Default)]
struct Directory {
    granted: BTreeMap<Bytes, NameGrant>,
    /// The gate is closed while there are any.
    revoked: BTreeMap<Bytes, NameGrant>,
    busy_until: Instant,
}

pub(crate) struct Grants {
    host: Host,
    device: Arc<Device>,
    guard: Rc<Guard>,
    /// Before Linux 6.2 a name can only be removed, which breaks `getcwd` below it. It runs out instead.
    can_expire_names: bool,
    attrs: RefCell<BTreeMap<Ino, Instant>>,
    dirs: RefCell<BTreeMap<Ino, Directory>>,
    /// Threads whose last request was a lookup that was granted, and when.
    refreshers: RefCell<BTreeMap<u32, Instant>>,
    /// Sweeping keeps the tables to what one [`BUSY_TIME`] of requests can add.
    next_sweep: Cell<Instant>,
}

impl Grants {
    pub fn new(host: &Host, device: Arc<Device>, guard: Rc<Guard>, can_expire_names: bool) -> Grants {
        Grants {
            host: host.clone(),
            device,
            guard,
            can_expire_names,
            attrs: RefCell::default(),
            dirs: RefCell::default(),
            refreshers: RefCell::default(),
            next_sweep: Cell::default(),
        }
    }

    /// Grants attributes that the client vouches for until `keep_until`, if that is safe. Returns
    /// the time by which the reply must be written.
    pub fn grant_attrs(&self, ino: Ino, keep_until: Option<Instant>) -> Option<Instant> {
        let now = self.now_if_lasting(keep_until).filter(|&now| self.revoked_until(ino) <= now)?;
        self.attrs.borrow_mut().insert(ino, now);
        Some(now + REPLY_TIME_MAX)
    }

    pub fn grant_name(
        &self,
        dir: Ino,
        name: &Bytes,
        keep_until: Option<Instant>,
        refresher: Option<u32>,
    ) -> Option<Instant> {
        let now = self.now_if_lasting(keep_until)?;
        let mut dirs = self.dirs.borrow_mut();
        let directory = dirs.entry(dir).or_default();
        if now < directory.busy_until {
            return None;
        }
        directory.granted.insert(name.clone(), NameGrant { at: now, refresher });
        self.refreshers.borrow_mut().extend(refresher.map(|thread| (thread, now)));
        Some(now + REPLY_TIME_MAX)
    }

    /// A thread that makes a request is done with the reply to its last one.
    pub fn heard_from(&self, thread: u32) {
        self.refreshers.borrow_mut().remove(&thread);
    }

    pub async fn forget_attrs(&self, ino: Ino) {
        let Some(granted) = self.attrs.borrow().get(&ino).copied() else { return };
        // Once the kernel has the inode, this also voids replies about it that are on their way. If
        // it has none, such a reply may be about to make it.
        while self.host.now() < granted + LIFE && self.device.expire_attrs(ino) == Err(Errno::NOENT) {
            self.host.sleep(RETRY_PAUSE).await;
        }
        let mut attrs = self.attrs.borrow_mut();
        if attrs.get(&ino) == Some(&granted) {
            attrs.remove(&ino);
        }
    }

    /// Revokes one name or all. If this returns true, forgetting `dir`'s attributes closes its gate.
    pub fn revoke(&self, dir: Ino, name: Option<&[u8]>) -> bool {
        let now = self.sweep();
        let mut dirs = self.dirs.borrow_mut();
        let directory = dirs.entry(dir).or_default();
        directory.busy_until = now + BUSY_TIME;
        match name {
            Some(name) => directory.revoked.extend(directory.granted.remove_entry(name)),
            None => directory.revoked.append(&mut directory.granted),
        }
        directory.revoked.retain(|_, grant| now < grant.at + LIFE);
        !directory.revoked.is_empty()
    }

    /// The kernel's `rename` takes what is left of the old name's timeout to the new one.
    pub async fn renamed(&self, dir: Ino, name: &[u8], new_dir: Ino, new_name: Bytes) {
        let moved = self.dirs.borrow_mut().get_mut(&dir).and_then(|directory| {
            directory.granted.remove(name).into_iter().chain(directory.revoked.remove(name)).next()
        });
        if let Some(grant) = moved {
            self.dirs.borrow_mut().entry(new_dir).or_default().granted.insert(new_name.clone(), grant);
            if self.revoke(new_dir, Some(&new_name)) {
                self.forget_attrs(new_dir).await;
            }
        }
    }

    /// Waits until the kernel can no longer use the names of `dir` that are revoked by now.
    pub async fn pass_gate(&self, dir: Ino) {
        let run_out = self.revoked_until(dir);
        if run_out <= self.host.now() {
            return;
        }
        self.host.meters().add("mount_gate_waits", 1);
        if self.host.until(run_out, self.expire_revoked(dir)).await.is_err() {
            self.host.meters().add("mount_gate_timeouts", 1);
        }
    }

    /// Never ends if it fails.
    async fn expire_revoked(&self, dir: Ino) {
        let revoked = self.dirs.borrow().get(&dir).map(|dir| dir.revoked.clone()).unwrap_or_default();
        let is_refreshing = |grant: &&NameGrant| {
            grant.refresher.is_some_and(|thread| self.refreshers.borrow().get(&thread) == Some(&grant.at))
        };
        if let Some(latest) = revoked.values().filter(is_refreshing).map(|grant| grant.at).max() {
            self.host.sleep_until(latest + WAKING_TIME).await;
        }
        if !(self.can_expire_names && self.guard.expire_names(dir, revoked.keys().cloned().collect()).await) {
            std::future::pending::<()>().await;
        }
        if let Some(directory) = self.dirs.borrow_mut().get_mut(&dir) {
            directory.revoked.retain(|name, grant| revoked.get(name).is_none_or(|done| done.at != grant.at));
        }
    }

    fn revoked_until(&self, dir: Ino) -> Instant {
        let dirs = self.dirs.borrow();
        let revoked = dirs.get(&dir).into_iter().flat_map(|directory| directory.revoked.values());
        revoked.map(|grant| grant.at + LIFE).max().unwrap_or_default()
    }

    fn now_if_lasting(&self, keep_until: Option<Instant>) -> Option<Instant> {
        let (until, now) = (keep_until?, self.sweep());
        (now + LIFE <= until).then_some(now)
    }

    /// Returns the time.
    fn sweep(&self) -> Instant {
        let now = self.host.now();
        if now >= self.next_sweep.get() {
            self.next_sweep.set(now + BUSY_TIME);
            self.attrs.borrow_mut().retain(|_, at| now < *at + LIFE);
            self.refreshers.borrow_mut().retain(|_, at| now < *at + LIFE);
            self.dirs.borrow_mut().retain(|_, directory| {
                directory.granted.retain(|_, grant| now < grant.at + LIFE);
                directory.revoked.retain(|_, grant| now < grant.at + LIFE);
                now < directory.busy_until || !directory.granted.is_empty() || !directory.revoked.is_empty()
            });
        }
        now
    }
}
