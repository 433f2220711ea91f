//! Checks the parity library against plain code, on the processor that this node runs on.
//!
//! The library picks vector instructions to suit the processor, and what it computes is given fresh checksums. So a
//! fault in the code for one kind of processor would produce wrong bytes that every later check accepts.

use larkfs_base::{Bytes, GroupId, Layout, PARITY_FRAGMENTS, Rope, Segment, SegmentId, ShardId};

use crate::{BLOCK_BYTES, Fragment, crc32c, encode, rebuild};

/// Data arrives in pieces of any length, so the library must be right on runs that fill no whole vector too.
const UNEVEN_PIECE_BYTES: usize = 5 * BLOCK_BYTES + 77;
/// The reversed polynomial of CRC-32C.
const CRC_POLYNOMIAL: u32 = 0x82f6_3b78;
/// What is left of x^8 in the field GF(2^8).
const FIELD_POLYNOMIAL: u8 = 0x1d;

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error(
    "{0} is computed wrongly on this processor, so this machine must not be used; please report its model"
)]
pub struct WrongArithmetic(&'static str);

/// Tries each width of stripe, and takes a few milliseconds.
pub fn self_test() -> Result<(), WrongArithmetic> {
    let widest = Layout::SLOTS_MAX - PARITY_FRAGMENTS;
    let step = |state: &u32| Some(state.wrapping_mul(1_664_525).wrapping_add(1_013_904_223));
    let noise: Bytes = std::iter::successors(Some(1), step)
        .map(|state| (state >> 24) as u8)
        .take(widest * BLOCK_BYTES)
        .collect();
    if [9, BLOCK_BYTES].iter().any(|&len| crc32c(&noise[..len]) != plain_crc32c(&noise[..len])) {
        return Err(WrongArithmetic("a checksum"));
    }
    (2..=widest).try_for_each(|width| check_stripe(noise.slice(..width * BLOCK_BYTES)))
}

/// `data` has one block for each data fragment.
fn check_stripe(data: Bytes) -> Result<(), WrongArithmetic> {
    let width = data.len() / BLOCK_BYTES;
    let slots = u16::MAX >> (Layout::SLOTS_MAX - width - PARITY_FRAGMENTS);
    let layout = Layout::new(slots, 0).expect("the slots are enough for a stripe");
    let segment = Segment {
        id: SegmentId::default(),
        group: GroupId(0),
        shard: ShardId(0),
        layout,
        len: data.len() as u32,
    };
    let pieces: Rope = data.chunks(UNEVEN_PIECE_BYTES).map(|piece| data.slice_ref(piece)).collect();
    let fragments = encode(segment, &pieces);
    if !fragments[width..].iter().map(|parity| parity.data().to_bytes()).eq(plain_parities(&data)) {
        return Err(WrongArithmetic("parity"));
    }
    // Without the first two fragments, each of them needs both parities.
    for lost in Fragment::all_of(segment).take(PARITY_FRAGMENTS) {
        let rebuilt = rebuild(lost, &fragments[PARITY_FRAGMENTS..]).map(|blocks| blocks.data().to_bytes());
        if rebuilt != Ok(fragments[usize::from(lost.index)].data().to_bytes()) {
            return Err(WrongArithmetic("a rebuilt fragment"));
        }
    }
    Ok(())
}

/// The sum of the blocks, and their sum weighted by powers of two, by Horner's rule.
fn plain_parities(data: &[u8]) -> [Vec<u8>; PARITY_FRAGMENTS] {
    let (mut sum, mut weighted) = (vec![0; BLOCK_BYTES], vec![0; BLOCK_BYTES]);
    for block in data.rchunks(BLOCK_BYTES) {
        for ((sum, weighted), byte) in sum.iter_mut().zip(&mut weighted).zip(block) {
            *sum ^= byte;
            *weighted = (*weighted << 1) ^ ((*weighted >> 7) * FIELD_POLYNOMIAL) ^ byte;
        }
    }
    [sum, weighted]
}

fn plain_crc32c(bytes: &[u8]) -> u32 {
    let shift = |crc: u32, _| (crc >> 1) ^ ((crc & 1) * CRC_POLYNOMIAL);
    !bytes.iter().fold(!0, |crc, &byte| (0..8).fold(crc ^ u32::from(byte), shift))
}

#[cfg(test)]
mod tests {
    #[test]
    fn this_processor_passes() {
        assert_eq!(super::self_test(), Ok(()));
    }
}
