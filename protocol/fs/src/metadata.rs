//! Finding out about names and inodes: from the session's cache under a valid lease, or else by asking a manager.

mod browsing;
mod guesses;
mod predict;

use std::cell::RefCell;
use std::rc::Rc;

use larkfs_base::{Bytes, Ino, Level};
use larkfs_meta::{
    Answer, Attr, CAPABILITY_XATTR, ChangeId, Data, Entry, Fact, Found, InodeView, Kind, Name, Purpose,
    Query, Refusal, Token,
};

use self::browsing::Browsing;
use self::guesses::Guesses;
use self::predict::Predictor;
use crate::files::{File, Open, OpenFiles};
use crate::session::{Page, Session, inode_in};
use crate::{Error, Result};

const CACHED_PAGE_NAMES_MAX: usize = 1024;

/// Answers questions about names and attributes, with this node's buffered writes counted in.
#[derive(Clone)]
pub(crate) struct Metadata {
    files: OpenFiles,
    session: Session,
    predictor: Rc<RefCell<Predictor>>,
    guesses: Guesses,
    browsing: Rc<Browsing>,
}

impl Metadata {
    pub fn new(files: &OpenFiles, session: &Session) -> Metadata {
        let (predictor, guesses, browsing) = (Rc::default(), Guesses::new(session), Rc::default());
        Metadata { files: files.clone(), session: session.clone(), predictor, guesses, browsing }
    }

    pub async fn lookup(&self, dir: Ino, name: &[u8]) -> Result<Option<Attr>> {
        let name = Name::new(name)?;
        let mut vanished = None;
        loop {
            let (entry, attr) = self.entry(dir, &name).await?;
            let Some(entry) = entry else {
                return Ok(None);
            };
            let attr = match attr.filter(|_| !self.files.has_writes(entry.ino)) {
                Some(attr) => Ok(self.session.newest(attr)),
                None => {
                    if let Some(listing) = self.listing_for_inode(dir, entry) {
                        Box::pin(self.list(listing)).await;
                    }
                    self.getattr(entry.ino).await
                }
            };
            match attr {
                Ok(attr) if attr.nlink > 0 && entry.leads_to(&attr) => {
                    self.predictor.borrow_mut().note_found(dir, &name, &attr, self.session.host().now());
                    return Ok(Some(attr));
                }
                // The name has gone since, or leads elsewhere.
                Ok(_) | Err(Error::Refused(Refusal::Stale)) if vanished.replace(entry) != Some(entry) => {}
                Ok(_) => return Err(Refusal::Stale.into()),
                Err(error) => return Err(error),
            }
        }
    }

    pub async fn getattr(&self, ino: Ino) -> Result<Attr> {
        if !self.files.is_open(ino) {
            let attr = self.inode(ino, None).await?.attr;
            // It may have been opened and written meanwhile.
            if !self.files.has_writes(ino) {
                return Ok(self.session.newest(attr));
            }
        }
        let Open { file, .. } = &self.files.count_open(ino);
        loop {
            file.await_verdict().await;
            let _no_commit = file.hold_commits().await;
            let attr = self.session.newest(self.inode(ino, None).await?.attr);
            if !file.awaits_verdict() {
                return Ok(self.counting_writes(file, attr));
            }
        }
    }

    pub async fn getattr_afresh(&self, dir: Ino) -> Result<Attr> {
        if !self.session.is_founded().await {
            return self.getattr(dir).await;
        }
        if let Some(view) = self.browsing.inode(&self.session, dir) {
            return Ok(view.attr);
        }
        if self.is_browsing(dir)
            && let Some(attr) = Box::pin(self.times_by_glance(dir)).await
        {
            return Ok(attr);
        }
        let query = Query::Inode { ino: dir, from: 0, purpose: self.purpose_of_look(dir) };
        Ok(inode_in(self.session.ask(query).await, dir)?.attr)
    }

    pub fn walk_by_glance(&self, dir: Ino) -> Option<Attr> {
        self.browsing.note_walk(dir, self.session.host().now());
        self.browsing.inode(&self.session, dir).map(|view| view.attr)
    }

    pub fn is_browsing(&self, dir: Ino) -> bool {
        self.browsing.takes_glances(dir, self.session.host().now())
    }

