//! What a request does not say about the thread that made it, and the machine's settings that bear on its rights.

use std::io::Read;
use std::ops::Range;
use std::time::Duration;
use std::{fs, io};

use larkfs_host::Host;
use larkfs_vfs::{Caller, Capability, MappedIds, Origin, Protections, SystemCall};
use rustix::io::Errno;
use rustix::thread::CapabilitySet;

use super::Looks;

const CAPABILITIES: [(CapabilitySet, Capability); 5] = [
    (CapabilitySet::CHOWN, Capability::Chown),
    (CapabilitySet::DAC_OVERRIDE, Capability::DacOverride),
    (CapabilitySet::FOWNER, Capability::Fowner),
    (CapabilitySet::FSETID, Capability::Fsetid),
    (CapabilitySet::SETFCAP, Capability::Setfcap),
];
/// Every signal that can be blocked. The C library lets no program block them all, and io_uring does so for its threads.
const RING_WORKERS_SIGNAL_MASK: u64 = !(1 << (libc::SIGKILL - 1) | 1 << (libc::SIGSTOP - 1));
/// In a thread's `stat`, counted from the field after its name.
const CORE_FIELD: usize = 36;
const FIRST_READ_BYTES: usize = 2048;
const FALLING_ASLEEP_TIME: Duration = Duration::from_micros(50);

#[cfg(target_arch = "x86_64")]
const RENAMES: &[libc::c_long] = &[libc::SYS_rename, libc::SYS_renameat, libc::SYS_renameat2];
#[cfg(not(target_arch = "x86_64"))]
const RENAMES: &[libc::c_long] = &[38 /* renameat */, libc::SYS_renameat2];
#[cfg(target_arch = "x86_64")]
const CHOWNS: &[libc::c_long] = &[libc::SYS_chown, libc::SYS_lchown, libc::SYS_fchown, libc::SYS_fchownat];
#[cfg(not(target_arch = "x86_64"))]
const CHOWNS: &[libc::c_long] = &[libc::SYS_fchown, libc::SYS_fchownat];
#[cfg(target_arch = "x86_64")]
const STATS: &[libc::c_long] =
    &[libc::SYS_stat, libc::SYS_lstat, libc::SYS_fstat, libc::SYS_newfstatat, libc::SYS_statx];
#[cfg(not(target_arch = "x86_64"))]
const STATS: &[libc::c_long] = &[libc::SYS_fstat, libc::SYS_newfstatat, libc::SYS_statx];
const SET_ATTRS: &[libc::c_long] = &[
    libc::SYS_utimensat,
    libc::SYS_fchmod,
    libc::SYS_fchmodat,
    libc::SYS_truncate,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_chmod,
];
#[cfg(target_arch = "x86_64")]
const LINKS: &[libc::c_long] = &[libc::SYS_link, libc::SYS_linkat];
#[cfg(not(target_arch = "x86_64"))]
const LINKS: &[libc::c_long] = &[libc::SYS_linkat];
const MAKES: &[libc::c_long] = &[
    libc::SYS_mkdirat,
    libc::SYS_mknodat,
    libc::SYS_symlinkat,
    libc::SYS_bind,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_mkdir,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_mknod,
    #[cfg(target_arch = "x86_64")]
    libc::SYS_symlink,
];

pub const READS: [libc::c_long; 5] =
    [libc::SYS_read, libc::SYS_pread64, libc::SYS_readv, libc::SYS_preadv, libc::SYS_preadv2];
/// `read`, `readv`, `pread64`, `preadv` and `preadv2`. No rule knows the 64-bit calls that have these numbers.
const READS_OF_32_BITS: [libc::c_long; 5] =
    if cfg!(target_arch = "x86_64") { [3, 145, 180, 333, 378] } else { [3, 145, 180, 361, 392] };
/// `write`, `writev`, `pwrite64` and `pwritev`, each with the 64-bit call that has the same first arguments.
const WRITES_OF_32_BITS: [(libc::c_long, libc::c_long); 4] = [
    (4, libc::SYS_write),
    (146, libc::SYS_writev),
    (181, libc::SYS_pwrite64),
    (if cfg!(target_arch = "x86_64") { 334 } else { 362 }, libc::SYS_pwritev),
];
/// Linux maps nothing lower, so no pointer is below this.
const ADDRESS_MIN: u64 = 0x1_0000;
const GETXATTRAT: libc::c_long = 464;
const SENDFILE: libc::c_long = if cfg!(target_arch = "x86_64") { 40 } else { 71 };

