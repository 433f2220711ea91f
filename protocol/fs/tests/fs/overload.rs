//! N690 and N691. A manager that is offered more than it can carry.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use larkfs_base::{Bytes, Ino, MIB};
use larkfs_fs::{Client, Kind, SetAttr};
use larkfs_world::World;

use crate::cluster::{Workstation, cluster_with_stores, manager_and_others, new};

const STORES: usize = 6;
const SECOND: Duration = Duration::from_secs(1);
/// What docs/fleet.md allows for requests.
const REQUESTS_BYTES_MAX: usize = 64 * MIB;

thread_local! {
    static HEAP_BYTES: Cell<isize> = const { Cell::new(0) };
}

struct Counting;

#[global_allocator]
static COUNTING: Counting = Counting;

#[expect(unsafe_code, clippy::undocumented_unsafe_blocks, reason = "each passes its caller's promises on")]
// SAFETY: every block comes from the system's allocator, and goes back to it.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        HEAP_BYTES.set(HEAP_BYTES.get() + layout.size() as isize);
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        HEAP_BYTES.set(HEAP_BYTES.get() - layout.size() as isize);
        unsafe { System.dealloc(block, layout) }
    }
}

fn total(ws: &[Workstation], meter: &str) -> u64 {
    ws.iter().map(|it| it.count(meter)).sum()
}

async fn create(fs: Client, number: usize) {
    fs.make(Ino::ROOT, format!("frame {number}").as_bytes(), new(Kind::File)).await.unwrap();
}

/// Machines that create files in one directory.
struct Crowd {
    world: World,
    ws: Vec<Workstation>,
    begun: Rc<Cell<usize>>,
    ended: Rc<Cell<usize>>,
}

impl Crowd {
    fn new(seed: u64, machines: usize) -> Crowd {
        let (world, ws) = cluster_with_stores(seed, STORES + machines, STORES, 1 << 30, MIB);
        Crowd { world, ws, begun: Rc::default(), ended: Rc::default() }
    }

    /// Begins so many calls in each second, however many are waiting. Returns how many have ended in each.
    fn offer(&self, rate: usize, seconds: u32) -> Vec<usize> {
        let (gap, end) = (SECOND * (self.ws.len() - STORES) as u32 / rate as u32, SECOND * seconds);
        for it in &self.ws[STORES..] {
            let (host, fs) = (it.computer.host(), it.node.fs());
            let (begun, ended, end) = (self.begun.clone(), self.ended.clone(), host.now() + end);
            it.computer.spawn(async move {
                host.sleep(host.jitter(gap * 2)).await;
                while host.now() < end {
                    let (call, ended) = (create(fs.clone(), begun.get()), ended.clone());
                    begun.update(|count| count + 1);
                    host.spawn(async move { (call.await, ended.update(|count| count + 1)).0 });
                    host.sleep(gap).await;
                }
            });
        }
        let second = |_| {
            let before = self.ended.get();
            self.world.run_for(SECOND);
            self.ended.get() - before
        };
        (0..seconds).map(second).collect()
    }

    fn waiting(&self) -> usize {
        self.begun.get() - self.ended.get()
    }
}

fn report(ws: &[Workstation]) {
    for m in [
        "manager_changes",
        "client_submits",
        "rpc_probes",
        "rpc_silences",
        "rpc_calls_asked_after",
        "rpc_requests_seated",
        "rpc_requests_sent_back",
        "rpc_requests_beyond_bound",
        "manager_terms",
        "replica_abdications_for_lag",
        "replica_leaders_given_up",
        "council_leases_lost",
        "council_lease_lapses",
        "rpc_messages_sent",
        "rpc_path_reviews",
    ] {
        print!("{m} {}, ", total(ws, m));
    }
    println!();
}

