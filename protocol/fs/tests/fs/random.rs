//! Random calls from several nodes, one at a time, against the model. After each, all that any
//! node or kernel still keeps must agree with the model too.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::FutureExt;
use larkfs_base::{Bytes, Ino, KIB};
use larkfs_fs::{Access, Allocate, Error, Handle, Kind, Place, Refusal, Seek, SetAttr, XattrMode};
use larkfs_world::World;

use crate::cluster::{LEASE_ENDS, Shorthand, Workstation, cluster, new, noise};
use crate::model::{Inode, Model};

const CLIENTS: usize = 3;
const LEAVING_TIME: Duration = Duration::from_millis(100);

/// What one station has been told of, and may have cached.
#[derive(Default)]
struct Seen {
    inodes: BTreeSet<Ino>,
    names: BTreeSet<(Ino, Vec<u8>)>,
}

struct Run {
    world: World,
    stations: Vec<Workstation>,
    random: fastrand::Rng,
    model: Model,
    seen: Vec<RefCell<Seen>>,
    handles: Vec<(usize, Ino, Handle)>,
    /// Files with writes that only one node is promised to see so far.
    unsaved: BTreeMap<Ino, (usize, Handle)>,
    /// When each station closed each file. Nothing waits for its mark to go then.
    released: BTreeMap<(usize, Ino), Duration>,
    /// The station that is cut off, and for how many more steps.
    away: Option<(usize, u32)>,
}

fn run(seed: u64, steps: usize, faults: bool) {
    println!("seed {seed}");
    let (world, stations) = cluster(seed, 5);
    let mode = stations[0].run(async |fs| fs.getattr(Ino::ROOT).await).unwrap().mode;
    let model = Model([(Ino::ROOT, Inode { is_dir: true, mode, ..Inode::default() })].into());
    let random = fastrand::Rng::with_seed(seed);
    let seen = stations.iter().map(|_| RefCell::default()).collect();
    let mut run = Run {
        world,
        stations,
        random,
        model,
        seen,
        handles: Vec::new(),
        unsaved: BTreeMap::new(),
        released: BTreeMap::new(),
        away: None,
    };
    for step in 0..steps {
        if faults {
            run.disturb();
        }
        let at = run.random.usize(..CLIENTS);
        if run.away.is_none_or(|(away, _)| away != at) {
            if run.random.bool() { run.name_call(at) } else { run.file_call(at) }
        }
        if let Some(stale) = run.stale_in_kernels() {
            panic!("seed {seed}, step {step}: {stale}");
        }
    }
}

impl Run {
    fn disturb(&mut self) {
        match &mut self.away {
            Some((_, 0)) => {
                self.world.heal();
                self.away = None;
            }
            Some((_, steps)) => *steps -= 1,
            None if self.random.u32(..60) == 0 => {
                self.released.retain(|_, at| self.world.now() < *at + LEAVING_TIME);
                let victim = self.random.usize(..self.stations.len());
                self.world.isolate(&self.stations[victim].computer);
                self.world.run_for(LEASE_ENDS.mul_f64(self.random.f64().powi(3)));
                self.away = Some((victim, self.random.u32(..30)));
            }
            None => {}
        }
    }

    fn note_name(&self, at: usize, dir: Ino, name: &[u8], target: Option<Ino>) {
        let mut seen = self.seen[at].borrow_mut();
        seen.names.insert((dir, name.into()));
        seen.inodes.extend(target);
    }

