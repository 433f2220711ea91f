//! Telling one job from another of the same user.
//!
//! Two threads are **kin** if they have one process, or if one's process is an ancestor of the other's. Nothing is looked at
//! until two different threads of one user have to be compared.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use larkfs_base::Instant;
use larkfs_host::Host;

use super::Session;
use crate::Kernel;
use crate::files::User;

/// A thread's number can go to another.
const KEPT_FOR: Duration = Duration::from_millis(500);

/// A thread's process, and then its ancestors. `None` if they cannot be seen.
type Processes = Option<Rc<[u32]>>;

pub(crate) struct Kin {
    host: Host,
    kernel: Rc<dyn Kernel>,
    /// Since when they have been looked at.
    seen: RefCell<(Instant, BTreeMap<u32, Processes>)>,
}

impl Session {
    pub fn kin(&self) -> &Kin {
        &self.0.kin
    }
}

impl Kin {
    pub(super) fn new(host: &Host, kernel: &Rc<dyn Kernel>) -> Kin {
        Kin { host: host.clone(), kernel: kernel.clone(), seen: RefCell::default() }
    }

    /// False only if each pair has different users, or has been seen to be no kin.
    pub async fn may_any_be_kin(&self, some: &BTreeSet<User>, others: &BTreeSet<User>) -> bool {
        let pairs = some.iter().flat_map(|one| others.iter().map(move |other| (one, other)));
        let pairs = Vec::from_iter(pairs.filter(|(one, other)| one.uid == other.uid));
        if pairs.iter().any(|(one, other)| one.thread == other.thread || one.thread.min(other.thread) == 0) {
            return true;
        }
        for (one, other) in pairs {
            let both = self.processes_of(one.thread).await.zip(self.processes_of(other.thread).await);
            let is_among = |own: &[u32], all: &[u32]| own.first().is_none_or(|it| all.contains(it));
            if both.is_none_or(|(one, other)| is_among(&one, &other) || is_among(&other, &one)) {
                return true;
            }
        }
        false
    }

    async fn processes_of(&self, thread: u32) -> Processes {
        let now = self.host.now();
        if now - self.seen.borrow().0 >= KEPT_FOR {
            self.seen.replace((now, BTreeMap::new()));
        }
        if let Some(processes) = self.seen.borrow().1.get(&thread) {
            return processes.clone();
        }
        let lineage = self.kernel.lineage(thread, Vec::new()).await;
        let processes: Processes = lineage.filter(|it| it.is_whole).map(|it| it.processes.into());
        self.seen.borrow_mut().1.insert(thread, processes.clone());
        processes
    }
}
