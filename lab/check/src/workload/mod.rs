//! What the clients do: a random mix of steps on a few files that all nodes fight over.

mod canvas;
mod counters;
mod held;
mod keepsakes;
mod labels;
mod loans;
mod permissions;
mod ranges;
mod scenes;
mod shared;
mod sheets;
mod stencils;
mod symlinks;
mod tree;
mod watchers;

use std::cell::RefCell;
use std::time::Duration;

pub(crate) use canvas::OPEN_TO_MAP;
pub(crate) use watchers::Sight;

use crate::content::{CELL_BYTES, Mark};
use crate::{Access, Call, Fault, Line, Mount, Nanos, Reply};

const REATTACH_PAUSE: Duration = Duration::from_millis(100);
/// Reads are of whole cells, and this is under the most that FUSE passes on in one piece.
const READ_BYTES: usize = 20_000 * CELL_BYTES as usize;
const FILE_BYTES_MAX: usize = 256 << 20;
/// Small enough to be stored in an inode.
const TINY_CELLS: u64 = 150;

#[derive(Debug, Clone, Copy)]
pub struct Plan {
    pub nodes: usize,
    pub workers_per_node: usize,
    /// The mean pause between steps.
    pub pause: Duration,
    pub file_bytes_max: u64,
    /// About how many files are kept.
    pub keepsakes: usize,
    /// How often each kind of step is taken: ledger writes, ledger reads, appends, log reads, scene
    /// changes, scene reads, counters, keepsakes, directories, labels, held scenes, range locks, sheets,
    /// stencils, symbolic links and loans.
    pub mix: [u32; 16],
}

impl Plan {
    pub const EVEN_MIX: [u32; 16] = [3, 5, 1, 2, 3, 4, 1, 2, 1, 1, 1, 1, 2, 2, 1, 1];
    pub const STENCILS: usize = 13;
    pub const LINKS: usize = 14;
    pub const LOANS: usize = 15;
}

/// Which of the steps one process takes. A process that has lost a lock can change no file, so the others must be taken
/// elsewhere if they are never to fail.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Part {
    All,
    Locks,
    AllButLocks,
}

pub struct Worker<M: Mount, N> {
    pub part: Part,
    mount: M,
    note: N,
    plan: Plan,
    node: usize,
    random: RefCell<fastrand::Rng>,
}

/// The files that a worker keeps open from one step to the next.
struct Desk<F> {
    stencils: stencils::Stencils<F>,
    held: held::Held<F>,
    readers: shared::Readers<F>,
    loans: Vec<loans::Loan<F>>,
}

/// A call whose beginning has been noted.
#[must_use]
struct Pending(u64);

impl<M: Mount, N: Fn(Line)> Worker<M, N> {
    pub fn new(mount: M, note: N, plan: Plan, node: usize, seed: u64) -> Self {
        Worker {
            part: Part::All,
            mount,
            note,
            plan,
            node,
            random: RefCell::new(fastrand::Rng::with_seed(seed)),
        }
    }

    pub(crate) async fn attach(&self) -> Result<(), Fault> {
        self.mount.attach().await
    }

    pub async fn prepare(&self) -> Result<(), Fault> {
        self.mount.attach().await?;
        for dir in [&scenes::DIRS[..], &keepsakes::DIRS, &tree::DIRS].concat() {
            self.mount.mkdir(dir).await?;
        }
        for path in
            shared::paths().chain(counters::paths()).chain(sheets::paths()).chain([ranges::PATH.into()])
        {
            self.mount.close(self.mount.open(&path, Access::Create).await?).await?;
        }
        if self.plan.mix[Plan::STENCILS] > 0 {
            self.mount.mkdir(stencils::DIR).await?;
        }
        self.prepare_labels().await
    }

