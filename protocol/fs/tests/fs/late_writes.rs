//! No write or store lands on a later save, whatever has become of its program. Unless there is such a save, it is kept.

use std::time::Duration;

use larkfs_base::{Bytes, Ino, KIB, MIB};
use larkfs_fs::{Access, Error, Handle, Place, SetAttr};
use larkfs_world::{LinkFault, World};

use crate::cluster::{LEASE_ENDS, Shorthand, Workstation, cluster, manager_and_others, noise, time_of};

const PAGE: usize = 4 * KIB;
const LOST: Result<(), Error> = Err(Error::WritesLost);

#[derive(Debug, Clone, Copy, PartialEq)]
enum Way {
    Write,
    /// The kernel has the dirty page.
    Store,
    /// The node has it.
    WrittenBackStore,
}

const WAYS: [Way; 3] = [Way::Write, Way::Store, Way::WrittenBackStore];

impl Way {
    fn change(self, ws: &Workstation, ino: Ino, at: usize, byte: u8) -> Handle {
        if self == Way::Write {
            let handle = ws.open(ino, Access::Write);
            return ws.write(handle, Place::At(at as u64), vec![byte]).map(|()| handle).unwrap();
        }
        let (handle, kernel) = (ws.map(ino), ws.kernel.clone());
        kernel.store(ino, |bytes| bytes[at] = byte);
        if self == Way::WrittenBackStore {
            ws.run(async move |_| kernel.write_back_all().await);
        }
        handle
    }
}

/// On node 4, the file's first byte has been changed from `o` to `s`. That node is now away.
struct Absence {
    world: World,
    ws: Vec<Workstation>,
    ino: Ino,
    handle: Handle,
}

impl Absence {
    fn new(way: Way, len: usize) -> Absence {
        let (world, ws) = cluster(len as u64 + way as u64, 5);
        let ino = ws[0].save(Ino::ROOT, "frame", vec![b'o'; len].into());
        let handle = way.change(&ws[4], ino, 0, b's');
        world.isolate(&ws[4].computer);
        world.run_for(LEASE_ENDS);
        Absence { world, ws, ino, handle }
    }

    fn all() -> impl Iterator<Item = Absence> {
        WAYS.into_iter().flat_map(|way| [3, 8 * PAGE].into_iter().map(move |len| Absence::new(way, len)))
    }

    /// Returns the contents, once the node is back.
    fn end(&self) -> Bytes {
        self.world.heal();
        self.world.run_for(4 * LEASE_ENDS);
        assert_eq!(self.ws[4].contents(self.ino), self.ws[2].contents(self.ino));
        self.ws[2].contents(self.ino)
    }
}

/// L23.
#[test]
fn an_absentees_change_lands_on_no_save_not_even_one_that_repeats_the_old_bytes() {
    for way in [Way::Write, Way::Store] {
        for absence @ Absence { ws, ino, handle, .. } in &Vec::from_iter(Absence::all()) {
            ws[1].fsync(way.change(&ws[1], *ino, 0, b'o')).unwrap();
            assert_eq!(absence.end()[0], b'o', "it has landed");
            assert_eq!(
                [ws[4].write(*handle, Place::End, "more"), ws[4].fsync(*handle), ws[4].close(*handle)],
                [LOST; 3]
            );
            assert_eq!(ws[4].close(Way::Write.change(&ws[4], *ino, 0, b'n')), Ok(()), "a later handle works");
        }
    }
}

#[test]
fn a_late_change_lands_on_no_save_if_its_program_has_gone_or_its_file_was_made_anew() {
    for absence @ Absence { ws, ino, handle, .. } in &Vec::from_iter(Absence::all()) {
        ws[4].release(*handle);
        let anew = ws[1].open_emptied(*ino);
        ws[1].write(anew, Place::At(0), "ooo").and(ws[1].close(anew)).unwrap();
        assert_eq!(absence.end(), "ooo");
    }
}

