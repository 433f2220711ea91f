//! Turns a seed into steps. It looks at the oracle, so that most calls name things that exist, and never at larkfs.

mod calls;
mod profile;
mod targets;
mod values;

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use fastrand::Rng;
use rustix::fs::{FileType, OFlags};

use crate::answer::Ino;
use crate::identity::Identity;
use crate::oracle::Name;
use crate::state::State;
use crate::step::{Call, Fd, Location, MOUNTS, Node, Octal, OpenFlags, Program, Step};
use profile::Profile;

const PROGRAMS_PER_NODE: u8 = 3;

/// The lengths of idle gaps in milliseconds, and the mean number of steps between two gaps of each length.
const GAPS: [(Range<u64>, u32); 5] = [
    // The kernel's names and attributes expire.
    (60..200, 1_000),
    // Buffered writes are saved, and removed files are freed.
    (1_100..2_500, 5_000),
    // A node stops expecting a program to go on as it began.
    (10_500..14_000, 40_000),
    // The mount forgets recent names, and idle nodes leave their shards' rolls.
    (62_000..95_000, 60_000),
    // Unused tokens are given back.
    (335_000..345_000, 600_000),
];
const STEPS_BETWEEN_PAUSES: u32 = 5_000;
/// Longer than a lease.
const LAPSE_MILLIS: Range<u64> = 2_500..4_000;
/// Long enough for a resumed node to get a new lease.
const RECOVERY_MILLIS: Range<u64> = 300..2_000;
/// How many steps are made while a node is paused, and then mostly on that node.
const PAUSE_STEPS: Range<u32> = 5..60;
/// Long enough for the kernel to be allowed to keep attributes again after a change.
const QUIET_MILLIS: Range<u64> = 300..400;
const MODES_CHANGED_IN_USE: usize = 4;
const LOOKS_BEFORE_CHANGE: usize = 10;

/// What to generate. The same workload always gives the same steps.
#[derive(Clone, Copy)]
pub struct Workload {
    pub seed: u64,
    /// After this many calls, every node reads everything once, and the run ends.
    pub calls: u64,
    /// Longer idle gaps are left out.
    pub longest_idle: Duration,
    /// Multiples of the usual frequencies of idle gaps and of pauses.
    pub gap_rate: f64,
    pub pause_rate: f64,
}

/// What the steps concentrate on, for a number of steps.
#[derive(Clone, Copy)]
enum Phase {
    Ordinary,
    /// The other nodes use what this one holds.
    Paused(Node, u32),
    /// This node uses what it holds, which may have changed.
    Resumed(Node, u32),
    Audit,
}

/// The source of one run's steps.
pub(crate) struct Generator {
    rng: Rng,
    workload: Workload,
    profile: Profile,
    phase: Phase,
    queue: VecDeque<Step>,
    /// The inodes that were used last. Bugs need several calls on one inode, so these are favoured.
    recent: VecDeque<Ino>,
    /// Calls that a paused node made before, to be made again once the others have had their turn.
    repeats: Vec<Step>,
}

impl Generator {
    pub fn new(workload: Workload) -> Generator {
        let mut rng = Rng::with_seed(workload.seed);
        let mut profile = Profile::draw(&mut rng);
        profile.gap_rate *= workload.gap_rate;
        profile.pause_rate *= workload.pause_rate;
        let (queue, recent, repeats) = Default::default();
        let mut generator =
            Generator { rng, workload, profile, phase: Phase::Ordinary, queue, recent, repeats };
        (0..MOUNTS * PROGRAMS_PER_NODE).for_each(|number| generator.start(Program(number)));
        generator
    }

    pub fn next(&mut self, state: &State, calls_made: u64) -> Option<Step> {
        while self.queue.is_empty() {
            match self.phase {
                Phase::Audit => return None,
                _ if calls_made >= self.workload.calls => self.audit(state),
                _ => {
                    self.pass_time(state);
                    self.add_calls(state);
                }
            }
        }
        self.queue.pop_front()
    }

    /// The first program on each node is root, so that any permission can be undone.
    fn start(&mut self, program: Program) {
        let identity = if program.0 < MOUNTS { Identity::ROOT } else { self.identity() };
        let umask = Octal(self.pick(&[0, 0, 0o002, 0o022]));
        self.queue.push_back(Step::Start { program, node: Node(program.0 % MOUNTS), identity, umask });
    }

