//! Success means saved, and failure means not done: on a full cluster, and after an absence.

use std::time::Duration;

use larkfs_base::{Bytes, Ino, KIB, MIB};
use larkfs_fs::{
    Access, Allocate, Client, Error, Handle, Kind, Lock, LockFamily, LockOwner, Place, Revocation, SetAttr,
    XattrMode,
};
use larkfs_world::World;

use crate::cluster::{
    LEASE_ENDS, Shorthand, Workstation, cluster, cluster_with_disks, new, noise, open_with_token,
};

const ROOT: Ino = Ino::ROOT;
const NO_SPACE: Result<(), Error> = Err(Error::NoSpace);
const LOST: Result<(), Error> = Err(Error::WritesLost);
/// Too much for the scraps of room that a full cluster has left.
const BIG: usize = 4 * MIB;
const SETTLING_TIME: Duration = Duration::from_secs(30);
const OWNER: LockOwner = LockOwner { family: LockFamily::Flock, id: 1 };
const LOCK: Lock = Lock { owner: OWNER, range: 0..u64::MAX, exclusive: true, pid: 1 };

pub fn small_cluster() -> (World, Vec<Workstation>) {
    cluster_with_disks(15, 5, 24 * MIB as u64)
}

/// Node 0 saves until there is no room. Returns the file that has taken it.
pub fn fill(world: &World, ws: &[Workstation]) -> Ino {
    let ino = ws[0].save(ROOT, "filler", Bytes::new());
    let handle = ws[0].open(ino, Access::Write);
    for bytes in [MIB, 200 * KIB] {
        ws[0].run(async move |fs| {
            while fs.put(handle, Place::End, noise(1, bytes)).await.and(fs.fsync(handle).await).is_ok() {}
        });
        world.run_for(Duration::from_secs(5));
    }
    ws[0].run(async move |fs| fs.release(handle));
    ino
}

pub fn make_room(world: &World, ws: &[Workstation], filler: Ino) {
    ws[0].open_emptied(filler);
    world.run_for(SETTLING_TIME);
}

/// Stores to a mapping are taken even on a full cluster, like writes that were made just before it filled.
fn fail_to_save(ws: &Workstation, ino: Ino) -> Handle {
    let handle = ws.map(ino);
    ws.run(async move |fs| {
        fs.write_stores(ino, 0, None, noise(2, BIG)).await.unwrap();
        assert_eq!(fs.flush(handle, None).await, NO_SPACE);
    });
    handle
}

/// A program on node 4 writes to each file, and is killed while that node is cut off. Node 3 has them open too, and writes over that.
fn kill_writer(world: &World, ws: &[Workstation], files: &[Ino]) {
    let beside = Vec::from_iter(files.iter().map(|&ino| ws[3].open(ino, Access::Write)));
    let handles = Vec::from_iter(files.iter().map(|&ino| ws[4].open_with_token(ino)));
    world.isolate(&ws[4].computer);
    for handle in handles {
        ws[4].write(handle, Place::At(0), "STALE").map(|()| ws[4].release(handle)).unwrap();
    }
    world.run_for(LEASE_ENDS);
    for handle in beside {
        ws[3].write(handle, Place::At(4), "over").and(ws[3].close(handle)).unwrap();
    }
}

fn heal(world: &World) {
    world.heal();
    world.run_for(SETTLING_TIME);
}

fn fsync_anew(ws: &Workstation, ino: Ino) -> Result<(), Error> {
    let handle = ws.open(ino, Access::Read);
    ws.run(async move |fs| fs.fsync(handle).await)
}

#[test]
fn an_fsync_through_a_descriptor_for_reading_saves_its_machines_writes() {
    let (world, ws) = cluster(1, 5);
    let ino = ws[0].save(ROOT, "frame", "old".into());
    ws[1].write(ws[1].open(ino, Access::Write), Place::At(0), "new").unwrap();
    assert_eq!(fsync_anew(&ws[1], ino), Ok(()));
    world.isolate(&ws[1].computer);
    world.run_for(LEASE_ENDS);
    assert_eq!(ws[2].contents(ino), "new");
}

