//! Letting changes go on while the roll call waits for the former manager's own node, its **resident**.
//!
//! A manager that is cut off goes on answering that node, so a successor must wait for its lease. And when a manager dies, its
//! resident always dies with it. So as other nodes change things that the resident has no token on, the same entries record
//! [`Disclaimer`]s. The resident is told of those things only with a quorum, and is given their tokens only once the disclaimer
//! has been retracted. A successor that has heard from the rest of the roll may change them at once, and its own new inodes too.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use larkfs_base::{Ino, Instant, LeaseId, Level, NodeId, Recent};
use larkfs_host::{Signal, Work};
use larkfs_meta::{Change, Kind, Name, Redirect, Term, Token};
use larkfs_shard::{Disclaimer, Draft, State};

use crate::Manager;

/// For one shard. Beyond this, those that have gone longest without a change are retracted.
const DISCLAIMERS_MAX: usize = 4096;
const RETRACTIONS_PER_ENTRY: usize = 256;
/// A directory in which the resident holds more names is its own.
const KEPT_NAMES_MAX: usize = 16;
/// What the resident has needed back so often, with no longer pause, is left to it for a time. Otherwise a file that it shares
/// would cost an entry at each turn.
const SHARED_AFTER_NEEDS: u32 = 4;
const NEEDS_PAUSE_MAX: Duration = Duration::from_secs(1);
const SHARED_TIME: Duration = Duration::from_secs(30);

/// The disclaimers that this manager has proposed, and not yet seen retracted.
#[derive(Default)]
pub(crate) struct OwnDisclaimers {
    standing: RefCell<BTreeMap<Ino, Standing>>,
    changes: Cell<u64>,
    /// How many times in a row the resident has needed each back, and when the last was.
    needs: RefCell<Recent<Ino, (u32, Instant)>>,
    are_too_many: Signal,
}

struct Standing {
    disclaimer: Disclaimer,
    /// The number of the last change to its inode.
    change: u64,
    /// Its retraction has been proposed, and no change renews it.
    is_going: bool,
}

impl OwnDisclaimers {
    pub fn note_proposed(&self, disclaimers: Vec<Disclaimer>) {
        let mut standing = self.standing.borrow_mut();
        for disclaimer in disclaimers {
            self.changes.update(|count| count + 1);
            standing
                .insert(disclaimer.ino, Standing { disclaimer, change: self.changes.get(), is_going: false });
        }
        if standing.len() > DISCLAIMERS_MAX {
            self.are_too_many.notify();
        }
    }

    fn note_need(&self, ino: Ino, now: Instant) {
        let mut needs = self.needs.borrow_mut();
        let earlier = needs.get(&ino).filter(|&(_, at)| now - at <= NEEDS_PAUSE_MAX);
        needs.insert(ino, (earlier.map_or(1, |(count, _)| count.saturating_add(1)), now));
    }

    /// What the resident has needed in order to change it is shared at once, or each of its own saves would cost an entry more.
    pub fn note_residents_change(&self, falsified: &BTreeSet<Token>) {
        let mut needs = self.needs.borrow_mut();
        for ino in falsified.iter().map(Token::ino) {
            if let Some((_, at)) = needs.get(&ino) {
                needs.insert(ino, (SHARED_AFTER_NEEDS, at));
            }
        }
    }

    fn is_shared(&self, ino: Ino, now: Instant) -> bool {
        let needs = self.needs.borrow().get(&ino);
        needs.is_some_and(|(count, at)| count >= SHARED_AFTER_NEEDS && now - at < SHARED_TIME)
    }

    fn oldest(&self) -> Vec<Ino> {
        let by_age = BTreeSet::from_iter(self.standing.borrow().iter().map(|(&ino, it)| (it.change, ino)));
        by_age.into_iter().take(RETRACTIONS_PER_ENTRY).map(|(_, ino)| ino).collect()
    }
}

/// An earlier manager's resident, while its disclaimers hold.
#[derive(Default)]
pub(crate) struct FormerResident {
    disclaimed: Cell<Option<(NodeId, Term)>>,
    /// Once everybody else has answered the roll call, the first inode number of this term.
    new_from: Cell<Option<Ino>>,
}

impl FormerResident {
    pub fn inherit(&self, resident: Option<(NodeId, Term)>) {
        self.disclaimed.set(resident);
    }

    pub fn is(&self, node: NodeId) -> bool {
        self.disclaimed.get().is_some_and(|(resident, _)| resident == node)
    }

