//! Looking at the files of a directory that other machines keep changing, with no tokens.
//!
//! Its manager says so in the answer to a listing. The node is then *browsing* it, and finds its names and attributes by
//! [glances](Query::Glance). The first is for one name. If the program has only looked at that, the next is for the rest of the
//! listing, and comes with a lull in which it stays true.
//!
//! A lull holds writers up. So a program that gains little by them, or that opens or changes what it finds, gets tokens on
//! the files instead. It never gets those that every writer would have to recall.
//! All of that is only a policy: what is safe rests on [`Glance::is_true`] alone.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;
use std::time::Duration;

use larkfs_base::{Ino, Instant, LeaseId};
use larkfs_meta::{Answer, Attr, Entry, Fact, Found, InodeView, Kind, LULL_MAX, Name, Query, Term};

use super::Metadata;
use crate::session::Session;

/// Browsing ends when no further name has been found for this long.
const IDLE_MAX: Duration = Duration::from_secs(5);
const DIRECTORIES_MAX: usize = 32;
/// A lull for fewer names is not worth the writers' wait.
const NAMES_PER_LULL_MIN: usize = 8;
/// After so many lulls in a row have been wasted, the node takes tokens.
const SETBACKS_MAX: u32 = 6;
/// A file that is used, or a name that is out of order, counts for more than a moment's slowness.
const SETBACKS_PER_MISFIT: u32 = 3;
/// It keeps to them for this long.
const TOKENS_TIME: Duration = Duration::from_secs(5);
/// About one page.
const NAMES_PLANNED_MAX: usize = 1024;
const PAGES_WITH_TOKENS_MAX: usize = 32;
/// The kernel asks for a file's attributes just after its name, and several threads may be at that.
const LATEST_FOUND_MAX: usize = 16;
/// `ls -l` makes a `stat`, and asks for attributes.
const WALKS_PER_NAME_MAX: usize = 4;
const FIRST_TIME_PER_NAME: Duration = Duration::from_micros(200);
const TIME_PER_NAME_MIN: Duration = Duration::from_micros(10);
/// The manager's clock may run faster by one part in so many.
const DRIFT_DIVISOR: u32 = 64;

/// The directories that this node is browsing.
#[derive(Default)]
pub(super) struct Browsing {
    directories: RefCell<BTreeMap<Ino, Visit>>,
    /// How fast programs here have lately gone through a glance.
    time_per_name: Cell<Option<Duration>>,
    /// How much of its lull a glance has lately spent on the way.
    transit_time: Cell<Duration>,
}

/// One directory's listing, and the looks that follow it.
#[derive(Default)]
struct Visit {
    ends: Instant,
    pages: usize,
    names_listed: usize,
    progress: Progress,
    /// The latest last.
    found: VecDeque<(Name, Ino)>,
    /// The last file that was found has been opened or changed.
    is_using: bool,
    is_asking: bool,
    setbacks: u32,
    takes_tokens_until: Instant,
    glance: Option<Glance>,
}

/// How far a program has come through a listing.
#[derive(Default, Clone, Copy)]
struct Progress {
    lookups: usize,
    /// Uses of the directory's own attributes. Nothing else shows of a name that the kernel has kept from earlier.
    walks: usize,
}

impl Progress {
    fn names(self) -> usize {
        self.lookups.max(self.walks / WALKS_PER_NAME_MAX)
    }
}

/// A run of a directory's names, with the inodes of the directory and of most of its files.
struct Glance {
    asked_under: (Option<LeaseId>, Term),
    true_until: Instant,
    from: Option<Name>,
    entries: Vec<(Name, Entry)>,
    is_last: bool,
    inodes: BTreeMap<Ino, Rc<InodeView>>,
    came: Instant,
    last_use: Instant,
    progress: Progress,
}

/// What a name leads to, with the attributes of that if they are known.
type Finding = (Option<Entry>, Option<Attr>);

