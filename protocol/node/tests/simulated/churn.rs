//! One node dies on disks that are 85 to 90% full, while the others keep replacing the files.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use larkfs_base::{Bytes, Ino, KIB, MIB};
use larkfs_fs::{Access, Client, Error, Handle, Place};
use larkfs_map::Petition;

use crate::cleaning::{on, small_studio};
use crate::shorthand::Shorthand;
use crate::studio::{Studio, empty_file, seconds};

const DISK_BYTES: usize = 16 * MIB;
const STALL_MAX: Duration = Duration::from_secs(5);
const WRITERS: usize = 4;
const HELD_FILES: usize = 3;

/// Which node dies. All the files are in one shard.
#[derive(Debug, Clone, Copy, PartialEq)]
enum Victim {
    /// A node that has read every file.
    Reader,
    /// Such a reader that also manages the shard.
    Manager,
    /// Such a reader, and the shard's manager stops a little later.
    ReaderThenManagerChanges,
}

#[derive(Debug, Clone, Copy)]
struct Case {
    seed: u64,
    nodes: usize,
    percent_full: u64,
    file_bytes: usize,
    victim: Victim,
    saving: Saving,
}

/// How the writers save.
#[derive(Debug, Clone, Copy, PartialEq)]
enum Saving {
    /// Whole files, whose old segments die at once.
    ByRename,
    /// A part of each file, so that only the cleaner can win the room back.
    InPlace,
}

fn name(number: usize) -> Vec<u8> {
    format!("frame {number}").into_bytes()
}

fn contents(number: usize, version: usize, bytes: usize) -> Bytes {
    vec![(number * 7 + version) as u8; bytes].into()
}

async fn open(client: &Client, number: usize) -> Handle {
    let Some(found) = client.lookup(Ino::ROOT, &name(number)).await.unwrap() else { panic!() };
    client.open(found.ino, Access::Read).await.unwrap()
}

/// Saves as programs do: under a temporary name, which is then renamed over the old file.
async fn replace(client: &Client, number: usize, data: Bytes) -> Result<(), Error> {
    let temporary = format!("temporary {number}").into_bytes();
    let (_, file) = client.create(Ino::ROOT, &temporary, empty_file(), Access::Write).await?;
    client.put(file, Place::At(0), data).await?;
    client.fsync(file).await?;
    client.release(file);
    client.mv(Ino::ROOT, &temporary, Ino::ROOT, &name(number), true).await
}

/// Writes a quarter of a file again, with the same bytes.
async fn patch(client: &Client, number: usize, version: usize, bytes: usize) -> Result<(), Error> {
    let Some(found) = client.lookup(Ino::ROOT, &name(number)).await? else { panic!() };
    let file = client.open(found.ino, Access::Write).await?;
    let offset = (number + version) % 4 * bytes / 4;
    client.put(file, Place::At(offset as u64), contents(number, 0, bytes / 4)).await?;
    client.fsync(file).await.map(|()| client.release(file))
}

/// Returns how many files it took.
fn fill(studio: &Studio, case: Case) -> usize {
    let mut files = 0;
    // Small files are mirrored at first, and take less room once the cleaner has repacked them.
    for _round in 0..12 {
        let usage = studio.node(0).fs().statfs();
        let free_goal = usage.total_bytes * (100 - case.percent_full) / 100;
        let more = (usage.free_bytes.saturating_sub(free_goal) / 2) as usize / case.file_bytes;
        on(studio, 0, async move |client| {
            for number in files..files + more {
                replace(&client, number, contents(number, 0, case.file_bytes)).await.unwrap();
            }
        });
        files += more;
        studio.run_for(seconds(if case.file_bytes < MIB { 25.0 } else { 2.0 }));
    }
    files
}

/// Lists and reads every file, and keeps the first few open.
fn browse(studio: &Studio, index: usize, files: usize) -> Vec<Handle> {
    on(studio, index, async move |client| {
        let dir = client.opendir(Ino::ROOT).await.unwrap();
        client.readdir(dir, 0, files + 2).await.unwrap();
        let mut handles = Vec::new();
        for number in 0..files {
            handles.push(open(&client, number).await);
            client.read(handles[number], 0, 1).await.unwrap();
        }
        handles.drain(HELD_FILES..).for_each(|file| client.release(file));
        handles
    })
}