/// What a thread's `status` shows of its identity.
struct Credentials {
    groups: Vec<u32>,
    effective: CapabilitySet,
    permitted: CapabilitySet,
    /// `None` in the node's own user namespace, and for a thread with no capability.
    namespace: Option<MappedIds>,
    /// A thread of io_uring shows the identity that it was made with, and acts with that of each call's submitter.
    is_ring_worker: bool,
}

impl Credentials {
    /// `None` if the node cannot see the thread, as from inside a container. Also `None` if the kernel is acting under
    /// another identity than the thread's own, as overlayfs does.
    fn of(origin: Origin) -> Result<Option<Credentials>, LookFailed> {
        Ok(try_read(origin.thread, "status")?.and_then(|status| Credentials::parse(origin, &status)))
    }

    fn parse(origin: Origin, status: &str) -> Option<Credentials> {
        let field = |name| status.lines().find_map(|line| line.strip_prefix(name));
        let mask = |name| u64::from_str_radix(field(name)?.trim(), 16).ok();
        // The last of the four ids is the one that file systems go by.
        let is_same_user = numbers(field("Uid:")?).last()? == origin.uid;
        let is_ring_worker = mask("SigBlk:")? == RING_WORKERS_SIGNAL_MASK;
        if !is_same_user && (!is_ring_worker || origin.uid == 0) {
            return None;
        }
        let set = |name| mask(name).map(CapabilitySet::from_bits_retain);
        let (effective, permitted) = (set("CapEff:")?, set("CapPrm:")?);
        let namespace = |thread: &str| fs::read_link(format!("/proc/{thread}/ns/user")).ok();
        let id_map = |name| Some(ranges(&read(origin.thread, name)?));
        let namespace =
            match permitted.is_empty() || namespace(&origin.thread.to_string()) == namespace("self") {
                true => None,
                false => Some(MappedIds { users: id_map("uid_map")?, groups: id_map("gid_map")? }),
            };
        let groups = numbers(field("Groups:")?).filter(|_| is_same_user).collect();
        Some(Credentials { groups, effective, permitted, namespace, is_ring_worker })
    }
}

/// Of the callers that the node cannot see, only root has capabilities.
pub fn identify(origin: Origin) -> Caller {
    let list = |set: CapabilitySet| {
        CAPABILITIES.into_iter().filter(|&(bit, _)| set.contains(bit)).map(|(_, it)| it).collect()
    };
    let plain = Caller { uid: origin.uid, ..Caller::default() };
    let mut caller = match Credentials::of(origin) {
        Ok(None) if origin.uid == 0 => Caller { capabilities: list(CapabilitySet::all()), ..plain },
        Ok(None) | Err(LookFailed) => Caller { is_hidden: true, ..plain },
        Ok(Some(Credentials { groups, permitted, namespace, is_ring_worker: true, .. })) => {
            Caller { groups, is_hidden: true, permitted: list(permitted), namespace, ..plain }
        }
        Ok(Some(Credentials { groups, effective, namespace, .. })) => {
            Caller { groups, capabilities: list(effective), namespace, ..plain }
        }
    };
    caller.groups.push(origin.gid);
    caller.groups.sort_unstable();
    caller
}

pub fn process_of(thread: u32) -> Option<u32> {
    numbers(read(thread, "status")?.lines().find_map(|line| line.strip_prefix("Tgid:"))?).next()
}

/// The fields of a thread's `stat` that follow its name, which may have any characters. The first is its state.
fn stat_fields(thread: u32) -> Option<Vec<String>> {
    Some(read(thread, "stat")?.rsplit_once(')')?.1.split_whitespace().map(str::to_owned).collect())
}

/// Where it last ran. It must be waiting for this node, or else this could wait for its `execve`, and so for this node.
pub fn core_of(thread: u32) -> Option<usize> {
    // The other `stat` adds up all the threads of its process.
    let stat = read(thread, &format!("task/{thread}/stat"))?;
    stat.rsplit_once(')')?.1.split_whitespace().nth(CORE_FIELD)?.parse().ok()
}

