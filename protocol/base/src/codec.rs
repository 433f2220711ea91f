//! The one encoding of wire messages and disk records.
//!
//! Fields are positional, so a change to an encoded type is a change of format. Whatever frames
//! these bytes (a connection, a log file) carries the version.

use serde::{Deserialize, Serialize, Serializer};

/// Of everything that nodes say to one another. `lab/formats` fails if a message changes and this does not.
///
/// 3: larkfs 0.1. 4: quarantine, remembered loss, scans, and commits that are merged in steps.
/// 5: the cures for lost data, which CHANGELOG.md lists.
pub const WIRE_VERSION: u16 = 5;
/// Of a node's identity and its metadata. `lab/formats` fails if a record changes and this does not. The store of
/// fragments has a version of its own.
///
/// 1 and 2: larkfs 0.1. 3: remembered loss, and commits that are merged in steps.
/// 4: the cures for lost data, which CHANGELOG.md lists.
pub const DISK_VERSION: u32 = 4;

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("malformed {0}")]
pub struct Malformed(pub &'static str);

/// Most records and requests fit, and so are allocated once.
const USUAL_BYTES: usize = 120;

/// Bytes that are copied in one go. A plain slice gives the same encoding, a byte at a time.
pub struct Raw<'a>(pub &'a [u8]);

impl Serialize for Raw<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.0)
    }
}

pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(USUAL_BYTES);
    append(&mut bytes, value);
    bytes
}

pub fn append<T: Serialize + ?Sized>(bytes: &mut Vec<u8>, value: &T) {
    postcard::to_io(value, bytes).expect("our types are all of known length");
}

/// Decodes a value that fills `bytes` exactly.
pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, Malformed> {
    match decode_prefix(bytes)? {
        (value, []) => Ok(value),
        _ => Err(Malformed(std::any::type_name::<T>())),
    }
}

/// Decodes a value from the front of `bytes`, and returns what follows it too.
pub fn decode_prefix<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<(T, &'a [u8]), Malformed> {
    postcard::take_from_bytes(bytes).map_err(|_| Malformed(std::any::type_name::<T>()))
}
