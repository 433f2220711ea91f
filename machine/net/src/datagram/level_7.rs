//! The datagrams of level 7, which the cluster key alone opens.
//!
//! ```text
//! datagram   salt:[u8; 16]  counter:u64  sealed(dialect, sender, kind, payload)  tag
//! ```
//! Each run of a process draws a salt, and seals with a key made from it and the cluster key. Tickets are given to a salt.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use larkfs_base::{Level, codec};
use serde::{Deserialize, Serialize};

use super::peers::{Opened, Said, Taken, Ticket, remember};
use crate::aead::{SealingKey, counted_nonce};
use crate::dialect::Dialect;
use crate::keys::{self, Key};
use crate::{Boot, Keys};

type Salt = [u8; 16];

#[derive(Serialize, Deserialize)]
struct Header {
    dialect: Dialect,
    from: SocketAddr,
    kind: Kind,
}

#[derive(Serialize, Deserialize)]
enum Kind {
    /// The payload follows.
    Message {
        ticket: Ticket,
        boot: Boot,
    },
    Offer {
        ticket: Ticket,
        refused: (Salt, u64),
    },
}

pub(super) struct Sessions {
    address: SocketAddr,
    boot: Boot,
    keys: Keys,
    salt: Salt,
    key: SealingKey,
    counter: u64,
    /// Each answer then has a key of its own, so that no nonce can be used twice.
    is_retired: bool,
    receivers: BTreeMap<SocketAddr, (Ticket, Said)>,
    senders: BTreeMap<Salt, Sender>,
}

struct Sender {
    key: SealingKey,
    ticket: Ticket,
    taken: Taken,
}

fn derive(key: &Key, salt: &Salt) -> SealingKey {
    SealingKey::derive(key, salt, &[b"larkfs datagram"])
}

impl Sessions {
    pub(super) fn new(address: SocketAddr, boot: Boot, keys: &Keys) -> Sessions {
        let (salt, receivers, senders) = (keys::random(), BTreeMap::new(), BTreeMap::new());
        let key = derive(keys.spoken(), &salt);
        Sessions {
            address,
            boot,
            keys: keys.clone(),
            salt,
            key,
            counter: 0,
            is_retired: false,
            receivers,
            senders,
        }
    }

    /// Every sender must prove its key anew.
    pub(super) fn set_keys(&mut self, keys: &Keys) {
        *self = Sessions { is_retired: self.is_retired, ..Sessions::new(self.address, self.boot, keys) };
    }

    /// From now on it only answers, and repeats nothing that it has said.
    pub(super) fn retire(&mut self) {
        self.is_retired = true;
        self.receivers.clear();
    }

    pub(super) fn is_retired(&self) -> bool {
        self.is_retired
    }

    fn seal(&mut self, kind: Kind, payload: &[u8]) -> Vec<u8> {
        self.counter += 1;
        let mut datagram = [&self.salt[..], &self.counter.to_le_bytes()].concat();
        let start = datagram.len();
        codec::append(&mut datagram, &Header { dialect: Dialect::only(Level(7)), from: self.address, kind });
        datagram.extend_from_slice(payload);
        self.key.seal(counted_nonce(self.counter), &[], &mut datagram, start);
        datagram
    }

    pub(super) fn seal_message(&mut self, to: SocketAddr, payload: Vec<u8>) -> Vec<u8> {
        let ticket = remember(&mut self.receivers, to, Default::default).0;
        let datagram = self.seal(Kind::Message { ticket, boot: self.boot }, &payload);
        remember(&mut self.receivers, to, Default::default).1.note(self.counter, payload);
        datagram
    }

    pub(super) fn open(&mut self, datagram: &[u8]) -> Option<Opened> {
        let (salt, rest) = datagram.split_first_chunk()?;
        let (counter, sealed) = rest.split_first_chunk()?;
        let counter = u64::from_le_bytes(*counter);
        let plain = self.unseal(salt, counter, sealed)?;
        let (Header { dialect, from, kind }, payload) = codec::decode_prefix(&plain).ok()?;
        dialect.check(Level::OLDEST_SPOKEN).ok()?;
        let sender = self.senders.get_mut(salt)?;
        match kind {
            Kind::Message { ticket, boot } if ticket == sender.ticket => {
                sender.taken.take(counter, from, boot, payload.to_vec())
            }
            Kind::Message { .. } => {
                let offer = Kind::Offer { ticket: sender.ticket, refused: (*salt, counter) };
                if self.is_retired {
                    self.salt = keys::random();
                    self.key = derive(self.keys.spoken(), &self.salt);
                }
                Some(Opened::Reply { to: from, datagrams: vec![self.seal(offer, &[])] })
            }
            Kind::Offer { ticket, refused: (salt, refused) } => {
                let (held, said) = self.receivers.get_mut(&from).filter(|_| salt == self.salt)?;
                let unheard = said.hear_refusal(refused, self.counter)?;
                *held = ticket;
                let datagrams = unheard.into_iter().map(|payload| self.seal_message(from, payload)).collect();
                Some(Opened::Reply { to: from, datagrams })
            }
        }
    }

    /// Remembers a new salt only if the datagram proves a key.
    fn unseal(&mut self, salt: &Salt, counter: u64, sealed: &[u8]) -> Option<Vec<u8>> {
        let attempt = |key: &SealingKey| key.open_copy(counted_nonce(counter), sealed);
        if let Some(sender) = self.senders.get(salt) {
            return attempt(&sender.key);
        }
        let mut candidates = self.keys.accepted().iter().map(|key| derive(key, salt));
        let (plain, key) = candidates.find_map(|key| Some((attempt(&key)?, key)))?;
        remember(&mut self.senders, *salt, || Sender {
            key,
            ticket: keys::random(),
            taken: Taken::default(),
        });
        Some(plain)
    }

    #[cfg(test)]
    pub(super) fn senders(&self) -> usize {
        self.senders.len()
    }
}
