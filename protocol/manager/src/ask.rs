//! Answering queries, and granting tokens on the facts in an answer.

use std::rc::Rc;

use larkfs_base::{Ino, KIB, LeaseId};
use larkfs_meta::{
    Answer, Ask, Data, Entry, Fact, Found, Name, Purpose, Query, Redirect, Refusal, Serial, Token,
};

use crate::Manager;

/// In a view that was asked for: enough for 2 GiB of full segments.
pub(crate) const EXTENTS_ASKED_MAX: usize = 256;
/// In a view that only comes along with a listing.
const EXTENTS_LISTED_MAX: usize = 16;
const PAGE_ENTRIES_MAX: usize = 1024;
/// Answers share a connection with Raft, so a page with files in it stops at about this size.
const PAGE_BYTES_MAX: usize = 256 * KIB;
const VIEW_BYTES_ROUGHLY: usize = 100;

/// An answer in the making. It is made with no `await`, so its facts are all of one instant.
pub(crate) struct Answering<'a> {
    manager: &'a Manager,
    lease: LeaseId,
    serial: Serial,
    facts: Vec<Fact>,
    tokens: Vec<Token>,
}

impl Manager {
    pub(crate) async fn ask(
        self: Rc<Self>,
        Ask { lease, query, .. }: Ask,
    ) -> Result<Answer<Found>, Redirect> {
        self.host().meters().add("manager_queries", 1);
        let mut is_deadlocked = false;
        match &query {
            Query::Inode { ino, .. } => self.await_certainty(Token::Inode(*ino)).await,
            Query::Lookup { dir, name } => self.await_certainty(Token::Name(*dir, name.clone())).await,
            Query::List { dir, .. } => self.await_certainty(Token::Listing(*dir)).await,
            Query::TestLock { ino, lock, wait } => {
                is_deadlocked = self.wait_for_lock(*ino, lease, lock, *wait).await.is_err();
                // Locks have no tokens, so only a quorum can say that these are the latest.
                self.barrier().await?;
            }
        }
        self.enrol(lease).await?;
        let mut answer = self.answering(lease);
        let found = match query {
            Query::Inode { ino, from, purpose } => answer.inode_for(ino, from, purpose),
            Query::Lookup { dir, name } => answer.name_and_inode(dir, &name).map(|()| {
                answer.grant(Token::Name(dir, name));
                Found::Facts
            }),
            Query::List { dir, after, inodes } => answer.page(dir, after.as_ref(), inodes),
            Query::TestLock { .. } if is_deadlocked => Err(Refusal::Deadlock),
            Query::TestLock { ino, lock, .. } => {
                let conflict = self.applied(|state| state.conflicting_lock(ino, lease, &lock));
                Ok(Found::Conflict(conflict.map(|(holder, lock)| (holder.node, lock))))
            }
        };
        Ok(answer.finish(found))
    }

    pub(crate) fn answering(&self, lease: LeaseId) -> Answering<'_> {
        Answering { manager: self, lease, serial: self.next_serial(), facts: Vec::new(), tokens: Vec::new() }
    }
}

impl Answering<'_> {
    pub fn finish<T>(self, outcome: Result<T, Refusal>) -> Answer<T> {
        Answer { serial: self.serial, outcome, facts: self.facts, tokens: self.tokens }
    }

    fn inode_for(&mut self, ino: Ino, from: u64, purpose: Purpose) -> Result<Found, Refusal> {
        if purpose == Purpose::Open {
            // It may be on its way out already.
            let attr = self.manager.tip(|state| state.attr(ino))?;
            self.manager.openers.note_told(&attr, self.lease.node);
            self.manager.orphans.note_open(ino);
        }
        self.inode(ino, from, EXTENTS_ASKED_MAX)?;
        match purpose {
            Purpose::FillPages => self.grant(Token::Pages(ino)),
            Purpose::Open if self.tokens.is_empty() => self.grant(Token::Size(ino)),
            Purpose::Open | Purpose::Look => {}
        }
        Ok(Found::Facts)
    }

    /// Returns roughly how many bytes it added.
    fn inode(&mut self, ino: Ino, from: u64, extents_max: usize) -> Result<usize, Refusal> {
        let mut view = self.manager.applied(|state| state.view(ino, from, extents_max))?;
        let inline = view.extents.iter().map(|extent| match &extent.data {
            Data::Inline(bytes) => bytes.len(),
            Data::Stored(span) => size_of_val(span),
        });
        let bytes =
            VIEW_BYTES_ROUGHLY + inline.chain(view.xattrs.values().map(|value| value.len())).sum::<usize>();
        view.must_ask_to_open = self.manager.must_ask_to_open(&view.attr);
        if !view.must_ask_to_open {
            self.manager.openers.note_told(&view.attr, self.lease.node);
        }
        self.facts.push(Fact::Inode(view));
        self.grant(Token::Inode(ino));
        Ok(bytes)
    }

    /// Adds an inode that was not asked for, if it is at hand and not in doubt.
    pub fn offer_inode(&mut self, ino: Ino, extents_max: usize) -> usize {
        let at_hand = ino.shard() == self.manager.shard && !self.manager.is_in_doubt(&Token::Inode(ino));
        if at_hand { self.inode(ino, 0, extents_max).unwrap_or(0) } else { 0 }
    }

    fn name_and_inode(&mut self, dir: Ino, name: &Name) -> Result<(), Refusal> {
        let entry = self.manager.applied(|state| state.entry(dir, name))?;
        self.facts.push(Fact::Name { dir, name: name.clone(), entry });
        if let Some(Entry { ino, .. }) = entry {
            self.offer_inode(ino, EXTENTS_ASKED_MAX);
        }
        Ok(())
    }

    /// Adds a name that was not asked for, with its inode, if it is at hand and not in doubt. A node
    /// that holds the listing keeps the name there, and needs no token for it.
    pub fn offer_name(&mut self, dir: Ino, name: &Name) {
        let token = Token::Name(dir, name.clone());
        if dir.shard() == self.manager.shard
            && !self.manager.is_in_doubt(&token)
            && self.name_and_inode(dir, name).is_ok()
            && !self.manager.tokens.borrow().is_held(Token::Listing(dir), self.lease)
        {
            self.grant(token);
        }
    }

    fn page(&mut self, dir: Ino, after: Option<&Name>, inodes: bool) -> Result<Found, Refusal> {
        let mut entries = self.manager.applied(|state| state.entries(dir, after, PAGE_ENTRIES_MAX + 1))?;
        let (mut taken, mut bytes) = (0, 0);
        while taken < entries.len().min(PAGE_ENTRIES_MAX) && bytes < PAGE_BYTES_MAX {
            if inodes {
                bytes += self.offer_inode(entries[taken].1.ino, EXTENTS_LISTED_MAX);
            }
            taken += 1;
        }
        let last = taken == entries.len();
        entries.truncate(taken);
        self.grant(Token::Listing(dir));
        self.offer_inode(dir, 0);
        Ok(Found::Page { entries, last })
    }

    pub fn grant(&mut self, token: Token) {
        let Answering { manager, lease, serial, .. } = *self;
        if !manager.is_in_doubt(&token)
            && manager.tokens.borrow_mut().try_grant(&token, lease, serial.count, manager.host().now())
        {
            self.tokens.push(token);
        }
    }
}