    /// Judges the pages in each kernel, and whatever a node has seen and would still tell its kernel without waiting.
    fn stale_in_kernels(&self) -> Option<String> {
        self.stations.iter().enumerate().find_map(|(at, station)| {
            if station.node.view().valid_lease().is_none() {
                station.kernel.kept.borrow_mut().pages.clear(); // As the keeper does.
            }
            let is_settled = |ino: &Ino| self.unsaved.get(ino).is_none_or(|&(writer, _)| writer == at);
            let Seen { inodes, names } = self.seen[at].take();
            let (attrs, names) = station.run(async move |fs| {
                let attr_of = |ino| fs.getattr(ino).now_or_never()?.ok();
                let target_of = |(dir, name): (Ino, Vec<u8>)| {
                    let target = fs.lookup(dir, &name).now_or_never()?.ok()?.map(|it| it.ino);
                    Some((dir, name, target))
                };
                (
                    Vec::from_iter(inodes.into_iter().filter_map(attr_of)),
                    Vec::from_iter(names.into_iter().filter_map(target_of)),
                )
            });
            self.seen[at].replace(Seen {
                inodes: attrs.iter().map(|attr| attr.ino).collect(),
                names: names.iter().map(|(dir, name, _)| (*dir, name.clone())).collect(),
            });
            let kept = station.kernel.kept.borrow();
            let attrs =
                attrs.iter().filter(|attr| is_settled(&attr.ino)).filter_map(|attr| self.model.differs(attr));
            let names = names.iter().filter(|(dir, name, ino)| self.model.find(*dir, name) != *ino);
            let pages = kept.pages.iter().filter(|((ino, offset), bytes)| {
                is_settled(ino) && self.model.bytes(*ino, *offset, bytes.len()) != &bytes[..]
            });
            let mut stale = attrs
                .chain(names.map(|name| format!("{name:?}")))
                .chain(pages.map(|(at, _)| format!("pages {at:?}")));
            stale.next().map(|stale| format!("kernel {at} keeps {stale}"))
        })
    }

    /// Makes sure that `at` is promised to see the file as the model has it. False if it cannot be.
    fn settle(&mut self, ino: Ino, at: Option<usize>) -> bool {
        match self.unsaved.get(&ino) {
            Some(&(writer, _)) if self.away.is_some_and(|(away, _)| away == writer) => return false,
            Some(&(writer, handle)) if Some(writer) != at => {
                self.stations[writer].run(async move |fs| fs.fsync(handle).await).unwrap();
                self.unsaved.remove(&ino);
            }
            _ => {}
        }
        true
    }

    /// Whether a station with no lease is a writer of it. Nobody can vouch for such a file.
    fn has_absent_writer(&self, ino: Ino) -> bool {
        let is_absent = |at: usize| self.stations[at].node.view().valid_lease().is_none();
        self.handles.iter().any(|&(at, open, _)| open == ino && is_absent(at))
            || self.released.keys().any(|&(at, closed)| closed == ino && is_absent(at))
    }

    fn place(&mut self) -> (Ino, [u8; 1]) {
        (self.random.choice(self.model.linked(true)).unwrap(), [self.random.u8(b'a'..b'e')])
    }

