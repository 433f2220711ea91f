//! Files whose pages the keeper could not drop before the lease ends.
//!
//! Each open file has a **rank**, and the keeper sweeps the ranks in turn. Rank 0 holds as much as it can sweep in the margin.
//! Each further rank has a **delay**, by which it ends after the margin, and holds no more than keeps that true. A file gets
//! such a rank only once its manager knows the delay. After a lease has ended, only the writers of that file wait for it.
//!
//! Large files give way to smaller ones, so the delay of a scene does not depend on how many packs are open.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use larkfs_base::MIB;

use crate::error::Result;
use crate::ids::Vnode;
use crate::keeper::Cached;
use crate::lapses::MARGIN;
use crate::notes::{Note, Noted};
use crate::vfs::Vfs;

/// The last has a delay of five minutes, and takes whatever no other has room for.
const RANKS: usize = 18;
const FIRST_DELAY: Duration = Duration::from_millis(450);
/// Smaller files keep their ranks, so that a scene is not put behind thousands of textures that were opened later.
const LARGE_FROM_BYTES: u64 = 256 * MIB as u64;
/// After that a file takes the later rank itself, so that it does not depend on another file's manager.
const GIVING_WAY_TIME_MAX: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct Ranks {
    loads: [Duration; RANKS],
    large: [BTreeSet<(Duration, Vnode)>; RANKS],
    files: BTreeMap<Vnode, Ranked>,
}

#[derive(Clone, Copy, Default)]
struct Load {
    time: Duration,
    is_large: bool,
}

#[derive(Default)]
struct Ranked {
    rank: usize,
    load: Load,
    noted: Option<Noted>,
}

/// A file is to have this rank and load.
struct Move {
    vnode: Vnode,
    rank: usize,
    load: Load,
}

fn delay_of(rank: usize) -> Duration {
    if rank == 0 { Duration::ZERO } else { (1..rank).fold(FIRST_DELAY, |delay, _| delay * 3 / 2) }
}

impl Ranks {
    /// The next step towards giving a file this load. It is the last if it moves that file. None moves to an earlier rank.
    fn next_move(&self, vnode: Vnode, load: Load, others_give_way: bool) -> Move {
        let (mut rank, own) = self.files.get(&vnode).map(|it| (it.rank, it.load.time)).unwrap_or_default();
        let mut loads = self.loads;
        loads[rank] -= own;
        // No file takes more than half of what is left of rank 0, so that small ones need no call to their manager.
        if rank == 0 && loads[0] + 2 * load.time <= MARGIN {
            return Move { vnode, rank, load };
        }
        rank = rank.max(1);
        let (mut total, mut largest) = (load.time, None);
        for (each, others) in (1..).zip(&loads[1..RANKS - 1]) {
            total += *others;
            largest = largest.max(self.large[each].iter().rfind(|it| it.1 != vnode).copied());
            if each >= rank && total > delay_of(each) {
                match largest.filter(|&(time, _)| others_give_way && time > load.time) {
                    Some((_, other)) => {
                        return Move { vnode: other, rank: each + 1, load: self.files[&other].load };
                    }
                    None => rank = each + 1,
                }
            }
        }
        Move { vnode, rank, load }
    }

    fn make(&mut self, Move { vnode, rank, load }: Move, note: impl FnOnce() -> Option<Noted>) {
        let former = self.take(vnode).unwrap_or_default();
        let noted = if rank == former.rank { former.noted } else { note() };
        self.loads[rank] += load.time;
        self.large[rank].extend(load.is_large.then_some((load.time, vnode)));
        self.files.insert(vnode, Ranked { rank, load, noted });
    }

    fn take(&mut self, vnode: Vnode) -> Option<Ranked> {
        let file = self.files.remove(&vnode)?;
        self.loads[file.rank] -= file.load.time;
        self.large[file.rank].remove(&(file.load.time, vnode));
        Some(file)
    }

    pub fn remove(&mut self, vnode: Vnode) {
        self.take(vnode);
    }

    pub fn total_time(&self) -> Duration {
        self.loads.iter().sum()
    }

