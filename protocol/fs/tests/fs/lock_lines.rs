//! N692. The line in which a lock's waiters stand: who is served when, and what those who have gone cost the rest.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use futures::channel::oneshot;
use larkfs_base::{Bytes, Ino, MIB};
use larkfs_fs::{Access, Handle, Lock, LockFamily, LockOwner, Refusal, Result};
use larkfs_world::{Outcome, Weather, World};

use crate::cluster::{Workstation, cluster_with_stores, manager_and_others, time_of};

const STORES: usize = 5;
const FAMILIES: [LockFamily; 2] = [LockFamily::Flock, LockFamily::Fcntl];
const WHOLE: Range<u64> = 0..u64::MAX;

fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// Machines that keep no data, with a round trip of 2 ms, and one file.
struct Scene {
    world: World,
    ws: Vec<Workstation>,
    ino: Ino,
    family: LockFamily,
    /// The owners that have got their locks, in order.
    served: Rc<RefCell<Vec<u64>>>,
}

impl Scene {
    fn new(machines: usize, family: LockFamily) -> Scene {
        let (world, ws) = cluster_with_stores(92, STORES + machines, STORES, 1 << 30, MIB);
        let ino = ws[0].save(Ino::ROOT, "locked", Bytes::new());
        ws.iter().for_each(|it| it.release(it.open(ino, Access::Read)));
        world.set_weather(Weather { latency: millis(1), ..Weather::default() });
        Scene { world, ws, ino, family, served: Rc::default() }
    }

    fn machine(&self, index: usize) -> &Workstation {
        &self.ws[STORES + index]
    }

    fn lock(&self, id: u64, range: Range<u64>, exclusive: bool) -> Lock {
        Lock { owner: LockOwner { family: self.family, id }, range, exclusive, pid: 1 }
    }

    fn exclusive(&self, id: u64) -> Lock {
        self.lock(id, WHOLE, true)
    }

    fn shared(&self, id: u64) -> Lock {
        self.lock(id, WHOLE, false)
    }

    fn hold(&self, machine: usize, lock: Lock) -> Handle {
        let handle = self.machine(machine).open(self.ino, Access::Read);
        self.machine(machine).run(async move |fs| fs.lock(handle, lock, true).await).unwrap();
        handle
    }

    /// Waits for the lock until `signal`, and holds it for so long. Returns once it is in line.
    fn visit_unless(
        &self,
        machine: usize,
        lock: Lock,
        time: Duration,
        signal: impl Future<Output = ()> + 'static,
    ) -> Outcome<Result<()>> {
        let (it, served) = (self.machine(machine), self.served.clone());
        let (fs, host, handle) = (it.node.fs(), it.computer.host(), it.open(self.ino, Access::Read));
        let visit = it.computer.spawn(async move {
            fs.lock_unless(handle, lock.clone(), 0, signal).await?;
            served.borrow_mut().push(lock.owner.id);
            host.sleep(time).await;
            fs.unlock(handle, lock.owner, lock.range).await
        });
        self.world.run_for(millis(20));
        visit
    }

    fn visit(&self, machine: usize, lock: Lock, time: Duration) -> Outcome<Result<()>> {
        self.visit_unless(machine, lock, time, std::future::pending())
    }

    /// Takes the lock again and again, for so long each time.
    fn keep_taking(&self, machine: usize, lock: Lock, time: Duration, waits: bool) {
        let it = self.machine(machine);
        let (fs, host, handle) = (it.node.fs(), it.computer.host(), it.open(self.ino, Access::Read));
        it.computer.spawn(async move {
            loop {
                let taken = if waits {
                    fs.lock(handle, lock.clone(), true).await
                } else {
                    fs.try_lock(handle, lock.clone()).await
                };
                if taken.is_ok() {
                    host.sleep(time).await;
                    fs.unlock(handle, lock.owner, lock.range.clone()).await.unwrap();
                }
            }
        });
    }

    /// How long it takes for all of them to end well.
    #[track_caller]
    fn finish(&self, visits: &[Outcome<Result<()>>]) -> Duration {
        let began = self.world.now();
        let has_ended =
            self.world.run_until(Duration::from_secs(60), || visits.iter().all(|it| it.is_ready()));
        assert!(has_ended, "a waiter has starved");
        assert!(visits.iter().all(|it| it.take() == Some(Ok(()))));
        self.world.now() - began
    }

    fn requests(&self) -> u64 {
        self.ws.iter().map(Workstation::calls).sum()
    }
}

#[test]
fn waiters_are_served_in_order_however_long_they_wait_and_whoever_comes_later() {
    for (family, newcomers_wait) in FAMILIES.into_iter().flat_map(|it| [(it, true), (it, false)]) {
        let scene = Scene::new(12, family);
        let holder = scene.hold(0, scene.exclusive(100));
        // Two of each machine, and every third shared.
        let lock = |id| scene.lock(id, WHOLE, id % 3 != 0);
        let visits = Vec::from_iter((0..12).map(|id| scene.visit(id as usize % 6, lock(id), millis(1))));
        (6..12).for_each(|it| scene.keep_taking(it, scene.exclusive(200), millis(1), newcomers_wait));
        scene.world.run_for(millis(7000));
        scene.machine(0).release(holder);
        assert!(scene.finish(&visits) < millis(300));
        assert_eq!(*scene.served.borrow(), Vec::from_iter(0..12), "{family:?}, {newcomers_wait}");
    }
}

