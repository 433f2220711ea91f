//! Taking back granted attributes for a node that has stopped.
//!
//! A timeout starts only when the caller that was answered next gets a core, which may be after the node's lease has
//! ended. A node that runs takes such grants back itself. For one that does not, it lists them in memory that the
//! guard shares, and keeps putting off a timer that the guard waits on. Names need no list, because the kernel uses
//! none without the attributes of its directory.

use std::cell::RefCell;
use std::io;
use std::os::fd::{AsRawFd, BorrowedFd, OwnedFd, RawFd};
use std::time::Duration;

use larkfs_base::Ino;
use rustix::time::{self, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};
use serde::{Deserialize, Serialize};

use super::register::{self, Register};
use crate::wire::Device;

/// The node's end. Every guard that the node starts inherits both descriptors.
pub(crate) struct Watchdog {
    granted: RefCell<Register>,
    timer: OwnedFd,
}

/// The guard's end.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Lookout {
    granted: RawFd,
    timer: RawFd,
}

impl Watchdog {
    pub(super) fn new() -> io::Result<Watchdog> {
        let timer = time::timerfd_create(TimerfdClockId::Boottime, TimerfdFlags::empty())?;
        Ok(Watchdog { granted: Register::new()?.into(), timer })
    }

    pub(super) fn lookout(&self) -> Lookout {
        Lookout { granted: self.granted.borrow().descriptor(), timer: self.timer.as_raw_fd() }
    }

    /// Returns whether the inode is now listed.
    pub fn add(&self, ino: Ino) -> bool {
        self.granted.borrow_mut().add(ino).is_ok()
    }

    pub fn retain(&self, is_granted: impl Fn(Ino) -> bool) {
        self.granted.borrow_mut().retain(is_granted);
    }

    /// The guard acts each time that this long has passed without another call. Zero stops the timer.
    pub fn put_off(&self, span: Duration) {
        let span = Timespec::try_from(span).unwrap_or_default();
        let every = Itimerspec { it_interval: span, it_value: span };
        let _arguments_are_valid = time::timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &every);
    }
}

impl Lookout {
    /// Runs for the rest of the guard's life.
    #[expect(unsafe_code)]
    pub fn keep(self, device: &Device) {
        // SAFETY: the guard has inherited this descriptor, and never closes it.
        let timer = unsafe { BorrowedFd::borrow_raw(self.timer) };
        while rustix::io::retry_on_intr(|| rustix::io::read(timer, &mut [0; 8])).is_ok() {
            self.take_back(device);
        }
    }

    /// This also voids the answers that the kernel has not yet taken in.
    pub fn take_back(self, device: &Device) {
        for ino in register::read(self.granted) {
            let _kernel_may_not_have_it = device.expire_attrs(ino);
        }
    }
}
