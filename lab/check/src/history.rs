//! What clients sent and got back, and when their nodes were harmed.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::content::{Mark, Run};
use crate::doors::Door;
use crate::{Fault, Grip, Label};

pub type Nanos = u64;
/// One descriptor, from open to close.
pub type Session = u64;

const UNHURRIED_STEPS: [&str; 3] = ["lock", "move a directory", "fill and remove a directory"];

/// The files that are written in pieces.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Shared {
    /// Each node overwrites its own cells.
    Ledger(u8),
    /// All nodes append.
    Log(u8),
    /// Each node stores to its own pages, through a mapping.
    Canvas,
    /// The node of this number saves over all of it.
    Sheet(u8),
}

/// One of two names that files are moved between.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Place {
    pub pair: u8,
    pub side: u8,
}

impl Place {
    /// The pairs from this one on are for symbolic links.
    pub const FIRST_LINK: u8 = 5;
    pub const LINKS: u8 = 2;
}

/// A change to a sparse file. All but writes save what came before them, and themselves.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Edit {
    Write {
        cell: u64,
        mark: Mark,
    },
    /// `count` writes, to every other cell.
    Speckle {
        cell: u64,
        count: u64,
        mark: Mark,
    },
    Punch {
        cell: u64,
        cells: u64,
        grow: bool,
    },
    Resize {
        cells: u64,
    },
    /// `fallocate`, which can only lengthen it.
    Reserve {
        cells: u64,
    },
    Save,
}

impl Edit {
    pub(crate) fn specks(first: u64, count: u64) -> impl Iterator<Item = u64> {
        (0..count).map(move |speck| first + 2 * speck)
    }
}

