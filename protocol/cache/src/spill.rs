//! Giving a chunk a second chance in an idle peer's memory.
//!
//! A holder whose own memory turns over quickly passes the chunks that it drops to a peer with room
//! to spare, remembers where they went, and refers later readers there instead of reading its disk.
//! Only holders do this, so the cluster keeps one such copy and nobody needs a directory. It uses only
//! idle links, and a host never makes room by dropping anything that it has lately used.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use larkfs_base::{Instant, MIB, NodeId, Rope};
use larkfs_host::{Class, Signal};
use larkfs_stripe::Blocks;
use rand::seq::IteratorRandom;

use crate::Cache;
use crate::calls::Keep;
use crate::chunk::{Address, Chunk};

/// Dropped chunks that wait to be sent. More are simply lost.
const WAITING_BYTES_MAX: usize = 2 * MIB;
/// Adjacent chunks with one host share a hint.
const HINTS_MAX: usize = 8192;
const HOSTS_TRIED_MAX: usize = 8;
const REST_WITHOUT_HOST: Duration = Duration::from_secs(1);
const KEEP_TIME_MAX: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Spills {
    waiting: RefCell<VecDeque<Blocks>>,
    waiting_bytes: Cell<usize>,
    more: Signal,
    rests_until: Cell<Instant>,
    /// By first block: the block after the last, and the host.
    hints: RefCell<BTreeMap<Address, (u32, NodeId)>>,
    oldest_first: RefCell<VecDeque<Address>>,
}

impl Spills {
    pub fn host_of(&self, chunk: &Chunk) -> Option<NodeId> {
        let hints = self.hints.borrow();
        let (mut next, mut found) = (chunk.blocks.start, None);
        while next < chunk.blocks.end {
            let (_, &(end, host)) = hints.range(chunk.address_of(0)..=chunk.address_of(next)).next_back()?;
            if end <= next || *found.get_or_insert(host) != host {
                return None;
            }
            next = end;
        }
        found
    }

    /// `peer` has failed to produce `chunk`, and so has probably dropped its neighbours too.
    pub fn forget(&self, chunk: &Chunk, peer: NodeId) {
        let mut hints = self.hints.borrow_mut();
        let fragment = chunk.address_of(0)..chunk.address_of(u32::MAX);
        hints.extract_if(fragment, |_, &mut (_, host)| host == peer).for_each(drop);
    }

    fn remember(&self, chunk: &Chunk, host: NodeId) {
        let (mut hints, mut oldest_first) = (self.hints.borrow_mut(), self.oldest_first.borrow_mut());
        match hints.range_mut(chunk.address_of(0)..=chunk.start()).next_back() {
            Some((_, (end, same))) if *same == host && *end >= chunk.blocks.start => {
                *end = chunk.blocks.end.max(*end)
            }
            _ => {
                hints.insert(chunk.start(), (chunk.blocks.end, host));
                oldest_first.push_back(chunk.start());
            }
        }
        if oldest_first.len() > HINTS_MAX {
            oldest_first.pop_front().map(|oldest| hints.remove(&oldest));
        }
    }
}

impl Cache {
    /// `blocks` have left memory before their time.
    pub(crate) fn spill(&self, blocks: Blocks) {
        let (spills, chunk) = (&self.0.spills, Chunk::of(&blocks));
        if self.is_stored(chunk.fragment)
            && spills.waiting_bytes.get() + chunk.bytes() <= WAITING_BYTES_MAX
            && spills.rests_until.get() <= self.host().now()
            && !self.is_in_use()
            && spills.host_of(&chunk).is_none()
        {
            spills.waiting_bytes.update(|bytes| bytes + chunk.bytes());
            spills.waiting.borrow_mut().push_back(blocks);
            spills.more.notify();
        }
    }

    /// Whether this node's own user needs its link.
    fn is_in_use(&self) -> bool {
        self.is_saving() || self.0.pace.borrow().is_fetching(self.host().now())
    }

    pub(crate) async fn spill_for_ever(self) {
        let (spills, mut host) = (&self.0.spills, None);
        loop {
            let blocks = spills.more.wait_for(|| spills.waiting.borrow_mut().pop_front()).await;
            let chunk = Chunk::of(&blocks);
            host = self.find_host(host, blocks).await;
            spills.waiting_bytes.update(|bytes| bytes - chunk.bytes());
            if let Some(host) = host {
                self.host().meters().add("cache_spilled_bytes", chunk.bytes() as u64);
                spills.remember(&chunk, host);
            } else {
                spills.rests_until.set(self.host().now() + REST_WITHOUT_HOST);
                spills.waiting.borrow_mut().clear();
                spills.waiting_bytes.set(0);
            }
        }
    }

    /// Tries the last host, and then others at random, which are asked before they are sent anything.
    async fn find_host(&self, last: Option<NodeId>, blocks: Blocks) -> Option<NodeId> {
        let (view, keep) = (&self.0.view, Keep(Chunk::of(&blocks)));
        let send = async |host: NodeId, body| {
            let call = view.rpc().call_with_body(host, Class::Background, &keep, body, KEEP_TIME_MAX);
            view.is_responsive(host) && matches!(call.await, Ok((true, _)))
        };
        let body = blocks.into_body();
        if let Some(host) = last
            && send(host, body.clone()).await
        {
            return last;
        }
        let hosts = self.host().random(|random| {
            let map = view.map();
            let mut hosts = map
                .members
                .keys()
                .copied()
                .filter(|&node| node != view.me() && map.is_up(node))
                .choose_multiple(random, HOSTS_TRIED_MAX);
            rand::seq::SliceRandom::shuffle(&mut hosts[..], random);
            hosts
        });
        for host in hosts {
            if send(host, Rope::new()).await && send(host, body.clone()).await {
                return Some(host);
            }
        }
        None
    }

    pub(crate) fn answer_as_host(&self, holder: NodeId, Keep(chunk): Keep, body: &Rope) -> bool {
        let has_room = chunk.is_valid()
            && !self.is_in_use()
            && self.0.memory.borrow().has_idle_room(chunk.bytes(), self.host().now());
        has_room
            && (body.is_empty()
                || self.verify(&chunk, body, holder).inspect(|blocks| self.land(blocks)).is_some())
    }
}
