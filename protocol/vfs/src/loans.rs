//! Names that have a timeout in the kernel.
//!
//! A program could take such an answer in at any later time, and no notice voids it. So programs never get one. An errand
//! looks a popular name up again, and only its answer has a timeout: a **loan**. A loan may outlast the lease, since it is
//! reached only through its directory's gate. That stays shut from the loss of a name's token until the loan is revoked.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::rc::Rc;
use std::time::Duration;

use larkfs_base::Instant;
use larkfs_host::{Signal, Work};

use crate::errands::Errand;
use crate::ids::{ErrandId, Vnode};
use crate::notes::Noted;
use crate::pages::STUCK_AFTER;
use crate::vfs::Vfs;
use crate::vnodes::{Known, Place, Role};

const LOAN: Duration = Duration::from_secs(60);
/// A loan costs about as much as this many lookups.
const SIGHTINGS_BEFORE_LOAN: u8 = 2;
/// A program's own answer ends a loan if it is taken in later, and programs look at a name several times in a row.
const LENDING_DELAY: Duration = Duration::from_millis(10);
const LOANS_MAX: usize = 65_536;
const WAITING_MAX: usize = 8192;
const PATH_NAMES_MAX: usize = 128;

#[derive(Default)]
pub(crate) struct Loans {
    lent: RefCell<BTreeMap<Place, (Vnode, Instant)>>,
    /// The first is being lent, or will be at its time.
    waiting: RefCell<VecDeque<(Vnode, Instant)>>,
    /// The errands that have been given a timeout, and may not have taken it in. One vnode can have several.
    in_transit: RefCell<BTreeSet<(Vnode, ErrandId)>>,
    /// How many loans are being revoked in each directory.
    revoking: RefCell<BTreeMap<Vnode, usize>>,
    /// Whether those of an earlier process are, in whichever directories.
    is_revoking_inherited: Cell<bool>,
    /// The names that earlier processes have lent, for as long as the kernel has their files.
    inherited: RefCell<BTreeMap<Vnode, (Place, Noted)>>,
    changed: Signal,
}

impl Loans {
    pub fn is_revoking_in(&self, dir: Vnode) -> bool {
        self.revoking.borrow().contains_key(&dir) || self.is_revoking_inherited.get()
    }

    pub async fn revoked_in(&self, dir: Vnode) {
        self.changed.wait_until(|| !self.is_revoking_in(dir)).await
    }

    fn carriers_of(&self, vnode: Vnode) -> Vec<ErrandId> {
        let all = self.in_transit.borrow();
        all.range((vnode, ErrandId(0))..=(vnode, ErrandId(u64::MAX))).map(|&(_, errand)| errand).collect()
    }

    pub fn inherited(&self, file: Vnode) -> Option<Place> {
        self.inherited.borrow().get(&file).map(|(place, _)| place.clone())
    }

    pub fn is_lent(&self, place: &Place) -> bool {
        self.lent.borrow().contains_key(place) || self.is_revoking_in(place.dir)
    }
}

fn only_place(known: &Known) -> Option<&Place> {
    known.place().filter(|_| known.role == Role::Current && !known.has_other_names)
}

impl Vfs {
    /// A program has looked the vnode up, or opened it.
    pub(crate) fn note_sighting(&self, vnode: Vnode) {
        let is_due = |known: &mut Known| {
            known.sightings = known.sightings.wrapping_add(1);
            known.sightings == SIGHTINGS_BEFORE_LOAN && only_place(known).is_some()
        };
        let mut waiting = self.loans.waiting.borrow_mut();
        if waiting.len() < WAITING_MAX && self.gates.may_open() && self.vnodes.with(vnode, is_due) {
            waiting.push_back((vnode, self.host.now() + LENDING_DELAY));
            if waiting.len() == 1 {
                self.host.spawn(self.shared().lend_in_turn());
            }
        }
    }

    async fn lend_in_turn(self: Rc<Self>) {
        let first = || self.loans.waiting.borrow().front().copied();
        while let Some((vnode, due)) = first() {
            self.host.sleep_until(due).await;
            let _goes_on_by_itself =
                self.host.timeout(STUCK_AFTER, self.detach(self.clone().lend(vnode))).await;
            self.loans.waiting.borrow_mut().pop_front();
        }
    }

    /// The walk begins at the root, because opening a directory by handle would end the loan of its own name.
    async fn lend(self: Rc<Self>, vnode: Vnode) {
        let (mut path, mut from) = (Vec::new(), vnode);
        while path.len() < PATH_NAMES_MAX
            && let Some(Place { dir, name }) = self.vnodes.get(from, |known| known.place().cloned()).flatten()
        {
            path.insert(0, name);
            from = dir;
        }
        let (errand, _given_up) = self.errands.begin(Errand::Lend(vnode));
        if from == Vnode::ROOT {
            self.kernel.walk(errand, from, &path).await;
        }
        self.vnodes.get(vnode, |known| known.sightings = 0);
        let was_given_timeout = self.loans.in_transit.borrow_mut().remove(&(vnode, errand));
        self.loans.changed.notify();
        let is_lent =
            |known: &mut Known| known.place().is_some_and(|it| self.loans.lent.borrow().contains_key(it));
        if was_given_timeout && self.vnodes.get(vnode, is_lent) != Some(true) {
            self.kernel.expire_names(vec![vnode]).await;
        }
    }

