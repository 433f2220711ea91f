//! Shards go on from copies of different ages, or from none. Every file that any of them has must stay within reach.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use larkfs_base::{Ino, KIB, ShardId};
use larkfs_fs::{Access, Client, Kind, NewInode, Place as WritePlace};
use larkfs_node::Verdict;
use larkfs_operator::{Condition, Place};
use larkfs_world::DiskImage;

use crate::lost_data::Project;
use crate::refounding::{
    accept_loss, ask, back_up_at_once, make_directory_apart, reimage, restore, snapshot_at_once, start,
    supervise,
};
use crate::shorthand::Shorthand;
use crate::studio::{Studio, contents, empty_file, seconds};

const FILE_BYTES: usize = 200;

fn on_first<T: 'static>(studio: &Studio, work: impl AsyncFnOnce(Client) -> T + 'static) -> T {
    let client = studio.node(0).fs();
    studio.finish(studio.computers[0].spawn(async move { work(client).await }))
}

async fn make_directory(client: &Client, dir: Ino, name: &str) -> Ino {
    let directory = NewInode { kind: Kind::Directory, ..empty_file() };
    client.make(dir, name.as_bytes(), directory).await.unwrap().ino
}

/// Its contents go by its number, whatever it is called.
async fn save(client: &Client, dir: Ino, name: &str, len: usize) -> Ino {
    let (made, file) = client.create(dir, name.as_bytes(), empty_file(), Access::Write).await.unwrap();
    let ino = made.ino;
    client.put(file, WritePlace::At(0), contents(&ino.to_string(), len)).await.unwrap();
    client.fsync(file).await.unwrap();
    client.release(file);
    ino
}

fn assert_reads(studio: &Studio, ino: Ino, len: usize) {
    let read = on_first(studio, async move |client| {
        let file = client.open(ino, Access::Read).await.unwrap();
        let read = client.read(file, 0, len + 1).await.unwrap();
        client.release(file);
        read.to_bytes()
    });
    assert!(read == contents(&ino.to_string(), len), "{ino} reads wrong");
}

/// Every inode that can be reached, with its paths, once the names that lead nowhere have been removed. Link counts and
/// parents must agree with those.
fn tree(studio: &Studio) -> BTreeMap<Ino, Vec<String>> {
    let operator = studio.node(0).operator().clone();
    on_first(studio, async move |client| {
        let (mut paths, mut counts) = (BTreeMap::<Ino, Vec<String>>::new(), BTreeMap::new());
        let mut pending = vec![(Ino::ROOT, String::new())];
        while let Some((dir, path)) = pending.pop() {
            let mut next = Some(Place { dir, after: None });
            while let Some(place) = next {
                next = operator.remove_dangling(place).await.unwrap().next;
            }
            for name in names_in(&client, dir).await {
                let Ok(Some(found)) = client.lookup(dir, name.as_bytes()).await else {
                    panic!("{path}/{name}")
                };
                let (attr, path) = (found, format!("{path}/{name}"));
                let is_directory = attr.kind == Kind::Directory;
                if is_directory {
                    assert_eq!(attr.parent, dir, "{path} has another parent");
                    pending.push((attr.ino, path.clone()));
                }
                counts.insert(attr.ino, if is_directory { 1 } else { attr.nlink as usize });
                paths.entry(attr.ino).or_default().push(path);
            }
        }
        paths
            .iter()
            .for_each(|(ino, paths)| assert_eq!(paths.len(), counts[ino], "{paths:?} are miscounted"));
        paths
    })
}

async fn names_in(client: &Client, dir: Ino) -> Vec<String> {
    let (handle, mut offset, mut names) = (client.opendir(dir).await.unwrap(), 0, Vec::new());
    while let page @ [.., last] = &client.readdir(handle, offset, usize::MAX).await.unwrap()[..] {
        offset = last.next;
        names.extend(page.iter().map(|entry| String::from_utf8(entry.name.to_vec()).unwrap()));
    }
    client.releasedir(handle);
    names.split_off(2)
}

fn machines_of(studio: &Studio, shard: ShardId) -> Vec<usize> {
    studio.map(0).shard(shard).unwrap().replicas.iter().map(|it| studio.index_of(it.node)).collect()
}

