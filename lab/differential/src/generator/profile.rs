//! What one seed concentrates on. Each seed leaves out whole topics and single kinds of call, because some calls hide
//! the bugs that others find: any `stat` refreshes what the kernel has cached. This is known as swarm testing.

use fastrand::Rng;

/// A kind of call, or a short sequence of calls.
#[derive(Clone, Copy, PartialEq)]
pub enum Action {
    Create,
    Open,
    OpenDirectory,
    OpenPath,
    Close,
    Restart,
    ChangeDirectory,
    WorkingDirectory,
    MakeDirectory,
    MakeNode,
    Symlink,
    ReadLink,
    Link,
    Rename,
    RenameDirectory,
    Unlink,
    RemoveDirectory,
    List,
    Stat,
    Access,
    ChangeMode,
    ChangeOwner,
    SetTimes,
    SetXattr,
    SetAcl,
    GetXattr,
    RemoveXattr,
    ListXattrs,
    Read,
    Write,
    ReadStream,
    WriteStream,
    ReadSparse,
    Copy,
    Seek,
    Truncate,
    Allocate,
    Sync,
    Advise,
    Map,
    Load,
    Store,
    SyncMap,
    Unmap,
    Lock,
    TestLock,
}

use Action::*;

/// Without these there would be nothing to call on. The numbers are relative frequencies.
const ALWAYS: &[(Action, u32)] = &[(Create, 6), (Open, 8), (Close, 4), (MakeDirectory, 3)];

const TOPICS: &[&[(Action, u32)]] = &[
    &[(Stat, 10), (Access, 3), (List, 3), (OpenDirectory, 2), (OpenPath, 2), (Restart, 1)],
    &[(ChangeDirectory, 4), (WorkingDirectory, 4), (OpenDirectory, 2), (OpenPath, 2), (Stat, 4)],
    &[(Rename, 6), (RenameDirectory, 6), (Unlink, 3), (RemoveDirectory, 2)],
    &[(Link, 3), (Symlink, 2), (ReadLink, 2), (MakeNode, 1), (Unlink, 3), (Rename, 2)],
    &[(ChangeMode, 8), (ChangeOwner, 8), (SetTimes, 4), (SetAcl, 3), (Access, 3)],
    &[(SetXattr, 4), (SetAcl, 2), (GetXattr, 4), (RemoveXattr, 2), (ListXattrs, 2)],
    &[(Read, 20), (Write, 14), (Truncate, 3), (Seek, 3), (Sync, 2), (ReadStream, 1), (WriteStream, 1)],
    &[(Read, 10), (Write, 8), (Copy, 4), (Allocate, 3), (ReadSparse, 2), (Truncate, 2), (Advise, 1)],
    &[(Map, 4), (Load, 16), (Store, 8), (SyncMap, 1), (Unmap, 1), (Write, 6), (Truncate, 2), (Read, 4)],
    &[(Lock, 10), (TestLock, 4)],
];

/// The choices that hold for a whole run.
pub struct Profile {
    /// Each action, as many times as its weight.
    pub actions: Vec<Action>,
    /// Above this many names, the run removes instead of making.
    pub names_max: usize,
    /// The longest read or write.
    pub transfer_bytes_max: usize,
    pub has_huge_offsets: bool,
    pub has_users: bool,
    pub has_namespaces: bool,
    pub has_partial_privileges: bool,
    /// Whether modes may have the setuid, setgid and sticky bits.
    pub has_special_modes: bool,
    /// Whether paths may contain `..`.
    pub climbs: bool,
    /// Whether data may move by `sendfile` and `splice`.
    pub splices: bool,
    /// How often a call that can take a descriptor or a path gets a descriptor.
    pub descriptor_percent: u8,
    /// Multiples of the usual frequencies.
    pub gap_rate: f64,
    pub pause_rate: f64,
}

impl Profile {
    pub fn draw(rng: &mut Rng) -> Profile {
        let topics_percent = one_of(rng, [25, 40, 60, 100]);
        let mut weights = ALWAYS.to_vec();
        while weights.len() == ALWAYS.len() {
            for topic in TOPICS {
                if rng.u8(..100) < topics_percent {
                    weights.extend(
                        topic.iter().map(|&(action, weight)| (action, weight * one_of(rng, [0, 1, 1, 2, 4]))),
                    );
                }
            }
        }
        Profile {
            actions: weights.iter().flat_map(|&(action, weight)| (0..weight).map(move |_| action)).collect(),
            names_max: one_of(rng, [4, 10, 25, 60]),
            transfer_bytes_max: one_of(rng, [8 << 10, 256 << 10, 2 << 20, 20 << 20]),
            has_huge_offsets: rng.u8(..4) == 0,
            has_users: rng.u8(..4) != 0,
            has_namespaces: rng.bool(),
            has_partial_privileges: rng.u8(..3) == 0,
            has_special_modes: rng.bool(),
            climbs: rng.bool(),
            splices: rng.u8(..4) != 0,
            descriptor_percent: one_of(rng, [10, 40, 80]),
            gap_rate: one_of(rng, [0.25, 0.25, 0.5, 0.5, 1.0, 4.0]),
            pause_rate: one_of(rng, [0.25, 0.25, 0.5, 0.5, 1.0, 4.0]),
        }
    }
}

fn one_of<T: Clone, const N: usize>(rng: &mut Rng, choices: [T; N]) -> T {
    choices[rng.usize(..N)].clone()
}
