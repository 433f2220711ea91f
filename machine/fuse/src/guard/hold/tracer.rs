//! Holding programs by `ptrace`, on a thread that does nothing else.
//!
//! Unlike `SIGSTOP`, that is not seen by a shell, and it ends by itself with the thread that began it, also if the guard
//! is killed. A held program can be killed, within a second if the signal is not `SIGKILL`. The threads and processes that it starts are held with it.
//!
//! A program is either stopped altogether, or runs from one system call to the next. It then waits only at those calls
//! that would take pages or a size of an exposed file from the kernel's cache, without asking the node (`copies`),
//! or go by its copy of a path or an owner.

#![expect(unsafe_code)]

use std::collections::BTreeSet;
use std::sync::Once;
use std::sync::mpsc::Sender;
use std::time::Duration;
use std::{io, mem, ptr, thread};

use larkfs_base::Ino;
use libc::{c_int, c_long, pid_t};

use super::copies::Call;
use super::debugged::trap;
use super::long_calls::LongCalls;
use super::release::step_back;
use crate::caller::{Activity, activity, has_fatal_signal, is_stopped, read, siblings};
use crate::guard::repetition::{is_fault_delivered, is_fault_pending, restart_failed_call};
use crate::holders::live_thread;
use crate::mappings::{DeviceNumber, identify};

const ROUSING_SIGNAL: c_int = libc::SIGUSR1;
const OPTIONS: c_int = libc::PTRACE_O_TRACECLONE
    | libc::PTRACE_O_TRACEFORK
    | libc::PTRACE_O_TRACEVFORK
    | libc::PTRACE_O_TRACEEXEC
    | libc::PTRACE_O_TRACESYSGOOD;
/// The statuses of a thread that has stopped at a system call, and of one that has stopped because it was asked to.
const AT_CALL: c_int = libc::SIGTRAP | 0x80;
const INTERRUPTED: c_int = libc::SIGTRAP | libc::PTRACE_EVENT_STOP << 8;
/// A tracer that has just let go of a program may need a moment to end.
const SEIZING_TRIES: usize = 5;
const SEIZING_PAUSE: Duration = Duration::from_millis(2);

pub(super) enum Duty {
    /// Hold these processes too.
    Hold {
        processes: Vec<u32>,
        /// These have their debuggers among this tracer's processes.
        debugged: Vec<u32>,
        /// These threads must repeat a load or a call that is about to fail.
        uncaught: Vec<(u32, Sender<()>)>,
        must_stop: bool,
        /// The guard is about to end, so no call that was cut short may be finished any longer.
        is_ending: bool,
    },
    LetGo,
}

pub(super) trait Orders {
    /// `None` if nothing has changed since the last call. Nobody is let go while a call `may_be_unfinished`.
    fn news(&self, has_tracees: bool, may_be_unfinished: impl FnOnce() -> bool) -> Option<Duty>;
    fn is_exposed(&self, file: (DeviceNumber, Ino)) -> bool;
    /// Whether any of the programs may have an exposed file open.
    fn has_exposed_file(&self) -> bool;
    fn may_have_old_path_or_owner(&self, inode: (DeviceNumber, Ino)) -> bool;
}

/// The thread that traces a process, or 0. `None` if the process is gone.
pub(super) fn tracer_of(process: u32) -> Option<u32> {
    let status = read(live_thread(process), "status")?;
    status.lines().find_map(|line| line.strip_prefix("TracerPid:"))?.trim().parse().ok()
}

/// Makes a tracer that is waiting ask for news.
pub(super) fn rouse(tracer: u32) {
    // SAFETY: it takes no pointer, and the signal's handler does nothing.
    unsafe { libc::syscall(libc::SYS_tgkill, std::process::id(), tracer, ROUSING_SIGNAL) };
}

#[derive(Default)]
struct Tracees {
    all: BTreeSet<u32>,
    /// These have stopped, with this status, and have yet to be judged.
    arrived: Vec<(u32, c_int)>,
    held: Vec<(u32, c_int)>,
    /// These have been asked to stop, and have yet to do so.
    interrupted: BTreeSet<u32>,
    /// These have had a request failed, and that failure has yet to be taken away.
    caught: BTreeSet<u32>,
    /// These were in no call when they last stopped, so that to ask them to stop again cuts nothing short.
    between_calls: BTreeSet<u32>,
    long_calls: LongCalls,
    must_stop: bool,
    is_ending: bool,
}

