//! One component of a path.

use std::fmt;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use smallvec::SmallVec;

use crate::Refusal;

/// One to 255 bytes, with no slash or NUL, and neither `.` nor `..`. Most fit in place.
#[derive(PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Name(SmallVec<[u8; 24]>);

impl Name {
    /// Under this, each directory shows its history.
    pub const HISTORY: &[u8] = b".snapshot";

    pub const BYTES_MAX: usize = 255;

    pub fn new(bytes: &[u8]) -> Result<Name, Refusal> {
        match bytes {
            long if long.len() > Self::BYTES_MAX => Err(Refusal::NameTooLong),
            b"" | b"." | b".." => Err(Refusal::Invalid),
            odd if odd.contains(&b'/') || odd.contains(&0) => Err(Refusal::Invalid),
            _ => Ok(Name(SmallVec::from_slice(bytes))),
        }
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }
}

/// The derived one would copy a byte at a time.
impl Clone for Name {
    fn clone(&self) -> Name {
        Name(SmallVec::from_slice(&self.0))
    }
}

impl Serialize for Name {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&self.0)
    }
}

impl<'a> Deserialize<'a> for Name {
    fn deserialize<D: Deserializer<'a>>(deserializer: D) -> Result<Name, D::Error> {
        Name::new(&larkfs_base::Bytes::deserialize(deserializer)?).map_err(de::Error::custom)
    }
}

impl fmt::Debug for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "\"{}\"", self.0.escape_ascii())
    }
}
