//! Stores from before a lapse undo no later save, whoever made them, and are otherwise kept while anybody may want them.

use larkfs_base::{Bytes, Ino, KIB};
use larkfs_client::{Access, Client, Error, Handle, Place};
use larkfs_world::World;

use crate::cluster::{LEASE_ENDS, Workstation, cluster};

const PAGE: usize = 4 * KIB;
const OPENER: u32 = 7;
const LOST: Result<(), Error> = Err(Error::WritesLost);

/// On node 4, each of a file's two pages has had its first byte changed from `o` to `s`. That node is now away.
struct Absence {
    world: World,
    ws: Vec<Workstation>,
    ino: Ino,
    mapped: Handle,
    /// Another program's handle on that node.
    beside: Handle,
}

fn pages(firsts: &[u8]) -> Bytes {
    firsts.iter().flat_map(|&first| [first].into_iter().chain([b'o'; PAGE - 1])).collect()
}

impl Absence {
    fn new(seed: u64) -> Absence {
        let (world, ws) = cluster(seed, 5);
        let ino = ws[0].save(Ino::ROOT, "array", pages(b"oo"));
        let [mapped, beside] = [OPENER, OPENER + 1]
            .map(|thread| ws[4].run(async move |fs| fs.by(thread).open(ino, Access::Write).await).unwrap());
        ws[4].run(async move |fs| fs.fill_pages(mapped, 0, 2 * PAGE).await).unwrap();
        world.isolate(&ws[4].computer);
        ws[4]
            .run(async move |fs| fs.write_stores(mapped, 0, Some(pages(b"oo")), pages(b"ss")).await)
            .unwrap();
        world.run_for(LEASE_ENDS);
        Absence { world, ws, ino, mapped, beside }
    }

    fn save_elsewhere(&self, access: Access, offset: u64, bytes: Bytes) {
        let handle = self.ws[1].open(self.ino, access);
        self.ws[1].run(async move |fs| {
            fs.write(handle, Place::At(offset), bytes).await.and(fs.flush(handle, None).await).unwrap()
        });
    }

    fn release(&self, handle: Handle) {
        self.ws[4].run(async move |fs| fs.release(handle));
    }

    /// Returns the first byte of each page, once the node is back.
    fn end(&self) -> [u8; 2] {
        self.world.heal();
        self.world.run_for(4 * LEASE_ENDS);
        let contents = self.ws[2].read_all(self.ws[2].open(self.ino, Access::Read));
        [contents[0], contents[PAGE]]
    }

    fn fsync(&self, handle: Handle) -> Result<(), Error> {
        self.ws[4].run(async move |fs| fs.fsync(handle).await)
    }
}

#[test]
fn a_store_that_a_later_save_has_replaced_is_no_loss() {
    let absence = Absence::new(1);
    absence.save_elsewhere(Access::Write, 0, "N".into());
    assert_eq!((&absence.end(), absence.fsync(absence.mapped)), (b"Ns", Ok(())));
}

#[test]
fn the_other_stores_to_its_page_go_with_it_and_that_is_reported_once() {
    let absence @ Absence { mapped, .. } = Absence::new(8);
    let store = async move |fs: Client| fs.write_stores(mapped, 0, Some("soo".into()), "sss".into()).await;
    absence.ws[4].run(store).unwrap();
    absence.save_elsewhere(Access::Write, 1, "N".into());
    absence.save_elsewhere(Access::Write, 0, "N".into());
    assert_eq!(&absence.end(), b"Ns");
    assert_eq!([(); 2].map(|()| absence.fsync(mapped)), [Err(Error::WritesLost), Ok(())]);
}

#[test]
fn beside_a_killed_program_all_of_them_go_since_the_later_save_may_repeat_old_bytes() {
    let absence = Absence::new(2);
    absence.release(absence.mapped);
    absence.save_elsewhere(Access::Write, 0, pages(b"No"));
    assert_eq!(&absence.end(), b"No");
}

#[test]
fn so_they_do_if_the_file_has_been_made_anew_with_the_same_bytes() {
    let absence = Absence::new(3);
    absence.save_elsewhere(Access::Truncate, 0, pages(b"oo"));
    assert_eq!(&absence.end(), b"oo");
}

