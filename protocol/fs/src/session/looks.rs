//! Sharing a look at a program among the calls that wait for it.
//!
//! A look takes time for each of the program's descriptors, and for each lock that is in doubt. After a lapse, a write-back or
//! a commit of each of its files may want one.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::{Rc, Weak};

use larkfs_host::Rounds;

use super::{Look, Session};
use crate::files::User;

/// By thread, so that a look which gets stuck holds up no other program.
#[derive(Default)]
pub(super) struct Looks(RefCell<BTreeMap<u32, Weak<Wanted>>>);

/// What the next round is to look at.
struct Wanted {
    rounds: Rounds<()>,
    users: RefCell<BTreeSet<User>>,
    look: Cell<Look>,
}

impl Session {
    pub(super) async fn share_look(&self, users: BTreeSet<User>, look: Look) {
        let Some(first) = users.iter().find(|it| it.thread != 0) else { return };
        let wanted = self.wanted_of(first.thread);
        wanted.users.borrow_mut().extend(users);
        wanted.look.update(|earlier| earlier.min(look));
        wanted.rounds.join(|| self.clone().look_as(wanted.clone())).await
    }

    fn wanted_of(&self, thread: u32) -> Rc<Wanted> {
        let mut all = self.0.looks.0.borrow_mut();
        all.get(&thread).and_then(Weak::upgrade).unwrap_or_else(|| {
            let (rounds, users) = (Rounds::new(self.host()), RefCell::default());
            let wanted = Rc::new(Wanted { rounds, users, look: Cell::new(Look::Any) });
            all.retain(|_, it| it.strong_count() > 0);
            all.insert(thread, Rc::downgrade(&wanted));
            wanted
        })
    }

    async fn look_as(self, wanted: Rc<Wanted>) {
        let (users, mut look) = (wanted.users.take(), wanted.look.replace(Look::Any));
        // Even to find that nothing need be looked at takes time. If the node is short of that, later callers share a round.
        self.host().give_way().await;
        // Further locks may have fallen into doubt meanwhile.
        while self.0.lineages.look_into(&users, &self.troubled_locks(), look).await {
            look = Look::Any;
        }
    }
}