    /// `rank` tells apart the workers on one node.
    pub async fn work(&self, rank: usize, is_over: impl Fn() -> bool) {
        while !is_over() {
            if self.mount.attach().await.is_ok() {
                let mut desk = Desk {
                    readers: Default::default(),
                    held: None,
                    stencils: Default::default(),
                    loans: Vec::new(),
                };
                while !is_over() && self.step(rank, &mut desk).await.is_ok() {
                    self.linger().await;
                }
            }
            self.mount.sleep(REATTACH_PAUSE).await;
        }
    }

    /// Fails if a call did, after which the worker starts afresh.
    async fn step(&self, rank: usize, desk: &mut Desk<M::File>) -> Result<(), Fault> {
        let Desk { readers, held, stencils, loans } = desk;
        let mut ticket = self.below(self.plan.mix.iter().sum::<u32>().into()) as i64;
        let kind = self.plan.mix.iter().take_while(|&&share| {
            ticket -= i64::from(share);
            ticket >= 0
        });
        // A node's cells in a ledger have one writer; and `fcntl` does not keep threads apart.
        let kind = kind.count();
        let takes_locks = matches!((kind, rank), (6, 0) | (11, _));
        match (kind, rank) {
            _ if self.part == if takes_locks { Part::AllButLocks } else { Part::Locks } => Ok(()),
            (0, 0) => self.write_ledger().await,
            (6, 0) => self.use_counter().await,
            (0 | 1 | 6, _) => self.read_ledger(readers).await,
            (2, _) => self.append().await,
            (3, _) => self.read_log(readers).await,
            (4, _) => self.change_scene().await,
            (5, _) => self.read_scene().await,
            (7, _) => self.tend_keepsakes().await,
            (8, _) => self.shuffle_directories().await,
            (9, _) => self.use_label().await,
            (10, _) => self.hold_a_scene(held).await,
            (11, _) => self.lock_ranges().await,
            (Plan::STENCILS, _) => self.use_stencils(stencils).await,
            (Plan::LINKS, _) => self.use_link().await,
            (Plan::LOANS, _) => self.use_loans(loans).await,
            _ => self.use_sheet(rank, readers).await,
        }
    }

    /// Reads everything back, once all work has stopped.
    pub async fn audit(&self) {
        let audit = async {
            self.mount.attach().await?;
            self.audit_shared().await?;
            self.audit_sheets().await?;
            self.audit_scenes().await?;
            self.audit_counters().await?;
            self.audit_labels().await?;
            self.audit_keepsakes(&[]).await?;
            if self.plan.mix[Plan::STENCILS] > 0 {
                self.audit_stencils().await?;
            }
            if self.plan.mix[Plan::LINKS] > 0 {
                self.audit_links().await?;
            }
            self.audit_tree().await
        };
        drop(self.record(Call::Audit, audit).await);
    }

    /// Whether this node can still save.
    pub async fn save_once_more(&self) -> bool {
        self.keep(self.fresh_mark(self.plan.file_bytes_max)).await.is_ok()
    }

    fn below(&self, bound: u64) -> u64 {
        self.random.borrow_mut().u64(..bound.max(1))
    }

    fn one_in(&self, odds: u64) -> bool {
        self.below(odds) == 0
    }

    /// Mostly small, and now and then as long as `bytes_max`.
    fn fresh_mark(&self, bytes_max: u64) -> Mark {
        let cells_max = bytes_max / CELL_BYTES;
        let bound = [TINY_CELLS, cells_max / 8, cells_max / 8, cells_max][self.below(4) as usize];
        let cells = 1 + self.below(bound.min(cells_max));
        Mark::fresh(&mut self.random.borrow_mut(), cells)
    }

    /// Mostly brief, and now and then long enough for a fault to strike.
    async fn linger(&self) {
        let mean = self.plan.pause.as_nanos() as u64 * if self.one_in(20) { 10 } else { 1 };
        self.mount.sleep(Duration::from_nanos(self.below(2 * mean))).await;
    }

    fn begin(&self, call: Call) -> Pending {
        self.begin_at(self.mount.now(), call)
    }

