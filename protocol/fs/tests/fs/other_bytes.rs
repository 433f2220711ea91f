//! An absent node's unsaved changes are kept unless another has changed those very bytes (N86, N44).

use std::time::Duration;

use larkfs_base::{Bytes, Ino, KIB, MIB};
use larkfs_fs::{Access, Allocate, Client, Error, Handle, Place, Revocation, SetAttr};
use larkfs_world::World;

use crate::cluster::{LEASE_ENDS, Shorthand, Workstation, cluster, noise, time_of};

const PAGE: usize = 4 * KIB;
const LOST: Result<(), Error> = Err(Error::WritesLost);

/// A file of `o`s, which node 4 has open.
struct Image {
    world: World,
    ws: Vec<Workstation>,
    ino: Ino,
    handle: Handle,
}

impl Image {
    fn new(seed: u64, len: usize, access: Access) -> Image {
        let (world, ws) = cluster(seed, 5);
        let ino = ws[0].save(Ino::ROOT, "image", vec![b'o'; len].into());
        let handle = if access == Access::ReadWrite { ws[4].map(ino) } else { ws[4].open(ino, access) };
        Image { world, ws, ino, handle }
    }

    fn write(&self, at: usize, bytes: impl Into<Bytes>) {
        self.ws[4].write(self.handle, Place::At(at as u64), bytes).unwrap()
    }

    /// Node 1 makes a change while node 4 is away.
    fn meanwhile(&self, change: impl AsyncFnOnce(&Client, Handle) + 'static) {
        self.world.isolate(&self.ws[4].computer);
        self.world.run_for(LEASE_ENDS);
        let other = self.ws[1].open(self.ino, Access::Write);
        self.ws[1].run(async move |fs| change(&fs, other).await);
        self.ws[1].close(other).unwrap();
        self.world.heal();
    }

    fn meanwhile_write(&self, at: usize, bytes: &'static str) {
        self.meanwhile(async move |fs, it| fs.put(it, Place::At(at as u64), bytes.into()).await.unwrap())
    }

    fn end(&self) -> (Bytes, Result<(), Error>) {
        self.world.run_for(2 * LEASE_ENDS);
        let synced = self.ws[4].fsync(self.handle);
        assert_eq!(self.ws[4].contents(self.ino), self.ws[2].contents(self.ino));
        (self.ws[2].contents(self.ino), synced)
    }
}

#[test]
fn a_write_is_dropped_only_if_it_overlaps_a_later_save() {
    let cases = [(0, "NNLLoo", Ok(())), (1, "oNNooo", LOST), (3, "oooNNo", LOST), (4, "ooLLNN", Ok(()))];
    for access in [Access::Write, Access::ReadWrite] {
        for (at, expected, outcome) in cases {
            let image = Image::new(at as u64, 6, access);
            image.write(2, "LL");
            image.meanwhile_write(at, "NN");
            assert_eq!(image.end(), (expected.into(), outcome));
        }
    }
}

#[test]
fn the_file_is_then_whole_and_takes_further_writes() {
    let image = Image::new(1, 6, Access::Write);
    image.ws[0].save(Ino::ROOT, "done", "yesterday".into());
    image.write(2, "LL");
    image.meanwhile_write(0, "NN");
    image.write(1, "11");
    assert_eq!(image.end(), ("N11Loo".into(), Ok(())));
    assert_eq!(image.ws[2].rename("image", "done"), Ok(()));
}

#[test]
fn it_undoes_no_truncation_and_no_hole() {
    for (size, expected, outcome) in [(0, "", LOST), (3, "ooo", LOST), (4, "ooLL", Ok(()))] {
        let image @ Image { ino, .. } = &Image::new(size, 6, Access::Write);
        let (ino, set) = (*ino, SetAttr { size: Some(size), ..SetAttr::default() });
        image.write(2, "LL");
        image.meanwhile(async move |fs, _| _ = fs.setattr(ino, set).await.unwrap());
        assert_eq!(image.end(), (expected.into(), outcome));
    }
    for (hole, expected, outcome) in [(0..2, "\0\0LL", Ok(())), (3..9, "oo", LOST)] {
        let image = Image::new(7, 2, Access::Write);
        let punch = Allocate { zero: true, grow: false, revoke: Revocation::Nothing };
        image.write(2, "LL");
        image.meanwhile(async move |fs, it| fs.fallocate(it, hole, punch).await.unwrap());
        assert_eq!(image.end(), (expected.into(), outcome));
    }
}

