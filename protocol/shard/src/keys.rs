//! The layout of a shard's records: every key, with the type of its value.
//!
//! A key is a tag and then big-endian fields, so that records which are read together sort together.

use std::marker::PhantomData;
use std::time::Duration;

use larkfs_base::{Epoch, Ino, NodeId, Segment, SegmentId, Span};
use larkfs_meta::{Attr, ChangeId, Entry, Name, Serial, Term, Writers, Xattrs};

use crate::contents::Contents;
use crate::inodes::Orphan;
use crate::lifetimes::Dated;
use crate::locks::HeldLock;
use crate::pending::Replacement;
use crate::undo::{Held, Known};
use crate::{
    Decision, Disclaimer, Enrolment, Intent, Link, Loss, LossSummary, Piece, Receipt, Reversion, Ticket,
    Usage, Version,
};

pub(crate) struct Key<V> {
    pub bytes: larkfs_replica::Key,
    /// A scan from this key covers the keys that share this many bytes with it.
    family_len: usize,
    value: PhantomData<V>,
}

impl<V> Key<V> {
    fn new(tag: u8) -> Key<V> {
        Key { bytes: larkfs_replica::Key::from_slice(&[tag]), family_len: 1, value: PhantomData }
    }

    fn bytes(mut self, field: &[u8]) -> Key<V> {
        self.bytes.extend_from_slice(field);
        self
    }

    fn number(self, field: u64) -> Key<V> {
        self.bytes(&field.to_be_bytes())
    }

    fn node(self, node: NodeId) -> Key<V> {
        self.bytes(&node.0.to_be_bytes())
    }

    fn segment(self, id: SegmentId) -> Key<V> {
        self.node(id.writer.node).number(id.writer.epoch).number(id.counter)
    }

    fn serial(self, serial: Serial) -> Key<V> {
        self.number(serial.term.0).number(serial.count)
    }

    fn family(mut self) -> Key<V> {
        self.family_len = self.bytes.len();
        self
    }

    /// The least key above this one.
    pub fn successor(self) -> Key<V> {
        self.bytes(&[0])
    }

    pub fn family_len(&self) -> usize {
        self.family_len
    }

    /// The least key above the whole family. There is one, since no tag is 0xff.
    pub fn family_end(&self) -> Vec<u8> {
        let mut end = self.bytes[..self.family_len].to_vec();
        while end.pop_if(|last| *last == u8::MAX).is_some() {}
        if let Some(last) = end.last_mut() {
            *last += 1;
        }
        end
    }
}

/// The inode number to give out next.
pub(crate) fn next_ino() -> Key<Ino> {
    Key::new(b'#')
}

pub(crate) fn inode(ino: Ino) -> Key<Attr> {
    Key::new(b'i').number(ino.0)
}

pub(crate) fn xattrs(ino: Ino) -> Key<Xattrs> {
    Key::new(b'x').number(ino.0)
}

/// Those of all directories, from `dir` on.
pub(crate) fn all_entries(dir: Ino) -> Key<Entry> {
    Key::new(b'n').number(dir.0)
}

pub(crate) fn entries(dir: Ino) -> Key<Entry> {
    all_entries(dir).family()
}

pub(crate) fn all_entries_from(link: &Link) -> Key<Entry> {
    all_entries(link.dir).bytes(link.name.as_bytes())
}

pub(crate) fn all_entries_after(link: &Link) -> Key<Entry> {
    all_entries_from(link).successor()
}

pub(crate) fn last_name(ino: Ino) -> Key<Link> {
    Key::new(b'N').number(ino.0)
}

/// It exists only as an [`Old`] record.
pub(crate) fn last_rights(ino: Ino) -> Key<Version> {
    Key::new(b'R').number(ino.0)
}

/// Those of all directories.
pub(crate) fn all_withheld() -> Key<(Link, Entry)> {
    Key::new(b'g')
}

/// A name that was removed while its inode's shard had no copy.
pub(crate) fn withheld(link: &Link, entry: Entry) -> Key<(Link, Entry)> {
    all_withheld().number(entry.ino.0).number(link.dir.0).bytes(link.name.as_bytes())
}

