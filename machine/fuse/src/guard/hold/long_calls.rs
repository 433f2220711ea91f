//! Finishing a call that tracing has cut short.
//!
//! Linux ends a `write` to a full pipe at any stop, and at any signal to a traced thread, even one that is ignored. Few
//! programs look at the short count. So the thread is made to call again for the rest, and is then given back its
//! registers with the whole count. A signal that has a handler still ends the call, as it would have anyway.
//!
//! The rest may take several calls, so the tracer stays until the last has ended. If it is killed meanwhile, the thread
//! ends the call that it is in, and returns to its program with the right count by itself (`way_back`).

#![expect(unsafe_code)]

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::os::unix::fs::FileExt;

use libc::{c_int, c_long};
use rustix::fs::{AtFlags, CWD, FileType, StatxFlags, getxattr, statx};

use crate::caller::read;

/// The results by which the kernel asks itself to make a call again. The second does so whatever the signal.
const RESTARTS: [i64; 3] = [-512, -513, -514];
/// The kernel's limits on the bytes and the parts of one call.
const CALL_BYTES_MAX: u64 = 0x7fff_f000;
const PARTS_MAX: u64 = 1024;
/// The major numbers of consoles, serial lines and pseudo-terminals.
const TERMINALS: [u32; 3] = [4, 5, 136];

/// The calls of one tracer's threads that have been cut short. Each function is for a thread that is stopped.
#[derive(Default)]
pub(super) struct LongCalls {
    cut_short: BTreeSet<u32>,
    /// The registers to give back, whose result is the count so far.
    under_way: BTreeMap<u32, Registers>,
    /// The rest of these threads' last call has failed. It is not tried again, though the failure may bring a signal and so a stop.
    failed: BTreeSet<u32>,
}

impl LongCalls {
    pub fn threads(&self) -> impl Iterator<Item = u32> {
        self.cut_short.iter().chain(self.under_way.keys()).copied()
    }

    /// For the stop at the beginning of a call.
    pub fn note_new_call(&mut self, thread: u32) {
        self.failed.remove(&thread);
    }

    /// For any stop but that at the beginning of a call. Returns whether a call is left unfinished.
    pub fn note_stop(&mut self, thread: u32, is_end_of_call: bool) -> bool {
        let Some(mut registers) = Registers::of(thread) else { return false };
        if let Some(own) = self.under_way.remove(&thread) {
            let (rest, _, result) = registers.call();
            let so_far = own.call().2;
            let has_failed = is_end_of_call && result <= 0 && !is_interruption(result);
            self.failed.extend(has_failed.then_some(thread));
            registers = own.with_result(match result {
                1.. if is_end_of_call => so_far + result,
                // A socket reports an error only once, and a broken stream must not pass for one that has ended.
                ..=-1 if has_failed && rest == libc::SYS_recvfrom && result != -i64::from(libc::EAGAIN) => {
                    result
                }
                _ => so_far,
            });
            registers.give_to(thread);
        }
        self.cut_short.remove(&thread);
        !self.failed.contains(&thread)
            && rest_of(thread, &registers).is_some()
            && self.cut_short.insert(thread)
    }

    /// For a thread that is about to run on from where the kernel looks for signals.
    pub fn go_on(&mut self, thread: u32) {
        if self.cut_short.remove(&thread)
            && let Some(own) = Registers::of(thread)
            && let Some((number, arguments)) = rest_of(thread, &own)
            && let Some(lent) = own.with_way_back(thread, number)
        {
            lent.with_call(number, arguments).with_result(RESTARTS[1]).give_to(thread);
            self.under_way.insert(thread, own);
        }
    }

    /// For a thread that has ended, or whose call would have been cut short anyway.
    pub fn forget(&mut self, thread: u32) {
        self.cut_short.remove(&thread);
        self.under_way.remove(&thread);
        self.failed.remove(&thread);
    }
}

/// A `seccomp` filter may kill the program for any call but those that it makes by itself.
pub(super) fn has_call_filter(thread: u32) -> bool {
    read(thread, "status").is_none_or(|it| it.contains("\nSeccomp:") && !it.contains("\nSeccomp:\t0\n"))
}

fn is_interruption(result: i64) -> bool {
    result == -i64::from(libc::EINTR) || RESTARTS.contains(&result)
}

/// The call that moves the next of the bytes which the thread's last call should have waited for.
fn rest_of(thread: u32, registers: &Registers) -> Option<(c_long, [u64; 6])> {
    let (number, [descriptor, address, third, fourth, _, sixth], result) = registers.call();
    let moved = u64::try_from(result).ok().filter(|moved| (1..CALL_BYTES_MAX).contains(moved))?;
    let message = || words(thread, address, 6)?.try_into().ok();
    let (rest, parts, flags) = match number {
        libc::SYS_write => (libc::SYS_write, vec![address, third], 0),
        libc::SYS_writev => (libc::SYS_write, parts_at(thread, address, third)?, 0),
        libc::SYS_pwritev2 if sixth as c_int == 0 => (libc::SYS_write, parts_at(thread, address, third)?, 0),
        libc::SYS_sendto | libc::SYS_recvfrom => (number, vec![address, third], fourth as c_int),
        libc::SYS_sendmsg | libc::SYS_recvmsg => {
            let [_, _, table, count, control, _]: [u64; 6] = message()?;
            // What is sent beside the bytes has gone with the first of them. What is received beside them would be lost.
            let rest = match number {
                libc::SYS_sendmsg => libc::SYS_sendto,
                _ => (control == 0).then_some(libc::SYS_recvfrom)?,
            };
            (rest, parts_at(thread, table, count)?, third as c_int)
        }
        _ => return None,
    };
    let is_plain = match rest {
        libc::SYS_recvfrom => flags & !libc::MSG_NOSIGNAL == libc::MSG_WAITALL,
        _ => flags & !(libc::MSG_NOSIGNAL | libc::MSG_MORE | libc::MSG_EOR) == 0,
    };
    let (address, len) = first_after(&parts, moved)?;
    let is_allowed = || rest == number || !has_call_filter(thread);
    (is_plain
        && is_allowed()
        && is_stream(thread, descriptor as c_int)
        && is_blocking(thread, descriptor as c_int))
    .then_some((rest, [descriptor, address, len.min(CALL_BYTES_MAX - moved), flags as u64, 0, 0]))
}

