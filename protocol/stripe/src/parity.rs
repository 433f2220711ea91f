//! Two parities over GF(2^8): the plain sum of the data fragments, and their sum weighted by powers of two. A wide stripe has
//! four, from a Cauchy matrix, since further rows of powers would leave some losses beyond rebuilding.
//!
//! With one data fragment all are copies of it. Any range of blocks can be rebuilt from the same range
//! of as many other fragments as the segment has data fragments.

use larkfs_base::{Bytes, KIB, Layout, PARITY_FRAGMENTS, Rope, Segment};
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
    let coder = coder(segment.layout);
    let mut checksummers: Vec<Checksummer> =
        Fragment::all_of(segment).map(|fragment| Checksummer::new(fragment, 0, fragment_bytes)).collect();
    let mut parities =
        Vec::from_iter((0..segment.layout.parity_fragments()).map(|_| Vec::with_capacity(fragment_bytes)));
    for_each_run(&ropes, |at, runs| {
        parities.iter_mut().for_each(|parity| parity.resize(at + runs[0].len(), 0));
        let mut parity_runs = Vec::from_iter(parities.iter_mut().map(|parity| &mut parity[at..]));
        coder.encode(runs, &mut parity_runs).expect("runs are equal");
        let all_runs = runs.iter().copied().chain(parity_runs.iter().map(|run| &**run));
        checksummers.iter_mut().zip(all_runs).for_each(|(checksummer, run)| checksummer.push(run));
    });
    ropes.extend(parities.into_iter().map(|parity| Bytes::from(parity).into()));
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
    let coder = coder(layout);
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
fn coder(layout: Layout) -> Coder {
    let width = layout.data_fragments();
    let mut cells = Vec::from_iter((0..width * width).map(|cell| u8::from(cell / width == cell % width)));
    if layout.parity_fragments() == PARITY_FRAGMENTS {
        let powers = std::iter::successors(Some(1), |&power| Some(gf::mul(power, 2))).take(width);
        cells.extend(std::iter::repeat_n(1, width).chain(powers));
    } else {
        for row in width..layout.fragments() {
            cells.extend((0..width).map(|column| gf::inv((row ^ column) as u8)));
        }
    }
    Matrix::from_bytes(layout.fragments(), width, cells)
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wide_stripe_of_any_width_can_do_without_any_four_fragments() {
        for count in 5..=Layout::SLOTS_MAX {
            let layout = Layout::wide(u16::MAX >> (Layout::SLOTS_MAX - count), 0).unwrap();
            assert_eq!(Layout::try_from(<(u16, u8)>::from(layout)), Ok(layout));
            let data =
                Bytes::from_iter((0..layout.data_fragments() * BLOCK_BYTES).map(|at| (at * at / 7) as u8));
            let (id, shard, group) = Default::default();
            let all = encode(Segment { id, shard, group, layout, len: data.len() as u32 }, &data.into());
            for lost in (0u32..1 << count).filter(|mask| mask.count_ones() == 4) {
                let (gone, kept): (Vec<Blocks>, Vec<Blocks>) =
                    all.iter().cloned().partition(|it| lost >> it.fragment().index & 1 == 1);
                for wanted in gone {
                    assert_eq!(
                        rebuild(wanted.fragment(), &kept).unwrap().data().to_bytes(),
                        wanted.data().to_bytes()
                    );
                }
            }
        }
    }
}
