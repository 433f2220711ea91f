//! Stores take turns to stop.

use larkfs_base::{Bytes, Ino, MIB};
use larkfs_fs::{Access, Lock, LockFamily, LockOwner, Place};
use larkfs_map::{Petition, PetitionError};
use larkfs_world::Outcome;

use crate::retiring::{assert_files, petition, save_files};
use crate::shorthand::Shorthand;
use crate::studio::{LOST_AFTER, Studio, empty_file, seconds};

fn rested(seed: u64, nodes: usize) -> Studio {
    let studio = Studio::up(seed, nodes);
    save_files(&studio, 0);
    studio.run_for(seconds(5.0));
    studio
}

fn asking(studio: &Studio, asker: usize, leaving: &[usize]) -> Outcome<Result<(), PetitionError>> {
    let (operator, nodes) =
        (studio.node(asker).operator().clone(), leaving.iter().map(|&it| studio.id(it)).collect());
    studio.computers[asker].spawn(async move { operator.take_turns(nodes).await })
}

/// The refusal, or "yes".
fn ask(studio: &Studio, asker: usize, leaving: &[usize]) -> String {
    studio.finish(asking(studio, asker, leaving)).map_or_else(|why| why.to_string(), |()| "yes".into())
}

#[test]
fn of_all_who_ask_at_once_only_as_many_get_a_yes_as_can_go() {
    for (nodes, spare) in [(3, 1), (4, 1), (5, 2), (9, 2)] {
        let studio = rested(1, nodes);
        let asked = Vec::from_iter((0..nodes).map(|index| asking(&studio, index, &[index])));
        let answers = Vec::from_iter(asked.into_iter().map(|it| studio.finish(it).is_ok()));
        let (leaving, staying): (Vec<_>, Vec<_>) = (0..nodes).partition(|&index| answers[index]);
        assert_eq!(leaving.len(), spare, "of {nodes}");
        leaving.into_iter().for_each(|index| studio.stop(index));
        assert_files(&studio, staying[0]);
        studio.save(staying[1], "meanwhile", 1 << 20);
    }
}

#[test]
fn a_refusal_says_what_to_wait_for() {
    let studio = rested(2, 7);
    assert!(ask(&studio, 0, &[4, 5, 6]).contains("stop fewer at once"));
    assert_eq!(ask(&studio, 0, &[5, 6]), "yes");
    let refusal = ask(&studio, 0, &[4]);
    assert!(
        refusal.contains("about to stop, to come back: ws") && refusal.contains("cannot do without ws4"),
        "{refusal}"
    );
    [5, 6].into_iter().for_each(|index| studio.stop(index));
    assert!(ask(&studio, 0, &[4]).contains("to come back or be replaced: ws"));
    [5, 6].into_iter().for_each(|index| studio.restart(index));
    [5, 6].into_iter().for_each(|index| drop(studio.node(index)));
    assert!(ask(&studio, 0, &[4]).contains("just come back"));
    studio.run_for(seconds(6.0));
    assert_eq!(ask(&studio, 0, &[3, 4]), "yes");
}

#[test]
fn a_turn_outlives_the_chair_that_gave_it() {
    let studio = rested(3, 7);
    let chair = studio.index_of(studio.status(0).council_leader.unwrap());
    let others = Vec::from_iter((0..7).filter(|&index| index != chair));
    assert_eq!(ask(&studio, others[0], &others[4..]), "yes");
    studio.lose_power(chair);
    studio.run_for(seconds(4.0));
    studio.restart(chair);
    studio.run_for(seconds(20.0));
    assert!(ask(&studio, others[0], &others[3..4]).contains("about to stop"));
}

#[test]
fn a_turn_that_is_given_up_or_never_used_ends() {
    let studio = rested(4, 5);
    assert_eq!(ask(&studio, 0, &[3, 4]), "yes");
    petition(&studio, 0, Petition::GiveUpTurns(vec![studio.id(3)])).unwrap();
    assert_eq!(ask(&studio, 0, &[2]), "yes");
    studio.run_for(seconds(290.0));
    assert_ne!(ask(&studio, 0, &[1]), "yes");
    studio.run_for(seconds(20.0));
    assert_eq!(ask(&studio, 0, &[0, 1]), "yes");
}

#[test]
fn a_store_that_has_just_died_counts_as_gone() {
    let studio = rested(5, 7);
    let seats = studio.seats(0);
    let dead = (0..7).find(|index| !seats.contains(index)).unwrap();
    studio.lose_power(dead);
    studio.run_for(seconds(1.3));
    assert_ne!(ask(&studio, seats[0], &seats[1..3]), "yes");
}

