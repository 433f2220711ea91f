//! Two parities over GF(2^8): the plain sum of the data fragments, and their sum weighted by powers of two.
//!
//! With one data fragment both are copies of it. Any range of blocks can be rebuilt from the same range
//! of as many other fragments as the segment has data fragments.

use larkfs_base::{Bytes, KIB, PARITY_FRAGMENTS, Rope, Segment};
use rusty_erasure::{Coder, Matrix, gf};

use crate::blocks::Checksummer;
use crate::{BLOCK_BYTES, Blocks, Fragment};

/// Pieces that are shorter than this on average are cheaper to copy together than to walk.
const PIECE_BYTES_MIN: usize = 16 * KIB;
/// This much of each fragment stays in a core's own cache, so a segment is read from memory once for both its parity
/// and its checksums.
const RUN_BYTES_MAX: usize = 16 * KIB;

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("too few fragments to rebuild from")]
pub struct TooFewFragments;

/// All the fragments of a segment. Those of data share the bytes of `data`.
pub fn encode(segment: Segment, data: &Rope) -> Vec<Blocks> {
    debug_assert_eq!(data.len(), segment.len as usize);
    let width = segment.layout.data_fragments();
    let fragment_bytes = Fragment { segment, index: 0 }.bytes();
    let is_shredded = data.len() / data.pieces().len().max(1) < PIECE_BYTES_MIN;
    let mut padded = if is_shredded { data.to_bytes().into() } else { data.clone() };
    padded.push(vec![0; width * fragment_bytes - data.len()].into());

    let mut ropes: Vec<Rope> =
        (0..width).map(|index| padded.slice(index * fragment_bytes..(index + 1) * fragment_bytes)).collect();
    if width == 1 {
        return Fragment::all_of(segment).map(|fragment| Blocks::seal(fragment, 0, padded.clone())).collect();
    }
    let coder = coder(width);
    let mut checksummers: Vec<Checksummer> =
        Fragment::all_of(segment).map(|fragment| Checksummer::new(fragment, 0, fragment_bytes)).collect();
    let [mut sum, mut weighted] = [(); PARITY_FRAGMENTS].map(|()| Vec::with_capacity(fragment_bytes));
    for_each_run(&ropes, |at, runs| {
        [&mut sum, &mut weighted].into_iter().for_each(|parity| parity.resize(at + runs[0].len(), 0));
        coder.encode(runs, &mut [&mut sum[at..], &mut weighted[at..]]).expect("runs are equal");
        let all_runs = runs.iter().copied().chain([&sum[at..], &weighted[at..]]);
        checksummers.iter_mut().zip(all_runs).for_each(|(checksummer, run)| checksummer.push(run));
    });
    ropes.extend([sum, weighted].map(|parity| Bytes::from(parity).into()));
    let fragments = Fragment::all_of(segment).zip(ropes).zip(checksummers);
    fragments.map(|((fragment, rope), checksummer)| checksummer.into_fragment(fragment, rope)).collect()
}

/// Rebuilds the blocks of `wanted` that the first of `sources` covers. Sources that are of another segment
/// or another range are passed over.
pub fn rebuild(wanted: Fragment, sources: &[Blocks]) -> Result<Blocks, TooFewFragments> {
    let layout = wanted.segment.layout;
    let range = sources.first().ok_or(TooFewFragments)?.range();
    let source = |fragment| sources.iter().find(|it| it.fragment() == fragment && it.range() == range);
    let chosen: Vec<&Blocks> =
        Fragment::all_of(wanted.segment).filter_map(source).take(layout.data_fragments()).collect();
    if chosen.len() < layout.data_fragments() {
        return Err(TooFewFragments);
    }
    if let Some(same) = chosen.iter().find(|it| it.fragment() == wanted || layout.data_fragments() == 1) {
        return Ok(Blocks::seal(wanted, range.start, same.data().clone()));
    }

    let indexes: Vec<usize> = chosen.iter().map(|source| usize::from(source.fragment().index)).collect();
    let present: Vec<bool> = (0..layout.fragments()).map(|index| indexes.contains(&index)).collect();
    let coder = coder(layout.data_fragments());
    let plan = coder.decode_plan(&present, &[usize::from(wanted.index)]).map_err(|_| TooFewFragments)?;
    let ropes: Vec<Rope> = chosen.iter().map(|source| source.data().clone()).collect();
    let mut rebuilt = vec![0; range.len() * BLOCK_BYTES];
    for_each_run(&ropes, |at, runs| {
        let mut shards = vec![None; layout.fragments()];
        indexes.iter().zip(runs).for_each(|(&index, &run)| shards[index] = Some(run));
        let out = &mut rebuilt[at..at + runs[0].len()];
        coder.recover_with(&plan, &shards, &mut [out]).expect("runs are equal");
    });
    Ok(Blocks::seal(wanted, range.start, Bytes::from(rebuilt).into()))
}

/// The matrix is spelled out, so that no new release of the library can change what is on disk.
fn coder(width: usize) -> Coder {
    let identity = (0..width * width).map(|cell| u8::from(cell / width == cell % width));
    let powers = std::iter::successors(Some(1), |&power| Some(gf::mul(power, 2))).take(width);
    let cells = identity.chain(std::iter::repeat_n(1, width)).chain(powers).collect();
    Matrix::from_bytes(width + PARITY_FRAGMENTS, width, cells)
        .and_then(rusty_erasure::coder)
        .expect("a layout has 1 to 14 data fragments")
}

/// Walks ropes of equal length side by side, in runs that are contiguous in all of them.
fn for_each_run(ropes: &[Rope], mut visit: impl FnMut(usize, &[&[u8]])) {
    let mut cursors: Vec<_> = ropes.iter().map(|rope| (&[][..], rope.pieces().iter())).collect();
    let mut at = 0;
    loop {
        for (piece, rest) in cursors.iter_mut().filter(|(piece, _)| piece.is_empty()) {
            let Some(next) = rest.next() else { return };
            *piece = next;
        }
        let Some(len) = cursors.iter().map(|(piece, _)| piece.len().min(RUN_BYTES_MAX)).min() else { return };
        visit(at, &cursors.iter().map(|(piece, _)| &piece[..len]).collect::<Vec<_>>());
        cursors.iter_mut().for_each(|(piece, _)| *piece = &piece[len..]);
        at += len;
    }
}