/// Saves every file twice, at 2% of the files a second. Returns the time that the slowest save took.
fn churn(studio: &Studio, case: Case, files: usize, writers: &[usize], meanwhile: impl FnOnce()) -> Duration {
    let (slowest, errors) = (Rc::new(Cell::new(Duration::ZERO)), Rc::new(RefCell::new(Vec::new())));
    let gap = seconds(50.0 * WRITERS as f64 / files as f64);
    let start = |(first, &index): (usize, &usize)| {
        let (node, slowest, errors) = (studio.node(index), slowest.clone(), errors.clone());
        studio.computers[index].spawn(async move {
            let (client, host) = (node.fs(), node.view().host());
            for (version, number) in
                (1..=2).flat_map(|version| (first..files).step_by(WRITERS).map(move |it| (version, it)))
            {
                let began = host.now();
                let saved = match case.saving {
                    Saving::ByRename => {
                        replace(&client, number, contents(number, version, case.file_bytes)).await
                    }
                    Saving::InPlace => patch(&client, number, version, case.file_bytes).await,
                };
                if let Err(error) = saved {
                    return errors.borrow_mut().push((version, number, error));
                }
                slowest.set(slowest.get().max(host.now() - began));
                host.sleep_until(began + gap).await;
            }
        })
    };
    let writing: Vec<_> = writers.iter().enumerate().map(start).collect();
    meanwhile();
    assert!(studio.run_until(seconds(400.0), || writing.iter().all(|it| it.is_ready())), "{case:?}");
    assert_eq!(*errors.borrow(), [], "{case:?}, of {files} files");
    slowest.get()
}

fn root_manager(studio: &Studio) -> usize {
    studio.index_of(studio.map(0).shard(Ino::ROOT.shard()).unwrap().replicas[0].node)
}

/// The files are then older than the term of the manager that deletes them.
fn restart_root_manager(studio: &Studio) {
    let manager = root_manager(studio);
    studio.stop(manager);
    studio.start(manager, studio.through((manager + 1) % studio.computers.len()));
    studio.wait_until_ok(manager, seconds(60.0));
}

fn one_death_fails_no_save(case: Case) {
    let studio = small_studio(case.seed, case.nodes, DISK_BYTES);
    let files = fill(&studio, case);
    restart_root_manager(&studio);
    let manager = root_manager(&studio);
    let mut others = (0..case.nodes).filter(|&index| index != manager);
    let victim = if case.victim == Victim::Manager { manager } else { others.next().unwrap() };
    let writers: Vec<usize> = others.take(WRITERS).collect();
    let held = browse(&studio, victim, files);
    studio.run_for(seconds(2.0));

    let slowest = churn(&studio, case, files, &writers, || {
        studio.run_for(seconds(0.5));
        studio.computers[victim].pause();
        if case.victim == Victim::ReaderThenManagerChanges {
            studio.run_for(seconds(4.0));
            studio.stop(manager);
            studio.start(manager, studio.through(writers[0]));
        }
    });
    assert!(slowest < STALL_MAX, "a save took {slowest:?} in {case:?}");

    studio.computers[victim].resume();
    for (number, file) in held.into_iter().enumerate() {
        let read = on(&studio, victim, async move |client| client.read(file, 0, case.file_bytes).await);
        assert!(read.unwrap().to_bytes() == contents(number, 0, case.file_bytes), "{case:?}");
    }
}

#[test]
fn saves_go_on_after_the_death_of_a_node_that_has_read_every_file() {
    one_death_fails_no_save(Case {
        seed: 1,
        nodes: 12,
        percent_full: 90,
        file_bytes: MIB,
        victim: Victim::Reader,
        saving: Saving::ByRename,
    });
}

#[test]
fn saves_go_on_after_the_death_of_the_files_own_manager() {
    one_death_fails_no_save(Case {
        seed: 2,
        nodes: 12,
        percent_full: 90,
        file_bytes: MIB,
        victim: Victim::Manager,
        saving: Saving::ByRename,
    });
}

#[test]
fn saves_go_on_if_the_manager_changes_while_the_reader_is_dead() {
    let victim = Victim::ReaderThenManagerChanges;
    one_death_fails_no_save(Case {
        seed: 3,
        nodes: 12,
        percent_full: 85,
        file_bytes: MIB,
        victim,
        saving: Saving::ByRename,
    });
}

