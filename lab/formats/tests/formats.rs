//! See the crate's own comment for what to do when one of these fails.

use std::collections::BTreeMap;
use std::time::Duration;

use larkfs_base::{Bytes, Level, codec};
use larkfs_formats::{Source, workspace};
use serde::Serialize;

#[test]
fn no_layout_of_a_released_level_has_changed() {
    let source = Source::read(&workspace());
    for (level, record) in source.released() {
        let changed = source.changed(level, &record);
        assert!(
            changed.is_empty(),
            "level {level} stores or sends these, and the source no longer has them. \
             protocol/base/src/codec.rs says how to change a type.\n\n{}",
            changed.join("\n\n")
        );
    }
    assert!(source.released().any(|(level, _)| level == Level::UNMARKED.0));
    assert_eq!(source.newest_level(), Level::NEWEST.0);
}

#[test]
fn the_codec_encodes_each_kind_of_value_as_it_always_has() {
    #[derive(Serialize)]
    enum Variant {
        Unit,
        Tuple(u8, bool),
        Fields { range: std::ops::Range<u64> },
    }
    let address = |text: &str| text.parse::<std::net::SocketAddr>().unwrap();
    let golden: [(Vec<u8>, &[u8]); 9] = [
        (codec::encode(&(200u8, 300u16, 70_000u32, -3i64)), &[200, 172, 2, 240, 162, 4, 5]),
        (
            codec::encode(&(1u128 << 70, 1.5f32)),
            &[128, 128, 128, 128, 128, 128, 128, 128, 128, 128, 1, 0, 0, 192, 63],
        ),
        (
            codec::encode(&(None::<u8>, Some(7u8), Ok::<u8, u8>(8), Err::<u8, u8>(9), ())),
            &[0, 1, 7, 0, 8, 1, 9],
        ),
        (
            codec::encode(&("ab", Bytes::from_static(&[1, 2]), [3u8, 4], vec![5u16])),
            &[2, 97, 98, 2, 1, 2, 3, 4, 1, 5],
        ),
        (codec::encode(&BTreeMap::from([(2u8, 3u8), (0, 1)])), &[2, 0, 1, 2, 3]),
        (
            codec::encode(&[Variant::Unit, Variant::Tuple(4, true), Variant::Fields { range: 5..6 }]),
            &[0, 1, 4, 1, 2, 5, 6],
        ),
        (codec::encode(&Duration::new(1, 2)), &[1, 2]),
        (codec::encode(&address("10.0.0.1:300")), &[0, 10, 0, 0, 1, 172, 2]),
        (codec::encode(&address("[::1]:1")), &[1, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1, 1]),
    ];
    golden.iter().for_each(|(encoded, expected)| assert_eq!(encoded, expected));
}
