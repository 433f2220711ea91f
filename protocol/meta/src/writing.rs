//! One writer for each file.
//!
//! | Token | Holders | Lets a node | Is first recalled from others |
//! |---|---|---|---|
//! | [`Token::Map`] | Many | keep the file's pages | `Append`, `Write` |
//! | [`Token::Append`] | Many | buffer appends | `Map`, `Write` |
//! | [`Token::Write`] | One | buffer any write, and keep pages | all three |
//!
//! Tokens live in a manager's memory. Two things are durable. Each writer has a *mark* on the file, so that its death is
//! noticed. And the shard knows when the contents last changed, so that it can *fence* writes whose [`Basis`] is older.

use larkfs_base::Ino;
use larkfs_host::rpc::{Method, Request, Service};
use serde::{Deserialize, Serialize};

use crate::{Submit, Token};

/// The later includes the earlier.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum WriteMode {
    Append,
    Write,
}

impl WriteMode {
    pub fn token(self, ino: Ino) -> Token {
        match self {
            WriteMode::Append => Token::Append(ino),
            WriteMode::Write => Token::Write(ino),
        }
    }
}

/// The file as it was when writes were made to it. They are refused as [`Overtaken`](crate::Refusal::Overtaken) if its
/// contents have changed since. Appends are not overtaken by other appends.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Basis {
    /// See [`Attr::version`](crate::Attr::version).
    pub version: u64,
    pub mode: WriteMode,
}

/// What becomes of the tokens on the file that a change is to.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Handover {
    /// A creation, a truncation or a [`Marking::Set`] also marks the file and brings this token. The answer may still
    /// lack the token, as when it is a repeat. So does a commit of writes that have been overtaken, which must check their
    /// [bytes](crate::Write::ExpectUntouched).
    Take(WriteMode),
    /// A truncation has all tokens recalled, and brings none.
    Borrow,
    /// The sender has the token that its commit or truncation needs.
    Keep,
    /// A *parting* commit or truncation, by a node that is giving up [`Token::Map`]. Its kernel may not drop the pages
    /// before this is answered, and nor may another's. So it waits only until the other holders have stopped using theirs.
    Part,
    /// Before a rename or a link, all holders save their writes. A file that lacks some gets no new name.
    Drain,
}

/// A change to the sender's mark on a file. A writer's token ends with its mark.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Marking {
    /// It may be about to write, or has a new lease. It may have writes already, which have outlasted their token.
    Set(Option<Basis>),
    /// It has saved all that it wrote.
    Clear,
    /// It has dropped writes. That does not count if the file has been emptied since, or mended.
    Lost(Basis),
    /// For `fsync`. All holders save their writes, and the first report of a loss is refused. Whoever writes the file after
    /// that is taken to be mending it.
    Report,
    /// The same goes after a program has opened such a file for writing, as a job does that is resumed.
    Reopen,
    /// The node's earlier process has lost no writes, so its mark becomes the sender's.
    Adopt,
}

/// A [`Submit`] that may wait for other nodes' commits. A node works on only so many requests of each method at once, so
/// these must not take the places of those.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct SubmitAndWait(pub Submit);

impl Request for SubmitAndWait {
    const METHOD: Method = Method(Service::Manager, 30);
    type Reply = <Submit as Request>::Reply;
}
