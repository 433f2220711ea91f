//! A cluster with a fixed map, and files whose every byte the tests know.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use futures::future::try_join_all;
use larkfs_base::{
    Bytes, ClusterId, GroupId, Incarnation, Layout, MIB, NodeId, ReplicaId, Segment, SegmentId, ShardId, Span,
};
use larkfs_cache::{Cache, ReadAhead, ReadError};
use larkfs_host::Class;
use larkfs_map::{ClusterMap, Edit, Group, LeaseState, Member, Slot, Standing, View};
use larkfs_store::Store;
use larkfs_stripe::{Fragment, encode};
use larkfs_world::{Computer, Outcome, World};

pub const STRIPE_WIDTH: usize = 10;
const SEGMENT_BYTES: usize = 4 * MIB;

pub struct Studio {
    pub world: World,
    pub nodes: Vec<Node>,
    /// The first of `nodes`, which alone are in groups.
    holders: usize,
    segments_made: Cell<u64>,
    pub random: RefCell<fastrand::Rng>,
}

#[derive(Clone)]
pub struct Node {
    pub computer: Computer,
    pub view: View,
    pub store: Store,
    pub cache: Cache,
}

#[derive(Clone)]
pub struct File {
    pub segments: Rc<[Segment]>,
    bytes: Bytes,
}

pub fn id_of(index: usize) -> NodeId {
    NodeId(index as u32 + 1)
}

impl Studio {
    pub fn new(seed: u64, holders: usize, others: usize, cache_bytes: impl Fn(usize) -> usize) -> Studio {
        let world = World::new(seed);
        let computers = world.add_computers(holders + others);
        let member = |computer: &Computer| Member {
            name: computer.index().to_string(),
            address: computer.address(),
            zone: None,
            capacity_bytes: 1 << 30,
            incarnation: Incarnation(0),
            standing: Standing::Serving,
            lease_epoch: 1,
            lease_state: LeaseState::Live,
            condition: Default::default(),
            is_forgotten: false,
            machine_tag: 0,
            is_restarting: false,
            given_back: 0,
            role: Default::default(),
        };
        let slot = |index| Slot { node: id_of(index % holders), previous: None };
        let group = |first| Group {
            version: 1,
            slots: (first..first + STRIPE_WIDTH).map(slot).collect(),
            suspected_at: 0,
            former_holders: Vec::new(),
        };
        let map = ClusterMap {
            cluster: ClusterId(1),
            version: 1,
            members: computers.iter().map(|computer| (id_of(computer.index()), member(computer))).collect(),
            groups: (0..holders).map(group).collect(),
            ..ClusterMap::default()
        };
        let start = |computer: Computer| {
            let replica = ReplicaId { node: id_of(computer.index()), incarnation: Incarnation(0) };
            let view = View::new(&computer.rpc(), replica, map.clone());
            let opener = view.clone();
            let store = computer.run(async move { Store::open(&opener, 1 << 30).await.unwrap() });
            let cache = Cache::start(&view, &store, cache_bytes(computer.index()));
            Node { computer, view, store, cache }
        };
        let nodes = computers.into_iter().map(start).collect();
        Studio { random: RefCell::new(world.random()), world, nodes, holders, segments_made: Cell::new(0) }
    }

    pub fn set_links(&self, megabits_per_second: u64) {
        self.nodes.iter().for_each(|node| node.computer.set_link_rate(Some(megabits_per_second * 1_000_000)));
    }

    /// In a studio's first segment, node `i` holds fragment `i`.
    pub fn publish(&self, len: usize) -> File {
        let mut bytes = vec![0; len];
        self.random.borrow_mut().fill(&mut bytes);
        let bytes = Bytes::from(bytes);
        let segments =
            bytes.chunks(SEGMENT_BYTES).map(|part| self.store_segment(bytes.slice_ref(part))).collect();
        File { segments, bytes }
    }

    pub fn store_segment(&self, data: Bytes) -> Segment {
        let counter = self.segments_made.replace(self.segments_made.get() + 1);
        let segment = Segment {
            id: SegmentId { counter, ..SegmentId::default() },
            shard: ShardId(0),
            group: GroupId((counter as usize * 7 % self.holders) as u32),
            layout: Layout::new((1 << STRIPE_WIDTH) - 1, 0).unwrap(),
            len: data.len() as u32,
        };
        for blocks in encode(segment, &data.into()) {
            let node =
                &self.nodes[(segment.group.0 as usize + usize::from(blocks.fragment().index)) % self.holders];
            let store = node.store.clone();
            node.computer.run(async move { store.restore(blocks).await.unwrap() });
        }
        segment
    }

