//! Managers that are replaced.

use larkfs_base::Ino;
use larkfs_fs::SetAttr;
use larkfs_node::Verdict;

use crate::studio::{Studio, seconds};

#[test]
fn a_deposed_manager_does_not_show_what_its_own_last_proposal_has_replaced() {
    let studio = Studio::up(1, 5);
    let old = studio.index_of(studio.map(0).shards[0].replicas[0].node);
    let (writer, other) = ((old + 1) % 5, (old + 2) % 5);
    let mode_seen_by = |index: usize| {
        let client = studio.node(index).fs();
        studio.computers[index].spawn(async move { client.getattr(Ino::ROOT).await.unwrap().mode })
    };
    let chmod = |mode| {
        let client = studio.node(writer).fs();
        let set = SetAttr { mode: Some(mode), ..SetAttr::default() };
        studio.computers[writer].spawn(async move { client.setattr(Ino::ROOT, set).await })
    };
    // The manager's own client is on the roll, and holds no token.
    studio.finish(mode_seen_by(old));
    studio.finish(chmod(0o755)).unwrap();

    // Its proposal gets out, and no answer gets back.
    let changes = studio.count("manager_changes");
    chmod(0o700);
    assert!(studio.world.run_until(seconds(1.0), || studio.count("manager_changes") > changes));
    for from in (0..5).filter(|&from| from != old) {
        studio.world.cut_one_way(&studio.computers[from], &studio.computers[old]);
    }
    studio.run_for(seconds(0.05));

    // From here on a successor could show the new mode at any moment, for all that it knows.
    let seen = mode_seen_by(old);
    assert_eq!(studio.finish(mode_seen_by(other)), 0o700);
    studio.world.heal();
    assert_eq!(studio.finish(seen), 0o700);
}

/// At the peak some node is always doing so, and the cluster used to be "settling" until 30 s after it.
#[test]
fn the_cluster_is_ok_while_a_slow_node_leaves_a_shard_to_another() {
    let studio = Studio::up(2, 8);
    let slow = studio.index_of(studio.map(0).shards[0].replicas[0].node);
    studio.computers[slow].set_link_delay(seconds(0.03));
    for file in (0..100).take_while(|_| studio.count("replica_abdications_for_lag") == 0) {
        studio.save((slow + 1) % 8, &file.to_string(), 1);
    }
    studio.run_for(seconds(2.0));
    assert_eq!(studio.count("replica_abdications_for_lag"), 1);
    assert_eq!(studio.status(slow).health, Verdict::Ok);
}

/// It took 860 ms when the replicas began to check only once the client had given up.
#[test]
fn a_client_and_the_replicas_find_a_manager_silent_side_by_side() {
    let studio = Studio::up(3, 8);
    let replicas = studio.map(0).shards[0].replicas.clone();
    let writer = (0..8).find(|&index| !replicas.contains(&studio.node(index).view().replica())).unwrap();
    studio.save(writer, "first", 1);
    studio.run_for(seconds(1.0));
    studio.lose_power(studio.index_of(replicas[0].node));
    let taken = studio.stopwatch();
    studio.save(writer, "second", 1);
    assert!(taken() < seconds(0.65), "{:?}", taken());
}

/// Its successor's roll call waited two seconds for a node that the saves had nothing to do with.
#[test]
fn a_slow_manager_keeps_its_shard_until_a_dead_readers_lease_has_ended() {
    let studio = Studio::up(3, 8);
    let replicas = studio.map(0).shards[0].replicas.clone();
    let others: Vec<_> =
        (0..8).filter(|&index| !replicas.contains(&studio.node(index).view().replica())).collect();
    studio.save(others[0], "first", 1);
    studio.save(others[1], "second", 1);
    studio.run_for(seconds(1.0));
    studio.computers[studio.index_of(replicas[0].node)].set_link_delay(seconds(0.02));
    studio.run_for(seconds(2.5));
    studio.lose_power(others[0]);
    for file in 0..30 {
        let taken = studio.stopwatch();
        studio.save(others[1], &file.to_string(), 1);
        assert!(taken() < seconds(0.5), "save {file} took {:?}", taken());
    }
    assert_eq!(studio.count("replica_abdications_for_lag"), 1);
}

