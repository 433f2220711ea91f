//! A simulated cluster, and calls on it that run the world until they return.

use std::rc::Rc;
use std::time::Duration;

use larkfs_base::{Bytes, Ino, MIB};
use larkfs_client::{Access, Client, Handle, Kind, Lock, LockFamily, LockOwner, Lookup, NewInode, Place};
use larkfs_node::{Config, Entry, Node, Settings, Verdict};
use larkfs_world::{Computer, World};

use crate::kernel::KeepingKernel;

/// Long enough for the council to end the lease of a node that it cannot hear.
pub const LEASE_ENDS: Duration = Duration::from_secs(6);

pub struct Workstation {
    pub computer: Computer,
    pub node: Node,
    pub kernel: Rc<KeepingKernel>,
}

pub fn cluster(seed: u64, nodes: usize) -> (World, Vec<Workstation>) {
    cluster_with_disks(seed, nodes, 1 << 30)
}

pub fn cluster_with_disks(seed: u64, nodes: usize, capacity_bytes: u64) -> (World, Vec<Workstation>) {
    cluster_with_caches(seed, nodes, capacity_bytes, 16 * MIB)
}

pub fn cluster_with_caches(
    seed: u64,
    nodes: usize,
    capacity_bytes: u64,
    cache_bytes: usize,
) -> (World, Vec<Workstation>) {
    let world = World::new(seed);
    let computers = world.add_computers(nodes);
    let start = |computer: &Computer| {
        let entry =
            if computer.index() == 0 { Entry::New } else { Entry::Join(vec![computers[0].address()]) };
        let settings = Settings::new(entry, format!("ws{}", computer.index()), capacity_bytes);
        let (rpc, kernel) = (computer.rpc(), Rc::new(KeepingKernel::new(computer.host())));
        let (config, its_kernel) = (Config::new(settings, cache_bytes), kernel.clone());
        let node = computer.run(async move { Node::start(&rpc, config, its_kernel).await.unwrap() });
        Workstation { computer: computer.clone(), node, kernel }
    };
    let stations: Vec<_> = computers.iter().map(start).collect();
    let (node, host) = (stations[0].node.clone(), computers[0].host());
    computers[0].run(async move {
        while nodes >= 3 && node.status().await.health != Verdict::Ok {
            host.sleep(Duration::from_millis(200)).await;
        }
    });
    world.run_for(Duration::from_secs(1));
    (world, stations)
}

pub fn new(kind: Kind) -> NewInode {
    NewInode { kind, mode: 0o755, umask: 0, uid: 0, gid: 0, rdev: 0, contents: Bytes::new() }
}

pub fn noise(seed: u64, len: usize) -> Bytes {
    let mut bytes = vec![0; len];
    fastrand::Rng::with_seed(seed).fill(&mut bytes);
    bytes.into()
}

impl Workstation {
    #[track_caller]
    pub fn run<T: 'static>(&self, calls: impl AsyncFnOnce(Client) -> T + 'static) -> T {
        let client = self.node.client();
        self.computer.run(async move { calls(client).await })
    }

    pub fn count(&self, meter: &str) -> u64 {
        self.computer.host().meters().read().counters.get(meter).copied().unwrap_or(0)
    }

    /// Calls to managers so far.
    pub fn calls(&self) -> u64 {
        self.count("client_asks") + self.count("client_submits")
    }

    pub fn mkdir(&self, dir: Ino, name: &str) -> Ino {
        let name = name.to_owned();
        self.run(async move |fs| fs.make(dir, name.as_bytes(), new(Kind::Directory)).await)
            .unwrap()
            .stat
            .attr
            .ino
    }

    pub fn save(&self, dir: Ino, name: &str, bytes: Bytes) -> Ino {
        let name = name.to_owned();
        self.run(async move |fs| save(&fs, dir, &name, bytes).await)
    }

    /// A handle for writing takes writes even if its node is then cut off, like one that has just been written through.
    pub fn open(&self, ino: Ino, access: Access) -> Handle {
        self.run(async move |fs| open(&fs, ino, access).await)
    }

    /// Takes a lock on the whole file and gives it up. A node that is away loses its locks only to such a rival.
    pub fn contest_lock(&self, ino: Ino, family: LockFamily) {
        let (handle, owner) = (self.open(ino, Access::Write), LockOwner { family, id: u64::MAX });
        self.run(async move |fs| {
            fs.lock(handle, Lock { owner, range: 0..u64::MAX, exclusive: true, pid: 1 }, true).await.unwrap();
            fs.unlock(handle, owner, 0..u64::MAX).await.unwrap();
            fs.release(handle);
        });
    }

    pub fn read_all(&self, handle: Handle) -> Bytes {
        self.run(async move |fs| fs.read(handle, 0, 1 << 30).await).unwrap().to_bytes()
    }
}

/// See [`Workstation::open`].
pub async fn open(fs: &Client, ino: Ino, access: Access) -> Handle {
    let handle = fs.open(ino, access).await.unwrap();
    if access == Access::Write {
        let _or_its_first_write_fails_too = fs.await_listing(handle).await;
    }
    handle
}

/// As the kernel would: looks the name up, creates, writes and closes.
pub async fn save(fs: &Client, dir: Ino, name: &str, bytes: Bytes) -> Ino {
    assert!(matches!(fs.lookup(dir, name.as_bytes()).await, Ok(Lookup::Absent)));
    let (named, handle) = fs.create(dir, name.as_bytes(), new(Kind::File)).await.unwrap();
    for (offset, piece) in (0..).step_by(MIB).zip(bytes.chunks(MIB)) {
        fs.write(handle, Place::At(offset), bytes.slice_ref(piece)).await.unwrap();
    }
    fs.flush(handle, None).await.unwrap();
    fs.release(handle);
    named.stat.attr.ino
}
