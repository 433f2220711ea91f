//! A simulated cluster, and calls on it that run the world until they return.

use std::rc::Rc;
use std::time::Duration;

use larkfs_base::{Bytes, Ino, MIB};
use larkfs_fs::{Access, Client, Handle, Kind, Lock, LockFamily, LockOwner, NewInode, Place, Result};
use larkfs_map::Role;
use larkfs_node::{Config, Entry, Node, Settings, Verdict};
use larkfs_world::{Computer, World};

use crate::kernel::KeepingKernel;
pub use crate::shorthand::Shorthand;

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
    cluster_with_stores(seed, nodes, nodes, capacity_bytes, cache_bytes)
}

/// The first nodes are the stores.
pub fn cluster_with_stores(
    seed: u64,
    nodes: usize,
    stores: usize,
    capacity_bytes: u64,
    cache_bytes: usize,
) -> (World, Vec<Workstation>) {
    let world = World::new(seed);
    let computers = world.add_computers(nodes);
    let start = |computer: &Computer| {
        let entry =
            if computer.index() == 0 { Entry::New } else { Entry::Join(vec![computers[0].address()]) };
        let role = if computer.index() < stores { Role::Store } else { Role::Cache };
        let settings =
            Settings { role, ..Settings::new(entry, format!("ws{}", computer.index()), capacity_bytes) };
        let (rpc, kernel) = (computer.rpc(), Rc::new(KeepingKernel::new(computer.host())));
        let (config, its_kernel) = (Config::new(settings, cache_bytes), kernel.clone());
        let node = computer.run(async move {
            Node::start_fs(&rpc, config, |view, log, cache| Client::start(view, log, cache, its_kernel))
                .await
                .unwrap()
        });
        kernel.attach(node.fs());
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
        let client = self.node.fs();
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
        self.run(async move |fs| fs.make(dir, name.as_bytes(), new(Kind::Directory)).await).unwrap().ino
    }

    pub fn save(&self, dir: Ino, name: &str, bytes: Bytes) -> Ino {
        let name = name.to_owned();
        self.run(async move |fs| save(&fs, dir, &name, bytes).await)
    }

    pub fn open(&self, ino: Ino, access: Access) -> Handle {
        self.run(async move |fs| fs.open(ino, access).await).unwrap()
    }

    /// See [`open_with_token`].
    pub fn open_with_token(&self, ino: Ino) -> Handle {
        self.run(async move |fs| open_with_token(&fs, ino).await)
    }

    pub fn open_emptied(&self, ino: Ino) -> Handle {
        self.run(async move |fs| fs.open_emptied(ino).await).unwrap()
    }

    /// Maps the whole file, so that it can be [stored](KeepingKernel::store) to.
    pub fn map(&self, ino: Ino) -> Handle {
        let handle = self.open(ino, Access::ReadWrite);
        self.fill(ino, handle).unwrap();
        handle
    }

    pub fn fill(&self, ino: Ino, handle: Handle) -> Result<Bytes> {
        let kernel = self.kernel.clone();
        self.run(async move |_| kernel.fill(ino, handle).await)
    }

    pub fn contents(&self, ino: Ino) -> Bytes {
        let handle = self.open(ino, Access::Read);
        let contents = self.read_all(handle);
        self.release(handle);
        contents
    }

    pub fn write(&self, handle: Handle, place: Place, data: impl Into<Bytes>) -> Result<()> {
        let data = data.into();
        self.run(async move |fs| fs.put(handle, place, data).await)
    }

    /// Until its next renewal, the node takes the cluster for huge, and so accepts writes for which there is no room.
    pub fn mislead_about_room(&self) {
        let view = self.node.view();
        view.set_cluster_space(larkfs_map::Space { usable_bytes: 1 << 50, ..view.cluster_space() });
    }

    /// Writes a MiB at each place until one of them is accepted and cannot be saved. Returns how many were accepted.
    pub fn write_beyond_room(&self, world: &World, handle: Handle, place: impl Fn(u64) -> Place) -> u64 {
        let mut count = 0;
        while self.fsync(handle).is_ok() {
            // By then it has forgotten what the stores have told it.
            world.run_for(Duration::from_secs(3));
            self.mislead_about_room();
            self.write(handle, place(count), noise(count, MIB)).unwrap();
            count += 1;
        }
        count
    }

    /// As in Linux, the dirty pages are written first.
    pub fn fsync(&self, handle: Handle) -> Result<()> {
        let kernel = self.kernel.clone();
        self.run(async move |fs| {
            kernel.write_back_all().await;
            fs.fsync(handle).await
        })
    }

    pub fn close(&self, handle: Handle) -> Result<()> {
        let flushed = self.run(async move |fs| fs.flush(handle, None).await);
        self.release(handle);
        flushed
    }

    pub fn release(&self, handle: Handle) {
        self.run(async move |fs| fs.release(handle))
    }

    /// Within the root.
    pub fn rename(&self, from: &'static str, to: &'static str) -> Result<()> {
        self.run(async move |fs| fs.mv(Ino::ROOT, from.as_bytes(), Ino::ROOT, to.as_bytes(), true).await)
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

/// The handle takes writes for a moment even if its node is then cut off, like one that has just been written through.
pub async fn open_with_token(fs: &Client, ino: Ino) -> Handle {
    let handle = fs.open(ino, Access::Write).await.unwrap();
    fs.acquire_write(handle, larkfs_fs::WriteMode::Write).await.unwrap();
    handle
}

/// How long `calls` take.
pub fn time_of(world: &World, calls: impl FnOnce()) -> Duration {
    let began = world.now();
    calls();
    world.now() - began
}

/// The file's manager, and the nodes that have no replica of its shard.
pub fn manager_and_others(ws: &[Workstation], ino: Ino) -> (&Workstation, Vec<&Workstation>) {
    let replicas = ws[0].node.view().map().shard(ino.shard()).unwrap().replicas.clone();
    let manager = ws.iter().find(|it| it.node.view().replica() == replicas[0]).unwrap();
    (manager, ws.iter().filter(|it| !replicas.contains(&it.node.view().replica())).collect())
}

/// As the kernel would: looks the name up, creates, writes and closes.
pub async fn save(fs: &Client, dir: Ino, name: &str, bytes: Bytes) -> Ino {
    assert!(matches!(fs.lookup(dir, name.as_bytes()).await, Ok(None)));
    let (attr, handle) = fs.create(dir, name.as_bytes(), new(Kind::File), Access::Write).await.unwrap();
    for (offset, piece) in (0..).step_by(MIB).zip(bytes.chunks(MIB)) {
        fs.put(handle, Place::At(offset), bytes.slice_ref(piece)).await.unwrap();
    }
    fs.flush(handle, None).await.unwrap();
    fs.release(handle);
    attr.ino
}
