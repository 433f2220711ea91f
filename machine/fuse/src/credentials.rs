//! The groups and capabilities of the thread that made a request, which the request does not carry.
//!
//! Anybody can have every capability, by making a user namespace. As in the kernel, a capability therefore counts
//! only over a file whose owner has an id in that namespace.

use std::fs;
use std::ops::Range;

use rustix::thread::CapabilitySet;

use crate::wire::abi::InHeader;

/// What `/proc` shows of a caller's identity.
pub(crate) struct Credentials {
    pub groups: Vec<u32>,
    capabilities: CapabilitySet,
    /// `None` if the caller is in the node's own user namespace, where every id has a meaning.
    mapped: Option<MappedIds>,
}

/// The ids that another user namespace maps, numbered as the node numbers them.
struct MappedIds {
    users: Vec<Range<u64>>,
    groups: Vec<Range<u64>>,
}

/// Whether the caller has the capability over every file. Of the callers that the node cannot see, only root does.
pub(crate) fn is_capable(caller: InHeader, capability: CapabilitySet) -> bool {
    Credentials::of(caller).map_or(caller.uid == 0, |it| it.has_everywhere(capability))
}

impl Credentials {
    /// `None` if the node cannot see the thread, as from inside a container. Also `None` if the kernel is acting
    /// under another identity than the thread's own, as overlayfs does.
    pub fn of(caller: InHeader) -> Option<Credentials> {
        let read = |file| crate::caller::read(caller.pid, file);
        let status = read("status")?;
        let field = |name| status.lines().find_map(|line| line.strip_prefix(name));
        // The last of the four ids is the one that file systems go by.
        if numbers(field("Uid:")?).last()? != caller.uid {
            return None;
        }
        let namespace = |thread: &str| fs::read_link(format!("/proc/{thread}/ns/user")).ok();
        let mapped = match namespace(&caller.pid.to_string()) == namespace("self") {
            true => None,
            false => Some(MappedIds { users: ranges(&read("uid_map")?), groups: ranges(&read("gid_map")?) }),
        };
        let capabilities = u64::from_str_radix(field("CapEff:")?.trim(), 16).ok()?;
        Some(Credentials {
            groups: numbers(field("Groups:")?).collect(),
            capabilities: CapabilitySet::from_bits_retain(capabilities),
            mapped,
        })
    }

    /// Whether the caller has the capability over every file.
    pub fn has_everywhere(&self, capability: CapabilitySet) -> bool {
        self.capabilities.contains(capability) && self.mapped.is_none()
    }

    /// Whether the caller has the capability over a file of this owner, and of this group if one is given.
    pub fn has_over(&self, capability: CapabilitySet, uid: u32, gid: Option<u32>) -> bool {
        let maps = |ranges: &[Range<u64>], id: u32| ranges.iter().any(|range| range.contains(&id.into()));
        let maps_both =
            |ids: &MappedIds| maps(&ids.users, uid) && gid.is_none_or(|gid| maps(&ids.groups, gid));
        self.capabilities.contains(capability) && self.mapped.as_ref().is_none_or(maps_both)
    }
}

fn numbers(text: &str) -> impl Iterator<Item = u32> {
    text.split_whitespace().map_while(|word| word.parse().ok())
}

/// Each line of an id map has the first id inside the namespace, the first id as its reader sees it, and a count.
fn ranges(id_map: &str) -> Vec<Range<u64>> {
    let range = |line| match numbers(line).map(u64::from).collect::<Vec<_>>()[..] {
        [_, first, count] => Some(first..first + count),
        _ => None,
    };
    id_map.lines().filter_map(range).collect()
}
