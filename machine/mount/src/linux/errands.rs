//! The threads on which the node makes system calls on its own mount.
//!
//! Such a call cannot always be killed, and can outlast a dead node until its successor answers. That must not keep the
//! node's process from ending, or nobody would start the successor. So these threads are a process of their own, which shares
//! only the node's memory. It follows that they must never run the node's logic, nor [map a file](super::prober). One of the
//! node's threads passes their results on.

use std::collections::BTreeMap;
use std::io::{PipeReader, Read};
use std::os::fd::{AsRawFd, BorrowedFd, IntoRawFd, OwnedFd, RawFd};
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, OnceLock, PoisonError, mpsc};
use std::time::Duration;
use std::{io, mem, ptr, thread};

use futures::FutureExt;
use futures::channel::oneshot;
use larkfs_runtime::Baton;
use larkfs_vfs::{ErrandId, Finished};
use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};
use rustix::thread::futex;

use super::callers::this_thread;
use super::lines::{Line, Lines};
use super::prober::{self, Question};

const IDLE_THREADS_MAX: usize = 4;
const STACK_BYTES: usize = 128 * 1024;
const RETRY_PAUSE: Duration = Duration::from_millis(20);
const FUSE_DEV_IOC_CLONE: u32 = 0x8004_e500;

/// Is given the FUSE device, and returns what delivers its result.
type Job = Box<dyn FnOnce(BorrowedFd) -> Delivery + Send>;
type Delivery = Box<dyn FnOnce() + Send>;

/// A call may wait for any time, so each gets a thread at once, unless [too many](super::lines) are waiting.
/// Its clones share those threads.
#[derive(Clone)]
pub struct Errands(Arc<Pool>);

struct Pool {
    state: Mutex<State>,
    has_job: Condvar,
    results: mpsc::Sender<Delivery>,
    /// These two are in the threads' own table.
    device: RawFd,
    prober: OnceLock<RawFd>,
}

#[derive(Default)]
struct State {
    jobs: Lines<(ErrandId, Job)>,
    idle_threads: usize,
    process: u32,
    running: BTreeMap<u32, ErrandId>,
}

impl Errands {
    pub(super) fn start(baton: Baton<()>, device: BorrowedFd, root: OwnedFd) -> io::Result<Errands> {
        let (results, finished) = mpsc::channel::<Delivery>();
        let relay = move || finished.iter().for_each(|deliver| baton.post(|(), _| deliver()));
        thread::Builder::new().name("errand-results".into()).spawn(relay)?;

        let device = clone_device(device)?;
        let (state, has_job, prober) = Default::default();
        let errands = Errands(Arc::new(Pool { state, has_job, results, device: device.as_raw_fd(), prober }));
        let (tell, has_left) = mpsc::channel();
        let (kept, node) = ([device.as_raw_fd(), root.as_raw_fd()], rustix::process::getpid());
        let (first, failure) = (errands.clone(), tell.clone());
        let work = move || {
            let first = first.clone();
            first.state().idle_threads += 1;
            first.state().process = std::process::id();
            _ = tell.send(leave_node(kept, node).and_then(|()| prober::start()).and_then(|prober| {
                first.0.prober.get_or_init(|| prober.into_raw_fd());
                spawn(move || first.work_in(kept[1]))
            }));
        };
        spawn(move || match run_in_own_process(&work) {
            Err(error) => _ = failure.send(Err(error)),
            Ok(()) => {
                tracing::error!(
                    "stopping, because the process that runs the mount's errands has been killed"
                );
                std::process::exit(1)
            }
        })?;
        has_left.recv().map_err(io::Error::other)??;
        let process = Pid::from_raw(errands.process().cast_signed()).expect("it has started");
        // If it stayed stopped by itself, the node would keep its lease and answer no recall.
        spawn(move || {
            while let Ok(_) | Err(Errno::INTR) = waitid(WaitId::Pid(process), WaitIdOptions::STOPPED) {
                let _may_have_ended = kill_process(process, Signal::CONT);
            }
        })?;
        Ok(errands)
    }

