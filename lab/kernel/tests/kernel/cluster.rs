//! A simulated cluster, and calls on it that run the world until they return.

use std::rc::Rc;
use std::time::Duration;

use larkfs_base::MIB;
use larkfs_host::Host;
use larkfs_kernel::{File, Linux, Program};
use larkfs_node::{Config, Entry, Node, Role, Settings, Verdict};
use larkfs_vfs::{AccessMode, AttrChange, OpenFlags};
use larkfs_world::{Computer, World};

/// Long enough for the council to end the lease of a node that it cannot hear.
pub const LEASE_ENDS: Duration = Duration::from_secs(6);
pub const ARTIST: u32 = 1000;
pub const STORES: usize = 5;
const WITHHELD_SHARE: f64 = 0.3;

pub struct Workstation {
    pub computer: Computer,
    pub linux: Rc<Linux>,
    pub node: Node,
}

/// Five workstations with Linux 5.14, whose threads are never preempted.
pub fn cluster() -> (World, [Workstation; 5]) {
    cluster_with(larkfs_kernel::Settings::default())
}

pub fn cluster_with(kernel: larkfs_kernel::Settings) -> (World, [Workstation; 5]) {
    cluster_on(kernel, Computer::host)
}

pub fn config(index: usize, founder: &Computer) -> Config {
    let entry = if index == 0 { Entry::New } else { Entry::Join(vec![founder.address()]) };
    let role = if index < STORES { Role::Store } else { Role::Cache };
    Config::new(Settings { role, ..Settings::new(entry, format!("ws{index}"), 1 << 30) }, 16 * MIB)
}

/// `host_of` says where each kernel's threads run.
pub fn cluster_on(
    kernel: larkfs_kernel::Settings,
    host_of: fn(&Computer) -> Host,
) -> (World, [Workstation; 5]) {
    let (world, stations) = cluster_of(STORES, kernel, host_of);
    (world, stations.try_into().ok().expect("it has that many"))
}

/// The first [`STORES`] keep the data.
pub fn cluster_of(
    count: usize,
    kernel: larkfs_kernel::Settings,
    host_of: fn(&Computer) -> Host,
) -> (World, Vec<Workstation>) {
    cluster_withholding(0.0, count, kernel, host_of)
}

fn cluster_withholding(
    withheld_share: f64,
    count: usize,
    kernel: larkfs_kernel::Settings,
    host_of: fn(&Computer) -> Host,
) -> (World, Vec<Workstation>) {
    let world = World::new(kernel.seed);
    let computers = world.add_computers(count);
    let stations = Vec::from_iter((0..count).map(|index| {
        let config = Config { withheld_share, ..config(index, &computers[0]) };
        let (computer, rpc) = (computers[index].clone(), computers[index].rpc());
        let kernel = larkfs_kernel::Settings { seed: world.random().u64(..), ..kernel };
        let linux = Linux::new(&host_of(&computer), kernel);
        let (node, linux) =
            computer.run(async move { (linux.start_node(&rpc, config).await.unwrap(), linux) });
        Workstation { computer, linux, node }
    }));
    let (node, host) = (stations[0].node.clone(), computers[0].host());
    computers[0].run(async move {
        while node.status().await.health != Verdict::Ok {
            host.sleep(Duration::from_millis(200)).await;
        }
    });
    world.run_for(Duration::from_secs(1));
    (world, stations)
}

pub fn flags(access: AccessMode) -> OpenFlags {
    OpenFlags { access, ..OpenFlags::default() }
}

pub fn mode(mode: u16) -> AttrChange {
    AttrChange { mode: Some(mode), ..AttrChange::default() }
}

impl Workstation {
    #[track_caller]
    pub fn run<T: 'static>(&self, calls: impl AsyncFnOnce(Program) -> T + 'static) -> T {
        self.run_as(0, calls)
    }

    #[track_caller]
    pub fn run_as<T: 'static>(&self, uid: u32, calls: impl AsyncFnOnce(Program) -> T + 'static) -> T {
        let program = self.linux.program(uid);
        self.computer.run(async move { calls(program).await })
    }

    #[track_caller]
    pub fn on<T: 'static>(&self, file: &Rc<File>, calls: impl AsyncFnOnce(&File) -> T + 'static) -> T {
        let file = file.clone();
        self.computer.run(async move { calls(&file).await })
    }

    pub fn open(&self, path: &'static str) -> Rc<File> {
        Rc::new(self.run(async move |it| it.open(path, OpenFlags::default()).await.unwrap()))
    }

    /// Makes the file, or empties it, and writes it.
    pub fn save(&self, path: &'static str, bytes: impl Into<Vec<u8>>) {
        self.write(path, OpenFlags { truncate: true, ..flags(AccessMode::WriteOnly) }, bytes.into())
    }

    pub fn overwrite(&self, path: &'static str, bytes: impl Into<Vec<u8>>) {
        self.write(path, flags(AccessMode::WriteOnly), bytes.into())
    }

    pub fn append(&self, path: &'static str, bytes: impl Into<Vec<u8>>) {
        self.write(path, OpenFlags { append: true, ..flags(AccessMode::WriteOnly) }, bytes.into())
    }

    fn write(&self, path: &'static str, flags: OpenFlags, bytes: Vec<u8>) {
        self.run(async move |it| {
            let file = it.create(path, flags).await.unwrap();
            file.write(0, bytes).await.unwrap();
            file.close().await.unwrap();
        })
    }
}

/// Runs a test on both kernels, with threads that are preempted at random. Two seeds in eight are run again with managers that
/// withhold tokens at random.
pub fn for_each_seed_with(stall_max: Duration, test: impl Fn(&World, &[Workstation], &mut fastrand::Rng)) {
    with_each_seed(|seed| {
        let kernel = larkfs_kernel::Settings { seed, is_recent: seed % 2 == 1, stall_max };
        for withheld_share in [0.0].into_iter().chain((seed % 8 < 2).then_some(WITHHELD_SHARE)) {
            eprintln!("seed {seed}, with a share of {withheld_share} of the tokens withheld");
            let (world, stations) = cluster_withholding(withheld_share, STORES, kernel, Computer::host);
            test(&world, &stations, &mut world.random())
        }
    })
}

/// `LARKFS_SEEDS=100..200` runs other seeds.
pub fn with_each_seed(test: impl Fn(u64)) {
    let chosen = std::env::var("LARKFS_SEEDS").ok().map(|range| {
        let (start, end) = range.split_once("..").expect("LARKFS_SEEDS must be a range");
        start.parse().unwrap()..end.parse().unwrap()
    });
    let fails = |&seed: &u64| {
        let run = std::panic::AssertUnwindSafe(|| test(seed));
        std::panic::catch_unwind(run).inspect_err(|_| eprintln!("that was seed {seed}")).is_err()
    };
    assert_eq!(Vec::from_iter(chosen.unwrap_or(0..8).filter(fails)), [], "these seeds failed");
}