/// A way to look at a sparse file.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Gaze {
    /// All of it, in one call.
    Read,
    Size,
    /// `SEEK_DATA` or `SEEK_HOLE`.
    Seek {
        from: u64,
        for_data: bool,
    },
    /// All of it, as far as the kernel thinks that it goes: by `copy_file_range`, or else by `sendfile`.
    Pages {
        opened_at: Nanos,
        by_copy: bool,
    },
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum Call {
    /// `cell` is zero for an append.
    Write {
        file: Shared,
        session: Session,
        cell: u64,
        mark: Mark,
    },
    /// `fsync`, or `close`.
    Save {
        session: Session,
        close: bool,
    },
    /// Gives `Records` up to the end of a log, or `Runs` for any other file.
    Read {
        file: Shared,
        cell: u64,
        cells: u64,
    },
    /// Reads part of a ledger through a mapping.
    Touch {
        file: Shared,
        cell: u64,
        cells: u64,
        mapped_at: Nanos,
    },
    Size {
        file: Shared,
    },

    /// Replaces all of a sheet's contents in place, and closes it.
    Rewrite {
        sheet: u8,
        mark: Mark,
    },

    Edit {
        id: u64,
        edit: Edit,
    },
    Look {
        id: u64,
        gaze: Gaze,
    },
    /// One that was just listed.
    OpenStencil {
        id: u64,
    },
    RemoveStencil {
        id: u64,
    },

    /// Gives a closed file the name, by `rename` or `link`, or makes an empty one with `O_EXCL`.
    Publish {
        to: Place,
        mark: Mark,
        replace: bool,
    },
    /// To the other side.
    Move {
        from: Place,
        replace: bool,
    },
    Remove {
        at: Place,
    },
    /// Timed around the `open`. The contents are read later, when the name may be gone.
    Load {
        at: Place,
    },
    /// Through a descriptor that has been open since the file held `mark`. Scenes are never changed.
    Reread {
        mark: Mark,
    },
    /// By `stat` or in a listing.
    Exists {
        at: Place,
    },

    /// Under a lock, having read `seen`: writes `mark` and saves it.
    Swap {
        counter: u8,
        seen: Mark,
        mark: Mark,
    },
    /// Reads a counter with no lock.
    Peek {
        counter: u8,
    },

    /// Takes, changes or gives up a lock on some bytes.
    Grip {
        session: Session,
        bytes: Range<u64>,
        grip: Grip,
        wait: bool,
    },
    /// A read, or a save, which must fail if the session has lost a lock.
    Confirm {
        session: Session,
    },

    /// Lets a stranger in, or shuts them out.
    Permit {
        door: Door,
        admitted: bool,
    },
    /// As that stranger.
    Knock {
        door: Door,
    },

    Label {
        label: Label,
        mark: Mark,
    },
    ReadLabel {
        label: Label,
    },

    /// Writes a file that is named for its contents, and closes it.
    Keep {
        mark: Mark,
    },
    Discard {
        mark: Mark,
    },
    Fetch {
        mark: Mark,
    },
    Inventory,

    /// The node is asked to stop, and does.
    Stop,

    /// A step whose right answer needs no history: see [`Reply::Absurd`].
    Step(String),
    /// A node's last look at everything, after all faults have healed.
    Audit,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum Reply {
    Done,
    Size(u64),
    Runs(Vec<Run>),
    Records(Vec<Mark>),
    Holds(Mark),
    Shape {
        size: u64,
        digest: u64,
    },
    /// `None` for `ENXIO`.
    Offset(Option<u64>),
    /// A lock was in the way, or a permission was lacking.
    Denied,
    /// Bytes that nobody wrote there.
    Garbage(String),
    /// A state of the namespace that no order of calls explains.
    Absurd(String),
    Failed(Fault),
}

#[derive(Debug, Clone, PartialEq)]
pub struct Event {
    pub node: usize,
    pub call: Call,
    pub began: Nanos,
    /// `Nanos::MAX` if it never returned.
    pub ended: Nanos,
    pub reply: Option<Reply>,
}

impl Event {
    /// Whether it failed, other than by finding a name absent or taken.
    pub fn is_error(&self) -> bool {
        !matches!(self.fault(), None | Some(Fault::NotFound | Fault::Exists))
    }

    /// False if it waits for other clients, or dawdles on purpose.
    pub fn is_hurried(&self) -> bool {
        match &self.call {
            Call::Step(what) => !UNHURRIED_STEPS.contains(&what.as_str()),
            Call::Edit { edit: Edit::Speckle { .. }, .. } => false,
            call => !matches!(call, Call::Swap { .. } | Call::Grip { wait: true, .. } | Call::Audit),
        }
    }

    /// Whether it is a save that a full cluster has refused. No other call is excused from the limit on stalls.
    pub fn found_no_room(&self) -> bool {
        self.needs_room() && self.fault() == Some(&Fault::NoSpace)
    }

    /// Whether it stores data, or must first save what its node has written.
    fn needs_room(&self) -> bool {
        use Call::*;
        match &self.call {
            Write { .. } | Save { .. } | Rewrite { .. } | Keep { .. } | Publish { .. } => true,
            Edit { .. } => true,
            Look { gaze, .. } => matches!(gaze, Gaze::Pages { by_copy: true, .. }),
            Read { file, .. } => matches!(file, Shared::Log(_)),
            Step(what) => what.starts_with("write") || what.starts_with(crate::noise::MAKE_NOISE),
            _ => false,
        }
    }

    pub(crate) fn is_done(&self) -> bool {
        self.reply == Some(Reply::Done)
    }

    pub fn fault(&self) -> Option<&Fault> {
        match &self.reply {
            Some(Reply::Failed(fault)) => Some(fault),
            _ => None,
        }
    }
}

impl fmt::Display for Event {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        // Wall-clock times are shown within their hour.
        let seconds = |time: Nanos| (time % 3_600_000_000_000) as f64 / 1e9;
        write!(f, "node {} {:?} at {:.6}", self.node, self.call, seconds(self.began))?;
        match &self.reply {
            Some(reply) => write!(f, "..{:.6} -> {:.400}", seconds(self.ended), format!("{reply:?}")),
            None => write!(f, ", never answered"),
        }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum OutageKind {
    /// Its process ended, so its own callers may fail.
    Crash,
    /// It was paused or cut off, or its link was slow or sick, so it may have lost its locks.
    Absence,
    /// Its disk was slow, hung or failed. Its own callers may have had to wait, but no error is excused.
    SickDisk,
    /// The guard of its mount was frozen too, so its mapped pages may be stale meanwhile.
    GuardFrozen,
    /// The guard died too, so the mappings of that time may be stale for good.
    GuardKilled,
    /// Its mount ended with it, as the former default mount does, so the descriptors of that time are dead for good.
    Unmount,
}

#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Outage {
    pub node: usize,
    pub kind: OutageKind,
    pub from: Nanos,
    pub until: Nanos,
}

impl Call {
    /// Keeping a scene open `O_RDWR` while it is published.
    pub(crate) fn hold(mark: Mark) -> Call {
        Call::Step(format!("hold {mark:?}"))
    }

    /// Closing such a scene.
    pub(crate) fn let_go_of(mark: Mark) -> Call {
        Call::Step(format!("let go of {mark:?}"))
    }
}

/// A line of a recording. A call's beginning is noted before it is made, since it may never return.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum Line {
    Began {
        id: u64,
        node: usize,
        at: Nanos,
        call: Call,
    },
    Ended {
        id: u64,
        at: Nanos,
        reply: Reply,
    },
    Outage(Outage),
    /// What `df` calls used, with one more save.
    Fill {
        at: Nanos,
        percent: u64,
    },
}

