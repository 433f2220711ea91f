//! Changes to the namespace, as steps that each concern one shard.
//!
//! A rename, say, is two [`Step::Entry`]s, a [`Step::Move`] and perhaps a [`Step::Unlink`]. The same
//! steps serve whether they all fall in one shard or are spread over a transaction. A directory's
//! size is the number of its entries.

use larkfs_base::Ino;
use larkfs_base::codec::Since;
use larkfs_meta::{Attr, Entry, Generation, Kind, Name, Refusal, Token, WriterId};
use serde::{Deserialize, Serialize};

use crate::inodes::{Orphan, next_change_time};
use crate::{Draft, Link, Newborn, Obstacle, State, keys};

const LINKS_MAX: u32 = 65_000;

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum Step {
    /// Sets a name, if it still is what the change was planned on. Set to just that, it is only held.
    Entry {
        dir: Ino,
        name: Name,
        expect: Option<Entry>,
        set: Option<Entry>,
    },
    Add(Newborn),
    /// An inode gains a name.
    Link(Ino),
    /// An inode loses a name. A directory must be empty.
    Unlink(Ino),
    /// An inode's name changes.
    Move {
        ino: Ino,
        to: Ino,
        name: Name,
        #[serde(with = "Since::<8>")]
        dir_generation: Generation,
    },
    /// In the root's shard: while this is prepared, no other directory changes its parent.
    HoldTree,
    /// Changes nothing. A file must have lost no writes, and have no writer but this one.
    Vouch(Ino, WriterId),
    /// Changes nothing. See [`State::check_is_whole`]. An intent does not keep it, since a lease can end while that stands.
    CheckIsWhole(Ino),
    /// An [exhumed](Draft::exhume) orphan gains a name, if it still has this version.
    Revive {
        ino: Ino,
        version: u64,
        link: Link,
    },
    /// Like `CheckIsWhole`, but a loss that an `fsync` has reported does not count. From level 8.
    CheckIsAccepted(Ino),
}

impl Step {
    pub fn move_to(ino: Ino, dir: &Attr, name: &Name) -> Step {
        Step::Move { ino, to: dir.ino, name: name.clone(), dir_generation: dir.generation }
    }

    /// The inode in whose shard it happens, unless any shard will do.
    pub fn ino(&self) -> Option<Ino> {
        match *self {
            Step::Entry { dir: ino, .. } | Step::Link(ino) | Step::Unlink(ino) | Step::Move { ino, .. } => {
                Some(ino)
            }
            Step::Vouch(ino, _) | Step::CheckIsWhole(ino) | Step::Revive { ino, .. } => Some(ino),
            Step::CheckIsAccepted(ino) => Some(ino),
            Step::HoldTree => Some(Ino::ROOT),
            Step::Add(_) => None,
        }
    }
}

impl State<'_> {
    pub fn entry(self, dir: Ino, name: &Name) -> Result<Option<Entry>, Refusal> {
        self.directory(dir)?;
        Ok(self.get(keys::entry(dir, name)))
    }

    pub fn entries(
        self,
        dir: Ino,
        after: Option<&Name>,
        limit: usize,
    ) -> Result<Vec<(Name, Entry)>, Refusal> {
        self.directory(dir)?;
        let from = after.map_or_else(|| keys::entries(dir), |name| keys::entry(dir, name).successor());
        self.scan_keyed(from, limit).map(|(name, entry)| Ok((Name::new(&name)?, entry))).collect()
    }
}

