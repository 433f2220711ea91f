//! Proving the cluster key: Noise NNpsk0, in two messages of fixed size.
//!
//! ```text
//! opening   "larkfs" levels:[u8; 2]  noise
//! answer    "larkfs" levels:[u8; 2]  verdict:u8  noise(boot, fingerprint)
//! ```
//! A stranger's opening is compared and decrypted, never parsed, and fails before any elliptic-curve
//! work. A recorded opening can be replayed and is answered, so the dialler counts as a member only
//! from its first sealed record. A refusal is not authenticated, and so only ever informs a person.
//!
//! Noise covers neither end's levels, so the key of the records is bound to both. At level 7 it is not, and so a node refuses
//! that level once its cluster has left it.

use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::{Duration, Instant};

use larkfs_base::Level;
use snow::{Builder, HandshakeState};

use crate::Boot;
use crate::dialect::{Dialect, Levels, Mismatch};
use crate::key_exchange::Primitives;
use crate::keys::{Key, Keys};
use crate::record::Cipher;

const PATTERN: &str = "Noise_NNpsk0_25519_AESGCM_SHA256";
const MAGIC: &[u8; 6] = b"larkfs";
/// It must be the same at every level, or two levels would take each other's keys for wrong ones.
const PROLOGUE: &[u8] = b"larkfs\x06\x00";
const PREAMBLE_BYTES: usize = MAGIC.len() + size_of::<Levels>();
/// An ephemeral public key and a tag.
const NOISE_BYTES: usize = 32 + 16;
pub(crate) const OPENING_BYTES: usize = PREAMBLE_BYTES + NOISE_BYTES;
const INTRODUCTION_BYTES: usize = size_of::<Boot>() + size_of::<u32>();
pub(crate) const ANSWER_BYTES: usize = PREAMBLE_BYTES + 1 + NOISE_BYTES + INTRODUCTION_BYTES;
const WELCOME: u8 = 1;

#[derive(Debug, thiserror::Error)]
pub enum HandshakeError {
    #[error("it holds a different cluster key; copy the cluster's key file to both machines")]
    WrongKey,
    #[error("it speaks protocol version {0} and this node version {ours}; upgrade the older one", ours = Level::NEWEST)]
    WrongVersion(u8),
    #[error("it is another build than this node, and one of them is not a release; run the same on both")]
    OtherBuild,
    #[error("it is not a larkfs node")]
    NotLarkfs,
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl From<Mismatch> for HandshakeError {
    fn from(mismatch: Mismatch) -> HandshakeError {
        match mismatch {
            Mismatch::Level(theirs) => HandshakeError::WrongVersion(theirs.0),
            Mismatch::Build => HandshakeError::OtherBuild,
        }
    }
}

fn preamble(levels: Levels) -> [u8; PREAMBLE_BYTES] {
    let mut preamble = [0; PREAMBLE_BYTES];
    preamble[..MAGIC.len()].copy_from_slice(MAGIC);
    preamble[MAGIC.len()..].copy_from_slice(&levels.0);
    preamble
}

fn after_preamble(message: &[u8], floor: Level) -> Result<(Levels, &[u8]), HandshakeError> {
    let rest = message.strip_prefix(MAGIC).and_then(<[u8]>::split_first_chunk);
    let (&levels, rest) = rest.ok_or(HandshakeError::NotLarkfs)?;
    Levels::ours(floor).check(Levels(levels))?;
    Ok((Levels(levels), rest))
}

/// Why an answer has ended after `received`. Older versions have shorter ones.
pub(crate) fn cut_short(received: &[u8], error: io::Error) -> HandshakeError {
    match after_preamble(received, Level::OLDEST_SPOKEN) {
        Err(refusal @ HandshakeError::WrongVersion(_)) => refusal,
        _ => error.into(),
    }
}

fn noise(key: &Key, dialling: bool) -> HandshakeState {
    let build = || {
        let builder =
            Builder::with_resolver(PATTERN.parse()?, Box::new(Primitives)).prologue(PROLOGUE)?.psk(0, key)?;
        if dialling { builder.build_initiator() } else { builder.build_responder() }
    };
    build().expect("the pattern is one that this build supports")
}

fn cipher(noise: &mut HandshakeState, opening: Levels, answer: Levels) -> Cipher {
    let (key, _) = noise.dangerously_get_raw_split();
    match opening.newest().min(answer.newest()) >= Level(8) {
        true => Cipher::bound_to(&key, [opening.0, answer.0].as_flattened()),
        false => Cipher::counting(&key),
    }
}

/// A dialler that is waiting for its answer.
pub(crate) struct Opened {
    noise: Box<HandshakeState>,
    floor: Level,
}

impl Opened {
    pub(crate) fn new(key: &Key, floor: Level) -> (Opened, [u8; OPENING_BYTES]) {
        let (mut noise, mut opening) = (noise(key, true), [0; OPENING_BYTES]);
        opening[..PREAMBLE_BYTES].copy_from_slice(&preamble(Levels::ours(floor)));
        noise.write_message(&[], &mut opening[PREAMBLE_BYTES..]).expect("the opening has room");
        (Opened { noise: Box::new(noise), floor }, opening)
    }

