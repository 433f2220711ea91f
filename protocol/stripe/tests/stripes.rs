//! Cutting, encoding, checking and rebuilding, over every width and awkward lengths.

use larkfs_base::{Bytes, KIB, Layout, MIB, Rope, Segment, SegmentId, Span};
use larkfs_stripe::{BLOCK_BYTES, Blocks, Fragment, TooFewFragments, crc32c, encode, locate, rebuild};

fn segment(width: usize, len: usize) -> Segment {
    let layout = Layout::new((1 << (width + 2)) - 1, 1).unwrap();
    Segment {
        id: SegmentId::default(),
        shard: Default::default(),
        group: Default::default(),
        layout,
        len: len as u32,
    }
}

/// In pieces that line up with neither blocks nor fragments.
fn data(len: usize, piece: usize) -> Rope {
    let bytes: Vec<u8> = (0..len as u64)
        .map(|at| (at.wrapping_mul(at).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56) as u8)
        .collect();
    bytes.chunks(piece).map(Bytes::copy_from_slice).collect()
}

#[test]
fn any_two_fragments_can_be_lost_at_any_width() {
    for (width, len, piece) in
        (1..=8).flat_map(|width| [(width, 1, 1), (width, 70_001, 100), (width, 300_007, 50_001)])
    {
        let all = encode(segment(width, len), &data(len, piece));
        for (a, b) in (0..all.len()).flat_map(|a| (0..all.len()).map(move |b| (a, b))) {
            let last = all[a].range().end;
            let blocks = last / 2..last;
            let kept = all.iter().enumerate().filter(|&(index, _)| index != a && index != b);
            let sources: Vec<Blocks> = kept.map(|(_, it)| it.slice(blocks.clone())).collect();
            let rebuilt = rebuild(all[a].fragment(), &sources).unwrap();
            assert_eq!(rebuilt.into_body().to_bytes(), all[a].slice(blocks).into_body().to_bytes());
        }
    }
}

#[test]
fn three_lost_fragments_are_an_error_even_if_another_is_offered_twice() {
    let all = encode(segment(4, 100_000), &data(100_000, 30_000));
    let sources = [all[3].clone(), all[4].clone(), all[5].clone(), all[5].clone(), all[2].slice(0..1)];
    assert_eq!(rebuild(all[0].fragment(), &sources).unwrap_err(), TooFewFragments);
}

#[test]
fn the_pieces_of_a_span_are_its_bytes() {
    let (segment, data) = (segment(5, MIB + 3), data(MIB + 3, 99_999));
    let all = encode(segment, &data);
    for (offset, len) in [(0, MIB + 3), (1, 0), (MIB, 3), (200 * KIB + 1, 500 * KIB)] {
        let mut read = Rope::new();
        for piece in locate(Span { segment, offset: offset as u32, len: len as u32 }) {
            read.append(all[usize::from(piece.fragment.index)].slice(piece.blocks()).bytes(piece.bytes));
        }
        assert_eq!(read.to_bytes(), data.slice(offset..offset + len).to_bytes());
    }
}

#[test]
fn good_blocks_from_another_address_fail_their_checksums() {
    let copies = encode(segment(1, 2 * BLOCK_BYTES), &Bytes::from(vec![0; 2 * BLOCK_BYTES]).into());
    let (fragment, body) = (copies[0].fragment(), copies[0].slice(0..1).into_body());
    let id = SegmentId { counter: 1, ..fragment.segment.id };
    let of_another_segment = Fragment { segment: Segment { id, ..fragment.segment }, index: 0 };
    assert!(Blocks::from_body(fragment, 0..1, &body).is_ok());
    assert!(Blocks::from_body(fragment, 1..2, &body).is_err());
    assert!(Blocks::from_body(fragment, 0..2, &body).is_err());
    assert!(Blocks::from_body(copies[1].fragment(), 0..1, &body).is_err());
    assert!(Blocks::from_body(of_another_segment, 0..1, &body).is_err());
}

#[test]
fn a_flipped_bit_fails_its_checksum() {
    let blocks = encode(segment(2, 20_000), &data(20_000, 777)).remove(2);
    let body = blocks.clone().into_body().to_bytes();
    for at in (0..body.len()).step_by(101).chain([body.len() - 1]) {
        let mut flipped = body.to_vec();
        flipped[at] ^= 4;
        assert!(Blocks::from_body(blocks.fragment(), blocks.range(), &Bytes::from(flipped).into()).is_err());
    }
}

#[test]
fn the_parity_on_disk_is_the_sum_and_the_sum_weighted_by_powers_of_two() {
    let all = encode(segment(8, 8 * BLOCK_BYTES), &data(8 * BLOCK_BYTES, MIB));
    let fragments: Vec<Bytes> = all.iter().map(|blocks| blocks.data().to_bytes()).collect();
    let double = |byte: u8| (byte << 1) ^ if byte >= 0x80 { 0x1d } else { 0 };
    for at in 0..BLOCK_BYTES {
        let column = fragments[..8].iter().map(|fragment| fragment[at]);
        assert_eq!(fragments[8][at], column.clone().fold(0, |sum, byte| sum ^ byte));
        assert_eq!(fragments[9][at], column.rev().fold(0, |sum, byte| double(sum) ^ byte));
    }
    assert_eq!(crc32c(b"123456789"), 0xe306_9283);
}
