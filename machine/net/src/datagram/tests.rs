//! Datagrams that are forged, replayed or out of order.

use super::*;
use crate::Keys;

fn node(port: u16, keys: &Keys) -> Sessions {
    Sessions::with(([127, 0, 0, 1], port).into(), Boot(keys::random()), keys)
}

/// Sends `payload`, with a ticket fetched if need be. Returns the datagram that was taken.
fn converse(from: &mut Sessions, to: &mut Sessions, payload: &[u8]) -> Option<Vec<u8>> {
    let mut datagram = from.seal_message(to.address, payload.to_vec());
    loop {
        match to.open(&datagram)? {
            Opened::Message { payload: taken, .. } => return (taken == payload).then_some(datagram),
            Opened::Reply { datagrams, .. } => match from.open(&datagrams[0])? {
                Opened::Reply { mut datagrams, .. } => datagram = datagrams.pop()?,
                Opened::Message { .. } => return None,
            },
        }
    }
}

fn takes(node: &mut Sessions, datagram: &[u8]) -> bool {
    matches!(node.open(datagram), Some(Opened::Message { .. }))
}

#[test]
fn a_recorded_datagram_is_never_taken_again() {
    let keys = Keys::generate().parse().unwrap();
    let (mut a, mut b, mut c) = (node(1, &keys), node(2, &keys), node(3, &keys));
    let recorded: Vec<_> = (0..100).map(|n| converse(&mut a, &mut b, &[n]).unwrap()).collect();
    converse(&mut a, &mut c, b"hello").unwrap();
    let mut restarted = node(2, &keys);
    converse(&mut a, &mut restarted, b"hello").unwrap();
    for node in [&mut a, &mut b, &mut c, &mut restarted] {
        assert!(!recorded.iter().any(|datagram| takes(node, datagram)));
    }
}

#[test]
fn datagrams_may_overtake_one_another() {
    let keys = Keys::generate().parse().unwrap();
    let (mut a, mut b) = (node(1, &keys), node(2, &keys));
    converse(&mut a, &mut b, b"hello").unwrap();
    let sent: Vec<_> = (0..8).map(|n| a.seal_message(b.address, vec![n])).collect();
    assert!(sent.iter().rev().all(|datagram| takes(&mut b, datagram)));
}

#[test]
fn a_restarted_sender_is_heard_at_once() {
    let keys = Keys::generate().parse().unwrap();
    let mut b = node(2, &keys);
    (0..3).for_each(|_| assert!(converse(&mut node(1, &keys), &mut b, b"hello").is_some()));
}

#[test]
fn forged_or_damaged_datagrams_get_no_answer_and_take_no_memory() {
    let keys = Keys::generate().parse().unwrap();
    let (mut a, mut b) = (node(1, &keys), node(2, &keys));
    assert!(converse(&mut node(1, &Keys::generate().parse().unwrap()), &mut b, b"hello").is_none());
    converse(&mut a, &mut b, b"hello").unwrap();
    let good = a.seal_message(b.address, b"hello".to_vec());
    for at in 0..good.len() {
        let mut bad = good.clone();
        bad[at] ^= 1;
        assert!(b.open(&bad).is_none() && b.open(&good[..at]).is_none());
    }
    assert_eq!(b.senders.len(), 1);
}
