//! What each request [claims](Claim) of its manager's memory, and of its sender's window. The manager adds the bytes.
//!
//! Each kind of request always finds some room. So those that others wait for, such as the commit that a recall needs, are of
//! another kind than their waiters.

use larkfs_host::rpc::Claim;

use crate::{Change, Marking, Purpose, Query, TurnReach};

enum Kind {
    /// It waits for no other node.
    Release,
    /// Recalls wait for it, and it waits for notices.
    Save,
    /// It waits for recalls.
    Change,
    /// Notices and recalls wait for it.
    Look,
    /// It may have writers save.
    Open,
    /// It recalls writers. A reader's kernel may need it in order to obey a writer's recall.
    Read,
    Write,
    Lock,
    /// A mover takes these in order, and keeps each while it waits for the next.
    PartOfTree,
    Directory,
    WholeTree,
}

pub fn of_query(query: &Query) -> Claim {
    let kind = match query {
        Query::Inode { purpose: Purpose::Map, .. } => Kind::Read,
        Query::Inode { purpose: Purpose::Write(_), .. } => Kind::Write,
        Query::Inode { purpose: Purpose::OpenToMap { .. }, .. }
        | Query::Drain { .. }
        | Query::MakeWay { .. } => Kind::Open,
        Query::TestLock { .. } => Kind::Lock,
        Query::MoveTurn(turn) => match turn.reach {
            TurnReach::PartOfTree => Kind::PartOfTree,
            TurnReach::Directory => Kind::Directory,
            TurnReach::WholeTree => Kind::WholeTree,
        },
        _ => Kind::Look,
    };
    Claim { kind: kind as u8, subject: query.subject().0, bytes: 0 }
}

pub fn of_change(change: Option<&Change>) -> Claim {
    let (kind, subject) = match change {
        Some(Change::Commit { ino, skips_wait: false, .. }) => (Kind::Save, Some(ino)),
        Some(Change::Lock { ino, .. }) => (Kind::Lock, Some(ino)),
        Some(
            Change::Commit { ino, .. }
            | Change::Mark { ino, marking: Marking::Clear | Marking::Lost(_) }
            | Change::Unlock { ino, .. }
            | Change::Reclaim { ino, .. },
        ) => (Kind::Release, Some(ino)),
        None | Some(Change::Withdraw | Change::StrikeOff { .. } | Change::LeaveRoll) => (Kind::Release, None),
        Some(
            Change::Create { dir: ino, .. }
            | Change::CreateUnnamed { dir: ino, .. }
            | Change::Link { dir: ino, .. }
            | Change::Remove { dir: ino, .. }
            | Change::Rename { dir: ino, .. }
            | Change::SetAttr { ino, .. }
            | Change::SetXattr { ino, .. }
            | Change::AwaitDrops { ino }
            | Change::NoteWriter { ino, .. }
            | Change::Mark { ino, .. },
        ) => (Kind::Change, Some(ino)),
    };
    let subject = subject.map_or(0, |ino| ino.0);
    Claim { kind: kind as u8, subject, bytes: 0 }
}
