//! Whatever is done to a full cluster, history within its reserve is never lost, and all that is beyond it makes way.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::path::Path;

use larkfs_base::{Epoch, Ino, KIB, MIB};
use larkfs_fs::{Access, Place};
use larkfs_history::{Mount, Outcome, Restore, Target};
use larkfs_map::{Catalog, Order, Retention, Tier};
use larkfs_meta::Name;
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};

use crate::cleaning::{on, small_studio};
use crate::history::{order, read, remove, take, with_history};
use crate::shorthand::Shorthand;
use crate::studio::*;

const NODES: usize = 6;

/// A restore of a deleted file asks nothing of the mount.
struct Reviver;

impl Mount for Reviver {
    fn spare_name(&self) -> Name {
        unreachable!("no file has the name")
    }

    async fn copy(&self, _: Target<'_>) -> Result<(), String> {
        unreachable!("the file has been deleted")
    }

    async fn put_in_place(&self, _: &Name, _: Target<'_>) -> Result<(), String> {
        unreachable!("no file has the name")
    }

    async fn set_attributes(&self, _: Target<'_>, _: bool) -> Result<(), String> {
        Ok(())
    }

    fn report(&self, _: &Path, outcome: Outcome) {
        assert_eq!(outcome, Outcome::Revived);
    }
}

struct File {
    bytes: u64,
    /// The last snapshot before it was made, at the earliest and at the latest.
    born: RangeInclusive<Epoch>,
    /// Likewise, before it was deleted.
    deleted: Option<RangeInclusive<Epoch>>,
}

impl File {
    fn may_be_in(&self, snapshot: Epoch) -> bool {
        *self.born.start() < snapshot && self.deleted.as_ref().is_none_or(|it| snapshot <= *it.end())
    }

    fn is_surely_in(&self, snapshot: Epoch) -> bool {
        *self.born.end() < snapshot && self.deleted.as_ref().is_none_or(|it| snapshot <= *it.start())
    }
}

/// A cluster with a snapshot every two seconds, and an account of its files that owes nothing to the shards' own.
struct Books {
    studio: Studio,
    files: BTreeMap<String, File>,
    /// The snapshots that had a restored file before it was deleted.
    former_lives: BTreeMap<String, Vec<File>>,
    /// As of the last audit.
    catalog: Catalog,
    /// In bytes of files.
    total_bytes: u64,
    reserve_bytes: u64,
    backup: Option<Epoch>,
}

impl Books {
    fn new(seed: u64, reserve_percent: u8) -> Books {
        let studio = small_studio(seed, NODES, 64 * MIB);
        order(&studio, Order::Reserve(Some(0)));
        let all_bytes = studio.node(0).fs().statfs().total_bytes;
        order(&studio, Order::Reserve(Some(reserve_percent)));
        order(&studio, Order::Schedule(Some(vec![Tier { interval_seconds: 2, keep: 500 }])));
        studio.run_for(seconds(2.0));
        Books {
            total_bytes: studio.node(0).fs().statfs().total_bytes,
            reserve_bytes: all_bytes / 100 * u64::from(reserve_percent),
            catalog: studio.map(0).catalog.clone(),
            studio,
            files: BTreeMap::new(),
            former_lives: BTreeMap::new(),
            backup: None,
        }
    }

    fn permille(&self, permille: u64) -> u64 {
        self.total_bytes * permille / 1000
    }

    fn latest(&self) -> Epoch {
        self.studio.running().map(|node| node.view().rpc().epoch()).max().unwrap()
    }

    fn wait(&self, span: f64) {
        self.studio.run_for(seconds(span));
    }

    /// Returns the name, and whether all of it was saved.
    fn write(&mut self, bytes: u64) -> (String, bool) {
        let (name, before) = (format!("file {}", self.files.len()), self.studio.map(0).catalog.head.latest);
        let path = name.clone();
        let (saved_bytes, is_whole) = on(&self.studio, 0, async move |client| {
            let Ok((_, file)) = client.create(Ino::ROOT, path.as_bytes(), empty_file(), Access::Write).await
            else {
                return (None, false);
            };
            let (data, mut start) = (contents(&path, MIB.min(bytes as usize)), 0);
            while start < bytes {
                let piece = data.slice(..data.len().min((bytes - start) as usize));
                if client.put(file, Place::At(start), piece).await.is_err() {
                    break;
                }
                start = bytes.min(start + MIB as u64);
            }
            client.fsync(file).await.unwrap();
            client.release(file);
            (Some(start), start == bytes)
        });
        if let Some(bytes) = saved_bytes {
            self.files.insert(name.clone(), File { bytes, born: before..=self.latest(), deleted: None });
        }
        (name, is_whole)
    }

