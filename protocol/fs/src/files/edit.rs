//! One buffered change to a file's contents.

use std::ops::Range;

use larkfs_base::{Bytes, KIB, Rope};

use super::stores::{StoredPage, Stores};
use crate::Place;

/// Adjacent pieces are copied together while they are smaller than this.
const PIECE_BYTES_MIN: usize = 4 * KIB;
/// Longer ones wait until a run of them has so many bytes.
const GATHERED_BYTES_MIN: usize = 64 * KIB;

pub(crate) enum Edit {
    Put(Place, Pieces),
    Punch(Range<u64>),
    GrowTo(u64),
    /// The only edit of its batch.
    Stores(Stores),
}

/// What an edit shows to a read.
#[derive(Clone)]
pub(crate) enum Paint {
    Bytes(Rope),
    Hole,
    /// The stored bytes of a page, from this place in it on.
    Stores(StoredPage, usize),
}

pub(crate) struct Pieces {
    pieces: Vec<Bytes>,
    pub len: u64,
}

impl From<Bytes> for Pieces {
    fn from(bytes: Bytes) -> Pieces {
        Pieces { len: bytes.len() as u64, pieces: vec![bytes] }
    }
}

impl Pieces {
    fn append(&mut self, more: impl IntoIterator<Item = Bytes>) {
        for piece in more.into_iter().filter(|piece| !piece.is_empty()) {
            self.len += piece.len() as u64;
            match self.pieces.last_mut() {
                Some(last) if last.len() + piece.len() <= PIECE_BYTES_MIN => {
                    *last = [&last[..], &piece].concat().into()
                }
                _ => self.pieces.push(piece),
            }
        }
        self.gather();
    }

    /// Each byte is copied once, and into memory that the node keeps for large buffers.
    fn gather(&mut self) {
        let count = self.pieces.iter().rev().take_while(|piece| piece.len() < GATHERED_BYTES_MIN / 2).count();
        let first = self.pieces.len() - count;
        if self.pieces[first..].iter().map(Bytes::len).sum::<usize>() >= GATHERED_BYTES_MIN {
            let gathered = self.pieces.split_off(first).concat();
            self.pieces.push(gathered.into());
        }
    }

    /// Takes off all from `at` on. It walks from the end, which is where most patches fall.
    fn split_off(&mut self, at: u64) -> Vec<Bytes> {
        let mut rest = Vec::new();
        while self.len > at
            && let Some(mut piece) = self.pieces.pop()
        {
            let taken = piece.split_off(piece.len().saturating_sub((self.len - at) as usize));
            self.pieces.extend((!piece.is_empty()).then_some(piece));
            self.len -= taken.len() as u64;
            rest.push(taken);
        }
        rest.reverse();
        rest
    }

    /// `at` is within these bytes, or just after them.
    fn write(&mut self, at: u64, more: Pieces) {
        let rest = self.split_off(at + more.len);
        self.split_off(at);
        self.append(more.pieces.into_iter().chain(rest));
    }

    pub fn rope(&self) -> Rope {
        self.pieces.iter().cloned().collect()
    }
}

impl Edit {
    pub fn is_append(&self) -> bool {
        matches!(self, Edit::Put(Place::End, _))
    }

    pub fn size_after(&self, size: u64) -> u64 {
        match self {
            Edit::Put(Place::At(offset), data) => size.max(offset + data.len),
            Edit::Put(Place::End, data) => size.saturating_add(data.len),
            Edit::Put(Place::Within(_), _) | Edit::Punch(_) | Edit::Stores(_) => size,
            Edit::GrowTo(end) => size.max(*end),
        }
    }

    pub fn is_continued_at(&self, place: Place) -> bool {
        match (self, place) {
            (Edit::Put(Place::End, _), Place::End) => true,
            (Edit::Put(Place::At(start), data), Place::At(next))
            | (Edit::Put(Place::Within(start), data), Place::Within(next)) => {
                (*start..=*start + data.len).contains(&next)
            }
            _ => false,
        }
    }

    /// Makes the `next` edit of a batch a part of this one, or else returns it. A batch is published whole, so a header
    /// that is filled in afterwards need not be an extent of its own.
    pub fn absorb(&mut self, next: Edit) -> Option<Edit> {
        let continues = matches!(next, Edit::Put(place, _) if self.is_continued_at(place));
        match (self, next) {
            (Edit::Put(start, data), Edit::Put(next, more)) if continues => match (*start, next) {
                (Place::At(start), Place::At(next)) | (Place::Within(start), Place::Within(next)) => {
                    data.write(next - start, more)
                }
                _ => data.append(more.pieces),
            },
            (Edit::Stores(stores), Edit::Stores(more)) => stores.add(more),
            (_, next) => return Some(next),
        }
        None
    }

    pub fn bytes(&self) -> usize {
        match self {
            Edit::Put(_, data) => data.len as usize,
            Edit::Stores(stores) => stores.bytes(),
            Edit::Punch(_) | Edit::GrowTo(_) => 0,
        }
    }

    pub fn pieces(&self) -> &[Bytes] {
        if let Edit::Put(_, data) = self { &data.pieces } else { &[] }
    }

    /// Calls `paint` with what falls within `range`, when the file has this `size` before the edit.
    pub fn paint(&self, size: u64, range: &Range<u64>, mut paint: impl FnMut(Range<u64>, Paint)) {
        let (covers, data) = match self {
            Edit::GrowTo(_) => return,
            Edit::Put(Place::End, data) => (size..size.saturating_add(data.len), Some(data)),
            Edit::Put(Place::At(offset), data) => (*offset..offset + data.len, Some(data)),
            Edit::Put(Place::Within(offset), data) => (*offset..size.min(offset + data.len), Some(data)),
            Edit::Punch(hole) => (hole.clone(), None),
            Edit::Stores(stores) => {
                for (&offset, page) in stores.around(range) {
                    let end = size.min(range.end).min(offset + page.bytes.len() as u64);
                    let start = offset.max(range.start);
                    if start < end {
                        paint(start..end, Paint::Stores(page.clone(), (start - offset) as usize));
                    }
                }
                return;
            }
        };
        let (start, end) = (covers.start.max(range.start), covers.end.min(range.end));
        if start < end {
            let within = (start - covers.start) as usize..(end - covers.start) as usize;
            paint(start..end, data.map_or(Paint::Hole, |data| Paint::Bytes(data.rope().slice(within))));
        }
    }
}
