//! File contents made from a seed: incompressible, and checked at any offset with no stored copy.

/// Eight bytes cost one multiplication, so checking is far faster than any mount.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize)]
pub struct Content {
    seed: u64,
    pub size: u64,
}

impl Content {
    /// Bytes that no earlier run has written.
    pub fn fresh(size: u64) -> Content {
        Content { seed: fastrand::u64(..), size }
    }

    /// The content that begins with these bytes. A reader can so check a file without knowing which version it got.
    pub fn beginning_with(first: [u8; 8], size: u64) -> Content {
        Content { seed: u64::from_le_bytes(first), size }
    }

    /// The first word is the seed itself.
    fn word(self, index: u64) -> [u8; 8] {
        let mix = |state: u64| {
            let product = u128::from(state) * u128::from(state ^ 0xd6e8_feb8_6659_fd93);
            (product >> 64) as u64 ^ product as u64
        };
        let state = self.seed.wrapping_add(index.wrapping_mul(0x9e37_79b9_7f4a_7c15));
        (mix(state) ^ mix(self.seed) ^ self.seed).to_le_bytes()
    }

    fn byte(self, offset: u64) -> u8 {
        self.word(offset / 8)[(offset % 8) as usize]
    }

    /// Makes `buffer` the whole content.
    pub fn fill(self, buffer: &mut Vec<u8>) {
        buffer.resize(self.size.next_multiple_of(8) as usize, 0);
        for (word, index) in buffer.as_chunks_mut().0.iter_mut().zip(0..) {
            *word = self.word(index);
        }
        buffer.truncate(self.size as usize);
    }

    /// The first place where `bytes`, read at `offset`, are wrong or go past the end.
    pub fn first_difference(self, offset: u64, bytes: &[u8]) -> Option<u64> {
        let slowly = |from: u64, bytes: &[u8]| {
            bytes.iter().zip(from..).find(|&(&byte, at)| byte != self.byte(at)).map(|(_, at)| at)
        };
        let (head, body) = bytes.split_at(bytes.len().min((offset.wrapping_neg() % 8) as usize));
        let start = offset + head.len() as u64;
        let words = body.as_chunks().0.iter().zip(start / 8..);
        let good = 8 * words.take_while(|&(word, index)| *word == self.word(index)).count();
        let overrun = offset + bytes.len() as u64 > self.size;
        slowly(offset, head)
            .or_else(|| slowly(start + good as u64, &body[good..]))
            .or(overrun.then_some(self.size))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_flipped_bit_is_found_from_any_offset() {
        let (content, mut bytes) = (Content { seed: 1, size: 45 }, Vec::new());
        content.fill(&mut bytes);
        for from in 0..bytes.len() {
            assert_eq!(content.first_difference(from as u64, &bytes[from..]), None);
            for at in from..bytes.len() {
                bytes[at] ^= 4;
                assert_eq!(content.first_difference(from as u64, &bytes[from..]), Some(at as u64));
                bytes[at] ^= 4;
            }
        }
        assert!(content.first_difference(8, &bytes[..16]).is_some());
        assert!(Content { seed: 2, ..content }.first_difference(0, &bytes).is_some());
        assert_eq!(Content { size: 40, ..content }.first_difference(0, &bytes), Some(40));
    }
}
