//! Snapshots of one shard against copies of it, through writes, moves, deletions, revivals and trimming.

use larkfs_base::{Epoch, Level};
use larkfs_map::{Catalog, Retention, Snapshot};
use larkfs_meta::Extent;
use rand::seq::IteratorRandom;

use super::*;

/// For each byte, the write that made it and its offset in that write.
type Contents = Vec<Option<(u64, u32)>>;
type Tree = BTreeMap<Name, (Ino, Contents)>;

#[derive(Default)]
struct Rig {
    shard: Shard,
    catalog: Catalog,
    /// What the shard goes by. It lags.
    known: Catalog,
    copies: BTreeMap<Epoch, Tree>,
    /// Files that were orphans at a snapshot, and got a name back before they were reaped. Their extents have lived on
    /// without a break, so the snapshot keeps those although it has no name for them.
    orphans_kept: Vec<(Epoch, Contents)>,
    /// The write that each byte of each segment comes from.
    segments: Vec<Vec<(u64, u32)>>,
}

impl Rig {
    fn change<T>(&mut self, plan: impl FnOnce(&mut Draft<'_>) -> T) -> T {
        let mut draft = Draft::new(&self.shard, SHARD, NOW).in_epoch(self.catalog.head.latest, &self.known);
        draft.level = Level::NEWEST;
        let planned = plan(&mut draft);
        self.shard.apply(&draft.finish().0);
        planned
    }

    fn state(&self) -> State<'_> {
        State(&self.shard)
    }

    fn new_segment(&mut self, bytes: Vec<(u64, u32)>) -> Span {
        self.segments.push(bytes);
        segment(self.segments.len() as u64 - 1, self.segments[self.segments.len() - 1].len() as u32)
    }

    fn bytes_of(&self, span: Span) -> &[(u64, u32)] {
        assert!(self.state().usage(span.segment.id).is_some(), "{span:?} is dead");
        &self.segments[span.segment.id.counter as usize][span.offset as usize..][..span.len as usize]
    }

    fn contents(&self, size: u64, extents: Vec<Extent>) -> Contents {
        let mut contents = vec![None; size as usize];
        for Extent { offset, data } in extents {
            let Data::Stored(span) = data else { unreachable!() };
            for (at, &byte) in (offset as usize..).zip(self.bytes_of(span)) {
                assert_eq!(contents[at].replace(byte), None, "extents overlap");
            }
        }
        contents
    }

    fn names(&self) -> Vec<(Name, Entry)> {
        self.state().entries(Ino::ROOT, None, usize::MAX).unwrap()
    }

    fn present(&self) -> Tree {
        let read = |ino| self.state().view(ino, 0, 1 << 20).map(|it| self.contents(it.attr.size, it.extents));
        self.names().into_iter().map(|(name, it)| (name, (it.ino, read(it.ino).unwrap()))).collect()
    }

    fn past(&self, snapshot: Epoch) -> Tree {
        let past = self.state().at(snapshot).unwrap();
        let read = |ino| {
            let pages =
                std::iter::successors(Some(past.extents(ino, 0)), |page| Some(past.extents(ino, page.next?)));
            self.contents(past.attr(ino).unwrap().size, pages.flat_map(|page| page.items).collect())
        };
        let names = past.entries(Ino::ROOT, None).unwrap().items;
        names.into_iter().map(|(name, it)| (name, (it.ino, read(it.ino)))).collect()
    }

    fn merge(&mut self) {
        while let Some(ino) = self.state().next_with_pending(Ino::default()) {
            self.change(|draft| draft.merge_some(ino));
        }
    }

    fn trim(&mut self) {
        let (all, mut from) = (Epoch::default()..Epoch::END, None);
        while let Some(next) = self.change(|draft| draft.trim(&all, from.as_ref())) {
            from = Some(next);
        }
    }

    fn make_file(&mut self) -> Ino {
        let inode =
            NewInode { kind: Kind::File, mode: 0, umask: 0, uid: 0, gid: 0, rdev: 0, contents: Bytes::new() };
        let add = Step::Add(self.state().newborn(Ino::ROOT, &inode).unwrap());
        self.change(|draft| draft.take_steps(&[add])).unwrap().unwrap().ino
    }

