//! A restore has left two histories. No node gives up a save, and an operator chooses.

use larkfs_base::{Ino, KIB, MIB};
use larkfs_node::{Plight, RefoundError, Refounding, Verdict, plight, refound_keeping};
use larkfs_world::DiskImage;

use crate::lost_data::Project;
use crate::refounding::{
    accept_loss, ask, assert_recovered, reimage, seated, snapshot_at_once, start, supervise,
};
use crate::studio::{Studio, empty_file, seconds};

const SIZES: [usize; 3] = [100, 30 * KIB, MIB];

/// With `yields`, this is what `larkfs accept-loss --yes` does first.
pub fn plight_of(studio: &Studio, index: usize, yields: bool) -> Option<Plight> {
    let (computer, rpc) = (&studio.computers[index], studio.computers[index].rpc());
    computer.run_within(seconds(5.0), async move { plight(&rpc, yields).await }).unwrap().unwrap()
}

fn ask_to_keep(
    studio: &Studio,
    index: usize,
    kept: &[usize],
    yes: bool,
) -> Result<Option<Refounding>, RefoundError> {
    let (rpc, kept) =
        (studio.computers[index].rpc(), Vec::from_iter(kept.iter().map(|it| format!("ws{it}"))));
    studio.finish(studio.computers[index].spawn(async move { refound_keeping(&rpc, &[], &kept, yes).await }))
}

/// What `larkfs accept-loss --yes --keep` does on node `index`.
pub fn keep(project: &Project, index: usize, kept: usize) -> Refounding {
    let refounding =
        ask_to_keep(&project.studio, index, &[kept], true).unwrap().expect("there is one history");
    supervise(&project.studio, 10.0);
    project.accept_loss(Vec::new());
    refounding
}

fn make(studio: &Studio, index: usize, name: &'static str) {
    let client = studio.node(index).fs();
    let made = async move { client.make(Ino::ROOT, name.as_bytes(), empty_file()).await };
    studio.finish(studio.computers[index].spawn(made)).unwrap();
}

pub fn has(studio: &Studio, name: &str) -> bool {
    let (client, name) = (studio.node(0).fs(), name.to_owned());
    let found = async move { client.lookup(Ino::ROOT, name.as_bytes()).await };
    studio.finish(studio.computers[0].spawn(found)).unwrap().is_some()
}

/// Puts the first `count` machines back, and starts them.
fn restore(studio: &Studio, images: &[DiskImage], count: usize) {
    (0..count).for_each(|index| studio.lose_power(index));
    (0..count).for_each(|index| studio.computers[index].disk().restore(&images[index]));
    (0..count).for_each(|index| start(studio, index));
    (0..count).for_each(|index| drop(studio.node(index)));
}

/// Five nodes, of which the last only follows the root's shard, and copies of their disks.
fn idle_studio(seed: u64) -> (Project, Vec<DiskImage>) {
    let follows = |it: &Project| it.studio.map(0).shards[0].replicas[0].node != it.studio.id(4);
    let project = (seed * 16..).map(|seed| Project::save(seed, 5, &SIZES)).find(follows).unwrap();
    let studio = &project.studio;
    studio.run_for(seconds(3.0));
    let monday = snapshot_at_once(studio);
    (project, monday)
}

/// N134. It has heard only its leader since Monday, and returns before or after it has been given up on.
#[test]
fn a_node_that_runs_on_through_a_restore_keeps_its_only_later_save() {
    for (seed, away_s) in [(0, 10.0), (1, 90.0), (2, 10.0), (3, 90.0)] {
        let (project, monday) = idle_studio(seed);
        let studio = &project.studio;
        // The second tells the followers that the first is committed.
        ["tuesday", "night"].into_iter().for_each(|name| make(studio, 4, name));
        studio.run_for(seconds(0.005));
        studio.world.partition(&studio.computers[4..]);
        restore(studio, &monday, 4);
        make(studio, 0, "friday");
        studio.run_for(seconds(away_s));
        studio.world.heal();
        assert_eq!(supervise(studio, 30.0), 1, "in seed {seed}");
        assert_eq!(plight_of(studio, 4, false), Some(Plight::LaterDisk), "in seed {seed}");
        keep(&project, 4, 4);
        assert!(has(studio, "tuesday") && !has(studio, "friday"), "in seed {seed}");
    }
}