/// The machines that keep `shard` come back as they were `earlier`, and the others as they are `later`.
fn mix(studio: &Studio, shard: ShardId, earlier: &[DiskImage], mut later: Vec<DiskImage>) -> Vec<DiskImage> {
    machines_of(studio, shard).into_iter().for_each(|index| later[index] = earlier[index].clone());
    later
}

/// Files and directories are moved, linked and replaced at random, while the machines are copied one by one.
#[test]
fn whatever_is_moved_between_backups_keeps_a_name_and_a_true_link_count() {
    let mut mismatches = BTreeSet::new();
    for seed in 0..8 {
        let project = Project::save(seed, 12, &[]);
        let (studio, mut random) = (&project.studio, project.studio.world.random());
        let (dirs, files) = on_first(studio, async |client| {
            let (mut dirs, mut files) = (Vec::new(), Vec::new());
            for number in 0..24 {
                let dir = make_directory(&client, Ino::ROOT, &format!("d{number}")).await;
                dirs.push((dir, Ino::ROOT));
                files.push((save(&client, dir, &format!("f{number}"), FILE_BYTES).await, dir));
            }
            (dirs, files)
        });
        let (mut dirs, mut files, mut backups) = (dirs, files, Vec::new());
        for index in 0..12 {
            studio.run_for(seconds(0.2));
            backups.push(studio.computers[index].disk().copy().file_by_file());
            for _ in 0..30 {
                let (number, to) = (random.usize(..24), dirs[random.usize(..24)].0);
                let to = if random.usize(..4) == 0 { Ino::ROOT } else { to };
                let (name, (ino, at)) = match random.bool() {
                    true => (format!("d{number}"), &mut dirs[number]),
                    false => (format!("f{number}"), &mut files[number]),
                };
                let (ino, from, links) = (*ino, *at, random.usize(..8) == 0);
                let is_moved = on_first(studio, async move |client| {
                    if links {
                        let _or_is_a_directory =
                            client.link(ino, to, format!("{name} again").as_bytes()).await;
                    }
                    client.mv(from, name.as_bytes(), to, name.as_bytes(), true).await.is_ok()
                });
                *at = if is_moved { to } else { from };
            }
        }
        restore(studio, &backups, &Vec::from_iter(0..12));
        accept_loss(&project, 0, &[]);

        let paths = tree(studio);
        for (ino, _) in dirs.iter().chain(&files) {
            assert!(paths.contains_key(ino), "in seed {seed}, {ino} is out of reach");
        }
        files.iter().for_each(|&(ino, _)| assert_reads(studio, ino, FILE_BYTES));
        let operator = studio.node(0).operator().clone();
        let mendings = on_first(studio, async move |_| operator.mendings().await);
        mismatches.extend(mendings.listed.into_iter().map(|(mismatch, _)| format!("{mismatch:?}")));
        studio.wait_until_ok(0, seconds(60.0));
    }
    assert!(mismatches.len() >= 3, "only these were tried: {mismatches:?}");
}

/// Each of two directories has been inside the other, and each one's shard comes back from when it was the outer one.
#[test]
fn directories_that_backups_have_put_inside_each_other_go_where_only_root_can_enter() {
    let project = Project::save(1, 12, &[]);
    let studio = &project.studio;
    let (first, second) = (make_directory_apart(studio, "first"), make_directory_apart(studio, "second"));
    let home = make_directory_apart(studio, "home");
    let ino = on_first(studio, async move |client| {
        let trap = NewInode { kind: Kind::Directory, mode: 0o700, uid: 1000, ..empty_file() };
        client.make(Ino::ROOT, b"lost+found", trap).await.unwrap();
        client.mv(Ino::ROOT, b"second", first, b"second", true).await.unwrap();
        save(&client, second, "scene", FILE_BYTES).await
    });
    studio.run_for(seconds(1.0));
    let earlier = back_up_at_once(studio);
    on_first(studio, async move |client| {
        client.mv(first, b"second", home, b"second", true).await.unwrap();
        client.mv(Ino::ROOT, b"first", second, b"first", true).await.unwrap();
    });
    studio.run_for(seconds(1.0));
    let backups = mix(studio, first.shard(), &earlier, back_up_at_once(studio));
    restore(studio, &mix(studio, home.shard(), &earlier, backups), &Vec::from_iter(0..12));
    accept_loss(&project, 0, &[]);
    let paths = tree(studio);
    assert!(paths[&ino][0].starts_with("/lost+found.") && paths.contains_key(&first), "{paths:?}");
}

