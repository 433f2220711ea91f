//! Asking the kernel whether it has a page of a file, and whether somebody holds that.
//!
//! `mincore` needs a mapping. Removing any mapping of a file waits for that file's write-backs, and keeps its address space
//! locked meanwhile. The node, whose memory the errands share, could then not read them. So each probe is a process with
//! its own memory. They are forked from the **prober**, which is forked while the node is still small.

use std::fs::File;
use std::io::{self, IoSlice, IoSliceMut, PipeReader, Write};
use std::mem::{self, MaybeUninit};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::{ptr, slice};

use rustix::io::retry_on_intr;
use rustix::mm::{Advice, MapFlags, ProtFlags, madvise, mmap, mmap_anonymous};
use rustix::net::{
    AddressFamily, RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, SocketFlags, SocketType, recvmsg, sendmsg, socketpair,
};
use rustix::param::page_size;

use super::errands::close_all_but;
use super::kept_pages::PAGE_BYTES;

const MPOL_MF_STRICT: usize = 1;
const MPOL_MF_MOVE_ALL: usize = 4;

#[derive(Clone, Copy)]
pub(super) enum Question {
    /// The page is there, and has been filled.
    IsFilled,
    /// It also cannot be migrated, because somebody has it by other means than a mapping.
    IsHeld,
    /// The offset of each filled page of the [window](WINDOW_BYTES) that begins there, and then [`END`].
    WhichAreFilled,
    /// The same, with [`PAGE_BYTES`] of contents before each offset.
    WhatTheyHold,
}

pub(super) const WINDOW_BYTES: u64 = 1 << 30;
pub(super) const END: u64 = u64::MAX;

/// A question is sent as the sum of its number and its page's offset. It comes with the file, and with a pipe for the answer.
type Space = [MaybeUninit<u8>; rustix::cmsg_space!(ScmRights(2))];

/// Returns the socket on which the prober is asked. It ends when that is closed.
pub(super) fn start() -> io::Result<OwnedFd> {
    let (ours, theirs) = socketpair(AddressFamily::UNIX, SocketType::SEQPACKET, SocketFlags::CLOEXEC, None)?;
    let page_bytes = page_size();
    fork(0, || close_all_but([theirs.as_raw_fd()]).and_then(|()| serve(theirs.as_fd(), page_bytes)))?;
    Ok(ours)
}

pub(super) fn ask(
    prober: BorrowedFd,
    file: BorrowedFd,
    offset: u64,
    question: Question,
) -> io::Result<PipeReader> {
    let (answers, tell) = io::pipe()?;
    let (mut space, passed): (Space, _) = ([MaybeUninit::uninit(); _], [file, tell.as_fd()]);
    let mut rights = SendAncillaryBuffer::new(&mut space);
    rights.push(SendAncillaryMessage::ScmRights(&passed));
    let question = offset - offset % page_size() as u64 + question as u64;
    sendmsg(prober, &[IoSlice::new(&question.to_ne_bytes())], &mut rights, SendFlags::NOSIGNAL)?;
    Ok(answers)
}

#[expect(unsafe_code)]
fn serve(questions: BorrowedFd, page_bytes: usize) -> io::Result<()> {
    // SAFETY: this installs no handler. It has the kernel reap the probes.
    unsafe { libc::signal(libc::SIGCHLD, libc::SIG_IGN) };
    loop {
        let (mut space, mut question): (Space, _) = ([MaybeUninit::uninit(); _], [0; 8]);
        let mut rights = RecvAncillaryBuffer::new(&mut space);
        let receive =
            || recvmsg(questions, &mut [IoSliceMut::new(&mut question)], &mut rights, RecvFlags::empty());
        if retry_on_intr(receive)?.bytes == 0 {
            return Ok(());
        }
        let Some(RecvAncillaryMessage::ScmRights(mut passed)) = rights.drain().next() else { continue };
        let (Some(file), Some(tell)) = (passed.next(), passed.next()) else { continue };
        // A `close` can wait for the node too. So the probe shares the table of descriptors, and closes these two itself.
        let mut passed = Some((file, tell));
        let question = u64::from_ne_bytes(question);
        let answer = || passed.take().map_or(Ok(()), |(file, tell)| probe(file, question, page_bytes, tell));
        if fork(libc::CLONE_FILES, answer).is_ok() {
            mem::forget(passed);
        }
    }
}

