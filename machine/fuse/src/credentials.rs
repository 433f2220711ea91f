//! The groups and capabilities of the thread that made a request, which the request does not carry.

use std::fs;
use std::ops::Range;

use larkfs_client::{Caller, Capability, MappedIds};
use rustix::thread::CapabilitySet;

use crate::wire::abi::InHeader;

const CAPABILITIES: [(CapabilitySet, Capability); 5] = [
    (CapabilitySet::CHOWN, Capability::Chown),
    (CapabilitySet::DAC_OVERRIDE, Capability::DacOverride),
    (CapabilitySet::FOWNER, Capability::Fowner),
    (CapabilitySet::FSETID, Capability::Fsetid),
    (CapabilitySet::SETFCAP, Capability::Setfcap),
];

/// Every signal that can be blocked. The C library lets no program block them all, and io_uring does so for its threads.
const RING_WORKERS_SIGNAL_MASK: u64 = !(1 << (libc::SIGKILL - 1) | 1 << (libc::SIGSTOP - 1));

/// In a process with more, a worker's capabilities count only on the kernel's word.
const THREADS_MAX: usize = 256;

/// What `/proc` shows of a caller's identity.
struct Credentials {
    groups: Vec<u32>,
    capabilities: CapabilitySet,
    /// False for a thread of io_uring if the thread that has dropped some may have been missed.
    are_capabilities_certain: bool,
    /// Those that it could raise. A process can only lose them, so a thread of io_uring shows all that its submitter has.
    permitted: CapabilitySet,
    /// `None` if the caller is in the node's own user namespace, where every id has a meaning.
    namespace: Option<MappedIds>,
    /// A thread of io_uring shows the identity that it was made with, and acts with that of each call's submitter.
    is_ring_worker: bool,
    /// A program can rename such a thread, but it cannot unblock its signals.
    may_be_ring_worker: bool,
}

/// Whom a manager is to judge the request's change by. Of the callers that the node cannot see, only root has
/// capabilities.
pub(crate) fn caller_of(request: InHeader) -> Caller {
    caller_with(request, Credentials::of(request))
}

/// For a right that the kernel has not checked. The caller is given no group or capability that it might lack.
pub(crate) fn certain_caller_of(request: InHeader) -> Caller {
    match Credentials::of(request).filter(|seen| !seen.may_be_ring_worker) {
        None => Caller { uid: request.uid, groups: vec![request.gid], is_hidden: true, ..Caller::default() },
        seen => caller_with(request, seen),
    }
}

fn caller_with(request: InHeader, seen: Option<Credentials>) -> Caller {
    let is_hidden = seen.as_ref().map_or(request.uid != 0, |seen| seen.is_ring_worker);
    let Credentials { mut groups, capabilities, are_capabilities_certain, permitted, namespace, .. } = seen
        .unwrap_or(Credentials {
            groups: Vec::new(),
            capabilities: if request.uid == 0 { CapabilitySet::all() } else { CapabilitySet::empty() },
            are_capabilities_certain: true,
            permitted: CapabilitySet::empty(),
            namespace: None,
            is_ring_worker: false,
            may_be_ring_worker: false,
        });
    // Doubtful ones count as the permitted ones do, on the kernel's word.
    let capabilities = if are_capabilities_certain { capabilities } else { CapabilitySet::empty() };
    groups.push(request.gid);
    groups.sort_unstable();
    let list = |set: CapabilitySet| {
        CAPABILITIES.into_iter().filter(|&(bit, _)| set.contains(bit)).map(|(_, it)| it).collect()
    };
    let (capabilities, permitted) =
        (list(capabilities), if is_hidden { list(permitted) } else { Vec::new() });
    Caller { uid: request.uid, groups, is_hidden, capabilities, permitted, namespace, ..Caller::default() }
}

pub(crate) fn may_be_ring_worker(thread: u32) -> bool {
    let status = crate::caller::read(thread, "status");
    status.is_some_and(|it| crate::caller::signals(&it, "SigBlk:") == RING_WORKERS_SIGNAL_MASK)
}

/// Nearly every system protects hard links, so one that does not say is taken to.
pub(crate) fn protects_links() -> bool {
    !fs::read("/proc/sys/fs/protected_hardlinks").is_ok_and(|setting| setting.starts_with(b"0"))
}

/// The permission bits of a sticky directory with which `fs.protected_regular` forbids `O_CREAT` to open another user's file.
/// A system that does not say is taken to be the strictest.
pub(crate) fn protected_directory_bits() -> u16 {
    match fs::read("/proc/sys/fs/protected_regular").unwrap_or_default().first() {
        Some(b'0') => 0,
        Some(b'1') => 0o002,
        _ => 0o022,
    }
}

/// Whether the caller has the capability over every file. Of the callers that the node cannot see, only root does.
pub(crate) fn is_capable(caller: InHeader, capability: CapabilitySet) -> bool {
    Credentials::of(caller)
        .map_or(caller.uid == 0, |it| it.capabilities.contains(capability) && it.namespace.is_none())
}