/// How long it may run in real time, without sleeping. `prlimit` would need `CAP_SYS_RESOURCE` for another user's.
pub fn real_time_limit(thread: u32) -> Option<Duration> {
    let limits = read(thread, "limits")?;
    let both = limits.lines().find_map(|line| line.strip_prefix("Max realtime timeout"))?;
    match both.split_whitespace().next()? {
        "unlimited" => Some(Duration::MAX),
        micros => micros.parse().ok().map(Duration::from_micros),
    }
}

pub fn awaits_lock(thread: u32) -> bool {
    let is_deep_asleep =
        || stat_fields(thread).is_some_and(|it| it.first().is_some_and(|state| state == "D"));
    read(thread, "wchan").is_some_and(|place| place != "request_wait_answer") && is_deep_asleep()
}

/// Whether the caller has the capability over every file.
pub fn is_capable(origin: Origin, capability: CapabilitySet) -> bool {
    let has_it = |it: Credentials| it.effective.contains(capability) && it.namespace.is_none();
    Credentials::of(origin).is_ok_and(|it| it.map_or(origin.uid == 0, has_it))
}

/// The number and the arguments of the call that a thread is in.
async fn call_of(host: &Host, looks: &Looks, thread: u32) -> Result<(libc::c_long, [u64; 6]), SystemCall> {
    loop {
        let call = looks.call_of(thread).await.ok_or(SystemCall::UNSEEN)?;
        // A worker of io_uring has no program counter, and shows whichever call its process was in when it was made.
        if call.ends_with(" 0x0\n") {
            return Err(SystemCall::Unknown { is_asynchronous: true });
        }
        let words = Vec::from_iter(call.split_whitespace());
        let argument = |index: usize| u64::from_str_radix(words.get(index + 1)?.get(2..)?, 16).ok();
        match words.first().and_then(|number| number.parse().ok()) {
            Some(number) => {
                let arguments = std::array::from_fn(|index| argument(index).unwrap_or(0));
                return match is_ambiguous(number, &words) {
                    true => {
                        Ok((write_of_32_bits(number, arguments[0]).ok_or(SystemCall::UNSEEN)?, arguments))
                    }
                    false => Ok((number, arguments)),
                };
            }
            // It is "running" until it has gone to sleep on its request.
            None => host.sleep(FALLING_ASLEEP_TIME).await,
        }
    }
}

/// A 32-bit program has other numbers, and its stack and its code, which are the last two `words`, are in the lowest 4 GiB.
fn is_ambiguous(number: libc::c_long, words: &[&str]) -> bool {
    !READS_OF_32_BITS.contains(&number) && words.iter().rev().take(2).all(|it| it.len() <= "0xffffffff".len())
}

/// The 64-bit `stat` has the number of the 32-bit `write`, but begins with a pointer.
fn write_of_32_bits(number: libc::c_long, first_argument: u64) -> Option<libc::c_long> {
    WRITES_OF_32_BITS.into_iter().find(|it| it.0 == number && first_argument < ADDRESS_MIN).map(|it| it.1)
}

pub async fn system_call(host: Host, looks: Looks, thread: u32) -> SystemCall {
    let (number, arguments) = match call_of(&host, &looks, thread).await {
        Ok(call) => call,
        Err(unknown) => return unknown,
    };
    match number {
        _ if RENAMES.contains(&number) => SystemCall::Rename,
        _ if CHOWNS.contains(&number) => SystemCall::Chown,
        _ if STATS.contains(&number) => SystemCall::Stat,
        libc::SYS_io_submit | libc::SYS_io_uring_enter => SystemCall::Unknown { is_asynchronous: true },
        libc::SYS_fallocate => {
            let [start, len] = [arguments[2], arguments[3]];
            SystemCall::Allocate { start, end: start.saturating_add(len) }
        }
        libc::SYS_madvise if arguments[2] == libc::MADV_REMOVE as u64 => {
            let [start, len] = [arguments[0], arguments[1]];
            SystemCall::Allocate { start, end: start.saturating_add(len) }
        }
        _ if SET_ATTRS.contains(&number) => SystemCall::SetAttr,
        _ if LINKS.contains(&number) => SystemCall::Link,
        _ if MAKES.contains(&number) => SystemCall::Make,
        libc::SYS_getxattr | libc::SYS_lgetxattr | libc::SYS_fgetxattr | GETXATTRAT => SystemCall::GetXattr,
        libc::SYS_lseek => SystemCall::Seek,
        libc::SYS_ftruncate => SystemCall::Truncate,
        libc::SYS_write | libc::SYS_pwrite64 | libc::SYS_splice | libc::SYS_copy_file_range | SENDFILE => {
            SystemCall::PLAIN_WRITE
        }
        libc::SYS_writev | libc::SYS_pwritev | libc::SYS_pwritev2 => {
            let flags = if number == libc::SYS_pwritev2 { arguments[5] as i32 } else { 0 };
            SystemCall::Write { parts: arguments[2] as u32, appends: append_flag(flags) }
        }
        _ => SystemCall::Other,
    }
}