#[test]
fn nobody_has_a_turn_while_a_store_lacks_fragments() {
    let studio = rested(6, 7);
    studio.stop(6);
    let file = studio.computers[6].disk().mount().open("fragments").unwrap();
    file.set_size(0).and_then(|()| file.sync()).unwrap();
    studio.computers[6].set_link_rate(Some(2_000_000));
    studio.restart(6);
    studio.node(6);
    studio.run_for(seconds(10.0));
    assert!(ask(&studio, 0, &[4, 5]).contains("fragments to be rebuilt"), "{}", ask(&studio, 0, &[4, 5]));
}

#[test]
fn nothing_moves_for_stores_that_left_in_turn_until_they_count_as_lost() {
    let studio = rested(7, 9);
    let (before, leaving) =
        (studio.map(0), Vec::from_iter(studio.seats(0).into_iter().filter(|&it| it > 0).take(2)));
    assert_eq!(ask(&studio, 0, &leaving), "yes");
    leaving.iter().for_each(|&index| studio.stop(index));
    studio.run_for(LOST_AFTER - seconds(5.0));
    let after = studio.map(0);
    assert_eq!(
        (&after.groups, &after.shards, &after.council),
        (&before.groups, &before.shards, &before.council)
    );
    studio.wait_until_ok(0, seconds(120.0));
    assert_files(&studio, 0);
}

#[test]
fn a_store_that_never_has_its_turn_waits_only_for_its_limit() {
    let studio = rested(8, 3);
    studio.stop(2);
    let (operator, took) = (studio.node(1).operator().clone(), studio.stopwatch());
    let outcome =
        studio.finish(studio.computers[1].spawn(async move { operator.await_turn(seconds(20.0)).await }));
    assert!(matches!(outcome, Err(PetitionError::Denied(_))));
    assert_eq!(took().as_secs_f64().round(), 20.0);
}

#[test]
fn a_store_does_not_wait_for_its_turn_once_files_wait_for_others() {
    let studio = rested(9, 9);
    let seats = studio.seats(0);
    (0..9).filter(|index| !seats.contains(index)).for_each(|index| studio.stop(index));
    let (operator, took) = (studio.node(seats[0]).operator().clone(), studio.stopwatch());
    let waiting = studio.computers[seats[0]].spawn(async move { operator.await_turn(seconds(50.0)).await });
    assert!(studio.finish(waiting).is_err() && took() < seconds(2.0));
}

#[test]
fn the_locks_of_a_node_that_fails_to_restart_are_kept_only_for_a_while() {
    let studio = rested(9, 5);
    let owner = LockOwner { family: LockFamily::Flock, id: 1 };
    let lock = move || Lock { owner, range: 0..u64::MAX, exclusive: true, pid: 1 };
    let (holder, rival) = (studio.node(4), studio.node(0).fs());
    let ino = studio.finish(studio.computers[4].spawn(async move {
        let (attr, file) =
            holder.fs().create(Ino::ROOT, b"locked", empty_file(), Access::Write).await.unwrap();
        holder.fs().lock(file, lock(), false).await.unwrap();
        holder.reserve_locks().await.unwrap();
        attr.ino
    }));
    studio.stop(4);
    let took = studio.stopwatch();
    let locked = studio.computers[0]
        .spawn(async move { rival.lock(rival.open(ino, Access::Write).await?, lock(), false).await });
    assert_eq!(studio.finish(locked), Ok(()));
    assert!((seconds(9.0)..seconds(13.0)).contains(&took()), "{:?}", took());
}

/// N668.
#[test]
fn a_node_keeps_its_locks_if_it_loses_its_lease_late_in_the_saving_before_a_restart() {
    let studio = rested(9, 5);
    let owner = LockOwner { family: LockFamily::Flock, id: 1 };
    let lock = move || Lock { owner, range: 0..u64::MAX, exclusive: true, pid: 1 };
    let (holder, rival) = (studio.node(4), studio.node(0).fs());
    let ino = studio.finish(studio.computers[4].spawn(async move {
        let (attr, file) =
            holder.fs().create(Ino::ROOT, b"locked", empty_file(), Access::Write).await.unwrap();
        holder.fs().lock(file, lock(), false).await.unwrap();
        attr.ino
    }));
    let (holder, host) = (studio.node(4), studio.computers[4].host());
    let saved = studio.computers[4].spawn(async move {
        holder.with_locks_reserved(host.sleep(seconds(30.0))).await;
        holder.fs().lost_locks().count
    });
    let locked = studio.computers[0]
        .spawn(async move { rival.lock(rival.open(ino, Access::Write).await?, lock(), true).await });
    for _ in 0..2 {
        studio.run_for(seconds(8.0));
        studio.computers[4].pause();
        studio.run_for(seconds(5.0));
        studio.computers[4].resume();
    }
    assert_eq!((studio.finish(saved), locked.is_ready()), (0, false));
}