/// No operator is asked, because such a start looks like one after a power cut. A user removes one name at once.
#[test]
fn a_file_with_both_names_outlives_the_removal_of_one_after_snapshots_of_different_ages() {
    let studio = Studio::up(1, 12);
    let dir = make_directory_apart(&studio, "drafts");
    let ino = on_first(&studio, async move |client| save(&client, dir, "scene", FILE_BYTES).await);
    studio.run_for(seconds(1.0));
    let earlier = snapshot_at_once(&studio);
    on_first(&studio, async move |client| client.mv(dir, b"scene", Ino::ROOT, b"scene", true).await).unwrap();
    studio.run_for(seconds(1.0));
    let snapshots = mix(&studio, dir.shard(), &earlier, snapshot_at_once(&studio));
    (0..12).for_each(|index| studio.lose_power(index));
    (0..12).for_each(|index| studio.computers[index].disk().restore(&snapshots[index]));
    (0..12).for_each(|index| start(&studio, index));

    on_first(&studio, async move |client| client.unlink(dir, b"scene").await).unwrap();
    supervise(&studio, 30.0);
    assert_eq!(tree(&studio).get(&ino), Some(&vec!["/scene".into()]), "the other name is gone too");
    assert_reads(&studio, ino, FILE_BYTES);
}

#[test]
fn nothing_is_mended_after_a_power_cut_however_busily_names_change() {
    let studio = Studio::up(3, 5);
    let dirs = on_first(&studio, async |client| {
        let mut dirs = Vec::new();
        for number in 0..6 {
            dirs.push(make_directory(&client, Ino::ROOT, &format!("d{number}")).await);
        }
        dirs
    });
    for round in 0..4 {
        (0..5).for_each(|index| studio.lose_power(index));
        (0..5).for_each(|index| start(&studio, index));
        for index in 0..5 {
            let (client, dirs) = (studio.node(index).fs(), dirs.clone());
            drop(studio.computers[index].spawn(async move {
                let name = format!("{round} {index}");
                match index % 2 {
                    0 => save(&client, dirs[0], &name, FILE_BYTES).await,
                    _ => make_directory(&client, dirs[0], &name).await,
                };
                for (&from, &to) in dirs.iter().cycle().zip(dirs.iter().cycle().skip(1)) {
                    client.mv(from, name.as_bytes(), to, name.as_bytes(), true).await.unwrap();
                }
            }));
        }
        assert!(studio.map(0).names_doubted_at.is_some());
        assert!(studio.run_until(seconds(30.0), || {
            studio.running().all(|it| it.view().map().names_doubted_at.is_none())
        }));
        assert_eq!(studio.count("operator_names_mended"), 0);
    }
}

