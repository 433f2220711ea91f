//! Real networks on loopback, among friends and strangers.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream, UdpSocket};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Duration;

use larkfs_base::{Bytes, Rope};
use larkfs_host::{Class, Message, PacketSize, Parcel, TestConnection};
use larkfs_net::{Event, HandshakeError, Keys, Network, greet, test_connection};

/// Only so that a broken test ends.
const PATIENCE: Duration = Duration::from_secs(60);

struct Node {
    address: SocketAddr,
    network: Network,
    events: mpsc::Receiver<Event>,
}

fn free_address() -> SocketAddr {
    // An address of its own, so that parallel tests cannot take the port.
    ([127, fastrand::u8(1..), fastrand::u8(..), fastrand::u8(1..255)], fastrand::u16(10_000..30_000)).into()
}

impl Node {
    fn new(keys: &str) -> Node {
        Node::at(free_address(), keys)
    }

    fn at(address: SocketAddr, keys: &str) -> Node {
        let bind = |_| {
            Network::bind(address, address, keys.parse().unwrap())
                .inspect_err(|_| thread::sleep(PATIENCE / 1000))
                .ok()
        };
        let (network, threads) = (0..1000).find_map(bind).unwrap();
        let (sender, events) = mpsc::channel();
        threads.start(move |events| events.into_iter().for_each(|event| drop(sender.send(event)))).unwrap();
        Node { address, network, events }
    }

    fn queue(&self, to: SocketAddr, class: Class, head: &[u8], body: Rope) {
        let message = Message { head: Bytes::copy_from_slice(head), body };
        let _ = self.network.send(Parcel { to, class, message, interest: None });
    }

    fn say(&self, to: SocketAddr, head: &[u8]) {
        self.queue(to, Class::Control, head, Rope::new());
        self.network.flush();
    }

    fn shout(&self, to: SocketAddr, head: &'static [u8]) {
        self.network.send_datagram(to, Bytes::from_static(head));
        self.network.flush();
    }

    fn next(&self) -> Event {
        self.events.recv_timeout(PATIENCE).unwrap()
    }

    fn message(&self) -> Message {
        loop {
            if let Event::Message(_, message) = self.next() {
                return message;
            }
        }
    }
}

fn noise(len: usize) -> Bytes {
    let mut bytes = vec![0; len];
    fastrand::fill(&mut bytes);
    bytes.into()
}

#[test]
fn messages_of_every_size_and_class_arrive_whole_and_in_order() {
    let keys = Keys::generate();
    let (a, b) = (Node::new(&keys), Node::new(&keys));
    let mut sent: [Vec<_>; Class::ALL.len()] = Default::default();
    for _ in 0..600 {
        let class = Class::ALL[fastrand::usize(..Class::ALL.len())];
        let size = || noise(fastrand::usize(..1 << fastrand::u32(..19)));
        let head = [&[class as u8][..], &size()].concat();
        let body: Rope = (0..fastrand::usize(..4)).map(|_| size()).collect();
        a.queue(b.address, class, &head, body.clone());
        a.network.flush();
        sent[class as usize].insert(0, (head, body));
    }
    for _ in 0..600 {
        let Event::Message(from, message) = b.next() else { panic!("a connection was lost") };
        let (head, body) = sent[usize::from(message.head[0])].pop().unwrap();
        assert!(from == a.address && message.head == head && message.body.to_bytes() == body.to_bytes());
    }
    assert!(Class::ALL.iter().all(|&class| a.network.backlog_bytes(class) == 0));
}

#[test]
fn a_save_overtakes_queued_reads_and_unwanted_parcels_are_dropped() {
    let keys = Keys::generate();
    let (a, b) = (Node::new(&keys), Node::new(&keys));
    let interest = Some(Arc::downgrade(&Arc::new(())));
    let message = Message { head: "unwanted".into(), body: noise(100).into() };
    let _ = a.network.send(Parcel { to: b.address, class: Class::Save, message, interest });
    let (read, save) = (noise(16 << 20), noise(1 << 20));
    a.queue(b.address, Class::Read, b"read", read.into());
    a.queue(b.address, Class::Save, b"save", save.into());
    a.network.flush();
    assert_eq!([b.message().head, b.message().head], ["save", "read"]);
}

#[test]
fn a_node_with_another_key_is_told_so_and_heard_by_nobody() {
    let keys = Keys::generate();
    let (member, host, stranger) = (Node::new(&keys), Node::new(&keys), Node::new(&Keys::generate()));
    let greeting = greet(host.address, &Keys::generate().parse().unwrap(), PATIENCE);
    assert!(matches!(greeting, Err(HandshakeError::WrongKey)));
    stranger.shout(host.address, b"stranger");
    stranger.say(host.address, b"stranger");
    assert!(matches!(stranger.next(), Event::ConnectionLost(peer) if peer == host.address));
    member.shout(host.address, b"member");
    assert_eq!(host.message().head, "member");
}

#[test]
fn a_peer_of_another_version_is_named_as_such() {
    let listener = TcpListener::bind(free_address()).unwrap();
    let address = listener.local_addr().unwrap();
    let future = thread::spawn(move || {
        let mut stream = listener.accept().unwrap().0;
        stream.write_all(&[&b"larkfs\x63\x00"[..], &[0; 100]].concat()).unwrap();
        stream
    });
    let greeting = greet(address, &Keys::generate().parse().unwrap(), PATIENCE);
    assert!(matches!(greeting, Err(HandshakeError::WrongVersion(99))));
    future.join().unwrap();
}