#[test]
fn it_is_kept_if_others_have_only_read_mapped_moved_or_protected_the_file() {
    for absence @ &Absence { ref ws, ino, handle, .. } in &Vec::from_iter(Absence::all()) {
        let mapped = ws[1].map(ino);
        assert_eq!(
            [ws[1].fsync(ws[1].open(ino, Access::Read)), ws[1].rename("frame", "moved")],
            [LOST, Ok(())]
        );
        ws[1]
            .run(async move |fs| fs.setattr(ino, SetAttr { mode: Some(0o600), ..SetAttr::default() }).await)
            .unwrap();
        assert_eq!((absence.end()[0], ws[4].fsync(handle)), (b's', Ok(())));
        assert_eq!(ws[1].fill(ino, mapped).unwrap()[0], b's');
    }
}

#[test]
fn a_move_by_the_cleaner_is_no_later_save() {
    let (world, ws) = cluster(13, 5);
    let ino = ws[0].save(Ino::ROOT, "array", vec![b'o'; 1024 * PAGE].into());
    let other = ws[1].open(ino, Access::Write);
    ws[1].write(other, Place::At(2 * PAGE as u64), vec![b'N'; 1022 * PAGE]).and(ws[1].close(other)).unwrap();
    let handle = Way::Store.change(&ws[4], ino, 0, b's');
    let moves = || ws.iter().map(|it| it.count("cleaner_segments_compacted")).sum::<u64>();
    assert_eq!(moves(), 0);
    world.isolate(&ws[4].computer);
    assert!((0..100).any(|_| (world.run_for(5 * LEASE_ENDS), moves() > 0).1), "nothing was moved");
    let absence = Absence { world, ws, ino, handle };
    assert_eq!((absence.end()[0], absence.ws[4].fsync(handle)), (b's', Ok(())));
}

#[test]
fn an_absentees_appends_follow_the_writes_of_others_but_no_truncation() {
    for (place, size, expected, outcome) in [
        (Place::End, None, "old other late", Ok(())),
        (Place::At(3), None, "old other late", Ok(())),
        (Place::End, Some(3), "old other", LOST),
    ] {
        let (world, ws) = cluster(3, 5);
        let ino = ws[0].save(Ino::ROOT, "log", "old".into());
        let [handle, other] = [4, 1].map(|node| ws[node].open(ino, Access::Write));
        ws[4].write(handle, Place::End, " late").unwrap();
        world.isolate(&ws[4].computer);
        world.run_for(LEASE_ENDS);
        if size.is_some() {
            ws[1].run(async move |fs| fs.setattr(ino, SetAttr { size, ..SetAttr::default() }).await).unwrap();
        }
        ws[1].write(other, place, " other").and(ws[1].close(other)).unwrap();
        let absence = Absence { world, ws, ino, handle };
        assert_eq!((absence.end(), absence.ws[4].close(handle)), (expected.into(), outcome));
    }
}

#[test]
fn they_do_so_through_a_handle_that_could_have_dirty_pages_unless_it_has() {
    for (stores, expected, outcome) in [(false, "old other late", Ok(())), (true, "old other", LOST)] {
        let (world, ws) = cluster(3, 5);
        let ino = ws[0].save(Ino::ROOT, "log", "old".into());
        let (handle, other) = (ws[4].map(ino), ws[1].open(ino, Access::Write));
        ws[4].write(handle, Place::End, " late").unwrap();
        if stores {
            ws[4].kernel.store(ino, |bytes| bytes[0] = b'O');
        }
        ws[4].kernel.forgetting_time.set(Duration::from_millis(900));
        ws[4].computer.pause();
        world.run_for(LEASE_ENDS);
        ws[1].write(other, Place::End, " other").and(ws[1].close(other)).unwrap();
        ws[4].computer.resume();
        world.run_for(LEASE_ENDS);
        assert_eq!((ws[0].contents(ino), ws[4].close(handle)), (expected.into(), outcome));
    }
}