impl Glance {
    /// A new manager knows of no lull. But it changes nothing until this node has heard of it, or has lost its lease.
    fn is_true(&self, session: &Session, dir: Ino) -> bool {
        let lease = session.view().valid_lease().map(|it| it.id);
        (session.host().now() < self.true_until || larkfs_base::planted("glances-outlast-their-lulls"))
            && lease.is_some()
            && (lease, session.term_of(dir.shard())) == self.asked_under
    }

    fn find(&self, name: &Name) -> Option<Finding> {
        match self.entries.binary_search_by(|(listed, _)| listed.cmp(name)).map(|index| self.entries[index].1)
        {
            Ok(entry) => Some((Some(entry), self.inodes.get(&entry.ino).map(|view| view.attr))),
            Err(index) => {
                let is_within =
                    self.from.as_ref() <= Some(name) && (self.is_last || index < self.entries.len());
                is_within.then_some((None, None))
            }
        }
    }
}

impl Visit {
    fn takes_glances(&self, now: Instant) -> bool {
        (self.takes_tokens_until..self.ends).contains(&now)
    }

    fn names_left(&self) -> usize {
        self.names_listed.saturating_sub(self.progress.names())
    }

    fn wants_lull(&self) -> bool {
        let has_begun = self.progress.lookups > 0 || self.progress.walks > 1;
        has_begun && !self.is_using && !self.is_asking && self.names_left() >= NAMES_PER_LULL_MIN
    }

    fn has_found(&self, ino: Ino) -> bool {
        self.found.iter().any(|&(_, found)| found == ino)
    }

    fn note_found(&mut self, name: &Name, ino: Ino, now: Instant) {
        if !self.has_found(ino) {
            self.found.push_back((name.clone(), ino));
            self.found.drain(..self.found.len().saturating_sub(LATEST_FOUND_MAX));
            self.is_using = false;
            self.advance(|progress| progress.lookups += 1, now);
        }
    }

    fn advance(&mut self, step: impl Fn(&mut Progress), now: Instant) {
        step(&mut self.progress);
        // A program that goes on long after its listing is used up is not browsing.
        self.ends =
            if self.progress.names() > self.names_listed + LATEST_FOUND_MAX { now } else { now + IDLE_MAX };
        if let Some(glance) = self.glance.as_mut().filter(|it| now < it.true_until) {
            step(&mut glance.progress);
            glance.last_use = now;
        }
    }
}

impl Browsing {
    fn with<T>(&self, dir: Ino, look: impl FnOnce(&mut Visit) -> T) -> Option<T> {
        self.directories.borrow_mut().get_mut(&dir).map(look)
    }

    pub fn takes_glances(&self, dir: Ino, now: Instant) -> bool {
        self.with(dir, |visit| visit.takes_glances(now)) == Some(true)
    }

    pub fn has_taken_tokens(&self, dir: Ino, now: Instant) -> bool {
        self.with(dir, |visit| now < visit.takes_tokens_until) == Some(true)
    }

    /// Whether it is a directory that is being browsed, or has just been found in one.
    pub fn concerns(&self, ino: Ino, now: Instant) -> bool {
        let directories = self.directories.borrow();
        directories.iter().any(|(&dir, visit)| {
            dir == ino && now < visit.ends || visit.takes_glances(now) && visit.has_found(ino)
        })
    }

    /// A page of a listing has come with no tokens.
    pub fn note_page(&self, dir: Ino, names: usize, is_first: bool, now: Instant) {
        if is_first {
            self.retire_glance(dir, now);
        }
        let mut directories = self.directories.borrow_mut();
        directories.retain(|_, visit| now < visit.ends);
        if directories.len() >= DIRECTORIES_MAX && !directories.contains_key(&dir) {
            directories.pop_first();
        }
        let visit = directories.entry(dir).or_default();
        if is_first {
            *visit = Visit {
                is_asking: visit.is_asking,
                takes_tokens_until: visit.takes_tokens_until,
                ..Visit::default()
            };
        }
        (visit.ends, visit.pages) = (now + IDLE_MAX, visit.pages + 1);
        visit.names_listed += names;
    }

    /// Its listing has come with tokens, since it has become quiet.
    pub fn end(&self, dir: Ino) {
        self.directories.borrow_mut().remove(&dir);
    }

