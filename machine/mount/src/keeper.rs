//! `larkfs keeper`: the process that holds the connection, and acts for a node that is silent or dead.
//!
//! It sleeps for as long as the node keeps moving its deadline. All that it knows is in shared memory, so another can take
//! its place at any moment. It ends with the connection, or when it has been replaced.

mod bar;
mod crew;
mod hidden;
mod pace;
mod remnants;
mod residence;
mod root;
mod spiller;
mod stand_in;
mod sweep;

use std::collections::{BTreeMap, BTreeSet};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;
use std::{fs, io, process};

use larkfs_runtime::{Alarm, now};
use larkfs_vfs::{AccessMode, Note};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::net::{RecvFlags, SocketType, recv, sockopt};
use sd_notify::NotifyState;
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};

use self::bar::Bar;
pub(crate) use self::bar::Group;
use self::hidden::Hidden;
pub(crate) use self::pace::Cores;
use self::pace::Precedence;
use self::stand_in::StandIn;
use self::sweep::Sweep;
use crate::connection::Connection;
use crate::link::hangs_up_within;
use crate::linux::caches;
use crate::shared::{Holder, Shared, Slot};

/// How long calls wait for a node that has crashed to be started again.
const RESTART_TIME_MAX: Duration = Duration::from_secs(60);
const SWEEP_LOOK_INTERVAL: Duration = Duration::from_millis(1);
const LOOK_INTERVAL: Duration = Duration::from_millis(250);
/// For its threads that have no [`Precedence`], and for all where that is refused.
const NICE: i32 = -20;

pub fn keeper() -> io::Result<()> {
    let link = take_link()?;
    let (connection, is_told_to_end) = (Connection::receive(&link)?, Arc::new(AtomicBool::new(false)));
    for signal in [SIGTERM, SIGINT] {
        signal_hook::flag::register(signal, is_told_to_end.clone())?;
    }
    signal_hook::flag::register(SIGHUP, Arc::default())?;
    // `pkill larkfs` must spare it.
    rustix::thread::set_name(c"keeper")?;
    let _may_stay_ordinary = (
        rustix::process::setpriority_process(None, NICE),
        fs::write("/proc/self/autogroup", NICE.to_string()),
        fs::write("/proc/self/oom_score_adj", "-1000"),
    );
    residence::stay_resident();

    let (connection, mut node) = (Arc::new(connection), [0; 4]);
    recv(&link, &mut node, RecvFlags::PEEK)?;
    let hidden = Hidden::default();
    hidden.inherit(&connection);
    let (shared, alarm, bar) = (connection.shared, Alarm::new()?, Bar::start(&connection, &hidden)?);
    let (mut stand_in, mut sweep) =
        (StandIn::new(&connection)?, Sweep::new(connection.device.clone(), hidden));
    let (mut node, mut lapse) = (Some((u32::from_ne_bytes(node), link)), shared.swept.load(SeqCst));
    let mut precedence = Precedence::Ordinary;
    shared.keeper_due.set(now());
    shared.keeper.store(process::id(), SeqCst);
    while shared.keeper.load(SeqCst) == process::id() {
        if let Some((number, _)) = node.take_if(|(_, link)| hangs_up_within(link, Duration::ZERO))
            && number == shared.nodes.load(SeqCst)
        {
            note_end_of_node(shared);
        }
        if node.is_none()
            && let Ok(link) = connection.accept()
        {
            note_end_of_node(shared);
            let (_, link) = node.insert((shared.nodes.fetch_add(1, SeqCst) + 1, link));
            let _or_it_mounts_afresh = connection.send(link);
        }
        // A mapping outlives even its connection.
        let has_ended = connection.device.has_ended();
        // The node that `larkfs restart` brings needs the connection, and then replaces this keeper.
        let is_restarting = shared.wants_new_keeper.load(SeqCst) != 0 && now() < shared.refusing_from.get();
        let is_ending = has_ended || node.is_none() && is_told_to_end.load(SeqCst) && !is_restarting;
        if is_ending {
            shared.set_deadline(now());
            shared.refusing_from.set(now());
        }
        shared.lapse_if_due();
        if std::mem::replace(&mut lapse, shared.lapses.load(SeqCst)) != lapse {
            begin_lapse(&connection, &mut sweep);
        }
        let is_lapsed = shared.deadline().is_none();
        if is_lapsed {
            shared.hurried.end_loan();
            shared.escorted.end_loan();
        }
        let can_collect = is_lapsed && stand_in.act(&mut sweep);
        let is_swept = bar.update() & sweep.advance(&shared.slots);
        if is_swept {
            shared.swept.fetch_max(lapse, SeqCst);
        }
        // A thread that still waited for a page would keep the connection open, and so wait for ever.
        if is_ending && is_swept && !sweep.has_threads() {
            break;
        }

        // Once a lapse's work is done, only programs' requests are left, and those could take a whole core.
        let needed = if is_lapsed && is_swept { Precedence::Ordinary } else { Precedence::Directing };
        if std::mem::replace(&mut precedence, needed) != needed {
            needed.take();
        }
        let interval = if is_swept && !is_ending { LOOK_INTERVAL } else { SWEEP_LOOK_INTERVAL };
        let due = shared.deadline().filter(|_| is_swept).unwrap_or(now() + interval);
        shared.keeper_due.set(due);
        alarm.set(due);
        let mut sources = vec![alarm.as_fd(), connection.keepers_bell.0.as_fd()];
        sources.extend(node.is_none().then(|| connection.listener.as_fd()));
        sources.extend(can_collect.then(|| connection.device.0.as_fd()));
        let mut events = Vec::from_iter(sources.iter().map(|source| PollFd::new(source, PollFlags::IN)));
        // The node rings if the connection ends. Every request wakes all who poll the device, whatever they poll it for.
        events.extend(node.iter().map(|(_, link)| PollFd::new(link, PollFlags::RDHUP)));
        let _interrupted = poll(&mut events, None);
        connection.keepers_bell.silence();
    }
    // The last ring may have been for the keeper that has replaced this one.
    connection.keepers_bell.ring();
    Ok(())
}