/// Whether a write's own flags have it append, if they say.
pub(super) fn append_flag(flags: i32) -> Option<bool> {
    (flags & (libc::RWF_APPEND | libc::RWF_NOAPPEND) != 0).then_some(flags & libc::RWF_APPEND != 0)
}

/// A machine that does not say is taken to be the strictest.
pub fn protections() -> Protections {
    let setting = |name| fs::read(format!("/proc/sys/fs/protected_{name}")).ok()?.first().copied();
    let directory_bits = match setting("regular") {
        Some(b'0') => 0,
        Some(b'1') => 0o002,
        _ => 0o022,
    };
    Protections { hard_links: setting("hardlinks") != Some(b'0'), directory_bits }
}

/// Each line of `/etc/subuid` has a user's name, the first of that user's further uids, and a count.
pub fn subordinate_uids() -> Vec<Range<u32>> {
    let range = |line: &str| {
        let mut numbers = line.split(':').skip(1).map(|field| field.trim().parse::<u32>().ok());
        let first = numbers.next()??;
        Some(first..first.saturating_add(numbers.next()??))
    };
    fs::read_to_string("/etc/subuid").unwrap_or_default().lines().filter_map(range).collect()
}

pub fn this_thread() -> u32 {
    rustix::thread::gettid().as_raw_nonzero().get().unsigned_abs()
}

pub fn read(thread: u32, file: &str) -> Option<String> {
    try_read(thread, file).ok()?
}

/// The machine lacks the memory or the descriptors for a look, which thus says nothing.
#[derive(Debug)]
pub struct LookFailed;

/// `None` if the thread has ended, or may not be looked at.
pub fn try_read(thread: u32, file: &str) -> Result<Option<String>, LookFailed> {
    // These files claim to be empty, so `fs::read` would begin with many tiny reads.
    let mut bytes = Vec::with_capacity(FIRST_READ_BYTES);
    let read = fs::File::open(format!("/proc/{thread}/{file}"))
        .and_then(|it| it.take(u64::MAX).read_to_end(&mut bytes));
    let bytes = unless_failed(read.map(|_| bytes))?;
    Ok(bytes.map(|it| String::from_utf8_lossy(&it).into_owned()))
}

pub fn unless_failed<T>(found: io::Result<T>) -> Result<Option<T>, LookFailed> {
    match found.as_ref().err().and_then(Errno::from_io_error) {
        Some(Errno::MFILE | Errno::NFILE | Errno::NOMEM) => Err(LookFailed),
        _ => Ok(found.ok()),
    }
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
    use super::*;

    /// N300. A `read` must wait for a write that has the inode's lock, and an `lseek` has that lock itself.
    #[test]
    fn a_32_bit_programs_read_is_told_from_its_lseek() {
        let of_32_bits = |number| is_ambiguous(number, &["0xffd2a1c8", "0xf7f4c589"]);
        let ([read, readv, pread64], [lseek, llseek]) = ([3, 145, 180], [19, 140]);
        assert_eq!([read, readv, pread64, lseek, llseek].map(of_32_bits), [false, false, false, true, true]);
        // A 64-bit program can have a low stack too.
        assert!(!is_ambiguous(libc::SYS_readv, &["0xffd2a1c8", "0x7f3a5c2e41f2"]));
    }
}
