//! Hearing of `sync` on the kernels, from 6.18, where that no longer waits for the flusher of a FUSE mount.
//!
//! Those send `SYNCFS` to a mount that has a block device. So the node has an empty one, the **sentry**, which is attached
//! nowhere. It goes with the node's process, and gives its loop device back.

use std::fs::File;
use std::os::fd::{AsRawFd, OwnedFd};
use std::path::PathBuf;
use std::sync::Arc;
use std::{io, thread};

use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::{MemfdFlags, memfd_create};
use rustix::io::Errno;
use zerocopy::{FromZeros, Immutable, IntoBytes};

use crate::MountError;
use crate::attach::{negotiate, open_device};
use crate::cover::mount_nowhere;
use crate::errno::Result;
use crate::wire::abi::{Attr, AttrOut, op};
use crate::wire::{Device, Reply, Request};

/// Linux then ends the sentry's connection, so that a frozen node holds up no `sync` for good. A save is given up sooner.
const ANSWER_SECONDS_MAX: u16 = 45;
/// Other programs take the lowest that is free, and some give up if they lose the race for it.
const LOOP_NUMBERS: std::ops::Range<libc::c_ulong> = 1000..5000;
const LOOP_CONFIGURE: u32 = 0x4c0a;
const LOOP_CTL_ADD: u32 = 0x4c80;
const LOOP_CTL_REMOVE: u32 = 0x4c81;
const LO_FLAGS_AUTOCLEAR: u32 = 4;
const NAME: &str = "larkfs-sentry";

/// `struct loop_config`, as far as it is used.
#[derive(FromZeros, IntoBytes, Immutable)]
#[repr(C)]
struct LoopConfig {
    fd: i32,
    before_flags: [u32; 14],
    flags: u32,
    rest: [u64; 30],
}

pub(crate) fn post_sentry(save: impl Fn() -> Result<()> + Send + 'static) -> io::Result<()> {
    let serve = move || loop {
        if let Err(error) = serve_one(&save) {
            return tracing::warn!(%error, "cannot use a loop device, so sync saves nothing; syncfs still does");
        }
    };
    thread::Builder::new().name("sentry".into()).spawn(serve).map(drop)
}

/// Returns when Linux has ended the connection.
fn serve_one(save: impl Fn() -> Result<()>) -> std::result::Result<(), MountError> {
    // Unmounting waits for an answer unless the connection has ended, so the mount is dropped last.
    let _mount: OwnedFd;
    let ((path, _keeps_loop), device) = (attach_loop()?, Device(Arc::new(open_device()?)));
    let options = format!("fd={},rootmode=100000,user_id=0,group_id=0", device.0.as_raw_fd());
    _mount = mount_nowhere(&path, "fuseblk", &options)?;
    negotiate(&device, Some(ANSWER_SECONDS_MAX))?;
    let (attr, mut buffer) = (Attr { mode: libc::S_IFREG | 0o400, nlink: 1, ..Attr::default() }, Vec::new());
    loop {
        let _or_it_is_polled_again = poll(&mut [PollFd::new(&device.0, PollFlags::IN)], None);
        let request = match device.receive(&std::array::from_fn(|_| Default::default()), &mut buffer) {
            Ok(true) => Request::take_from(&mut buffer)?,
            Ok(false) => continue,
            Err(Errno::NODEV) => return Ok(()),
            Err(errno) => return Err(errno.into()),
        };
        let reply = match request.header.opcode {
            op::SYNCFS => save().map(|()| Reply::default()).map_err(|it| it.0),
            op::GETATTR => Ok(Reply::of(&AttrOut { attr, ..AttrOut::default() })),
            op::INTERRUPT => continue,
            _ => Err(Errno::NOSYS),
        };
        device.reply(request.header.unique, reply);
    }
}

/// It is free again once the result and any mount of it have gone.
#[expect(unsafe_code)]
fn attach_loop() -> io::Result<(PathBuf, File)> {
    let (control, nothing) = (File::open("/dev/loop-control")?, memfd_create(NAME, MemfdFlags::CLOEXEC)?);
    let config =
        LoopConfig { fd: nothing.as_raw_fd(), flags: LO_FLAGS_AUTOCLEAR, ..LoopConfig::new_zeroed() };
    for number in LOOP_NUMBERS {
        let path = PathBuf::from(format!("/dev/loop{number}"));
        // SAFETY: this request takes a number. It fails if that device is there already.
        let is_new = unsafe { libc::ioctl(control.as_raw_fd(), LOOP_CTL_ADD as _, number) } >= 0;
        let device = match File::options().read(true).write(true).open(&path) {
            Ok(device) => device,
            // A container may be shown no new device.
            Err(error) if is_new && error.raw_os_error() != Some(libc::ENXIO) => {
                // SAFETY: this request takes a number.
                unsafe { libc::ioctl(control.as_raw_fd(), LOOP_CTL_REMOVE as _, number) };
                return Err(error);
            }
            // Another process is adding or detaching it.
            Err(_) => continue,
        };
        // SAFETY: this request reads a `struct loop_config`.
        if unsafe { libc::ioctl(device.as_raw_fd(), LOOP_CONFIGURE as _, config.as_bytes().as_ptr()) } == 0 {
            return Ok((path, device));
        }
        let error = io::Error::last_os_error();
        if error.kind() != io::ErrorKind::ResourceBusy {
            return Err(error);
        }
    }
    Err(Errno::BUSY.into())
}