#[test]
fn a_loss_outlives_its_handles_and_no_close_clears_it() {
    let (world, ws) = small_cluster();
    let ino = ws[1].save(ROOT, "frame", noise(0, BIG));
    let filler = fill(&world, &ws);
    let handle = fail_to_save(&ws[1], ino);
    ws[1].run(async move |fs| fs.release(handle));
    make_room(&world, &ws, filler);
    let other = ws[1].open(ino, Access::Write);
    ws[1].run(async move |fs| fs.flush(other, None).await.map(|()| fs.release(other))).unwrap();
    assert_eq!([fsync_anew(&ws[1], ino), fsync_anew(&ws[1], ino)], [LOST, Ok(())]);
}

/// L30.
#[test]
fn an_unlock_that_finds_no_room_drops_stores_for_good_and_leaves_their_mapping_usable() {
    let (world, ws) = small_cluster();
    let [ino, lock_file] = ["array", "lock"].map(|name| ws[1].save(ROOT, name, noise(0, BIG)));
    let filler = fill(&world, &ws);
    let [mapped, locked] = [ino, lock_file]
        .map(|it| ws[1].run(async move |fs| fs.as_user(7).open(it, Access::ReadWrite).await).unwrap());
    ws[1].run(async move |fs| fs.as_user(7).lock(locked, LOCK, false).await).unwrap();
    ws[1].fill(ino, mapped).unwrap();
    ws[1].kernel.store(ino, |bytes| bytes.fill(b's'));
    assert_eq!(ws[1].run(async move |fs| fs.unlock(locked, OWNER, LOCK.range).await), NO_SPACE);
    make_room(&world, &ws, filler);
    assert!(ws[1].fill(ino, mapped) == Ok(noise(0, BIG)) && ws[2].contents(ino) == noise(0, BIG));
    ws[1].kernel.store(ino, |bytes| bytes[0] = b'n');
    assert_eq!(ws[1].run(async move |fs| fs.flush(mapped, None).await), NO_SPACE);
    assert_eq!([ws[1].fsync(mapped), ws[1].fsync(mapped)], [NO_SPACE, Ok(())]);
    assert_eq!(ws[2].contents(ino)[..2], [b'n', noise(0, BIG)[1]]);
}

#[test]
fn a_childs_close_is_no_report_of_a_lost_lock() {
    let (world, ws) = cluster(2, 5);
    let ino = ws[0].save(ROOT, "db", "old".into());
    let [handle, rival] = [4, 1].map(|node| ws[node].open(ino, Access::Write));
    ws[4].run(async move |fs| fs.lock(handle, LOCK, true).await).unwrap();
    ws[4].write(handle, Place::At(0), "new").unwrap();
    world.isolate(&ws[4].computer);
    ws[1].run(async move |fs| fs.lock(rival, LOCK, true).await.map(|()| fs.release(rival))).unwrap();
    heal(&world);
    ws[4].run(async move |fs| {
        assert!(fs.flush(handle, None).await.is_err());
        assert_eq!(fs.unlock(handle, OWNER, LOCK.range).await, Err(Error::LockLost));
        assert_eq!(fs.fsync(handle).await, Err(Error::LockLost));
        // Now that it has heard, it can start afresh, as a database does.
        fs.unlock(handle, OWNER, LOCK.range).await.unwrap();
        fs.lock(handle, LOCK, true).await.unwrap();
        fs.put(handle, Place::At(0), "new".into()).await.and(fs.fsync(handle).await).unwrap();
    });
}