/// `parts` has an address and a length for each.
fn first_after(parts: &[u64], mut moved: u64) -> Option<(u64, u64)> {
    for &[address, len] in parts.as_chunks().0 {
        if moved < len {
            return Some((address.wrapping_add(moved), len - moved));
        }
        moved -= len;
    }
    None
}

fn parts_at(thread: u32, table: u64, count: u64) -> Option<Vec<u64>> {
    words(thread, table, 2 * count.min(PARTS_MAX) as usize)
}

pub(super) fn words(thread: u32, address: u64, count: usize) -> Option<Vec<u64>> {
    let mut bytes = vec![0; count * size_of::<u64>()];
    File::open(format!("/proc/{thread}/mem")).ok()?.read_exact_at(&mut bytes, address).ok()?;
    Some(bytes.as_chunks().0.iter().map(|&word| u64::from_ne_bytes(word)).collect())
}

/// A pipe, a terminal or a socket that keeps no bounds between messages. No file system is asked.
fn is_stream(thread: u32, descriptor: c_int) -> bool {
    let (link, mut protocol) = (format!("/proc/{thread}/fd/{descriptor}"), [0; 32]);
    let Ok(it) = statx(CWD, &link, AtFlags::STATX_DONT_SYNC, StatxFlags::TYPE) else { return false };
    match FileType::from_raw_mode(it.stx_mode.into()) {
        FileType::Fifo => true,
        FileType::CharacterDevice => TERMINALS.contains(&it.stx_rdev_major),
        FileType::Socket => {
            getxattr(&link, "system.sockprotoname", &mut protocol).is_ok()
                && ["TCP", "MPTCP", "UNIX-STREAM"].iter().any(|name| protocol.starts_with(name.as_bytes()))
        }
        _ => false,
    }
}

fn is_blocking(thread: u32, descriptor: c_int) -> bool {
    let info = read(thread, &format!("fdinfo/{descriptor}")).unwrap_or_default();
    let flags =
        info.lines().find_map(|line| c_int::from_str_radix(line.strip_prefix("flags:")?.trim(), 8).ok());
    flags.is_some_and(|flags| flags & libc::O_NONBLOCK == 0)
}

#[derive(Clone, Copy)]
struct Registers(#[cfg(target_arch = "x86_64")] libc::user_regs_struct);

#[cfg(target_arch = "x86_64")]
impl Registers {
    /// `None` for a 32-bit program.
    fn of(thread: u32) -> Option<Registers> {
        const CODE_SEGMENT_64_BIT: u64 = 0x33;
        // SAFETY: the registers are plain numbers, and the request takes a pointer to all of them.
        unsafe {
            let mut all: libc::user_regs_struct = std::mem::zeroed();
            libc::ptrace(libc::PTRACE_GETREGS, thread, 0usize, &mut all);
            (all.cs == CODE_SEGMENT_64_BIT).then_some(Registers(all))
        }
    }

    fn give_to(&self, thread: u32) {
        // SAFETY: the kernel only reads them.
        unsafe { libc::ptrace(libc::PTRACE_SETREGS, thread, 0usize, &self.0) };
    }

    /// The number, the arguments and the result. The number is negative if the thread has not stopped in a call.
    fn call(&self) -> (c_long, [u64; 6], i64) {
        let it = &self.0;
        (it.orig_rax as c_long, [it.rdi, it.rsi, it.rdx, it.r10, it.r8, it.r9], it.rax as i64)
    }

    fn with_call(self, number: c_long, [rdi, rsi, rdx, r10, r8, r9]: [u64; 6]) -> Registers {
        Registers(libc::user_regs_struct { orig_rax: number as u64, rdi, rsi, rdx, r10, r8, r9, ..self.0 })
    }

    /// For a thread that is to make the call `rest`. As in `note_stop`, a receive must report a broken stream.
    fn with_way_back(self, thread: u32, rest: c_long) -> Option<Registers> {
        let lowest_hidden_error =
            if rest == libc::SYS_recvfrom { -i64::from(libc::EAGAIN) } else { i64::MIN };
        super::way_back::lay(thread, &self.0, lowest_hidden_error).map(Registers)
    }

    fn with_result(self, result: i64) -> Registers {
        Registers(libc::user_regs_struct { rax: result as u64, ..self.0 })
    }
}

/// Other processors have overwritten a call's first argument with its result before a tracer sees the thread.
#[cfg(not(target_arch = "x86_64"))]
impl Registers {
    fn of(_: u32) -> Option<Registers> {
        None
    }

    fn give_to(&self, _: u32) {}

    fn call(&self) -> (c_long, [u64; 6], i64) {
        (-1, [0; 6], 0)
    }

    fn with_call(self, _: c_long, _: [u64; 6]) -> Registers {
        self
    }

    fn with_way_back(self, _: u32, _: c_long) -> Option<Registers> {
        None
    }

    fn with_result(self, _: i64) -> Registers {
        self
    }
}