    fn begin_at(&self, at: Nanos, call: Call) -> Pending {
        let id = self.below(u64::MAX);
        (self.note)(Line::Began { id, node: self.node, at, call });
        Pending(id)
    }

    /// Passes on the failures that leave descriptors in doubt.
    fn end(&self, Pending(id): Pending, at: Nanos, outcome: Result<Reply, Fault>) -> Result<Reply, Fault> {
        let reply = outcome.unwrap_or_else(Reply::Failed);
        (self.note)(Line::Ended { id, at, reply: reply.clone() });
        match reply {
            Reply::Failed(fault) if !matches!(fault, Fault::NotFound | Fault::Exists) => Err(fault),
            reply => Ok(reply),
        }
    }

    async fn record<T: Into<Reply>>(
        &self,
        call: Call,
        action: impl Future<Output = Result<T, Fault>>,
    ) -> Result<Reply, Fault> {
        let pending = self.begin(call);
        let outcome = action.await;
        self.end(pending, self.mount.now(), outcome.map(Into::into))
    }

    /// Records something that must simply succeed.
    async fn must<T>(&self, what: &str, action: impl Future<Output = Result<T, Fault>>) -> Result<T, Fault> {
        let pending = self.begin(Call::Step(what.to_owned()));
        let outcome = action.await;
        let reply = outcome.as_ref().map(|_| Reply::Done).map_err(Clone::clone);
        drop(self.end(pending, self.mount.now(), reply));
        outcome
    }

    async fn read_to_end(&self, file: &M::File, offset: u64) -> Result<Vec<u8>, Fault> {
        let mut bytes = self.mount.read(file, offset, READ_BYTES).await?;
        let mut last = bytes.len();
        // A size that is wildly wrong must not take all memory before it is reported.
        while last == READ_BYTES && bytes.len() < FILE_BYTES_MAX {
            let more = self.mount.read(file, offset + bytes.len() as u64, READ_BYTES).await?;
            last = more.len();
            bytes.extend(more);
        }
        Ok(bytes)
    }

    /// Makes a file that holds `mark`, by a straight or a crooked road, and closes it without an `fsync`.
    async fn write_file(&self, path: &str, mark: Mark) -> Result<(), Fault> {
        let (mount, mut bytes) = (&self.mount, mark.fill(0));
        let mut file = mount.open(path, Access::Create).await?;
        let road = self.below(8);
        if road < 2 {
            mount.write(&file, 0, self.fresh_mark(self.plan.file_bytes_max).fill(0)).await?;
        }
        if road == 0 {
            mount.close(file).await?;
            file = mount.open(path, Access::Truncate).await?;
        } else if road == 1 {
            mount.truncate(&file, self.below(mark.bytes())).await?;
        }
        let split = self.below(mark.bytes());
        let mut pieces = [(split, bytes.split_off(split as usize)), (0, bytes)];
        if road != 2 {
            pieces.reverse();
        }
        for (offset, piece) in pieces.into_iter().filter(|(_, piece)| !piece.is_empty()) {
            match road % 2 {
                0 => mount.stream(&file, offset, piece).await?,
                _ => mount.write(&file, offset, piece).await?,
            }
        }
        if road == 3 {
            self.label_unsaved_file(&file, mark).await?;
        }
        mount.close(file).await
    }

    async fn read_file(&self, file: &M::File) -> Result<Reply, Fault> {
        let bytes = self.read_to_end(file, 0).await?;
        Ok(crate::content::whole(&bytes).map_or_else(Reply::Garbage, Reply::Holds))
    }
}

impl From<()> for Reply {
    fn from((): ()) -> Reply {
        Reply::Done
    }
}

impl From<bool> for Reply {
    fn from(is_granted: bool) -> Reply {
        if is_granted { Reply::Done } else { Reply::Denied }
    }
}

impl From<u64> for Reply {
    fn from(size: u64) -> Reply {
        Reply::Size(size)
    }
}