#[test]
fn saves_of_small_files_go_on_after_a_death() {
    let victim = Victim::Manager;
    one_death_fails_no_save(Case {
        seed: 4,
        nodes: 8,
        percent_full: 85,
        file_bytes: 200 * KIB,
        victim,
        saving: Saving::ByRename,
    });
}

#[test]
fn saves_that_need_the_cleaner_go_on_after_a_death() {
    let (victim, saving) = (Victim::Manager, Saving::InPlace);
    one_death_fails_no_save(Case { seed: 5, nodes: 12, percent_full: 88, file_bytes: MIB, victim, saving });
}

/// A cluster that is 85% full, with the number of its files and the node that manages them.
fn crowded_studio(seed: u64) -> (Studio, usize, usize) {
    let case = Case {
        seed,
        nodes: 8,
        percent_full: 85,
        file_bytes: MIB,
        victim: Victim::Reader,
        saving: Saving::ByRename,
    };
    let studio = small_studio(seed, case.nodes, DISK_BYTES);
    let files = fill(&studio, case);
    let manager = root_manager(&studio);
    (studio, files, manager)
}

#[test]
fn opens_on_crowded_disks_cost_no_replicated_write_except_on_the_managers_own_node() {
    let (studio, files, manager) = crowded_studio(5);
    let readers: Vec<usize> = (0..8).filter(|&index| index != manager).collect();
    // The first call of each puts its lease on the shard's roll.
    readers.iter().for_each(|&index| drop(browse(&studio, index, HELD_FILES)));
    let before = studio.count("replica_proposals");
    readers.iter().for_each(|&index| drop(browse(&studio, index, files)));
    studio.run_for(seconds(3.0));
    assert!(studio.count("manager_open_lists_refreshed") > 0);
    assert_eq!(studio.count("replica_proposals"), before);
}

#[test]
fn files_that_are_kept_for_a_dead_node_are_not_announced_to_the_others_again() {
    let (studio, files) = (Studio::up(6, 8), 10);
    on(&studio, 0, async move |client| {
        for number in 0..files {
            replace(&client, number, contents(number, 0, KIB)).await.unwrap();
        }
    });
    let manager = root_manager(&studio);
    let nodes: Vec<usize> = (0..8).filter(|&index| index != manager).collect();
    nodes.iter().for_each(|&index| drop(browse(&studio, index, files)));
    restart_root_manager(&studio);
    studio.computers[nodes[0]].pause();
    on(&studio, nodes[1], async move |client| {
        for number in HELD_FILES..files {
            client.unlink(Ino::ROOT, &name(number)).await.unwrap();
        }
    });
    studio.run_for(seconds(10.0));
    let announced = studio.count("manager_orphans_announced");
    assert!(announced > 0 && studio.count("manager_orphans_reaped") == 0);
    studio.run_for(seconds(30.0));
    assert_eq!(studio.count("manager_orphans_announced"), announced);
}

/// The manager dies within a moment of each kind of open on its own node, so only its saved list can protect the file.
#[test]
fn a_file_that_the_managers_node_has_just_opened_or_made_is_kept_for_it() {
    for is_made in [false, true] {
        let (studio, files, manager) = crowded_studio(7);
        drop(browse(&studio, manager, files));
        studio.run_for(seconds(3.0));
        let number = if is_made { files } else { files - 1 };
        let file = on(&studio, manager, async move |client| {
            if !is_made {
                return open(&client, number).await;
            }
            let (_, file) =
                client.create(Ino::ROOT, &name(number), empty_file(), Access::Write).await.unwrap();
            client.put(file, Place::At(0), contents(number, 0, MIB)).await.unwrap();
            client.fsync(file).await.unwrap();
            file
        });
        studio.computers[manager].pause();
        on(&studio, (manager + 1) % 8, async move |client| {
            for number in 0..=number {
                client.unlink(Ino::ROOT, &name(number)).await.unwrap();
            }
        });
        studio.run_for(seconds(30.0));
        assert_eq!(studio.count("manager_orphans_reaped"), (number - HELD_FILES) as u64);
        studio.computers[manager].resume();
        let read = on(&studio, manager, async move |client| client.read(file, 0, MIB).await);
        assert!(read.unwrap().to_bytes() == contents(number, 0, MIB));
    }
}