#[test]
fn a_file_that_has_lost_writes_replaces_nothing_until_it_is_made_anew() {
    let (world, ws) = cluster(3, 5);
    let [scene, emptied, mended] =
        ["scene", "emptied", "mended"].map(|name| ws[0].save(ROOT, name, "old".into()));
    kill_writer(&world, &ws, &[emptied, mended]);
    heal(&world);
    assert_eq!([fsync_anew(&ws[4], emptied), fsync_anew(&ws[4], mended)], [LOST; 2]);
    for name in ["emptied", "mended", "emptied", "mended"] {
        assert_eq!(ws[4].rename(name, "scene"), LOST);
    }
    assert_eq!(ws[1].run(async |fs| fs.lookup(ROOT, b"scene").await).unwrap().map(|it| it.ino), Some(scene));
    ws[4].open_emptied(emptied);
    let handle = ws[4].open(mended, Access::Write);
    ws[4].run(async move |fs| fs.put(handle, Place::At(0), "new".into()).await).unwrap();
    assert_eq!([ws[4].rename("emptied", "scene"), ws[4].rename("mended", "scene")], [Ok(()); 2]);
}

#[test]
fn another_node_cannot_rename_a_file_with_lost_writes_into_place() {
    let (world, ws) = cluster(8, 5);
    ws[0].save(ROOT, "scene", "old".into());
    kill_writer(&world, &ws, &[ws[0].save(ROOT, "scene.new", Bytes::new())]);
    heal(&world);
    assert!(ws[1].rename("scene.new", "scene").is_err(), "another node has renamed it into place");
}

#[test]
fn a_file_replaces_nothing_straight_after_a_close_that_found_no_room() {
    let (world, ws) = small_cluster();
    let [_, ino] = ["scene", "scene.new"].map(|name| ws[1].save(ROOT, name, noise(0, BIG)));
    let filler = fill(&world, &ws);
    fail_to_save(&ws[1], ino);
    assert_eq!([ws[2].rename("scene.new", "scene"), ws[2].rename("scene.new", "scene")], [LOST; 2]);
    assert_eq!(ws[2].run(async move |fs| fs.listxattr(ino).await), Ok(Vec::new()));
    // The handle is still open, so its writes land after all.
    make_room(&world, &ws, filler);
    assert_eq!(ws[2].rename("scene.new", "scene"), Ok(()));
}

#[test]
fn a_version_that_another_node_has_made_since_a_loss_is_not_held_back() {
    let (world, ws) = cluster(10, 5);
    let [_, early, late] = ["scene", "early", "late"].map(|name| ws[0].save(ROOT, name, "old".into()));
    let make_anew = |ino| {
        let handle = ws[1].open_emptied(ino);
        ws[1]
            .run(async move |fs| fs.put(handle, Place::At(0), "new".into()).await.and(fs.fsync(handle).await))
    };
    kill_writer(&world, &ws, &[early, late]);
    make_anew(early).unwrap();
    heal(&world);
    assert_eq!([ws[1].rename("early", "scene"), ws[1].rename("late", "scene")], [Ok(()), LOST]);
    make_anew(late).unwrap();
    assert_eq!(ws[1].rename("late", "scene"), Ok(()));
}

#[test]
fn a_later_version_is_not_held_back_on_the_node_that_dropped_the_writes() {
    let (world, ws) = cluster(16, 5);
    let shot = ws[0].mkdir(ROOT, "shot");
    let [_, early, late, before] =
        ["scene", "early", "late", "before"].map(|name| ws[0].save(ROOT, name, "old".into()));
    let frame = ws[0].save(shot, "frame", "old".into());
    let save = |ino| {
        let handle = ws[1].open_emptied(ino);
        ws[1].run(async move |fs| {
            fs.put(handle, Place::At(0), "new".into()).await.and(fs.fsync(handle).await).unwrap()
        })
    };
    save(before);
    kill_writer(&world, &ws, &[early, late, before, frame]);
    [early, frame].into_iter().for_each(save);
    heal(&world);
    save(late);
    assert_eq!(["early", "late", "before"].map(|name| ws[4].rename(name, "scene")), [Ok(()), Ok(()), LOST]);
    assert_eq!(ws[4].rename("shot", "published"), Ok(()));
}