    fn fill(&mut self) {
        assert!(!self.write(2 * self.total_bytes).1);
    }

    fn delete(&mut self, name: &str) {
        let before = self.studio.map(0).catalog.head.latest;
        remove(&self.studio, 0, name);
        self.files.get_mut(name).unwrap().deleted = Some(before..=self.latest());
    }

    /// Makes a file that some snapshots have, and deletes it. Returns one of those too.
    fn lose(&mut self, bytes: u64) -> (String, Epoch) {
        let (name, _) = self.write(bytes);
        self.wait(5.0);
        let snapshot = self.latest();
        self.delete(&name);
        self.wait(5.0);
        (name, snapshot)
    }

    fn restore(&mut self, name: &str, source: Epoch) {
        let (path, before) = (Name::new(name.as_bytes()).unwrap(), self.studio.map(0).catalog.head.latest);
        let tag = self.studio.world.now().as_nanos() as u64;
        with_history(&self.studio, 1, async move |history| {
            let revive = async |_| {
                Restore::new(&history, source, &Reviver).run(history.trail(vec![path]).await?).await
            };
            history.with_undo(source, tag, revive).await.unwrap()
        });
        let file = File { bytes: self.files[name].bytes, born: before..=self.latest(), deleted: None };
        self.former_lives.entry(name.into()).or_default().extend(self.files.insert(name.into(), file));
    }

    /// All that the cluster sees of one.
    fn back_up(&mut self) {
        if let Some(last) = self.backup.replace(take(&self.studio, 0)) {
            self.drop_snapshot(last);
        }
    }

    fn drop_snapshot(&mut self, snapshot: Epoch) {
        order(&self.studio, Order::Drop(vec![snapshot]));
        self.catalog.snapshots.remove(&snapshot);
    }

    fn reboot(&self, index: usize) {
        self.studio.stop(index);
        self.wait(12.0);
        self.bring_back(index);
    }

    fn change_the_chair(&self) {
        let chair = self.studio.index_of(self.studio.status(0).council_leader.unwrap());
        self.studio.lose_power(chair);
        self.wait(4.0);
        self.bring_back(chair);
    }

    fn bring_back(&self, index: usize) {
        self.studio.restart(index);
        self.studio.node(index);
        self.wait(8.0);
    }

