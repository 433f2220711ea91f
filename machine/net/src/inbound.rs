//! One connection from a peer: opening its records, and putting messages together from their frames.

use std::io::{self, ErrorKind, Read};

use larkfs_base::Bytes;
use larkfs_base::codec::{self, Malformed};
use larkfs_host::{Class, Message};
use mio::net::TcpStream;

use crate::is_long_chunk;
use crate::keys::Key;
use crate::record::{self, Cipher, Frame, Hello};

pub(crate) struct Inbound {
    pub stream: TcpStream,
    pub hello: Hello,
    pub key: Key,
    cipher: Cipher,
    /// The start of a record. It has no memory between records.
    partial: Vec<u8>,
    assembler: Assembler,
}

pub(crate) enum Progress {
    /// The socket may have more.
    Filled,
    Drained,
}

pub(crate) enum End {
    Goodbye,
    Broken,
    Malformed(Malformed),
}

impl From<Malformed> for End {
    fn from(error: Malformed) -> End {
        End::Malformed(error)
    }
}

impl Inbound {
    pub(crate) fn new(stream: TcpStream, cipher: Cipher, key: Key, hello: Hello) -> Inbound {
        Inbound { stream, hello, key, cipher, partial: Vec::new(), assembler: Assembler::default() }
    }

    /// Reads once, by way of `scratch`, which all connections share so that it stays in the CPU's cache.
    pub(crate) fn read(
        &mut self,
        scratch: &mut [u8],
        deliver: &mut impl FnMut(Message),
    ) -> Result<Progress, End> {
        let kept = self.partial.len();
        let end = match self.stream.read(&mut scratch[kept..]).map_err(|error: io::Error| error.kind()) {
            Err(ErrorKind::WouldBlock) => return Ok(Progress::Drained),
            Err(ErrorKind::Interrupted) => return Ok(Progress::Filled),
            Ok(0) | Err(_) => return Err(End::Broken),
            Ok(count) => kept + count,
        };
        scratch[..kept].copy_from_slice(&self.partial);
        let mut start = 0;
        while let Some(size) = record::measure(&scratch[start..end])?.filter(|size| start + size <= end) {
            self.assembler.take(self.cipher.open(&mut scratch[start..start + size])?, deliver)?;
            start += size;
        }
        self.partial = scratch[start..end].to_vec();
        Ok(if end == scratch.len() { Progress::Filled } else { Progress::Drained })
    }

    pub(crate) fn awaits_only_long_chunks(&self) -> bool {
        Class::ALL.into_iter().all(|class| {
            self.assembler.0[class as usize].as_ref().is_none_or(|it| is_long_chunk(class, it.body_bytes))
        })
    }

    /// No message that has begun can be whole before this much more has come.
    pub(crate) fn missing_bytes(&self) -> usize {
        let of_record = record::measure(&self.partial).ok().flatten();
        let of_message = self.assembler.0.iter().flatten().map(|assembly| assembly.missing_bytes()).min();
        of_record.max(of_message).unwrap_or(0).saturating_sub(self.partial.len())
    }
}

#[derive(Default)]
struct Assembler([Option<Box<Assembly>>; Class::ALL.len()]);

struct Assembly {
    head_bytes: usize,
    body_bytes: usize,
    head: Vec<u8>,
    /// One buffer of its own, since the cache keeps it.
    body: Vec<u8>,
}

impl Assembler {
    fn take(&mut self, mut frames: &[u8], deliver: &mut impl FnMut(Message)) -> Result<(), End> {
        const OUT_OF_PLACE: Malformed = Malformed("frame: it is out of place");
        while !frames.is_empty() {
            let frame;
            (frame, frames) = codec::decode_prefix(frames)?;
            match frame {
                Frame::Begin { class, head_bytes, body_bytes } => {
                    let assembly = Assembly::new(head_bytes as usize, body_bytes as usize)?;
                    if self.0[class as usize].replace(assembly).is_some() {
                        return Err(OUT_OF_PLACE.into());
                    }
                }
                Frame::Bytes { class, len } => {
                    let (slot, bytes) = (&mut self.0[class as usize], frames.split_off(..len as usize));
                    slot.as_mut().ok_or(OUT_OF_PLACE)?.extend(bytes.ok_or(OUT_OF_PLACE)?)?;
                    if let Some(whole) = slot.take_if(|assembly| assembly.missing_bytes() == 0) {
                        deliver(Message { head: whole.head.into(), body: Bytes::from(whole.body).into() });
                    }
                }
                Frame::Abandon { class } => self.0[class as usize] = None,
                Frame::Goodbye => return Err(End::Goodbye),
                Frame::Hello(_) => return Err(OUT_OF_PLACE.into()),
            }
        }
        Ok(())
    }
}

impl Assembly {
    fn new(head_bytes: usize, body_bytes: usize) -> Result<Box<Assembly>, Malformed> {
        if head_bytes > Message::HEAD_BYTES_MAX || body_bytes > Message::BODY_BYTES_MAX {
            return Err(Malformed("frame: its message is too long"));
        }
        let (head, body) = (Vec::with_capacity(head_bytes), Vec::with_capacity(body_bytes));
        Ok(Box::new(Assembly { head_bytes, body_bytes, head, body }))
    }

    fn missing_bytes(&self) -> usize {
        self.head_bytes + self.body_bytes - self.head.len() - self.body.len()
    }

    fn extend(&mut self, bytes: &[u8]) -> Result<(), Malformed> {
        if bytes.len() > self.missing_bytes() {
            return Err(Malformed("frame: it runs past the end of its message"));
        }
        let (head, body) = bytes.split_at(bytes.len().min(self.head_bytes - self.head.len()));
        self.head.extend_from_slice(head);
        self.body.extend_from_slice(body);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn mangled_frames_from_a_member_are_refused_without_a_panic() {
        let mut frames = Vec::new();
        Frame::Begin { class: Class::Save, head_bytes: 2, body_bytes: 3 }.write(&mut frames);
        Frame::Bytes { class: Class::Save, len: 5 }.write(&mut frames);
        frames.extend_from_slice(b"hebod");
        let (mut random, mut refused) = (fastrand::Rng::with_seed(1), 0);
        for _ in 0..200_000 {
            let mut mangled = frames.repeat(2);
            for _ in 0..random.usize(1..4) {
                mangled[random.usize(..2 * frames.len())] =
                    if random.bool() { random.u8(..8) } else { random.u8(..) };
            }
            mangled.truncate(random.usize(..4 * frames.len()));
            refused += usize::from(Assembler::default().take(&mangled, &mut drop).is_err());
        }
        assert!(refused > 100_000);
    }
}
