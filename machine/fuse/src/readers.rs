//! The threads that take requests from the kernel.
//!
//! Each runs its request under the baton, and writes the reply itself if no waiting was needed. They
//! never wait for the cluster, so more than one is of use only for copying bytes on several cores.
//! Only a stream of small writes is answered without the baton (`write_behind`).
//!
//! Most of a small request's time goes to waking two threads: ours, and then the caller's. So while
//! requests follow each other closely, a thread watches for the next for a moment before it sleeps.

use std::rc::Rc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use std::{io, iter, thread};

use larkfs_runtime::Baton;
use rustix::io::Errno;

use crate::calls::Server;
use crate::intake::Intake;
use crate::system_call::SystemCall;
use crate::wire::abi::op;
use crate::wire::{Device, Request};
use crate::write_behind::Windows;

const THREADS_MAX: usize = 4;
/// About what a request costs when both threads sleep.
const LINGER_TIME: Duration = Duration::from_micros(100);
/// Lingering is futile if the caller is slow, or is waiting for this very core. After this many
/// requests without a catch, it is only tried now and then.
const MISSES_MAX: u32 = 3;
const REQUESTS_PER_TRIAL: u32 = 64;
/// After a queued write, the next is nearly certain to come, even if its caller is slow to wake.
const STREAM_LINGER_TIME: Duration = Duration::from_micros(400);

struct Readers {
    device: Arc<Device>,
    server: Baton<Rc<Server>>,
    windows: Arc<Windows>,
    intake: Arc<Intake>,
    threads: AtomicUsize,
    on_unmounted: Mutex<Option<Box<dyn FnOnce() + Send>>>,
}

pub(crate) fn start(
    device: Arc<Device>,
    server: Baton<Rc<Server>>,
    on_unmounted: Box<dyn FnOnce() + Send>,
) -> io::Result<()> {
    let on_unmounted = Mutex::new(Some(on_unmounted));
    let (windows, intake) = server.enter(|server, _| (server.windows.clone(), server.intake.clone()));
    Arc::new(Readers { device, server, windows, intake, threads: AtomicUsize::new(0), on_unmounted })
        .add_thread()
}

impl Readers {
    fn add_thread(self: &Arc<Self>) -> io::Result<()> {
        let one_more = |threads| (threads < THREADS_MAX).then_some(threads + 1);
        if self.threads.fetch_update(Ordering::Relaxed, Ordering::Relaxed, one_more).is_ok() {
            let readers = self.clone();
            thread::Builder::new().name("fuse".into()).spawn(move || readers.serve())?;
        }
        Ok(())
    }

    /// Returns whether a request came. It does not yield: a busy machine would keep the core for milliseconds.
    fn linger(&self) -> bool {
        let began = Instant::now();
        iter::repeat_with(|| self.device.has_request())
            .take_while(|_| began.elapsed() < LINGER_TIME)
            .any(|came| came)
    }

    /// Unlike [`Readers::linger`], this is never given up, so it must yield: the caller may be waiting for this core.
    fn linger_for_stream(&self) {
        let began = Instant::now();
        while !self.device.has_request() && began.elapsed() < STREAM_LINGER_TIME {
            thread::yield_now();
        }
    }

    /// Returns whether the request was a write that has been queued and answered.
    fn write_behind(&self, request: &Request) -> bool {
        // The logic asks this of any write that it gets, and then need not wait for the caller to go to sleep.
        let is_plain_write = request.header.opcode == op::WRITE
            && matches!(SystemCall::soon_of(request.header.pid), Some(SystemCall::Write(_)));
        let Some(accepted) = is_plain_write.then(|| self.windows.accept(request)).flatten() else {
            return false;
        };
        let ino = request.ino();
        if accepted.needs_note {
            self.server.leave(move |server, _| server.take_queued_writes(ino));
        }
        self.device.reply(request.header.unique, Ok(accepted.reply));
        if accepted.needs_turn {
            self.server.post(|_, _| ());
        }
        true
    }

    fn serve(self: Arc<Self>) {
        let (mut buffer, mut misses, mut is_streaming) = (Vec::new(), 0u32, false);
        let progress = self.intake.add_this_thread();
        let errno = loop {
            let lingers = misses < MISSES_MAX || misses.is_multiple_of(REQUESTS_PER_TRIAL);
            if is_streaming {
                self.linger_for_stream();
            } else if !(lingers && self.device.has_request()) {
                // A request that is there already says nothing of whether lingering pays.
                misses = if lingers && self.linger() { 0 } else { misses.wrapping_add(1) };
            }
            progress.begin_next_stage();
            let request = match self.device.receive(&mut buffer) {
                Ok(request) => request,
                Err(errno) => break errno,
            };
            progress.begin_next_stage();
            let is_bulk = matches!(request.header.opcode, op::READ | op::WRITE);
            if is_bulk && self.threads.load(Ordering::Relaxed) < THREADS_MAX && self.device.has_request() {
                let _fewer_will_do = self.add_thread();
            }
            is_streaming = self.write_behind(&request);
            match is_bulk {
                _ if is_streaming => {}
                true => self.server.enter(|server, _| server.receive(request)),
                false => self.server.post(|server, _| server.receive(request)),
            }
            progress.begin_next_stage();
        };
        if errno != Errno::NODEV {
            tracing::error!(%errno, "cannot read the kernel's requests");
        }
        if let Some(on_unmounted) = self.on_unmounted.lock().ok().and_then(|mut once| once.take()) {
            on_unmounted();
        }
    }
}
