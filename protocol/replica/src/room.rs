//! Keeping metadata within the capacity of every node that has a replica of it.
//!
//! A follower cannot refuse an entry that its group has committed, so the leader must refuse to propose it. Each node
//! tells its peers how much room it has for metadata, and a leader's user asks [`Leader::has_room_for`] before a change
//! that adds any. Changes that add none always go ahead, so deleting always works.
//!
//! [`Leader::has_room_for`]: crate::Leader::has_room_for

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;

use larkfs_base::NodeId;
use larkfs_host::disk::MetadataRoom;

/// A group stops growing when the room falls to this fraction of its own size. So one group that grows without end
/// leaves room for the smaller groups on its nodes.
const GROUP_BYTES_PER_ROOM_BYTE_MAX: u64 = 16;

/// The last that is known of the room on this node and its peers.
#[derive(Default)]
pub struct Rooms {
    own: Cell<MetadataRoom>,
    peers: RefCell<BTreeMap<NodeId, MetadataRoom>>,
}

impl Rooms {
    pub fn own(&self) -> MetadataRoom {
        self.own.get()
    }

    pub fn set_own(&self, room: MetadataRoom) {
        self.own.set(room);
    }

    pub fn note_peer(&self, peer: NodeId, room: MetadataRoom) {
        self.peers.borrow_mut().insert(peer, room);
    }

    /// By how much a group of `group_bytes` may grow. `None` among the `followers` stands for one that is down.
    ///
    /// Every replica must stay within its capacity. But a disk that other programs have filled must not stop the
    /// group, so only a majority needs free space on its disks. The rest fall behind until they have some.
    pub fn for_group(&self, group_bytes: u64, followers: impl Iterator<Item = Option<NodeId>>) -> u64 {
        let peers = self.peers.borrow();
        let rooms = followers.map(|node| node.and_then(|it| peers.get(&it).copied()).unwrap_or_default());
        let mut rooms: Vec<MetadataRoom> = rooms.chain([self.own()]).collect();
        rooms.sort_by_key(|room| room.on_disk_bytes);
        let on_most_disks = rooms[(rooms.len() - 1) / 2].on_disk_bytes;
        let least = rooms.iter().map(|room| room.in_capacity_bytes).fold(on_most_disks, u64::min);
        least.saturating_sub(group_bytes / GROUP_BYTES_PER_ROOM_BYTE_MAX)
    }
}