    /// A program is opening or changing the file that `is_it` picks.
    pub fn note_use(&self, is_it: impl Fn(Ino, &Name, Ino) -> bool) {
        for (&dir, visit) in self.directories.borrow_mut().iter_mut() {
            if !visit.is_using && visit.found.back().is_some_and(|(name, ino)| is_it(dir, name, *ino)) {
                (visit.is_using, visit.setbacks) = (true, visit.setbacks + SETBACKS_PER_MISFIT);
            }
        }
    }

    /// The directory's exact attributes are wanted, for a walk or a `stat`.
    pub fn note_walk(&self, dir: Ino, now: Instant) {
        self.with(dir, |visit| {
            if now < visit.ends {
                visit.advance(|progress| progress.walks += 1, now)
            }
        });
    }

    /// The inode at this instant, without its extents.
    pub fn inode(&self, session: &Session, ino: Ino) -> Option<Rc<InodeView>> {
        let directories = self.directories.borrow();
        let mut glances = directories.iter().filter_map(|(&dir, visit)| Some((dir, visit.glance.as_ref()?)));
        glances.find_map(|(dir, it)| it.inodes.get(&ino).filter(|_| it.is_true(session, dir)).cloned())
    }

    fn find(&self, session: &Session, dir: Ino, name: &Name) -> Option<Finding> {
        let directories = self.directories.borrow();
        directories.get(&dir)?.glance.as_ref().filter(|it| it.is_true(session, dir))?.find(name)
    }

    /// Learns from a glance that has ended, or lacks a name.
    fn retire_glance(&self, dir: Ino, now: Instant) {
        self.with(dir, |visit| {
            let Some(Glance { came, last_use, progress, true_until, .. }) = visit.glance.take() else {
                return;
            };
            if progress.names() < NAMES_PER_LULL_MIN {
                return visit.setbacks += if now < true_until { SETBACKS_PER_MISFIT } else { 1 };
            }
            let latest = (last_use - came) / progress.names() as u32;
            self.time_per_name.update(|earlier| Some((earlier.unwrap_or(latest) + latest) / 2));
            visit.setbacks = 0;
        });
    }

    /// For the rest of the listing, from the name that is `wanted` or else the last that was found.
    fn plan_lull(&self, visit: &Visit, wanted: Option<&Name>) -> Plan {
        let per_name = self.time_per_name.get().unwrap_or(FIRST_TIME_PER_NAME).max(TIME_PER_NAME_MIN);
        // A page that is larger than its lull can use only takes longer to come, and so leaves less of the lull.
        let usable =
            LULL_MAX.saturating_sub(self.transit_time.get()) / (1 << visit.setbacks.min(SETBACKS_MAX));
        let names = ((usable.as_nanos() / per_name.as_nanos()) as usize).max(2 * NAMES_PER_LULL_MIN);
        let lull =
            (self.transit_time.get() + per_name * visit.names_left().min(NAMES_PLANNED_MAX) as u32) * 3 / 2;
        let names = names.min(visit.names_left()) as u32;
        let found = || visit.found.iter().map(|(name, _)| name).chain(wanted);
        match found().next_back().filter(|_| visit.pages > 1 || found().is_sorted()) {
            Some(from) => (Some(from.clone()), names * 5 / 4 + NAMES_PER_LULL_MIN as u32, lull),
            None => (None, u32::MAX, lull),
        }
    }
}

/// Where a glance begins, the most names that it needs, and its lull.
type Plan = (Option<Name>, u32, Duration);

impl Metadata {
    /// `None` if the name is to be looked up as usual.
    pub(super) async fn find_by_glance(&self, dir: Ino, name: &Name) -> Option<Finding> {
        let finding = match self.browsing.find(&self.session, dir, name) {
            Some(finding) => finding,
            None => {
                self.review_visit(dir).await?;
                let plan = self.browsing.with(dir, |visit| {
                    match visit.wants_lull() && !visit.found.iter().any(|(found, _)| found == name) {
                        true => self.browsing.plan_lull(visit, Some(name)),
                        false => (Some(name.clone()), 1, Duration::ZERO),
                    }
                });
                self.glance(dir, plan?, |glance| glance.find(name)).await?
            }
        };
        match finding.0 {
            // Every path below a directory needs the token of its name.
            Some(Entry { kind: Kind::Directory, .. }) => return None,
            Some(Entry { ino, .. }) => {
                self.browsing.with(dir, |visit| visit.note_found(name, ino, self.session.host().now()));
            }
            None => {}
        }
        Some(finding)
    }

