//! Fuzzing the decoders of a shard's records, which no message reaches.
//!
//! Each input that decodes joins the corpus, so the search finds its own way into every variant.

use std::any::type_name;
use std::ops::Range;

use larkfs_base::{Ino, LeaseId, Segment, SegmentId, codec};
use larkfs_meta::{Attr, ChangeId, Entry, Extent, Lock, Xattrs};
use larkfs_shard::{Decision, Enrolment, Intent, Piece, Receipt, Usage};
use larkfs_world::mangle;
use serde::Serialize;
use serde::de::DeserializeOwned;

const INPUTS: usize = 50_000;
const FIRST_INPUT_BYTES: usize = 256;

/// Whatever decodes must also come through being stored again.
fn fuzz<T: Serialize + DeserializeOwned>() {
    let random = &mut fastrand::Rng::with_seed(1);
    let mut corpus: Vec<Vec<u8>> = Vec::new();
    for _ in 0..INPUTS {
        let mut input = random.choice(&corpus).map_or_else(Vec::new, |sound| mangle(random, sound));
        let bound = 2 << random.u8(..4);
        input.extend(std::iter::repeat_with(|| random.u8(..bound)).take(FIRST_INPUT_BYTES));
        if let Ok((record, _)) = codec::decode_prefix::<T>(&input) {
            let stored = codec::encode(&record).to_vec();
            assert_eq!(codec::encode(&codec::decode::<T>(&stored).unwrap()), stored);
            corpus.push(stored);
        }
    }
    assert!(corpus.len() > INPUTS / 20, "only {} inputs decoded as {}", corpus.len(), type_name::<T>());
}

#[test]
fn no_bytes_make_a_records_decoder_panic() {
    fuzz::<Attr>();
    fuzz::<Xattrs>();
    fuzz::<Entry>();
    fuzz::<Extent>();
    fuzz::<(Ino, Range<u64>)>();
    fuzz::<Vec<(LeaseId, Lock)>>();
    fuzz::<Enrolment>();
    fuzz::<(ChangeId, Receipt)>();
    fuzz::<Intent>();
    fuzz::<Decision>();
    fuzz::<Usage>();
    fuzz::<Piece>();
    fuzz::<(Segment, SegmentId)>();
}
