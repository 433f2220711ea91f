//! AES-256-GCM, with keys by HKDF, as `ring` has them.
//!
//! A virtual machine that is restored with its memory counts from the same number again, and one nonce that is used twice
//! lets an observer forge. So since level 8 every nonce is drawn from the kernel, which notices such a restore.

use ring::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use ring::hkdf;

pub(crate) type NonceBytes = [u8; NONCE_LEN];

pub(crate) struct SealingKey(Box<LessSafeKey>);

impl SealingKey {
    pub(crate) fn new(key: &[u8; 32]) -> SealingKey {
        let key = UnboundKey::new(&AES_256_GCM, key).expect("the key has the right length");
        SealingKey(Box::new(LessSafeKey::new(key)))
    }

    pub(crate) fn derive(secret: &[u8], salt: &[u8], purpose: &[&[u8]]) -> SealingKey {
        let secret = hkdf::Salt::new(hkdf::HKDF_SHA256, salt).extract(secret);
        let key = secret.expand(purpose, &AES_256_GCM).expect("a key is short");
        SealingKey(Box::new(LessSafeKey::new(key.into())))
    }

    /// Encrypts `out` from `start` on, and appends the tag.
    pub(crate) fn seal(&self, nonce: NonceBytes, context: &[u8], out: &mut Vec<u8>, start: usize) {
        let nonce = Nonce::assume_unique_for_key(nonce);
        let tag = self.0.seal_in_place_separate_tag(nonce, Aad::from(context), &mut out[start..]);
        out.extend_from_slice(tag.expect("what is sealed is short").as_ref());
    }

    pub(crate) fn open<'a>(
        &self,
        nonce: NonceBytes,
        context: &[u8],
        sealed: &'a mut [u8],
    ) -> Option<&'a mut [u8]> {
        self.0.open_in_place(Nonce::assume_unique_for_key(nonce), Aad::from(context), sealed).ok()
    }

    pub(crate) fn open_copy(&self, nonce: NonceBytes, sealed: &[u8]) -> Option<Vec<u8>> {
        let mut plain = sealed.to_vec();
        let len = self.open(nonce, &[], &mut plain)?.len();
        plain.truncate(len);
        Some(plain)
    }
}

/// The nonces of level 7.
pub(crate) fn counted_nonce(counter: u64) -> NonceBytes {
    let mut nonce = [0; NONCE_LEN];
    nonce[4..].copy_from_slice(&counter.to_be_bytes());
    nonce
}