impl Draft<'_> {
    /// Returns the inode that was added, linked or unlinked, if any.
    pub fn take_steps(&mut self, steps: &[Step]) -> Result<Option<Attr>, Obstacle> {
        steps.iter().try_fold(None, |subject, step| Ok(self.take_step(step)?.or(subject)))
    }

    fn take_step(&mut self, step: &Step) -> Result<Option<Attr>, Obstacle> {
        match step {
            Step::Entry { dir, name, expect, set } => self.set_entry(*dir, name, *expect, *set)?,
            Step::Add(newborn) => {
                let mut newborn = newborn.clone();
                self.number(&mut newborn)?;
                return Ok(Some(self.add_inode(&newborn)));
            }
            Step::Link(ino) => return Ok(Some(self.link(*ino)?)),
            Step::Unlink(ino) => return Ok(Some(self.unlink(*ino)?)),
            Step::Move { ino, to, name, dir_generation } => {
                let mut attr = self.load_named(*ino)?;
                attr.dir_generation = *dir_generation;
                if attr.kind == Kind::Directory {
                    attr.parent = *to;
                }
                self.remember_name(&attr, &Link { dir: *to, name: name.clone() });
                self.store_renamed(&mut attr);
            }
            Step::Vouch(ino, writer) => self.state().check_sole_writer(*ino, *writer)?,
            Step::CheckIsWhole(ino) => self.state().check_is_whole(*ino)?,
            Step::CheckIsAccepted(ino) => self.state().check_is_accepted(*ino)?,
            Step::Revive { ino, version, link } => self.revive(*ino, *version, link)?,
            Step::HoldTree => self.effects.holds_tree = true,
        }
        Ok(None)
    }

    pub(crate) fn number(&mut self, newborn: &mut Newborn) -> Result<(), Refusal> {
        if newborn.ino == Ino::default() {
            self.check_serials()?;
            (newborn.ino, newborn.generation) = (self.take_ino(), self.generation);
        }
        Ok(())
    }

    fn set_entry(
        &mut self,
        dir: Ino,
        name: &Name,
        expect: Option<Entry>,
        set: Option<Entry>,
    ) -> Result<(), Obstacle> {
        let token = Token::Name(dir, name.clone());
        self.effects.needed.insert(token.clone());
        let mut attr = self.load_attr(dir)?;
        if attr.kind != Kind::Directory {
            return Err(Refusal::NotDirectory.into());
        } else if attr.nlink == 0 {
            return Err(Refusal::NotFound.into());
        } else if self.state().get(keys::entry(dir, name)) != expect {
            return Err(Obstacle::Retry);
        }
        self.effects.falsified.insert(token);
        match set {
            _ if set == expect => return Ok(()),
            Some(entry) => self.put(keys::entry(dir, name), &entry),
            None => self.delete(keys::entry(dir, name)),
        }
        self.effects.falsified.insert(Token::Listing(dir));
        self.effects.falsified.insert(Token::Times(dir));
        self.effects.adds_metadata |= expect.is_none();

        let subdirectories =
            |entry: Option<Entry>| u32::from(entry.is_some_and(|entry| entry.kind == Kind::Directory));
        attr.size = attr.size + u64::from(set.is_some()) - u64::from(expect.is_some());
        attr.nlink = attr.nlink + subdirectories(set) - subdirectories(expect);
        attr.mtime = next_change_time(attr.ctime, self.now);
        self.restamp(&mut attr.stamps.contents);
        // Tools skip subdirectories on the word of the link count, so that may not lag as times do.
        match subdirectories(set) == subdirectories(expect) {
            true => self.store_attr_without_recall(&mut attr),
            false => self.store_attr(&mut attr),
        }
        Ok(())
    }

    fn link(&mut self, ino: Ino) -> Result<Attr, Refusal> {
        let mut attr = self.load_attr(ino)?;
        match attr.nlink {
            _ if attr.kind == Kind::Directory => return Err(Refusal::NotPermitted),
            0 if attr.names_version == 0 => {
                self.delete(keys::orphan(ino));
                attr.nlink = 1;
            }
            0 => return Err(Refusal::NotFound),
            LINKS_MAX.. => return Err(Refusal::TooManyLinks),
            _ => attr.nlink += 1,
        }
        self.store_renamed(&mut attr);
        Ok(attr)
    }

    fn unlink(&mut self, ino: Ino) -> Result<Attr, Obstacle> {
        let mut attr = self.load_named(ino)?;
        attr.nlink -= 1;
        if attr.kind == Kind::Directory {
            self.effects.needed.insert(Token::Listing(ino));
            if attr.size > 0 {
                return Err(Refusal::NotEmpty.into());
            }
            attr.nlink = 0;
        }
        if attr.nlink == 0 {
            self.orphan(ino);
        }
        self.store_renamed(&mut attr);
        Ok(attr)
    }

    fn orphan(&mut self, ino: Ino) {
        self.put(
            keys::orphan(ino),
            &Orphan { ino, since: self.effects.epoch, exhumed_to: None, exhumed_bytes: None },
        );
        self.effects.orphaned = true;
    }

    /// Its [`Attr::names_version`] stays zero until it is linked.
    pub fn add_unnamed(&mut self, mut newborn: Newborn) -> Result<Attr, Refusal> {
        self.number(&mut newborn)?;
        let mut attr = Attr { nlink: 0, ..self.add_inode(&newborn) };
        self.orphan(attr.ino);
        self.store_attr(&mut attr);
        Ok(attr)
    }

    /// An inode that a name pointed to when the change was planned.
    fn load_named(&mut self, ino: Ino) -> Result<Attr, Obstacle> {
        self.load_attr(ino).ok().filter(|attr| attr.nlink > 0).ok_or(Obstacle::Retry)
    }
}