/// No timeline can tell that entry from one that was on its way at a power cut. The stamps do.
#[test]
fn a_disk_waits_although_it_does_not_know_that_its_only_later_save_was_committed() {
    let studio = &idle_studio(0).0.studio;
    make(studio, 4, "monday");
    studio.run_for(seconds(10.0));
    let monday = snapshot_at_once(studio);
    make(studio, 4, "tuesday");
    studio.run_for(seconds(0.02));
    let tuesday = snapshot_at_once(studio);
    restore(studio, &monday, 5);
    studio.run_for(seconds(10.0));
    studio.lose_power(4);
    studio.computers[4].disk().restore(&tuesday[4]);
    start(studio, 4);
    assert_eq!(supervise(studio, 20.0), 0);
    assert_eq!(plight_of(studio, 4, false), Some(Plight::LaterDisk));
}

/// The last machine loses its power `span_s` after a save that it has the only copy of, and the others go back to Monday.
/// It returns once they have been at work for `away_s`.
fn return_with_the_last_save(seed: u64, span_s: f64, away_s: f64) -> Project {
    let (project, _) = idle_studio(seed);
    let studio = &project.studio;
    make(studio, 4, "monday");
    studio.run_for(seconds(10.0));
    let monday = snapshot_at_once(studio);
    make(studio, 4, "tuesday");
    studio.run_for(seconds(span_s));
    studio.lose_power(4);
    restore(studio, &monday, 4);
    make(studio, 0, "friday");
    studio.run_for(seconds(away_s));
    start(studio, 4);
    supervise(studio, 30.0);
    project
}

/// No later entry has carried the commit to its disk.
#[larkfs_bugs::open(N1120, "it has gone on")]
#[test]
fn a_disk_that_stopped_half_a_second_after_its_only_later_save_keeps_it() {
    for (seed, away_s) in [(0, 10.0), (1, 90.0), (2, 10.0), (3, 90.0)] {
        let project = return_with_the_last_save(seed, 0.5, away_s);
        assert_eq!(
            plight_of(&project.studio, 4, false),
            Some(Plight::LaterDisk),
            "in seed {seed}, it has gone on"
        );
        keep(&project, 4, 4);
        assert!(has(&project.studio, "tuesday"), "in seed {seed}");
    }
}

/// Returns with the last `later` machines waiting on Tuesday's disks, and the rest at work since their restore to Monday.
fn waiting_with_tuesday(seed: u64, nodes: usize, later: usize) -> Project {
    let project = Project::save(seed, nodes, &SIZES);
    let studio = &project.studio;
    let (monday, version) = (snapshot_at_once(studio), studio.map(0).version);
    (0..50).for_each(|number| project.write(number % nodes, &format!("tuesday {number}"), 100));
    studio.run_for(seconds(1.0));
    let tuesday = snapshot_at_once(studio);
    assert_eq!(studio.map(0).version, version);
    restore(studio, &monday, nodes);
    make(studio, 0, "friday");
    studio.run_for(seconds(10.0));
    for (index, disk) in tuesday.iter().enumerate().skip(nodes - later) {
        studio.lose_power(index);
        studio.computers[index].disk().restore(disk);
        start(studio, index);
        supervise(studio, 5.0);
        assert_eq!(plight_of(studio, index, true), Some(Plight::LaterDisk));
    }
    project
}

fn expect_tuesday(project: &mut Project) {
    project.files.extend((0..50).map(|number| (format!("tuesday {number}"), 100)));
    assert_eq!(assert_recovered(project), [].into());
    assert!(!has(&project.studio, "friday"));
}