#[test]
fn an_emptying_that_came_before_the_loss_mends_nothing() {
    let (world, ws) = cluster(17, 5);
    let [_, ino] = ["scene", "new"].map(|name| ws[0].save(ROOT, name, "old".into()));
    let _kept_open = ws[4].open(ino, Access::Read);
    ws[1].close(ws[1].open_emptied(ino)).unwrap();
    kill_writer(&world, &ws, &[ino]);
    heal(&world);
    assert_eq!(ws[4].rename("new", "scene"), LOST);
}

/// B11.
#[test]
fn a_file_that_is_made_anew_is_whole_although_its_former_writer_has_gone_on_writing() {
    let (world, ws) = cluster(19, 5);
    let [_, ino] = ["scene", "new"].map(|name| ws[0].save(ROOT, name, "old".into()));
    let (handle, fs) = (ws[4].open(ino, Access::Write), ws[4].node.fs());
    ws[4].write(handle, Place::End, "lost").unwrap();
    world.isolate(&ws[4].computer);
    world.run_for(LEASE_ENDS);
    let late = ws[4].computer.spawn(async move { fs.put(handle, Place::End, "lost".into()).await });
    let anew = ws[1].open_emptied(ino);
    ws[1].write(anew, Place::End, "line").and(ws[1].close(anew)).unwrap();
    heal(&world);
    assert_eq!(
        (late.take(), ws[4].rename("new", "scene"), ws[4].contents(ino)),
        (Some(LOST), Ok(()), "line".into())
    );
}

#[test]
fn a_program_whose_close_has_failed_for_a_lost_lock_can_begin_anew() {
    let (world, ws) = cluster(2, 5);
    let [_, ino] = ["scene", "counter"].map(|name| ws[0].save(ROOT, name, "old".into()));
    let write_under_lock = || {
        let handle = ws[4].open(ino, Access::Write);
        ws[4].run(async move |fs| fs.lock(handle, LOCK, true).await).unwrap();
        ws[4].write(handle, Place::At(0), "new").map(|()| handle).unwrap()
    };
    let handle = write_under_lock();
    world.isolate(&ws[4].computer);
    ws[1].contest_lock(ino, OWNER.family);
    heal(&world);
    assert_eq!([ws[4].close(handle), ws[1].rename("counter", "scene")], [Err(Error::LockLost), LOST]);
    world.run_for(LEASE_ENDS);
    assert_eq!([ws[4].fsync(write_under_lock()), ws[1].rename("counter", "scene")], [Ok(()); 2]);
}

#[test]
fn touch_accepts_a_file_on_the_node_that_dropped_its_writes() {
    let (world, ws) = cluster(20, 5);
    let [_, ino] = ["scene", "new"].map(|name| ws[0].save(ROOT, name, "old".into()));
    kill_writer(&world, &ws, &[ino]);
    heal(&world);
    let touch_and_rename = || {
        let mtime = Some(ws[4].computer.host().wall_clock());
        let touch = SetAttr { mtime, is_touch: true, ..SetAttr::default() };
        ws[4].run(async move |fs| fs.setattr(ino, touch).await).unwrap();
        ws[4].rename("new", "scene")
    };
    assert_eq!(
        [ws[4].rename("new", "scene"), fsync_anew(&ws[4], ino), touch_and_rename()],
        [LOST, LOST, Ok(())]
    );
}

#[test]
fn a_file_that_is_put_back_from_a_backup_with_its_old_time_is_not_held_back() {
    let (world, ws) = cluster(12, 5);
    let [_, ino] = ["scene", "restored"].map(|name| ws[0].save(ROOT, name, "old".into()));
    kill_writer(&world, &ws, &[ino]);
    let mtime = Some(ws[1].run(async move |fs| fs.getattr(ino).await).unwrap().mtime);
    let set_old_time = move || SetAttr { mtime, ..SetAttr::default() };
    heal(&world);
    ws[1].run(async move |fs| fs.setattr(ino, set_old_time()).await).unwrap();
    assert_eq!(ws[1].rename("restored", "scene"), LOST);
    let handle = ws[1].open_emptied(ino);
    ws[1].run(async move |fs| {
        fs.put(handle, Place::At(0), "old".into()).await.unwrap();
        fs.setattr(ino, set_old_time()).await.unwrap();
    });
    assert_eq!(ws[1].rename("restored", "scene"), Ok(()));
}

