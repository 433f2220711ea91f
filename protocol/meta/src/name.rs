//! One component of a path.

use std::fmt;

use larkfs_base::Bytes;
use serde::{Deserialize, Serialize};

use crate::Refusal;

/// One to 255 bytes, with no slash or NUL, and neither `.` nor `..`.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "Bytes")]
pub struct Name(Bytes);

impl Name {
    pub const BYTES_MAX: usize = 255;

    pub fn new(bytes: &[u8]) -> Result<Name, Refusal> {
        Bytes::copy_from_slice(bytes).try_into()
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }
}

impl TryFrom<Bytes> for Name {
    type Error = Refusal;

    fn try_from(bytes: Bytes) -> Result<Name, Refusal> {
        match &*bytes {
            long if long.len() > Self::BYTES_MAX => Err(Refusal::NameTooLong),
            b"" | b"." | b".." => Err(Refusal::Invalid),
            odd if odd.contains(&b'/') || odd.contains(&0) => Err(Refusal::Invalid),
            _ => Ok(Name(bytes)),
        }
    }
}

impl fmt::Debug for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "\"{}\"", self.0.escape_ascii())
    }
}
