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
use std::ops::RangeInclusive;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use larkfs_base::{Bytes, Ino, Instant, lease_times};
use larkfs_host::Host;
use larkfs_map::View;
use rustix::io::Errno;

use crate::delivery::Delivery;
use crate::guard::Guard;
use crate::wire::{Device, Reply};

/// What the kernel is told. It is long enough for a busy path to be walked almost for free.
const TIMEOUT: Duration = Duration::from_millis(50);
/// From when a grant is taken in until it has surely run out, by the kernel's coarse clock.
const LIFE: Duration = Duration::from_millis(75);
/// A reply that is written later than this after its grant goes without timeouts.
const REPLY_TIME_MAX: Duration = Duration::from_millis(20);
const LEASE_LEFT_MIN: Duration = lease_times::KERNEL_GRANT_LEFT_MIN;
/// With less than this left, whatever has not run out is taken back.
const LAPSE_WARNING: Duration = lease_times::KERNEL_DROP_LEAD;
/// A directory's names are not granted for this long after one has changed: its gate would keep closing.
const BUSY_TIME: Duration = Duration::from_secs(1);
const SWEEP_PERIOD: Duration = Duration::from_millis(100);
/// After this long without a sweep, the guard takes all attributes back.
const SILENCE_MAX: Duration = Duration::from_millis(300);
const _: () = assert!(SILENCE_MAX.as_millis() * 2 <= LEASE_LEFT_MIN.as_millis());
const RETRY_PAUSE: Duration = Duration::from_millis(1);

/// The last reply that granted each thing to each thread.
type Granted<K> = BTreeMap<(K, u32), Rc<Delivery>>;

fn to_any_thread<K: Clone>(key: K) -> RangeInclusive<(K, u32)> {
    (key.clone(), 0)..=(key, u32::MAX)
}

fn runs_out(delivery: &Delivery) -> Instant {
    delivery.taken_by().map_or(Instant(u64::MAX), |taken| taken + LIFE)
}

/// Leaves what has been granted again since `done` was copied.
fn remove_done<K: Ord>(granted: &mut Granted<K>, done: Granted<K>) {
    for (key, delivery) in done {
        if granted.get(&key).is_some_and(|latest| Rc::ptr_eq(latest, &delivery)) {
            granted.remove(&key);
        }
    }
}

#[derive(Default)]
struct Directory {
    granted: Granted<Bytes>,
    /// The gate is closed while any is live.
    revoked: Granted<Bytes>,
    busy_until: Instant,
}

/// A place for a timeout: a field of the record that is pushed next onto a thread's reply.
pub(crate) struct Slot<'a> {
    pub thread: u32,
    pub reply: &'a mut Reply,
    pub field: usize,
}

pub(crate) struct Grants {
    host: Host,
    view: View,
    device: Arc<Device>,
    guard: Rc<Guard>,
    /// Before Linux 6.2 a name can only be removed, which breaks `getcwd` below it. It runs out instead.
    can_expire_names: bool,
    attrs: RefCell<Granted<Ino>>,
    /// When the timeouts of attributes that have been expired run out. The kernel does not stop them.
    revoked_attrs: RefCell<BTreeMap<Ino, Instant>>,
    dirs: RefCell<BTreeMap<Ino, Directory>>,
    /// Those that are not known to have been taken in, by thread.
    deliveries: RefCell<BTreeMap<u32, Rc<Delivery>>>,
    /// By thread, the revoked grants of a name that the thread's last call has unlinked.
    unlinked: RefCell<BTreeMap<u32, (Ino, Granted<Bytes>)>>,
    sweeping: Cell<bool>,
}

impl Grants {
    pub fn new(view: &View, device: Arc<Device>, guard: Rc<Guard>, can_expire_names: bool) -> Rc<Grants> {
        Rc::new(Grants {
            host: view.host().clone(),
            view: view.clone(),
            device,
            guard,
            can_expire_names,
            attrs: RefCell::default(),
            revoked_attrs: RefCell::default(),
            dirs: RefCell::default(),
            deliveries: RefCell::default(),
            unlinked: RefCell::default(),
            sweeping: Cell::new(false),
        })
    }