#[derive(Debug, Clone, Default)]
pub struct History {
    /// In the order in which they began.
    pub events: Vec<Event>,
    pub outages: Vec<Outage>,
    /// Whether the disks were small enough that "no space" is a right answer.
    pub may_fill: bool,
    /// Whether reads went through the kernel's pages, so that one which overlaps a write may show parts of both.
    pub buffered_reads: bool,
}

impl History {
    /// Such a cluster slows the calls that need room, by design and with no fault at all.
    pub fn ran_out_of_space(&self) -> bool {
        self.events.iter().any(|event| event.fault() == Some(&Fault::NoSpace))
    }

    /// Of the `chosen` that returned, leaving out those that wait for other clients or dawdle on purpose.
    pub fn longest_call(&self, chosen: impl Fn(&Event) -> bool) -> Option<&Event> {
        let returned = self.events.iter().filter(|event| event.reply.is_some() && chosen(event));
        returned.filter(|event| event.is_hurried()).max_by_key(|event| event.ended - event.began)
    }

    /// The calls that a crash of their node ended, but only after they had waited for `limit` at a stretch while their own
    /// node was sound and at most one other was not. No promise lets a call wait for that.
    pub fn hung_before_a_crash(&self, limit: Duration) -> impl Iterator<Item = &Event> {
        let limit = Nanos::try_from(limit.as_nanos()).unwrap_or(Nanos::MAX);
        self.events.iter().filter(move |event| {
            let is_its_end = |it: &&Outage| {
                it.node == event.node && it.kind == OutageKind::Crash && it.until >= event.began
            };
            let end = || self.outages.iter().filter(is_its_end).map(|crash| crash.from).min();
            let Some(end) = event.reply.is_none().then(end).flatten() else { return false };
            let is_calm_from = |from: Nanos| {
                let until = from.saturating_add(limit);
                let faults = self.outages.iter().filter(|it| it.from < until && it.until > from);
                let nodes = BTreeSet::from_iter(faults.map(|outage| outage.node));
                (event.began..=end).contains(&from)
                    && until <= end
                    && nodes.len() <= 1
                    && !nodes.contains(&event.node)
            };
            self.outages.iter().map(|outage| outage.until).chain([event.began]).any(is_calm_from)
        })
    }

    /// `skew` is how far apart the recorders' clocks may be.
    pub fn merge(lines: impl IntoIterator<Item = Line>, skew: Nanos) -> History {
        let (mut history, mut open) = (History::default(), BTreeMap::new());
        for line in lines {
            match line {
                Line::Began { id, node, at, call } => {
                    open.insert(id, history.events.len());
                    history.events.push(Event { node, call, began: at, ended: Nanos::MAX, reply: None });
                }
                Line::Ended { id, at, reply } => {
                    if let Some(event) = open.remove(&id).map(|index| &mut history.events[index]) {
                        (event.ended, event.reply) = (at + skew, Some(reply));
                    }
                }
                Line::Outage(outage) => history.outages.push(outage),
                Line::Fill { .. } => {}
            }
        }
        history.events.sort_by_key(|event| event.began);
        history
    }
}
