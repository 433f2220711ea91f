//! Where the system call that a thread is in wants its bytes, according to `/proc`.

use std::fs::File;
use std::os::unix::fs::FileExt;

use libc::c_long;

use crate::caller;

const VECTORS_MAX: u64 = 1024;
/// The kernel's default limit on the requests of all AIO contexts together.
const SUBMISSIONS_MAX: u64 = 65536;
const WORD_BYTES: usize = size_of::<usize>();
const NARROW_WORD_BYTES: usize = 4;
/// Two values of `aio_lio_opcode`.
const AIO_READ: u16 = 0;
const AIO_READ_VECTORS: u16 = 7;

/// One read that a program has asked for.
pub(super) struct Read {
    pub descriptor: u32,
    pub offset: u64,
    /// Addresses and lengths.
    pub vectors: Vec<(u64, u64)>,
}

/// The reads of the call that `line`, from the thread's file `syscall`, describes. Only `io_submit` makes several.
pub(super) fn reads_of(thread: u32, line: &str) -> Option<Vec<Read>> {
    let mut words = line.split_whitespace();
    let (number, word_bytes) = as_native(words.next()?.parse().ok()?);
    let values = words.map(|word| u64::from_str_radix(word.strip_prefix("0x")?, 16).ok());
    let [first, second, third, fourth, fifth, ..] = values.collect::<Option<Vec<_>>>()?[..] else {
        return None;
    };
    let memory = Memory { thread, word_bytes };
    let (descriptor, address, count) = (first as u32, memory.word(second), memory.word(third));
    let offset = if word_bytes == size_of::<u64>() { fourth } else { memory.word(fourth) | fifth << 32 };
    let (is_vectored, has_offset) = match number {
        libc::SYS_read => (false, false),
        libc::SYS_pread64 => (false, true),
        libc::SYS_readv => (true, false),
        libc::SYS_preadv | libc::SYS_preadv2 => (true, offset != u64::MAX),
        libc::SYS_io_submit => return memory.submitted(memory.word(third), memory.word(second)),
        _ => return None,
    };
    let offset = if has_offset { offset } else { position(thread, descriptor)? };
    Some(vec![Read { descriptor, offset, vectors: memory.vectors(address, count, is_vectored)? }])
}

/// It moves only at the end of the call.
pub(super) fn position(thread: u32, descriptor: u32) -> Option<u64> {
    let info = caller::read(thread, &format!("fdinfo/{descriptor}"))?;
    info.lines().find_map(|line| line.strip_prefix("pos:"))?.trim().parse().ok()
}

/// Of one buffer, or of an array of `struct iovec`, of a program whose words are as long as the node's.
pub(super) fn vectors(thread: u32, address: u64, count: u64, is_vectored: bool) -> Option<Vec<(u64, u64)>> {
    Memory { thread, word_bytes: WORD_BYTES }.vectors(address, count, is_vectored)
}

/// With the size of the caller's words. A 32-bit program has other numbers, and the 64-bit calls that share them read nothing.
fn as_native(number: c_long) -> (c_long, usize) {
    let native = match number {
        _ if !cfg!(target_arch = "x86_64") => return (number, WORD_BYTES),
        3 => libc::SYS_read,
        145 => libc::SYS_readv,
        180 => libc::SYS_pread64,
        248 => libc::SYS_io_submit,
        333 | 378 => libc::SYS_preadv2,
        _ => return (number, WORD_BYTES),
    };
    (native, NARROW_WORD_BYTES)
}

struct Memory {
    thread: u32,
    word_bytes: usize,
}

impl Memory {
    fn word(&self, register: u64) -> u64 {
        if self.word_bytes == NARROW_WORD_BYTES { u64::from(register as u32) } else { register }
    }

    fn open(&self) -> Option<File> {
        File::open(format!("/proc/{}/mem", self.thread)).ok()
    }

    fn words(&self, address: u64, count: u64) -> Option<Vec<u64>> {
        let mut bytes = vec![0; count as usize * self.word_bytes];
        self.open()?.read_exact_at(&mut bytes, address).ok()?;
        Some(match self.word_bytes {
            NARROW_WORD_BYTES => {
                bytes.as_chunks().0.iter().map(|&word| u32::from_ne_bytes(word).into()).collect()
            }
            _ => bytes.as_chunks().0.iter().map(|&word| u64::from_ne_bytes(word)).collect(),
        })
    }

    /// Of one buffer, or of an array of `struct iovec`.
    fn vectors(&self, address: u64, count: u64, is_vectored: bool) -> Option<Vec<(u64, u64)>> {
        if !is_vectored {
            return Some(vec![(address, count)]);
        }
        let words = self.words(address, 2 * u64::from(count as u32).min(VECTORS_MAX))?;
        Some(words.as_chunks().0.iter().map(|&[address, len]| (address, len)).collect())
    }

    /// The reads in an array of pointers to `struct iocb`. Those of this mount are carried out inside `io_submit`.
    fn submitted(&self, address: u64, count: u64) -> Option<Vec<Read>> {
        let (memory, mut vectors_left) = (self.open()?, SUBMISSIONS_MAX + VECTORS_MAX);
        let read_at = |address| {
            let mut block = [0; 48];
            memory.read_exact_at(&mut block, address).ok()?;
            let &[_, _, [low, high, _, _, descriptor @ ..], address, count, offset] =
                block.as_chunks::<8>().0
            else {
                return None;
            };
            let operation = Some(u16::from_ne_bytes([low, high]))
                .filter(|it| [AIO_READ, AIO_READ_VECTORS].contains(it))?;
            let [address, count, offset] = [address, count, offset].map(u64::from_ne_bytes);
            let vectors = self.vectors(address, count, operation == AIO_READ_VECTORS)?;
            Some(Read { descriptor: u32::from_ne_bytes(descriptor), offset, vectors })
        };
        let fits = |read: &Read| {
            vectors_left.checked_sub(read.vectors.len() as u64).map(|left| vectors_left = left).is_some()
        };
        Some(
            self.words(address, count.min(SUBMISSIONS_MAX))?
                .into_iter()
                .filter_map(read_at)
                .take_while(fits)
                .collect(),
        )
    }
}