    /// Grants attributes that the client vouches for until `keep_until`, if that is safe. Returns
    /// the timeout for the slot, in nanoseconds.
    pub fn grant_attrs(self: &Rc<Self>, ino: Ino, keep_until: Option<Instant>, slot: Slot) -> u32 {
        if !self.can_last(keep_until, &slot) || self.is_gate_closed(ino) || !self.guard.oversees_grant(ino) {
            return 0;
        }
        self.attrs.borrow_mut().insert((ino, slot.thread), self.deliver(slot));
        TIMEOUT.subsec_nanos()
    }

    pub fn grant_name(
        self: &Rc<Self>,
        dir: Ino,
        name: &Bytes,
        keep_until: Option<Instant>,
        slot: Slot,
    ) -> u32 {
        let mut dirs = self.dirs.borrow_mut();
        if !self.can_last(keep_until, &slot)
            || dirs.get(&dir).is_some_and(|it| self.host.now() < it.busy_until)
        {
            return 0;
        }
        dirs.entry(dir).or_default().granted.insert((name.clone(), slot.thread), self.deliver(slot));
        TIMEOUT.subsec_nanos()
    }

    /// A caller in another process namespace has no number here, and so cannot be followed.
    fn can_last(&self, keep_until: Option<Instant>, slot: &Slot) -> bool {
        slot.thread != 0 && keep_until >= Some(self.host.now() + LEASE_LEFT_MIN)
    }

    fn deliver(self: &Rc<Self>, Slot { thread, reply, field }: Slot) -> Rc<Delivery> {
        reply.mark_timeout(field, self.host.now() + REPLY_TIME_MAX);
        self.follow(thread, reply)
    }

    /// Finds out when the thread has taken the reply in.
    pub fn follow(self: &Rc<Self>, thread: u32, reply: &mut Reply) -> Rc<Delivery> {
        self.start_sweeping();
        let mut deliveries = self.deliveries.borrow_mut();
        deliveries.entry(thread).or_insert_with(|| Rc::new(Delivery::new(thread, reply))).clone()
    }

    /// The thread has begun another call, so it is done with the reply to its last.
    pub fn heard_from(&self, thread: u32) {
        if let Some(delivery) = self.deliveries.borrow_mut().remove(&thread) {
            delivery.note_taken(self.host.now());
        }
        if let Some((dir, done)) = self.unlinked.borrow_mut().remove(&thread)
            && let Some(directory) = self.dirs.borrow_mut().get_mut(&dir)
        {
            remove_done(&mut directory.revoked, done);
        }
    }

    /// The kernel drops a name by itself when it takes in the answer to the name's `unlink`. So once the thread has gone
    /// on, that name need not keep the gate closed.
    pub fn note_unlinked(&self, thread: u32, dir: Ino, name: &Bytes) {
        let dirs = self.dirs.borrow();
        let of_name = dirs.get(&dir).into_iter().flat_map(|it| it.revoked.range(to_any_thread(name.clone())));
        let taken = of_name.filter(|(_, delivery)| delivery.taken_by().is_some());
        let done: Granted<Bytes> = taken.map(|(key, delivery)| (key.clone(), delivery.clone())).collect();
        if thread != 0 && !done.is_empty() {
            self.unlinked.borrow_mut().insert(thread, (dir, done));
        }
    }

    /// Whether the attributes that the kernel has are known to be the present ones.
    pub fn has_attrs(&self, ino: Ino) -> bool {
        self.attrs.borrow().range(to_any_thread(ino)).any(|(_, delivery)| delivery.taken_by().is_some())
    }

    /// Before an ACL is given to the kernel, which has no timeout for one. It may keep it only if a
    /// recall will follow; expiring the attributes makes it use the answer just once.
    pub fn limit_acl(&self, ino: Ino) {
        if self.attrs.borrow().range(to_any_thread(ino)).next().is_none() {
            let _none_to_keep = self.device.expire_attrs(ino);
        }
    }

