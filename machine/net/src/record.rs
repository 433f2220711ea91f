//! What follows the handshake: records sealed with AES-256-GCM, each holding a few frames.
//!
//! ```text
//! record   length:u32  sealed(frame...)  tag
//! ```
//! Records are numbered by their nonce, so one that is forged, repeated, dropped or moved fails to
//! open. Each class has at most one message under way, and frames of different classes interleave.

use std::net::SocketAddr;

use larkfs_base::codec::{self, Malformed};
use larkfs_host::Class;
use ring::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use serde::{Deserialize, Serialize};

use crate::{Boot, Channel};

/// A record stops taking frames at about this size.
pub(crate) const RECORD_BYTES: usize = 64 * 1024 - 1024;
pub(crate) const RECORD_BYTES_MAX: usize = 64 * 1024;
pub(crate) const LENGTH_BYTES: usize = size_of::<u32>();

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Frame {
    /// Alone in the first record.
    Hello(Hello),
    Begin {
        class: Class,
        head_bytes: u32,
        body_bytes: u32,
    },
    /// Followed by that many bytes of the head, and then of the body.
    Bytes {
        class: Class,
        len: u32,
    },
    /// Nobody wants the rest of this class's message.
    Abandon {
        class: Class,
    },
    /// The connection is closed on purpose, and nothing was lost.
    Goodbye,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Hello {
    pub address: SocketAddr,
    pub boot: Boot,
    pub channel: Channel,
}

impl Frame {
    pub(crate) fn write(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(&codec::encode(self));
    }
}

pub(crate) fn aes_key(key: &[u8; 32]) -> LessSafeKey {
    LessSafeKey::new(UnboundKey::new(&AES_256_GCM, key).expect("the key has the right length"))
}

pub(crate) fn nonce(counter: u64) -> Nonce {
    let mut nonce = [0; 12];
    nonce[4..].copy_from_slice(&counter.to_be_bytes());
    Nonce::assume_unique_for_key(nonce)
}

/// One end of one connection.
pub(crate) struct Cipher {
    key: Box<LessSafeKey>,
    records: u64,
}

impl Cipher {
    pub(crate) fn new(key: &[u8; 32]) -> Cipher {
        Cipher { key: Box::new(aes_key(key)), records: 0 }
    }

    pub(crate) fn records(&self) -> u64 {
        self.records
    }

    fn next_nonce(&mut self) -> Nonce {
        self.records += 1;
        nonce(self.records)
    }

    /// Appends a record of the frames that `fill` appends.
    pub(crate) fn seal(&mut self, out: &mut Vec<u8>, fill: impl FnOnce(&mut Vec<u8>)) {
        let start = out.len() + LENGTH_BYTES;
        out.resize(start, 0);
        fill(out);
        let nonce = self.next_nonce();
        let tag = self.key.seal_in_place_separate_tag(nonce, Aad::empty(), &mut out[start..]);
        out.extend_from_slice(tag.expect("a record is short").as_ref());
        let length = (out.len() - start) as u32;
        out[start - LENGTH_BYTES..start].copy_from_slice(&length.to_le_bytes());
    }

    /// The frames of a whole record, as [`measure`] found it.
    pub(crate) fn open<'a>(&mut self, record: &'a mut [u8]) -> Result<&'a [u8], Malformed> {
        let nonce = self.next_nonce();
        let frames = self.key.open_in_place(nonce, Aad::empty(), &mut record[LENGTH_BYTES..]);
        frames.map(|frames| &*frames).map_err(|_| Malformed("record: it is damaged or forged"))
    }
}

/// The size of the record that `bytes` begin, if they go far enough to tell.
pub(crate) fn measure(bytes: &[u8]) -> Result<Option<usize>, Malformed> {
    let Some(length) = bytes.first_chunk() else { return Ok(None) };
    match u32::from_le_bytes(*length) as usize + LENGTH_BYTES {
        size @ ..=RECORD_BYTES_MAX => Ok(Some(size)),
        _ => Err(Malformed("record: it is too long")),
    }
}
