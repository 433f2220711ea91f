//! Datagrams that are forged, replayed or out of order, at each level and between the two.

use super::*;
use crate::keys;

/// Those of a sender and its receiver.
const LEVELS: [[u8; 2]; 4] = [[7, 7], [7, 8], [8, 7], [8, 8]];

struct Node {
    address: SocketAddr,
    sessions: Sessions,
}

fn node(port: u16, level: u8, keys: &Keys) -> Node {
    let address = ([127, 0, 0, 1], port).into();
    let mut sessions = Sessions::new(address, Boot(keys::random()), keys);
    sessions.raise_level(Level(level));
    Node { address, sessions }
}

fn new_keys() -> Keys {
    Keys::generate().parse().unwrap()
}

/// Sends `payload`, with a ticket fetched if need be. Returns the datagram that was taken.
fn converse(from: &mut Node, to: &mut Node, payload: &[u8]) -> Option<Vec<u8>> {
    let mut datagram = from.sessions.seal_message(to.address, payload.to_vec());
    loop {
        let offer = match to.sessions.open(&datagram)? {
            Opened::Message { payload: taken, .. } => return (taken == payload).then_some(datagram),
            Opened::Reply { mut datagrams, .. } => datagrams.pop()?,
        };
        let Opened::Reply { mut datagrams, .. } = from.sessions.open(&offer)? else { return None };
        datagram = datagrams.pop()?;
        datagrams.iter().for_each(|earlier| drop(to.sessions.open(earlier)));
    }
}

fn takes(node: &mut Node, datagram: &[u8]) -> bool {
    matches!(node.sessions.open(datagram), Some(Opened::Message { .. }))
}

#[test]
fn a_recorded_datagram_is_never_taken_again() {
    for [own, other] in LEVELS {
        let keys = new_keys();
        let (mut a, mut b, mut c) = (node(1, own, &keys), node(2, other, &keys), node(3, other, &keys));
        let recorded: Vec<_> = (0..100).map(|n| converse(&mut a, &mut b, &[n]).unwrap()).collect();
        converse(&mut a, &mut c, b"hello").unwrap();
        let mut restarted = node(2, other, &keys);
        converse(&mut a, &mut restarted, b"hello").unwrap();
        for node in [&mut a, &mut b, &mut c, &mut restarted] {
            assert!(!recorded.iter().any(|datagram| takes(node, datagram)));
        }
    }
}

#[test]
fn datagrams_may_overtake_one_another() {
    for [own, other] in LEVELS {
        let keys = new_keys();
        let (mut a, mut b) = (node(1, own, &keys), node(2, other, &keys));
        converse(&mut a, &mut b, b"hello").unwrap();
        let sent: Vec<_> = (0..8).map(|n| a.sessions.seal_message(b.address, vec![n])).collect();
        assert!(sent.iter().rev().all(|datagram| takes(&mut b, datagram)));
    }
}

#[test]
fn a_restarted_sender_is_heard_at_once() {
    for [own, other] in LEVELS {
        let keys = new_keys();
        let mut b = node(2, other, &keys);
        (0..3).for_each(|_| assert!(converse(&mut node(1, own, &keys), &mut b, b"hello").is_some()));
    }
}

#[test]
fn forged_or_damaged_datagrams_get_no_answer_and_take_no_memory() {
    for [own, other] in LEVELS {
        let keys = new_keys();
        let (mut a, mut b) = (node(1, own, &keys), node(2, other, &keys));
        assert!(converse(&mut node(1, own, &new_keys()), &mut b, b"hello").is_none());
        converse(&mut a, &mut b, b"hello").unwrap();
        let good = a.sessions.seal_message(b.address, b"hello".to_vec());
        for at in 0..good.len() {
            let mut bad = good.clone();
            bad[at] ^= 1;
            assert!(b.sessions.open(&bad).is_none() && b.sessions.open(&good[..at]).is_none());
        }
        assert_eq!(b.sessions.former.senders() + b.sessions.present.senders(), 1);
    }
}

#[test]
fn a_key_that_is_no_longer_listed_opens_nothing() {
    for [own, other] in LEVELS {
        let keys = new_keys();
        let (mut a, mut b) = (node(1, own, &keys), node(2, other, &keys));
        converse(&mut a, &mut b, b"hello").unwrap();
        b.sessions.set_keys(&new_keys());
        assert!(converse(&mut a, &mut b, b"hello").is_none());
    }
}

#[test]
fn only_until_the_level_has_risen_does_a_node_send_what_the_release_before_can_open() {
    let keys = new_keys();
    let (mut a, mut b) = (node(1, 7, &keys), node(2, 7, &keys));
    let mut is_of_level_7 = |a: &mut Node| {
        let datagram = a.sessions.seal_message(b.address, b"hello".to_vec());
        b.sessions.former.open(&datagram).is_some()
    };
    assert!(is_of_level_7(&mut a));
    a.sessions.raise_level(Level(8));
    a.sessions.raise_level(Level(7));
    a.sessions.set_keys(&keys);
    assert!(!is_of_level_7(&mut a));
}