/// N105. The command is given on a node of either side.
#[test]
fn an_operator_keeps_the_later_history_without_the_earlier_backups() {
    for (seed, nodes, later, asked) in [(0, 3, 1, 0), (1, 5, 1, 4), (2, 5, 2, 0)] {
        let mut project = waiting_with_tuesday(seed, nodes, later);
        let studio = &project.studio;
        let outlook = ask_to_keep(studio, asked, &[nodes - 1], false).unwrap().unwrap();
        assert_eq!((outlook.nodes_kept, outlook.nodes_forked.len()), (nodes, nodes - later));
        assert!(has(studio, "friday"));
        keep(&project, asked, nodes - 1);
        expect_tuesday(&mut project);
    }
}

#[test]
fn an_operator_keeps_the_restored_history_and_takes_the_later_disks_in() {
    let mut project = waiting_with_tuesday(0, 5, 2);
    assert_eq!(keep(&project, 4, 1).nodes_forked.len(), 2);
    assert_eq!(assert_recovered(&mut project), [].into());
    assert!(has(&project.studio, "friday") && !has(&project.studio, "tuesday 0"));
}

#[test]
fn no_history_is_chosen_unless_the_operator_names_just_one() {
    let project = waiting_with_tuesday(0, 5, 1);
    let studio = &project.studio;
    assert_eq!(ask(studio, 4, &[], true), Err(RefoundError::Unchosen(Plight::LaterDisk)));
    assert!(matches!(ask_to_keep(studio, 0, &[1, 4], true), Err(RefoundError::TwoHistories(..))));
    assert_eq!(ask_to_keep(studio, 0, &[9], true), Err(RefoundError::NotKeepable("ws9".into())));

    // The council is gone too, so there is a founding, which leaves the later disk as it is.
    reimage(studio, &[2, 3]);
    assert_eq!(ask(studio, 0, &[], false).unwrap().unwrap().nodes_left_behind.len(), 1);
    assert_eq!(accept_loss(&project, 0, &[4]).nodes_kept, 2);
    supervise(studio, 20.0);
    assert_eq!(plight_of(studio, 4, false), Some(Plight::LaterDisk));
    assert_eq!(studio.computers[4].disk().size_of("aside.1.raft.db"), 0);
}

/// N135. It has taken the restored nodes' stamps and the start of their map, and all the others then get Tuesday back.
#[test]
fn a_restore_that_a_node_has_run_through_can_be_undone() {
    for seed in 0..3 {
        let (mut project, monday) = idle_studio(seed);
        let studio = &project.studio;
        (0..50).for_each(|number| project.write(4, &format!("tuesday {number}"), 100));
        studio.run_for(seconds(1.0));
        studio.world.partition(&studio.computers[4..]);
        let tuesday = snapshot_at_once(studio);
        restore(studio, &monday, 4);
        make(studio, 0, "friday");
        studio.world.heal();
        assert_eq!(supervise(studio, 20.0), 1);

        (0..5).for_each(|index| studio.kill(index));
        (0..4).for_each(|index| studio.computers[index].disk().restore(&tuesday[index]));
        (0..5).rev().for_each(|index| start(studio, index));
        supervise(studio, 30.0);
        assert_eq!(supervise(studio, 10.0), 0);
        if studio.running().count() < 5 {
            keep(&project, 4, 4);
        }
        expect_tuesday(&mut project);
    }
}

