//! Telling the council when a call on this machine has stood still, so that status can name the machine and the file.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use larkfs_base::{Ino, Instant, Level};
use larkfs_host::Signal;
use larkfs_map::{Standstill, View};

use crate::ids::Vnode;
use crate::vfs::Vfs;

/// A machine's death holds up calls for a few seconds, and status tells of that in other words.
const STANDSTILL_AFTER: Duration = Duration::from_secs(10);
const REPORT_INTERVAL: Duration = Duration::from_secs(1);

/// The calls that are waiting, in the order in which they began. So only the first is ever looked at.
#[derive(Default)]
pub(crate) struct Waiting {
    calls: RefCell<BTreeMap<u64, (Instant, Option<Ino>)>>,
    last_number: Cell<u64>,
    /// Whether the reporter sleeps until it is told of a call.
    is_idle: Cell<bool>,
    begun: Signal,
}

impl Vfs {
    /// A call waits until the result is dropped. Without a `vnode`, it is work of the node's own that all calls may wait for.
    pub fn note_waiting(&self, vnode: Option<Vnode>) -> impl Drop + use<'_> {
        let waiting = &self.waiting;
        let number = waiting.last_number.replace(waiting.last_number.get() + 1);
        waiting.calls.borrow_mut().insert(number, (self.host.now(), vnode.map(Vnode::ino)));
        if waiting.is_idle.take() {
            waiting.begun.notify();
        }
        scopeguard::guard((), move |()| _ = waiting.calls.borrow_mut().remove(&number))
    }

    pub(crate) async fn report_standstills(self: Rc<Self>, view: View) {
        let mut is_logged = false;
        loop {
            let oldest = self.waiting.calls.borrow().values().next().copied();
            let standstill = oldest.and_then(|(began, ino)| {
                let time = self.host.now() - began;
                (time >= STANDSTILL_AFTER).then_some(Standstill { ino, seconds: time.as_secs() })
            });
            view.update_report(|it| it.standstill = standstill.filter(|_| view.map().allows(Level(9))));
            if let Some(Standstill { ino, seconds }) = standstill.filter(|_| !is_logged) {
                let path = ino.and_then(|it| self.client.remembered_path(it));
                tracing::warn!(inode = ino.map(Ino::number), ?path, seconds, "a call has stood still");
            }
            is_logged = standstill.is_some();
            if oldest.is_none() {
                self.waiting.is_idle.set(true);
                self.waiting.begun.notified().await;
            }
            self.host.sleep(REPORT_INTERVAL).await;
        }
    }
}
