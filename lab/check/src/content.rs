//! Bytes that say who wrote them and where they belong, so that a reader can tell wrong from old.

use serde::{Deserialize, Serialize};

/// Not a power of two, so that writes straddle blocks.
pub const CELL_BYTES: u64 = 24;
const LENGTH_BITS: u32 = 20;

/// Names one write, and gives its length.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Mark(pub u64);

impl std::fmt::Debug for Mark {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "#{:x}", self.0)
    }
}

/// Cells in a row that one write left.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    pub mark: Mark,
    pub cells: u64,
}

fn seal(mark: u64, position: u64) -> u64 {
    (mark ^ position.rotate_left(40)).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(29)
}

impl Mark {
    /// A hole, or an empty file.
    pub const BLANK: Mark = Mark(0);

    pub fn fresh(random: &mut fastrand::Rng, cells: u64) -> Mark {
        assert!((1..1 << LENGTH_BITS).contains(&cells));
        Mark(random.u64(..) << LENGTH_BITS | cells)
    }

    pub fn cells(self) -> u64 {
        self.0 & ((1 << LENGTH_BITS) - 1)
    }

    pub fn bytes(self) -> u64 {
        self.cells() * CELL_BYTES
    }

    /// Its contents, with the cells numbered from `first`.
    pub fn fill(self, first: u64) -> Vec<u8> {
        let mut bytes = vec![0; self.bytes() as usize];
        let (words, _) = bytes.as_chunks_mut::<8>();
        for (cell, position) in words.as_chunks_mut::<3>().0.iter_mut().zip(first..) {
            *cell = [self.0, position, seal(self.0, position)].map(u64::to_le_bytes);
        }
        bytes
    }

    /// The write whose first cell starts `bytes`, if they are long enough to tell.
    fn leading(bytes: &[u8]) -> Option<Mark> {
        bytes.first_chunk().map(|&word| Mark(u64::from_le_bytes(word)))
    }
}

/// Reads cells that should be numbered from `first`, or says what is wrong with them.
pub fn runs(bytes: &[u8], first: u64) -> Result<Vec<Run>, String> {
    if !(bytes.len() as u64).is_multiple_of(CELL_BYTES) {
        return Err(format!("cell {} is cut short", first + bytes.len() as u64 / CELL_BYTES));
    }
    let mut runs: Vec<Run> = Vec::new();
    for (cell, position) in bytes.as_chunks::<8>().0.as_chunks::<3>().0.iter().zip(first..) {
        let words = cell.map(u64::from_le_bytes);
        if words != [words[0], position, seal(words[0], position)] && words != [0; 3] {
            return Err(format!("cell {position} holds {words:x?}"));
        }
        match runs.last_mut() {
            Some(run) if run.mark.0 == words[0] => run.cells += 1,
            _ => runs.push(Run { mark: Mark(words[0]), cells: 1 }),
        }
    }
    Ok(runs)
}

/// The cell that an error of [`runs`] is about.
pub(crate) fn wrong_cell(error: &str) -> Option<u64> {
    error.strip_prefix("cell ")?.split(' ').next()?.parse().ok()
}

/// Of bytes that lie at `offset`. Zeroes add nothing, and the digests of parts combine by exclusive or.
pub fn digest(bytes: &[u8], offset: u64) -> u64 {
    let words = bytes.as_chunks::<8>().0.iter().map(|&word| u64::from_le_bytes(word)).zip(offset / 8..);
    words.filter(|&(word, _)| word != 0).fold(0, |sum, (word, at)| sum ^ seal(seal(word, at), at))
}

/// Reads bytes that should be exactly one write's, or none.
pub fn whole(bytes: &[u8]) -> Result<Mark, String> {
    match runs(bytes, 0)?[..] {
        [] => Ok(Mark::BLANK),
        [Run { mark, cells }] if cells == mark.cells() => Ok(mark),
        ref runs => Err(format!("not one whole write, but {runs:?}")),
    }
}

/// Reads bytes that should be whole writes, end to end.
pub fn records(mut bytes: &[u8]) -> Result<Vec<Mark>, String> {
    let mut marks = Vec::new();
    while !bytes.is_empty() {
        let record = Mark::leading(bytes).and_then(|mark| bytes.get(..mark.bytes() as usize));
        let Some(record) = record.filter(|record| !record.is_empty()) else {
            return Err(format!("after {} records, {} bytes are no record", marks.len(), bytes.len()));
        };
        marks.push(whole(record)?);
        bytes = &bytes[record.len()..];
    }
    Ok(marks)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_flipped_bit_is_noticed() {
        let mark = Mark::fresh(&mut fastrand::Rng::with_seed(1), 3);
        assert_eq!(whole(&mark.fill(0)), Ok(mark));
        for bit in 0..mark.bytes() as usize * 8 {
            let mut bytes = mark.fill(0);
            bytes[bit / 8] ^= 1 << (bit % 8);
            assert!(runs(&bytes, 0).is_err());
        }
    }

    #[test]
    fn shifted_short_zeroed_and_interleaved_contents_are_noticed() {
        let random = &mut fastrand::Rng::with_seed(1);
        let [a, b] = [4, 2].map(|cells| Mark::fresh(random, cells).fill(0));
        assert!(runs(&a, 1).is_err() && whole(&a[..48]).is_err() && whole(&[0; 48]).is_err());
        assert_eq!(records(&[&a[..], &b].concat()).map(|marks| marks.len()), Ok(2));
        assert!(records(&[&a[..48], &b, &a[48..]].concat()).is_err());
        assert!(records(&[&a[..], &[0; 24]].concat()).is_err());
    }
}
