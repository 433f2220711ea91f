//! Two machines of five are put back to when the cluster had three, of which the third has been retired since. They hold most
//! of the seats and replicas of that time, so they vouch for each other, and they know of nobody else to ask.

use std::ops::Range;

use larkfs_base::Ino;
use larkfs_fs::{Kind, NewInode};
use larkfs_host::rpc::Peer;
use larkfs_map::Petition;
use larkfs_store::Measure;
use larkfs_world::DiskImage;

use crate::retiring::petition;
use crate::studio::{LOST_AFTER, Studio, empty_file, seconds};

const FOLDERS: usize = 40;
const WITH_FOUNDER: [usize; 2] = [0, 1];
const WITHOUT_FOUNDER: [usize; 2] = [1, 2];
const LATECOMERS: Range<usize> = 3..6;
/// How long the two have been off when they are started.
const OFF_S: f64 = 20.0;

struct Case {
    studio: Studio,
    restored: [usize; 2],
    /// A scene has been made in each since the backups.
    folders: Vec<Ino>,
}

impl Case {
    /// Returns with the two switched off and put back.
    fn new(seed: u64, restored: [usize; 2], put_back: fn(&DiskImage) -> DiskImage) -> Case {
        let mut studio = Studio::up(seed, 3);
        let client = studio.node(2).fs();
        let folders = studio.finish(studio.computers[2].spawn(async move {
            let mut folders = Vec::new();
            for number in 0..FOLDERS {
                let folder = NewInode { kind: Kind::Directory, ..empty_file() };
                let made = client.make(Ino::ROOT, format!("shot {number}").as_bytes(), folder).await;
                folders.push(made.unwrap().ino);
            }
            folders
        }));
        studio.run_for(seconds(3.0));
        let backups = restored.map(|index| put_back(&studio.computers[index].disk().copy()));

        LATECOMERS.for_each(|_| drop(studio.add()));
        studio.wait_until_ok(0, seconds(120.0));
        let third = (0..3).find(|index| !restored.contains(index)).unwrap();
        let node = studio.id(third);
        petition(&studio, 3, Petition::Drain { node, draining: true }).unwrap();
        studio.run_for(seconds(60.0));
        studio.stop(third);
        petition(&studio, 3, Petition::Forget(node)).unwrap();
        studio.wait_until_ok(3, seconds(120.0));
        let (client, parents) = (studio.node(3).fs(), folders.clone());
        studio.finish(studio.computers[3].spawn(async move {
            for folder in parents {
                client.make(folder, b"scene", empty_file()).await.unwrap();
            }
        }));

        for (index, backup) in restored.into_iter().zip(&backups) {
            studio.stop(index);
            studio.computers[index].disk().restore(backup);
        }
        studio.run_for(seconds(OFF_S));
        Case { studio, restored, folders }
    }

    /// The other three are out of reach for the first `apart_s`.
    fn start_restored(&self, apart_s: f64) {
        let (studio, [first, second]) = (&self.studio, self.restored);
        studio.world.partition(&studio.computers[first..=second]);
        drop((studio.start(first, studio.through(second)), studio.start(second, studio.through(first))));
        studio.run_for(seconds(apart_s));
        studio.world.heal();
        studio.run_for(seconds(40.0));
    }

    fn assert_scenes(&self, reader: usize) {
        for &folder in &self.folders {
            let client = self.studio.node(reader).fs();
            let lookup = async move { client.lookup(folder, b"scene").await };
            let found = self.studio.computers[reader].spawn(lookup);
            self.studio.run_until(seconds(60.0), || found.is_ready());
            assert!(matches!(found.take(), Some(Ok(Some(_)))), "a scene is gone or out of reach");
        }
    }
}

