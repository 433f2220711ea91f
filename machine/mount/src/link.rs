//! The node's side of its keeper: starting one, replacing it, and telling it what it needs.

use std::cell::{Cell, RefCell};
use std::os::fd::OwnedFd;
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant as RunningTime};
use std::{env, fs, io, process, thread};

use larkfs_base::{Bytes, Instant};
use larkfs_runtime::now;
use larkfs_vfs::{Cached, DiskJob, Keeper, Note, NoteId, Payload};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::net::{self, AddressFamily, SocketAddrUnix, SocketFlags, SocketType};

use crate::connection::Connection;
use crate::dirty_limit::DirtyLimit;
use crate::keeper::Cores;
use crate::linux::families;
use crate::shared::{NoteTable, Shared};
use crate::spill::{SpillFile, Spilled};

// With it, systemd runs the keeper outside the node's service, and starts it again if it is killed with the node. It also
// shows that the package's hook tells the node of each sleep. It is unset by default because it needs the package's units,
// whose service sets it. Set it in any other unit that runs a node beside them. See journal/keeper.md.
/// The variable in which the service names the socket that starts keepers.
const SOCKET_VARIABLE: &str = "LARKFS_KEEPER_SOCKET";
const START_TIME_MAX: Duration = Duration::from_secs(30);
const START_LOOK_INTERVAL: Duration = Duration::from_millis(1);
/// A keeper that is so late is taken to be frozen.
const LATENESS_MAX: Duration = Duration::from_millis(500);
/// By then, a keeper has seen every call that came to the bar before that was lifted.
const IDLE_TIME_MIN: Duration = Duration::from_millis(200);
const IDLE_LOOK_INTERVAL: Duration = Duration::from_millis(20);
/// Each cached write and each fill needs the keeper's cores, and asking for those is a system call.
const CORES_LIFETIME: Duration = Duration::from_millis(10);

/// Starts a keeper unless there is a `link` to one, and another whenever that is killed, frozen or outdated.
/// `on_replaced` is called after each of those.
pub(crate) fn keep_keeper(
    connection: Arc<Connection>,
    link: Option<OwnedFd>,
    on_replaced: impl Fn() + Send + 'static,
) -> io::Result<()> {
    let mut link = link.map_or_else(|| start_keeper(&connection), Ok)?;
    let shared = connection.shared;
    let (mut is_outdated, mut busy_at) = (is_outdated(shared), now());
    let watch = move || loop {
        let time_left = || (shared.keeper_due.get() + LATENESS_MAX).max(now()) - now();
        let has_ended = hangs_up_within(&link, if is_outdated { IDLE_LOOK_INTERVAL } else { time_left() });
        let has_failed = has_ended || time_left().is_zero();
        // A new keeper knows less of the calls that the old one is holding.
        if shared.deadline().is_none() || shared.is_barred.load(SeqCst) | shared.held_calls.load(SeqCst) != 0
        {
            busy_at = now();
        }
        if connection.device.has_ended() {
            return;
        } else if has_failed || is_outdated && now() - busy_at >= IDLE_TIME_MIN {
            if has_failed {
                tracing::warn!("the mount's keeper has been killed or frozen; starting another");
            }
            is_outdated = false;
            match start_keeper(&connection) {
                Ok(new) => let_go(std::mem::replace(&mut link, new)),
                Err(error) => {
                    tracing::error!(%error, "cannot start a keeper");
                    thread::sleep(LATENESS_MAX);
                }
            }
            on_replaced();
            shared.wants_new_keeper.store(0, SeqCst);
        }
    };
    thread::Builder::new().name("keeper-watch".into()).spawn(watch).map(drop)
}

/// Whether an operator has asked for a new keeper, or the present one runs another program than the node.
fn is_outdated(shared: &Shared) -> bool {
    let program = |process| fs::metadata(format!("/proc/{process}/exe")).map(|it| (it.dev(), it.ino())).ok();
    shared.wants_new_keeper.load(SeqCst) != 0 || program(shared.keeper.load(SeqCst)) != program(process::id())
}

/// Returns the socket whose closing tells it that the node has ended.
fn start_keeper(connection: &Connection) -> io::Result<OwnedFd> {
    let (family, kind, flags) = (AddressFamily::UNIX, SocketType::SEQPACKET, SocketFlags::CLOEXEC);
    let former = connection.shared.keeper.load(SeqCst);
    // After an upgrade, systemd would start another build.
    let is_installed = env::current_exe().is_ok_and(|program| program.exists());
    let link = if let Some(path) = env::var_os(SOCKET_VARIABLE).filter(|_| is_installed) {
        let link = net::socket_with(family, kind, flags, None)?;
        net::connect(&link, &SocketAddrUnix::new(path)?)?;
        link
    } else {
        let ((link, theirs), mut command) =
            (net::socketpair(family, kind, flags, None)?, Command::new("/proc/self/exe"));
        // It outlives the node, and must not keep a pipe open that somebody reads to its end.
        command
            .arg0("larkfs")
            .arg("keeper")
            .stdin(theirs)
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .status()?;
        link
    };
    connection.send(&link)?;
    let began = RunningTime::now();
    while connection.shared.keeper.load(SeqCst) == former {
        if hangs_up_within(&link, START_LOOK_INTERVAL) || began.elapsed() > START_TIME_MAX {
            let_go(link);
            return Err(io::Error::other("`larkfs keeper` has not started"));
        }
    }
    Ok(link)
}