/// The programs are let go when the calling thread ends, which it must do next.
pub(super) fn trace(orders: &impl Orders) {
    accept_rousing();
    let (mut tracees, mut has_any) = (Tracees::default(), true);
    loop {
        while let Some(duty) = orders.news(has_any, || tracees.may_have_unfinished_call()) {
            let Duty::Hold { processes, debugged, uncaught, must_stop, is_ending } = duty else {
                return tracees.let_go();
            };
            for (thread, tell) in uncaught {
                tracees.interrupt(thread);
                // One that has ended meanwhile would be waited for for ever.
                tracees.caught.extend(tracees.interrupted.get(&thread));
                let _order_may_be_gone = tell.send(());
            }
            if must_stop && !tracees.must_stop {
                tracees.all.clone().into_iter().for_each(|thread| tracees.interrupt(thread));
            }
            if is_ending {
                Vec::from_iter(tracees.long_calls.threads()).into_iter().for_each(|it| tracees.interrupt(it));
            }
            (tracees.must_stop, tracees.is_ending, has_any) = (must_stop, is_ending, true);
            tracees.arrived.append(&mut tracees.held);
            processes.into_iter().for_each(|process| tracees.seize(process));
            debugged.into_iter().filter(|_| must_stop && !tracees.all.is_empty()).for_each(trap);
        }
        // All that have stopped are collected before any goes on, or the busiest would starve the rest.
        let patience = if tracees.arrived.is_empty() { 0 } else { libc::WNOHANG };
        match wait(None, libc::WNOWAIT | patience) {
            Ok(Some((thread, status))) => tracees.note(thread, status),
            Ok(None) => tracees.judge(orders),
            Err(error) => has_any = error.kind() == io::ErrorKind::Interrupted,
        }
    }
}

impl Tracees {
    /// A thread that is inside the kernel stops on its way out.
    fn seize(&mut self, process: u32) {
        for _ in 0..SEIZING_TRIES {
            let (mut tried, mut has_any) = (BTreeSet::new(), false);
            while let new @ [_, ..] =
                &Vec::from_iter(siblings(process).into_iter().filter(|&it| tried.insert(it)))[..]
            {
                for &thread in new {
                    if request(libc::PTRACE_SEIZE, thread, OPTIONS) {
                        self.interrupt(thread);
                        self.all.insert(thread);
                    }
                    has_any |= self.all.contains(&thread);
                }
            }
            if has_any || tried.is_empty() {
                return;
            }
            thread::sleep(SEIZING_PAUSE);
        }
    }

    fn interrupt(&mut self, thread: u32) {
        if request(libc::PTRACE_INTERRUPT, thread, 0) {
            self.interrupted.insert(thread);
        }
    }

    /// Those that are running are stopped first, or they could reach their next call before this thread has ended.
    fn let_go(&self) {
        self.between_calls.iter().for_each(|&thread| _ = request(libc::PTRACE_INTERRUPT, thread, 0));
        self.all.iter().copied().filter(|&thread| call_of(thread).is_beginning()).for_each(step_back);
    }

    /// A thread that sleeps on although it has been asked to stop is in no call that a stop cuts short.
    fn may_have_unfinished_call(&self) -> bool {
        let is_on_its_way =
            |&thread: &u32| matches!(activity(thread), Activity::Runnable { .. }) || is_stopped(thread);
        self.long_calls.threads().next().is_some()
            || !self.is_ending && (!self.caught.is_empty() || self.interrupted.iter().any(is_on_its_way))
    }