#[test]
fn no_file_is_renamed_into_place_while_its_writer_is_away() {
    let (world, ws) = cluster(8, 5);
    ws[0].save(ROOT, "scene", "old".into());
    kill_writer(&world, &ws, &[ws[0].save(ROOT, "scene.new", Bytes::new())]);
    assert!(ws[1].rename("scene.new", "scene").is_err(), "another node has renamed it into place");
}

#[test]
fn such_a_file_gets_a_new_path_at_once_and_a_new_name_only_after_a_report() {
    let (world, ws) = cluster(4, 5);
    let [log, linked, _] = ["log", "linked", "scene"].map(|name| ws[0].save(ROOT, name, Bytes::new()));
    let frames = ws[0].mkdir(ws[0].mkdir(ROOT, "shot.new"), "frames");
    let files = [log, linked, ws[0].save(frames, "1", Bytes::new())];
    kill_writer(&world, &ws, &files);
    heal(&world);
    assert_eq!(ws[4].rename("shot.new", "shot"), Ok(()));
    let give_names = || {
        let link = ws[4].run(async move |fs| fs.link(linked, frames, b"other").await.map(drop));
        [
            ws[4].rename("log", "log.1"),
            link,
            ws[4].run(async move |fs| fs.mv(frames, b"1", ROOT, b"1", true).await),
        ]
    };
    assert_eq!([give_names(), files.map(|ino| fsync_anew(&ws[2], ino))], [[LOST; 3]; 2]);
    assert_eq!(give_names(), [Ok(()); 3]);
    ws[4].run(async move |fs| fs.mv(frames, b"other", ROOT, b"other", true).await).unwrap();
    assert_eq!(["log.1", "other", "1"].map(|name| ws[4].rename(name, "scene")), [LOST; 3]);
}

#[test]
fn but_it_is_refused_on_a_machine_where_the_writer_has_yet_to_hear_of_its_loss() {
    let (_world, ws) = cluster(4, 5);
    let ino = ws[0].save(ROOT, "draft", Bytes::new());
    let handle = ws[4].map(ino);
    ws[4].run(async move |fs| fs.lose_stores(ino));
    assert_eq!(ws[4].rename("draft", "scene"), LOST);
    assert_eq!(ws[4].run(async move |fs| fs.link(ino, ROOT, b"scene").await.map(drop)), LOST);
    assert_eq!(
        [ws[4].fsync(handle), fsync_anew(&ws[4], ino), ws[4].rename("draft", "broken")],
        [LOST, LOST, Ok(())]
    );
}

#[test]
fn a_directory_is_moved_once_the_writes_below_it_are_saved_or_cannot_be() {
    let (world, ws) = small_cluster();
    let ino = ws[1].save(ws[1].mkdir(ROOT, "shot.new"), "frame", noise(0, BIG));
    ws[1].mkdir(ROOT, "other.new");
    let handle = ws[1].open(ino, Access::Write);
    ws[1].run(async move |fs| fs.put(handle, Place::At(0), noise(1, BIG)).await).unwrap();
    ws[1].rename("shot.new", "shot").unwrap();
    assert!(ws[2].contents(ino) == noise(1, BIG));
    fill(&world, &ws);
    fail_to_save(&ws[1], ino);
    assert_eq!([ws[1].rename("shot", "final"), ws[1].rename("other.new", "other")], [Ok(()); 2]);
}

#[test]
fn write_itself_fails_on_a_cluster_that_is_known_to_be_full() {
    let (world, ws) = small_cluster();
    let [frame, note] = ["frame", "note"].map(|name| ws[1].save(ROOT, name, Bytes::new()));
    let filler = fill(&world, &ws);
    let [handle, small] = [frame, note].map(|ino| ws[1].open(ino, Access::Write));
    ws[1].run(async move |fs| {
        assert_eq!(fs.put(small, Place::At(0), "fits in the shard".into()).await, Ok(()));
        assert_eq!(fs.put(handle, Place::At(0), noise(1, BIG)).await, NO_SPACE);
    });
    make_room(&world, &ws, filler);
    assert_eq!(ws[1].run(async move |fs| fs.flush(handle, None).await), Ok(()));
    assert!(ws[2].contents(frame).is_empty() && ws[2].contents(note) == "fits in the shard");
}

