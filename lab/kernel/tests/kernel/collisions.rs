//! Two machines have a page, and store to it before either has saved. Nothing tells which store is the later.

use std::rc::Rc;

use larkfs_kernel::{File, Settings};
use larkfs_vfs::{AccessMode, RenameMode};

use crate::cluster::{Workstation, cluster_with, flags};
use crate::steps::PAGE;

struct Mapper<'a> {
    station: &'a Workstation,
    file: Rc<File>,
}

impl Mapper<'_> {
    fn store(&self, offset: usize, bytes: &'static [u8]) {
        self.station.on(&self.file, async move |it| it.store(offset as u64, bytes).await.unwrap())
    }

    fn load(&self, offset: usize, len: usize) -> Vec<u8> {
        self.station.on(&self.file, async move |it| it.load(offset as u64, len).await.unwrap())
    }

    fn save(&self) -> bool {
        self.station.on(&self.file, async |it| it.fsync().await.is_ok())
    }
}

/// The third argument is a machine that has not opened the file.
fn with_two_mappers(test: impl Fn(&Mapper, &Mapper, &Workstation)) {
    for is_recent in [false, true] {
        let (_world, stations) = cluster_with(Settings { is_recent, ..Settings::default() });
        stations[4].save("file", [b'.'; 3 * PAGE]);
        let [one, other] = [&stations[0], &stations[1]].map(|station| {
            let file = station.run(async |it| it.open("file", flags(AccessMode::ReadWrite)).await.unwrap());
            Mapper { station, file: Rc::new(file) }
        });
        [&one, &other].iter().for_each(|it| drop(it.load(0, 3 * PAGE)));
        test(&one, &other, &stations[2]);
    }
}

fn saved(station: &Workstation, offset: usize, len: usize) -> Vec<u8> {
    station.on(&station.open("file"), async move |it| it.read(offset as u64, len).await.unwrap())
}

fn can_be_renamed(station: &Workstation) -> bool {
    station.run(async |it| it.rename("file", "published", RenameMode::Replace).await.is_ok())
}

/// N84. The two values overlap in part, so that a mixture would show.
#[test]
fn of_two_stores_to_the_same_bytes_one_is_kept_whole_and_the_other_fails() {
    for is_saver_later in [false, true] {
        with_two_mappers(|saver, other, third| {
            let mut stores = [(saver, b"AAA."), (other, b".BBB")];
            stores.rotate_left(usize::from(is_saver_later));
            stores.iter().for_each(|(mapper, bytes)| mapper.store(0, *bytes));
            let confirmed = stores.iter().filter(|(mapper, _)| mapper.save());
            let confirmed = Vec::from_iter(confirmed.map(|(_, bytes)| bytes.to_vec()));
            assert_eq!(confirmed, [saved(third, 0, 4)], "a confirmed store is lost");
            assert!(!can_be_renamed(third), "the loss has left no mark");
        });
    }
}

/// L28. The first store's program asks nothing more, so its page is written back unasked.
#[test]
fn an_abandoned_store_does_not_undo_a_later_unmapping() {
    with_two_mappers(|earlier, later, third| {
        later.station.on(&later.file, async |it| it.close_copy().await.unwrap());
        later.load(0, 1);
        earlier.store(0, b"old");
        later.store(0, b"new");
        earlier.station.on(&earlier.file, async |it| it.unmap().await);
        later.station.on(&later.file, async |it| it.unmap().await);
        let is_confirmed = later.save();
        assert_eq!(saved(third, 0, 3), if is_confirmed { b"new" } else { b"old" });
        assert_ne!(earlier.save(), is_confirmed, "one of them must be told");
    });
}

#[test]
fn a_machine_that_has_given_way_keeps_its_other_pages_and_its_mapping() {
    with_two_mappers(|one, other, third| {
        for (mapper, page, byte) in [(one, 1, b"1"), (other, 2, b"2")] {
            mapper.store(0, byte);
            mapper.store(page * PAGE, byte);
        }
        assert_ne!(one.save(), other.save());
        assert_eq!([1, 2].map(|page| saved(third, page * PAGE, 1)[0]), *b"12");
        for (mapper, byte) in [(one, b"3"), (other, b"4")] {
            assert_eq!(mapper.load(0, 1), saved(third, 0, 1));
            mapper.store(0, byte);
            assert!(mapper.save());
            assert_eq!(saved(third, 0, 1), byte);
        }
    });
}

#[test]
fn stores_to_different_bytes_and_equal_stores_give_no_error() {
    with_two_mappers(|one, other, third| {
        one.store(0, b"A.=");
        other.store(1, b"B=");
        assert!(one.save() && other.save());
        assert_eq!(saved(third, 0, 3), b"AB=");
        assert!(can_be_renamed(third));
    });
}

/// Each also has an unsaved store to a byte of its own in that page, whenever the other saves.
#[test]
fn machines_that_save_before_the_other_begins_give_no_error() {
    with_two_mappers(|one, other, third| {
        for (round, digit) in b"0123456789".chunks(1).enumerate() {
            let (saver, waiter) = if round % 2 == 0 { (one, other) } else { (other, one) };
            waiter.store(1 + round % 2, digit);
            saver.store(0, digit);
            assert!(saver.save());
        }
        assert!(one.save() && other.save());
        assert_eq!(saved(third, 0, 3), b"989");
        assert!(can_be_renamed(third));
    });
}

/// The kernel sends the same page as for a store of the old value to any other byte.
#[larkfs_bugs::limit(N370, "the earlier store has won")]
#[test]
fn a_store_of_the_old_value_is_not_undone_by_an_earlier_store() {
    with_two_mappers(|earlier, later, third| {
        earlier.store(0, b"X");
        later.store(0, b".");
        assert!(!later.save() || saved(third, 0, 1) == b".", "the earlier store has won");
    });
}
