//! After an ordinary power cut, all names are compared and all data is verified. Users must be none the worse for it.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;

use larkfs_base::{Ino, MIB};
use larkfs_fs::{Access, Client, Kind, NewInode, Place};
use larkfs_node::Verdict;

use crate::cleaning::{on, small_studio, used_bytes};
use crate::refounding::start;
use crate::shorthand::Shorthand;
use crate::studio::{Studio, contents, empty_file, seconds};

const DIRS: usize = 6;
const NAMES: usize = 5;

fn directory() -> NewInode {
    NewInode { kind: Kind::Directory, ..empty_file() }
}

fn are_names_doubted(studio: &Studio) -> bool {
    studio.running().any(|it| it.view().map().names_doubted_at.is_some())
}

/// All users share a few names, so most calls race with another. Some files stay open after their last name has gone.
async fn change_names(
    client: Client,
    dirs: Vec<Ino>,
    mut pick: impl FnMut(usize) -> usize,
    done: Rc<Cell<u64>>,
) {
    loop {
        let [(from, name), (to, new_name)] = [(); 2].map(|()| (dirs[pick(DIRS)], [b'a' + pick(NAMES) as u8]));
        let is_done = match pick(8) {
            0 => {
                let made = client.create(from, &name, empty_file(), Access::Write).await;
                made.map(|(_, file)| (pick(4) > 0).then(|| client.release(file))).is_ok()
            }
            1 => client.make(from, &name, directory()).await.is_ok(),
            2 => client.unlink(from, &name).await.is_ok(),
            3 => client.rmdir(from, &name, None).await.is_ok(),
            4 => match client.lookup(from, &name).await {
                Ok(Some(found)) => client.link(found.ino, to, &new_name).await.is_ok(),
                _ => false,
            },
            _ => client.mv(from, &name, to, &new_name, true).await.is_ok(),
        };
        done.set(done.get() + u64::from(is_done));
    }
}

/// The power also fails in the middle of changes across shards, and the root's manager dies while it compares.
#[test]
fn nothing_is_mended_whatever_users_and_managers_do_during_the_comparison() {
    for seed in 0..6 {
        let nodes = [5, 7][seed as usize % 2];
        let studio = Studio::up(seed, nodes);
        let (mut random, done) = (studio.world.random(), Rc::new(Cell::new(0)));
        let dirs = on(&studio, 0, async |client| {
            let mut dirs = Vec::new();
            for number in 0..DIRS {
                let made = client.make(Ino::ROOT, &[b'0' + number as u8], directory()).await;
                dirs.push(made.unwrap().ino);
            }
            dirs
        });
        for round in 0..4 {
            (0..nodes).for_each(|index| studio.lose_power(index));
            (0..nodes).for_each(|index| start(&studio, index));
            for index in (0..nodes).chain(0..nodes) {
                let mut random = random.fork();
                let pick = move |count| random.usize(..count);
                let work = change_names(studio.node(index).fs(), dirs.clone(), pick, done.clone());
                drop(studio.computers[index].spawn(work));
            }
            let before = done.get();
            assert!(studio.run_until(seconds(30.0), || done.get() > before + 5));
            studio.run_for(seconds(0.05 * random.f64()));
            let mended_before = studio.count("operator_names_mended");
            if round > 0 {
                let shard = if round == 1 { dirs[0].shard() } else { Ino::ROOT.shard() };
                studio.lose_power(studio.index_of(studio.map(0).shard(shard).unwrap().replicas[0].node));
            }
            assert!(studio.run_until(seconds(60.0), || !are_names_doubted(&studio)), "in seed {seed}");
            assert_eq!(mended_before + studio.count("operator_names_mended"), 0, "in seed {seed}");
        }
    }
}

#[test]
fn a_full_cluster_that_starts_without_some_nodes_says_so_and_frees_what_is_deleted() {
    for (nodes, down) in [(3, 1), (7, 2), (12, 2)] {
        let studio = small_studio(1, nodes, 32 * MIB);
        let count = on(&studio, 0, async |client| {
            for number in 0u32.. {
                let name = number.to_string();
                let Ok((_, file)) =
                    client.create(Ino::ROOT, name.as_bytes(), empty_file(), Access::Write).await
                else {
                    return number;
                };
                let written = client.put(file, Place::At(0), contents(&name, 2 * MIB)).await;
                let saved = written.and(client.fsync(file).await);
                client.release(file);
                if saved.is_err() {
                    return number + 1;
                }
            }
            unreachable!()
        });
        (0..nodes).for_each(|index| studio.lose_power(index));
        (0..nodes - down).for_each(|index| start(&studio, index));
        studio.node(0);
        studio.run_for(seconds(5.0));
        assert!(studio.status(0).health >= Verdict::Degraded);
        let before = used_bytes(&studio);
        on(&studio, 0, async move |client| {
            for number in 0..count {
                client.unlink(Ino::ROOT, number.to_string().as_bytes()).await.unwrap();
            }
        });
        let is_freed = studio.run_until(seconds(45.0), || used_bytes(&studio) < before / 2);
        assert!(is_freed, "on {nodes} nodes: {:#?}", studio.status(0));
        studio.run_for(seconds(2.0));
        studio.save(0, "scene", 4 * MIB);
        (nodes - down..nodes).for_each(|index| start(&studio, index));
        studio.wait_until_ok(0, seconds(120.0));
    }
}

/// A seat that has started early has had time enough for reports, and none yet from an open store (K26).
#[test]
fn a_node_that_has_heard_how_full_the_disks_are_never_forgets_it() {
    for seed in 0..24 {
        let studio = &Studio::up(seed, 5);
        (0..5).for_each(|index| studio.kill(index));
        let mut informed = BTreeSet::new();
        let mut watch_for = |time_s| {
            studio.run_until(seconds(time_s), || {
                let knowing = studio.running().filter(|it| it.view().cluster_space().configured_bytes > 0);
                let knowing = BTreeSet::from_iter(knowing.map(|it| it.view().me()));
                assert!(knowing.is_superset(&informed), "in seed {seed}");
                informed = knowing;
                false
            })
        };
        for index in 0..5 {
            start(studio, index);
            watch_for(0.3 + 0.1 * (seed % 4) as f64);
        }
        watch_for(10.0);
        assert_eq!(informed.len(), 5, "in seed {seed}");
    }
}

/// Stores take different times to open, and a sum of some of them would show the cluster as smaller than it is (K26).
#[test]
fn the_first_sum_of_the_disks_after_a_cold_start_has_all_of_them() {
    for seed in 0..12 {
        let studio = &Studio::up(seed, 3);
        studio.run_for(seconds(3.0));
        let all_bytes = studio.node(0).view().cluster_space().configured_bytes;
        (0..3).for_each(|index| studio.kill(index));
        for index in 0..3 {
            start(studio, index);
            studio.run_for(seconds(0.1 * seed as f64));
        }
        let sums = || Vec::from_iter(studio.running().map(|it| it.view().cluster_space().configured_bytes));
        assert!(studio.run_until(seconds(20.0), || {
            assert!(sums().iter().all(|&it| it == 0 || it == all_bytes), "in seed {seed}: {:?}", sums());
            sums() == [all_bytes; 3]
        }));
    }
}
