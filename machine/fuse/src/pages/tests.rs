use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;

use larkfs_base::{Bytes, Timestamp};
use larkfs_host::disk::Disk;
use larkfs_host::{Class, Job, Lane, Machine, PacketSize, Parcel, TestConnection};
use larkfs_runtime::Baton;

use super::*;
use crate::wire::Device;

const FILE: Ino = Ino(2);
const HANDLE: Handle = Handle(1);
/// Only turns a hang into a failure.
const WAIT_MAX: Duration = Duration::from_secs(30);

#[test]
fn a_drop_covers_everything_but_the_held_fills() {
    assert_eq!(without(0..100, vec![60..70, 0..10, 10..20, 90..200]), [20..60, 70..90]);
    assert_eq!(without(15..16, vec![30..40, 10..20]), []);
    assert_eq!(without(25..26, vec![30..40, 10..20]).as_slice(), std::slice::from_ref(&(25..26)));
}

#[test]
fn growth_that_waits_for_a_truncation_goes_on_when_the_file_is_closed() {
    for is_reopened in [false, true] {
        assert!(ends_after_close(is_reopened, async |pages| {
            // A page is filled that the caller of a truncation may yet clear.
            let mut reply = Reply::default();
            pages.file(FILE).unwrap().trims.note(0, Vec::new(), Delivery::new(0, &mut reply), true);
            assert!(pages.admit_fill(FILE, 0..100, 100));
            let mut growth = pin!(futures::future::maybe_done(pages.await_trims(FILE, 100)));
            let _waits = futures::poll!(&mut growth);
            drop(reply);
            // The growth does not look again until the file has been closed.
            futures::pending!();
            growth.await;
        }));
    }
}

/// The guard may be stuck at a fill for a new handle, which that drop does not know to go round.
#[test]
fn a_drop_is_not_waited_for_once_the_file_has_been_closed() {
    for is_reopened in [false, true] {
        assert!(ends_after_close(is_reopened, async |pages| {
            pages.watch(FILE, 0).now_or_never();
            pages.drop_all(FILE).await;
        }));
    }
}

/// Begins `wait` on a file whose guard never answers, and closes the file's only handle.
fn ends_after_close(is_reopened: bool, wait: impl AsyncFnOnce(&Rc<Pages>) + Send + 'static) -> bool {
    let baton = Baton::start(|_| Rc::new(OnlyAClock)).unwrap();
    baton.block_on(|(), host| {
        let device = Arc::new(Device(std::fs::File::open("/dev/null").unwrap().into()));
        let guard = Guard::new(host, device, Path::new("/"), baton.clone()).never_started();
        let pages = Pages::new(host, Rc::new(guard));
        async move {
            pages.opened(FILE, HANDLE, 0, true, false);
            let mut wait = pin!(wait(&pages));
            assert!(futures::poll!(&mut wait).is_pending() && pages.closed(FILE, HANDLE));
            if is_reopened {
                pages.opened(FILE, Handle(2), 0, true, false);
            }
            pages.host.timeout(WAIT_MAX, wait).await.is_ok()
        }
    })
}

struct OnlyAClock;

impl Machine for OnlyAClock {
    fn now(&self) -> Instant {
        larkfs_runtime::now()
    }
    fn wall_clock(&self) -> Timestamp {
        Timestamp::default()
    }
    fn send(&self, _: Parcel) {}
    fn hang_up(&self, _: SocketAddr, _: PacketSize) {}
    fn send_datagram(&self, _: SocketAddr, _: Bytes) {}
    fn datagrams_dropped(&self) -> u64 {
        0
    }
    fn test_connection(&self, _: SocketAddr, _: PacketSize) -> Box<dyn TestConnection> {
        unimplemented!()
    }
    fn backlog_bytes(&self, _: Class) -> usize {
        0
    }
    fn run_blocking(&self, _: Lane, _: Job) {}
    fn disk(&self) -> Arc<dyn Disk> {
        unimplemented!()
    }
    fn halt(&self, _: &str) {}
}