/// The reader answers the old manager, which then lets the shard go, and dies before the new one has called the roll.
#[larkfs_bugs::open(B7, "needs nothing of the dead node")]
#[test]
fn a_reader_that_dies_just_as_its_shard_moves_holds_up_no_save() {
    let studio = Studio::up(3, 8);
    let replicas = studio.map(0).shards[0].replicas.clone();
    let others: Vec<_> =
        (0..8).filter(|&index| !replicas.contains(&studio.node(index).view().replica())).collect();
    studio.save(others[0], "first", 1);
    studio.run_for(seconds(1.0));
    studio.computers[studio.index_of(replicas[0].node)].set_link_delay(seconds(0.02));
    let transfers = studio.count("replica_transfers");
    let has_moved = || studio.count("replica_transfers") > transfers;
    for file in 0.. {
        assert!(file < 200, "the shard never moved");
        let saving = studio.saving(others[1], &file.to_string(), 1);
        studio.run_until(seconds(5.0), || saving.is_ready() || has_moved());
        if has_moved() {
            break;
        }
    }
    studio.lose_power(others[0]);
    let taken = studio.stopwatch();
    studio.save(others[1], "last", 1);
    assert!(taken() < seconds(0.5), "a save that needs nothing of the dead node took {:?}", taken());
}

/// On a starved host. The others cannot tell this from a death, which must not hold them up for long.
#[larkfs_bugs::open(B7, "has lost its lease")]
#[test]
fn a_node_that_gets_no_processor_for_three_seconds_keeps_its_lease() {
    let studio = Studio::up(3, 8);
    let lease = || studio.node(7).view().valid_lease().map(|lease| lease.id);
    let before = lease().unwrap();
    studio.run_for(seconds(10.0));
    studio.computers[7].pause();
    studio.run_for(seconds(3.0));
    studio.computers[7].resume();
    assert!(studio.run_until(seconds(10.0), || lease().is_some()));
    assert_eq!(lease(), Some(before), "a healthy node has lost its lease");
}

/// The manager used to tell the holders half a second after the change, and its successor only once it was elected.
#[test]
fn a_directorys_size_lags_by_less_than_a_second_whatever_fails_after_a_change() {
    type Fault = fn(&Studio, usize, usize);
    let faults: [Fault; 4] = [
        |studio, manager, _| studio.lose_power(manager),
        |studio, manager, _| studio.computers[manager].pause(),
        |studio, manager, reader| studio.world.cut(&studio.computers[manager], &studio.computers[reader]),
        |studio, _, reader| {
            let others = studio.computers.iter().filter(|other| other.index() != reader);
            others.for_each(|other| studio.world.cut(other, &studio.computers[reader]));
        },
    ];
    // The first change finds the directory quiet, and the second finds it busy.
    for (seed, (fault, changes)) in faults.into_iter().flat_map(|it| [(it, 1), (it, 2)]).enumerate() {
        let studio = Studio::up(seed as u64, 5);
        let manager = studio.index_of(studio.map(0).shards[0].replicas[0].node);
        let (writer, reader) = ((manager + 1) % 5, (manager + 2) % 5);
        let size_seen = || {
            let client = studio.node(reader).fs();
            studio.computers[reader].spawn(async move { client.getattr(Ino::ROOT).await.unwrap().size })
        };
        for change in 0..changes {
            studio.run_for(seconds(1.0));
            assert_eq!(studio.finish(size_seen()), change);
            studio.save(writer, &change.to_string(), 1);
        }
        fault(&studio, manager, reader);
        studio.run_for(seconds(0.9));
        let seen = size_seen();
        studio.run_for(seconds(0.1));
        studio.world.heal();
        assert_eq!(studio.finish(seen), changes, "seed {seed}");
    }
}

#[test]
fn a_reader_of_a_busy_directory_is_recalled_once_and_its_death_holds_up_no_save() {
    let studio = Studio::up(4, 8);
    let replicas = studio.map(0).shards[0].replicas.clone();
    let others: Vec<_> =
        (0..8).filter(|&index| !replicas.contains(&studio.node(index).view().replica())).collect();
    let (writer, reader, recalls) = (others[0], others[1], studio.count("manager_recalls"));
    for file in 0..10 {
        let client = studio.node(reader).fs();
        studio
            .finish(studio.computers[reader].spawn(async move { client.getattr(Ino::ROOT).await.unwrap() }));
        studio.save(writer, &file.to_string(), 1);
        studio.run_for(seconds(0.4));
    }
    assert_eq!(studio.count("manager_recalls"), recalls + 1);
    studio.lose_power(reader);
    let taken = studio.stopwatch();
    studio.save(writer, "last", 1);
    assert!(taken() < seconds(0.1), "{:?}", taken());
}