    fn take(&mut self, retention: Retention) -> Epoch {
        self.catalog.head.latest.0 += 1;
        let epoch = self.catalog.head.latest;
        self.catalog.snapshots.insert(epoch, Snapshot { name: String::new(), taken: NOW, retention, tag: 0 });
        epoch
    }

    /// Also unlinks what had the name.
    fn set_name(&mut self, name: &Name, set: Option<Ino>, step: Option<Step>) {
        let (dir, expect) = (Ino::ROOT, self.state().entry(Ino::ROOT, name).unwrap());
        let entry =
            Step::Entry { dir, name: name.clone(), expect, set: set.map(|ino| Entry::new(ino, Kind::File)) };
        let steps =
            Vec::from_iter([entry].into_iter().chain(expect.map(|it| Step::Unlink(it.ino))).chain(step));
        self.change(|draft| draft.take_steps(&steps)).unwrap();
    }

    fn revive(&mut self, snapshot: Epoch, name: Name) {
        let (ino, contents) = self.copies[&snapshot][&name].clone();
        let old = self.state().at(snapshot).unwrap().version(ino).unwrap();
        let orphan = self.state().get(keys::orphan(ino)).filter(|_| self.state().attr(ino).is_ok());
        let mut steps =
            std::iter::repeat_with(|| self.change(|draft| draft.exhume(snapshot, old.clone())).transpose());
        // A long one is abandoned midway.
        if let Some(Ok(Exhumed::Orphan { version })) = steps.by_ref().take(8).flatten().next() {
            let link = Link { dir: Ino::ROOT, name: name.clone() };
            self.set_name(&name, Some(ino), Some(Step::Revive { ino, version, link }));
            assert!(self.present()[&name].1 == contents);
            let stored_bytes = self.state().attr(ino).unwrap().stored_bytes;
            assert!(
                self.state().has_pending(ino) || stored_bytes == contents.iter().flatten().count() as u64
            );
            let meanwhile = self.copies.keys().filter(|&&epoch| orphan.is_some_and(|it| it.since < epoch));
            self.orphans_kept.extend(meanwhile.map(|&epoch| (epoch, contents.clone())));
        }
    }

    fn revert_some(&mut self, snapshot: Epoch, ino: Ino, version: u64) -> Result<bool, Refusal> {
        self.merge();
        self.change(|draft| draft.revert(&crate::Reversion { snapshot, ino, version, caller: None }))
    }

    fn write_bytes(&mut self, ino: Ino, offset: u64, len: u32) -> Span {
        let span = self.new_segment((0..len).map(|at| (self.segments.len() as u64, at)).collect());
        self.change(|draft| draft.commit_writes(ino, &[write(offset, span)], NOW)).unwrap();
        span
    }

    fn relocate(&mut self, from: Span) {
        let to = self.new_segment(self.bytes_of(from).to_vec());
        self.change(|draft| draft.relocate(&[Move { from, to }])).unwrap();
    }

    fn clean(&mut self, random: &mut SmallRng) -> Option<()> {
        let usages = self.state().usages(SegmentId::default(), usize::MAX);
        let victim = Span::whole(usages.into_iter().choose(random)?.segment);
        let skip = random.random_range(0..victim.len);
        self.relocate(victim.slice(skip, victim.len - skip));
        Some(())
    }

