//! Jobs that come by the thousand.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use larkfs_host::{Rounds, Signal, Throttle};
use larkfs_world::World;

const STEP: Duration = Duration::from_millis(10);

#[test]
fn jobs_that_get_on_stay_within_the_width() {
    let world = World::new(1);
    let computer = world.add_computers(1).remove(0);
    let host = computer.host();
    let counts = computer.run(async move {
        let running = Rc::new(());
        let job = async |_| {
            let counted = running.clone();
            host.sleep(STEP).await;
            Rc::strong_count(&counted) - 1
        };
        Throttle::new(&host, 8).each((), 0..1000, job).await
    });
    assert_eq!((counts.len(), counts.into_iter().max()), (1000, Some(8)));
}

#[test]
fn jobs_may_wait_for_one_that_is_in_line_behind_them() {
    let world = World::new(2);
    let computer = world.add_computers(1).remove(0);
    let host = computer.host();
    let ended = computer.run(async move {
        let (begun, changed) = (Cell::new(0), Signal::default());
        let job = async |_| {
            begun.update(|count| count + 1);
            changed.notify();
            changed.wait_until(|| begun.get() == 40).await
        };
        Throttle::new(&host, 8).each((), 0..40, job).await.len()
    });
    assert_eq!(ended, 40);
}

#[test]
fn a_caller_gets_no_round_that_has_begun_before_it_came() {
    let world = World::new(3);
    let computer = world.add_computers(1).remove(0);
    let (rounds, begun) = (Rc::new(Rounds::new(&computer.host())), Rc::new(Cell::new(0)));
    let callers = Vec::from_iter((0..1000).map(|number| {
        let (rounds, begun, host) = (rounds.clone(), begun.clone(), computer.host());
        computer.spawn(async move {
            host.sleep(STEP * number / 100).await;
            let earlier = begun.get();
            let round = async move {
                let number = begun.replace(begun.get() + 1);
                host.sleep(STEP).await;
                number
            };
            rounds.join(|| round).await >= earlier
        })
    }));
    world.run_for(100 * STEP);
    assert!(callers.iter().all(|it| it.take() == Some(true)));
    assert!(begun.get() < 100, "there were {} rounds", begun.get());
}
