//! What has reached a process that [pays for each message](crate::Computer::set_message_time), and is yet to be read.
//!
//! As on a real machine, datagrams have a thread and a buffer of their own, and connections are read in turn, a few at a time.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;

use crate::process::{DATAGRAMS_WAITING_MAX, Input};

const CONNECTIONS_PER_TURN_MAX: usize = 8;
const MESSAGES_PER_READ_MAX: usize = 256;

#[derive(Default)]
pub(crate) struct Inbox {
    /// Datagrams and finished jobs.
    prompt: Vec<Input>,
    datagrams: usize,
    connections: BTreeMap<SocketAddr, VecDeque<Input>>,
    readable: VecDeque<SocketAddr>,
}

impl Inbox {
    pub fn is_empty(&self) -> bool {
        self.prompt.is_empty() && self.readable.is_empty()
    }

    /// False for a datagram that finds no room.
    pub fn push(&mut self, input: Input) -> bool {
        match input {
            Input::Message(peer, _) | Input::ConnectionLost(peer) => {
                let unread = self.connections.entry(peer).or_default();
                self.readable.extend(unread.is_empty().then_some(peer));
                unread.push_back(input);
            }
            Input::Datagram(..) if self.datagrams == DATAGRAMS_WAITING_MAX => return false,
            Input::Datagram(..) | Input::Job(_) => {
                self.datagrams += usize::from(matches!(input, Input::Datagram(..)));
                self.prompt.push(input);
            }
        }
        true
    }

    /// What one turn takes in.
    pub fn read(&mut self) -> Vec<Input> {
        self.datagrams = 0;
        let mut read = std::mem::take(&mut self.prompt);
        for _ in 0..CONNECTIONS_PER_TURN_MAX.min(self.readable.len()) {
            let peer = self.readable.pop_front().expect("it was counted");
            let unread = self.connections.entry(peer).or_default();
            read.extend(unread.drain(..MESSAGES_PER_READ_MAX.min(unread.len())));
            self.readable.extend((!unread.is_empty()).then_some(peer));
        }
        read
    }
}
