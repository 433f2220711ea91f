//! The vnodes whose attributes may have a timeout.
//!
//! Every such timeout is meant to end at the deadline. But it begins only when its caller takes the answer in, so each
//! gate is also shut by a notice, soon after its time. That keeps this set small, and with it the keeper's work at a lapse.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::rc::Rc;
use std::time::Duration;

use larkfs_base::Instant;
use larkfs_host::{Host, Work};

use crate::ids::Vnode;
use crate::kernel::Kernel;
use crate::lapses::Lapses;

/// Shutting one takes about a microsecond.
const OPEN_GATES_MAX: usize = 32_768;

pub(crate) struct Gates {
    host: Host,
    kernel: Rc<dyn Kernel>,
    lapses: Rc<Lapses>,
    open_until: RefCell<BTreeMap<Vnode, Instant>>,
}

impl Gates {
    pub fn new(host: &Host, kernel: Rc<dyn Kernel>, lapses: Rc<Lapses>) -> Gates {
        Gates { host: host.clone(), kernel, lapses, open_until: RefCell::default() }
    }

    pub fn may_open(&self) -> bool {
        self.kernel.abilities().opens_by_handle && self.lapses.allows_timeouts()
    }

    /// Returns the timeout for attributes that a token covers.
    pub fn open(&self, vnode: Vnode) -> Duration {
        let mut open_until = self.open_until.borrow_mut();
        if !self.may_open() || open_until.len() >= OPEN_GATES_MAX && !open_until.contains_key(&vnode) {
            return Duration::ZERO;
        }
        // Before the deadline is looked at, so that a lapse cannot miss this gate.
        if !self.lapses.note_timed(vnode, true) {
            return Duration::ZERO;
        }
        let until = open_until.entry(vnode).or_default();
        let Some(deadline) = self.lapses.deadline() else { return Duration::ZERO };
        *until = deadline;
        deadline - self.host.now()
    }

    pub fn may_be_open(&self, vnode: Vnode) -> bool {
        self.open_until.borrow().contains_key(&vnode)
    }

    pub fn shut(&self, vnodes: RangeInclusive<Vnode>) {
        for (vnode, _) in self.open_until.borrow_mut().extract_if(vnodes, |_, _| true) {
            self.host.charge(Work::Operations(1));
            self.kernel.expire(vnode);
            self.lapses.note_timed(vnode, false);
        }
    }

    pub async fn shut_overdue(&self) {
        let now = self.host.now();
        let is_overdue =
            |vnode: &Vnode| self.open_until.borrow().get(vnode).is_some_and(|&until| until <= now);
        let all = Vec::from_iter(self.open_until.borrow().keys().copied());
        for vnode in all.into_iter().filter(is_overdue) {
            self.shut(vnode..=vnode);
            self.host.give_way().await;
        }
    }
}
