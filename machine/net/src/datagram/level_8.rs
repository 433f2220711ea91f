//! Datagrams that stay secret if the cluster key leaks later.
//!
//! ```text
//! datagram   salt:[u8; 16]  sealed(letter, sealed(payload))
//! ```
//! Each datagram draws a salt. The outer key is made from that and the cluster key, and proves who wrote the letter. The inner
//! one is agreed by X25519: an offer has the receiver's share, and its acceptance the sender's. Until then the sender sends
//! its letters with no payload. See journal/recorded-traffic.md.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use larkfs_base::{Level, codec};
use serde::{Deserialize, Serialize};

use super::peers::{Opened, Said, Taken, Ticket, remember};
use crate::aead::{NonceBytes, SealingKey};
use crate::key_exchange::{Secret, Share};
use crate::keys::{self, Key};
use crate::{Boot, Keys};

type Salt = [u8; 16];

#[derive(Serialize, Deserialize)]
struct Letter {
    from: SocketAddr,
    boot: Boot,
    counter: u64,
    ticket: Ticket,
    purpose: Purpose,
}

#[derive(Serialize, Deserialize)]
enum Purpose {
    /// The payload follows.
    Message,
    Offer {
        share: Share,
        refused: (Boot, u64),
    },
    Acceptance {
        share: Share,
    },
}

pub(super) struct Sessions {
    address: SocketAddr,
    boot: Boot,
    keys: Keys,
    counter: u64,
    receivers: BTreeMap<SocketAddr, (Option<Accepted>, Said)>,
    senders: BTreeMap<Boot, (Offered, Taken)>,
}

/// A receiver's offer, as its sender has it.
struct Accepted {
    ticket: Ticket,
    own_share: Share,
    key: SealingKey,
}

/// An offer, as the receiver that made it has it.
struct Offered {
    ticket: Ticket,
    own_share: Share,
    /// Until an acceptance uses it up.
    secret: Option<Secret>,
    /// The sender's share, and the key.
    agreed: Option<(Share, SealingKey)>,
}

impl Accepted {
    fn new(ticket: Ticket, offered: Share) -> Option<Accepted> {
        let (secret, own_share) = Secret::generate();
        Some(Accepted { ticket, own_share, key: inner_key(secret, &offered, [offered, own_share])? })
    }
}

impl Offered {
    fn new() -> Offered {
        let (secret, own_share) = Secret::generate();
        Offered { ticket: keys::random(), own_share, secret: Some(secret), agreed: None }
    }

    fn hear_acceptance(&mut self, share: Share) {
        if let Some(secret) = self.secret.take() {
            self.agreed = inner_key(secret, &share, [self.own_share, share]).map(|key| (share, key));
        }
        // The sender had forgotten us, and has accepted again. A secret agrees only once, so it needs another offer.
        if self.agreed.as_ref().is_none_or(|(agreed, _)| *agreed != share) {
            *self = Offered::new();
        }
    }
}

fn inner_key(secret: Secret, theirs: &Share, shares: [Share; 2]) -> Option<SealingKey> {
    secret.agree(theirs, |shared| SealingKey::derive(shared, shares.as_flattened(), &[b"larkfs payload"]))
}

/// Builds that mean different things by this level cannot open each other's datagrams.
fn outer_key(key: &Key, salt: &Salt) -> SealingKey {
    SealingKey::derive(key, salt, &[b"larkfs letter", &Level(8).fingerprints().wire.to_le_bytes()])
}

fn nonce(salt: &Salt) -> NonceBytes {
    *salt.first_chunk().expect("a salt is the longer")
}

impl Sessions {
    pub(super) fn new(address: SocketAddr, boot: Boot, keys: &Keys) -> Sessions {
        let (receivers, senders) = (BTreeMap::new(), BTreeMap::new());
        Sessions { address, boot, keys: keys.clone(), counter: 0, receivers, senders }
    }

    pub(super) fn set_keys(&mut self, keys: &Keys) {
        self.keys = keys.clone();
    }