#[test]
fn a_short_version_of_a_long_file_can_be_saved_on_a_full_cluster() {
    let (world, ws) = small_cluster();
    let ino = ws[1].save(ROOT, "scene", noise(0, 100 * KIB));
    fill(&world, &ws);
    let (handle, segments) = (ws[1].open(ino, Access::Write), ws[1].count("log_saved_bytes"));
    ws[1].run(async move |fs| {
        fs.setattr_through(handle, SetAttr { size: Some(0), ..SetAttr::default() }).await.unwrap();
        fs.put(handle, Place::At(0), "short".into()).await.and(fs.fsync(handle).await).unwrap();
    });
    assert_eq!(ws[1].count("log_saved_bytes"), segments);
}

#[test]
fn a_refused_write_or_punch_never_lands() {
    let (world, ws) = small_cluster();
    let (log, image) = (ws[1].save(ROOT, "log", Bytes::new()), ws[1].save(ROOT, "image", noise(0, 2 * BIG)));
    let filler = fill(&world, &ws);
    let appender = ws[1].open(log, Access::Write);
    let append = async move |fs: Client| fs.put_now(appender, Place::End, noise(3, BIG)).await;
    assert_eq!(ws[1].run(append), NO_SPACE);
    let stuck = fail_to_save(&ws[1], image);
    let punch = Allocate { zero: true, grow: false, revoke: Revocation::Nothing };
    assert_eq!(ws[1].run(async move |fs| fs.fallocate(stuck, 0..2 * BIG as u64, punch).await), NO_SPACE);
    make_room(&world, &ws, filler);
    assert_eq!(ws[1].run(append), Ok(()));
    assert!(ws[2].contents(log) == noise(3, BIG));
    assert!(ws[2].contents(image) == [&noise(2, BIG), &noise(0, 2 * BIG)[BIG..]].concat());
}

#[test]
fn a_failed_save_waits_for_room_only_while_its_own_handle_is_open() {
    let (world, ws) = small_cluster();
    let ino = ws[1].save(ROOT, "scene", noise(0, BIG));
    let filler = fill(&world, &ws);
    let _others = [Access::Read, Access::Write].map(|access| ws[1].open(ino, access));
    let handle = fail_to_save(&ws[1], ino);
    ws[1].run(async move |fs| fs.release(handle));
    make_room(&world, &ws, filler);
    assert!(ws[2].contents(ino) == noise(0, BIG));
}

#[test]
fn a_live_program_loses_nothing_with_a_killed_one_that_wrote_before_it() {
    let (world, ws) = cluster(9, 5);
    let ino = ws[0].save(ROOT, "log", "saved".into());
    let [killed, live] = [(); 2].map(|()| ws[4].open_with_token(ino));
    world.isolate(&ws[4].computer);
    let fs = ws[4].node.fs();
    let closed = ws[4].computer.spawn(async move {
        fs.put(killed, Place::At(0), "STALE".into()).await.map(|()| fs.release(killed))?;
        fs.put(live, Place::End, ", and more".into()).await?;
        fs.flush(live, None).await
    });
    world.run_for(LEASE_ENDS);
    heal(&world);
    assert_eq!((closed.take(), ws[1].contents(ino)), (Some(Ok(())), "STALE, and more".into()));
}