fn note_end_of_node(shared: &Shared) {
    let has_stopped = shared.last_stopped.load(SeqCst) == shared.nodes.load(SeqCst);
    let wait = if has_stopped { Duration::ZERO } else { RESTART_TIME_MAX };
    shared.set_deadline(now());
    shared.refusing_from.set(shared.refusing_from.get().min(now() + wait));
    shared.slots.spool_orphans(|holder| matches!(holder, Holder::Node(_)));
}

fn begin_lapse(Connection { device, shared, .. }: &Connection, sweep: &mut Sweep) {
    shared.slots.in_use().filter(|slot| slot.is_being_filled()).for_each(|Slot { reply, .. }| reply.spoil());
    let (mut ranks, mut lingering, mut storable) = (BTreeMap::new(), BTreeSet::new(), BTreeSet::new());
    for (_, note) in shared.notes.cells() {
        match note {
            Some(Note::Timed(vnode)) => _ = caches::expire(device.0.as_fd(), vnode),
            Some(Note::Open(open)) if !open.is_directory => {
                ranks.entry(open.vnode).or_default();
                storable.extend((open.flags.access == AccessMode::ReadWrite).then_some(open.vnode));
            }
            Some(Note::Slow(vnode, rank)) => _ = ranks.insert(vnode, rank),
            Some(Note::Lingering(vnode)) => _ = lingering.insert(vnode),
            _ => {}
        }
    }
    sweep.begin(ranks, lingering, storable);
}

/// The socket that the node holds until it ends. systemd passes it, or else the node does as standard input.
#[expect(unsafe_code)]
fn take_link() -> io::Result<OwnedFd> {
    if sockopt::socket_type(io::stdin()) == Ok(SocketType::SEQPACKET) {
        // Whatever strikes the node with its children or its process group must spare the keeper.
        // SAFETY: there is no other thread yet.
        match unsafe { libc::daemon(0, 1) } {
            0 => return io::stdin().as_fd().try_clone_to_owned(),
            _ => return Err(io::Error::last_os_error()),
        }
    }
    // SAFETY: nothing else uses or closes these.
    let mut passed = sd_notify::listen_fds()?.map(|descriptor| unsafe { BorrowedFd::borrow_raw(descriptor) });
    let link = passed.find(|it| sockopt::socket_acceptconn(it) == Ok(false));
    let link =
        link.ok_or_else(|| io::Error::other("systemd or a node starts this; there is no need to run it"))?;
    // Without `FDPOLL=0`, systemd would close its copy when the node ends.
    sd_notify::notify_with_fds(&[NotifyState::FdStore, NotifyState::Custom("FDPOLL=0")], &[link])?;
    link.try_clone_to_owned()
}