    /// `call` may use only the descriptor that it is given, which is the FUSE device, and those that errands have opened.
    pub fn run<T: Send + 'static>(
        &self,
        errand: ErrandId,
        call: impl FnOnce(BorrowedFd) -> T + Send + 'static,
    ) -> Finished<T> {
        self.run_in(Line::Others, errand, call)
    }

    pub(super) fn run_in<T: Send + 'static>(
        &self,
        line: Line,
        errand: ErrandId,
        call: impl FnOnce(BorrowedFd) -> T + Send + 'static,
    ) -> Finished<T> {
        let (sender, result) = oneshot::channel();
        let job: Job = Box::new(move |device| {
            let outcome = call(device);
            Box::new(move || drop(sender.send(outcome)))
        });
        self.state().jobs.push(line, (errand, job));
        self.0.has_job.notify_one();
        result.map(|outcome| outcome.expect("every job is run")).boxed_local()
    }

    pub(super) fn is_full(&self, line: Line) -> bool {
        self.state().jobs.is_full(line)
    }

    pub(super) fn moves_of(&self, line: Line) -> u64 {
        self.state().jobs.moves_of(line)
    }

    /// Only an errand may call this. Without a prober they all end, and so does the node.
    pub(super) fn probe(&self, file: BorrowedFd, offset: u64, question: Question) -> io::Result<bool> {
        let mut answer = [0];
        self.ask_prober(file, offset, question)?.read_exact(&mut answer)?;
        Ok(answer[0] & 1 == 1)
    }

    /// The same, for a long answer.
    pub(super) fn ask_prober(
        &self,
        file: BorrowedFd,
        offset: u64,
        question: Question,
    ) -> io::Result<PipeReader> {
        let answer = prober::ask(own_descriptor(*self.0.prober.wait()), file, offset, question);
        if answer.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::BrokenPipe) {
            kill_process(rustix::process::getpid(), Signal::KILL)?;
        }
        answer
    }

    pub fn process(&self) -> u32 {
        self.state().process
    }

    /// What one of the node's own threads is doing.
    pub fn errand_of(&self, thread: u32) -> Option<ErrandId> {
        self.state().running.get(&thread).copied()
    }

    pub(super) fn thread_of(&self, errand: ErrandId) -> Option<u32> {
        self.state().running.iter().find(|it| *it.1 == errand).map(|(&thread, _)| thread)
    }

    /// `open_by_handle_at` finds the mount by the working directory. Entering that fails for as long as the keeper refuses calls.
    fn work_in(&self, root: RawFd) {
        self.state().running.insert(this_thread(), ErrandId::OTHER);
        while rustix::process::fchdir(own_descriptor(root)).is_err() {
            thread::sleep(RETRY_PAUSE);
        }
        self.work()
    }

    /// The thread counts as idle already.
    fn work(&self) {
        let (thread, mut state) = (this_thread(), self.state());
        while state.idle_threads <= IDLE_THREADS_MAX || state.jobs.may_begin() {
            let Some((line, (errand, job))) = state.jobs.begin() else {
                state = self.0.has_job.wait(state).unwrap_or_else(PoisonError::into_inner);
                continue;
            };
            state.running.insert(thread, errand);
            // The last idle thread starts another, which takes its place in the count.
            let is_last = state.idle_threads == 1;
            state.idle_threads -= usize::from(!is_last);
            drop(state);
            let errands = self.clone();
            if is_last && spawn(move || errands.work()).is_err() {
                self.state().idle_threads -= 1;
            }
            let _the_node_may_have_stopped = self.0.results.send(job(own_descriptor(self.0.device)));
            state = self.state();
            state.running.remove(&thread);
            state.jobs.end(line);
            state.idle_threads += 1;
        }
        state.idle_threads -= 1;
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

pub(super) fn spawn(work: impl FnOnce() + Send + 'static) -> io::Result<()> {
    thread::Builder::new().name("errand".into()).stack_size(STACK_BYTES).spawn(work).map(drop)
}

#[expect(unsafe_code)]
fn own_descriptor(kept: RawFd) -> BorrowedFd<'static> {
    // SAFETY: it is the prober's socket or one that `leave_node` keeps, and no errand closes those.
    unsafe { BorrowedFd::borrow_raw(kept) }
}

