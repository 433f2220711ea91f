//! Which opens are passed through, and when their handles end.
//!
//! While any open file of an inode is passed through, Linux refuses all that are not, and the other way round. So every open of a
//! vnode that has a twin is passed through, those of errands too. The opener then opens the twin, and is given the same handle.
//! A mapping keeps only that second file open, so the handle ends with it.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::time::Duration;

use larkfs_host::Signal;

use crate::error::{Error, Result};
use crate::ids::{Fh, Vnode};
use crate::notes::{Note, Noted};
use crate::types::{AccessMode, Origin};
use crate::vfs::Vfs;

/// A keeper that is short of room may have dropped a `RELEASE`. If the file is still open after all, Linux fails the `open`.
const PASSING_TIME_MAX: Duration = Duration::from_secs(30);

struct Passed {
    opener: u32,
    /// Whether that thread has opened the twin too.
    has_opened: bool,
    _noted: Option<Noted>,
}

#[derive(Default)]
pub(super) struct Passing {
    handles: RefCell<BTreeMap<Fh, Passed>>,
    /// How many files errands have open, and whether any of them has been passed through.
    errands_files: RefCell<BTreeMap<Vnode, (usize, bool)>>,
    released: Signal,
}

impl Passing {
    pub fn has_errands_file(&self, vnode: Vnode) -> bool {
        self.errands_files.borrow().contains_key(&vnode)
    }
}

impl Vfs {
    /// An errand's file can outlast the twin to which it is passed through. Linux refuses every other open meanwhile.
    pub(crate) fn is_still_passed(&self, vnode: Vnode) -> bool {
        let files = self.twins.passing.errands_files.borrow();
        !self.twins.has(vnode) && files.get(&vnode).is_some_and(|&(_, is_passed)| is_passed)
    }

    /// For a program's open. The files of an earlier process's errands are not counted, so all of those are waited for.
    pub(crate) async fn await_end_of_passing(&self, vnode: Vnode) {
        if let Some(mount) = self.kernel.twin_mount() {
            mount.former_errands_ended().await;
            let Passing { errands_files, released, .. } = &self.twins.passing;
            if self
                .host
                .timeout(PASSING_TIME_MAX, released.wait_until(|| !self.is_still_passed(vnode)))
                .await
                .is_err()
            {
                errands_files.borrow_mut().remove(&vnode);
            }
        }
    }

    /// For an open that is about to be answered. Returns the twin's number, if it must be passed through.
    pub(crate) fn pass(&self, origin: Origin, vnode: Vnode, fh: Fh) -> Option<u32> {
        let backing = self.twins.of(vnode).map(|twin| twin.backing);
        if fh != Fh::OF_ERRANDS {
            backing.inspect(|_| self.note_passed(fh, origin.thread, false));
        } else if self.kernel.twin_mount().is_some() {
            let mut files = self.twins.passing.errands_files.borrow_mut();
            let (count, is_passed) = files.entry(vnode).or_default();
            (*count, *is_passed) = (*count + 1, *is_passed || backing.is_some());
        }
        backing
    }

    fn note_passed(&self, fh: Fh, opener: u32, has_opened: bool) {
        let _noted = self.lapses.notes.write(&Note::Passed { fh, opener, has_opened });
        self.twins.passing.handles.borrow_mut().insert(fh, Passed { opener, has_opened, _noted });
    }

    /// A process that dies just as it replaces the note leaves both.
    pub(crate) fn inherit_passed(&self, fh: Fh, opener: u32, has_opened: bool, noted: Noted) {
        let mut handles = self.twins.passing.handles.borrow_mut();
        if self.handles.vnode(fh).is_some() && handles.get(&fh).is_none_or(|other| !other.has_opened) {
            handles.insert(fh, Passed { opener, has_opened, _noted: Some(noted) });
        }
    }

    pub(crate) fn forget_passed(&self, fh: Fh) {
        self.twins.passing.handles.borrow_mut().remove(&fh);
    }

    /// A twin's `OPEN`.
    pub fn open_twin(&self, origin: Origin, vnode: Vnode, access: AccessMode) -> Result<Fh> {
        if origin.errand.is_some() {
            return Ok(Fh::OF_ERRANDS);
        }
        let is_awaited = |&(&fh, passed): &(&Fh, &Passed)| {
            passed.opener == origin.thread
                && self.handles.vnode(fh) == Some(vnode)
                && self.handles.flags(fh).is_some_and(|flags| flags.access == access)
        };
        // An earlier process may have ended before its answer was sent.
        let latest = |(&fh, passed): (&Fh, &Passed)| (!passed.has_opened, fh);
        let found = self.twins.passing.handles.borrow().iter().filter(is_awaited).map(latest).max();
        let (_, fh) = found.ok_or(Error::Unusable)?;
        self.note_passed(fh, origin.thread, true);
        Ok(fh)
    }

    /// A `RELEASE` on the visible mount.
    pub fn release_visible(&self, vnode: Vnode, fh: Fh) {
        let Passing { handles, errands_files, released } = &self.twins.passing;
        if fh == Fh::OF_ERRANDS {
            let left = errands_files.borrow_mut().remove(&vnode).filter(|&(count, _)| count > 1);
            errands_files.borrow_mut().extend(left.map(|(count, is_passed)| (vnode, (count - 1, is_passed))));
            released.notify();
        } else if handles.borrow().get(&fh).is_none_or(|passed| !passed.has_opened) {
            self.release(fh)
        }
    }
}