#[test]
fn more_shared_waiters_than_are_told_at_once_all_hold_the_lock_together() {
    let scene = Scene::new(10, LockFamily::Flock);
    let holder = scene.hold(0, scene.exclusive(1000));
    (0..150).for_each(|id| drop(scene.visit(id as usize % 10, scene.shared(id), Duration::from_secs(60))));
    scene.machine(0).release(holder);
    assert!(scene.world.run_until(millis(300), || scene.served.borrow().len() == 150));
}

#[test]
fn an_unlock_tells_only_those_who_wait_for_its_bytes() {
    let scene = Scene::new(21, LockFamily::Fcntl);
    let holder = scene.hold(20, scene.lock(100, 0..20, true));
    (0..20).for_each(|id| {
        drop(scene.visit(id as usize, scene.lock(id, id..id + 1, true), Duration::from_secs(60)))
    });
    let (before, owner) = (scene.requests(), scene.exclusive(100).owner);
    scene.machine(20).run(async move |fs| fs.unlock(holder, owner, 17..19).await).unwrap();
    scene.world.run_for(millis(20));
    scene.served.borrow_mut().sort();
    assert_eq!((&scene.served.borrow()[..], scene.requests() - before), (&[17, 18][..], 3));
}

#[test]
fn locks_that_overlap_in_time_do_not_keep_a_waiter_out() {
    for (family, time) in FAMILIES.into_iter().flat_map(|it| [(it, millis(60)), (it, millis(3000))]) {
        for are_shared in [true, false] {
            let scene = Scene::new(7, family);
            for id in 0..6 {
                let lock = if are_shared { scene.shared(id) } else { scene.lock(id, id..id + 1, true) };
                scene.keep_taking(id as usize, lock, time, true);
                scene.world.run_for(time / 6);
            }
            assert!(scene.finish(&[scene.visit(6, scene.exclusive(100), millis(1))]) < 8 * time);
        }
    }
}

#[test]
fn a_shared_holder_can_wait_for_a_child_that_shares_the_lock_while_others_want_it_alone() {
    for family in FAMILIES {
        let scene = Scene::new(3, family);
        let parent = scene.hold(0, scene.shared(100));
        let writers = Vec::from_iter((0..5).map(|id| scene.visit(1, scene.exclusive(id), millis(1))));
        let children =
            |from| (from..from + 5).map(|id| scene.finish(&[scene.visit(0, scene.shared(id), millis(1))]));
        assert!(children(10).sum::<Duration>() < millis(250));
        assert_eq!(children(20).sum::<Duration>(), Duration::ZERO);
        scene.machine(0).release(parent);
        scene.finish(&writers);
    }
}

#[test]
fn nobody_is_refused_or_interrupted_for_a_lock_that_is_only_waited_for() {
    for family in FAMILIES {
        let scene = Scene::new(3, family);
        let holder = scene.hold(0, scene.lock(100, 0..1, false));
        let _writer = scene.visit(1, scene.exclusive(1), millis(1));
        let (more, shared, other) =
            (scene.lock(100, 1..2, true), scene.lock(2, 0..1, false), scene.lock(3, 0..1, false));
        let handle = scene.machine(2).open(scene.ino, Access::Read);
        let took = time_of(&scene.world, || {
            scene.machine(0).run(async move |fs| fs.lock(holder, more, true).await).unwrap();
            scene.machine(2).run(async move |fs| fs.lock(handle, shared, false).await).unwrap();
            scene.machine(2).run(async move |fs| fs.lock_unless(handle, other, 0, async {}).await).unwrap();
        });
        assert!(took < millis(50), "{took:?}");
    }
}

#[test]
fn waiters_that_were_interrupted_or_killed_delay_nobody() {
    let scene = Scene::new(3, LockFamily::Flock);
    let holder = scene.hold(0, scene.exclusive(100));
    let (signals, interrupted): (Vec<_>, Vec<_>) = Iterator::unzip((0..10).map(|id| {
        let (signal, signalled) = oneshot::channel::<()>();
        (signal, scene.visit_unless(1, scene.exclusive(id), millis(1), async { _ = signalled.await }))
    }));
    let (killed, lock) = (scene.machine(1), scene.exclusive(10));
    let (handle, host) = (killed.open(scene.ino, Access::Read), killed.computer.host());
    killed.run(async move |fs| host.timeout(millis(30), fs.lock(handle, lock, true)).await).unwrap_err();
    let next = scene.visit(2, scene.exclusive(11), millis(1));
    drop(signals);
    scene.world.run_for(millis(10));
    assert!(interrupted.iter().all(|it| it.take() == Some(Err(Refusal::Locked.into()))));
    scene.machine(0).release(holder);
    assert!(scene.finish(&[next]) < millis(25));
}