#[test]
fn after_a_planned_restart_programs_do_not_wait_for_the_store_to_open() {
    let (studio, bytes) = (rested(10, 5), Bytes::from_iter((0..4 * MIB).map(|at| (at % 251) as u8)));
    let save = async |client: larkfs_fs::Client, name: &[u8], bytes| {
        let (attr, file) = client.create(Ino::ROOT, name, empty_file(), Access::Write).await.unwrap();
        client.put_now(file, Place::At(0), bytes).await.unwrap();
        client.release(file);
        attr.ino
    };
    let (computer, node) = (&studio.computers[4], studio.node(4));
    let ino = studio.finish(computer.spawn({
        let bytes = bytes.clone();
        async move { (save(node.fs(), b"before", bytes).await, node.reserve_locks().await.unwrap()).0 }
    }));
    studio.stop(4);
    studio.latest_client.take();
    computer.set_disk_latency(seconds(0.1));
    let starting = studio.start(4, studio.through(0));
    assert!(studio.run_until(seconds(9.0), || studio.latest_client.borrow().is_some()));
    computer.set_disk_latency(seconds(30.0));
    let (client, took) = (studio.latest_client.take().unwrap(), studio.stopwatch());
    studio.finish(computer.spawn(async move {
        let file = client.open(ino, Access::Read).await.unwrap();
        assert!(client.read(file, 0, bytes.len()).await.unwrap().to_bytes() == bytes);
        save(client, b"after", bytes).await;
    }));
    assert!(!starting.is_ready() && took() < seconds(2.0), "{:?}", took());
}

#[test]
fn a_drain_waits_for_the_turns_that_have_been_given() {
    for stops_first in [false, true] {
        let studio = rested(11, 5);
        let (drained, stop) = (studio.id(2), || [3, 4].into_iter().for_each(|index| studio.stop(index)));
        assert_eq!(ask(&studio, 0, &[3, 4]), "yes");
        stops_first.then(stop);
        petition(&studio, 0, Petition::Drain { node: drained, draining: true }).unwrap();
        studio.run_for(seconds(20.0));
        (!stops_first).then(stop);
        studio.run_for(seconds(5.0));
        assert_files(&studio, 1);
        [3, 4].into_iter().for_each(|index| studio.restart(index));
        studio.run_for(seconds(60.0));
        assert!(!larkfs_council::placement::without_duties(&studio.map(0), [drained].into()).is_empty());
    }
}

#[test]
fn a_yes_for_a_store_that_is_paused_is_a_turn() {
    let studio = rested(12, 5);
    studio.computers[4].pause();
    studio.run_for(seconds(4.0));
    assert_eq!(ask(&studio, 0, &[4]), "yes");
    studio.computers[4].resume();
    studio.run_for(seconds(15.0));
    assert_eq!(ask(&studio, 0, &[3]), "yes");
    assert!(ask(&studio, 0, &[2]).contains("about to stop"));
    studio.computers[2].pause();
    studio.run_for(seconds(4.0));
    assert!(ask(&studio, 0, &[2]).contains("about to stop"));
}

#[test]
fn a_drain_that_was_on_its_way_as_its_node_was_paused_is_not_carried_out_later() {
    let studio = rested(1, 7);
    let sleeper = (0..7).find(|index| !studio.seats(0).contains(index)).unwrap();
    let (node, view) = (studio.id(1), studio.node(sleeper).view().clone());
    let computer = &studio.computers[sleeper];
    computer.set_link_delay(seconds(10.0));
    computer.spawn(async move { view.petition(&Petition::Drain { node, draining: true }).await });
    studio.run_for(seconds(0.01));
    computer.pause();
    studio.run_for(seconds(30.0));
    computer.set_link_delay(seconds(0.0));
    computer.resume();
    studio.run_for(seconds(10.0));
    assert_eq!(studio.map(0).members[&node].standing, larkfs_map::Standing::Serving);
}
