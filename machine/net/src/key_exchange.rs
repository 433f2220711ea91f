//! X25519 for the handshake and for datagrams, by `ring`, whose assembly is faster than the Noise library's own code.
//!
//! `ring` never shows a private key, and lets each be used once. That is all that a pattern without static keys needs.

use std::sync::Mutex;

use ring::agreement::{EphemeralPrivateKey, UnparsedPublicKey, X25519, agree_ephemeral};
use ring::rand::SystemRandom;
use snow::Error;
use snow::params::{CipherChoice, DHChoice, HashChoice};
use snow::resolvers::{CryptoResolver, DefaultResolver};
use snow::types::{Cipher, Dh, Hash, Random};

use crate::lock;

const KEY_BYTES: usize = 32;

/// A public key.
pub(crate) type Share = [u8; KEY_BYTES];

/// A private key, for one agreement.
pub(crate) struct Secret(EphemeralPrivateKey);

impl Secret {
    pub(crate) fn generate() -> (Secret, Share) {
        let private = EphemeralPrivateKey::generate(&X25519, &SystemRandom::new());
        let private = private.expect("the kernel gives random bytes");
        let public = private.compute_public_key().expect("any 32 bytes are a private key");
        (Secret(private), public.as_ref().try_into().expect("a public key has that length"))
    }

    /// `None` if `theirs` is no usable share.
    pub(crate) fn agree<T>(self, theirs: &[u8], derive: impl FnOnce(&[u8]) -> T) -> Option<T> {
        agree_ephemeral(self.0, &UnparsedPublicKey::new(&X25519, theirs), derive).ok()
    }
}

/// Gives the Noise library its usual primitives, except for the key exchange.
pub(crate) struct Primitives;

impl CryptoResolver for Primitives {
    fn resolve_dh(&self, choice: &DHChoice) -> Option<Box<dyn Dh>> {
        (*choice == DHChoice::Curve25519).then(|| Box::<EphemeralKey>::default() as _)
    }

    fn resolve_rng(&self) -> Option<Box<dyn Random>> {
        DefaultResolver.resolve_rng()
    }

    fn resolve_hash(&self, choice: &HashChoice) -> Option<Box<dyn Hash>> {
        DefaultResolver.resolve_hash(choice)
    }

    fn resolve_cipher(&self, choice: &CipherChoice) -> Option<Box<dyn Cipher>> {
        DefaultResolver.resolve_cipher(choice)
    }
}

/// One end's key pair for one handshake.
#[derive(Default)]
struct EphemeralKey {
    /// `None` until it has been generated, and again once it has been used.
    private: Mutex<Option<Secret>>,
    public: Share,
}

impl Dh for EphemeralKey {
    fn name(&self) -> &'static str {
        "25519"
    }

    fn pub_len(&self) -> usize {
        KEY_BYTES
    }

    fn priv_len(&self) -> usize {
        KEY_BYTES
    }

    fn generate(&mut self, _: &mut dyn Random) -> Result<(), Error> {
        let (private, public) = Secret::generate();
        (self.private, self.public) = (Mutex::new(Some(private)), public);
        Ok(())
    }

    fn pubkey(&self) -> &[u8] {
        &self.public
    }

    fn dh(&self, peers_key: &[u8], out: &mut [u8]) -> Result<(), Error> {
        let private = lock(&self.private).take().ok_or(Error::Dh)?;
        let peers_key = peers_key.get(..KEY_BYTES).ok_or(Error::Dh)?;
        private.agree(peers_key, |secret| out[..KEY_BYTES].copy_from_slice(secret)).ok_or(Error::Dh)
    }

    fn set(&mut self, _: &[u8]) {
        unreachable!("the handshake has no static keys")
    }

    fn privkey(&self) -> &[u8] {
        unreachable!("the handshake has no static keys")
    }
}