    /// The status is `None` if the thread has ended.
    fn note(&mut self, thread: u32, status: Option<c_int>) {
        self.all.insert(thread);
        self.interrupted.remove(&thread);
        let is_caught = self.caught.remove(&thread);
        match status {
            Some(..0x80 | INTERRUPTED) => self.between_calls.insert(thread),
            Some(AT_CALL) if call_of(thread).is_ending() => self.between_calls.insert(thread),
            _ => self.between_calls.remove(&thread),
        };
        match status {
            // A signal whose stop has not been taken off the queue is delivered even if the guard dies now.
            Some(signal @ ..0x80) => {
                let is_unfinished = self.long_calls.note_stop(thread, false);
                repeat_interrupted_call(thread);
                if self.must_stop || is_unfinished {
                    self.interrupt(thread);
                }
                // A load that has no right to its page only faults again.
                let is_our_fault = is_caught && is_fault_delivered(thread as pid_t);
                request(libc::PTRACE_SYSCALL, thread, if is_our_fault { 0 } else { signal });
            }
            // Its parent learns of an end only once it has been taken here.
            _ => match wait(Some(thread), libc::WNOHANG) {
                // The call can be repeated only from where the kernel looks for signals, so it is made to stop there next.
                Ok(Some((_, Some(AT_CALL))))
                    if self.must_call_again(thread) || is_caught && call_of(thread).is_ending() =>
                {
                    self.caught.extend(is_caught.then_some(thread));
                    self.interrupt(thread);
                    request(libc::PTRACE_SYSCALL, thread, 0);
                }
                Ok(Some((_, Some(INTERRUPTED)))) if is_caught && is_fault_pending(thread as pid_t) => {
                    self.caught.insert(thread);
                    request(libc::PTRACE_SYSCALL, thread, 0);
                }
                Ok(Some((_, Some(status)))) => {
                    if is_caught && status >> 8 == libc::PTRACE_EVENT_STOP {
                        restart_failed_call(thread as pid_t);
                    }
                    if status >> 8 == libc::PTRACE_EVENT_STOP {
                        self.long_calls.note_stop(thread, false);
                    } else if status >> 8 == libc::PTRACE_EVENT_EXEC {
                        // It has taken the number of its process's first thread, whose end is not reported.
                        self.long_calls.forget(thread);
                    }
                    if status == INTERRUPTED {
                        repeat_interrupted_call(thread);
                    }
                    self.arrived.push((thread, status));
                }
                Ok(Some((_, None))) => {
                    self.all.remove(&thread);
                    self.long_calls.forget(thread);
                }
                Ok(None) | Err(_) => {}
            },
        }
    }

    /// For a thread that has stopped at a call.
    fn must_call_again(&mut self, thread: u32) -> bool {
        let call = call_of(thread);
        if call.is_beginning() {
            self.long_calls.note_new_call(thread);
        }
        if !call.is_ending() && self.is_ending && self.long_calls.threads().any(|it| it == thread) {
            // This stop has taken the place of the one that was asked for.
            return true;
        }
        call.is_ending() && (self.long_calls.note_stop(thread, true) || call.was_interrupted())
    }

    fn judge(&mut self, orders: &impl Orders) {
        let mut is_any_dying = false;
        for (thread, status) in mem::take(&mut self.arrived) {
            let must_wait = || match status {
                AT_CALL => would_use_cache(thread, orders),
                // The workers of io_uring make their copies without any system call.
                INTERRUPTED => {
                    orders.has_exposed_file()
                        && read(thread, "comm").is_some_and(|name| name.starts_with("iou-"))
                }
                _ => false,
            };
            if status >> 8 == libc::PTRACE_EVENT_STOP && status != INTERRUPTED {
                // Job control has stopped it. It reports again when it is continued.
                self.long_calls.forget(thread);
                request(libc::PTRACE_LISTEN, thread, 0);
            } else if !self.must_stop && !must_wait() {
                if status == INTERRUPTED && self.is_ending {
                    self.long_calls.forget(thread);
                } else if status == INTERRUPTED {
                    self.long_calls.go_on(thread);
                }
                request(libc::PTRACE_SYSCALL, thread, 0);
            } else if !is_any_dying && has_fatal_signal(thread) && (status != AT_CALL || skip_call(thread)) {
                // It takes the signal before it runs any of its program. A second thread would find none, and run on.
                is_any_dying = request(libc::PTRACE_SYSCALL, thread, 0);
            } else {
                self.held.push((thread, status));
            }
        }
    }
}

fn call_of(thread: u32) -> Call {
    const GET_SYSCALL_INFO: c_long = 0x420e;
    let mut call = Call::default();
    // SAFETY: the kernel writes no more than the size that it is given.
    unsafe { libc::syscall(libc::SYS_ptrace, GET_SYSCALL_INFO, thread, size_of::<Call>(), &mut call) };
    call
}