pub(crate) fn entry(dir: Ino, name: &Name) -> Key<Entry> {
    entries(dir).bytes(name.as_bytes())
}

/// Keyed by its end, so that a forward scan from an offset starts with the extent that covers it.
pub(crate) fn extent(ino: Ino, end: u64) -> Key<Dated> {
    Key::new(b'e').number(ino.0).family().number(end)
}

/// Those of all files, from `ino` on.
pub(crate) fn all_pending(ino: Ino) -> Key<Replacement> {
    Key::new(b'h').number(ino.0)
}

/// Keyed by its end, as an extent is.
pub(crate) fn pending(ino: Ino, end: u64) -> Key<Replacement> {
    all_pending(ino).family().number(end)
}

pub(crate) fn locks(ino: Ino) -> Key<Vec<HeldLock>> {
    Key::new(b'l').number(ino.0)
}

pub(crate) fn writers(ino: Ino) -> Key<Writers> {
    Key::new(b'W').number(ino.0)
}

pub(crate) fn contents(ino: Ino) -> Key<Contents> {
    Key::new(b'V').number(ino.0)
}

/// Those of all files, from `ino` on. It is there while a reversion is under way. Since level 8.
pub(crate) fn reversion(ino: Ino) -> Key<Reversion> {
    Key::new(b'v').number(ino.0)
}

pub(crate) fn orphan(ino: Ino) -> Key<Orphan> {
    Key::new(b'o').number(ino.0)
}

pub(crate) fn usage(segment: SegmentId) -> Key<Usage> {
    Key::new(b's').segment(segment)
}

/// The way back from a segment's bytes to the extent that points to them, keyed by their end.
pub(crate) fn piece(segment: SegmentId, end: u32) -> Key<Piece> {
    Key::new(b'p').segment(segment).family().bytes(&end.to_be_bytes())
}

/// Where the cleaner had a segment's bytes from, each part with its offset in the segment. A part that it had moved
/// shortly before has a further entry for each earlier place, latest first.
pub(crate) fn origins(segment: SegmentId) -> Key<Vec<(u32, Span)>> {
    Key::new(b'm').segment(segment)
}

/// Present if the cleaner has moved any bytes out of the segment.
pub(crate) fn moved_from(segment: SegmentId) -> Key<()> {
    Key::new(b'M').segment(segment)
}

pub(crate) fn dead(segment: SegmentId) -> Key<Segment> {
    Key::new(b'd').segment(segment)
}

pub(crate) fn loss(segment: SegmentId) -> Key<Loss> {
    Key::new(b'u').segment(segment)
}

pub(crate) fn loss_summary() -> Key<LossSummary> {
    Key::new(b'U')
}

/// The least segment id that the shard still accepts from a writer.
pub(crate) fn fence(writer: NodeId) -> Key<SegmentId> {
    Key::new(b'f').node(writer)
}

pub(crate) fn enrolment(node: NodeId) -> Key<Enrolment> {
    Key::new(b'r').node(node)
}

pub(crate) fn open_file(node: NodeId, ino: Ino) -> Key<(NodeId, Ino)> {
    Key::new(b'w').node(node).number(ino.0)
}

pub(crate) fn receipt(node: NodeId, slot: u32) -> Key<(ChangeId, Receipt)> {
    Key::new(b'c').node(node).bytes(&slot.to_be_bytes())
}

pub(crate) fn intent(ticket: Ticket) -> Key<Intent> {
    Key::new(b't').serial(ticket.0)
}

pub(crate) fn decision(transaction: Serial) -> Key<Decision> {
    Key::new(b'y').serial(transaction)
}

/// The latest epoch of any change. Only intents and pending writes from before it are still carried out in earlier ones.
pub(crate) fn epoch() -> Key<Epoch> {
    Key::new(b'@').bytes(b"e")
}

/// See [`State::quiet_time`](crate::State::quiet_time). Since level 8.
pub(crate) fn quiet_time() -> Key<Duration> {
    Key::new(b'@').bytes(b"q")
}

