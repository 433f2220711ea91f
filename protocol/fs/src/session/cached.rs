//! The token table as the rest of the client sees it.
//!
//! A cached fact is returned only while the lease is valid.

use std::rc::Rc;

use larkfs_base::{Ino, Instant};
use larkfs_meta::{Attr, Entry, InodeView, Kind, Name, Token};

use super::Session;
use super::tokens::{Page, Ticket, Tokens};

impl Session {
    pub fn cached_inode(&self, ino: Ino, offset: Option<u64>) -> Option<Rc<InodeView>> {
        self.cached(|tokens, now| tokens.inode(ino, offset, now))
    }

    pub fn has_exact_times(&self, ino: Ino) -> bool {
        self.0.tokens.borrow().has_exact_times(ino)
    }

    /// See [`Tokens::has_name`].
    pub fn has_name(&self, dir: Ino, name: &Name, ino: Ino) -> bool {
        self.0.tokens.borrow().has_name(dir, name, ino)
    }

    /// See [`Tokens::is_unused`].
    pub fn is_unused(&self, token: &Token) -> bool {
        self.0.tokens.borrow().is_unused(token)
    }

    pub fn has_token(&self, token: &Token) -> bool {
        self.0.tokens.borrow().has(token)
    }

    pub fn cached_entry(&self, dir: Ino, name: &Name) -> Option<Option<Entry>> {
        let (entry, _) = self.cached(|tokens, now| tokens.name(dir, name, now))?;
        if entry.is_some_and(|entry| entry.kind == Kind::Directory) {
            self.stay_on_roll(dir.shard());
        }
        Some(entry)
    }

    pub fn cached_page(&self, dir: Ino, after: Option<&Name>, limit: usize) -> Option<Page> {
        self.cached(|tokens, now| tokens.page(dir, after, limit, now))
    }

    /// See [`Tokens::end_of_partial_listing`].
    pub fn end_of_partial_listing(&self, dir: Ino) -> Option<Name> {
        self.cached(|tokens, _| tokens.end_of_partial_listing(dir))
    }

    /// These attributes, or the newer ones that a token covers.
    pub fn newest(&self, attr: Attr) -> Attr {
        let newest = self.cached_inode(attr.ino, None).map(|view| view.attr);
        newest.filter(|it| it.version >= attr.version).unwrap_or(attr)
    }

    /// See [`Tokens::begin_change`].
    pub fn begin_name_change(&self, dir: Ino, name: &Name) -> Option<Ticket> {
        // A listing is amended, and not recalled.
        self.0.kernel.expire(&Token::Name(dir, name.clone()));
        self.0.tokens.borrow_mut().begin_change(dir, name)
    }

    /// See [`Tokens::end_change`].
    pub fn end_name_change(
        &self,
        dir: Ino,
        name: &Name,
        began: Option<Ticket>,
        now: Option<Option<Entry>>,
    ) -> bool {
        // So are the directory's times.
        self.0.kernel.expire(&Token::Inode(dir));
        self.0.tokens.borrow_mut().end_change(dir, name, began, now)
    }

    /// See [`Tokens::forget_extents`].
    pub fn forget_extents(&self, ino: Ino) {
        self.0.tokens.borrow_mut().forget_extents(ino);
    }

    /// A name that led to `ino` when it was cached, which may no longer be so. This searches the whole table.
    pub fn remembered_name(&self, ino: Ino) -> Option<(Ino, Name)> {
        self.0.tokens.borrow().name_of(ino)
    }

    fn cached<T>(&self, look: impl FnOnce(&mut Tokens, Instant) -> Option<T>) -> Option<T> {
        self.sync_lease()?;
        look(&mut self.0.tokens.borrow_mut(), self.host().now())
    }
}
