//! Damaging encoded bytes, for fuzzing.
//!
//! Random bytes rarely get past a decoder's first field. These are small changes to sound input,
//! made with an eye to variable-length integers, so that many still decode and reach what lies behind.

use std::net::SocketAddr;
use std::rc::Rc;

use larkfs_base::codec;
use larkfs_host::Message;

use crate::World;

pub(crate) type Tamperer = Rc<dyn Fn(SocketAddr, usize, &mut Message)>;

const EXTREMES: [u64; 10] = [0, 1, 16, 255, 0xffff, 1 << 31, 0xffff_ffff, 1 << 62, u64::MAX - 1, u64::MAX];

pub fn mangle(random: &mut fastrand::Rng, sound: &[u8]) -> Vec<u8> {
    let mut bytes = sound.to_vec();
    for _ in 0..[1, 1, 1, 2, 5][random.usize(..5)] {
        // Structure is at the front of long inputs.
        let reach = if random.bool() { bytes.len() } else { bytes.len().min(64) };
        let at = random.usize(..=reach);
        let rest = bytes.split_off(at);
        let number_len = rest.iter().position(|byte| byte & 0x80 == 0).map_or(rest.len(), |last| last + 1);
        let (new, replaced) = match (random.u8(..12), rest.first()) {
            (0, _) => (Vec::new(), rest.len()),
            (1, _) => (Vec::new(), random.usize(..=rest.len().min(8))),
            (2, _) => (rest[..random.usize(..=rest.len().min(32))].to_vec(), 0),
            (3, _) | (_, None) => (vec![random.u8(..)], 0),
            (4 | 5, Some(byte)) => (vec![byte ^ 1 << random.u8(..8)], 1),
            (6 | 7, Some(byte)) => (vec![byte.wrapping_add_signed(random.i8(-2..=2))], 1),
            _ => (codec::encode(&EXTREMES[random.usize(..EXTREMES.len())]), number_len),
        };
        bytes.extend(new.iter().chain(&rest[replaced..]));
    }
    bytes
}

impl World {
    /// Lets `tamper` change every message and datagram as it arrives, as no real network can. It is
    /// told the address of the sender and the index of the receiver.
    pub fn set_tamperer(&self, tamper: impl Fn(SocketAddr, usize, &mut Message) + 'static) {
        self.0.network.borrow_mut().tamperer = Some(Rc::new(tamper));
    }
}