/// The last machine's metadata from Tuesday was set aside when nobody could tell. Its file is on three machines only.
fn keeping_tuesday_aside() -> Project {
    let (project, monday) = idle_studio(0);
    let studio = &project.studio;
    (0..50).for_each(|number| project.write(4, &format!("tuesday {number}"), 100));
    project.write(4, "large", 2 * MIB);
    studio.run_for(seconds(1.0));
    studio.lose_power(4);
    restore(studio, &monday, 4);
    make(studio, 0, "friday");
    let disk = studio.computers[4].disk().mount();
    for name in ["raft.log.0", "raft.log.1", "raft.db"] {
        disk.rename(name, &format!("aside.1.{name}")).unwrap();
    }
    start(studio, 4);
    studio.node(4);
    studio.run_for(seconds(120.0));
    assert_eq!(plight_of(studio, 4, false), Some(Plight::KeptAside));
    let status = studio.status(0);
    let is_named = status.concerns.iter().any(|it| it.contains("a restore has undone") && it.contains("ws4"));
    assert!(status.health == Verdict::Degraded && is_named, "{status:#?}");
    assert!(studio.computers[4].disk().size_of("aside.1.raft.db") > 0);
    assert_eq!(studio.count("cleaner_fragments_swept"), 0);
    project
}

#[test]
fn later_metadata_that_was_set_aside_stays_with_its_fragments_until_an_operator_gives_it_up() {
    let mut project = keeping_tuesday_aside();
    plight_of(&project.studio, 4, true);
    project.studio.run_for(seconds(30.0));
    assert!(project.studio.count("cleaner_fragments_swept") > 0);
    assert_eq!(assert_recovered(&mut project), [].into());
    assert!(has(&project.studio, "friday"));
}

#[test]
fn an_operator_goes_back_to_later_metadata_that_was_set_aside() {
    let project = keeping_tuesday_aside();
    keep(&project, 0, 4);
    assert!(has(&project.studio, "tuesday 49") && !has(&project.studio, "friday"));
}

/// K4. Two machines are off through a founding. Only one has changes that the founding lacked.
#[test]
fn a_disk_that_missed_a_founding_waits_only_if_it_has_later_changes() {
    let (mut project, _) = idle_studio(0);
    let studio = &project.studio;
    let off = seated(studio, 4);
    studio.lose_power(off[0]);
    studio.run_for(seconds(10.0));
    let monday = snapshot_at_once(studio);
    ["tuesday", "night"].into_iter().for_each(|name| make(studio, 0, name));
    studio.run_for(seconds(1.0));
    (0..5).for_each(|index| studio.lose_power(index));
    for index in [0, off[2]] {
        studio.computers[index].disk().restore(&monday[index]);
        start(studio, index);
    }
    reimage(studio, &off[3..]);
    accept_loss(&project, 0, &off[..2]);

    off[..2].iter().for_each(|&index| start(studio, index));
    assert_eq!(supervise(studio, 30.0), 0);
    studio.node(off[0]);
    assert_eq!(studio.computers[off[1]].disk().size_of("aside.1.raft.db"), 0);
    assert_eq!(plight_of(studio, off[1], true), Some(Plight::EarlierEra));
    studio.node(off[1]);
    assert_eq!(assert_recovered(&mut project), [].into());
}

/// A real chair has overwritten its replica of a restored council, and those who are up have maps from before the fork.
#[test]
fn a_node_whose_own_disk_shows_that_it_was_rolled_back_waits_and_does_not_keep_ending() {
    let project = Project::save(0, 3, &SIZES);
    let studio = &project.studio;
    let monday = snapshot_at_once(studio);
    let [tuesday, friday] = [(); 2].map(|()| {
        restore(studio, &monday, 3);
        studio.run_for(seconds(30.0));
        snapshot_at_once(studio)
    });
    (0..3).for_each(|index| studio.lose_power(index));
    let disk = studio.computers[2].disk();
    disk.restore(&friday[2]);
    let mut map = vec![0; disk.size_of("map") as usize];
    disk.mount().open("map").unwrap().read_at(0, &mut map).unwrap();
    disk.restore(&tuesday[2]);
    disk.mount().remove("map").unwrap();
    disk.mount().open("map").unwrap().write_at(0, &[&map]).unwrap();
    studio.computers[0].disk().restore(&monday[0]);
    [0, 2].into_iter().for_each(|index| start(studio, index));
    assert_eq!(supervise(studio, 20.0), 0);
    assert_eq!(plight_of(studio, 2, false), Some(Plight::RolledBack));
}