    fn pass_time(&mut self, state: &State) {
        for (millis, steps_between) in GAPS {
            if self.rng.f64() * f64::from(steps_between) < self.profile.gap_rate {
                self.idle(millis);
            }
        }
        self.phase = match self.phase {
            Phase::Ordinary if self.rng.f64() * f64::from(STEPS_BETWEEN_PAUSES) < self.profile.pause_rate => {
                let node = Node(self.rng.u8(..MOUNTS));
                self.queue.push_back(Step::Pause(node));
                if self.chance(60) {
                    self.idle(LAPSE_MILLIS);
                }
                self.favour_holdings_of(state, node);
                if self.chance(70) {
                    self.plan_repeats(state, node);
                }
                Phase::Paused(node, self.rng.u32(PAUSE_STEPS))
            }
            Phase::Paused(node, 0) => {
                // Otherwise the next calls meet the node while it is still paused.
                if self.chance(60) {
                    self.queue.push_back(Step::Resume);
                    if self.chance(50) {
                        self.idle(RECOVERY_MILLIS);
                    }
                }
                self.queue.extend(self.repeats.drain(..));
                Phase::Resumed(node, self.rng.u32(PAUSE_STEPS))
            }
            Phase::Resumed(_, 0) => {
                self.queue.push_back(Step::Resume);
                Phase::Ordinary
            }
            Phase::Paused(node, left) => Phase::Paused(node, left - 1),
            Phase::Resumed(node, left) => Phase::Resumed(node, left - 1),
            phase => phase,
        };
    }

    fn idle(&mut self, millis: Range<u64>) {
        let millis = self.rng.u64(millis);
        if Duration::from_millis(millis) <= self.workload.longest_idle {
            self.queue.push_back(Step::Idle { millis });
        }
    }

    /// Ends every program, and has a new one on each node look at every name.
    fn audit(&mut self, state: &State) {
        self.phase = Phase::Audit;
        self.queue.push_back(Step::Resume);
        self.queue.extend(state.programs.keys().map(|&program| Step::Exit(program)));
        let names = state.oracle.names.iter().map(|name| (name.path.as_str(), name.kind));
        for program in (0..MOUNTS).map(Program) {
            self.start(program);
            for (path, kind) in names.clone().chain([("/", FileType::Directory)]) {
                let (fd, at) = (Fd(0), Location::path(path));
                let contents = match kind {
                    FileType::Directory => Call::List { fd, buffer_bytes: 4096 },
                    FileType::RegularFile => Call::ReadSparse(fd),
                    _ => Call::ReadLink(at.clone()),
                };
                let flags = OpenFlags::new(OFlags::RDONLY | OFlags::NOFOLLOW);
                let (stat, xattrs) =
                    (Call::Stat { at: at.clone(), follow: false }, Call::ListXattrs(at.clone()));
                let calls =
                    [stat, xattrs, Call::Open { fd, at, flags, mode: Octal(0) }, contents, Call::Close(fd)];
                self.queue.extend(calls.map(|call| Step::Call(program, call)));
            }
        }
        self.change_modes_in_use(state);
    }

    /// The kernel keeps only attributes that have been quiet and are asked for again and again, and only for a moment.
    /// Random calls seldom change those, so every run ends by doing that on purpose.
    fn change_modes_in_use(&mut self, state: &State) {
        let can_be_opened = |name: &&Name| matches!(name.kind, FileType::Directory | FileType::RegularFile);
        let names =
            self.rng.choose_multiple(state.oracle.names.iter().filter(can_be_opened), MODES_CHANGED_IN_USE);
        self.idle(QUIET_MILLIS);
        for Name { path, .. } in names {
            let (fd, at, node) = (Fd(0), Location::path(path), self.rng.u8(..MOUNTS));
            let (watcher, changer) = (Program(node), Program((node + 1) % MOUNTS));
            let open =
                Call::Open { fd, at: at.clone(), flags: OpenFlags::new(OFlags::RDONLY), mode: Octal(0) };
            let look = Step::Call(watcher, Call::Stat { at: Location::of(fd), follow: true });
            let change = Step::Call(changer, Call::ChangeMode { at, mode: Octal(self.rng.u32(..=0o777)) });
            self.queue.push_back(Step::Call(watcher, open));
            self.queue.extend(std::iter::repeat_n(look.clone(), LOOKS_BEFORE_CHANGE));
            self.queue.extend([change, look, Step::Call(watcher, Call::Close(fd))]);
        }
    }

    fn chance(&mut self, percent: u8) -> bool {
        self.rng.u8(..100) < percent
    }

    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.rng.usize(..choices.len())]
    }
}