/// Finds the best rate by offering ever more, and then offers twice that.
fn offer_twice_the_best(crowd: &Crowd) {
    let Crowd { world, ws, .. } = crowd;
    let (mut best, mut offered) = (0, 500);
    while crowd.waiting() < offered * 2 {
        best = best.max(crowd.offer(offered, 3)[1..].iter().sum::<usize>() / 2);
        offered += offered / 4;
    }
    assert!(world.run_until(20 * SECOND, || crowd.waiting() == 0));

    let rates = crowd.offer(2 * best, 20);
    let (waiting, began) = (crowd.waiting(), world.now());
    let has_recovered = world.run_until(120 * SECOND, || crowd.waiting() == 0);
    println!("best {best} {rates:?} waiting {waiting} took {:?}", world.now() - began);
    report(ws);
    let level = best * 8 / 10;
    assert!(rates.chunks(5).all(|it| it.iter().sum::<usize>() >= 5 * level), "{rates:?}, against {best}");
    assert!(has_recovered && world.now() - began < SECOND * (waiting / level + 2) as u32);
    assert_eq!(total(ws, "council_leases_lost") + total(ws, "council_lease_lapses"), 0);
}

#[test]
fn a_manager_that_lacks_processor_time_levels_off_and_recovers() {
    let crowd = Crowd::new(93, 30);
    crowd.ws[..STORES].iter().for_each(|it| it.computer.set_message_time(Duration::from_micros(200)));
    offer_twice_the_best(&crowd);
}

#[test]
fn a_manager_that_waits_for_its_disks_levels_off_and_recovers() {
    let crowd = Crowd::new(94, 30);
    for store in &crowd.ws[..STORES] {
        store.computer.set_message_time(Duration::from_micros(20));
        store.computer.set_disk_latency(Duration::from_millis(500));
        store.computer.steady_disk();
    }
    offer_twice_the_best(&crowd);
}

#[test]
fn a_flood_takes_no_more_of_its_managers_memory_than_the_manual_allows() {
    let crowd = Crowd::new(95, 30);
    let Crowd { world, ws, .. } = &crowd;
    let freed_by_killing = |it: &Workstation| {
        let before = HEAP_BYTES.get();
        it.computer.kill();
        before - HEAP_BYTES.get()
    };
    ws[..STORES].iter().for_each(|it| it.computer.set_disk_latency(2 * SECOND));
    crowd.offer(30_000, 1);
    world.run_for(SECOND);
    report(ws);
    let manager = manager_and_others(ws, Ino::ROOT).0;
    let claimed = manager.computer.rpc().bytes_claimed();
    let taken = freed_by_killing(manager) as usize;
    println!("claimed {claimed} taken {taken}");
    assert!(taken < REQUESTS_BYTES_MAX, "the manager had {} MiB", taken / MIB);
    ws[..STORES].iter().for_each(|it| it.computer.set_disk_latency(SECOND / 1000));
    assert!(world.run_until(30 * SECOND, || crowd.waiting() == 0), "{} calls wait", crowd.waiting());
}

#[test]
fn a_flood_at_one_directory_holds_up_no_other_file_of_its_manager() {
    let crowd = Crowd::new(96, 20);
    let Crowd { world, ws, .. } = &crowd;
    let (bystander, (manager, others)) = (&ws[STORES], manager_and_others(ws, Ino::ROOT));
    let (file, slow) = (bystander.save(Ino::ROOT, "own", Bytes::new()), others[0]);
    assert!(file.shard() == Ino::ROOT.shard() && slow.computer.index() < STORES);
    world.run_for(10 * SECOND);
    slow.run(async |fs| fs.readdir(fs.opendir(Ino::ROOT).await?, 0, 10).await).unwrap();
    slow.computer.pause();
    crowd.offer(30_000, 1);
    report(ws);
    assert!(
        crowd.ended.get() == 0 && manager.count("rpc_requests_sent_back") > 0,
        "the flood has not waited"
    );

    let (began, set) = (world.now(), SetAttr { mode: Some(0o600), ..SetAttr::default() });
    bystander.run(async move |fs| fs.setattr(file, set).await).unwrap();
    assert!(world.now() - began < SECOND / 50, "it took {:?}", world.now() - began);
    assert!(world.run_until(10 * SECOND, || crowd.waiting() == 0), "{} calls wait", crowd.waiting());
    println!("all {:?}", world.now() - began);
    report(ws);
}