/// The directory `top` is in the shard that is lost, or else the root is. Its disks turn up long afterwards.
#[test]
fn what_lay_below_a_lost_shard_stays_within_reach_and_the_rest_returns_with_its_disks() {
    for (seed, loses_root) in [(1, false), (2, true), (3, false), (4, true)] {
        let project = Project::save(seed, 12, &[]);
        let studio = &project.studio;
        let is_apart = |ino: Ino| !machines_of(studio, ino.shard()).contains(&0);
        let tops = (0..).map(|number| make_directory_apart(studio, &format!("top {number}")));
        let top = if loses_root { Ino::ROOT } else { tops.take(40).find(|&it| is_apart(it)).unwrap() };
        let (inside, below) = on_first(studio, async move |client| {
            let mut below = Vec::new();
            for number in 0..8 {
                let dir = make_directory(&client, top, &format!("shot {number}")).await;
                below.push((number, save(&client, dir, "scene", FILE_BYTES).await));
            }
            // As Git names its objects. The inode does not know such a name.
            let object = save(&client, top, "draft", FILE_BYTES).await;
            for number in 0..4 {
                let dir = make_directory(&client, Ino::ROOT, &format!("objects {number}")).await;
                client.link(object, dir, b"object").await.unwrap();
            }
            client.unlink(top, b"draft").await.unwrap();
            (save(&client, top, "plate", 300 * KIB).await, below)
        });
        studio.run_for(seconds(6.0));
        let (machines, before) = (machines_of(studio, top.shard()), tree(studio));
        let disks = snapshot_at_once(studio);
        reimage(studio, &machines);
        let asked = (0..12).find(|index| !machines.contains(index)).unwrap();
        let refounding = accept_loss(&project, asked, &[]);
        assert_eq!((refounding.shards_missing > 0, refounding.root_missing), (true, loses_root));
        studio.wait_until_ok(0, seconds(120.0));

        let (paths, map) = (tree(studio), studio.map(0));
        for &(number, ino) in below.iter().filter(|(_, ino)| !map.is_placeholder(ino.shard())) {
            let path = &paths.get(&ino).expect("a file is out of reach")[0];
            assert!(path.ends_with(&format!("shot {number}/scene")), "{path}");
            assert_eq!(path.starts_with("/lost+found/"), !loses_root, "{path}");
            assert_reads(studio, ino, FILE_BYTES);
        }
        let later = on_first(studio, async |client| {
            let mut later = vec![save(&client, Ino::ROOT, "later", FILE_BYTES).await];
            for number in 0..100 {
                let dir = make_directory(&client, Ino::ROOT, &format!("later {number}")).await;
                later.push(save(&client, dir, "scene", FILE_BYTES).await);
            }
            later
        });
        supervise(studio, 40.0);

        // They are started as further machines, so that what the new images hold stays too.
        let mut project = project;
        for &index in &machines {
            let other = project.studio.add_computer();
            project.studio.kill(other);
            project.studio.computers[other].disk().restore(&disks[index]);
            start(&project.studio, other);
        }
        let studio = &project.studio;
        supervise(studio, 40.0);
        assert_eq!(studio.status(0).health, Verdict::Unavailable, "in seed {seed}");
        assert_eq!(accept_loss(&project, asked, &[]).shards_missing, 0);
        studio.wait_until_ok(0, seconds(120.0));
        let paths = tree(studio);
        before.iter().for_each(|(ino, path)| assert_eq!(paths.get(ino), Some(path), "in seed {seed}"));
        assert_reads(studio, inside, 300 * KIB);
        for ino in later {
            assert!(paths.contains_key(&ino), "in seed {seed}, a later save is gone");
            assert_reads(studio, ino, FILE_BYTES);
        }
        assert_eq!(ask(studio, 0, &[], false), Ok(None));
    }
}

/// Small files are packed together, and half of the machines come back from before that. So the new stripe is whole in no
/// backup, and about one file in eleven has had all its first copies on the other half.
fn restore_half_from_before_a_packing() -> Studio {
    let studio = Studio::up(2, 12);
    (0..120).for_each(|number| studio.save(number % 12, &format!("frame {number}"), 30 * KIB));
    studio.run_for(seconds(3.0));
    let earlier = back_up_at_once(&studio);
    assert!(studio.run_until(seconds(60.0), || studio.count("cleaner_segments_deleted") >= 120));
    studio.run_for(seconds(3.0));
    let (mut backups, kept) = (back_up_at_once(&studio), machines_of(&studio, Ino::ROOT.shard()));
    (0..12).filter(|it| !kept.contains(it)).take(6).for_each(|index| backups[index] = earlier[index].clone());
    restore(&studio, &backups, &Vec::from_iter(0..12));
    ask(&studio, 0, &[], true).unwrap();
    supervise(&studio, 60.0);
    studio
}