#[test]
fn a_child_keeps_its_stores_when_the_opener_is_killed_and_other_bytes_are_saved() {
    let absence = Absence::new(4);
    absence.release(absence.beside);
    absence.ws[4].kernel.killed.borrow_mut().insert(OPENER);
    absence.save_elsewhere(Access::Write, 1, "N".into());
    assert_eq!((&absence.end(), absence.fsync(absence.mapped)), (b"ss", Ok(())));
}

#[test]
fn so_does_a_program_whose_pages_the_kernel_wrote_through_a_killed_ones_handle() {
    let absence = Absence::new(5);
    absence.release(absence.mapped);
    assert_eq!((&absence.end(), absence.fsync(absence.beside)), (b"ss", Ok(())));
}

#[test]
fn nothing_lands_if_the_killed_programs_handle_is_only_slow_to_go() {
    let absence = Absence::new(6);
    absence.release(absence.beside);
    absence.ws[4].kernel.killed.borrow_mut().insert(OPENER);
    absence.world.heal();
    absence.world.run_for(LEASE_ENDS / 2);
    absence.release(absence.mapped);
    assert_eq!(&absence.end(), b"oo");
}

#[test]
fn nor_beside_a_live_program_on_a_save_in_place_that_repeats_every_byte_under_them() {
    let absence = Absence::new(7);
    absence.release(absence.mapped);
    absence.save_elsewhere(Access::Write, 0, pages(b"oo"));
    assert!(&absence.end() == b"oo", "they have landed");
}

#[test]
fn without_a_killed_program_such_a_save_costs_no_store() {
    let absence = Absence::new(9);
    absence.save_elsewhere(Access::Write, 0, pages(b"oo"));
    assert_eq!((&absence.end(), absence.fsync(absence.mapped)), (b"ss", Ok(())));
}

#[test]
fn nor_beside_one_does_a_long_save_of_other_bytes() {
    let absence = Absence::new(10);
    absence.release(absence.beside);
    absence.save_elsewhere(Access::Write, PAGE as u64 + 1, pages(b"NN"));
    assert_eq!((&absence.end(), absence.fsync(absence.mapped)), (b"ss", Ok(())));
}

#[test]
fn a_killed_programs_stores_do_not_land_on_a_small_file_that_has_been_saved_again() {
    let (world, ws) = cluster(11, 5);
    let ino = ws[0].save(Ino::ROOT, "array", "o".into());
    let [mapped, beside] = [(); 2].map(|()| ws[4].open(ino, Access::Write));
    ws[4].run(async move |fs| fs.fill_pages(mapped, 0, PAGE).await).unwrap();
    world.isolate(&ws[4].computer);
    ws[4].run(async move |fs| fs.write_stores(mapped, 0, Some("o".into()), "s".into()).await).unwrap();
    world.run_for(LEASE_ENDS);
    let absence = Absence { world, ws, ino, mapped, beside };
    absence.release(mapped);
    absence.save_elsewhere(Access::Write, 0, "o".into());
    absence.world.heal();
    absence.world.run_for(4 * LEASE_ENDS);
    assert!(absence.ws[2].read_all(absence.ws[2].open(ino, Access::Read)) == b"o"[..], "they have landed");
}

#[test]
fn a_live_program_hears_at_its_close_that_its_stores_have_gone_with_a_killed_ones() {
    let absence @ Absence { mapped, .. } = Absence::new(12);
    absence.release(absence.beside);
    absence.save_elsewhere(Access::Write, 0, pages(b"oo"));
    assert_eq!(&absence.end(), b"oo");
    let later = absence.ws[4].open(absence.ino, Access::Write);
    let close = |handle| absence.ws[4].run(async move |fs| fs.flush(handle, None).await);
    // The first may be that of a child's `exit`, which nobody hears.
    assert_eq!([mapped, mapped, later].map(close), [LOST, LOST, Ok(())]);
    assert_eq!([absence.fsync(mapped), close(mapped)], [LOST, Ok(())]);
}