    fn step(&mut self, random: &mut SmallRng) -> Option<()> {
        let name = Name::new(&[random.random_range(b'a'..b'e')]).unwrap();
        let file = self.state().entry(Ino::ROOT, &name).unwrap().map(|it| it.ino);
        let snapshot = self.copies.keys().copied().choose(random);
        match random.random_range(0..16) {
            0 => {
                let made = self.make_file();
                self.set_name(&name, Some(made), None);
            }
            1 => self.set_name(&name, None, None),
            2..6 => {
                // Hundreds of small extents leave the next overwrite pending.
                let (offset, len) = (random.random_range(0..500), random.random_range(1..1500));
                let span = self.new_segment((0..len).map(|at| (self.segments.len() as u64, at)).collect());
                let scattered =
                    (0..len).step_by(2).map(|at| write(offset + u64::from(at), span.slice(at, 1)));
                let writes =
                    if random.random_ratio(1, 4) { scattered.collect() } else { vec![write(offset, span)] };
                let file = file.filter(|&file| !self.state().has_pending(file))?;
                self.change(|draft| draft.commit_writes(file, &writes, NOW)).unwrap();
            }
            6 => {
                let set = SetAttr { size: Some(random.random_range(0..900)), ..SetAttr::default() };
                let file = file.filter(|&file| !self.state().has_pending(file))?;
                self.change(|draft| draft.set_attr(file, &set)).unwrap();
            }
            7 | 8 => self.clean(random)?,
            9 => {
                let orphan = self.state().orphans(Ino::default(), usize::MAX).into_iter().choose(random)?;
                self.change(|draft| draft.reap(orphan, 300));
            }
            10 | 11 => {
                let retention = if random.random() { Retention::Pinned } else { Retention::Undo };
                self.catalog.head.latest.0 += random.random_range(1..4) - 1;
                let epoch = self.take(retention);
                self.copies.insert(epoch, self.present());
            }
            12 => drop((self.catalog.snapshots.remove(&snapshot?), self.copies.remove(&snapshot?))),
            13 => self.revive(snapshot?, self.copies[&snapshot?].keys().choose(random)?.clone()),
            14 => {
                self.known = self.catalog.clone();
                random.random::<bool>().then(|| self.trim());
            }
            _ => random.random_ratio(1, 3).then(|| self.check())?,
        }
        Some(())
    }

    fn check(&mut self) {
        self.merge();
        for (&snapshot, copy) in &self.copies {
            assert!(self.past(snapshot) == *copy, "{snapshot} has changed");
        }
    }

    /// Keeps nothing that no snapshot needs, and counts what it keeps.
    fn check_space(&mut self) {
        self.known = self.catalog.clone();
        while let Some(orphan) = self.state().orphans(Ino::default(), 1).pop() {
            self.change(|draft| draft.reap(orphan, 300));
        }
        self.check();
        self.trim();
        let present = self.present();
        let bytes_with = |is_counted: fn(Retention) -> bool| {
            let counts = |epoch| self.catalog.snapshots.get(epoch).is_some_and(|it| is_counted(it.retention));
            let trees = self.copies.iter().filter(|(epoch, _)| counts(epoch)).map(|(_, tree)| tree);
            let files = trees.chain([&present]).flat_map(Tree::values).map(|(_, contents)| contents);
            let orphans = self.orphans_kept.iter().filter(|it| counts(&it.0)).map(|(_, contents)| contents);
            std::collections::BTreeSet::from_iter(files.chain(orphans).flatten().flatten()).len() as u64
        };
        let (live, pinned, all) =
            (bytes_with(|_| false), bytes_with(|it| it == Retention::Pinned), bytes_with(|_| true));
        assert_eq!(self.state().held(), Held { scheduled_bytes: all - pinned, pinned_bytes: pinned - live });
        let usages = self.state().usages(SegmentId::default(), usize::MAX);
        assert_eq!(usages.iter().map(|it| u64::from(it.live_bytes)).sum::<u64>(), all);
    }
}

#[test]
fn snapshots_never_change_and_hold_just_the_bytes_that_they_see() {
    for seed in 0..30 {
        let (mut rig, random) =
            (Rig { shard: Shard::new(), ..Rig::default() }, &mut SmallRng::seed_from_u64(seed));
        (0..400).for_each(|_| _ = rig.step(random));
        rig.check_space();
        rig.check();

        let (stale, dropped) = (rig.catalog.clone(), std::mem::take(&mut rig.copies));
        rig.catalog.snapshots.clear();
        rig.check_space();
        assert!(!rig.shard.0.keys().any(|key| b"HD".contains(&key[0])), "old records are left");
        // A new manager's catalog may be older than the last one's.
        rig.known = stale;
        (0..20).for_each(|_| _ = rig.step(random));
        assert!(dropped.keys().all(|&snapshot| rig.state().at(snapshot).is_none()));
    }
}