    /// Returns the salt and the letter, to which a payload may be added.
    fn begin(&mut self, ticket: Ticket, purpose: Purpose) -> (Salt, Vec<u8>) {
        self.counter += 1;
        let salt: Salt = keys::random();
        let mut datagram = salt.to_vec();
        let letter = Letter { from: self.address, boot: self.boot, counter: self.counter, ticket, purpose };
        codec::append(&mut datagram, &letter);
        (salt, datagram)
    }

    fn finish(&self, salt: Salt, mut datagram: Vec<u8>) -> Vec<u8> {
        outer_key(self.keys.spoken(), &salt).seal(nonce(&salt), &[], &mut datagram, salt.len());
        datagram
    }

    fn seal_letter(&mut self, ticket: Ticket, purpose: Purpose) -> Vec<u8> {
        let (salt, datagram) = self.begin(ticket, purpose);
        self.finish(salt, datagram)
    }

    pub(super) fn seal_message(&mut self, to: SocketAddr, payload: Vec<u8>) -> Vec<u8> {
        let ticket = self.receivers.get(&to).and_then(|(accepted, _)| Some(accepted.as_ref()?.ticket));
        let (salt, mut datagram) = self.begin(ticket.unwrap_or_default(), Purpose::Message);
        let (accepted, said) = remember(&mut self.receivers, to, Default::default);
        if let Some(Accepted { key, .. }) = accepted {
            let start = datagram.len();
            datagram.extend_from_slice(&payload);
            key.seal(nonce(&salt), &[], &mut datagram, start);
        }
        said.note(self.counter, payload);
        self.finish(salt, datagram)
    }

    pub(super) fn open(&mut self, datagram: &[u8]) -> Option<Opened> {
        let (salt, sealed) = datagram.split_first_chunk()?;
        let mut keys = self.keys.accepted().iter();
        let plain = keys.find_map(|key| outer_key(key, salt).open_copy(nonce(salt), sealed))?;
        let (Letter { from, boot, counter, ticket, purpose }, sealed) = codec::decode_prefix(&plain).ok()?;
        let datagrams = match purpose {
            Purpose::Message => {
                let (offered, taken) =
                    remember(&mut self.senders, boot, || (Offered::new(), Taken::default()));
                let agreed = offered.agreed.as_ref().filter(|_| offered.ticket == ticket);
                if let Some(payload) = agreed.and_then(|(_, key)| key.open_copy(nonce(salt), sealed)) {
                    return taken.take(counter, from, boot, payload);
                }
                let (ticket, share) = (offered.ticket, offered.own_share);
                vec![self.seal_letter(ticket, Purpose::Offer { share, refused: (boot, counter) })]
            }
            Purpose::Offer { share, refused: (boot, refused) } if boot == self.boot => {
                self.accept(from, ticket, share, refused)?
            }
            Purpose::Offer { .. } => return None,
            Purpose::Acceptance { share } => {
                let (offered, _) = self.senders.get_mut(&boot).filter(|(it, _)| it.ticket == ticket)?;
                offered.hear_acceptance(share);
                return None;
            }
        };
        Some(Opened::Reply { to: from, datagrams })
    }

    /// Returns the acceptance, and what the receiver has refused.
    fn accept(
        &mut self,
        receiver: SocketAddr,
        ticket: Ticket,
        share: Share,
        refused: u64,
    ) -> Option<Vec<Vec<u8>>> {
        let (accepted, said) = self.receivers.get_mut(&receiver)?;
        let unheard = said.hear_refusal(refused, self.counter)?;
        // An offer comes again if its acceptance was lost or overtaken.
        *accepted = accepted.take().filter(|it| it.ticket == ticket).or_else(|| Accepted::new(ticket, share));
        let share = accepted.as_ref()?.own_share;
        let mut datagrams = vec![self.seal_letter(ticket, Purpose::Acceptance { share })];
        datagrams.extend(unheard.into_iter().map(|payload| self.seal_message(receiver, payload)));
        Some(datagrams)
    }