    fn lives<'a>(&'a self, name: &str) -> impl Iterator<Item = &'a File> + Clone + use<'a> {
        self.former_lives.get(name).into_iter().flatten().chain([&self.files[name]])
    }

    fn bytes_of(&self, is_counted: impl Fn(&str, &File) -> bool) -> u64 {
        self.files.iter().filter(|(name, file)| is_counted(name, file)).map(|(_, file)| file.bytes).sum()
    }

    /// The most that unpinned snapshots can have had since the last audit, if none had gone.
    fn history_bytes_max(&self) -> u64 {
        let all = || {
            self.catalog
                .snapshots
                .keys()
                .copied()
                .chain((self.catalog.head.latest.0 + 1..=self.latest().0).map(Epoch))
        };
        self.bytes_of(|name, file| {
            let is_seen = |snapshot| self.lives(name).any(|it| it.may_be_in(snapshot));
            let is_pinned = pinned(&self.catalog).any(|pin| self.lives(name).any(|it| it.is_surely_in(pin)));
            file.deleted.is_some() && all().any(is_seen) && !is_pinned
        })
    }

    /// The least that is left for saves once all unpinned history beyond the reserve has gone.
    fn room_bytes_min(&self) -> u64 {
        let is_pinned =
            |name: &str| pinned(&self.catalog).any(|pin| self.lives(name).any(|it| it.may_be_in(pin)));
        self.total_bytes.saturating_sub(self.bytes_of(|name, file| file.deleted.is_none() || is_pinned(name)))
    }

    /// Checks that no snapshot has gone unless the history may have exceeded its reserve. Returns how many have.
    fn audit(&mut self, bytes_max_before: u64, step: &str) -> usize {
        let now = self.studio.running().map(|node| node.view().map()).max_by_key(|map| map.version).unwrap();
        let gone =
            Vec::from_iter(self.catalog.snapshots.keys().copied().filter(|&it| now.catalog.is_dropped(it)));
        let (bytes, reserve_bytes) = (self.history_bytes_max().max(bytes_max_before), self.reserve_bytes);
        assert!(pinned(&self.catalog).all(|it| !gone.contains(&it)), "{step}");
        assert!(
            gone.is_empty() || bytes > reserve_bytes / 100 * 99,
            "{step}: {gone:?} had {bytes} of {reserve_bytes}"
        );
        self.catalog = now.catalog.clone();
        gone.len()
    }

    /// Does `step`, and gives the chair time for a mistake.
    fn assert_no_loss_by(&mut self, step: impl FnOnce(&mut Books)) {
        self.catalog = self.studio.map(0).catalog.clone();
        step(self);
        self.wait(30.0);
        assert_eq!(self.audit(0, "it"), 0);
    }

    fn has(&self, (name, snapshot): &(String, Epoch)) -> bool {
        !self.studio.map(0).catalog.is_dropped(*snapshot) && read(&self.studio, *snapshot, name).is_some()
    }

    /// Returns what it did.
    fn take_a_step(&mut self, random: &mut SmallRng) -> String {
        let live =
            Vec::from_iter(self.files.iter().filter(|it| it.1.deleted.is_none()).map(|it| it.0.clone()));
        match random.random_range(0..16) {
            0..3 => {
                let (permille, room_bytes) = (random.random_range(2..30), self.room_bytes_min());
                let fits = self.permille(permille + 30) < room_bytes && self.catalog.head.held.is_empty();
                assert!(self.write(self.permille(permille)).1 || !fits, "{permille}‰ of {room_bytes} bytes");
                format!("a save of {permille}‰")
            }
            3..5 => {
                let is_held = !self.catalog.head.held.is_empty();
                let largest = self.permille([20, 100, 400][random.random_range(0..3)]);
                while self.write(random.random_range(largest / 2..largest)).1 {}
                assert!(
                    is_held || self.room_bytes_min() < self.permille(30),
                    "{} are left",
                    self.room_bytes_min()
                );
                "a filling".into()
            }
            5..9 => {
                let count = [1, 1, 1, 2, 8][random.random_range(0..5)];
                for name in live.iter().choose_multiple(random, count) {
                    self.delete(name);
                    self.wait(random.random_range(0.0..1.0));
                }
                format!("{count} deletions")
            }
            9..11 => {
                let source =
                    |file: &File| self.catalog.snapshots.keys().copied().find(|&it| file.is_surely_in(it));
                let deleted = self.files.iter().filter(|it| it.1.deleted.is_some());
                let lost =
                    deleted.filter_map(|(name, file)| Some((name.clone(), source(file)?))).choose(random);
                // The source is safe only once it is held, so the chair must have no cause to drop it.
                if let Some((name, source)) = lost.filter(|_| self.history_bytes_max() < self.reserve_bytes) {
                    self.restore(&name, source);
                }
                "a restore".into()
            }
            11 => {
                self.back_up();
                "a backup".into()
            }
            12 => {
                let pins = BTreeSet::from_iter(pinned(&self.catalog).filter(|&it| Some(it) != self.backup));
                if let Some(&pin) = pins.iter().find(|it| !self.catalog.head.held.contains(it)) {
                    self.drop_snapshot(pin);
                } else if let Some(&snapshot) = self.catalog.snapshots.keys().choose(random) {
                    let _or_it_has_just_gone =
                        with_history(&self.studio, 0, async move |it| it.order(Order::Pin(snapshot)).await);
                }
                "a pin".into()
            }
            13 => {
                self.reboot(random.random_range(1..NODES));
                "a reboot".into()
            }
            14 => {
                self.change_the_chair();
                "a new chair".into()
            }
            _ => {
                self.wait(15.0);
                "a rest".into()
            }
        }
    }
}

fn pinned(catalog: &Catalog) -> impl Iterator<Item = Epoch> {
    catalog.snapshots.iter().filter(|(_, it)| it.retention == Retention::Pinned).map(|(&epoch, _)| epoch)
}