    /// The timeout for the answer to [`Errand::Lend`], which has found the vnode at this place.
    pub(crate) fn grant_loan(&self, errand: ErrandId, place: &Place, vnode: Vnode) -> Duration {
        let may_lend = self.client.cached_entry(place.dir.ino(), &place.name) == Some(vnode.ino())
            && self.vnodes.with(vnode, |known| only_place(known) == Some(place))
            && place.dir.alias() == 0
            && !self.loans.is_revoking_in(place.dir)
            && self.loans.lent.borrow().len() < LOANS_MAX
            && self.lapses.note_named(vnode, true);
        if !may_lend {
            return Duration::ZERO;
        }
        self.vnodes.with(vnode, |known| known.was_lent = true);
        if !self.is_directory(vnode) {
            self.lapses.note_lent(vnode, Some(place));
        }
        self.loans.lent.borrow_mut().insert(place.clone(), (vnode, self.host.now() + LOAN));
        self.loans.in_transit.borrow_mut().insert((vnode, errand));
        LOAN
    }

    pub(crate) fn revoke_loan(&self, place: &Place) {
        let loan = self.loans.lent.borrow_mut().remove_entry(place);
        self.revoke(loan);
    }

    /// All but those whose names still have tokens of their own.
    pub(crate) fn revoke_loans_in(&self, dirs: RangeInclusive<Vnode>) {
        let mut lent = self.loans.lent.borrow_mut();
        let loans = lent.range(Place::first_in(&dirs)..).take_while(|(place, _)| dirs.contains(&place.dir));
        let is_false = |&(place, (vnode, _)): &(&Place, &(Vnode, Instant))| {
            self.host.charge(Work::RecordsRead(1));
            !self.client.has_name(place.dir.ino(), &place.name, vnode.ino())
                && !larkfs_base::planted("loans-outlive-their-listing")
        };
        let places = Vec::from_iter(loans.filter(is_false).map(|(place, _)| place.clone()));
        self.revoke(places.iter().filter_map(|place| lent.remove_entry(place)));
    }

    /// A loan begins when its errand gets to run, so it is not left to end by itself.
    pub(crate) fn revoke_old_loans(&self) {
        let now = self.host.now();
        self.revoke(self.loans.lent.borrow_mut().extract_if(.., |_, (_, until)| *until <= now));
    }

    pub(crate) fn inherit_loan(&self, file: Vnode, place: Place, noted: Noted) {
        self.loans.inherited.borrow_mut().insert(file, (place, noted));
        self.drop_loan_if_forgotten(file);
    }

    pub(crate) fn drop_loan_if_forgotten(&self, file: Vnode) {
        let mut inherited = self.loans.inherited.borrow_mut();
        if inherited.contains_key(&file) && !self.kernel.expire(file) {
            inherited.remove(&file);
        }
    }

    pub(crate) fn revoke_inherited_loans(&self, vnodes: Vec<Vnode>) {
        self.loans.is_revoking_inherited.set(true);
        let vfs = self.shared();
        self.host.spawn(async move {
            vfs.kernel.expire_names(vnodes).await;
            vfs.loans.is_revoking_inherited.set(false);
            vfs.loans.changed.notify();
        });
    }

    fn revoke(&self, loans: impl IntoIterator<Item = (Place, (Vnode, Instant))>) {
        let (dirs, vnodes): (Vec<_>, Vec<_>) =
            loans.into_iter().map(|(place, (vnode, _))| (place.dir, vnode)).unzip();
        if dirs.is_empty() {
            return;
        }
        self.host.charge(Work::Items(dirs.len()));
        for &dir in &dirs {
            self.gates.shut(dir..=dir);
            *self.loans.revoking.borrow_mut().entry(dir).or_default() += 1;
        }
        let vfs = self.shared();
        self.host.spawn(async move {
            let Loans { revoking, changed, .. } = &vfs.loans;
            let carriers = || vnodes.iter().flat_map(|&vnode| vfs.loans.carriers_of(vnode));
            // An errand that has thrown its answer away may wait for the lock of somebody at this gate.
            let are_back = || carriers().next().is_none();
            while vfs.host.timeout(STUCK_AFTER, changed.wait_until(are_back)).await.is_err()
                && !carriers().all(|errand| vfs.kernel.awaits_lock(errand))
            {}
            vfs.kernel.expire_names(vnodes).await;
            let mut revoking = revoking.borrow_mut();
            dirs.into_iter().for_each(|dir| *revoking.entry(dir).or_default() -= 1);
            revoking.retain(|_, count| *count > 0);
            changed.notify();
        });
    }
}