fn would_use_cache(thread: u32, orders: &impl Orders) -> bool {
    let call = call_of(thread);
    let file = |descriptor| identify(format!("/proc/{thread}/fd/{descriptor}").as_ref());
    if call.is_getcwd() {
        return identify(format!("/proc/{thread}/cwd").as_ref())
            .is_some_and(|it| orders.may_have_old_path_or_owner(it));
    }
    if let Some(file) = call.descriptor_judged_by_copy().and_then(file)
        && (orders.may_have_old_path_or_owner(file) || orders.is_exposed(file))
    {
        return true;
    }
    call.must_wait(
        thread,
        || orders.has_exposed_file(),
        |it| file(it).is_some_and(|file| orders.is_exposed(file)),
    )
}

/// A few calls, such as `epoll_wait`, fail with `EINTR` after any stop. This has the kernel begin them again, unless a
/// signal's handler is to run. The thread must have stopped where the kernel looks for signals.
#[cfg(target_arch = "x86_64")]
fn repeat_interrupted_call(thread: u32) {
    const ERESTARTNOHAND: i64 = 514;
    const CODE_SEGMENT_64_BIT: u64 = 0x33;
    // SAFETY: the registers are plain numbers, and both requests take a pointer to all of them.
    unsafe {
        let mut registers: libc::user_regs_struct = mem::zeroed();
        libc::ptrace(libc::PTRACE_GETREGS, thread, 0usize, &mut registers);
        let call = registers.orig_rax as c_long;
        let can_be_repeated = call >= 0 && ![libc::SYS_close, libc::SYS_connect].contains(&call);
        if registers.cs == CODE_SEGMENT_64_BIT
            && can_be_repeated
            && registers.rax as i64 == -i64::from(libc::EINTR)
        {
            registers.rax = -ERESTARTNOHAND as u64;
            libc::ptrace(libc::PTRACE_SETREGS, thread, 0usize, &registers);
        }
    }
}

#[cfg(not(target_arch = "x86_64"))]
fn repeat_interrupted_call(_: u32) {}

/// Keeps a thread from making the call at which it has stopped. Returns whether that could be done.
#[cfg(target_arch = "x86_64")]
fn skip_call(thread: u32) -> bool {
    const CALL_NUMBER: usize = mem::offset_of!(libc::user_regs_struct, orig_rax);
    // SAFETY: it takes no pointer.
    unsafe { libc::ptrace(libc::PTRACE_POKEUSER, thread, CALL_NUMBER, -1isize) == 0 }
}

#[cfg(not(target_arch = "x86_64"))]
fn skip_call(_: u32) -> bool {
    false
}

/// For the requests that take no pointer. Returns whether it was granted.
pub(super) fn request(request: libc::c_uint, thread: u32, data: c_int) -> bool {
    // SAFETY: nothing is read or written.
    unsafe { libc::ptrace(request, thread, 0usize, data as usize) == 0 }
}

/// A tracee of the calling thread that has stopped, with its status, or has ended.
fn wait(thread: Option<u32>, flags: c_int) -> io::Result<Option<(u32, Option<c_int>)>> {
    let (kind, id) = thread.map_or((libc::P_ALL, 0), |thread| (libc::P_PID, thread));
    let flags = flags | libc::WEXITED | libc::WSTOPPED | libc::__WALL | libc::__WNOTHREAD;
    // SAFETY: the record is plain numbers, and the call fills in the fields that are read.
    unsafe {
        let mut found: libc::siginfo_t = mem::zeroed();
        if libc::waitid(kind, id, &mut found, flags) != 0 {
            return Err(io::Error::last_os_error());
        }
        let status = (found.si_code == libc::CLD_TRAPPED).then(|| found.si_status());
        Ok((found.si_pid() != 0).then(|| (found.si_pid() as u32, status)))
    }
}

fn accept_rousing() {
    extern "C" fn only_interrupt(_: c_int) {}
    static HANDLED: Once = Once::new();
    // SAFETY: both records are valid when zeroed, and the handler does nothing.
    unsafe {
        let (mut action, mut signals): (libc::sigaction, libc::sigset_t) = mem::zeroed();
        action.sa_sigaction = only_interrupt as extern "C" fn(c_int) as usize;
        HANDLED.call_once(|| _ = libc::sigaction(ROUSING_SIGNAL, &action, ptr::null_mut()));
        libc::sigaddset(&mut signals, ROUSING_SIGNAL);
        libc::pthread_sigmask(libc::SIG_UNBLOCK, &signals, ptr::null_mut());
    }
}