#[test]
fn the_key_changes_one_node_at_a_time_without_a_gap() {
    let (old, new) = (Keys::generate(), Keys::generate());
    let nodes = [Node::new(&old), Node::new(&old)];
    for step in [format!("{old}{new}"), format!("{new}{old}"), new.clone()] {
        for node in &nodes {
            node.network.set_keys(step.parse().unwrap());
            for (from, to) in [(&nodes[0], &nodes[1]), (&nodes[1], &nodes[0])] {
                from.shout(to.address, b"renewal");
                assert_eq!(to.message().head, "renewal");
            }
        }
    }
    assert!(greet(nodes[0].address, &new.parse().unwrap(), PATIENCE).is_ok());
    assert!(greet(nodes[0].address, &old.parse().unwrap(), PATIENCE).is_err());
}

#[test]
fn a_peer_that_stops_is_reported_and_reached_again_when_it_restarts() {
    let keys = Keys::generate();
    let (a, b) = (Node::new(&keys), Node::new(&keys));
    let address = b.address;
    a.say(address, b"first");
    b.message();
    drop(b);
    assert!(matches!(a.next(), Event::ConnectionLost(peer) if peer == address));
    let b = Node::at(address, &keys);
    a.say(address, b"second");
    assert_eq!(b.message().head, "second");
}

#[test]
fn a_test_connection_passes_whether_or_not_the_peer_has_a_thread_to_accept_it() {
    let (running, starved) = (Node::new(&Keys::generate()), TcpListener::bind(free_address()).unwrap());
    for peer in [running.address, starved.local_addr().unwrap()] {
        let mut connection = test_connection(peer, PacketSize::Full);
        let has_passed = |_| {
            thread::sleep(PATIENCE / 6000);
            connection.is_acknowledged()
        };
        assert!((0..6000).any(has_passed));
    }
}

#[test]
fn a_connection_in_small_packets_asks_its_peer_for_them_too() {
    let peer = TcpListener::bind(free_address()).unwrap();
    let _connection = test_connection(peer.local_addr().unwrap(), PacketSize::Small);
    let (accepted, _) = peer.accept().unwrap();
    assert!(tcp_segment_bytes(&accepted) <= 536);
}

#[expect(unsafe_code)]
fn tcp_segment_bytes(stream: &std::net::TcpStream) -> i32 {
    let (mut bytes, mut size) = (i32::MAX, size_of::<i32>() as libc::socklen_t);
    let socket = std::os::fd::AsRawFd::as_raw_fd(stream);
    // SAFETY: the pointer and size are those of `bytes`.
    unsafe {
        libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_MAXSEG, (&raw mut bytes).cast(), &mut size)
    };
    bytes
}

#[test]
fn a_test_connection_that_is_refused_never_passes() {
    let mut connection = test_connection(free_address(), PacketSize::Full);
    for _ in 0..10 {
        assert!(!connection.is_acknowledged());
        thread::sleep(Duration::from_millis(5));
    }
}

#[test]
fn datagrams_that_nobody_reads_in_time_are_counted_as_dropped() {
    let address = free_address();
    let (network, _never_started) =
        Network::bind(address, address, Keys::generate().parse().unwrap()).unwrap();
    assert_eq!(network.datagrams_dropped(), 0);
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    // Far more than the socket's buffer holds.
    (0..20_000).for_each(|_| drop(socket.send_to(&[0; 1200], address)));
    assert!(network.datagrams_dropped() > 0);
}

#[test]
fn floods_of_garbage_and_half_open_connections_stall_nobody() {
    let keys = Keys::generate();
    let (a, b) = (Node::new(&keys), Node::new(&keys));
    let datagrams = UdpSocket::bind("127.0.0.1:0").unwrap();
    let mut half_open = Vec::new();
    for round in 0..300 {
        let mut stream = TcpStream::connect(b.address).unwrap();
        let garbage = [&b"larkfs\x01\x00"[..round % 9], &noise(round % 4 * 30)].concat();
        let _ = stream.write_all(&garbage);
        datagrams.send_to(&garbage, b.address).unwrap();
        half_open.push(stream);
    }
    a.say(b.address, b"member");
    assert!(matches!(b.next(), Event::Message(_, message) if message.head == "member"));
}

#[test]
fn a_recorded_connection_is_unreadable_and_cannot_be_replayed() {
    const SECRET: &[u8] = b"the name of next year's film";
    let keys = Keys::generate();
    let (a, b) = (Node::new(&keys), Node::new(&keys));
    let tap = TcpListener::bind(free_address()).unwrap();
    a.say(tap.local_addr().unwrap(), SECRET);
    let (mut near, mut far) = (tap.accept().unwrap().0, TcpStream::connect(b.address).unwrap());
    let (mut near_back, mut far_back) = (near.try_clone().unwrap(), far.try_clone().unwrap());
    thread::spawn(move || std::io::copy(&mut far_back, &mut near_back));
    let recorder = thread::spawn(move || {
        let (mut recorded, mut buffer) = (Vec::new(), [0; 1000]);
        while let Ok(count @ 1..) = near.read(&mut buffer) {
            recorded.extend_from_slice(&buffer[..count]);
            far.write_all(&buffer[..count]).unwrap();
        }
        recorded
    });
    assert_eq!(b.message().head, SECRET);
    drop(a);
    let recorded = recorder.join().unwrap();
    assert!(!recorded.windows(SECRET.len()).any(|window| window == SECRET));

    let mut replay = TcpStream::connect(b.address).unwrap();
    replay.write_all(&recorded).unwrap();
    let _closed = replay.read_to_end(&mut Vec::new());
    let c = Node::new(&keys);
    c.say(b.address, b"later");
    assert_eq!(b.message().head, "later");
}