#[test]
fn a_live_program_loses_nothing_with_one_that_has_closed_the_file_on_a_full_cluster() {
    let (world, ws) = small_cluster();
    let ino = ws[0].save(ROOT, "log", Bytes::new());
    let [closed, handle] = [(); 2].map(|()| ws[4].open_with_token(ino));
    world.isolate(&ws[4].computer);
    ws[4].mislead_about_room();
    ws[4].run(async move |fs| {
        for bytes in [BIG, BIG, BIG, BIG, MIB] {
            fs.put(closed, Place::End, noise(2, bytes)).await.unwrap();
        }
        fs.put(handle, Place::End, "live".into()).await.unwrap();
    });
    let filler = fill(&world, &ws);
    heal(&world);
    assert_eq!(ws[4].run(async move |fs| fs.flush(closed, None).await), NO_SPACE);
    ws[4].run(async move |fs| fs.release(closed));
    make_room(&world, &ws, filler);
    assert_eq!(ws[4].close(handle), Ok(()));
    assert!(ws[1].contents(ino).ends_with(b"live"));
}

#[test]
fn no_change_whose_caller_was_killed_is_made_when_its_node_returns() {
    let (world, ws) = cluster(6, 5);
    let inos = ["0", "1", "2", "3", "4", "5"].map(|name| ws[4].save(ROOT, name, "saved".into()));
    let handles = inos.map(|ino| ws[4].open(ino, Access::Write));
    let versions = || inos.map(|ino| ws[1].run(async move |fs| fs.getattr(ino).await).unwrap().version);
    let before = versions();
    world.isolate(&ws[4].computer);
    let host = ws[4].computer.host();
    ws[4].run(async move |fs| {
        let punch = Allocate { zero: true, grow: false, revoke: Revocation::Nothing };
        let calls = async {
            futures::join!(
                fs.setattr(inos[0], SetAttr { size: Some(0), ..SetAttr::default() }),
                fs.setxattr(inos[1], b"user.state", b"stale", XattrMode::Either),
                fs.fallocate(handles[2], 0..5, punch),
                fs.put_now(handles[3], Place::End, "stale".into()),
                fs.link(inos[4], ROOT, b"linked"),
                fs.mv(ROOT, b"5", ROOT, b"renamed", true),
                fs.create(ROOT, b"created", new(Kind::File), Access::Write),
            )
        };
        assert!(host.timeout(Duration::from_secs(1), calls).await.is_err());
    });
    world.run_for(SETTLING_TIME);
    heal(&world);
    assert_eq!(versions(), before);
    for name in ["linked", "renamed", "created"] {
        assert_eq!(
            ws[1].run(async move |fs| fs.lookup(ROOT, name.as_bytes()).await).unwrap().map(|it| it.ino),
            None
        );
    }
}

#[test]
fn thousands_of_files_are_all_held_back_while_their_writer_is_away_and_all_saved_when_it_returns() {
    // A node buffers only its share of what is free.
    let (world, ws) = cluster_with_disks(12, 5, 2 << 30);
    ws[0].save(ROOT, "scene", "old".into());
    let handles = ws[4].run(async |fs| {
        let create = async |name: String| {
            fs.create(ROOT, name.as_bytes(), new(Kind::File), Access::Write).await.unwrap().1
        };
        let mut handles = Vec::new();
        for row in 0..128 {
            handles.extend(futures::future::join_all((0..128).map(|it| create(format!("{row}.{it}")))).await);
        }
        handles
    });
    world.isolate(&ws[4].computer);
    ws[4].run(async move |fs| {
        for handle in handles {
            fs.put(handle, Place::At(0), "STALE".into()).await.unwrap();
            fs.release(handle);
        }
    });
    world.run_for(LEASE_ENDS);
    assert_eq!(["0.0", "127.127"].map(|name| ws[1].rename(name, "scene")), [LOST; 2]);
    heal(&world);
    assert_eq!(ws[4].count("client_writes_resumed"), 128 * 128);
    assert_eq!(["0.0", "127.127"].map(|name| ws[1].rename(name, "scene")), [Ok(()); 2]);
}

