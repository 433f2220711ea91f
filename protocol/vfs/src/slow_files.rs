//! Files whose pages the keeper could not drop before the lease ends.
//!
//! Each open file has a **rank**, and the keeper sweeps the ranks in turn. Rank 0 holds as much as it can sweep in half the
//! margin, and each further rank as much as all before it. So the time by which a file is swept never depends on what is
//! opened later. A file gets a rank above 0 only once its manager knows that time. After a lease has ended, only the writers
//! of such a file wait for it.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::error::Result;
use crate::ids::Vnode;
use crate::lapses::MARGIN;
use crate::notes::{Note, Noted};
use crate::vfs::Vfs;

/// The last ends after 256 s, and takes whatever no other has room for.
const RANKS: u8 = 11;
const SAFETY_FACTOR: u32 = 2;

#[derive(Default)]
pub(crate) struct Ranks {
    loads: [Duration; RANKS as usize],
    files: BTreeMap<Vnode, Ranked>,
}

#[derive(Default)]
struct Ranked {
    rank: u8,
    time: Duration,
    _noted: Option<Noted>,
}

/// By when the keeper should have swept this rank and all before it.
fn end_of(rank: u8) -> Duration {
    MARGIN / SAFETY_FACTOR * (1 << rank)
}

impl Ranks {
    /// A file never moves to an earlier rank.
    fn choose(&self, vnode: Vnode, time: Duration) -> u8 {
        let (own_rank, own_time) = self.files.get(&vnode).map(|it| (it.rank, it.time)).unwrap_or_default();
        let has_room = |&rank: &u8| {
            let others =
                self.loads[usize::from(rank)] - if rank == own_rank { own_time } else { Duration::ZERO };
            // No file takes more than half of what is left of rank 0, so that small ones need no call to their manager.
            if rank == 0 { others + 2 * time <= end_of(0) } else { others + time <= end_of(rank - 1) }
        };
        (own_rank..RANKS).find(has_room).unwrap_or(RANKS - 1)
    }

    fn place(&mut self, vnode: Vnode, rank: u8, time: Duration, note: impl FnOnce() -> Option<Noted>) {
        let file = self.files.entry(vnode).or_default();
        self.loads[usize::from(file.rank)] -= std::mem::replace(&mut file.time, time);
        self.loads[usize::from(rank)] += time;
        if rank != file.rank {
            *file = Ranked { rank, time, _noted: note() };
        }
    }

    pub fn remove(&mut self, vnode: Vnode) {
        if let Some(file) = self.files.remove(&vnode) {
            self.loads[usize::from(file.rank)] -= file.time;
        }
    }
}

impl Vfs {
    /// Comes before a program can see the pages that the kernel has of an open file, with `more_bytes` of new ones.
    pub(crate) async fn allow_for_sweep(&self, vnode: Vnode, more_bytes: u64) -> Result<()> {
        self.vnodes.with(vnode, |it| {
            it.cached_bytes = it.cached_bytes.min(*it.sizes.end()).saturating_add(more_bytes)
        });
        while self.pages.of(vnode).is_some() {
            let (bytes, announced) =
                self.vnodes.with(vnode, |known| (known.cached_bytes, known.announced_rank));
            let time = self.lapses.keeper.sweep_time(bytes);
            let rank = self.ranks.borrow().choose(vnode, time);
            if rank <= announced {
                self.ranks
                    .borrow_mut()
                    .place(vnode, rank, time, || self.lapses.notes.write(&Note::Slow(vnode, rank)));
                break;
            }
            Box::pin(self.client.mark_slow(vnode.ino(), SAFETY_FACTOR * end_of(rank) - MARGIN)).await?;
            self.vnodes.with(vnode, |known| known.announced_rank = rank.max(known.announced_rank));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_file_is_swept_by_the_end_of_its_rank_and_small_ones_stay_in_the_first() {
        let mut ranks = Ranks::default();
        for step in 1..=400 {
            for file in 1..=10 {
                let (vnode, time) = (Vnode(file), Duration::from_millis(step * file));
                ranks.place(vnode, ranks.choose(vnode, time), time, || None);
                for Ranked { rank, .. } in ranks.files.values() {
                    let earlier = ranks.files.values().filter(|it| it.rank <= *rank);
                    assert!(earlier.map(|it| it.time).sum::<Duration>() <= end_of(*rank));
                }
                assert_eq!(ranks.choose(Vnode(99), Duration::from_micros(100)), 0);
            }
        }
        (1..=10).for_each(|file| ranks.remove(Vnode(file)));
        assert_eq!(ranks.loads, Ranks::default().loads);
    }
}