    pub(crate) fn finish(&mut self, answer: &[u8; ANSWER_BYTES]) -> Result<(Cipher, Boot), HandshakeError> {
        let (levels, [WELCOME, sealed @ ..]) = after_preamble(answer, self.floor)? else {
            return Err(HandshakeError::WrongKey);
        };
        let mut introduction = [0; INTRODUCTION_BYTES];
        self.noise.read_message(sealed, &mut introduction).map_err(|_| HandshakeError::WrongKey)?;
        let [boot @ .., a, b, c, d] = introduction;
        Dialect { levels, fingerprint: u32::from_le_bytes([a, b, c, d]) }.check(self.floor)?;
        Ok((cipher(&mut self.noise, Levels::ours(self.floor), levels), Boot(boot)))
    }
}

/// What to send back, and the cipher and cluster key of the records that may follow.
pub(crate) fn answer(
    opening: &[u8; OPENING_BYTES],
    keys: &Keys,
    boot: Boot,
    floor: Level,
) -> ([u8; ANSWER_BYTES], Result<(Cipher, Key), HandshakeError>) {
    let mut answer = [0; ANSWER_BYTES];
    let opening = after_preamble(opening, floor);
    let shown = Dialect::towards(opening.as_ref().ok().map(|&(theirs, _)| theirs), floor);
    answer[..PREAMBLE_BYTES].copy_from_slice(&preamble(shown.levels));
    let introduction = [&boot.0[..], &shown.fingerprint.to_le_bytes()].concat();
    let outcome = opening.and_then(|(theirs, sealed)| {
        let mut attempts = keys.accepted().iter().filter_map(|key| {
            let mut noise = noise(key, false);
            noise.read_message(sealed, &mut []).ok()?;
            noise.write_message(&introduction, &mut answer[PREAMBLE_BYTES + 1..]).ok()?;
            answer[PREAMBLE_BYTES] = WELCOME;
            Some((cipher(&mut noise, theirs, shown.levels), *key))
        });
        attempts.next().ok_or(HandshakeError::WrongKey)
    });
    (answer, outcome)
}

/// Finds out, blocking, whether `peer` is a node that would talk to us.
pub fn greet(peer: SocketAddr, keys: &Keys, limit: Duration) -> Result<(), HandshakeError> {
    let mut stream = TcpStream::connect_timeout(&peer, limit)?;
    let deadline = Instant::now() + limit;
    let (mut opened, opening) = Opened::new(keys.spoken(), Level::OLDEST_SPOKEN);
    stream.write_all(&opening)?;
    let mut answer = [0; ANSWER_BYTES];
    // The limit is for the whole answer, or a stranger could hold the caller by sending it byte by byte.
    for at in 0..ANSWER_BYTES {
        let left = deadline.saturating_duration_since(Instant::now());
        stream.set_read_timeout(Some(left.max(Duration::from_micros(1))))?;
        stream.read_exact(&mut answer[at..=at]).map_err(|error| cut_short(&answer[..at], error))?;
    }
    opened.finish(&answer).map(drop)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stranger_that_answers_byte_by_byte_is_not_waited_for() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        let stranger = std::thread::spawn(move || {
            let mut stream = listener.accept().unwrap().0;
            let mut send = || {
                std::thread::sleep(Duration::from_millis(500));
                stream.write_all(b"l").is_ok()
            };
            (0..ANSWER_BYTES).take_while(|_| send()).count()
        });
        assert!(greet(address, &Keys::generate().parse().unwrap(), Duration::from_secs(1)).is_err());
        assert!(stranger.join().unwrap() < ANSWER_BYTES);
    }

    /// Whether a first record gets through, if the levels of the opening and of the answer are replaced on their way.
    fn connects(floors: [u8; 2], replaced: [Option<[u8; 2]>; 2]) -> bool {
        let keys: Keys = Keys::generate().parse().unwrap();
        let alter = |message: &mut [u8], levels: Option<[u8; 2]>| {
            levels.inspect(|levels| message[MAGIC.len()..PREAMBLE_BYTES].copy_from_slice(levels));
        };
        let (mut opened, mut opening) = Opened::new(keys.spoken(), Level(floors[0]));
        alter(&mut opening, replaced[0]);
        let (mut answer, answered) = answer(&opening, &keys, Boot([0; 8]), Level(floors[1]));
        alter(&mut answer, replaced[1]);
        let (Ok((mut sealer, _)), Ok((mut opener, _))) = (opened.finish(&answer), answered) else {
            return false;
        };
        let mut record = Vec::new();
        sealer.seal(&mut record, |out| out.push(1));
        opener.open(&mut record).is_ok()
    }

    #[test]
    fn no_connection_is_made_with_altered_levels_once_either_end_has_reached_level_8() {
        let alterations =
            [None, Some([7, 0]), Some([7, 1]), Some([8, 0]), Some([8, 2]), Some([9, 3]), Some([10, 2])];
        for floors in [[8, 8], [7, 8], [8, 7]] {
            for replaced in alterations.into_iter().flat_map(|one| alterations.map(|other| [one, other])) {
                assert_eq!(connects(floors, replaced), replaced == [None; 2], "{floors:?}, {replaced:?}");
            }
        }
        assert!(connects([7, 7], [None; 2]));
    }

    #[test]
    fn the_key_exchange_agrees_with_the_noise_librarys_own() {
        let keys: Keys = Keys::generate().parse().unwrap();
        let reference = Builder::new(PATTERN.parse().unwrap()).prologue(PROLOGUE).unwrap();
        let mut reference = reference.psk(0, keys.spoken()).unwrap().build_responder().unwrap();
        let (mut ours, mut message) = (noise(keys.spoken(), true), [0; NOISE_BYTES]);
        ours.write_message(&[], &mut message).unwrap();
        reference.read_message(&message, &mut []).unwrap();
        reference.write_message(&[], &mut message).unwrap();
        ours.read_message(&message, &mut []).unwrap();
        assert_eq!(ours.dangerously_get_raw_split(), reference.dangerously_get_raw_split());
    }
}
