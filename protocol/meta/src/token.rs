//! Read tokens: a manager's word that a fact will not change until it has been recalled.
//!
//! Grants, recalls and surrenders can overtake one another, so each carries a [`Serial`]. Once a
//! client has let go of a token at some serial, it ignores grants of it up to that serial; and a
//! manager forgets a holder only if it has made no later grant.

use larkfs_base::codec::Since;
use larkfs_base::{Ino, ShardId, Timestamp};
use larkfs_host::rpc::{Method, Request, Service};
use serde::{Deserialize, Serialize};

use crate::{Attr, ChangeId, MoveTurnId, Name, WriteMode};

/// One manager's reign over a shard: its Raft term.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Term(pub u64);

/// Orders one manager's grants and recalls.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Serial {
    pub term: Term,
    pub count: u64,
}

/// Valid only under the lease that it was granted to, and in the term that granted it.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Token {
    /// Attributes, extended attributes and the extent map, except for what [`Token::Times`] covers.
    Inode(Ino),
    /// One name in a directory, or its absence.
    Name(Ino, Name),
    /// All of a directory's names, and the absence of all others. A change that its holder submits to
    /// the same shard does not recall it: the holder amends it from the answer, or lets it go.
    Listing(Ino),
    /// A file's bytes in the kernel's page cache. It is always granted, and is recalled just after
    /// a change instead of before, because dropping pages waits for the reads that fill them.
    Pages(Ino),
    /// The size at which the kernel stops reading an open file. It takes the place of [`Token::Inode`]
    /// for a node that is still reading, and is recalled just after a change, with the new size.
    Size(Ino),
    /// The owner and group by which the kernel judges `chmod` and the like, without asking. Everybody on the roll
    /// who has been shown the inode is taken to hold it, and it is recalled just after a file has been given away.
    Owner(Ino),
    /// The name under which the kernel has a directory, and by which it answers `getcwd`. Everybody on the roll of
    /// the parent's shard who has been shown the name is taken to hold it, and it is recalled just after the directory
    /// is moved or removed.
    Location(Ino),
    /// A directory's times and size. It is granted only together with [`Token::Inode`], and is recalled by recalling
    /// that. A node that lacks it may use the times for less than a second after it asked for them. A change that its
    /// holder submits to the same shard does not recall it, because the answer brings the new times.
    Times(Ino),
    /// The file's size as a lower bound, while the node's kernel finishes a write or a resize. A change takes it by
    /// [`Submit::holds_size`](crate::Submit::holds_size). It is never recalled: the node surrenders it, or it runs out.
    MinSize(Ino),
    /// An open file's pages in the kernel, which programs may store to. It is recalled before the contents change. A
    /// file's [`Token::Inode`] includes it, and a node that gives that up says whether it keeps this.
    Map(Ino),
    /// The right to buffer appends.
    Append(Ino),
    /// The right to buffer any write. It comes with [`Token::Map`], which a reader's arrival does not recall.
    Write(Ino),
    /// The use of a file's pages. Every holder of [`Token::Map`] is taken to hold it, and it is recalled before a
    /// [parting commit](crate::Handover::Part). The node begins to drop the pages, and answers without waiting for that.
    Gate(Ino),
    /// Writes and stores that have not been saved. Whoever could have any is taken to hold it, and it is recalled before
    /// the file gets a new name. A node that cannot save them keeps it.
    Unsaved(Ino),
    /// What is left of a [`Token::Inode`] in the answer to its recall, or beside its surrender. It is never granted, and needs level 7.
    Spent(Ino, LastUse),
    /// What [`Query::Pin`](crate::Query::Pin) has said, in the answer to a roll call. It needs level 8.
    Pin(Ino),
    /// A turn at moving directories. Its holder keeps it through any recall until its move has ended. It needs level 8.
    MoveTurn(MoveTurnId),
}

/// When a node last used a file, by its own clock. A save's times depend on that.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LastUse {
    pub looked: Timestamp,
    /// Zero if it remembers no read of the file's bytes.
    pub read: Timestamp,
}

impl Token {
    pub fn ino(&self) -> Ino {
        match *self {
            Token::Inode(ino)
            | Token::Name(ino, _)
            | Token::Listing(ino)
            | Token::MinSize(ino)
            | Token::Times(ino) => ino,
            Token::Pages(ino) | Token::Size(ino) | Token::Owner(ino) | Token::Location(ino) => ino,
            Token::Map(ino) | Token::Append(ino) | Token::Write(ino) => ino,
            Token::Gate(ino) | Token::Unsaved(ino) | Token::Spent(ino, _) | Token::Pin(ino) => ino,
            Token::MoveTurn(turn) => turn.dir,
        }
    }

    pub fn write_mode(&self) -> Option<WriteMode> {
        match self {
            Token::Append(_) => Some(WriteMode::Append),
            Token::Write(_) => Some(WriteMode::Write),
            _ => None,
        }
    }

    /// The inode, if a change to its size cannot pass the holder by.
    pub fn follows_size(&self) -> Option<Ino> {
        matches!(self, Token::Inode(_) | Token::Size(_)).then(|| self.ino())
    }
}

/// The reply says that neither the node nor its kernel will use these tokens again, nor any token
/// or answer from an earlier term of this shard. With no tokens, it just announces a term.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Recall {
    pub shard: ShardId,
    pub serial: Serial,
    pub tokens: Vec<Token>,
    /// With [`Token::Size`], how long that file is now.
    pub size: u64,
    /// With [`Token::Size`], whether the change may have made that file shorter.
    pub is_truncation: bool,
    /// With [`Token::Location`], that directory's new parent and name, unless it was removed.
    pub moved_to: Option<(Ino, Name)>,
    /// With [`Token::Size`], after a save.
    #[serde(with = "Since::<9>")]
    pub saved: Option<SavedFile>,
}

/// What a node would otherwise have to ask about a file that another has saved. It is as of the recall's serial.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct SavedFile {
    pub attr: Attr,
    /// That node's changes to the file which `attr` includes, as far as their receipts are in its first [`Self::SLOTS`].
    pub own_changes: Vec<ChangeId>,
}

impl SavedFile {
    pub const SLOTS: u32 = 4;

    /// For a change that has not been answered. `None` if this does not say.
    pub fn includes(&self, change: ChangeId) -> Option<bool> {
        (change.slot < Self::SLOTS).then(|| self.own_changes.contains(&change))
    }
}

impl Request for Recall {
    const METHOD: Method = Method(Service::Client, 0);
    /// The tokens that the node goes on holding for its open files, of those recalled or, with no tokens, of the whole shard.
    /// `None` if it is still saving a file, and is getting on with that. It must then be asked again.
    type Reply = Option<Vec<Token>>;
}
