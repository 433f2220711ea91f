//! What only a writer's memory says of its call.
//!
//! Linux carries each write of an `io_submit` out before it goes on to the next, so the control block of the present one is still its caller's.

use std::fs::File;
use std::os::unix::fs::FileExt;

use zerocopy::{FromBytes, IntoBytes};

use super::callers::{append_flag, read};

const WRITE_COMMANDS: [u16; 2] = [1, 8];
const BLOCKS_MAX: u64 = 4096;

/// The start of a `struct iocb`.
#[derive(FromBytes, IntoBytes)]
#[repr(C)]
struct ControlBlock {
    data: u64,
    key: u32,
    flags: i32,
    command: u16,
    priority: i16,
    descriptor: u32,
}

/// `None` if the thread is in another call. This may wait for its address space, and so for the node.
pub(super) fn append_flags(thread: u32) -> Option<Vec<Option<bool>>> {
    let call = read(thread, "syscall")?;
    let mut words = call.split_whitespace();
    (words.next()?.parse() == Ok(libc::SYS_io_submit)).then_some(())?;
    let mut arguments = words.skip(1).map(|it| u64::from_str_radix(it.get(2..)?, 16).ok());
    let (count, table) = (arguments.next()?.filter(|&it| it <= BLOCKS_MAX)?, arguments.next()??);
    // A worker of io_uring has no program counter, and shows whichever call its process was in when it was made.
    arguments.last()?.filter(|&counter| counter != 0)?;
    let (memory, mut flags) = (File::open(format!("/proc/{thread}/mem")).ok()?, Vec::new());
    for index in 0..count {
        let block: ControlBlock = fetch(&memory, fetch(&memory, table.checked_add(8 * index)?)?)?;
        flags.extend(WRITE_COMMANDS.contains(&block.command).then(|| append_flag(block.flags)));
    }
    Some(flags)
}

/// For a thread that is asleep in a call of the `write` family. This may wait for its address space too.
pub(super) fn write_length(thread: u32) -> Option<u64> {
    let call = read(thread, "syscall")?;
    let number = call.split_whitespace().next()?.parse().ok()?;
    let argument = |index| u64::from_str_radix(call.split_whitespace().nth(index)?.get(2..)?, 16).ok();
    match number {
        libc::SYS_write | libc::SYS_pwrite64 => argument(3),
        libc::SYS_writev | libc::SYS_pwritev | libc::SYS_pwritev2 => {
            let (memory, table) = (File::open(format!("/proc/{thread}/mem")).ok()?, argument(2)?);
            (0..argument(3).filter(|&parts| parts <= BLOCKS_MAX)?).try_fold(0u64, |sum, index| {
                let [_start, len]: [u64; 2] = fetch(&memory, table.checked_add(16 * index)?)?;
                sum.checked_add(len)
            })
        }
        _ => None,
    }
}

fn fetch<T: FromBytes + IntoBytes>(memory: &File, address: u64) -> Option<T> {
    let mut value = T::new_zeroed();
    memory.read_exact_at(value.as_mut_bytes(), address).ok().map(|()| value)
}

#[cfg(test)]
mod tests {
    use std::io::{IoSlice, Read, Write};
    use std::sync::mpsc;

    use super::super::callers::this_thread;
    use super::*;

    /// The write waits for room in a pipe.
    fn length_seen_of(write: fn(&mut std::io::PipeWriter, &[u8])) -> u64 {
        let ((mut reader, mut writer), (sender, thread)) = (std::io::pipe().unwrap(), mpsc::channel());
        std::thread::spawn(move || {
            sender.send(this_thread()).unwrap();
            write(&mut writer, &vec![0; 2 << 20])
        });
        let thread = thread.recv().unwrap();
        let looks = (0..60_000).inspect(|_| std::thread::sleep(std::time::Duration::from_millis(1)));
        let seen = looks.filter_map(|_| write_length(thread)).next();
        reader.read_to_end(&mut Vec::new()).unwrap();
        seen.expect("the write is never seen")
    }

    #[test]
    fn a_write_is_as_long_as_all_its_parts() {
        assert_eq!(length_seen_of(|pipe, bytes| _ = pipe.write(bytes)), 2 << 20);
        let in_parts = |pipe: &mut std::io::PipeWriter, bytes: &[u8]| {
            _ = pipe.write_vectored(&[IoSlice::new(bytes), IoSlice::new(&bytes[..7])])
        };
        assert_eq!(length_seen_of(in_parts), (2 << 20) + 7);
    }
}