    fn purpose_of_look(&self, ino: Ino) -> Purpose {
        if self.browsing.concerns(ino, self.session.host().now()) { Purpose::Glance } else { Purpose::Look }
    }

    pub fn note_opening(&self, ino: Ino) {
        self.browsing.note_use(|_, _, found| found == ino);
    }

    pub fn note_changing(&self, dir: Ino, name: &Name) {
        self.browsing.note_use(|of, found, _| (of, found) == (dir, name));
    }

    fn counting_writes(&self, file: &File, mut attr: Attr) -> Attr {
        file.buffer.borrow().count_into(&mut attr);
        attr
    }

    /// The attributes that a change has returned, with the writes that have been buffered since.
    pub async fn with_own_writes(&self, attr: Attr) -> Result<Attr> {
        if self.files.has_writes(attr.ino) {
            self.getattr(attr.ino).await
        } else {
            Ok(self.session.newest(attr))
        }
    }

    pub async fn peek(&self, ino: Ino) -> Result<Attr> {
        let Open { file, .. } = &self.files.count_open(ino);
        loop {
            let (commits, id) = (file.commits.get(), file.commit_in_doubt());
            let (attr, is_made) = match id {
                Some(id) => Box::pin(self.look_amid(ino, id)).await.map(|(attr, is)| (attr, Some(is)))?,
                None => (self.inode(ino, None).await?.attr, None),
            };
            if (file.commits.get(), file.commit_in_doubt()) == (commits, id) {
                return Ok(file.with_unsaved_writes(attr, is_made));
            }
        }
    }

    async fn look_amid(&self, ino: Ino, id: ChangeId) -> Result<(Attr, bool)> {
        let answer = self.session.ask(Query::Inode { ino, from: 0, purpose: Purpose::LookAmid(id) }).await;
        let is_made = answer.outcome == Ok(Found::Amid { is_made: true });
        Ok((inode_in(answer, ino)?.attr, is_made))
    }

    pub async fn readlink(&self, ino: Ino) -> Result<Bytes> {
        let view = self.inode(ino, Some(0)).await?;
        match (view.attr.kind, view.extents.first().map(|extent| &extent.data)) {
            (Kind::Symlink, Some(Data::Inline(target))) => Ok(target.clone()),
            _ => Err(Refusal::Invalid.into()),
        }
    }

    pub async fn getxattr(&self, ino: Ino, name: &[u8]) -> Result<Bytes> {
        let is_revoked = self.is_revoking_capabilities(ino) && name == CAPABILITY_XATTR;
        let view = self.inode(ino, None).await?;
        Ok(view.xattrs.get(name).filter(|_| !is_revoked).cloned().ok_or(Refusal::NoXattr)?)
    }

    pub async fn listxattr(&self, ino: Ino) -> Result<Vec<Bytes>> {
        let is_revoking = self.is_revoking_capabilities(ino);
        let view = self.inode(ino, None).await?;
        let is_shown = |&name: &&Bytes| !is_revoking || name != CAPABILITY_XATTR;
        Ok(view.xattrs.keys().filter(is_shown).cloned().collect())
    }

    /// This must be asked before the manager is, since the writes may be committed meanwhile.
    fn is_revoking_capabilities(&self, ino: Ino) -> bool {
        self.files.file(ino).is_some_and(|file| file.buffer.borrow().revocation().takes_capabilities())
    }

    /// The inode at some instant during this call, with the extents at `offset` if that is given.
    pub async fn inode(&self, ino: Ino, offset: Option<u64>) -> Result<Rc<InodeView>> {
        if !self.session.is_founded().await {
            return if ino == Ino::ROOT { Ok(Rc::new(unborn_root())) } else { Err(Refusal::Stale.into()) };
        }
        let glanced = || offset.is_none().then(|| self.browsing.inode(&self.session, ino))?;
        if let Some(view) = self.session.cached_inode(ino, offset).or_else(glanced) {
            return Ok(view);
        }
        // A directory comes with its listing.
        self.session.wait_if_asked(&Token::Listing(ino)).await;
        let purpose = if offset.is_some() { Purpose::Read } else { self.purpose_of_look(ino) };
        let query = || Query::Inode { ino, from: offset.unwrap_or(0), purpose };
        match self.cached_or_asked(Token::Inode(ino), query, || self.session.cached_inode(ino, offset)).await
        {
            Ok(view) => Ok(view),
            Err(answer) => inode_in(answer, ino).map(Rc::new),
        }
    }

