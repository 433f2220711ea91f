//! The process that has the tripwire's files open and mapped, and makes the system calls on them.
//!
//! Its exit writes the file back, and so waits for a node or a keeper. Therefore it shares neither the node's memory nor any
//! descriptor of the connection.

use std::ffi::{CStr, CString};
use std::num::NonZero;
use std::os::fd::{AsRawFd, OwnedFd};
use std::time::Duration;
use std::{io, ptr};

use larkfs_host::Host;
use larkfs_vfs::Vnode;
use rustix::fs::{Advice, AtFlags, OFlags, StatxFlags, fadvise, statx};
use rustix::io::{Errno, retry_on_intr};
use rustix::mm::{self, MapFlags, ProtFlags, madvise, mmap, mmap_anonymous};
use rustix::net::{AddressFamily, RecvFlags, SendFlags, SocketFlags, SocketType, recv, send, socketpair};
use rustix::param::page_size;
use rustix::process::{WaitOptions, chdir, wait};
use zerocopy::{FromBytes, Immutable, IntoBytes, TryFromBytes};

use crate::linux::{caches, close_all_but, fork, start_apart};

const FIRST_LOOK_AFTER: Duration = Duration::from_micros(50);
const LOOK_INTERVAL_MAX: Duration = Duration::from_millis(20);

/// The mapped page comes before these. The file ends where its tail begins, unless it has just been written.
#[derive(Clone, Copy)]
pub(super) enum Page {
    First = 1,
    Second,
    Tail,
}

impl Page {
    pub fn offset(self) -> u64 {
        self as u64 * page_size() as u64
    }
}

#[derive(Clone, Copy, TryFromBytes, IntoBytes, Immutable)]
#[repr(usize)]
pub(super) enum Order {
    Look,
    Store,
    FillFirst,
    FillSecond,
    RefillTail,
    /// A direct one, from the first page to the first byte of the tail.
    BeginWrite,
    EndWrite,
}

#[derive(FromBytes, IntoBytes, Immutable, Default)]
#[repr(C)]
struct Answer {
    size: u64,
    errno: i64,
}

#[derive(TryFromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Question {
    order: Order,
    file: usize,
}

pub(crate) struct Holder {
    /// Which of the two its orders are for.
    pub(super) file: usize,
    root: CString,
    /// The process ends when this is closed.
    socket: OwnedFd,
}

impl Holder {
    /// `errands` is the process whose working directory is the mount. This is quickest while the node is still small.
    pub fn start(errands: u32) -> io::Result<Holder> {
        let root = CString::new(format!("/proc/{errands}/cwd"))?;
        Ok(Holder { socket: start_process(&root)?, root, file: 0 })
    }

    /// Must come after any order that has failed or been given up, since that may yet be answered.
    pub(super) fn replace(&mut self) -> io::Result<()> {
        self.socket = start_process(&self.root)?;
        Ok(())
    }

    /// Returns the size that the kernel has for the file afterwards. It never keeps the logic waiting.
    pub(super) async fn ask(&self, host: &Host, order: Order) -> io::Result<u64> {
        let question = Question { order, file: self.file };
        send(&self.socket, question.as_bytes(), SendFlags::DONTWAIT | SendFlags::NOSIGNAL)?;
        let (mut answer, mut pause) = (Answer::default(), FIRST_LOOK_AFTER);
        loop {
            host.sleep(pause).await;
            pause = LOOK_INTERVAL_MAX.min(pause * 3 / 2);
            match recv(&self.socket, answer.as_mut_bytes(), RecvFlags::DONTWAIT) {
                Err(Errno::AGAIN) => {}
                Ok((1.., _)) if answer.errno == 0 => return Ok(answer.size),
                Ok((1.., _)) => return Err(io::Error::from_raw_os_error(answer.errno as i32)),
                _ => return Err(Errno::PIPE.into()),
            }
        }
    }
}

fn start_process(root: &CStr) -> io::Result<OwnedFd> {
    let (ours, theirs) = socketpair(AddressFamily::UNIX, SocketType::SEQPACKET, SocketFlags::CLOEXEC, None)?;
    start_apart(c"tripwire", || close_all_but([theirs.as_raw_fd()]).and_then(|()| serve(&theirs, root)))?;
    Ok(ours)
}

fn serve(socket: &OwnedFd, root: &CStr) -> io::Result<()> {
    let (mut wires, mut question) = ([None, None], [0; size_of::<Question>()]);
    while retry_on_intr(|| recv(socket, &mut question, RecvFlags::empty()))?.0 > 0 {
        let Question { order, file } = Question::try_read_from_bytes(&question).map_err(|_| Errno::INVAL)?;
        let mut carry_out = || match &wires[file] {
            Some(wire) => Wire::carry_out(wire, order),
            None => wires[file].insert(Wire::open(root, super::FILES[file])?).carry_out(order),
        };
        let failure =
            |it: io::Error| Answer { size: 0, errno: it.raw_os_error().unwrap_or(libc::EIO).into() };
        let answer = carry_out().map_or_else(failure, |size| Answer { size, errno: 0 });
        send(socket, answer.as_bytes(), SendFlags::NOSIGNAL)?;
    }
    Ok(())
}

struct Wire {
    file: OwnedFd,
    page: *mut libc::c_void,
    zeroes: &'static [u8],
}

#[expect(unsafe_code)]
impl Wire {
    fn open(root: &CStr, vnode: Vnode) -> io::Result<Wire> {
        chdir(root)?;
        let file = caches::open(vnode, OFlags::RDWR | OFlags::DIRECT)?;
        let (len, both) =
            ((Page::Tail.offset() - Page::First.offset()) as usize + 1, ProtFlags::READ | ProtFlags::WRITE);
        // SAFETY: both mappings are new, and last for as long as the process. Nothing writes to the zeroes.
        unsafe {
            let page = mmap(ptr::null_mut(), page_size(), both, MapFlags::SHARED, &file, 0)?;
            madvise(page, page_size(), mm::Advice::Random)?;
            // A child's exit would write the file back.
            madvise(page, page_size(), mm::Advice::LinuxDontFork)?;
            let zeroes = mmap_anonymous(ptr::null_mut(), len, ProtFlags::READ, MapFlags::PRIVATE)?;
            Ok(Wire { file, page, zeroes: std::slice::from_raw_parts(zeroes.cast(), len) })
        }
    }

    fn carry_out(&self, order: Order) -> io::Result<u64> {
        let advise =
            |page: Page, advice| fadvise(&self.file, page.offset(), NonZero::new(page_size() as u64), advice);
        match order {
            Order::Look => {}
            // SAFETY: the page is mapped, and nothing refers to it. Unlike a store, this fails without a signal.
            Order::Store => unsafe { madvise(self.page, page_size(), mm::Advice::LinuxPopulateWrite)? },
            Order::FillFirst => advise(Page::First, Advice::WillNeed)?,
            Order::FillSecond => advise(Page::Second, Advice::WillNeed)?,
            Order::RefillTail => {
                advise(Page::Tail, Advice::DontNeed).and_then(|()| advise(Page::Tail, Advice::WillNeed))?
            }
            Order::BeginWrite => {
                let write = || rustix::io::pwrite(&self.file, self.zeroes, Page::First.offset());
                // The first try may only report that the page has failed.
                fork(libc::CLONE_FILES, || Ok(write().or_else(|_| write()).map(drop)?))?;
            }
            Order::EndWrite => _ = wait(WaitOptions::empty()),
        }
        let how = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
        Ok(statx(&self.file, c"", how, StatxFlags::SIZE)?.stx_size)
    }
}