/// The mapping goes with the process.
#[expect(unsafe_code)]
fn probe(file: OwnedFd, question: u64, page_bytes: usize, tell: OwnedFd) -> io::Result<()> {
    let (number, mut answer) = (question % page_bytes as u64, 1);
    if number >= Question::WhichAreFilled as u64 {
        let shows_bytes = number == Question::WhatTheyHold as u64;
        return list(file, question - number, shows_bytes, page_bytes, tell.into());
    }
    // SAFETY: the mapping is new, is touched only by the kernel, and has one page, for which `mincore` writes one byte.
    unsafe {
        let page =
            mmap(ptr::null_mut(), page_bytes, ProtFlags::READ, MapFlags::PRIVATE, &file, question - number)?;
        libc::mincore(page, page_bytes, &mut answer);
        if number == Question::IsHeld as u64 && answer & 1 == 1 {
            madvise(page, page_bytes, Advice::Random)?;
            madvise(page, page_bytes, Advice::LinuxPopulateRead)?;
            let flags = MPOL_MF_STRICT | MPOL_MF_MOVE_ALL;
            let status =
                libc::syscall(libc::SYS_mbind, page, page_bytes, libc::MPOL_LOCAL, 0usize, 0usize, flags);
            answer = (status != 0 && io::Error::last_os_error().raw_os_error() == Some(libc::EIO)).into();
        }
    }
    File::from(tell).write_all(&[answer])
}

#[expect(unsafe_code)]
fn list(file: OwnedFd, start: u64, shows_bytes: bool, page_bytes: usize, mut tell: File) -> io::Result<()> {
    let (len, pages) = (WINDOW_BYTES as usize, WINDOW_BYTES as usize / page_bytes);
    // SAFETY: both mappings are new. Only the kernel touches the file's, and `mincore` writes one byte for each of its pages.
    let (window, are_filled) = unsafe {
        let window = mmap(ptr::null_mut(), len, ProtFlags::READ, MapFlags::PRIVATE, &file, start)?;
        let bytes =
            mmap_anonymous(ptr::null_mut(), pages, ProtFlags::READ | ProtFlags::WRITE, MapFlags::PRIVATE)?;
        madvise(window, len, Advice::Random)?;
        if libc::mincore(window, len, bytes.cast()) != 0 {
            return Err(io::Error::last_os_error());
        }
        (window, slice::from_raw_parts(bytes.cast::<u8>(), pages))
    };
    for at in (0..len).step_by(PAGE_BYTES).filter(|at| are_filled[at / page_bytes] & 1 == 1) {
        // SAFETY: the page is within the mapping. If the file has lost it, the kernel writes nothing, and reports `EFAULT`.
        if !shows_bytes || unsafe { libc::write(tell.as_raw_fd(), window.byte_add(at), PAGE_BYTES) } > 0 {
            tell.write_all(&(start + at as u64).to_ne_bytes())?;
        }
    }
    // SAFETY: nothing refers to the window. Its pages would count as held while this process ends.
    unsafe { madvise(window, len, Advice::LinuxDontNeed)? };
    tell.write_all(&[0; PAGE_BYTES][..if shows_bytes { PAGE_BYTES } else { 0 }])?;
    tell.write_all(&END.to_ne_bytes())
}

/// Runs `work` in a copy of this process, which shares what `flags` say. Another thread may have held a lock when the copy
/// was made, so `work` must only make system calls.
#[expect(unsafe_code)]
fn fork(flags: libc::c_int, work: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
    // SAFETY: with no stack and no `CLONE_VM`, the child goes on from here in its own memory, and never returns.
    unsafe {
        match libc::syscall(
            libc::SYS_clone,
            libc::c_long::from(flags | libc::SIGCHLD),
            0usize,
            0usize,
            0usize,
            0usize,
        ) {
            -1 => Err(io::Error::last_os_error()),
            0 => libc::_exit(work().is_err().into()),
            _ => Ok(()),
        }
    }
}