    /// With the attributes of what it leads to, if they came in the same answer.
    pub async fn entry(&self, dir: Ino, name: &Name) -> Result<(Option<Entry>, Option<Attr>)> {
        if self.session.is_empty().await? {
            return Ok((None, None));
        }
        if let Some(entry) = self.session.cached_entry(dir, name) {
            self.predictor.borrow_mut().note_hit(dir, self.session.host().now());
            return Ok((entry, None));
        }
        if self.is_browsing(dir) {
            if let Some(finding) = Box::pin(self.find_by_glance(dir, name)).await {
                return Ok(finding);
            }
        } else if let Some(listing) = self.listing_due(dir) {
            Box::pin(self.list(listing)).await;
            self.predictor.borrow_mut().note_entered(dir, self.session.host().now());
        } else {
            self.session.wait_if_asked(&Token::Listing(dir)).await;
            self.list_further_in_a_storm(dir);
        }
        let query = || Query::Lookup { dir, name: name.clone() };
        let answer = match self
            .cached_or_asked(Token::Name(dir, name.clone()), query, || self.session.cached_entry(dir, name))
            .await
        {
            Ok(entry) => return Ok((entry, None)),
            Err(answer) => answer,
        };
        let entry = answer.facts.iter().find_map(|fact| match fact {
            Fact::Name { entry, .. } => Some(*entry),
            Fact::Inode(_) => None,
        });
        match (entry, &answer.outcome) {
            (Some(Some(entry)), _) => {
                Ok((Some(entry), inode_in(answer, entry.ino).ok().map(|view| view.attr)))
            }
            (Some(None), _) | (None, Ok(_) | Err(Refusal::NotFound)) => Ok((None, None)),
            (None, Err(refusal)) => Err((*refusal).into()),
        }
    }

    pub async fn page(&self, dir: Ino, after: Option<&Name>) -> Result<Page> {
        if self.session.is_empty().await? {
            return Ok((Vec::new(), true));
        }
        let wants_files = self.browsing.has_taken_tokens(dir, self.session.host().now());
        let query = || match self.session.view().map().allows(Level(9)) {
            true => Query::Browse { dir, after: after.cloned(), wants_files },
            false => Query::List { dir, after: after.cloned(), inodes: true },
        };
        let look = || self.session.cached_page(dir, after, CACHED_PAGE_NAMES_MAX);
        match self.cached_or_asked(Token::Listing(dir), query, look).await {
            Ok(page) => Ok(page),
            Err(answer) => match answer.outcome? {
                Found::Page { entries, last } => {
                    if after.is_none() {
                        self.browsing.end(dir);
                    }
                    Ok((entries, last))
                }
                Found::Glance { entries, last, .. } => {
                    self.browsing.note_page(dir, entries.len(), after.is_none(), self.session.host().now());
                    Ok((entries, last))
                }
                _ => Err(Refusal::Invalid.into()),
            },
        }
    }

    /// What `look` finds in the cache, or failing that the answer to a query made for this caller.
    async fn cached_or_asked<T>(
        &self,
        subject: Token,
        query: impl Fn() -> Query,
        look: impl Fn() -> Option<T>,
    ) -> std::result::Result<T, Answer<Found>> {
        if let Some(found) = look() {
            return Ok(found);
        }
        if let Some(answer) = self.session.ask_unless_asked(subject, query()).await {
            return Err(answer);
        }
        match look() {
            Some(found) => Ok(found),
            None => Err(self.session.ask(query()).await),
        }
    }
}

/// What a mount shows until the cluster has nodes enough for its first shards.
fn unborn_root() -> InodeView {
    let attr = Attr { mode: 0o1777, nlink: 2, parent: Ino::ROOT, ..Attr::blank(Ino::ROOT, Kind::Directory) };
    let (xattrs, extents) = Default::default();
    InodeView {
        attr,
        xattrs,
        extents,
        mapped: 0..u64::MAX,
        must_ask_to_open: false,
        has_unheard_mapper: false,
    }
}
