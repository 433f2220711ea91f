//! What a user who is not root may ask: as much as `.snapshot` would show, and to restore what it owned or could
//! have written.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;

use futures::future::join_all;
use larkfs_base::{Epoch, Ino};
use larkfs_host::Class;
use larkfs_manager::Revive;
use larkfs_map::{Hold, Order};
use larkfs_meta::{Caller, Entry, Kind, Refusal};

use crate::questions::Question;
use crate::rights::{READ, SEARCH, WRITE};
use crate::{Answer, Error, History, Request, Result, Version};

/// Bounds the node's memory for one guest, at about 16 MiB.
const REACHED_MAX: usize = 500_000;
const GRANTED_MAX: usize = 64;

struct Guest {
    history: History,
    caller: Caller,
    /// What it has found in directories that it may search. Numbers can be guessed, so it may ask about nothing else. A
    /// directory of today is listed with no snapshot, and is reached in each in which the guest had a way to it.
    reached: RefCell<BTreeSet<(Option<Epoch>, Ino)>>,
    /// The files that it has lately been allowed to read. As with open files, not every part is checked.
    granted: RefCell<BTreeSet<(Epoch, Ino)>>,
    /// The snapshot that it has taken, in which it may look at whatever it has reached today.
    undo: Cell<Option<Epoch>>,
    /// The tag and the source of its one hold.
    hold: Cell<Option<(u64, Epoch)>>,
}

impl History {
    pub fn for_guest(&self, caller: Caller) -> History {
        let reached = BTreeSet::from([(None, Ino::ROOT)]).into();
        let guest = Rc::new(Guest {
            history: self.clone(),
            caller,
            reached,
            granted: RefCell::default(),
            undo: Cell::new(None),
            hold: Cell::new(None),
        });
        History::new(move |request| guest.clone().answer(request))
    }
}

impl Guest {
    async fn answer(self: Rc<Self>, mut request: Request) -> Result<Answer> {
        let mut refused = Vec::new();
        match &mut request {
            Request::Overview { .. } | Request::Order(Order::Take { name: None, is_pinned: false, .. }) => {}
            Request::Order(Order::Hold(hold)) | Request::KeepHolding(hold) => {
                let (tag, source) = self.hold.get().unwrap_or((hold.tag, hold.source));
                self.hold.set(Some((tag, source)));
                *hold = Hold { tag, source, undo: self.undo.get(), is_over: hold.is_over, is_of_user: true };
            }
            Request::Exchange(exchange) => {
                exchange.caller = Some(self.caller.clone());
                self.check(Epoch::END, exchange.dir, SEARCH).await?
            }
            Request::Revert(revert) => {
                revert.caller = Some(self.caller.clone());
                self.check_reached(Epoch::END, revert.ino).await?;
                self.check_reading(revert.snapshot, revert.ino).await?
            }
            Request::Ask(_, snapshot, Question::Versions(inos)) => {
                for &ino in inos.iter() {
                    let is_undo = self.undo.get() == Some(*snapshot);
                    self.check_reached(if is_undo { Epoch::END } else { *snapshot }, ino).await?
                }
            }
            Request::Ask(_, _, Question::IsBeingSaved(ino)) => self.check_reached(Epoch::END, *ino).await?,
            Request::Ask(_, snapshot, Question::Lookup(dir, _)) => {
                self.check(*snapshot, *dir, SEARCH).await?
            }
            Request::Ask(_, snapshot, Question::List(dir, _)) => {
                self.check(*snapshot, *dir, READ | SEARCH).await?
            }
            Request::Read { snapshot, ino, class, .. } => {
                *class = Class::Read;
                self.check_reading(*snapshot, *ino).await?
            }
            Request::HasNewName(snapshot, ino)
            | Request::HasLostData(snapshot, ino)
            | Request::SuspectsLoss(snapshot, ino) => self.check_reached(*snapshot, *ino).await?,
            // It learns only whether its restore is refused, and has no other use for the old directory.
            Request::IsWayWider { present, .. } => self.check_reached(Epoch::END, *present).await?,
            Request::Revive(revive) => {
                revive.caller = Some(self.caller.clone());
                self.check(Epoch::END, revive.dir, SEARCH).await?;
                let names = Vec::from_iter(revive.names.drain(..).take(Revive::NAMES_MAX));
                let checks = names.iter().map(|old| self.check_reviving(revive.snapshot, old.entry.ino));
                for (checked, old) in join_all(checks).await.into_iter().zip(names) {
                    match checked {
                        Err(Error::Refused(refusal)) => refused.push((old.name, Err(refusal))),
                        checked => revive.names.push(checked.map(|()| old)?),
                    }
                }
            }
            _ => return Err(Error::NeedsRoot),
        }
        let mut answer = self.history.request(request.clone()).await?;
        if let Answer::Revived(outcomes) = &mut answer {
            outcomes.extend(refused);
        }
        match (&request, &answer) {
            (Request::Order(Order::Take { .. }), Answer::Snapshot(undo)) => self.undo.set(Some(*undo)),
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

    fn reach(&self, snapshot: Epoch, Entry { ino, kind, .. }: Entry) -> Result<()> {
        let mut reached = self.reached.borrow_mut();
        if reached.len() >= REACHED_MAX {
            return Err(Error::NeedsRoot);
        }
        reached.insert(((snapshot, kind).ne(&(Epoch::END, Kind::Directory)).then_some(snapshot), ino));
        Ok(())
    }

    async fn check_reached(&self, snapshot: Epoch, ino: Ino) -> Result<()> {
        let [then, today] = [Some(snapshot), None].map(|at| self.reached.borrow().contains(&(at, ino)));
        if then || today && (snapshot == Epoch::END || ino == Ino::ROOT) {
            return Ok(());
        } else if !today {
            return Err(Refusal::Denied.into());
        }
        match self.history.version(snapshot, ino).await? {
            Some(dir) => self.history.check_way_to(snapshot, &dir.attr, &self.caller).await,
            None => Ok(()),
        }
    }

    async fn check(&self, snapshot: Epoch, ino: Ino, wanted: u16) -> Result<()> {
        let version = self.reached_version(snapshot, ino).await?;
        version.check_access(&self.caller, wanted)?;
        self.history.check_latest_rights(snapshot, &version.attr, wanted, &self.caller).await
    }

    async fn check_reviving(&self, snapshot: Epoch, ino: Ino) -> Result<()> {
        let version = self.reached_version(snapshot, ino).await?;
        version.check_may_revive(&self.caller)?;
        self.history.check_latest_rights(snapshot, &version.attr, READ | WRITE, &self.caller).await
    }

    async fn reached_version(&self, snapshot: Epoch, ino: Ino) -> Result<Version> {
        self.check_reached(snapshot, ino).await?;
        Ok(self.history.version(snapshot, ino).await?.ok_or(Refusal::NotFound)?)
    }

    async fn check_reading(&self, snapshot: Epoch, ino: Ino) -> Result<()> {
        if !self.granted.borrow().contains(&(snapshot, ino)) {
            self.check(snapshot, ino, READ).await?;
            let mut granted = self.granted.borrow_mut();
            if granted.len() >= GRANTED_MAX {
                granted.clear();
            }
            granted.insert((snapshot, ino));
        }
        Ok(())
    }
}