    #[cfg(test)]
    pub(super) fn senders(&self) -> usize {
        self.senders.len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn pair() -> [Sessions; 2] {
        let keys = Keys::generate().parse().unwrap();
        [1, 2].map(|port| Sessions::new(([127, 0, 0, 1], port).into(), Boot(keys::random()), &keys))
    }

    /// Carries datagrams to and fro, but for those that `is_lost`. Returns all that were sent, and the payloads taken.
    fn converse(
        pair: &mut [Sessions; 2],
        payload: &[u8],
        mut is_lost: impl FnMut() -> bool,
    ) -> (Vec<Vec<u8>>, Vec<Vec<u8>>) {
        let first = pair[0].seal_message(pair[1].address, payload.to_vec());
        let (mut sent, mut taken, mut next) = (vec![(1, first)], Vec::new(), 0);
        while let Some((to, datagram)) = sent.get(next).cloned() {
            next += 1;
            assert!(next < 100, "they never stop");
            match (!is_lost()).then(|| pair[to].open(&datagram)).flatten() {
                Some(Opened::Message { payload, .. }) => taken.push(payload),
                Some(Opened::Reply { datagrams, .. }) => {
                    sent.extend(datagrams.into_iter().map(|it| (1 - to, it)))
                }
                None => {}
            }
        }
        (sent.into_iter().map(|(_, datagram)| datagram).collect(), taken)
    }

    #[test]
    fn the_cluster_key_alone_opens_no_payload() {
        let (mut pair, name) = (pair(), b"the name of a secret project");
        let key = *pair[0].keys.spoken();
        for is_restarted in [false, false, true] {
            if is_restarted {
                pair[1].senders.clear();
            }
            let (recorded, taken) = converse(&mut pair, name, || false);
            assert_eq!(taken, [name]);
            for datagram in recorded {
                let (salt, sealed) = datagram.split_first_chunk().unwrap();
                let plain = outer_key(&key, salt).open_copy(nonce(salt), sealed).unwrap();
                assert!(!plain.windows(name.len()).any(|it| it == name));
            }
        }
    }

    #[test]
    fn whatever_is_lost_or_forgotten_the_next_message_gets_through() {
        let (mut pair, mut random) = (pair(), fastrand::Rng::with_seed(1));
        for _ in 0..500 {
            for _ in 0..3 {
                match random.u8(..4) {
                    0 => pair[0].receivers.clear(),
                    1 => pair[1].senders.clear(),
                    _ => {}
                }
                converse(&mut pair, b"may be lost", || random.u8(..3) == 0);
            }
            assert_eq!(converse(&mut pair, b"hello", || false).1, [b"hello"]);
        }
    }

    #[test]
    fn a_recorded_exchange_upsets_no_later_one() {
        let mut pair = pair();
        let (mut recorded, _) = converse(&mut pair, b"first", || false);
        pair[0].receivers.clear();
        recorded.extend(converse(&mut pair, b"second", || false).0);
        for datagram in &recorded {
            if let Some(Opened::Reply { datagrams, .. }) = pair[1].open(datagram) {
                assert!(datagrams.iter().all(|it| pair[0].open(it).is_none()));
            }
            pair[0].open(datagram);
        }
        assert_eq!(converse(&mut pair, b"third", || false).0.len(), 1);
    }

    #[test]
    fn a_process_that_is_put_back_to_an_earlier_counter_uses_no_nonce_again() {
        let mut pair = pair();
        converse(&mut pair, b"hello", || false);
        let [sender, receiver] = &mut pair;
        let [one, other] = [sender.counter; 2].map(|counter| {
            sender.counter = counter;
            sender.seal_message(receiver.address, vec![0; 32])
        });
        assert!(one.chunks_exact(12).zip(other.chunks_exact(12)).all(|(one, other)| one != other));
    }

    /// `larkfs-host` counts on that for a path that drops large packets.
    #[test]
    fn a_small_payload_fits_in_a_packet_of_576_bytes() {
        let (mut pair, ip_and_udp_bytes) = (pair(), 28);
        (pair[0].counter, pair[0].address) = (1 << 40, ([10, 0, 0, 1], u16::MAX).into());
        let (sent, _) = converse(&mut pair, &[0; 460], || false);
        assert!(
            sent.iter().any(|it| it.len() > 460) && sent.iter().all(|it| it.len() + ip_and_udp_bytes <= 576)
        );
    }
}