    pub fn edit_map(&self, nodes: Range<usize>, edit: &Edit) {
        self.nodes[nodes]
            .iter()
            .for_each(|node| node.view.edit_map(node.view.map().version + 1, [edit.clone()]));
    }

    /// Has `readers` load `files` at once, and returns the time of the slowest.
    pub fn load(&self, readers: Range<usize>, files: &[File]) -> Duration {
        let loads: Vec<_> = self.nodes[readers].iter().map(|node| node.start_loading(files)).collect();
        self.finish(loads)
    }

    pub fn finish(&self, loads: Vec<Outcome<Result<(), ReadError>>>) -> Duration {
        let began = self.world.now();
        for load in loads {
            assert!(self.world.run_until(Duration::from_secs(600), || load.is_ready()), "a load never ended");
            load.take().unwrap().unwrap();
        }
        self.world.now() - began
    }

    pub fn total(&self, counter: &str) -> u64 {
        self.nodes.iter().map(|node| node.count(counter)).sum()
    }

    pub fn busiest_sender_bytes(&self) -> u64 {
        self.nodes.iter().map(|node| node.count("cache_served_bytes")).max().unwrap()
    }
}

impl Node {
    pub fn count(&self, counter: &str) -> u64 {
        self.view.host().meters().read().counters.get(counter).copied().unwrap_or(0)
    }

    pub fn fetched_bytes(&self) -> u64 {
        self.count("cache_holder_bytes") + self.count("cache_peer_bytes")
    }

    /// Panics on a wrong byte.
    pub fn read(&self, file: &File, range: Range<usize>) -> Result<(), ReadError> {
        self.computer.run(file.clone().read(self.cache.clone(), range))
    }

    pub fn start_loading(&self, files: &[File]) -> Outcome<Result<(), ReadError>> {
        let (cache, files) = (self.cache.clone(), files.to_vec());
        self.computer.spawn(async move {
            for file in files {
                file.load(&cache).await?;
            }
            Ok(())
        })
    }

    pub fn delete(&self, fragment: Fragment) {
        let store = self.store.clone();
        self.computer.run(async move { store.delete(vec![fragment]).await });
    }
}

impl File {
    pub fn len(&self) -> usize {
        self.bytes.len()
    }

    pub fn fragment(&self, index: usize) -> Fragment {
        Fragment { segment: self.segments[0], index: index as u8 }
    }

    pub fn spans(&self, range: Range<usize>) -> Vec<Span> {
        let span = |(index, &segment): (usize, &Segment)| {
            let base = index * SEGMENT_BYTES;
            let (from, to) = (range.start.max(base), range.end.min(base + segment.len as usize));
            (from < to).then(|| Span { segment, offset: (from - base) as u32, len: (to - from) as u32 })
        };
        self.segments.iter().enumerate().filter_map(span).collect()
    }

    /// Panics on a wrong byte.
    pub async fn read(self, cache: Cache, range: Range<usize>) -> Result<(), ReadError> {
        let parts =
            try_join_all(self.spans(range.clone()).into_iter().map(|span| cache.read(span, Class::Read)))
                .await?;
        let mut expected = &self.bytes[range];
        for piece in parts.iter().flat_map(|part| part.pieces()) {
            expected = expected.strip_prefix(&piece[..]).expect("wrong bytes");
        }
        assert!(expected.is_empty(), "a short read");
        Ok(())
    }

    /// From end to end with read-ahead, as the client does it.
    pub async fn load(&self, cache: &Cache) -> Result<(), ReadError> {
        let mut pattern = ReadAhead::default();
        for start in (0..self.len()).step_by(MIB) {
            let end = self.len().min(start + MIB);
            let advice = pattern.observe(start as u64..end as u64, self.len() as u64).unwrap_or_default();
            let prefetch = async { cache.prefetch(&self.spans(advice.start as usize..advice.end as usize)) };
            futures::join!(self.clone().read(cache.clone(), start..end), prefetch).0?;
        }
        Ok(())
    }
}
