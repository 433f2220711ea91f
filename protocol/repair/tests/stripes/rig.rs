//! A few nodes and one group, with the test in the council's place.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use larkfs_base::{Bytes, Incarnation, Instant, LeaseId, NodeId, ReplicaId, Segment, ShardId, Span};
use larkfs_host::Class;
use larkfs_log::{Log, SaveError, Seniority};
use larkfs_map::{
    ClusterMap, Council, Group, HeldLease, LeaseState, Member, Petition, Ruling, Slot, Standing, View,
};
use larkfs_repair::{Repair, fetch};
use larkfs_store::{Store, slot_of};
use larkfs_stripe::{Fragment, locate};
use larkfs_world::{Computer, World};

pub struct Node {
    pub computer: Computer,
    pub view: View,
    pub store: Store,
    pub repair: Repair,
    pub log: Log,
}

/// Node 0 has no slot. It is the writer, and hears petitions.
pub struct Rig {
    pub world: World,
    pub nodes: Vec<Node>,
    pub map: ClusterMap,
    petitions: Rc<RefCell<Vec<Petition>>>,
}

pub fn id(index: usize) -> NodeId {
    NodeId(index as u32 + 1)
}

pub fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

pub fn contents(len: usize) -> Bytes {
    (0..len).map(|at| (at / 61 + at + len) as u8).collect()
}

impl Rig {
    /// Nodes 1 to `slots` make the group.
    pub fn new(slots: usize, spares: usize, capacity_bytes: impl Fn(usize) -> usize) -> Rig {
        let world = World::new(slots as u64);
        let computers: Vec<Computer> = (0..=slots + spares).map(|_| world.add_computer()).collect();
        let member = |computer: &Computer| Member {
            name: String::new(),
            address: computer.address(),
            zone: None,
            capacity_bytes: capacity_bytes(computer.index()) as u64,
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
        let slots = (1..=slots).map(|index| Slot { node: id(index), previous: None }).collect();
        let map = ClusterMap {
            version: 1,
            data_fragments_max: 8,
            council: Council {
                version: 1,
                seats: vec![ReplicaId { node: id(0), incarnation: Incarnation(0) }],
            },
            members: computers.iter().map(|computer| (id(computer.index()), member(computer))).collect(),
            groups: vec![Group { version: 1, slots, suspected_at: 0, former_holders: Vec::new() }],
            ..ClusterMap::default()
        };
        let nodes: Vec<Node> = computers.into_iter().map(|computer| boot(computer, &map)).collect();
        let petitions: Rc<RefCell<Vec<Petition>>> = Rc::default();
        let heard = petitions.clone();
        nodes[0].view.rpc().serve(move |_, petition| {
            heard.borrow_mut().push(petition);
            async { Ruling::Granted }
        });
        Rig { world, nodes, map, petitions }
    }

    pub fn roomy(slots: usize, spares: usize) -> Rig {
        Rig::new(slots, spares, |_| 1 << 30)
    }

    pub fn edit(&mut self, edit: impl FnOnce(&mut ClusterMap)) {
        edit(&mut self.map);
        self.map.version += 1;
        for node in self.nodes.iter().filter(|node| node.computer.is_running()) {
            let (view, map) = (node.view.clone(), self.map.clone());
            node.computer.run(async move { view.replace_map(map) });
        }
    }

    pub fn switch_off(&mut self, index: usize) {
        self.nodes[index].computer.lose_power();
        self.edit(|map| map.members.get_mut(&id(index)).unwrap().lease_state = LeaseState::Ended);
    }

    pub fn switch_on(&mut self, index: usize) {
        self.edit(|map| map.members.get_mut(&id(index)).unwrap().lease_state = LeaseState::Live);
        self.nodes[index].computer.restart();
        self.nodes[index] = boot(self.nodes[index].computer.clone(), &self.map);
    }

    pub fn move_slot(&mut self, from: usize, to: usize) {
        self.edit(|map| {
            let slot = map.groups[0].slot_of(id(from)).unwrap();
            map.groups[0].slots[slot] = Slot { node: id(to), previous: Some(id(from)) };
            map.groups[0].version += 1;
        });
    }

    /// Lets time pass, granting petitions.
    pub fn run_for(&mut self, span: Duration) {
        let end = self.world.now() + span;
        while self.world.now() < end {
            self.world.run_for(Duration::from_millis(10));
            for petition in self.petitions.take() {
                let Petition::SlotFilled { version, slot, .. } = petition else { continue };
                if version == self.map.groups[0].version {
                    self.edit(|map| map.groups[0].slots[slot].previous = None);
                }
            }
        }
    }

    pub fn is_settled(&self) -> bool {
        let mut running = self.nodes.iter().filter(|node| node.computer.is_running());
        self.map.groups[0].slots.iter().all(|slot| slot.previous.is_none())
            && running.all(|node| node.view.report().fragments_missing == 0)
    }

    pub fn try_save(&self, len: usize) -> Result<Segment, SaveError> {
        self.nodes[0].view.set_cluster_space(self.nodes[1..].iter().map(|node| node.store.space()).sum());
        let log = self.nodes[0].log.clone();
        let save = async move {
            log.save(ShardId(0), contents(len).into(), Class::Save, &Seniority::default())
                .await
                .map(|it| it.segment())
        };
        self.nodes[0].computer.run(save)
    }

    pub fn save(&self, len: usize) -> Segment {
        self.try_save(len).unwrap()
    }

    pub fn time_save(&self, len: usize) -> Duration {
        let began = self.world.now();
        self.save(len);
        self.world.now() - began
    }

    pub fn owner(&self, fragment: Fragment) -> usize {
        slot_of(&self.map, fragment).unwrap().node.0 as usize - 1
    }

    /// How many of its fragments are sound at their running owners.
    pub fn sound_fragments(&self, segment: Segment) -> usize {
        let is_sound = |&fragment: &Fragment| {
            let Node { computer, store, .. } = &self.nodes[self.owner(fragment)];
            let store = store.clone();
            computer.is_running() && computer.run(async move { store.is_sound(fragment).await })
        };
        Fragment::all_of(segment).filter(is_sound).count()
    }

    #[track_caller]
    pub fn assert_whole(&self, segments: &[Segment]) {
        for &segment in segments {
            assert_eq!(self.sound_fragments(segment), segment.layout.fragments());
            let view = self.nodes[0].view.clone();
            let read = self.nodes[0].computer.run(async move {
                let mut read = Vec::new();
                for piece in locate(Span::whole(segment)) {
                    let blocks = fetch(&view, piece.fragment, piece.blocks(), Class::Read).await.unwrap();
                    read.extend_from_slice(&blocks.bytes(piece.bytes).to_bytes());
                }
                read
            });
            assert!(read == contents(segment.len as usize));
        }
    }
}

fn boot(computer: Computer, map: &ClusterMap) -> Node {
    let me = id(computer.index());
    let view = View::new(&computer.rpc(), ReplicaId { node: me, incarnation: Incarnation(0) }, map.clone());
    view.set_lease(Some(HeldLease {
        id: LeaseId { node: me, epoch: map.version },
        valid_until: Instant(u64::MAX),
    }));
    let capacity_bytes = map.members[&me].capacity_bytes;
    computer.clone().run(async move {
        let store = Store::open(&view, capacity_bytes).await.unwrap();
        let repair = Repair::start(&view, &store, seconds(600));
        let log = Log::start(&view);
        Node { computer, log, view, store, repair }
    })
}
