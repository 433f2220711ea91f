//! The reserve guard, which empties the kernel's caches if a node and its guard are killed together.
//!
//! The service manager starts one for each connection to a socket, outside the node's own service. The node sends it a
//! descriptor of the mount and the register, and keeps the connection until it ends. The reserve only peeks at that
//! message. So the descriptors stay in the socket, of which it gives the service manager a copy, and a reserve that is
//! killed too finds them again when it is restarted.

use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd, RawFd};
use std::{env, slice};

use larkfs_base::codec;
use rustix::event::{self, PollFd, PollFlags};
use rustix::net::{
    self, AddressFamily, RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, SocketAddrUnix, SocketFlags, SocketType,
};

use crate::mappings::DeviceNumber;
use crate::wire::Device;

/// The variable in which the service names the socket.
const SOCKET_VARIABLE: &str = "LARKFS_RESERVE_GUARD";

/// What a reserve has been left by its node.
pub(super) struct Estate {
    pub device: Device,
    pub number: Option<DeviceNumber>,
    pub register: OwnedFd,
}

/// Returns the connection, which must be kept until the process ends. `None` if no socket has been named.
pub(super) fn engage(
    device: &Device,
    number: Option<DeviceNumber>,
    register: BorrowedFd,
) -> io::Result<Option<OwnedFd>> {
    let Some(path) = env::var_os(SOCKET_VARIABLE) else { return Ok(None) };
    let flags = SocketFlags::CLOEXEC | SocketFlags::NONBLOCK;
    let socket = net::socket_with(AddressFamily::UNIX, SocketType::SEQPACKET, flags, None)?;
    net::connect(&socket, &SocketAddrUnix::new(path)?)?;
    send(&socket, &codec::encode(&number), &[device.sibling()?.0.as_fd(), register])?;
    Ok(Some(socket))
}

fn send(socket: &OwnedFd, message: &[u8], descriptors: &[BorrowedFd]) -> io::Result<()> {
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(2))];
    let mut control = SendAncillaryBuffer::new(&mut space);
    control.push(SendAncillaryMessage::ScmRights(descriptors));
    Ok(net::sendmsg(socket, &[IoSlice::new(message)], &mut control, SendFlags::NOSIGNAL).map(drop)?)
}

/// The connection to the node, from among the descriptors that the service manager has passed. After a restart, it
/// passes the listening socket too.
#[expect(unsafe_code)]
pub(super) fn take_connection() -> io::Result<OwnedFd> {
    const FIRST_PASSED: RawFd = 3;
    let count = env::var("LISTEN_FDS").ok().and_then(|it| it.parse().ok()).unwrap_or(0);
    // SAFETY: nothing else uses or closes these. A number that was not passed only makes the calls fail.
    let mut passed = (FIRST_PASSED..).take(count).map(|it| unsafe { BorrowedFd::borrow_raw(it) });
    let connection = passed.find(|it| net::sockopt::socket_acceptconn(it) == Ok(false));
    let connection =
        connection.ok_or_else(|| io::Error::other("systemd starts this; there is no need to run it"))?;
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

/// Waits until the node has ended. `None` if it has left nothing.
pub(super) fn await_estate(socket: BorrowedFd) -> io::Result<Option<Estate>> {
    let mut hangup = PollFd::new(&socket, PollFlags::RDHUP);
    rustix::io::retry_on_intr(|| event::poll(slice::from_mut(&mut hangup), None))?;
    let (mut packet, mut space) = ([0; 32], [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(2))]);
    let mut control = RecvAncillaryBuffer::new(&mut space);
    let len = net::recvmsg(socket, &mut [IoSliceMut::new(&mut packet)], &mut control, RecvFlags::PEEK)?.bytes;
    let Some(RecvAncillaryMessage::ScmRights(mut descriptors)) = control.drain().next() else {
        return Ok(None);
    };
    let number = codec::decode(&packet[..len]).map_err(io::Error::other)?;
    let both = descriptors.next().zip(descriptors.next());
    Ok(both.map(|(device, register)| Estate { device: Device(device), number, register }))
}
