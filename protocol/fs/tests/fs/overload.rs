//! N690 and N691. A manager that is offered more than it can carry.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use larkfs_base::{Bytes, Ino, MIB};
use larkfs_fs::{Access, Client, Kind, Place, SetAttr};
use larkfs_world::World;

use crate::cluster::{Workstation, cluster_with_stores, manager_and_others, new, noise, time_of};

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

/// Finds the best rate by offering ever more, and then offers twice that.
fn offer_twice_the_best(crowd: &Crowd) {
    let Crowd { world, ws, .. } = crowd;
    // Answers come in bursts, so each rate counts until its last call has ended.
    let carried = |offered| {
        let (began, before) = (world.now(), crowd.ended.get());
        crowd.offer(offered, 4);
        assert!(world.run_until(20 * SECOND, || crowd.waiting() == 0));
        ((crowd.ended.get() - before) as f64 / (world.now() - began).as_secs_f64()) as usize
    };
    let best = [1500, 2000, 2500].map(carried).into_iter().max().unwrap();
    assert!(best < 2400, "it has not been saturated");

    let rates = crowd.offer(2 * best, 10);
    let (waiting, began, level) = (crowd.waiting(), world.now(), best * 8 / 10);
    let has_recovered = world.run_until(SECOND * (waiting / level + 5) as u32, || crowd.waiting() == 0);
    println!("at best {best}, then {rates:?}; the last {waiting} took {:?}", world.now() - began);
    assert!(rates[4..].iter().sum::<usize>() >= rates[4..].len() * level, "it has not levelled off");
    assert!(has_recovered, "{} calls still wait", crowd.waiting());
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
    let manager = manager_and_others(ws, Ino::ROOT).0;
    let taken = freed_by_killing(manager) as usize;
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
    let chmod = |mode| {
        let set = SetAttr { mode: Some(mode), ..SetAttr::default() };
        bystander.run(async move |fs| fs.setattr(file, set).await).unwrap()
    };
    chmod(0o640);
    ws[..STORES].iter().for_each(|it| it.computer.set_message_time(Duration::from_micros(2)));
    slow.computer.pause();
    crowd.offer(30_000, 1);
    assert!(
        crowd.ended.get() == 0 && manager.count("rpc_requests_sent_back") > 0,
        "the flood has not waited"
    );

    let began = world.now();
    chmod(0o600);
    assert!(world.now() - began < SECOND / 50, "it took {:?}", world.now() - began);
    assert!(world.run_until(10 * SECOND, || crowd.waiting() == 0), "{} calls wait", crowd.waiting());
}

#[test]
fn a_change_that_waits_for_long_is_sent_again_only_once() {
    let Crowd { world, ws, .. } = Crowd::new(97, 1);
    ws[STORES].run(async |fs| create(fs, 0).await);
    for store in &ws[..STORES] {
        store.computer.set_disk_latency(7 * SECOND);
        store.computer.steady_disk();
    }
    let (began, before) = (world.now(), total(&ws, "manager_changes") - total(&ws, "client_submits"));
    ws[STORES].run(async |fs| create(fs, 1).await);
    assert!(world.now() - began >= 13 * SECOND);
    assert_eq!(total(&ws, "manager_changes") - total(&ws, "client_submits"), before + 1);
}

#[test]
fn a_change_does_not_stay_with_a_manager_that_has_lost_its_replicas() {
    let Crowd { world, ws, .. } = Crowd::new(98, 1);
    ws[STORES].run(async |fs| create(fs, 0).await);
    let manager = manager_and_others(&ws, Ino::ROOT).0;
    let others = ws[..STORES].iter().filter(|it| it.computer.index() != manager.computer.index());
    others.for_each(|it| world.cut(&manager.computer, &it.computer));
    let call = ws[STORES].computer.spawn(create(ws[STORES].node.fs(), 1));
    assert!(world.run_until(7 * SECOND, || call.is_ready()));
}

/// N1041. The calls that wait for the slow machine cost the manager nothing, so they must not shut their node's window.
#[test]
fn calls_that_wait_for_a_slow_writer_hold_up_no_other_file() {
    let Crowd { world, ws, .. } = Crowd::new(99, 2);
    let (sound, slow, reader) = (&ws[0], &ws[STORES], &ws[STORES + 1]);
    let [log, frames @ ..] =
        std::array::from_fn::<_, 31, _>(|it| sound.save(Ino::ROOT, &it.to_string(), noise(0, 70_000)));
    let handles = frames.map(|it| slow.open_with_token(it));
    slow.computer.set_link_rate(Some(5_000_000));
    handles.iter().for_each(|&it| slow.write(it, Place::At(0), noise(1, 200_000)).unwrap());
    let reads = frames.map(|ino| {
        let fs = reader.node.fs();
        reader.computer.spawn(async move { fs.fill_pages(fs.open(ino, Access::Read).await?, 0, 4096).await })
    });
    let (began, writing, following) =
        (world.now(), sound.open(log, Access::Write), reader.open(log, Access::Read));
    while !reads.iter().all(|it| it.is_ready()) {
        sound.write(writing, Place::At(0), noise(2, 10)).unwrap();
        let took = time_of(&world, || drop(reader.fill(log, following).unwrap()));
        assert!(took < SECOND, "after {:?}, a read of the log took {took:?}", world.now() - began);
        world.run_for(SECOND / 10);
    }
    assert!(world.now() - began > 8 * SECOND, "the frames came too soon");
}