/// A frame, the node of its first run, and that of its second. Neither has a replica of its shard.
fn two_runs(seed: u64, case: impl FnOnce(&World, [&Workstation; 2], Ino)) {
    let (world, ws) = cluster(seed, 12);
    let [ino, _] = ["frame", "done"].map(|name| ws[0].save(Ino::ROOT, name, "saved".into()));
    let others = manager_and_others(&ws, ino).1;
    case(&world, [others[0], others[1]], ino);
    world.run_for(LEASE_ENDS * 4);
    assert!(others[1].contents(ino).starts_with(b"again"), "the first run has landed on it");
    assert_eq!(others[1].rename("frame", "published"), Ok(()));
}

fn run_again(ws: &Workstation, handle: Handle) {
    ws.write(handle, Place::At(0), "again").and(ws.close(handle)).unwrap()
}

const OPENINGS: [fn(&Workstation, Ino) -> Handle; 2] =
    [Workstation::open_emptied, |ws, ino| ws.open(ino, Access::Write)];

/// L49. One thread has closed the descriptor while another was writing through it, so no `close` follows that write.
#[test]
fn a_write_that_outlasts_its_close_does_not_land_on_a_second_run() {
    for (seed, open) in (1..).zip(OPENINGS) {
        two_runs(seed, |_, [first, second], ino| {
            let handle = first.open(ino, Access::Write);
            first.computer.set_link_rate(Some(100_000_000));
            first.run(async move |fs| fs.flush(handle, None).await).unwrap();
            first.write(handle, Place::At(0), noise(seed, 4 * MIB)).unwrap();
            first.release(handle);
            run_again(second, open(second, ino));
        });
    }
}

/// L28. The first run has been killed, and has yet to close its file.
#[test]
fn a_killed_child_lands_on_no_save_through_a_descriptor_that_was_being_written_already() {
    for way in WAYS {
        two_runs(19, |_, [first, second], ino| {
            let again = Way::Write.change(second, ino, 0, b'a');
            let handle = way.change(first, ino, 0, b's');
            run_again(second, again);
            assert_eq!(first.close(handle), Ok(()));
        });
    }
}

/// L28.
#[test]
fn stores_that_the_kernel_is_slow_to_hand_over_are_kept_and_come_before_the_next_save() {
    two_runs(24, |_, [first, second], ino| {
        let handle = first.map(ino);
        first.write(handle, Place::End, "!").and(first.fsync(handle)).unwrap();
        first.kernel.kept.borrow_mut().pages.clear();
        first.fill(ino, handle).unwrap();
        first.kernel.store(ino, |bytes| bytes.copy_from_slice(b"STALE?"));
        first.kernel.forgetting_time.set(Duration::from_secs(8));
        run_again(second, second.open(ino, Access::Write));
        assert_eq!((first.close(handle), second.contents(ino)), (Ok(()), "again?".into()));
    });
}

/// Its node answers probes and keeps its lease, but none of its connections works.
#[test]
fn a_writer_with_a_sick_link_holds_up_no_second_run_for_long() {
    two_runs(22, |world, [first, second], ino| {
        Way::Write.change(first, ino, 0, b's');
        first.computer.sicken_link(Some(LinkFault::BlocksConnections), Some(LinkFault::BlocksConnections));
        let took = time_of(world, || run_again(second, second.open(ino, Access::Write)));
        assert!(took < Duration::from_secs(5), "it took {took:?}");
        first.computer.heal_link();
        world.run_for(LEASE_ENDS * 4);
        // It was still taking writes when the second run opened the file.
        assert_eq!(second.fsync(second.open(ino, Access::Read)), LOST);
    });
}

/// The job's node can be asked by datagram, while the commit that it has sent is held up in a connection.
#[test]
fn a_commit_that_is_held_up_on_its_way_lands_on_no_second_run() {
    for (delay, open) in [6, 8, 10, 12].into_iter().flat_map(|delay| OPENINGS.map(|open| (delay, open))) {
        two_runs(23, |world, [first, second], ino| {
            let (handle, host) = (first.open_with_token(ino), first.computer.host());
            first.computer.set_connection_delay(Duration::from_secs(delay));
            first.run(async move |fs| {
                let _killed = host
                    .timeout(Duration::from_millis(100), fs.put_now(handle, Place::At(0), "STALE".into()))
                    .await;
                fs.release(handle);
            });
            // What has been sent keeps its delay.
            first.computer.set_connection_delay(Duration::ZERO);
            assert!(time_of(world, || run_again(second, open(second, ino))) < Duration::from_secs(delay));
        });
    }
}