/// A keeper that saw its link close would take the node for dead, and its requests for orphans.
fn let_go(link: OwnedFd) {
    if !hangs_up_within(&link, Duration::ZERO) {
        std::mem::forget(link);
    }
}

pub(crate) fn hangs_up_within(link: &OwnedFd, time: Duration) -> bool {
    poll(&mut [PollFd::new(link, PollFlags::RDHUP)], Timespec::try_from(time).ok().as_ref()) == Ok(1)
}

/// The keeper, as the rules see it.
pub(crate) struct Link {
    connection: Arc<Connection>,
    empty_cells: RefCell<Vec<NoteId>>,
    dirty_limit: RefCell<DirtyLimit>,
    allows_timeouts: bool,
    memory_bytes: u64,
    /// The keeper's cores, and until when they are believed.
    cores: Cell<Option<(Cores, Instant)>>,
    /// This node's own, which goes with it.
    spill: Arc<OnceLock<Option<Arc<SpillFile>>>>,
    spills: Cell<u64>,
}

impl Link {
    pub fn new(connection: Arc<Connection>) -> Link {
        let can_sleep = fs::read("/sys/power/state").is_ok_and(|states| !states.trim_ascii().is_empty());
        let allows_timeouts = !can_sleep || env::var_os(SOCKET_VARIABLE).is_some();
        if !allows_timeouts {
            tracing::warn!(
                "this machine can sleep, and only the package's service is told when it does: the kernel will ask the \
                 node about every call, which is slow"
            );
        }
        let empty =
            connection.shared.notes.cells().filter(|(_, note)| note.is_none()).map(|(id, _)| id).collect();
        let system = rustix::system::sysinfo();
        let memory_bytes = system.totalram * u64::from(system.mem_unit);
        let dirty_limit = RefCell::new(DirtyLimit::new(connection.shared.device_number.load(SeqCst)));
        let (spill, spills) = Default::default();
        Link {
            connection,
            dirty_limit,
            memory_bytes,
            cores: Cell::new(None),
            spill,
            spills,
            empty_cells: RefCell::new(empty),
            allows_timeouts,
        }
    }

    pub fn is_keepers(&self, thread: u32) -> bool {
        self.connection.shared.is_keepers(thread)
    }

    pub fn spilled_by_keeper(&self, spilled: Spilled) -> Payload {
        Payload::Spilled { len: spilled.len, read: self.connection.spill.clone().take(spilled) }
    }

    /// Whether it can note any handle that may be opened from now on. The rest is kept for those whose calls are under way.
    pub fn has_room(&self) -> bool {
        self.connection.shared.notes.cell_count() - self.empty_cells.borrow().len()
            < NoteTable::NOTES_MAX / 8 * 7
    }
}

impl Keeper for Link {
    fn set_deadline(&self, deadline: Instant) {
        if self.connection.shared.set_deadline(deadline) {
            self.connection.keepers_bell.ring();
        }
    }

    fn lapses(&self) -> u64 {
        self.connection.shared.lapses.load(SeqCst)
    }

    fn note_recovery(&self, lapse: u64) {
        self.connection.shared.recovered.store(lapse, SeqCst);
        self.connection.keepers_bell.ring();
    }

    fn is_barred(&self) -> bool {
        self.connection.group.is_none() || self.is_holding_copies()
    }

    fn is_holding_copies(&self) -> bool {
        self.connection.shared.is_barred.load(SeqCst) != 0
    }

    fn sweep_time(&self, cached: Cached) -> Duration {
        let ask = || (Cores::of(self.connection.shared.keeper.load(SeqCst)), now() + CORES_LIFETIME);
        let (cores, until) = self.cores.get().filter(|&(_, until)| now() < until).unwrap_or_else(ask);
        self.cores.set(Some((cores, until)));
        cores.sweep_time(Cached { bytes: cached.bytes.min(self.memory_bytes), ..cached })
    }

    fn count_descendants(&self, lists: Vec<Vec<u32>>) -> DiskJob<Vec<u32>> {
        Box::new(|| Some(families::count_descendants(lists)))
    }

    fn allows_timeouts(&self) -> bool {
        self.allows_timeouts
    }

    fn write(&self, note: &Note) -> Option<NoteId> {
        if !self.has_room() && !matches!(note, Note::Open(_)) {
            return None;
        }
        let notes = &self.connection.shared.notes;
        let id = self.empty_cells.borrow_mut().pop().or_else(|| notes.add_cell())?;
        notes.write(id, note);
        if let Note::Lingering(_) = note {
            self.dirty_limit.borrow_mut().add_lingering(id);
        }
        Some(id)
    }

    fn erase(&self, note: NoteId) {
        self.connection.shared.notes.erase(note);
        self.dirty_limit.borrow_mut().remove(note);
        self.empty_cells.borrow_mut().push(note);
    }

    fn spill(&self, bytes: Bytes) -> DiskJob<DiskJob<Bytes>> {
        let (file, number) = (self.spill.clone(), self.spills.replace(self.spills.get() + 1));
        let unspilled = self.connection.backlog.add(bytes.len());
        Box::new(move || {
            let _until_it_ends = unspilled;
            let file = file.get_or_init(|| SpillFile::create().ok()).clone()?;
            file.put(number, &bytes).map(|spilled| file.take(spilled))
        })
    }

    fn inherited(&self) -> Option<Vec<(NoteId, Note)>> {
        let shared = self.connection.shared;
        (shared.nodes.load(SeqCst) > 1)
            .then(|| shared.notes.cells().filter_map(|(id, note)| Some((id, note?))).collect())
    }
}