#[test]
fn a_reversion_gives_the_old_contents_and_changes_no_snapshot() {
    let (mut whole, mut stopped) = (0, 0);
    for seed in 0..12 {
        let (mut rig, random) =
            (Rig { shard: Shard::new(), ..Rig::default() }, &mut SmallRng::seed_from_u64(seed));
        for _ in 0..30 {
            (0..10).for_each(|_| _ = rig.step(random));
            let present = rig.present();
            let files = rig.copies.iter().flat_map(|(&at, tree)| tree.iter().map(move |it| (at, it)));
            let living = files.filter(|(_, (name, old))| present.get(name).is_some_and(|it| it.0 == old.0));
            let Some((snapshot, (name, old))) = living.choose(random) else { continue };
            let (name, (ino, contents)) = (name.clone(), old.clone());
            let version = rig.state().attr(ino).unwrap().version;
            while !rig.revert_some(snapshot, ino, version).unwrap() && !random.random_ratio(1, 8) {
                rig.clean(random);
            }
            if rig.state().reverted_to(ino, snapshot) >= Some(contents.len() as u64) {
                assert_eq!(rig.revert_some(snapshot, ino, version), Ok(true));
                assert!(rig.present()[&name].1 == contents);
                let stored_bytes = rig.state().attr(ino).unwrap().stored_bytes;
                assert_eq!(stored_bytes, contents.iter().flatten().count() as u64);
                whole += 1;
            } else {
                rig.merge();
                rig.write_bytes(ino, 0, 1);
                assert_eq!(rig.revert_some(snapshot, ino, version), Err(Refusal::Overtaken));
                stopped += 1;
            }
        }
        rig.check_space();
    }
    assert!(whole > 100 && stopped > 10, "{whole}, {stopped}");
}

#[test]
fn each_step_of_a_reversion_leaves_old_bytes_and_then_todays() {
    for (old_piece, new_piece, new_size) in [(10, 6000, 6000), (3000, 10, 6000), (10, 7, 2800), (10, 10, 0)] {
        let (mut rig, name) = (Rig { shard: Shard::new(), ..Rig::default() }, Name::new(b"a").unwrap());
        let ino = rig.make_file();
        rig.set_name(&name, Some(ino), None);
        let fill = |rig: &mut Rig, size: u64, piece: u32| {
            let emptying = larkfs_meta::SetAttr { size: Some(0), ..Default::default() };
            rig.change(|draft| draft.set_attr(ino, &emptying)).unwrap();
            rig.merge();
            (0..size).step_by(piece as usize).for_each(|at| _ = rig.write_bytes(ino, at, piece));
            rig.present()[&name].1.clone()
        };
        let (old, snapshot) = (fill(&mut rig, 6000, old_piece), rig.take(Retention::Pinned));
        let new = fill(&mut rig, new_size, new_piece);
        let (version, mut steps) = (rig.state().attr(ino).unwrap().version, 0);
        while !rig.revert_some(snapshot, ino, version).unwrap() {
            let found = &rig.present()[&name].1;
            let reached = found.iter().zip(&old).take_while(|(found, old)| found == old).count();
            assert!(found[reached..] == new[reached.min(new.len())..], "{old_piece}, {new_piece}: {reached}");
            steps += 1;
        }
        assert!(steps > 2 && rig.present()[&name].1 == old && rig.past(snapshot)[&name].1 == old);
        assert_eq!(rig.state().attr(ino).unwrap().stored_bytes, 6000);
        rig.check_space();
    }
}

/// J6. The default mount of level 7 asks for no token, so its save does not wait.
#[test]
fn an_overtaken_reversion_marks_the_file_unless_that_has_been_emptied() {
    for size in [0, 5000] {
        let (mut rig, name) = (Rig { shard: Shard::new(), ..Rig::default() }, Name::new(b"a").unwrap());
        let ino = rig.make_file();
        rig.set_name(&name, Some(ino), None);
        (0..6000).step_by(10).for_each(|at| _ = rig.write_bytes(ino, at, 10));
        let snapshot = rig.take(Retention::Pinned);
        rig.write_bytes(ino, 0, 6000);
        let version = rig.state().attr(ino).unwrap().version;
        assert_eq!(rig.revert_some(snapshot, ino, version), Ok(false));
        rig.merge();
        let cut = larkfs_meta::SetAttr { size: Some(size), ..Default::default() };
        rig.change(|draft| draft.set_attr(ino, &cut)).unwrap();
        assert_eq!(rig.revert_some(snapshot, ino, version), Err(Refusal::Overtaken));
        rig.change(|draft| draft.abandon(&crate::Reversion { snapshot, ino, version, caller: None }));
        assert_eq!(rig.state().loss_of_writes(ino).is_some(), size > 0);
    }
}