/// Another descriptor of the connection, through which no request is read. Linux fails the requests that have been read
/// once their own descriptor is closed, which an errand that waits for one of them must not prevent.
#[expect(unsafe_code)]
fn clone_device(device: BorrowedFd) -> io::Result<OwnedFd> {
    let clone = rustix::fs::open("/dev/fuse", OFlags::RDWR | OFlags::CLOEXEC, Mode::empty())?;
    // SAFETY: this request reads one 32-bit number.
    match unsafe { libc::ioctl(clone.as_raw_fd(), FUSE_DEV_IOC_CLONE as _, &device.as_raw_fd()) } {
        0 => Ok(clone),
        _ => Err(io::Error::last_os_error()),
    }
}

/// Calls `begin` in a new process that shares this one's memory, and returns once that has been killed. It takes no other
/// signals, since the node's handlers pass those on through a descriptor.
#[expect(unsafe_code)]
fn run_in_own_process(mut begin: &dyn Fn()) -> io::Result<()> {
    extern "C" fn run(begin: *mut libc::c_void) -> libc::c_int {
        // SAFETY: it is the argument below, which is not dropped while this process lives.
        unsafe { (*begin.cast::<&dyn Fn()>())() };
        loop {
            rustix::event::pause();
        }
    }
    let mut stack = vec![0u128; STACK_BYTES / size_of::<u128>()];
    // `CLONE_VFORK` would wait too, but in a state that adds one to the machine's load average.
    let (flags, is_running) =
        (libc::CLONE_VM | libc::CLONE_CHILD_CLEARTID | libc::SIGCHLD, AtomicU32::new(1));
    // SAFETY: the set of signals is ours. As in `posix_spawn`, the child has a stack of its own, and borrows the thread-local
    // storage of this thread, which makes only raw system calls until the child has ended.
    unsafe {
        let mut signals = mem::zeroed();
        libc::sigfillset(&mut signals);
        libc::pthread_sigmask(libc::SIG_BLOCK, &signals, ptr::null_mut());
        let (top, none) = (stack.as_mut_ptr_range().end.cast(), ptr::null_mut::<libc::c_void>());
        if libc::clone(run, top, flags, (&raw mut begin).cast(), none, none, is_running.as_ptr()) == -1 {
            return Err(io::Error::last_os_error());
        }
    }
    while is_running.load(Ordering::SeqCst) != 0 {
        let _or_it_has_ended = futex::wait(&is_running, futex::Flags::empty(), 1, None);
    }
    Ok(())
}

/// Has this process killed when the node ends, and leaves it only the descriptors that are `kept`.
fn leave_node(kept: [RawFd; 2], node: Pid) -> io::Result<()> {
    rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?;
    if rustix::process::getppid() != Some(node) {
        kill_process(rustix::process::getpid(), Signal::KILL)?;
    }
    close_all_but(kept)
}

/// For a new process, which has a copy of its parent's table and owns nothing in it.
#[expect(unsafe_code)]
pub(crate) fn close_all_but<const N: usize>(mut kept: [RawFd; N]) -> io::Result<()> {
    kept.sort_unstable();
    let mut first = 0;
    for next in kept.into_iter().chain([RawFd::MAX]) {
        // SAFETY: nothing in this process uses them.
        if first < next && unsafe { libc::syscall(libc::SYS_close_range, first, next - 1, 0) } != 0 {
            return Err(io::Error::last_os_error());
        }
        first = next.saturating_add(1);
    }
    Ok(())
}
