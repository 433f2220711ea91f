//! Predicting which directories will be wanted, and listing them early. A wrong guess costs only a call.
//!
//! - Where lookups keep needing the manager, the directory is listed whole. That answers the rest of
//!   them, misses on search paths included, and brings its small files along, unless paths only lead through it.
//! - If that was only the first page, and files are being found in a storm, each further miss fetches the next.
//! - While a scene is being loaded from many directories, each is listed as soon as it is found.
//! - Where a tree is being walked, subdirectories are listed before the walk gets to them.

use std::collections::BTreeMap;
use std::time::Duration;

use larkfs_base::{Ino, Instant};
use larkfs_meta::{Attr, Entry, Found, INLINE_BYTES_MAX, Kind, Name, Query, Token};

use super::Metadata;

/// Lookups in one directory that go to its manager before it is listed instead.
const LOOKUPS_BEFORE_LISTING: u32 = 2;
/// After this many directories have had that many lookups, each soon after the last, a scene is being
/// loaded: the first lookup lists. Such a listing counts against the rush, unless lookups follow it.
const RUSH_DIRECTORIES: u32 = 4;
const RUSH_CREDIT_MAX: u32 = 16;
/// A scene that is loaded in no order returns to each directory late. So a rush also begins once files have been found in this
/// many new directories, each within [`STORM_GAP_MAX`] of the last.
const STORM_DIRECTORIES: u32 = 6;
/// Such a listing costs no more than the two questions that it replaces, so one lookup in it is enough.
const SMALL_LISTING_NAMES_MAX: usize = 64;
const RUSH_GAP_MAX: Duration = Duration::from_millis(250);
/// A directory that this node writes to is listed only if it seems to be the only writer. Others'
/// changes would recall the listing, and would have to wait for this node if it died.
const CHANGES_ALONE_BEFORE_LISTING: u32 = 8;
/// For this long after a listing, another would probably be wasted.
const LISTING_PAUSE: Duration = Duration::from_secs(10);
/// A page costs its manager as much as dozens of lookups, so a program that picks a few frames out of thousands gets no
/// further one. A storm is this many misses, each soon after the last.
const STORM_LOOKUPS: u32 = 16;
const STORM_GAP_MAX: Duration = Duration::from_millis(50);
const DIRECTORIES_WATCHED_MAX: usize = 4096;
const FILES_WATCHED_MAX: usize = 8192;
const SUBDIRECTORIES_AHEAD_MAX: usize = 16;

/// What has been seen lately of how each directory is used.
#[derive(Default)]
pub(super) struct Predictor {
    directories: BTreeMap<Ino, Habits>,
    /// By what name each file was reached.
    origins: BTreeMap<Ino, (Ino, Name)>,
    rush: Rush,
    /// Of directories in which the first file has been found.
    new_directories: Streak,
}

/// Events that have come each soon after the last.
#[derive(Default)]
struct Streak {
    count: u32,
    last: Instant,
}

impl Streak {
    fn extend(&mut self, gap_max: Duration, now: Instant) -> u32 {
        self.count = if now - self.last <= gap_max { self.count.saturating_add(1) } else { 1 };
        self.last = now;
        self.count
    }
}

/// A page of a directory that is worth asking for.
pub(super) struct Prediction {
    dir: Ino,
    after: Option<Name>,
    inodes: bool,
    /// The directory's own lookups do not call for it. See [`guesses`](super::guesses).
    is_guess: bool,
}

/// Evidence that a scene is being loaded. See [`RUSH_DIRECTORIES`].
#[derive(Default)]
struct Rush {
    renewed: Instant,
    credit: u32,
}

impl Rush {
    fn add(&mut self, credit: u32, now: Instant) {
        let kept = if now - self.renewed <= RUSH_GAP_MAX { self.credit } else { 0 };
        *self = Rush { renewed: now, credit: RUSH_CREDIT_MAX.min(kept + credit) };
    }

    fn is_on(&self, now: Instant) -> bool {
        now - self.renewed <= RUSH_GAP_MAX && self.credit >= RUSH_DIRECTORIES
    }
}

/// How one directory has been used.
#[derive(Default)]
struct Habits {
    lookups: u32,
    /// How many more lookups would show that listing it in a rush was right.
    lookups_owed: u32,
    /// Its listing in a rush was small, and has yet to be used.
    is_refund_due: bool,
    /// Its names may be known without their inodes, which were guessed wrongly and have been given back.
    lacks_inodes: bool,
    found_files: bool,
    /// Since the last file that was found.
    found_directories: u32,
    no_listing_until: Instant,
    feeds_rush_until: Instant,
    /// The directory's version after this node's last change to it.
    version: u64,
    /// Changes in a row from here, with none from elsewhere between them.
    changes_alone: u32,
    /// Lookups in a row that a partial listing has not answered.
    storm: Streak,
}

impl Habits {
    /// When the shard of a directory above everybody's work moves, all list it at once. Its files would swamp the new manager.
    fn wants_files(&self) -> bool {
        self.found_files && self.found_directories < LOOKUPS_BEFORE_LISTING
    }
}

