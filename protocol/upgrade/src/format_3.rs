//! From the records of commit d214d2e to those of ea180212. Kinds that are not named here are the same in both.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use larkfs_base::Bytes;
use larkfs_base::codec::Malformed;
use larkfs_replica::{Batch, RaftGroup};
use serde::{Deserialize, Serialize};

use crate::recode;

/// An enum that has no fields.
pub type Variant = u32;
pub type Ino = u64;
pub type Timestamp = (i64, u32);
/// A node, and its incarnation.
type Replica = (u32, u32);
/// A name, an address, a zone, a capacity, an incarnation, a standing, and a lease's epoch and state.
pub type MemberBasics = (String, SocketAddr, Option<String>, u64, u32, Variant, u64, Variant);
/// Crashes, whether they are a loop, and the number of quarantines.
pub type History = ([Option<u64>; 3], bool, u8);
/// Its number, kind, mode, owner, group, links and device; two sizes; three times; its parent and version.
type Attr = ((Ino, Variant, u16, u32, u32, u32, u32), [u64; 2], [Timestamp; 3], Ino, u64);
/// Its kind, mode, umask, owner, group, device and contents.
type NewInode = (Variant, u16, u16, u32, u32, u32, Bytes);
type Xattrs = BTreeMap<Bytes, Bytes>;
/// An intent's ticket, and its transaction's coordinator and serial.
pub type IntentIds = ([u64; 2], u16, [u64; 2]);
pub type OldStep = Step<(Ino, Ino, NewInode, Xattrs), ()>;
/// What it falsifies and needs, whether it holds the tree, the inode that it makes, and four flags.
type Effects = (Vec<Token>, Vec<Token>, bool, Option<Ino>, [bool; 4]);

#[derive(Serialize, Deserialize)]
pub enum Condition {
    Healthy,
    Quarantined(Variant),
    Recovered(u64),
}

#[derive(Serialize, Deserialize)]
pub enum Step<Newborn, NewName> {
    Entry { dir: Ino, name: Bytes, expect: Option<(Ino, Variant)>, set: Option<(Ino, Variant)> },
    Add(Newborn),
    Link(Ino),
    Unlink(Ino),
    Move { ino: Ino, to: Ino, name: NewName },
    HoldTree,
}

#[derive(Serialize, Deserialize)]
pub enum Token {
    Inode(Ino),
    Name(Ino, Bytes),
    Listing(Ino),
    Pages(Ino),
    Size(Ino),
    Owner(Ino),
    Location(Ino),
    Times(Ino),
    MinSize(Ino),
    Contents(Ino),
}

pub fn identity(fields: &[u8]) -> Result<Vec<u8>, Malformed> {
    type Book = (u64, Vec<Replica>, BTreeMap<u32, SocketAddr>);
    recode(fields, |(cluster, replica, since, phase, book): (u64, Replica, u64, Variant, Book)| {
        let era = 0u64;
        (cluster, replica, era, since, phase, book)
    })
}

pub fn convert(group: RaftGroup, batch: &Batch) -> Result<Batch, Malformed> {
    let mut converted = Batch::default();
    for (key, value) in batch.iter() {
        match (group, key, value) {
            // A receipt serves only the process that asked, and all of those have ended.
            (RaftGroup::Shard(_), [b'c', ..], _) | (_, _, None) => converted.delete(key),
            (RaftGroup::Shard(_), _, Some(value)) => converted.put(key, of_shard(key, value)?),
            (RaftGroup::Council, _, Some(value)) => converted.put(key, of_council(key, value)?),
        }
    }
    Ok(converted)
}

fn of_council(key: &[u8], value: &[u8]) -> Result<Vec<u8>, Malformed> {
    match *key {
        [b'd', ..] => {
            recode(value, |(process, is_running, history, is_written_off): (u64, bool, History, bool)| {
                let (was_stopped, member_since, lodging) = (false, 0u64, (None::<u64>, [0u64; 3]));
                (process, is_running, was_stopped, history, is_written_off, member_since, lodging)
            })
        }
        [b'm', a, b, c, d] => recode(value, |member: (MemberBasics, Condition, bool)| {
            // Each node counts as a machine of its own.
            let machine_tag = u64::from(u32::from_be_bytes([a, b, c, d]));
            (member, machine_tag)
        }),
        [b's', ..] => recode(value, |[founders, replicas]: [Vec<Replica>; 2]| {
            let placeholder = None::<u64>;
            (founders, replicas, placeholder)
        }),
        _ => Ok(value.into()),
    }
}

fn of_shard(key: &[u8], value: &[u8]) -> Result<Vec<u8>, Malformed> {
    match key {
        [b'i', ..] => recode(value, |attr: Attr| {
            let (rights_version, names_version, emptyings, stamps) = (0u64, 0u64, 0u32, [0u64; 3]);
            (attr, rights_version, names_version, emptyings, stamps)
        }),
        [b't', ..] => {
            recode(value, |(ids, steps, now, mut effects): (IntentIds, Vec<OldStep>, Timestamp, Effects)| {
                for tokens in [&mut effects.0, &mut effects.1] {
                    tokens.retain(|token| !matches!(token, Token::Contents(_)));
                }
                let stamp = 0u64;
                (ids, Vec::from_iter(steps.into_iter().map(step)), now, stamp, effects)
            })
        }
        _ => Ok(value.into()),
    }
}

fn step(old: OldStep) -> Step<impl Serialize, String> {
    match old {
        Step::Entry { dir, name, expect, set } => Step::Entry { dir, name, expect, set },
        Step::Add((ino, parent, inode, xattrs)) => {
            let (name, writer) = (None::<()>, None::<()>);
            Step::Add((ino, parent, name, inode, xattrs, writer))
        }
        Step::Link(ino) => Step::Link(ino),
        Step::Unlink(ino) => Step::Unlink(ino),
        // Another shard has the real name. This one is used only if a restore leaves the inode without any.
        Step::Move { ino, to, name: () } => Step::Move { ino, to, name: ino.to_string() },
        Step::HoldTree => Step::HoldTree,
    }
}