    pub fn slower_than(&self, time: Duration) -> Vec<Vnode> {
        self.files.iter().filter(|(_, it)| it.load.time > time).map(|(&vnode, _)| vnode).collect()
    }
}

impl Vfs {
    /// Comes before a program can see the pages that the kernel has of an open file, with `more_bytes` of new ones.
    pub(crate) async fn allow_for_sweep(&self, vnode: Vnode, more_bytes: u64) -> Result<()> {
        self.vnodes.with(vnode, |it| {
            it.cached_bytes = it.cached_bytes.min(*it.sizes.end()).saturating_add(more_bytes)
        });
        let mut others_give_way = true;
        while let Some(pages) = self.pages.of(vnode) {
            let bytes = self.vnodes.with(vnode, |known| known.cached_bytes);
            let time = self.lapses.keeper.sweep_time(Cached { bytes, mappings: pages.mappings() });
            let load = Load { time, is_large: bytes >= LARGE_FROM_BYTES };
            let step = self.ranks.borrow().next_move(vnode, load, others_give_way);
            let (moved, rank) = (step.vnode, step.rank as u8);
            if rank <= self.vnodes.with(moved, |known| known.announced_rank) {
                self.ranks.borrow_mut().make(step, || self.lapses.notes.write(&Note::Slow(moved, rank)));
                if moved == vnode {
                    self.watch_for_forks();
                    break;
                }
            } else if moved == vnode {
                Box::pin(self.announce_rank(vnode, rank)).await?;
            } else {
                let announced = self.host.timeout(GIVING_WAY_TIME_MAX, self.announce_rank(moved, rank));
                others_give_way = matches!(Box::pin(announced).await, Ok(Ok(())));
            }
        }
        Ok(())
    }

    async fn announce_rank(&self, vnode: Vnode, rank: u8) -> Result<()> {
        self.client.mark_slow(vnode.ino(), delay_of(rank.into())).await?;
        if self.pages.of(vnode).is_some() {
            self.vnodes.with(vnode, |known| known.announced_rank = rank.max(known.announced_rank));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the file's delay.
    fn grow(ranks: &mut Ranks, file: u64, millis: u64) -> Duration {
        let load = Load { time: Duration::from_millis(millis), is_large: millis >= 100 };
        loop {
            let step = ranks.next_move(Vnode(file), load, true);
            let (moved, rank) = (step.vnode, step.rank);
            assert!(ranks.files.get(&moved).is_none_or(|it| it.rank <= rank));
            ranks.make(step, || None);
            if moved == Vnode(file) {
                return delay_of(rank);
            }
        }
    }

    fn assert_all_in_time(ranks: &Ranks) {
        for Ranked { rank, .. } in ranks.files.values() {
            let earlier = ranks.files.values().filter(|it| it.rank <= *rank);
            assert!(earlier.map(|it| it.load.time).sum::<Duration>() <= MARGIN + delay_of(*rank));
        }
    }

    #[test]
    fn each_file_is_swept_by_the_end_of_its_rank_and_small_ones_stay_in_the_first() {
        let mut ranks = Ranks::default();
        for step in 1..=400 {
            for file in 1..=10 {
                grow(&mut ranks, file, step * file);
                assert_all_in_time(&ranks);
                let small = Load { time: Duration::from_micros(100), is_large: false };
                assert_eq!(ranks.next_move(Vnode(99), small, true).rank, 0);
            }
        }
        (1..=10).for_each(|file| ranks.remove(Vnode(file)));
        assert_eq!((ranks.loads, ranks.large), Default::default());
    }

    #[test]
    fn a_scenes_delay_does_not_depend_on_the_packs() {
        let delays = |packs: u64| {
            let mut ranks = Ranks::default();
            for pack in 0..packs {
                (1..=70).for_each(|step| _ = grow(&mut ranks, 1000 + pack, 10 * step));
            }
            let delays = Vec::from_iter((0..100).map(|scene| grow(&mut ranks, scene, 20)));
            assert_all_in_time(&ranks);
            delays
        };
        assert!(delays(0)[99] < Duration::from_millis(2500));
        (1..=50).for_each(|packs| assert_eq!(delays(packs), delays(0), "beside {packs} packs"));
    }
}