/// `LARKFS_SEEDS=100..200` chooses others.
#[test]
fn history_within_its_reserve_outlives_random_use_of_full_disks() {
    let chosen = std::env::var("LARKFS_SEEDS").unwrap_or("0..3".into());
    let [from, to] =
        chosen.split_once("..").map(|(from, to)| [from, to].map(|it| it.parse().unwrap())).unwrap();
    for seed in from..to {
        let random = &mut SmallRng::seed_from_u64(seed);
        let mut books = Books::new(seed, [5, 5, 15][seed as usize % 3]);
        let mut dropped = 0;
        books.lose(books.permille(random.random_range(0..40)).max(2000));
        for number in 0..40 {
            let before = books.history_bytes_max();
            println!("seed {seed}, step {number}: history {before}, room {}", books.room_bytes_min());
            let step = books.take_a_step(random);
            books.wait(random.random_range(0.0..4.0));
            dropped += books.audit(before, &format!("seed {seed}, step {number}, {step}"));
        }
        println!("seed {seed} has passed, and lost {dropped} snapshots");
    }
}

#[test]
fn neither_a_restore_nor_a_backup_nor_a_reboot_costs_full_disks_a_snapshot() {
    let mut books = Books::new(1, 5);
    let (old, _) = books.write(books.permille(10));
    books.back_up();
    books.delete(&old);
    let (notes, snapshot) = books.lose(20_000);
    books.lose(books.permille(40));
    books.assert_no_loss_by(Books::fill);
    books.assert_no_loss_by(|books| books.restore(&notes, snapshot));
    books.assert_no_loss_by(Books::back_up);
    books.assert_no_loss_by(|books| books.reboot(4));
    books.assert_no_loss_by(|books| books.change_the_chair());
}

#[test]
fn filling_the_disks_costs_no_snapshot_that_has_only_small_files() {
    for reserve_percent in [0, 5] {
        let mut books = Books::new(2, reserve_percent);
        books.lose(2 * KIB as u64);
        books.assert_no_loss_by(Books::fill);
    }
}

#[test]
fn deleting_a_file_that_every_snapshot_has_makes_room_and_costs_none() {
    let mut books = Books::new(3, 5);
    let (old, _) = books.write(books.permille(35));
    books.lose(books.permille(10));
    books.fill();
    books.assert_no_loss_by(|books| {
        books.delete(&old);
        assert!(books.write(books.permille(25)).1);
    });
}

/// Its room can be had only for all of them, so they stay until a save has no other.
#[test]
fn a_larger_one_costs_none_until_a_save_waits() {
    let mut books = Books::new(4, 5);
    let (old, _) = books.write(books.permille(300));
    books.lose(books.permille(10));
    books.fill();
    books.assert_no_loss_by(|books| books.delete(&old));
    assert!(books.write(books.permille(280)).1);
}

#[test]
fn removing_a_jobs_output_costs_no_older_history_at_any_pace_and_whoever_is_chair() {
    for (pause, frames_at_once) in [(0.0, 1), (0.3, 1), (20.0, 10), (5.0, 1)] {
        let mut books = Books::new(5, 5);
        let scene = books.lose(books.permille(20));
        books.write(books.permille(600));
        books.wait(60.0);
        let mut frames = Vec::new();
        while let (name, true) = books.write(books.permille(20)) {
            frames.push(name);
            books.wait(1.0);
        }
        for some in frames.chunks(frames_at_once) {
            some.iter().for_each(|frame| books.delete(frame));
            books.wait(pause);
        }
        books.wait(15.0);
        assert!(books.has(&scene), "{pause}");
        books.change_the_chair();
        (0..18).for_each(|_| assert!(books.write(books.permille(20)).1));
        books.wait(15.0);
        assert!(books.has(&scene), "{pause}");
    }
}

/// What the chair hears of a store whose own disk has no room for a fragment.
fn lack_room_for_a_repair(books: &Books, span: f64) {
    books.studio.node(3).view().update_report(|report| report.repair_lacks_room = true);
    books.wait(span);
    books.studio.node(3).view().update_report(|report| report.repair_lacks_room = false);
}

#[test]
fn a_repair_takes_history_only_from_full_disks_and_no_more_than_it_needs() {
    let mut books = Books::new(6, 5);
    let lost = Vec::from_iter((0..4).map(|_| books.lose(books.permille(12))));
    books.write(books.permille(780));
    books.assert_no_loss_by(|books| lack_room_for_a_repair(books, 60.0));
    books.fill();
    books.assert_no_loss_by(|books| lack_room_for_a_repair(books, 6.0));
    lack_room_for_a_repair(&books, 15.0);
    books.wait(30.0);
    assert_eq!(Vec::from_iter(lost.iter().map(|it| books.has(it))), [false, true, true, true]);
}