#[test]
fn a_revival_misses_no_part_of_an_extent_that_the_cleaner_splits_meanwhile() {
    let (mut rig, name) = (Rig { shard: Shard::new(), ..Rig::default() }, Name::new(b"a").unwrap());
    let ino = rig.make_file();
    rig.set_name(&name, Some(ino), None);
    let spans = Vec::from_iter((0..200).map(|index| rig.write_bytes(ino, index * 10, 10)));
    let (snapshot, contents) = (rig.take(Retention::Pinned), rig.present()[&name].1.clone());
    rig.set_name(&name, None, None);
    rig.change(|draft| draft.reap(ino, 300));
    let old = rig.state().at(snapshot).unwrap().version(ino).unwrap();
    assert_eq!(rig.change(|draft| draft.exhume(snapshot, old.clone())), Ok(None));
    for span in spans {
        [span.slice(7, 3), span.slice(4, 3)].into_iter().for_each(|part| rig.relocate(part));
    }
    while rig.change(|draft| draft.exhume(snapshot, old.clone())).unwrap().is_none() {}
    let view = rig.state().view(ino, 0, 1 << 20).unwrap();
    assert!(rig.contents(view.attr.size, view.extents) == contents, "it has a hole");
}

#[test]
fn pages_of_names_and_of_changes_are_the_same_beside_a_writer_and_trimming() {
    const NAMES: u32 = 1500;
    let (mut rig, random) = (Rig { shard: Shard::new(), ..Rig::default() }, &mut SmallRng::seed_from_u64(1));
    let mut churn = |rig: &mut Rig, count| {
        for _ in 0..count {
            let name = Name::new(random.random_range(0..NAMES).to_string().as_bytes()).unwrap();
            let made = random.random_ratio(3, 4).then(|| rig.make_file());
            rig.set_name(&name, made, None);
        }
        (rig.take(Retention::Undo), rig.names())
    };
    let [(earlier, before), (between, _), (later, after)] =
        [4 * NAMES, 500, 500].map(|it| churn(&mut rig, it));
    let mut meddle = |rig: &mut Rig| {
        let (newest, _) = churn(rig, 200);
        rig.catalog.snapshots.retain(|&it, _| it != between && (it <= later || it == newest));
        rig.known = rig.catalog.clone();
        rig.trim();
    };

    let (mut changed, mut next) = (BTreeMap::new(), Some(None));
    while let Some(from) = next {
        let [earlier, later] = [earlier, later].map(|it| rig.state().at(it).unwrap());
        let page = earlier.changes_until(later, from.as_ref());
        for change in page.items {
            if let Changed::Name { link, before, after } = change {
                changed.insert(link.name, (before, after));
            }
        }
        next = page.next.map(Some);
        meddle(&mut rig);
    }
    let [old, new] = [&before, &after].map(|it| BTreeMap::from_iter(it.clone()));
    let both =
        old.keys().chain(new.keys()).map(|it| (it.clone(), (old.get(it).copied(), new.get(it).copied())));
    assert!(changed == BTreeMap::from_iter(both.filter(|(_, (old, new))| old != new)));

    for (snapshot, names) in [(earlier, before), (later, after)] {
        let (mut listed, mut next) = (Vec::new(), Some(None));
        while let Some(from) = next {
            let page = rig.state().at(snapshot).unwrap().entries(Ino::ROOT, from.as_ref()).unwrap();
            listed.extend(page.items);
            next = page.next.map(Some);
            meddle(&mut rig);
        }
        assert!(listed == names && names.len() > 1024);
    }
}