#[test]
fn that_is_so_amid_more_ranges_than_the_record_holds() {
    for len in [0, 800 * PAGE] {
        for (row, byte, outcome) in [(21, b'L', Ok(())), (20, b'N', LOST)] {
            let image = Image::new(8, len, Access::Write);
            image.write(row * PAGE, vec![b'L'; PAGE]);
            image.meanwhile(async |fs, it| {
                for at in (0..800 * PAGE as u64).step_by(2 * PAGE) {
                    fs.put(it, Place::At(at), vec![b'N'; PAGE].into()).await.unwrap();
                }
            });
            let (contents, synced) = image.end();
            assert_eq!((&contents[row * PAGE..][..PAGE], synced), (&[byte; PAGE][..], outcome));
        }
    }
}

/// They take several commits, and the first must not vouch for the last.
#[test]
fn each_part_of_a_long_backlog_is_checked() {
    const LEN: usize = 40 * MIB;
    for (at, outcome) in [(LEN, Ok(())), (LEN - 3, LOST)] {
        let image = Image::new(9, 0, Access::Write);
        image.write(0, "L");
        image.ws[4].computer.set_link_rate(Some(100_000));
        let late = noise(1, LEN);
        (0..LEN).step_by(MIB).for_each(|at| image.write(at, late.slice(at..at + MIB)));
        image.ws[4].computer.set_link_rate(None);
        image.meanwhile_write(at, "new");
        let (contents, synced) = image.end();
        assert_eq!((&contents[at..], synced), (&b"new"[..], outcome));
        assert!(synced.is_err() || contents[..LEN] == late);
        assert!(synced.is_err() || image.ws[4].count("client_overtaken_commits") > 1);
    }
}

#[test]
fn a_steady_writer_of_other_bytes_does_not_keep_them_waiting() {
    let image = Image::new(10, 6, Access::Write);
    image.write(2, "LL");
    image.meanwhile_write(0, "NN");
    let (fs, other) = (image.ws[1].node.fs(), image.ws[1].open(image.ino, Access::Write));
    let _steady = image.ws[1]
        .computer
        .spawn(async move { while fs.put_now(other, Place::At(4), "SS".into()).await.is_ok() {} });
    let took = time_of(&image.world, || image.ws[4].close(image.handle).unwrap());
    assert!(took < Duration::from_secs(5), "it took {took:?}");
    assert_eq!(image.ws[2].contents(image.ino), "NNLLSS");
}

#[test]
fn stores_are_kept_unless_their_bytes_have_changed() {
    for forgetting_time in [Duration::from_millis(20), 2 * LEASE_ENDS] {
        for (at, first, outcome) in [(2 * PAGE, b's', Ok(())), (1, b's', Ok(())), (0, b'N', LOST)] {
            let image = Image::new(11, 8 * PAGE, Access::ReadWrite);
            image.write(5 * PAGE, "L");
            image.ws[4].kernel.store(image.ino, |bytes| bytes[0] = b's');
            image.ws[4].kernel.forgetting_time.set(forgetting_time);
            image.meanwhile_write(at, "N");
            let (contents, synced) = image.end();
            assert_eq!((contents[0], contents[at], synced), (first, b'N', outcome));
            assert!(synced.is_err() || contents[5 * PAGE] == b'L');
        }
    }
}

/// A commit can name only so many runs, so each page's are then checked as one.
#[test]
fn so_they_are_in_thousands_of_pages() {
    const PAGES: usize = 5000;
    for (at, outcome) in [(4000 * PAGE + 9, Ok(())), (4000 * PAGE + 4, LOST)] {
        let image = Image::new(13, PAGES * PAGE, Access::ReadWrite);
        let store =
            |bytes: &mut [u8]| bytes.chunks_mut(PAGE).for_each(|page| page[..5].copy_from_slice(b"sosos"));
        image.ws[4].kernel.store(image.ino, store);
        image.meanwhile_write(at, "N");
        let (contents, synced) = image.end();
        assert_eq!((contents[at], synced), (b'N', outcome));
        assert!(synced.is_err() || contents.chunks(PAGE).all(|page| page.starts_with(b"sosos")));
    }
}

/// N98. Only the other machine's second page has changed.
#[test]
fn a_write_undoes_no_store_that_has_repeated_the_old_bytes() {
    let image @ &Image { ino, .. } = &Image::new(12, 8 * PAGE, Access::Write);
    image.write(0, "L");
    image.meanwhile(async move |fs, _| {
        let (mapped, old) = (fs.open(ino, Access::ReadWrite).await.unwrap(), vec![b'o'; 2 * PAGE]);
        fs.fill_pages(mapped, 0, 2 * PAGE).await.unwrap();
        let new = [[b'o'; PAGE], [b'N'; PAGE]].concat();
        fs.write_stores(ino, 0, Bytes::from(old), new.into()).await.unwrap();
    });
    let (contents, synced) = image.end();
    assert_eq!((contents[0], contents[PAGE], synced), (b'o', b'N', LOST));
}