impl Predictor {
    fn habits(&mut self, dir: Ino) -> &mut Habits {
        if self.directories.len() >= DIRECTORIES_WATCHED_MAX {
            self.directories.clear();
        }
        self.directories.entry(dir).or_default()
    }

    pub fn note_change(&mut self, dir: Ino, names: u64, after: Option<&Attr>, now: Instant) {
        let habits = self.habits(dir);
        let version = after.map_or(0, |attr| attr.version);
        let alone = version.wrapping_sub(std::mem::replace(&mut habits.version, version)) <= names;
        habits.changes_alone = if alone { habits.changes_alone.saturating_add(1) } else { 0 };
        match habits.changes_alone {
            ..CHANGES_ALONE_BEFORE_LISTING => self.pause_listing(dir, now),
            CHANGES_ALONE_BEFORE_LISTING => (habits.no_listing_until, habits.found_files) = (now, false),
            _ => {}
        }
    }

    fn pause_listing(&mut self, dir: Ino, now: Instant) {
        let habits = self.habits(dir);
        (habits.lookups, habits.no_listing_until) = (0, now + LISTING_PAUSE);
    }

    /// The listing to ask for in place of a lookup, if it is time for one.
    fn listing_due(&mut self, dir: Ino, now: Instant) -> Option<Prediction> {
        let rushed = self.rush.is_on(now);
        let habits = self.habits(dir);
        habits.lookups += u32::from(now >= habits.no_listing_until);
        if habits.lookups <= if rushed { 0 } else { LOOKUPS_BEFORE_LISTING } {
            return None;
        }
        let (inodes, is_guess) = (rushed || habits.wants_files(), habits.lookups <= LOOKUPS_BEFORE_LISTING);
        (habits.lacks_inodes, habits.feeds_rush_until) = (false, now + LISTING_PAUSE);
        if rushed {
            habits.lookups_owed = LOOKUPS_BEFORE_LISTING;
            self.rush = Rush { renewed: now, credit: self.rush.credit - 1 };
        } else {
            self.rush.add(1, now);
        }
        self.pause_listing(dir, now);
        Some(Prediction { dir, after: None, inodes, is_guess })
    }

    /// The listing to ask for in place of the inode that a name in `dir` leads to.
    fn listing_due_for(
        &mut self,
        dir: Ino,
        Entry { ino, kind, .. }: Entry,
        now: Instant,
    ) -> Option<Prediction> {
        if kind == Kind::Directory {
            let listing = self.listing_due(ino, now)?;
            // The lookup that it would otherwise have been listed for is still to come.
            self.habits(ino).lookups_owed += 1;
            Some(listing)
        } else {
            self.listing_due(dir, now)
        }
    }

    /// For a lookup that is beyond the listing, which is known up to `after`.
    fn next_page_due(&mut self, dir: Ino, after: Name, now: Instant) -> Option<Prediction> {
        let habits = self.habits(dir);
        let (wants_files, storm) = (habits.wants_files(), &mut habits.storm);
        // Most lookups are hits once most of the listing is there, so the misses of a storm that has begun are far apart.
        let gap_max = if storm.count < STORM_LOOKUPS { STORM_GAP_MAX } else { RUSH_GAP_MAX };
        let is_due = storm.extend(gap_max, now) >= STORM_LOOKUPS && wants_files;
        is_due.then_some(Prediction { dir, after: Some(after), inodes: true, is_guess: true })
    }

    /// A lookup has needed no call.
    pub fn note_hit(&mut self, dir: Ino, now: Instant) {
        self.note_entered(dir, now);
        let Some(habits) = self.directories.get_mut(&dir).filter(|it| it.lookups_owed > 0) else { return };
        habits.lookups_owed -= 1;
        if habits.lookups_owed == 0 {
            self.rush.add(2, now);
        }
    }

    /// A rush lasts for as long as the listings of the last moments are being used.
    pub fn note_entered(&mut self, dir: Ino, now: Instant) {
        if let Some(habits) = self.directories.get_mut(&dir).filter(|it| now < it.feeds_rush_until) {
            self.rush.add(std::mem::take(&mut habits.is_refund_due).into(), now);
        }
    }

    pub fn note_found(&mut self, dir: Ino, name: &Name, attr: &Attr, now: Instant) {
        let found = &mut self.habits(dir).found_directories;
        *found = if attr.kind == Kind::Directory { found.saturating_add(1) } else { 0 };
        if attr.kind != Kind::Directory
            && !std::mem::replace(&mut self.habits(dir).found_files, true)
            && self.new_directories.extend(STORM_GAP_MAX, now) == STORM_DIRECTORIES
        {
            self.rush.add(2 * RUSH_DIRECTORIES, now);
        }
        if attr.kind == Kind::File && attr.size > INLINE_BYTES_MAX as u64 {
            if self.origins.len() >= FILES_WATCHED_MAX {
                self.origins.clear();
            }
            self.origins.insert(attr.ino, (dir, name.clone()));
        }
    }
}