    /// Tells the kernel even if the attributes have run out, for the sake of their ACL.
    pub async fn forget_attrs(&self, ino: Ino) {
        let copy = |(key, delivery): (&(Ino, u32), &Rc<Delivery>)| (*key, delivery.clone());
        let granted: Granted<Ino> = self.attrs.borrow().range(to_any_thread(ino)).map(copy).collect();
        // Once the kernel has the inode, this also voids replies about it that are on their way. If
        // it has none, such a reply may be about to make it.
        let mut are_taken = granted.is_empty();
        while self.device.expire_attrs(ino) == Err(Errno::NOENT) && !are_taken {
            are_taken = granted.values().all(|delivery| delivery.is_taken());
            if !are_taken {
                self.host.sleep(RETRY_PAUSE).await;
            }
        }
        if let Some(last) = granted.values().map(|delivery| runs_out(delivery)).max() {
            let mut revoked = self.revoked_attrs.borrow_mut();
            let until = revoked.entry(ino).or_default();
            *until = last.min(self.host.now() + LIFE).max(*until);
        }
        remove_done(&mut self.attrs.borrow_mut(), granted);
    }

    /// What is left of a timeout on attributes that have been forgotten.
    pub fn revoked_timeout(&self, ino: Ino) -> Option<Duration> {
        let now = self.host.now();
        self.revoked_attrs.borrow().get(&ino).filter(|&&until| now < until).map(|&until| until - now)
    }

    /// Revokes one name or all. If this returns true, forgetting `dir`'s attributes closes its gate.
    pub fn revoke(self: &Rc<Self>, dir: Ino, name: Option<&Bytes>) -> bool {
        self.start_sweeping();
        let mut dirs = self.dirs.borrow_mut();
        let directory = dirs.entry(dir).or_default();
        directory.busy_until = self.host.now() + BUSY_TIME;
        let Directory { granted, revoked, .. } = directory;
        match name {
            Some(name) => revoked.extend(granted.extract_if(to_any_thread(name.clone()), |_, _| true)),
            None => revoked.append(granted),
        }
        drop(dirs);
        self.is_gate_closed(dir)
    }

    /// Whether the kernel may use a name without asking.
    pub fn has_name(&self, dir: Ino, name: &Bytes) -> bool {
        let now = self.host.now();
        self.dirs.borrow().get(&dir).is_some_and(|Directory { granted, revoked, .. }| {
            let mut all = [granted, revoked].into_iter().flat_map(|it| it.range(to_any_thread(name.clone())));
            all.any(|(_, delivery)| !delivery.is_taken() || now < runs_out(delivery))
        })
    }

    /// The kernel's `rename` takes what is left of the old name's timeout to the new one.
    pub async fn renamed(self: &Rc<Self>, dir: Ino, name: &Bytes, new_dir: Ino, new_name: &Bytes) {
        let mut moved = Vec::new();
        if let Some(Directory { granted, revoked, .. }) = self.dirs.borrow_mut().get_mut(&dir) {
            for names in [revoked, granted] {
                let of_name = names.extract_if(to_any_thread(name.clone()), |_, _| true);
                moved.extend(of_name.map(|((_, thread), delivery)| ((new_name.clone(), thread), delivery)));
            }
        }
        if moved.is_empty() {
            return;
        }
        for (key, delivery) in moved {
            let mut dirs = self.dirs.borrow_mut();
            let kept = dirs.entry(new_dir).or_default().granted.entry(key).or_insert(delivery.clone());
            if runs_out(kept) < runs_out(&delivery) {
                *kept = delivery;
            }
        }
        if self.revoke(new_dir, Some(new_name)) {
            self.forget_attrs(new_dir).await;
        }
    }

    /// Waits until the kernel can no longer use the names of `dir` that are revoked by now.
    pub async fn pass_gate(self: &Rc<Self>, dir: Ino) {
        // A node that has been stopped may get here before its next sweep.
        if self.is_lapsing() && self.dirs.borrow().get(&dir).is_some_and(|it| !it.granted.is_empty()) {
            self.revoke(dir, None);
        }
        if !self.is_gate_closed(dir) {
            return;
        }
        self.host.meters().add("mount_gate_waits", 1);
        let revoked = self.dirs.borrow().get(&dir).map(|dir| dir.revoked.clone()).unwrap_or_default();
        // Refreshing a name takes no lock, so it would undo an expiry that overtook it.
        while revoked.values().filter(|delivery| !delivery.is_taken()).count() > 0 {
            self.host.sleep(RETRY_PAUSE).await;
        }
        let run_out = revoked.values().map(|delivery| runs_out(delivery)).max().unwrap_or_default();
        if self.host.until(run_out, self.expire_names(dir, &revoked)).await.is_err() {
            self.host.meters().add("mount_gate_timeouts", 1);
        }
        if let Some(directory) = self.dirs.borrow_mut().get_mut(&dir) {
            remove_done(&mut directory.revoked, revoked);
        }
    }

