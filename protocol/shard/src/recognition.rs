//! Telling whether a record that an older release has left is one that this release reads.

use larkfs_base::codec::{self, Malformed};
use serde::de::DeserializeOwned;

use crate::keys::{self, Key};

type Check = fn(&[u8]) -> Result<(), Malformed>;

/// The tag of each kind of record that level 4 has, with a check of its values.
pub fn record_kinds() -> Vec<(u8, Check)> {
    fn kind<V: DeserializeOwned>(key: Key<V>) -> (u8, Check) {
        (key.bytes[0], |value| codec::decode::<V>(value).map(drop))
    }
    let (ino, node, segment) = Default::default();
    vec![
        kind(keys::next_ino()),
        kind(keys::inode(ino)),
        kind(keys::xattrs(ino)),
        kind(keys::entries(ino)),
        kind(keys::last_name(ino)),
        kind(keys::extent(ino, 0)),
        kind(keys::pending(ino, 0)),
        kind(keys::locks(ino)),
        kind(keys::writers(ino)),
        kind(keys::orphan(ino)),
        kind(keys::usage(segment)),
        kind(keys::piece(segment, 0)),
        kind(keys::origins(segment)),
        kind(keys::moved_from(segment)),
        kind(keys::dead(segment)),
        kind(keys::loss(segment)),
        kind(keys::loss_summary()),
        kind(keys::fence(node)),
        kind(keys::enrolment(node)),
        kind(keys::open_file(node, ino)),
        kind(keys::receipt(node, 0)),
        kind(keys::intent(Default::default())),
        kind(keys::decision(Default::default())),
    ]
}