/// L28.
#[test]
fn a_second_run_is_not_blamed_for_the_first_whenever_that_node_returns() {
    for (moment, open) in (0..3).flat_map(|moment| OPENINGS.map(|open| (moment, open))) {
        for way in WAYS {
            let absence @ Absence { ws, ino, .. } = &Absence::new(way, 3);
            ws[0].save(Ino::ROOT, "done", "yesterday".into());
            let return_at = |now| drop((now == moment).then(|| absence.end()));
            let again = open(&ws[1], *ino);
            return_at(0);
            ws[1].write(again, Place::At(0), "again").unwrap();
            return_at(1);
            ws[1].close(again).unwrap();
            return_at(2);
            assert_eq!(
                (ws[1].rename("frame", "done"), ws[2].contents(*ino)),
                (Ok(()), "again".into()),
                "{moment} {way:?}"
            );
        }
    }
}

#[test]
fn a_change_that_has_waited_for_its_shard_lands_on_no_later_save() {
    for (seed, open) in (9..).zip(OPENINGS) {
        let (world, ws) = cluster(seed, 12);
        let ino = ws[0].save(Ino::ROOT, "frame", "saved".into());
        let (map, others) = (ws[0].node.view().map(), manager_and_others(&ws, ino).1);
        let is_among = |group: &[_], ws: &Workstation| group.contains(&ws.node.view().replica());
        let mut replicas =
            Vec::from_iter(ws.iter().filter(|it| is_among(&map.shard(ino.shard()).unwrap().replicas, it)));
        replicas.sort_by_key(|it| is_among(&map.council.seats, it));
        let handle = Way::Write.change(others[0], ino, 0, b'X');
        replicas[..3].iter().for_each(|it| world.isolate(&it.computer));
        others[0].release(handle);
        world.run_for(LEASE_ENDS);
        // The first node is a little slower to find the shard again.
        others[0].computer.set_link_delay(Duration::from_millis(200));
        world.heal();
        run_again(others[1], open(others[1], ino));
        world.run_for(LEASE_ENDS * 4);
        assert_eq!(others[2].contents(ino), "again");
    }
}

#[test]
fn a_program_mends_no_loss_of_writes_that_came_after_its_open() {
    let (world, ws) = cluster(15, 5);
    let [ino, _] = ["frame", "done"].map(|name| ws[0].save(Ino::ROOT, name, "saved".into()));
    let again = ws[1].open(ino, Access::Write);
    let handle = Way::Write.change(&ws[4], ino, 4, b'X');
    world.isolate(&ws[4].computer);
    run_again(&ws[1], again);
    let absence @ Absence { ws, .. } = &Absence { world, ws, ino, handle };
    assert_eq!(
        (ws[1].rename("frame", "done"), absence.end(), ws[1].rename("frame", "done")),
        (LOST, "again".into(), LOST)
    );
}

/// No recall waits for pages from before a lapse.
#[test]
fn old_stores_land_on_no_save_though_their_node_has_had_the_token_again() {
    two_runs(25, |world, [first, second], ino| {
        let handle = Way::WrittenBackStore.change(first, ino, 1, b'Y');
        first.kernel.store(ino, |bytes| bytes[0] = b'X');
        first.kernel.forgetting_time.set(LEASE_ENDS * 3);
        world.isolate(&first.computer);
        world.run_for(LEASE_ENDS);
        world.heal();
        world.run_for(LEASE_ENDS);
        assert_eq!(second.contents(ino), "sYved");
        run_again(second, second.open(ino, Access::Write));
        world.run_for(LEASE_ENDS * 4);
        assert_eq!([first.close(handle), second.fsync(second.open(ino, Access::Read))], [LOST; 2]);
    });
}