#[test]
fn another_users_writes_to_a_file_fail_with_those_of_one_who_has_lost_a_lock() {
    for (seed, line_bytes, is_same_file) in
        [(1, 1, false), (2, 1, true), (3, 100 * KIB, false), (4, 100 * KIB, true)]
    {
        let (world, ws) = cluster(seed, 5);
        let [other, ino] = ["lock", "log"].map(|name| ws[0].save(ROOT, name, Bytes::new()));
        let lock_file = if is_same_file { ino } else { other };
        let [locked, holders, live] = [(7, lock_file), (7, ino), (8, ino)]
            .map(|(uid, ino)| ws[4].run(async move |fs| open_with_token(&fs.as_user(uid), ino).await));
        ws[4].run(async move |fs| fs.as_user(7).lock(locked, LOCK, false).await).unwrap();
        let (fs, line) = (ws[4].node.fs(), move |letter| Bytes::from(vec![letter; line_bytes]));
        world.isolate(&ws[4].computer);
        let closed = ws[4].computer.spawn(async move {
            for letter in *b"abc" {
                fs.put(holders, Place::End, line(b'X')).await.unwrap();
                fs.put(live, Place::End, line(letter)).await.unwrap();
            }
            let (holder, private) = (fs.as_user(7), SetAttr { mode: Some(0o600), ..SetAttr::default() });
            let (mode, holders, live) =
                futures::join!(holder.setattr(ino, private), fs.flush(holders, None), fs.flush(live, None));
            [mode.map(drop), holders, live]
        });
        ws[1].contest_lock(lock_file, OWNER.family);
        heal(&world);
        assert_eq!(closed.take(), Some([Err(Error::LockLost); 3]), "seed {seed}");
        assert!(ws[1].contents(ino).is_empty(), "seed {seed}");
        assert_eq!(ws[1].run(async move |fs| fs.getattr(ino).await).unwrap().mode, 0o755);
    }
}

#[test]
fn writes_that_found_no_room_and_are_then_overtaken_fail_for_lack_of_room() {
    let (world, ws) = small_cluster();
    let ino = ws[1].save(ROOT, "scene", noise(0, BIG));
    let filler = fill(&world, &ws);
    let handle = fail_to_save(&ws[1], ino);
    ws[2].close(ws[2].open_emptied(ino)).unwrap();
    make_room(&world, &ws, filler);
    assert_eq!(ws[1].run(async move |fs| fs.fsync(handle).await), NO_SPACE);
    assert!(ws[3].contents(ino).is_empty());
}

#[larkfs_bugs::open(N441, "the stores are dropped")]
#[test]
fn stores_that_found_no_room_outlast_a_change_of_other_bytes() {
    let (world, ws) = small_cluster();
    let ino = ws[1].save(ROOT, "scene", noise(0, BIG + 1));
    let filler = fill(&world, &ws);
    let handle = fail_to_save(&ws[1], ino);
    // Unlike a write, this needs no room.
    let set = SetAttr { size: Some(BIG as u64), ..SetAttr::default() };
    ws[2].run(async move |fs| fs.setattr(ino, set).await).unwrap();
    // A load from the mapping must show them, and so cannot be answered before they have been judged.
    let fs = ws[1].node.fs();
    let _load = ws[1].computer.spawn(async move { fs.read(handle, 0, 1).await });
    world.run_for(SETTLING_TIME);
    make_room(&world, &ws, filler);
    assert_eq!(ws[1].fsync(handle), Ok(()), "the stores are dropped");
    assert!(ws[3].contents(ino) == noise(2, BIG));
}

#[test]
fn writers_of_one_file_wait_for_room_side_by_side() {
    let (world, ws) = small_cluster();
    let ino = ws[1].save(ROOT, "image", Bytes::new());
    fill(&world, &ws);
    let writes = Vec::from_iter(ws[1..].iter().map(|ws| {
        let (handle, fs) = (ws.open(ino, Access::Write), ws.node.fs());
        ws.computer.spawn(async move { fs.put(handle, Place::At(0), noise(1, BIG)).await })
    }));
    world.run_for(Duration::from_secs(5));
    assert_eq!(Vec::from_iter(writes.iter().map(|it| it.take())), [Some(NO_SPACE); 4]);
}