#[test]
fn waiters_whose_machines_have_died_or_stand_still_delay_the_next_briefly_however_many_they_are() {
    let scene = Scene::new(12, LockFamily::Flock);
    let holder = scene.hold(10, scene.exclusive(100));
    let absent =
        Vec::from_iter((0..40).map(|id| scene.visit(id as usize % 10, scene.exclusive(id), millis(1))));
    let next = scene.visit(11, scene.exclusive(40), millis(1));
    (0..5).for_each(|it| scene.machine(it).computer.pause());
    (5..10).for_each(|it| scene.machine(it).computer.lose_power());
    scene.machine(10).release(holder);
    assert!(scene.finish(&[next]) < millis(150));
    (0..5).for_each(|it| scene.machine(it).computer.resume());
    scene.finish(&Vec::from_iter((0..).zip(absent).filter(|it| it.0 % 10 < 5).map(|it| it.1)));
}

#[test]
fn a_machine_that_always_comes_late_gets_its_turn() {
    let scene = Scene::new(5, LockFamily::Flock);
    (0..4).for_each(|it| scene.keep_taking(it, scene.exclusive(100), millis(1), true));
    let (slow, visit) = (&scene.machine(4).computer, scene.visit(4, scene.exclusive(1), millis(1)));
    for _ in 0..20 {
        slow.pause();
        scene.world.run_for(millis(300));
        slow.resume();
        scene.world.run_for(Duration::from_micros(500));
    }
    assert!(visit.is_ready());
}

#[test]
fn the_line_forms_again_at_a_new_manager_and_behind_a_dead_holder() {
    let scene = Scene::new(6, LockFamily::Fcntl);
    scene.hold(5, scene.exclusive(100));
    let visits =
        Vec::from_iter((0..15).map(|id| scene.visit(id as usize % 5, scene.exclusive(id), millis(200))));
    scene.machine(5).computer.lose_power();
    assert!(scene.world.run_until(millis(4000), || scene.served.borrow().len() == 3));
    manager_and_others(&scene.ws, scene.ino).0.computer.lose_power();
    assert!(scene.finish(&visits) < millis(13 * 200 + 4000));
}

#[test]
fn a_deadlock_is_found_amid_a_line() {
    let scene = Scene::new(6, LockFamily::Fcntl);
    let byte = |id: u64, at: u64| scene.lock(id, at..at + 1, true);
    let handles = [0, 1].map(|it| scene.hold(it, byte(100, it as u64)));
    let others = Vec::from_iter((2..6).map(|id| scene.visit(id as usize, scene.exclusive(id), millis(1))));
    let crossed = [0, 1].map(|it| {
        let (fs, lock, handle) = (scene.machine(it).node.fs(), byte(100, 1 - it as u64), handles[it]);
        scene.machine(it).computer.spawn(async move {
            let outcome = fs.lock(handle, lock, true).await;
            fs.release(handle);
            outcome
        })
    });
    assert!(scene.finish(&others) < millis(5000));
    let outcomes = crossed.map(|it| it.take().unwrap());
    assert!(outcomes.contains(&Ok(())) && outcomes.contains(&Err(Refusal::Deadlock.into())), "{outcomes:?}");
}

/// N960.
#[test]
fn jobs_whose_steps_share_their_lock_lose_little_time_to_a_waiter() {
    let scene = Scene::new(3, LockFamily::Flock);
    let (steps, longest) = (Rc::new(Cell::new(0)), Rc::new(Cell::new(Duration::ZERO)));
    for id in 0..2 {
        let (it, steps, longest) = (scene.machine(id as usize), steps.clone(), longest.clone());
        let (fs, host, handle) = (it.node.fs(), it.computer.host(), it.open(scene.ino, Access::Read));
        let (job, step) = (scene.shared(id), scene.shared(10 + id));
        it.computer.spawn(async move {
            loop {
                fs.lock(handle, job.clone(), true).await.unwrap();
                for _ in 0..10 {
                    let asked = host.now();
                    fs.lock(handle, step.clone(), true).await.unwrap();
                    longest.update(|it| it.max(host.now() - asked));
                    steps.update(|count| count + 1);
                    host.sleep(millis(70)).await;
                    fs.unlock(handle, step.owner, WHOLE).await.unwrap();
                }
                fs.unlock(handle, job.owner, WHOLE).await.unwrap();
            }
        });
        scene.world.run_for(millis(350));
    }
    let steps_in_two_minutes = || {
        steps.set(0);
        scene.world.run_for(Duration::from_secs(120));
        steps.get()
    };
    let alone = steps_in_two_minutes();
    let _waiter = scene.visit(2, scene.exclusive(100), millis(1));
    let beside = steps_in_two_minutes();
    assert!(beside > alone * 4 / 5 && longest.get() < millis(3500), "{beside} of {alone}, {longest:?}");
}