#[test]
fn two_early_snapshots_run_no_old_shards_beside_the_real_ones() {
    for restored in [WITH_FOUNDER, WITHOUT_FOUNDER] {
        for (seed, apart_s) in [(0, 0.0), (1, 3.0), (2, 8.0)] {
            let case = Case::new(seed, restored, DiskImage::clone);
            case.start_restored(apart_s);
            restored.into_iter().chain(LATECOMERS).for_each(|reader| case.assert_scenes(reader));
        }
    }
}

#[test]
fn two_early_copies_catch_up_so_that_two_others_may_fail() {
    let case = Case::new(0, WITH_FOUNDER, DiskImage::file_by_file);
    case.start_restored(1.0);
    case.studio.wait_until_ok(3, seconds(120.0));
    [4, 5].into_iter().for_each(|index| case.studio.lose_power(index));
    case.assert_scenes(0);
}

#[test]
fn two_early_snapshots_that_have_formed_a_council_stop_once_they_are_within_reach() {
    for restored in [WITH_FOUNDER, WITHOUT_FOUNDER] {
        let case = Case::new(0, restored, DiskImage::clone);
        case.start_restored(20.0);
        assert!(restored.iter().all(|&index| case.studio.computers[index].halted().is_some()));
        LATECOMERS.for_each(|reader| case.assert_scenes(reader));
    }
}

/// They may then learn the real map between their election and its first commit, so that no lineage shows the fork.
#[test]
fn those_that_come_within_reach_as_they_form_a_council_stop_or_catch_up() {
    for (seed, apart_s) in [(110, 12.25), (117, 12.355), (120, 12.4), (123, 12.445), (129, 12.535)] {
        let case = Case::new(seed, WITH_FOUNDER, DiskImage::clone);
        case.start_restored(apart_s);
        let running = WITH_FOUNDER.into_iter().filter(|&it| case.studio.computers[it].halted().is_none());
        LATECOMERS.chain(running).for_each(|reader| case.assert_scenes(reader));
    }
}

/// The real leaders then write to the old replicas before a hello has passed.
#[test]
fn early_backups_that_start_just_as_their_duties_are_moved_harm_no_real_shard() {
    for (seed, early_s) in [(119, 0.1), (120, 0.0), (0, 0.05), (1, 0.05)] {
        let case = Case::new(seed, WITHOUT_FOUNDER, DiskImage::clone);
        case.start_restored(LOST_AFTER.as_secs_f64() - OFF_S - early_s);
        case.assert_scenes(5);
    }
}

/// Only the chair says hello to those that are away. Anything that they said to another node could delete its data.
#[test]
fn a_node_that_is_not_the_chair_takes_no_word_from_a_council_of_early_snapshots_and_stops_it() {
    for is_asked_by_fork in [false, true] {
        let case = Case::new(0, WITHOUT_FOUNDER, DiskImage::clone);
        let (studio, [first, second]) = (&case.studio, case.restored);
        let bystander = LATECOMERS.into_iter().find(|&it| !studio.node(it).is_council_leader()).unwrap();
        studio.world.partition(&studio.computers[first..=second]);
        drop((studio.start(first, studio.through(second)), studio.start(second, studio.through(first))));
        studio.world.run_for(seconds(30.0));
        studio.world.heal();
        for other in LATECOMERS.filter(|&it| it != bystander) {
            case.restored
                .into_iter()
                .for_each(|it| studio.world.cut(&studio.computers[it], &studio.computers[other]));
        }

        let (asker, asked) = if is_asked_by_fork { (first, bystander) } else { (bystander, first) };
        let (rpc, address) = (studio.computers[asker].rpc(), studio.computers[asked].address());
        let answer = studio.computers[asker]
            .spawn(async move { rpc.call(Peer::Address(address), &Measure, seconds(1.0)).await });
        studio.world.run_for(seconds(2.0));
        assert!(!matches!(answer.take(), Some(Ok(_))), "one side has heard the other");
        assert!(studio.computers[first].halted().is_some() && studio.computers[bystander].is_running());
    }
}
