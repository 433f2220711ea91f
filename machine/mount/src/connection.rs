//! A connection to the kernel, with all that belongs to it. It lasts for as long as the node or the keeper has it.

use std::fs::File;
use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, OwnedFd};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixListener};
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use rustix::event::{EventfdFlags, eventfd};
use rustix::net::sockopt::{Timeout, set_socket_timeout, socket_peercred};
use rustix::net::{
    self, AddressFamily, RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, SocketAddrUnix, SocketFlags, SocketType,
};
use rustix::process::geteuid;

use crate::keeper::Group;
use crate::shared::Shared;
use crate::spill::{Backlog, SpillFile};
use crate::wire::Device;

const DESCRIPTORS: usize = 7;
/// A keeper that takes longer is frozen.
const HANDOVER_TIME_MAX: Duration = Duration::from_secs(5);

pub(crate) struct Connection {
    pub device: Device,
    pub shared: &'static Shared,
    pub memory: File,
    /// Only the keeper writes to it.
    pub spill: Arc<SpillFile>,
    pub backlog: Backlog,
    /// Is rung when the spool has something.
    pub nodes_bell: Bell,
    /// Is rung when the deadline has come nearer, or the connection has ended.
    pub keepers_bell: Bell,
    /// Where a restarted node asks for all this. Its address is abstract, so that it keeps no disk busy.
    pub listener: UnixListener,
    /// Linux allows a user 128 of these, so a host that simulates a large cluster has too few.
    pub group: Option<Group>,
}

impl Connection {
    pub fn new(
        device: Device,
        device_number: u64,
        features: u64,
        group: Option<Group>,
    ) -> io::Result<Connection> {
        let (memory, name) = (Shared::create()?, format!("larkfs-keeper-{:016x}", fastrand::u64(..)));
        let (shared, listener) =
            (Shared::map(&memory)?, UnixListener::bind_addr(&SocketAddr::from_abstract_name(name)?)?);
        listener.set_nonblocking(true)?;
        shared.features.store(features, SeqCst);
        shared.device_number.store(device_number, SeqCst);
        shared.nodes.store(1, SeqCst);
        shared.lapses.store(1, SeqCst);
        let bell = || eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK).map(Bell);
        Ok(Connection {
            device,
            shared,
            memory: memory.into(),
            spill: SpillFile::create()?,
            backlog: Backlog::default(),
            nodes_bell: bell()?,
            keepers_bell: bell()?,
            listener,
            group,
        })
    }

    /// By which [`Connection::ask_for`] finds it.
    pub fn name(&self) -> io::Result<String> {
        Ok(String::from_utf8_lossy(self.listener.local_addr()?.as_abstract_name().unwrap_or_default()).into())
    }

    /// Also returns the socket whose closing tells the keeper that this node has ended.
    pub fn ask_for(name: &str) -> io::Result<(Connection, OwnedFd)> {
        let socket = net::socket_with(AddressFamily::UNIX, SocketType::STREAM, SocketFlags::CLOEXEC, None)?;
        for direction in [Timeout::Send, Timeout::Recv] {
            set_socket_timeout(&socket, direction, Some(HANDOVER_TIME_MAX))?;
        }
        net::connect(&socket, &SocketAddrUnix::new_abstract_name(name.as_bytes())?)?;
        check_peer(&socket)?;
        Ok((Connection::receive(&socket)?, socket))
    }

    /// A node that has [asked](Connection::ask_for), if there is one.
    pub fn accept(&self) -> io::Result<OwnedFd> {
        let (socket, _) = self.listener.accept()?;
        check_peer(&socket)?;
        Ok(socket.into())
    }

    /// The message's bytes are the present node's number.
    pub fn send(&self, socket: impl AsFd) -> io::Result<()> {
        let mut descriptors = vec![
            self.device.0.as_fd(),
            self.memory.as_fd(),
            self.nodes_bell.0.as_fd(),
            self.keepers_bell.0.as_fd(),
            self.listener.as_fd(),
            self.spill.0.as_fd(),
        ];
        descriptors.extend(self.group.iter().map(|group| group.0.as_fd()));
        let node = self.shared.nodes.load(SeqCst).to_ne_bytes();
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(DESCRIPTORS))];
        let mut control = SendAncillaryBuffer::new(&mut space);
        control.push(SendAncillaryMessage::ScmRights(&descriptors));
        Ok(net::sendmsg(socket, &[IoSlice::new(&node)], &mut control, SendFlags::NOSIGNAL).map(drop)?)
    }

    /// Leaves it in the socket, where a keeper that systemd has restarted finds it again.
    pub fn receive(socket: impl AsFd) -> io::Result<Connection> {
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(DESCRIPTORS))];
        let (mut control, flags) =
            (RecvAncillaryBuffer::new(&mut space), RecvFlags::PEEK | RecvFlags::CMSG_CLOEXEC);
        rustix::io::retry_on_intr(|| {
            net::recvmsg(&socket, &mut [IoSliceMut::new(&mut [0])], &mut control, flags)
        })?;
        let Some(RecvAncillaryMessage::ScmRights(mut descriptors)) = control.drain().next() else {
            return Err(io::ErrorKind::UnexpectedEof.into());
        };
        let mut next = || descriptors.next().ok_or(io::ErrorKind::UnexpectedEof);
        let (device, memory) = (Device(Arc::new(next()?)), File::from(next()?));
        let (shared, nodes_bell, keepers_bell) = (Shared::map(&memory)?, Bell(next()?), Bell(next()?));
        let (listener, spill) = (next()?.into(), Arc::new(SpillFile(next()?.into())));
        let group = next().ok().map(Group);
        let backlog = Backlog::default();
        Ok(Connection { device, shared, memory, spill, backlog, nodes_bell, keepers_bell, listener, group })
    }
}

/// It is readable from when it is rung until it is silenced.
pub(crate) struct Bell(pub OwnedFd);

impl Bell {
    pub fn ring(&self) {
        let _never_fills = rustix::io::write(&self.0, &1u64.to_ne_bytes());
    }

    pub fn silence(&self) {
        let _may_be_silent = rustix::io::read(&self.0, &mut [0; 8]);
    }
}

/// Any user can reach an abstract address, or take one that is free.
fn check_peer(socket: impl AsFd) -> io::Result<()> {
    if socket_peercred(socket)?.uid == geteuid() {
        Ok(())
    } else {
        Err(io::ErrorKind::PermissionDenied.into())
    }
}
