//! How a node comes by its reserve guard, which acts if the node and its guard are killed or frozen together.
//!
//! The service manager starts one for each connection to a socket, outside the node's own service. The node sends it a
//! descriptor of the mount and the register, and keeps the connection until it ends. The reserve only peeks at that
//! message. So the descriptors stay in the socket, of which it gives the service manager a copy, and a reserve that is
//! killed too finds them again when it is restarted.
//!
//! A node that is run by other means starts the reserve itself. That leaves the node's session and is adopted by
//! another parent, so that it is spared by whatever strikes the node with its children or its process group.

use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd, RawFd};
use std::os::unix::process::CommandExt;
use std::process::{self, Command, Stdio};
use std::time::Duration;
use std::{env, slice};

use larkfs_base::codec;
use rustix::event::{self, PollFd, PollFlags, Timespec};
use rustix::net::{
    self, AddressFamily, RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, SocketAddrUnix, SocketFlags, SocketType,
};

use crate::mappings::DeviceNumber;
use crate::wire::Device;

// With it, systemd restarts a reserve that is killed too. That gain was not measured. It is unset by default
// because it needs the package's socket unit, and the package's service sets it. Set it in any other unit
// that runs a node beside that socket. See journal/bugs/W4-pages-with-no-guard.md.
/// The variable in which the service names the socket.
const SOCKET_VARIABLE: &str = "LARKFS_RESERVE_GUARD";

/// What a reserve has been left by its node.
pub(super) struct Estate {
    pub device: Device,
    pub number: Option<DeviceNumber>,
    pub node: u32,
    pub register: OwnedFd,
}

/// Returns the connection, which must be kept until the process ends.
pub(super) fn engage(
    device: &Device,
    number: Option<DeviceNumber>,
    register: BorrowedFd,
) -> io::Result<OwnedFd> {
    let socket = match env::var_os(SOCKET_VARIABLE) {
        Some(path) => {
            let flags = SocketFlags::CLOEXEC | SocketFlags::NONBLOCK;
            let socket = net::socket_with(AddressFamily::UNIX, SocketType::SEQPACKET, flags, None)?;
            net::connect(&socket, &SocketAddrUnix::new(path)?)?;
            socket
        }
        None => start()?,
    };
    send(&socket, &codec::encode(&(number, process::id())), &[device.sibling()?.0.as_fd(), register])?;
    Ok(socket)
}

fn start() -> io::Result<OwnedFd> {
    let (socket, theirs) =
        net::socketpair(AddressFamily::UNIX, SocketType::SEQPACKET, SocketFlags::CLOEXEC, None)?;
    let mut command = Command::new("/proc/self/exe");
    command.arg0("larkfs").arg("reserve-guard").current_dir("/").env_remove("LISTEN_FDS");
    // This waits only until the reserve has left. No page is filled while it could still be struck as the node's child.
    command.stdin(theirs).stdout(Stdio::null()).status()?;
    Ok(socket)
}

/// Goes on in a new process and session. The process must have only one thread.
#[expect(unsafe_code)]
fn leave_the_node() -> io::Result<()> {
    // SAFETY: no other thread can hold a lock.
    match unsafe { libc::fork() } {
        0 => Ok(rustix::process::setsid().map(drop)?),
        1.. => process::exit(0),
        _ => Err(io::Error::last_os_error()),
    }
}

fn send(socket: &OwnedFd, message: &[u8], descriptors: &[BorrowedFd]) -> io::Result<()> {
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(2))];
    let mut control = SendAncillaryBuffer::new(&mut space);
    control.push(SendAncillaryMessage::ScmRights(descriptors));
    Ok(net::sendmsg(socket, &[IoSlice::new(message)], &mut control, SendFlags::NOSIGNAL).map(drop)?)
}

/// The connection to the node, from among the descriptors that the service manager has passed. After a restart, it
/// passes the listening socket too. A node passes it as standard input.
#[expect(unsafe_code)]
pub(super) fn take_connection() -> io::Result<OwnedFd> {
    const FIRST_PASSED: RawFd = 3;
    let count = env::var("LISTEN_FDS").ok().and_then(|it| it.parse().ok()).unwrap_or(0);
    if count == 0 && net::sockopt::socket_type(io::stdin()) == Ok(SocketType::SEQPACKET) {
        leave_the_node()?;
        return io::stdin().as_fd().try_clone_to_owned();
    }
    // SAFETY: nothing else uses or closes these. A number that was not passed only makes the calls fail.
    let mut passed = (FIRST_PASSED..).take(count).map(|it| unsafe { BorrowedFd::borrow_raw(it) });
    let connection = passed.find(|it| net::sockopt::socket_acceptconn(it) == Ok(false));
    let connection = connection
        .ok_or_else(|| io::Error::other("systemd or a node starts this; there is no need to run it"))?;
    if let Err(error) = deposit(connection) {
        tracing::warn!(%error, "the reserve guard cannot be restarted if it is killed");
    }
    connection.try_clone_to_owned()
}

/// Puts the connection in systemd's descriptor store. Without `FDPOLL=0`, that would close it when the node ends.
fn deposit(connection: BorrowedFd) -> io::Result<()> {
    let Some(name) = env::var_os("NOTIFY_SOCKET") else { return Ok(()) };
    let address = match name.as_encoded_bytes().strip_prefix(b"@") {
        Some(name) => SocketAddrUnix::new_abstract_name(name)?,
        None => SocketAddrUnix::new(name)?,
    };
    let socket = net::socket_with(AddressFamily::UNIX, SocketType::DGRAM, SocketFlags::CLOEXEC, None)?;
    net::connect(&socket, &address)?;
    send(&socket, b"FDSTORE=1\nFDPOLL=0", &[connection])
}

/// Waits for `patience` at most.
pub(super) fn has_node_ended(socket: BorrowedFd, patience: Duration) -> bool {
    let mut hangup = PollFd::new(&socket, PollFlags::RDHUP);
    event::poll(slice::from_mut(&mut hangup), Timespec::try_from(patience).ok().as_ref()) == Ok(1)
}

/// `None` if the node has ended without leaving anything.
pub(super) fn await_estate(socket: BorrowedFd) -> io::Result<Option<Estate>> {
    let mut message = PollFd::new(&socket, PollFlags::IN);
    rustix::io::retry_on_intr(|| event::poll(slice::from_mut(&mut message), None))?;
    let (mut packet, mut space) = ([0; 32], [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(2))]);
    let mut control = RecvAncillaryBuffer::new(&mut space);
    let len = net::recvmsg(socket, &mut [IoSliceMut::new(&mut packet)], &mut control, RecvFlags::PEEK)?.bytes;
    let Some(RecvAncillaryMessage::ScmRights(mut descriptors)) = control.drain().next() else {
        return Ok(None);
    };
    let (number, node) = codec::decode(&packet[..len]).map_err(io::Error::other)?;
    let both = descriptors.next().zip(descriptors.next());
    Ok(both.map(|(device, register)| Estate { device: Device(device), number, node, register }))
}
