//! Calls that change no answer that we look for, but that race with it inside the kernel: each makes the
//! kernel refresh, replace or discard a file's attributes.

use std::fs::File;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use rustix::fs::{self, AtFlags, Mode, OFlags, StatxFlags, Timespec, Timestamps, UTIME_NOW, XattrFlags};
use rustix::io::Errno;

use crate::Fault;

/// The step that ends a noise, and has its error, begins with these words.
pub(crate) const MAKE_NOISE: &str = "make noise";
/// The step that starts a noise on a door has these words before those of the step that ends it.
pub(crate) const BEGIN_TO: &str = "begin to ";
const GAP_MAX: Duration = Duration::from_millis(1);

#[derive(Debug, Clone, Copy)]
pub(crate) enum Noise {
    Stat,
    Open,
    List,
    Write,
    Times,
    Xattr,
    Link,
}

impl Noise {
    pub const ALL: [Noise; 7] = {
        use Noise::*;
        [Stat, Open, List, Write, Times, Xattr, Link]
    };

    /// The name of the step that ends this noise on `path`.
    pub fn step(self, path: &str) -> String {
        format!("{MAKE_NOISE} by {self:?} on {path}")
    }

    /// On `path` below `top`, which is open as `file`. `guard` is it or its directory.
    fn make(self, top: &OwnedFd, path: &str, file: &File, guard: &OwnedFd) -> rustix::io::Result<()> {
        let now = Timespec { tv_sec: 0, tv_nsec: UTIME_NOW };
        match self {
            Noise::Stat => {
                let anew = AtFlags::EMPTY_PATH | AtFlags::STATX_FORCE_SYNC;
                fs::statx(guard, "", anew, StatxFlags::BASIC_STATS).map(drop)
            }
            Noise::Open => fs::openat(top, path, OFlags::CLOEXEC, Mode::empty()).map(drop),
            Noise::List => {
                let dir = path.rsplit_once('/').map_or(".", |(dir, _)| dir);
                fs::Dir::new(fs::openat(top, dir, OFlags::CLOEXEC, Mode::empty())?)?
                    .try_for_each(|entry| entry.map(drop))
            }
            Noise::Write => rustix::io::pwrite(file, b"noise", 0).map(drop),
            Noise::Times => fs::futimens(guard, &Timestamps { last_access: now, last_modification: now }),
            Noise::Xattr => fs::fsetxattr(guard, "user.noise", b"noise", XattrFlags::empty()),
            Noise::Link => {
                let name = format!("{path}.{:x}", fastrand::u64(..));
                fs::linkat(top, path, top, &name, AtFlags::empty())?;
                fs::unlinkat(top, &name, AtFlags::empty())
            }
        }
    }
}

/// A thread that makes one kind of noise until it is hushed.
pub(crate) struct Racket {
    is_hushed: Arc<AtomicBool>,
    thread: JoinHandle<rustix::io::Result<()>>,
}

impl Racket {
    pub fn start(noise: Noise, top: OwnedFd, path: String, guard: String) -> Racket {
        let is_hushed = Arc::new(AtomicBool::new(false));
        let hushed = is_hushed.clone();
        let thread = thread::spawn(move || {
            let access = if matches!(noise, Noise::Write) { OFlags::WRONLY } else { OFlags::RDONLY };
            let file: File = fs::openat(&top, &path, access | OFlags::CLOEXEC, Mode::empty())?.into();
            let guard = fs::openat(&top, &guard, OFlags::CLOEXEC, Mode::empty())?;
            while !hushed.load(Ordering::Relaxed) {
                noise.make(&top, &path, &file, &guard)?;
                thread::sleep(GAP_MAX.mul_f64(fastrand::f64().powi(2)));
            }
            // Writes for which there is no room are dropped here, and only `close` says so.
            match noise {
                Noise::Write => nix::unistd::close(file).map_err(|it| Errno::from_raw_os_error(it as i32)),
                _ => Ok(()),
            }
        });
        Racket { is_hushed, thread }
    }

    pub fn hush(self) -> Result<(), Fault> {
        self.is_hushed.store(true, Ordering::Relaxed);
        Ok(self.thread.join().expect("making noise does not panic")?)
    }
}
