//! The keeper's way into the mount. It keeps no descriptor there, since the connection would then outlive an `umount`.

use std::os::fd::OwnedFd;
use std::path::PathBuf;
use std::sync::atomic::Ordering::SeqCst;
use std::thread;

use rustix::fs::{AtFlags, Mode, OFlags, StatxFlags, makedev, open, openat, statx, syncfs};

use crate::linux::callers::this_thread;
use crate::shared::Shared;
use crate::table;

/// The threads whose calls on the mount the keeper answers itself.
#[derive(Clone, Copy)]
pub(super) enum OwnThread {
    MovingBar,
    AdmittingCalls,
    WritingPages,
}

impl OwnThread {
    pub fn spawn(
        self,
        shared: &'static Shared,
        job: impl FnOnce() + Send + 'static,
    ) -> std::io::Result<thread::Thread> {
        let run = move || {
            shared.keepers_threads[self as usize].store(this_thread(), SeqCst);
            job()
        };
        Ok(thread::Builder::new().spawn(run)?.thread().clone())
    }
}

/// Open files outlive `umount -l`, and the mount can be covered by another.
pub(super) fn find_root(shared: &Shared) -> Option<OwnedFd> {
    let number = shared.device_number.load(SeqCst);
    let root_at = |dir: PathBuf| {
        let root = open(dir, OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).ok()?;
        let found =
            statx(&root, "", AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC, StatxFlags::empty()).ok()?;
        (makedev(found.stx_dev_major, found.stx_dev_minor) == number).then_some(root)
    };
    root_at(format!("/proc/{}/cwd", shared.errands.load(SeqCst)).into()).or_else(|| {
        table::read().ok()?.into_iter().rev().filter(|it| it.device == number).find_map(|it| root_at(it.dir))
    })
}

/// Has the kernel write all dirty pages back in long requests. A sweep would write them one at a time.
pub(super) fn write_pages(shared: &'static Shared) {
    let open_root =
        || openat(find_root(shared)?, ".", OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty()).ok();
    let _or_the_sweep_does = OwnThread::WritingPages.spawn(shared, move || _ = open_root().map(syncfs));
}