    pub fn note_rest_of_roll_called(&self, next_ino: Ino) {
        self.new_from.set(Some(next_ino));
    }

    /// Whether nobody who has yet to hear of this term can be relying on the token's fact.
    pub fn has_disclaimed(&self, state: State<'_>, token: &Token) -> bool {
        let (Some((_, term)), Some(new_from)) = (self.disclaimed.get(), self.new_from.get()) else {
            return false;
        };
        token.ino().shard() == new_from.shard() && token.ino() >= new_from
            || state.disclaimer(token.ino()).is_some_and(|it| it.term == term && it.covers(token))
    }

    fn is_alone_unheard(&self) -> bool {
        self.disclaimed.get().is_some() && self.new_from.get().is_some()
    }
}

impl Manager {
    /// Whether the token table is as complete for this file as it is for all once the roll has been called.
    pub(crate) fn is_roll_called_for(&self, state: State<'_>, ino: Ino) -> bool {
        self.roll_called.get() || self.former_resident.has_disclaimed(state, &Token::Inode(ino))
    }

    pub(crate) async fn await_roll_call_for(&self, ino: Ino) {
        self.await_roll_call_unless_disclaimed(Some(&[Token::Inode(ino)])).await
    }

    /// With `None`, it waits for the whole roll.
    pub(crate) async fn await_roll_call_unless_disclaimed(&self, tokens: Option<&[Token]>) {
        let (former, is_called) = (&self.former_resident, || self.roll_called.get());
        self.unblocked.wait_until(|| is_called() || former.is_alone_unheard()).await;
        let are_disclaimed = |state: State<'_>| {
            tokens.is_some_and(|all| all.iter().all(|it| former.has_disclaimed(state, it)))
        };
        if !is_called() && !self.tip(are_disclaimed).await {
            self.unblocked.wait_until(is_called).await;
        }
    }

    /// Adds to another node's change the disclaimers of what it touches. They must be noted if it is proposed.
    pub(crate) fn draft_disclaimers(
        &self,
        draft: &mut Draft<'_>,
        submitter: Option<LeaseId>,
    ) -> Vec<Disclaimer> {
        let (me, own) = (self.view.me(), &self.own_disclaimers);
        if submitter.is_none_or(|it| it.node == me) || draft.level < Level(8) || !self.roll_called.get() {
            return Vec::new();
        }
        let effects = draft.effects();
        let mut touched = BTreeSet::from_iter(effects.falsified.iter().map(Token::ino).chain(effects.born));
        touched.retain(|&ino| !own.is_shared(ino, self.host().now()));
        let disclaimers =
            Vec::from_iter(touched.into_iter().filter_map(|ino| self.disclaimer_of(draft.state(), ino)));
        for disclaimer in &disclaimers {
            if draft.state().disclaimer(disclaimer.ino).as_ref() != Some(disclaimer) {
                draft.disclaim(me, disclaimer);
            }
        }
        disclaimers
    }

    fn disclaimer_of(&self, state: State<'_>, ino: Ino) -> Option<Disclaimer> {
        let (me, tokens) = (self.view.me(), self.tokens.borrow());
        let attr = state.attr(ino).ok().filter(|attr| attr.nlink > 0)?;
        if let Some(standing) = self.own_disclaimers.standing.borrow().get(&ino) {
            // It may only come to cover more. A name that the resident has been granted since must be retracted.
            let mut disclaimer = standing.disclaimer.clone();
            if let Some(kept) = &mut disclaimer.kept_names {
                kept.retain(|name| tokens.is_held_by_resident(&Token::Name(ino, name.clone())));
            }
            return (!standing.is_going).then_some(disclaimer);
        }
        let (needless, kept_names) = match attr.kind {
            Kind::Directory => (
                vec![Token::Listing(ino), Token::Times(ino)],
                Some(tokens.residents_names(ino, KEPT_NAMES_MAX)?),
            ),
            _ => ([Token::Inode, Token::Map, Token::Size, Token::Pages].map(|it| it(ino)).into(), None),
        };
        let writers = self.write_tokens.writers(ino).into_iter().map(|(lease, _)| lease);
        let is_used = tokens.holders(&needless).into_keys().chain(writers).any(|it| it.node == me);
        (!is_used).then(|| Disclaimer { ino, term: self.term(), kept_names })
    }

    /// The last step before an answer about `subjects`, which brings `tokens`. An inode that is missing may be a successor's.
    pub(crate) async fn keep_disclaimers_true(
        &self,
        node: NodeId,
        mut subjects: impl Iterator<Item = Ino>,
        tokens: &[Token],
        is_missing: bool,
    ) -> Result<(), Redirect> {
        if let Some((_, term)) = self.former_resident.disclaimed.get().filter(|&(it, _)| it == node) {
            // Or its tokens would be missing from the next term's table too.
            self.record(|draft| draft.retract_disclaimers_of(term)).await?;
            self.former_resident.disclaimed.take();
        }
        if node != self.view.me() || larkfs_base::planted("residents-need-no-quorum") {
            return Ok(());
        }
        let standing = &self.own_disclaimers.standing;
        let is_disclaimed = |token: &&Token| {
            standing.borrow().get(&token.ino()).is_some_and(|it| it.disclaimer.covers(token))
        };
        let needed = BTreeSet::from_iter(tokens.iter().filter(is_disclaimed).map(Token::ino));
        let must_confirm = {
            let standing = standing.borrow();
            is_missing && self.own_disclaimers.changes.get() > 0
                || subjects.any(|ino| standing.contains_key(&ino))
        };
        if must_confirm || !needed.is_empty() {
            self.host().meters().add("manager_resident_confirmations", 1);
            // Answers that wait for the same retraction are one need.
            let is_going = |ino: &Ino| standing.borrow().get(ino).is_some_and(|it| it.is_going);
            for &ino in needed.iter().filter(|ino| !is_going(ino)) {
                self.own_disclaimers.note_need(ino, self.host().now());
            }
            self.retract(&Vec::from_iter(needed)).await?;
        }
        Ok(())
    }

    /// With no inodes, it only proves that this is still the manager.
    async fn retract(&self, inos: &[Ino]) -> Result<(), Redirect> {
        let standing = &self.own_disclaimers.standing;
        let mark = |&ino: &Ino| {
            standing.borrow_mut().get_mut(&ino).map(|it| {
                it.is_going = true;
                (ino, it.change)
            })
        };
        let going = Vec::from_iter(inos.iter().filter_map(mark));
        // One that has been made anew meanwhile goes too, and is only remembered for longer.
        self.record(|draft| going.iter().for_each(|&(ino, _)| draft.retract_disclaimer(ino))).await?;
        for (ino, change) in going {
            standing.borrow_mut().extract_if(ino..=ino, |_, it| it.change == change).for_each(drop);
        }
        Ok(())
    }

    /// Deletes the disclaimers of earlier terms, and then keeps this term's within their bound.
    pub(crate) async fn keep_disclaimers_few(self: Rc<Self>) -> Result<(), Redirect> {
        self.unblocked.wait_until(|| self.roll_called.get()).await;
        let mut from = Ino::default();
        while let Some(last) =
            self.tip(|state| state.disclaimers_from(from, RETRACTIONS_PER_ENTRY).pop()).await
        {
            let delete = |draft: &mut Draft<'_>| {
                let page = draft.state().disclaimers_from(from, RETRACTIONS_PER_ENTRY);
                page.iter()
                    .filter(|it| it.term != self.term())
                    .for_each(|it| draft.retract_disclaimer(it.ino))
            };
            self.record(delete).await?;
            from = Ino(last.ino.0 + 1);
        }
        let own = &self.own_disclaimers;
        loop {
            own.are_too_many.wait_until(|| own.standing.borrow().len() > DISCLAIMERS_MAX).await;
            self.host().charge(Work::Items(DISCLAIMERS_MAX));
            self.retract(&own.oldest()).await?;
        }
    }
}

/// What a client's change rests on, beyond the tokens that it makes false. `None` if no disclaimer can cover it.
pub(crate) fn subjects_of(change: &Change) -> Option<Vec<Token>> {
    let named = |dir: &Ino, name: &Name| Token::Name(*dir, name.clone());
    match change {
        Change::Create { dir, name, .. }
        | Change::Link { dir, name, .. }
        | Change::Remove { dir, name, .. } => Some(vec![named(dir, name)]),
        Change::Rename { dir, name, new_dir, new_name, .. } => {
            Some(vec![named(dir, name), named(new_dir, new_name)])
        }
        Change::Commit { ino, .. }
        | Change::Mark { ino, .. }
        | Change::SetAttr { ino, .. }
        | Change::SetXattr { ino, .. } => Some(vec![Token::Inode(*ino)]),
        _ => None,
    }
}
