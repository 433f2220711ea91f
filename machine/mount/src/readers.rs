//! The threads that take requests from the kernel.
//!
//! One reads at a time, so that the logic gets requests in the kernel's order. It runs each under the baton, and writes the
//! reply itself if no waiting was needed. Only before it copies many bytes does it let another thread take its place.
//!
//! Most of a small request's time goes to waking two threads: ours, and then the caller's. So while requests follow each
//! other closely, the reader watches for the next for a moment before it sleeps.

use std::rc::Rc;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, Instant};
use std::{io, thread};

use larkfs_runtime::Baton;
use rustix::io::Errno;

use crate::server::Server;
use crate::wire::abi::{ReadIn, op};
use crate::wire::{Device, Request};

const THREADS: usize = 4;
const BULK_BYTES_MIN: u32 = 128 * 1024;
/// About what a request costs when both threads sleep.
const LINGER_TIME: Duration = Duration::from_micros(100);
/// Lingering is futile if the caller is slow, or is waiting for this very core. After this many requests without a catch,
/// it is only tried now and then.
const MISSES_MAX: u32 = 3;
const REQUESTS_PER_TRIAL: u32 = 16;

struct Reader {
    device: Device,
    buffer: Vec<u8>,
    misses: u32,
}

/// `on_end` is called once the connection has ended, perhaps more than once.
pub(crate) fn start(
    device: Device,
    server: Baton<Rc<Server>>,
    on_end: impl FnOnce() + Clone + Send + 'static,
) -> io::Result<()> {
    let reader = Arc::new(Mutex::new(Reader { device, buffer: Vec::new(), misses: 0 }));
    for _ in 0..THREADS {
        let (reader, server, on_end) = (reader.clone(), server.clone(), on_end.clone());
        thread::Builder::new().name("fuse".into()).spawn(move || {
            let errno = serve(&reader, &server);
            if errno != Errno::NODEV {
                tracing::error!(%errno, "cannot read the kernel's requests");
            }
            on_end();
        })?;
    }
    Ok(())
}

fn serve(reader: &Mutex<Reader>, server: &Baton<Rc<Server>>) -> Errno {
    loop {
        let mut turn = reader.lock().unwrap_or_else(PoisonError::into_inner);
        loop {
            match turn.next() {
                Ok(request) if is_bulk(&request) => break server.leave(|server, _| server.receive(request)),
                Ok(request) => server.post(|server, _| server.receive(request)),
                Err(errno) => return errno,
            }
        }
        drop(turn);
        server.enter(|_, _| ());
    }
}

fn is_bulk(request: &Request) -> bool {
    matches!(request.header.opcode, op::READ | op::WRITE)
        && request.peek().is_some_and(|ReadIn { size, .. }| size >= BULK_BYTES_MIN)
}

impl Reader {
    fn next(&mut self) -> Result<Request, Errno> {
        // A request that is there already says nothing of whether lingering pays.
        if let Some(request) = self.device.receive(&mut self.buffer)? {
            return Ok(request);
        }
        let lingers = self.misses < MISSES_MAX || self.misses.is_multiple_of(REQUESTS_PER_TRIAL);
        let began = Instant::now();
        // It does not yield: a busy machine would keep the core for milliseconds.
        while lingers && began.elapsed() < LINGER_TIME {
            if let Some(request) = self.device.receive(&mut self.buffer)? {
                self.misses = 0;
                return Ok(request);
            }
        }
        self.misses = self.misses.wrapping_add(1);
        loop {
            self.device.await_request();
            if let Some(request) = self.device.receive(&mut self.buffer)? {
                return Ok(request);
            }
        }
    }
}