impl Credentials {
    /// `None` if the node cannot see the thread, as from inside a container. Also `None` if the kernel is acting
    /// under another identity than the thread's own, as overlayfs does.
    fn of(caller: InHeader) -> Option<Credentials> {
        let read = |file| crate::caller::read(caller.pid, file);
        let status = read("status")?;
        let field = |name| status.lines().find_map(|line| line.strip_prefix(name));
        // The last of the four ids is the one that file systems go by.
        let is_same_user = numbers(field("Uid:")?).last()? == caller.uid;
        let is_ring_worker = field("Name:")?.trim_start().starts_with("iou-");
        if !is_same_user && (!is_ring_worker || caller.uid == 0) {
            return None;
        }
        let namespace = |thread: &str| fs::read_link(format!("/proc/{thread}/ns/user")).ok();
        let namespace = match namespace(&caller.pid.to_string()) == namespace("self") {
            true => None,
            false => Some(MappedIds { users: ranges(&read("uid_map")?), groups: ranges(&read("gid_map")?) }),
        };
        let mask = |name| u64::from_str_radix(field(name)?.trim(), 16).ok();
        let (effective, are_certain) = match mask("CapEff:")? {
            shown if is_ring_worker && shown != 0 => effective_in_all_threads(caller.pid),
            shown => (shown, true),
        };
        Some(Credentials {
            groups: numbers(field("Groups:")?).filter(|_| is_same_user).collect(),
            capabilities: CapabilitySet::from_bits_retain(if is_same_user { effective } else { 0 }),
            are_capabilities_certain: are_certain,
            permitted: CapabilitySet::from_bits_retain(mask("CapPrm:")?),
            namespace,
            is_ring_worker,
            may_be_ring_worker: !is_same_user || mask("SigBlk:")? == RING_WORKERS_SIGNAL_MASK,
        })
    }
}

/// Any of them may be the one that a worker acts for, and may have dropped capabilities since it made that worker.
/// Also returns whether no thread can have been missed, which is not so if any has begun or ended meanwhile.
fn effective_in_all_threads(worker: u32) -> (u64, bool) {
    let steady = crate::caller::steady_siblings(worker);
    let (is_steady, threads) = (steady.is_some(), steady.unwrap_or_else(|| crate::caller::siblings(worker)));
    if threads.len() > THREADS_MAX {
        return (0, false);
    }
    let effective = |thread| {
        let status = crate::caller::read(thread, "status")?;
        u64::from_str_radix(status.lines().find_map(|line| line.strip_prefix("CapEff:"))?.trim(), 16).ok()
    };
    let masks = Vec::from_iter(threads.iter().copied().filter_map(effective));
    let is_certain = is_steady && masks.len() == threads.len();
    (masks.into_iter().reduce(|all, one| all & one).unwrap_or(0), is_certain)
}

fn numbers(text: &str) -> impl Iterator<Item = u32> {
    text.split_whitespace().map_while(|word| word.parse().ok())
}

/// Each line of an id map has the first id inside the namespace, the first id as its reader sees it, and a count.
fn ranges(id_map: &str) -> Vec<Range<u64>> {
    let range = |line| match numbers(line).map(u64::from).collect::<Vec<_>>()[..] {
        [_, first, count] => Some(first..first + count),
        _ => None,
    };
    id_map.lines().filter_map(range).collect()
}

#[cfg(test)]
mod tests {
    use std::sync::{Barrier, mpsc};
    use std::thread;

    use super::*;

    #[test]
    fn capabilities_that_are_in_doubt_count_only_as_permitted_ones() {
        let seen = Credentials {
            groups: Vec::new(),
            capabilities: CapabilitySet::DAC_OVERRIDE,
            are_capabilities_certain: false,
            permitted: CapabilitySet::DAC_OVERRIDE,
            namespace: None,
            is_ring_worker: true,
            may_be_ring_worker: true,
        };
        let caller = caller_with(InHeader::default(), Some(seen));
        assert!(caller.capabilities.is_empty() && caller.permitted == [Capability::DacOverride]);
    }

    /// The test's own thread stands for the worker. Without root it has no capabilities, and this shows nothing.
    #[test]
    fn a_thread_that_has_dropped_its_capabilities_is_not_missed_while_earlier_ones_end() {
        const EARLIER: usize = 32;
        let worker = rustix::thread::gettid().as_raw_nonzero().get() as u32;
        for _ in 0..300 {
            let (ready, (go_on, done)) = (Barrier::new(EARLIER + 2), mpsc::channel::<()>());
            let ready = &ready;
            thread::scope(|scope| {
                (0..EARLIER).for_each(|_| _ = scope.spawn(|| ready.wait()));
                scope.spawn(move || {
                    let mut sets = rustix::thread::capabilities(None).unwrap();
                    sets.effective = CapabilitySet::empty();
                    rustix::thread::set_capabilities(None, sets).unwrap();
                    ready.wait();
                    let _closed = done.recv();
                });
                ready.wait();
                let looks = (0..3).map(|_| effective_in_all_threads(worker));
                let seen = looks.filter(|&(_, is_certain)| is_certain).fold(0, |all, (mask, _)| all | mask);
                drop(go_on);
                assert_eq!(seen, 0);
            });
        }
    }
}