#[larkfs_bugs::open(L23, "they have been dropped")]
#[test]
fn nor_does_a_live_program_lose_its_stores_to_a_save_of_the_rest_of_their_page() {
    let absence = Absence::new(16);
    absence.release(absence.beside);
    let (other, old) = (absence.ws[1].open(absence.ino, Access::Write), pages(b"oo"));
    let new = Bytes::from(b"oN".repeat(PAGE));
    absence.ws[1].run(async move |fs| {
        fs.write_stores(other, 0, Some(old), new).await.and(fs.flush(other, None).await).unwrap()
    });
    assert!(&absence.end() == b"ss", "they have been dropped");
}

#[test]
fn a_move_by_the_cleaner_is_no_later_save_even_after_one_of_the_nodes_own() {
    let (world, ws) = cluster(13, 5);
    let ino = ws[0].save(Ino::ROOT, "array", pages(&[b'o'; 1024]));
    let [mapped, beside] = [(); 2].map(|()| ws[4].open(ino, Access::Write));
    let absence @ Absence { world, ws, .. } = &Absence { world, ws, ino, mapped, beside };
    absence.save_elsewhere(Access::Write, 2 * PAGE as u64, pages(&[b'N'; 1022]));
    ws[4].run(async move |fs| fs.fill_pages(mapped, 0, 2 * PAGE).await).unwrap();
    let moves = || ws.iter().map(|it| it.count("cleaner_segments_compacted")).sum::<u64>();
    assert_eq!(moves(), 0);
    world.isolate(&ws[4].computer);
    ws[4].run(async move |fs| {
        fs.write(mapped, Place::At(3 * PAGE as u64), "w".into()).await.unwrap();
        fs.write_stores(mapped, 0, Some(pages(b"oo")), pages(b"ss")).await.unwrap();
    });
    world.run_for(LEASE_ENDS);
    absence.release(beside);
    assert!((0..100).any(|_| (world.run_for(5 * LEASE_ENDS), moves() > 0).1), "nothing was moved");
    assert_eq!((&absence.end(), absence.fsync(mapped)), (b"ss", Ok(())));
}

/// On node 4, the first byte of a small file has been stored to, beside a program that has then been killed.
fn absence_of_a_small_file(seed: u64, has_written: bool) -> Absence {
    let (world, ws) = cluster(seed, 5);
    let ino = ws[0].save(Ino::ROOT, "array", "ooo".into());
    let [mapped, beside] = [(); 2].map(|()| ws[4].open(ino, Access::Write));
    ws[4].run(async move |fs| fs.fill_pages(mapped, 0, PAGE).await).unwrap();
    world.isolate(&ws[4].computer);
    ws[4].run(async move |fs| {
        if has_written {
            fs.write(mapped, Place::At(0), "ooo".into()).await.unwrap();
        }
        fs.write_stores(mapped, 0, Some("ooo".into()), "soo".into()).await.unwrap();
        fs.release(beside);
    });
    world.run_for(LEASE_ENDS);
    Absence { world, ws, ino, mapped, beside }
}

fn small_file_at_the_end(Absence { world, ws, ino, .. }: &Absence) -> Bytes {
    world.heal();
    world.run_for(4 * LEASE_ENDS);
    ws[2].read_all(ws[2].open(*ino, Access::Read))
}

#[test]
fn a_live_program_keeps_its_stores_to_a_small_file_that_its_own_node_has_saved() {
    assert_eq!(small_file_at_the_end(&absence_of_a_small_file(14, true)), "soo");
}

#[test]
fn and_to_one_of_which_another_node_has_saved_other_bytes() {
    let absence = absence_of_a_small_file(15, false);
    absence.save_elsewhere(Access::Write, 2, "N".into());
    assert_eq!(small_file_at_the_end(&absence), "soN");
}

#[larkfs_bugs::open(L23, "they have landed")]
#[test]
fn a_killed_programs_stores_do_not_land_on_a_part_of_a_small_file_that_has_been_saved_again() {
    let absence = absence_of_a_small_file(17, false);
    absence.save_elsewhere(Access::Write, 0, "o".into());
    assert!(small_file_at_the_end(&absence) == "ooo", "they have landed");
}