    /// Never ends if it fails.
    async fn expire_names(&self, dir: Ino, names: &Granted<Bytes>) {
        let mut names: Vec<Bytes> = names.keys().map(|(name, _)| name.clone()).collect();
        names.dedup();
        if !(self.can_expire_names && self.guard.expire_names(dir, names).await) {
            std::future::pending().await
        }
    }

    fn is_gate_closed(&self, dir: Ino) -> bool {
        let (dirs, now) = (self.dirs.borrow(), self.host.now());
        dirs.get(&dir)
            .is_some_and(|directory| directory.revoked.values().any(|delivery| now < runs_out(delivery)))
    }

    fn start_sweeping(self: &Rc<Self>) {
        if !self.sweeping.replace(true) {
            self.reassure_guard();
            let grants = self.clone();
            self.host.spawn(async move {
                while grants.sweeping.get() {
                    grants.host.sleep(SWEEP_PERIOD).await;
                    grants.take_back_before_lapse();
                    grants.sweeping.set(grants.sweep());
                    grants.reassure_guard();
                }
            });
        }
    }

    /// Shows the guard that the node is running.
    fn reassure_guard(&self) {
        let Some(watchdog) = &self.guard.watchdog else { return };
        watchdog.put_off(if self.sweeping.get() { SILENCE_MAX } else { Duration::ZERO });
    }

    /// Forgets what has run out, and says whether anything is left.
    fn sweep(&self) -> bool {
        self.deliveries.borrow_mut().retain(|_, delivery| !delivery.is_taken());
        let (mut attrs, mut dirs, now) = (self.attrs.borrow_mut(), self.dirs.borrow_mut(), self.host.now());
        attrs.retain(|_, delivery| now < runs_out(delivery));
        if let Some(watchdog) = &self.guard.watchdog {
            watchdog.retain(|ino| attrs.range(to_any_thread(ino)).next().is_some());
        }
        dirs.retain(|_, directory| {
            directory.granted.retain(|_, delivery| now < runs_out(delivery));
            directory.revoked.retain(|_, delivery| now < runs_out(delivery));
            now < directory.busy_until || !directory.granted.is_empty() || !directory.revoked.is_empty()
        });
        self.unlinked
            .borrow_mut()
            .retain(|_, (_, done)| done.values().any(|delivery| now < runs_out(delivery)));
        let mut revoked_attrs = self.revoked_attrs.borrow_mut();
        revoked_attrs.retain(|_, until| now < *until);
        !attrs.is_empty()
            || !revoked_attrs.is_empty()
            || !dirs.is_empty()
            || !self.deliveries.borrow().is_empty()
    }

    fn is_lapsing(&self) -> bool {
        self.view.lease().is_none_or(|lease| self.host.now() + LAPSE_WARNING >= lease.valid_until)
    }

    /// No recall will reach a node that is cut off, and a caller may wait for a core past the lease.
    fn take_back_before_lapse(self: &Rc<Self>) {
        if !self.is_lapsing() {
            return;
        }
        let with_names = |(&dir, it): (&Ino, &Directory)| (!it.granted.is_empty()).then_some(dir);
        let dirs: Vec<Ino> = self.dirs.borrow().iter().filter_map(with_names).collect();
        for dir in dirs {
            self.revoke(dir, None);
        }
        for &(ino, _) in self.attrs.borrow().keys() {
            let grants = self.clone();
            self.host.spawn(async move {
                let _next_sweep_tries_again =
                    grants.host.timeout(SWEEP_PERIOD, grants.forget_attrs(ino)).await;
            });
        }
    }
}