/// Whose [disclaimers](crate::Disclaimer) hold, and in which term they were made. Since level 8.
pub(crate) fn resident() -> Key<(NodeId, Term)> {
    Key::new(b'@').bytes(b"o")
}

/// Since level 8.
pub(crate) fn disclaimer(ino: Ino) -> Key<Disclaimer> {
    Key::new(b'@').bytes(b"d").family().number(ino.0)
}

pub(crate) fn held() -> Key<Held> {
    Key::new(b'@').bytes(b"h")
}

/// How many files have been brought back from snapshots.
pub(crate) fn revivals() -> Key<u32> {
    Key::new(b'@').bytes(b"r")
}

pub(crate) fn known() -> Key<Known> {
    Key::new(b'@').bytes(b"k")
}

/// The latest snapshot and the length of the catalog that [`known`] was last compared with.
pub(crate) fn catalog_mark() -> Key<(Epoch, usize)> {
    Key::new(b'@').bytes(b"m")
}

/// A record that snapshots can see.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Subject<'a> {
    NextIno,
    Inode(Ino),
    /// Its extended attributes, its last name or its last rights. They change only together with it.
    Detail(Ino),
    Entry(Ino, &'a [u8]),
    /// With its end.
    Extent(Ino, u64),
}

impl Subject<'_> {
    pub fn of(key: &[u8]) -> Option<Subject<'_>> {
        let (tag, rest) = key.split_first()?;
        let Some((ino, rest)) = rest.split_first_chunk() else {
            return (*tag == b'#').then_some(Subject::NextIno);
        };
        let ino = Ino(u64::from_be_bytes(*ino));
        match tag {
            b'i' => Some(Subject::Inode(ino)),
            b'x' | b'N' | b'R' => Some(Subject::Detail(ino)),
            b'n' => Some(Subject::Entry(ino, rest)),
            b'e' => Some(Subject::Extent(ino, u64::from_be_bytes(rest.try_into().ok()?))),
            _ => None,
        }
    }

    pub fn ino(self) -> Option<Ino> {
        match self {
            Subject::NextIno => None,
            Subject::Inode(ino) | Subject::Detail(ino) | Subject::Entry(ino, _) | Subject::Extent(ino, _) => {
                Some(ino)
            }
        }
    }
}

/// An old value of a record, and the last snapshot that may see it. It has a row that holds the value, and an empty row in
/// an index by that snapshot.
#[derive(Clone, Copy)]
pub(crate) struct Old<'a> {
    pub key: &'a [u8],
    pub last: Epoch,
}

impl<'a> Old<'a> {
    const ROW_TAG: &'static [u8] = b"H";
    const INDEX_TAG: &'static [u8] = b"D";

    /// No name has a zero byte, so these sort by their keys first.
    pub fn row(self) -> Vec<u8> {
        [Self::ROW_TAG, self.key, &[0], &self.last.0.to_be_bytes()].concat()
    }

    /// Below the rows of `key` and of all higher keys, and above the rest. `key` must not be a [`Key::successor`].
    pub fn rows_from(key: &[u8]) -> Vec<u8> {
        [Self::ROW_TAG, key].concat()
    }

    pub fn index_row(self) -> Vec<u8> {
        [Self::INDEX_TAG, &self.last.0.to_be_bytes(), self.key].concat()
    }

    pub fn index_from(last: Epoch) -> Vec<u8> {
        Old { key: &[], last }.index_row()
    }

    pub fn of_row(row: &'a [u8]) -> Old<'a> {
        let (key, last) = row.split_last_chunk().expect("it was made by `row`");
        Old { key: &key[1..key.len() - 1], last: Epoch(u64::from_be_bytes(*last)) }
    }

    pub fn of_index_row(row: &'a [u8]) -> Old<'a> {
        let (last, key) = row[1..].split_first_chunk().expect("it was made by `index_row`");
        Old { key, last: Epoch(u64::from_be_bytes(*last)) }
    }
}
