//! What a user who is not root may ask: as much as `.snapshot` would show, and to restore what it could have written.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use larkfs_base::{Epoch, Ino};
use larkfs_host::Class;
use larkfs_map::Order;
use larkfs_meta::{Caller, Entry, Kind, Refusal};

use crate::questions::Question;
use crate::{Answer, Error, History, Request, Result};

const READ: u16 = 0o4;
const SEARCH: u16 = 0o1;
/// Bounds the node's memory for one guest, at about 16 MiB.
const REACHED_MAX: usize = 500_000;

struct Guest {
    history: History,
    caller: Caller,
    /// What it has found in directories that it may search. Numbers can be guessed, so it may ask about nothing else. A
    /// directory of today is reached in every snapshot, and is listed with none.
    reached: RefCell<BTreeSet<(Option<Epoch>, Ino)>>,
}

impl History {
    pub fn for_guest(&self, caller: Caller) -> History {
        let reached = BTreeSet::from([(None, Ino::ROOT)]).into();
        let guest = Rc::new(Guest { history: self.clone(), caller, reached });
        History::new(move |request| guest.clone().answer(request))
    }
}

impl Guest {
    async fn answer(self: Rc<Self>, mut request: Request) -> Result<Answer> {
        match &mut request {
            Request::Overview { .. } | Request::Order(Order::Take { name: None, is_pinned: false, .. }) => {}
            Request::Ask(_, snapshot, Question::Versions(inos)) => {
                inos.iter().try_for_each(|&ino| self.check_reached(*snapshot, ino))?
            }
            Request::Ask(_, snapshot, Question::Lookup(dir, _)) => {
                self.check(*snapshot, *dir, SEARCH).await?
            }
            Request::Ask(_, snapshot, Question::List(dir, _)) => {
                self.check(*snapshot, *dir, READ | SEARCH).await?
            }
            Request::Read { snapshot, ino, class, .. } => {
                *class = Class::Read;
                self.check(*snapshot, *ino, READ).await?
            }
            Request::Revive(revive) => {
                revive.caller = Some(self.caller.clone());
                self.check(Epoch::END, revive.dir, SEARCH).await?;
                revive.names.iter().try_for_each(|it| self.check_reached(revive.snapshot, it.entry.ino))?
            }
            _ => return Err(Error::NeedsRoot),
        }
        let answer = self.history.request(request.clone()).await?;
        match (&request, &answer) {
            (Request::Ask(_, snapshot, _), Answer::Entry(Some(entry))) => self.reach(*snapshot, *entry)?,
            (Request::Ask(_, snapshot, _), Answer::Entries(page)) => {
                page.items.iter().try_for_each(|(_, entry)| self.reach(*snapshot, *entry))?
            }
            (_, Answer::Revived(outcomes)) => self
                .reached
                .borrow_mut()
                .extend(outcomes.iter().flat_map(|(_, ino)| *ino).map(|ino| (Some(Epoch::END), ino))),
            _ => {}
        }
        Ok(answer)
    }

    fn reach(&self, snapshot: Epoch, Entry { ino, kind }: Entry) -> Result<()> {
        let mut reached = self.reached.borrow_mut();
        if reached.len() >= REACHED_MAX {
            return Err(Error::NeedsRoot);
        }
        reached.insert(((snapshot, kind).ne(&(Epoch::END, Kind::Directory)).then_some(snapshot), ino));
        Ok(())
    }

    fn check_reached(&self, snapshot: Epoch, ino: Ino) -> Result<(), Refusal> {
        let is_reached = [Some(snapshot), None].iter().any(|&at| self.reached.borrow().contains(&(at, ino)));
        is_reached.then_some(()).ok_or(Refusal::Denied)
    }

    async fn check(&self, snapshot: Epoch, ino: Ino, wanted: u16) -> Result<()> {
        self.check_reached(snapshot, ino)?;
        let version = self.history.version(snapshot, ino).await?.ok_or(Refusal::NotFound)?;
        Ok(version.check_access(&self.caller, wanted)?)
    }
}