    fn name_call(&mut self, at: usize) {
        let ((dir, name), (new_dir, new_name)) = (self.place(), self.place());
        let found = self.model.find(dir, &name);
        if !found.is_none_or(|ino| self.settle(ino, Some(at))) {
            return;
        }
        let (station, flag) = (&self.stations[at], self.random.bool());
        match self.random.u32(..20) {
            0..3 => {
                let kind =
                    if flag && self.model.linked(true).len() < 5 { Kind::Directory } else { Kind::File };
                match station.run(async move |fs| fs.make(dir, &name, new(kind)).await) {
                    Ok(attr) if found.is_none() => {
                        let inode =
                            Inode { is_dir: kind == Kind::Directory, mode: 0o755, ..Inode::default() };
                        assert!(self.model.0.insert(attr.ino, inode).is_none());
                        self.model.inode(dir).names.insert(name.into(), attr.ino);
                        self.note_name(at, dir, &name, Some(attr.ino));
                    }
                    made => assert_eq!((made.err(), found.is_some()), (Some(Refusal::Exists.into()), true)),
                }
            }
            3..7 => {
                let removed = station.run(async move |fs| {
                    if flag { fs.rmdir(dir, &name, None).await } else { fs.rm(dir, &name).await }
                });
                assert_eq!(removed, self.model.remove(dir, &name, flag).map_err(Error::from));
            }
            7..10 => {
                let renamed = station.run(async move |fs| fs.mv(dir, &name, new_dir, &new_name, flag).await);
                if renamed == Err(Error::WritesLost) && found.is_some_and(|ino| self.has_absent_writer(ino)) {
                    return;
                }
                match (renamed, self.model.rename((dir, &name), (new_dir, &new_name), flag)) {
                    (Ok(()), Ok(())) => drop(found.and_then(|ino| self.unsaved.remove(&ino))),
                    (Err(Error::Refused(reason)), Err(reasons)) if reasons.contains(&reason) => {}
                    differing => panic!("rename: {differing:?}"),
                }
            }
            10 => {
                let Some(target) = found.filter(|ino| !self.model.0[ino].is_dir) else { return };
                let linked = station.run(async move |fs| fs.link(target, new_dir, &new_name).await);
                if linked == Err(Error::WritesLost) && self.has_absent_writer(target) {
                    return;
                }
                assert_eq!(linked.err(), self.model.find(new_dir, &new_name).map(|_| Refusal::Exists.into()));
                self.model.inode(new_dir).names.entry(new_name.into()).or_insert(target);
                self.note_name(at, new_dir, &new_name, Some(target));
            }
            11..13 => {
                let listed = station.run(async move |fs| {
                    let (handle, mut listed) = (fs.opendir(dir).await.unwrap(), Vec::new());
                    let mut offset = 0;
                    while let [.., last] = &fs.readdir(handle, offset, 1).await.unwrap()[..] {
                        offset = last.next;
                        listed.push((last.name.to_vec(), last.entry.ino));
                    }
                    fs.releasedir(handle);
                    listed
                });
                assert_eq!(listed[2..], Vec::from_iter(self.model.0[&dir].names.clone()));
            }
            13 => {
                let (ino, value) = (found.unwrap_or(dir), self.random.u8(..));
                let old =
                    station.run(async move |fs| fs.getxattr(ino, b"user.x").await).ok().map(|value| value[0]);
                station
                    .run(async move |fs| fs.setxattr(ino, b"user.x", &[value], XattrMode::Either).await)
                    .unwrap();
                assert_eq!(old, self.model.inode(ino).xattr.replace(value));
            }
            _ => {
                let lookup = station.run(async move |fs| fs.lookup(dir, &name).await).unwrap();
                assert_eq!(
                    lookup.map(|attr| (attr.ino, self.model.differs(&attr))),
                    found.map(|ino| (ino, None))
                );
                self.note_name(at, dir, &name, lookup.map(|it| it.ino));
            }
        }
    }