/// Deletes every file, and returns how many of them stay on the disks for a node that is away.
fn files_kept_after_deleting_all(studio: &Studio, index: usize, files: usize) -> usize {
    let before = studio.count("manager_orphans_reaped");
    on(studio, index, async move |client| {
        for number in 0..files {
            client.unlink(Ino::ROOT, &name(number)).await.unwrap();
        }
    });
    studio.run_for(seconds(5.0));
    files - (studio.count("manager_orphans_reaped") - before) as usize
}

#[test]
fn nothing_is_kept_for_a_dead_node_that_had_opened_nothing_though_the_manager_changes() {
    let (studio, files, manager) = crowded_studio(8);
    let [victim, deleter] = [1, 2].map(|rank| (1..8).filter(|&index| index != manager).nth(rank).unwrap());
    on(&studio, victim, async |client| client.lookup(Ino::ROOT, b"no such file").await.unwrap());
    studio.computers[victim].pause();
    studio.run_for(seconds(4.0));
    studio.stop(manager);
    studio.start(manager, studio.through(deleter));
    assert_eq!(files_kept_after_deleting_all(&studio, deleter, files), 0);
}

#[test]
fn only_its_open_files_are_kept_for_a_node_that_dies_just_as_their_shard_moves() {
    let (studio, files, manager) = crowded_studio(9);
    let [victim, deleter] = [1, 2].map(|rank| (1..8).filter(|&index| index != manager).nth(rank).unwrap());
    let held = browse(&studio, victim, files);
    studio.run_for(seconds(3.0));
    let (terms, view) = (studio.count("manager_terms"), studio.node(deleter).view().clone());
    let drain = Petition::Drain { node: studio.id(manager), draining: true };
    let _draining = studio.computers[deleter].spawn(async move { view.petition(&drain).await });
    assert!(studio.run_until(seconds(20.0), || studio.count("manager_terms") > terms));
    studio.computers[victim].pause();
    assert_eq!(files_kept_after_deleting_all(&studio, deleter, files), HELD_FILES);

    studio.computers[victim].resume();
    for (number, file) in held.into_iter().enumerate() {
        let read = on(&studio, victim, async move |client| client.read(file, 0, MIB).await);
        assert!(read.unwrap().to_bytes() == contents(number, 0, MIB));
    }
}

/// Three nodes whose disks are `percent` full, with the number of their files and the number that would fill them.
fn three_with_old_files(percent: usize) -> (Studio, usize, usize) {
    let studio = small_studio(10, 3, 64 * MIB);
    let room = studio.node(0).fs().statfs().total_bytes as usize / MIB;
    let files = room * percent / 100;
    save_files(&studio, 0, 0..files).unwrap();
    (studio, files, room)
}

fn save_files(studio: &Studio, index: usize, numbers: std::ops::Range<usize>) -> Result<(), Error> {
    on(studio, index, async move |client| {
        for number in numbers {
            replace(&client, number, contents(number, 0, MIB)).await?;
        }
        Ok(())
    })
}

/// Its disk is still full of them, and is needed for every stripe.
#[test]
fn saves_wait_for_a_node_that_is_back_to_free_what_was_deleted_meanwhile() {
    let (studio, files, room) = three_with_old_files(98);
    let manager = root_manager(&studio);
    let away = (manager + 1) % 3;
    studio.stop(away);
    assert_eq!(files_kept_after_deleting_all(&studio, manager, files), 0);
    studio.start(away, studio.through(manager));
    studio.node(away);
    assert_eq!(save_files(&studio, manager, 0..room / 2), Ok(()));
}

/// The manager keeps no short list of what the node has open while the disks are roomy.
#[larkfs_bugs::open(B3, "NoSpace")]
#[test]
fn files_that_a_dead_node_had_closed_keep_no_room_once_they_are_deleted() {
    let (studio, files, room) = three_with_old_files(35);
    let manager = root_manager(&studio);
    let victim = (manager + 1) % 3;
    drop(browse(&studio, victim, files));
    studio.lose_power(victim);
    files_kept_after_deleting_all(&studio, manager, files);
    assert_eq!(save_files(&studio, manager, 0..room * 8 / 10), Ok(()));
}