impl Metadata {
    /// Tells the predictor that this node has changed some `names` of a directory, which then had the attributes `after`.
    pub fn note_change(&self, dir: Ino, names: u64, after: Option<&Attr>) {
        self.predictor.borrow_mut().note_change(dir, names, after, self.session.host().now());
    }

    pub(super) fn listing_due(&self, dir: Ino) -> Option<Prediction> {
        let now = self.session.host().now();
        // Every writer of a busy directory would wait for the listing's token.
        (!self.browsing.has_taken_tokens(dir, now))
            .then(|| self.predictor.borrow_mut().listing_due(dir, now))?
    }

    /// The directory and name by which a large file was last looked up, if that is remembered.
    pub fn origin(&self, ino: Ino) -> Option<(Ino, Name)> {
        self.predictor.borrow().origins.get(&ino).cloned()
    }

    /// Going down from a listed directory into one of its own is taken for a walk.
    pub fn list_ahead(&self, parent: Ino, entries: impl Iterator<Item = Entry>) {
        if self.session.cached_page(parent, None, 1).is_none() {
            return;
        }
        let subdirectories =
            entries.filter(|entry| entry.kind == Kind::Directory).take(SUBDIRECTORIES_AHEAD_MAX);
        for Entry { ino, .. } in
            subdirectories.filter(|entry| self.session.cached_page(entry.ino, None, 1).is_none())
        {
            let metadata = self.clone();
            self.session.host().spawn(async move { metadata.list_unless_paused(ino).await });
        }
    }

    /// The caller does not wait for the page, but the next lookup to miss does.
    pub(super) fn list_further_in_a_storm(&self, dir: Ino) {
        let Some(after) = self.session.end_of_partial_listing(dir) else { return };
        if let Some(page) = self.predictor.borrow_mut().next_page_due(dir, after, self.session.host().now()) {
            let metadata = self.clone();
            self.session.host().spawn(async move { metadata.list(page).await });
        }
    }

    /// A listing brings its directory's inode, and those of its files.
    pub(super) fn listing_for_inode(&self, dir: Ino, entry: Entry) -> Option<Prediction> {
        let (mut predictor, now) = (self.predictor.borrow_mut(), self.session.host().now());
        let may_list = match entry.kind {
            Kind::Directory => predictor.rush.is_on(now) && !predictor.directories.contains_key(&entry.ino),
            _ => predictor.directories.get(&dir).is_some_and(|habits| habits.lacks_inodes),
        };
        let is_wanted = may_list && !self.session.has_token(&Token::Inode(entry.ino));
        is_wanted.then(|| predictor.listing_due_for(dir, entry, now))?
    }

    pub(super) async fn list(&self, Prediction { dir, after, inodes, is_guess }: Prediction) {
        let (listing, is_first) = (Token::Listing(dir), after.is_none());
        let asked = self.session.ask_unless_asked(listing.clone(), Query::List { dir, after, inodes });
        let Some(answer) = asked.await.filter(|_| is_guess) else { return };
        let is_small = matches!(&answer.outcome, Ok(Found::Page { entries, .. }) if entries.len() <= SMALL_LISTING_NAMES_MAX);
        let mut predictor = self.predictor.borrow_mut();
        let habits = predictor.habits(dir);
        if answer.tokens.contains(&listing) {
            habits.is_refund_due = is_first && is_small;
        } else {
            // Somebody is changing the directory.
            habits.storm = Streak::default();
        }
        let predictor = self.predictor.clone();
        self.guesses.add(dir, answer.tokens, is_first, move || {
            let mut predictor = predictor.borrow_mut();
            let habits = predictor.habits(dir);
            (habits.lacks_inodes, habits.no_listing_until) = (true, Instant::default());
        });
    }

    pub async fn list_unless_paused(&self, dir: Ino) {
        let now = self.session.host().now();
        if now >= self.predictor.borrow_mut().habits(dir).no_listing_until {
            self.predictor.borrow_mut().pause_listing(dir, now);
            self.session
                .ask_unless_asked(Token::Listing(dir), Query::List { dir, after: None, inodes: true })
                .await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of 100 directories are listed at their first lookup, once a rush has begun.
    fn listed_at_once(later_lookups: u32) -> usize {
        let (mut predictor, now) = (Predictor::default(), Instant(0));
        for dir in 0..RUSH_DIRECTORIES {
            while predictor.listing_due(Ino(dir.into()), now).is_none() {}
        }
        let visit = |&dir: &Ino| {
            let is_listed = predictor.listing_due(dir, now).is_some();
            (0..later_lookups).for_each(|_| predictor.note_hit(dir, now));
            is_listed
        };
        (100..200).map(Ino).filter(visit).count()
    }

    #[test]
    fn a_rush_ends_when_its_listings_go_unused() {
        assert_eq!(listed_at_once(LOOKUPS_BEFORE_LISTING), 100);
        assert_eq!(listed_at_once(0), 1);
    }
}