    /// For a directory whose exact attributes no glance has. `None` if they are to be asked for as usual.
    pub(super) async fn times_by_glance(&self, dir: Ino) -> Option<Attr> {
        self.review_visit(dir).await?;
        let plan =
            self.browsing.with(dir, |it| it.wants_lull().then(|| self.browsing.plan_lull(it, None)))??;
        self.glance(dir, plan, |glance| Some(glance.inodes.get(&dir)?.attr)).await
    }

    /// When the last glance has failed to answer. `None` if browsing has been given up.
    async fn review_visit(&self, dir: Ino) -> Option<()> {
        self.browsing.retire_glance(dir, self.session.host().now());
        if self.browsing.with(dir, |visit| visit.setbacks < SETBACKS_MAX)? {
            return Some(());
        }
        self.take_tokens(dir).await;
        None
    }

    /// `look` is for a call that began before the question, and so needs no lull.
    async fn glance<T>(&self, dir: Ino, plan: Plan, look: impl FnOnce(&Glance) -> Option<T>) -> Option<T> {
        let (browsing, host, (from, names_max, lull)) = (&self.browsing, self.session.host(), plan);
        let note_asking = |is| _ = browsing.with(dir, |visit| visit.is_asking = is);
        let _asking = (!lull.is_zero()).then(|| {
            note_asking(true);
            scopeguard::guard(false, note_asking)
        });
        let asked = host.now();
        let Answer { outcome, facts, serial, .. } =
            self.session.ask(Query::Glance { dir, from: from.clone(), names_max, lull }).await;
        let Ok(Found::Glance { entries, last: is_last, waited, lull: granted }) = outcome else {
            return None;
        };
        let came = host.now();
        host.meters().add("client_names_glanced", entries.len() as u64);
        let transit_time = (came - asked).saturating_sub(waited).min(LULL_MAX);
        browsing.transit_time.update(|earlier| transit_time.max((earlier * 3 + transit_time) / 4));
        let lasts = if granted.is_zero() { granted } else { waited + granted };
        let inodes = facts.into_iter().filter_map(|fact| match fact {
            Fact::Inode(view) => Some((view.attr.ino, Rc::new(view))),
            Fact::Name { .. } => None,
        });
        let glance = Glance {
            asked_under: (self.session.lease(), serial.term),
            true_until: asked + (lasts - lasts / DRIFT_DIVISOR),
            from,
            entries,
            is_last,
            inodes: inodes.collect(),
            came,
            last_use: came,
            progress: Progress::default(),
        };
        let seen = look(&glance);
        if !lull.is_zero() {
            browsing.with(dir, |visit| visit.glance = Some(glance));
        }
        seen
    }

    /// Fetches again the pages that have been listed, with their files.
    async fn take_tokens(&self, dir: Ino) {
        let until = self.session.host().now() + TOKENS_TIME;
        self.session.host().meters().add("client_glances_given_up", 1);
        let pages = self.browsing.with(dir, |visit| {
            (visit.takes_tokens_until, visit.ends, visit.setbacks) = (until, visit.ends.max(until), 0);
            if visit.names_left() < NAMES_PER_LULL_MIN { 0 } else { visit.pages.min(PAGES_WITH_TOKENS_MAX) }
        });
        let mut after = None;
        for _ in 0..pages.unwrap_or(0) {
            match self.session.ask(Query::Browse { dir, after, wants_files: true }).await.outcome {
                Ok(
                    Found::Page { mut entries, last: false } | Found::Glance { mut entries, last: false, .. },
                ) => after = entries.pop().map(|(name, _)| name),
                _ => return,
            }
        }
    }
}