    fn file_call(&mut self, at: usize) {
        let mine: Vec<_> = self.handles.iter().copied().filter(|handle| handle.0 == at).collect();
        if mine.len() < 3 {
            let Some(ino) = self.random.choice(self.model.linked(false)) else { return };
            return self.handles.push((at, ino, self.stations[at].open(ino, Access::ReadWrite)));
        }
        let (_, ino, handle) = self.random.choice(mine).unwrap();
        if !self.settle(ino, Some(at)) {
            return;
        }
        let scale = self.random.choice([16, 5 * KIB, 400 * KIB]).unwrap();
        let (offset, len) = (self.random.usize(..scale), self.random.usize(1..scale));
        let (station, start, flag) = (&self.stations[at], offset as u64, self.random.bool());
        let size = self.model.0[&ino].bytes.len();
        let choice = self.random.u32(..20);
        if matches!(choice, 0..7 | 13 | 14) {
            // A kernel sees to its own pages when its programs change a file.
            station.kernel.kept.borrow_mut().pages.retain(|key, _| key.0 != ino);
        }
        match choice {
            0..7 => {
                let (place, offset) =
                    if choice < 2 { (Place::End, size) } else { (Place::At(start), offset) };
                let data = noise(self.random.u64(..), len);
                self.model.write(ino, offset, &data);
                station.run(async move |fs| fs.put(handle, place, data).await).unwrap();
                self.unsaved.insert(ino, (at, handle));
            }
            7..11 => {
                let read = station.run(async move |fs| fs.read(handle, start, len).await).unwrap();
                assert!(read.to_bytes() == self.model.bytes(ino, start, len), "{ino} at {start}");
            }
            11..13 => {
                let kept = station.kernel.kept.clone();
                let filled: Bytes = station.run(async move |fs| {
                    let filled = fs.fill_pages(handle, start, len).await.unwrap().to_bytes();
                    kept.borrow_mut().pages.insert((ino, start), filled.clone());
                    filled
                });
                assert!(filled == self.model.bytes(ino, start, len), "{ino} at {start}");
            }
            13 => {
                let set = SetAttr {
                    size: flag.then_some(start),
                    mode: Some(self.random.u16(..0o777)),
                    ..SetAttr::default()
                };
                station.run(async move |fs| fs.setattr(ino, set).await).unwrap();
                self.seen[at].borrow_mut().inodes.insert(ino);
                self.model.inode(ino).mode = set.mode.unwrap();
                if flag {
                    self.model.inode(ino).bytes.resize(offset, 0);
                }
                self.unsaved.remove(&ino);
            }
            14 => {
                let how = Allocate { zero: true, grow: flag, revoke: Default::default() };
                station
                    .run(async move |fs| fs.fallocate(handle, start..start + len as u64, how).await)
                    .unwrap();
                self.model.write(ino, offset, &vec![0; len]);
                self.model.inode(ino).bytes.truncate(if flag { usize::MAX } else { size });
                self.unsaved.remove(&ino);
            }
            15 => {
                let data = station
                    .run(async move |fs| fs.seek(handle, start, Seek::Data).await)
                    .unwrap_or(size as u64);
                assert!(
                    self.model
                        .bytes(ino, start, data.saturating_sub(start) as usize)
                        .iter()
                        .all(|&byte| byte == 0)
                );
                let hole = station.run(async move |fs| fs.seek(handle, start, Seek::Hole).await);
                assert_eq!(
                    hole.map(|hole| self.model.bytes(ino, hole, 1).first().copied().unwrap_or(0)).ok(),
                    (offset < size).then_some(0)
                );
            }
            16 => self.world.run_for(Duration::from_millis(self.random.u64(..1500))),
            17 => {
                station
                    .run(async move |fs| fs.flush(handle, None).await.map(|()| fs.release(handle)))
                    .unwrap();
                self.handles.retain(|&open| open != (at, ino, handle));
                let is_open = self.handles.iter().any(|open| (open.0, open.1) == (at, ino));
                if !is_open {
                    // No token covers the pages of a closed file.
                    station.kernel.kept.borrow_mut().pages.retain(|key, _| key.0 != ino);
                    self.released.insert((at, ino), self.world.now());
                }
                self.unsaved.remove(&ino);
            }
            _ => {
                let stat = station.run(async move |fs| fs.getattr(ino).await).unwrap();
                assert_eq!(self.model.differs(&stat), None);
                self.seen[at].borrow_mut().inodes.insert(ino);
            }
        }
    }
}

/// `LARKFS_SEEDS=100..200` tries others.
pub fn seeds() -> std::ops::Range<u64> {
    let text = std::env::var("LARKFS_SEEDS").unwrap_or("0..6".into());
    let (first, end) = text.split_once("..").expect("a range of seeds");
    first.parse().unwrap()..end.parse().unwrap()
}

#[test]
fn random_calls_agree_with_a_plain_file_system() {
    seeds().for_each(|seed| run(seed, 1500, false));
}

#[test]
fn random_calls_agree_with_a_plain_file_system_while_nodes_are_cut_off() {
    seeds().for_each(|seed| run(seed, 1000, true));
}