#[test]
fn files_that_moved_during_the_backups_come_back_from_their_old_segments_or_are_reported() {
    let studio = &restore_half_from_before_a_packing();
    assert_eq!(studio.status(0).health, Verdict::Lost);
    assert_eq!(studio.count("cleaner_fragments_swept"), 0);

    let operator = studio.node(0).operator().clone();
    let checked =
        on_first(studio, async move |_| operator.check(Place { dir: Ino::ROOT, after: None }).await).unwrap();
    let lost = checked.findings.iter().filter(|it| it.condition == Condition::Lost);
    let lost = BTreeSet::from_iter(lost.map(|it| it.name.as_bytes()));
    assert!((1..30).contains(&lost.len()), "{} files are lost", lost.len());
    for name in (0..120).map(|number| format!("frame {number}")).filter(|it| !lost.contains(it.as_bytes())) {
        studio.assert_holds(0, &name, 30 * KIB);
    }
}

#[larkfs_bugs::limit(K1, "older than every copy")]
#[test]
fn copies_that_were_taken_in_turn_hold_every_old_file() {
    let studio = restore_half_from_before_a_packing();
    assert_ne!(studio.status(0).health, Verdict::Lost, "the files were older than every copy");
}

/// Scraps keep coming, so the cleaner packs the same bytes again and again. Only their first place is in all the backups.
#[test]
fn a_file_that_is_moved_several_times_during_the_backups_comes_back() {
    let studio = &Studio::up(3, 12);
    let save =
        |numbers: Range<usize>| numbers.for_each(|it| studio.save(it % 12, &format!("frame {it}"), 20 * KIB));
    save(0..12);
    let earlier = snapshot_at_once(studio);
    for batch in 1..6 {
        studio.run_for(seconds(30.0));
        save(batch * 12..batch * 12 + 12);
    }
    let (mut backups, kept) = (snapshot_at_once(studio), machines_of(studio, Ino::ROOT.shard()));
    (0..12).filter(|it| !kept.contains(it)).for_each(|index| backups[index] = earlier[index].clone());
    restore(studio, &backups, &Vec::from_iter(0..12));
    ask(studio, 0, &[], true).unwrap();
    supervise(studio, 60.0);
    (0..12).for_each(|number| studio.assert_holds(0, &format!("frame {number}"), 20 * KIB));
}

/// The shard still has the old segments on its dead list, and the other machines lack the new one.
fn copy_a_shard_between_a_move_and_the_deletion(studio: &Studio) -> Vec<DiskImage> {
    (0..40).for_each(|number| studio.save(number % 12, &format!("frame {number}"), 30 * KIB));
    let earlier = snapshot_at_once(studio);
    assert!(studio.run_until(seconds(60.0), || studio.count("cleaner_segments_compacted") > 0));
    assert_eq!(studio.count("cleaner_segments_deleted"), 0);
    let (mut backups, kept) = (snapshot_at_once(studio), machines_of(studio, Ino::ROOT.shard()));
    (0..12).filter(|it| !kept.contains(it)).for_each(|index| backups[index] = earlier[index].clone());
    backups
}

#[test]
fn a_file_whose_shard_was_copied_between_the_move_and_the_deletion_comes_back() {
    let studio = &Studio::up(4, 12);
    restore(studio, &copy_a_shard_between_a_move_and_the_deletion(studio), &Vec::from_iter(0..12));
    ask(studio, 0, &[], true).unwrap();
    supervise(studio, 60.0);
    (0..40).for_each(|number| studio.assert_holds(0, &format!("frame {number}"), 30 * KIB));
}

/// The command that founds the council anew also accepts each loss as soon as it is found, and copying takes longer.
#[test]
fn a_moved_file_comes_back_though_its_loss_is_accepted_before_it_has_been_copied_back() {
    let project = Project { studio: Studio::up(4, 12), files: Vec::new() };
    let studio = &project.studio;
    for (index, backup) in copy_a_shard_between_a_move_and_the_deletion(studio).iter().enumerate() {
        studio.lose_power(index);
        studio.computers[index].disk().restore(backup);
    }
    (0..12).for_each(|index| start(studio, index));
    let is_found = || studio.running().any(|node| node.view().report().verification.lost > 0);
    assert!(studio.run_until(seconds(60.0), is_found));
    let kept = machines_of(studio, Ino::ROOT.shard());
    let others = (0..12).filter(|it| !kept.contains(it));
    others.for_each(|index| studio.computers[index].set_disk_latency(seconds(0.5)));
    project.accept_loss(Vec::new());
    supervise(studio, 60.0);
    (0..40).for_each(|number| studio.assert_holds(0, &format!("frame {number}"), 30 * KIB));
}

/// The command tells the operator to delete the files that it names.
#[test]
fn a_moved_file_is_not_named_as_lost_before_it_has_been_copied_back() {
    let project = Project { studio: Studio::up(4, 12), files: Vec::new() };
    let studio = &project.studio;
    for (index, backup) in copy_a_shard_between_a_move_and_the_deletion(studio).iter().enumerate() {
        studio.lose_power(index);
        studio.computers[index].disk().restore(backup);
    }
    (0..12).for_each(|index| start(studio, index));
    assert!(
        studio
            .run_until(seconds(60.0), || studio.running().any(|it| it.view().report().verification.lost > 0))
    );
    studio.computers.iter().for_each(|it| it.set_link_rate(Some(4_000_000)));
    project.accept_loss(Vec::new());
    let mut records = studio.running().map(|node| node.view().report().verification);
    assert!(
        records.all(|it| it.lost + it.accepted == 0),
        "the command would name files that are coming back"
    );
}

/// Machines that are off have the old places of the files. Every shard has checked its files meanwhile.
#[test]
fn a_moved_file_is_not_named_as_lost_while_machines_that_may_have_it_are_off() {
    let project = Project { studio: Studio::up(4, 12), files: Vec::new() };
    let studio = &project.studio;
    let backups = copy_a_shard_between_a_move_and_the_deletion(studio);
    let kept = [studio.seats(0), machines_of(studio, Ino::ROOT.shard()), vec![0]].concat();
    let off = Vec::from_iter((0..12).filter(|it| !kept.contains(it)).take(2));
    for (index, backup) in backups.iter().enumerate() {
        studio.lose_power(index);
        studio.computers[index].disk().restore(backup);
    }
    (0..12).filter(|it| !off.contains(it)).for_each(|index| start(studio, index));
    studio.run_for(seconds(30.0));
    project.accept_loss(Vec::new());
    let operator = studio.node(0).operator().clone();
    let (round, checked) = on_first(studio, async move |_| {
        (operator.accept_losses().await, operator.check(Place { dir: Ino::ROOT, after: None }).await.unwrap())
    });
    let worst = checked.findings.iter().map(|it| it.condition).max();
    assert_eq!((round.shards_pending, worst), (0, Some(Condition::Unavailable)));
    assert!(!round.is_final(), "the command would name files that are coming back");

    off.iter().for_each(|&index| start(studio, index));
    supervise(studio, 60.0);
    assert!(is_loss_final(studio));
    (0..40).for_each(|number| studio.assert_holds(0, &format!("frame {number}"), 30 * KIB));
}

pub fn is_loss_final(studio: &Studio) -> bool {
    let operator = studio.node(0).operator().clone();
    on_first(studio, async move |_| operator.accept_losses().await).is_final()
}

#[test]
fn files_that_no_machine_has_are_named_at_once() {
    let studio = &restore_half_from_before_a_packing();
    assert!(studio.status(0).health == Verdict::Lost && is_loss_final(studio));
}

/// Three machines start twice from the same disks, and both times the other two are off. The first time that is a power
/// cut, after which they must answer. The second time the others have a later save. Nothing that runs can tell.
#[larkfs_bugs::limit(L18, "the answer is old")]
#[test]
fn machines_that_were_all_rolled_back_by_snapshots_give_no_old_answer() {
    let studio = Studio::up(1, 5);
    (0..5).for_each(|index| studio.lose_power(index));
    let snapshots = snapshot_at_once(&studio);
    let start_three_and_look = || {
        (0..3).for_each(|index| studio.computers[index].disk().restore(&snapshots[index]));
        (0..3).for_each(|index| start(&studio, index));
        on_first(&studio, async |client| client.lookup(Ino::ROOT, b"scene").await).unwrap()
    };
    assert_eq!(start_three_and_look(), None);
    (3..5).for_each(|index| start(&studio, index));
    studio.wait_until_ok(0, seconds(60.0));
    studio.save(3, "scene", KIB);
    (0..5).for_each(|index| studio.lose_power(index));
    assert_ne!(start_three_and_look(), None, "the answer is old");
}
