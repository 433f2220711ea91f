//! A lost lock stops the programs that act for it, and not the other jobs of their user (L26, W21, W24).

use larkfs_base::{Bytes, Ino};
use larkfs_fs::{Access, Client, Error, Handle, Kind, Lineage, Lock, LockFamily, LockOwner, Place};
use larkfs_world::World;

use crate::cluster::{LEASE_ENDS, Shorthand, Workstation, cluster, new, open_with_token};

const ROOT: Ino = Ino::ROOT;
const ARTIST: u32 = 1000;
const OWNER: LockOwner = LockOwner { family: LockFamily::Flock, id: 1 };
const LOST: Result<(), Error> = Err(Error::LockLost);

/// The parent of all but `CHILD`.
const SHELL: u32 = 2;
const HOLDER: u32 = 10;
const CHILD: u32 = 11;
/// It has been sent the lock's descriptor.
const HEIR: u32 = 12;
/// Its descriptors cannot be looked at.
const HIDDEN: u32 = 13;
const ENDED: u32 = 14;
const OTHER_JOB: u32 = 20;
const FATES: [(u32, Result<(), Error>); 6] =
    [(HOLDER, LOST), (CHILD, LOST), (HEIR, LOST), (HIDDEN, LOST), (ENDED, LOST), (OTHER_JOB, Ok(()))];

/// On node 4, `HOLDER` has locked a file.
struct Desk {
    world: World,
    ws: Vec<Workstation>,
    lock_file: Ino,
}

impl Desk {
    fn new(seed: u64) -> Desk {
        Desk::locked_by(seed, |desk| desk.lock(HOLDER, desk.lock_file))
    }

    fn locked_by(seed: u64, lock: impl FnOnce(&Desk) -> Handle) -> Desk {
        let (world, ws) = cluster(seed, 5);
        let desk = Desk { lock_file: ws[0].save(ROOT, "lock", "old".into()), world, ws };
        let locked = lock(&desk);
        let lineage = |processes: &[u32], handles: &[Handle], is_whole| {
            (
                processes[0],
                Lineage {
                    processes: processes.into(),
                    handles: handles.iter().copied().collect(),
                    is_whole,
                    ..Lineage::default()
                },
            )
        };
        desk.ws[4].kernel.lineages.borrow_mut().extend([
            lineage(&[SHELL], &[], true),
            lineage(&[HOLDER, SHELL], &[locked], true),
            lineage(&[CHILD, HOLDER, SHELL], &[], true),
            lineage(&[HEIR, SHELL], &[locked], true),
            lineage(&[HIDDEN, SHELL], &[], false),
            lineage(&[OTHER_JOB, SHELL], &[], true),
        ]);
        desk
    }

    fn run<T: 'static>(&self, thread: u32, calls: impl AsyncFnOnce(Client) -> T + 'static) -> T {
        self.ws[4].run(async move |fs| calls(fs.as_user(ARTIST).in_thread(thread)).await)
    }

    fn lock(&self, thread: u32, ino: Ino) -> Handle {
        self.run(thread, async move |fs| {
            let handle = fs.open(ino, Access::Read).await.unwrap();
            let lock = Lock { owner: OWNER, range: 0..u64::MAX, exclusive: true, pid: thread };
            fs.lock(handle, lock, false).await.map(|()| handle).unwrap()
        })
    }

    fn file_of(&self, thread: u32) -> Ino {
        self.ws[0].save(ROOT, &thread.to_string(), "old".into())
    }

    fn write(&self, thread: u32, handle: Handle) -> Result<(), Error> {
        self.run(thread, async move |fs| {
            fs.note_author(handle, thread).await;
            fs.put(handle, Place::At(0), "new".into()).await
        })
    }

    fn lose_lock(&self, meanwhile: impl FnOnce()) {
        self.world.isolate(&self.ws[4].computer);
        self.ws[1].contest_lock(self.lock_file, OWNER.family);
        meanwhile();
        self.world.heal();
        self.world.run_for(LEASE_ENDS);
    }

    fn assert_fate(&self, ino: Ino, handle: Handle, fate: Result<(), Error>) {
        let expected = Bytes::from(if fate.is_ok() { "new" } else { "old" });
        assert_eq!((self.ws[4].fsync(handle), self.ws[2].contents(ino)), (fate, expected));
    }
}

/// The shell has opened each file, so only the writes themselves tell whose they are.
#[test]
fn only_the_unsaved_writes_of_its_own_programs_are_dropped() {
    assert_fates_of_unsaved_writes(&Desk::new(1));
}

/// N852. The node takes this lock itself, and knows only the thread that has opened the file, which need not be the first.
#[test]
fn so_it_is_with_the_lock_of_a_region() {
    const WORKER: u32 = 77;
    let desk = Desk::locked_by(11, |desk| {
        let region = desk.lock_file;
        desk.run(WORKER, async move |fs| {
            let handle = fs.open(region, Access::ReadWrite).await.unwrap();
            fs.join_region(handle, false).await.map(|()| handle).unwrap()
        })
    });
    let holders = desk.ws[4].kernel.lineages.borrow()[&HOLDER].clone();
    desk.ws[4].kernel.lineages.borrow_mut().insert(WORKER, holders);
    assert_fates_of_unsaved_writes(&desk);
}

fn assert_fates_of_unsaved_writes(desk: &Desk) {
    let files = FATES.map(|(thread, _)| desk.file_of(thread));
    let handles = files.map(|ino| desk.run(SHELL, async move |fs| open_with_token(&fs, ino).await));
    FATES.iter().zip(handles).for_each(|(&(thread, _), handle)| desk.write(thread, handle).unwrap());
    desk.lose_lock(|| ());
    for ((ino, handle), (_, fate)) in files.into_iter().zip(handles).zip(FATES) {
        desk.assert_fate(ino, handle, fate);
    }
}

#[test]
fn only_they_are_refused_later_changes() {
    let desk = Desk::new(2);
    desk.lose_lock(|| ());
    for (thread, fate) in FATES {
        let (ino, name) = (desk.file_of(thread), format!("dir {thread}"));
        let made =
            desk.run(thread, async move |fs| fs.make(ROOT, name.as_bytes(), new(Kind::Directory)).await);
        let written =
            desk.write(thread, desk.run(SHELL, async move |fs| fs.open(ino, Access::Write).await).unwrap());
        assert_eq!([made.map(drop), written], [fate; 2], "thread {thread}");
    }
}

#[test]
fn another_job_may_write_the_locked_file_itself() {
    for writes_first in [false, true] {
        let desk @ &Desk { lock_file, .. } = &Desk::new(3);
        let handle = desk.run(OTHER_JOB, async move |fs| open_with_token(&fs, lock_file).await);
        let write_if = |is_due: bool| _ = is_due.then(|| desk.write(OTHER_JOB, handle).unwrap());
        write_if(writes_first);
        desk.lose_lock(|| ());
        write_if(!writes_first);
        desk.assert_fate(lock_file, handle, Ok(()));
    }
}

#[test]
fn another_job_keeps_its_own_lock_and_its_handle_on_a_file_that_has_lost_writes() {
    let desk = Desk::new(4);
    let (own, log) = (desk.lock(OTHER_JOB, desk.file_of(OTHER_JOB)), desk.file_of(HOLDER));
    let [holders, others] =
        [HOLDER, OTHER_JOB].map(|it| desk.run(it, async move |fs| open_with_token(&fs, log).await));
    desk.write(HOLDER, holders).unwrap();
    desk.lose_lock(|| ());
    desk.assert_fate(log, holders, LOST);
    desk.write(OTHER_JOB, others).unwrap();
    assert_eq!(desk.run(OTHER_JOB, async move |fs| fs.unlock(own, OWNER, 0..u64::MAX).await), Ok(()));
    desk.assert_fate(log, others, Ok(()));
}

/// The holder may have inherited the shell's mapping.
#[test]
fn stores_are_dropped_only_if_its_programs_may_have_the_mapping() {
    for (opener, fate) in [(CHILD, LOST), (SHELL, LOST), (ENDED, LOST), (OTHER_JOB, Ok(()))] {
        let desk = Desk::new(5);
        let ino = desk.file_of(opener);
        let handle = desk.run(opener, async move |fs| fs.open(ino, Access::ReadWrite).await).unwrap();
        desk.ws[4].fill(ino, handle).unwrap();
        desk.ws[4].kernel.store(ino, |bytes| bytes.copy_from_slice(b"new"));
        desk.lose_lock(|| ());
        desk.assert_fate(ino, handle, fate);
    }
}

/// Another job has opened a file, and reads it once the lock is lost. `lend` comes before the loss, and `store` round a store.
fn assert_fate_of_a_lent_handle(
    lend: impl FnOnce(&Desk, Ino),
    store: impl FnOnce(&Desk, Ino, Handle),
    fate: Result<(), Error>,
) {
    let desk = Desk::new(12);
    let ino = desk.file_of(OTHER_JOB);
    let handle = desk.run(OTHER_JOB, async move |fs| fs.open(ino, Access::ReadWrite).await).unwrap();
    lend(&desk, ino);
    desk.lose_lock(|| ());
    desk.ws[4].fill(ino, handle).unwrap();
    desk.ws[4].kernel.store(ino, |bytes| bytes.copy_from_slice(b"new"));
    store(&desk, ino, handle);
    desk.assert_fate(ino, handle, fate);
}

/// N212. `None` stands for a `munmap` that waits for the stores, and so keeps the look from the mappings.
#[test]
fn its_child_cannot_store_through_a_descriptor_that_another_job_has_sent() {
    let map = |desk: &Desk, ino| _ = desk.ws[4].kernel.storable.borrow_mut().insert(CHILD, ino);
    assert_fate_of_a_lent_handle(|_, _| (), |desk, ino, _| map(desk, Some(ino)), LOST);
    assert_fate_of_a_lent_handle(|_, _| (), |desk, _, _| map(desk, None), LOST);
    let exit = |desk: &Desk, _, _| desk.ws[4].kernel.storable.borrow_mut().clear();
    assert_fate_of_a_lent_handle(|desk, ino| map(desk, Some(ino)), exit, LOST);
}

#[test]
fn nor_can_a_holder_that_has_unmapped_the_file_and_closes_it() {
    for (closer, fate) in [(CHILD, LOST), (HEIR, LOST), (ENDED, Ok(())), (OTHER_JOB, Ok(()))] {
        let close = |desk: &Desk, _, handle| desk.run(closer, async move |fs| fs.note_caller(handle).await);
        assert_fate_of_a_lent_handle(|_, _| (), close, fate);
    }
}

#[test]
fn another_job_stores_beside_a_child_that_has_mapped_another_file() {
    let map =
        |desk: &Desk, _| _ = desk.ws[4].kernel.storable.borrow_mut().insert(CHILD, Some(desk.file_of(CHILD)));
    assert_fate_of_a_lent_handle(map, |_, _, _| (), Ok(()));
}

#[test]
fn only_they_are_kept_from_seeing_what_has_changed_since_and_nothing_else() {
    let desk = Desk::new(6);
    let [changed, same] = [1, 2].map(|it| desk.file_of(it));
    desk.lose_lock(|| desk.ws[1].close(desk.ws[1].open_emptied(changed)).unwrap());
    for (thread, fate) in FATES {
        let look = |ino| {
            desk.run(thread, async move |fs| fs.check_sight(fs.getattr(ino).await?.stamps.contents).await)
        };
        assert_eq!([look(changed), look(same)], [fate, Ok(())], "thread {thread}");
    }
}

/// N625. Nothing is known of such a program, not even whether its user may hold the lock.
#[test]
fn no_change_is_made_on_a_look_that_has_failed_and_the_next_look_counts() {
    let desk = Desk::new(7);
    desk.lose_lock(|| ());
    let make = |lineage: Lineage, name: &'static str| {
        desk.ws[4].kernel.lineages.borrow_mut().insert(OTHER_JOB, lineage);
        desk.ws[4].run(async move |fs| {
            fs.as_user(ARTIST + 1)
                .in_thread(OTHER_JOB)
                .make(ROOT, name.as_bytes(), new(Kind::Directory))
                .await
                .map(drop)
        })
    };
    let stranger = Lineage { processes: vec![OTHER_JOB], is_whole: true, ..Lineage::default() };
    assert_eq!(make(Lineage { has_failed: true, ..Lineage::default() }, "failed"), LOST);
    assert_eq!(make(Lineage { untold: [desk.lock_file].into(), ..stranger.clone() }, "untold"), LOST);
    assert_eq!(make(stranger, "seen"), Ok(()));
}

/// N330. While the taker has the descriptor, another job's mapping of the locked file is that job's own.
#[test]
fn a_mapping_makes_a_holder_only_once_the_taker_has_let_go_of_the_descriptor() {
    const STUCK: u32 = 21;
    for has_ended in [false, true] {
        let desk = Desk::new(7);
        let kernel = &desk.ws[4].kernel;
        for (thread, processes) in [(HEIR, vec![HEIR]), (CHILD, vec![CHILD, HEIR]), (STUCK, vec![STUCK])] {
            kernel
                .lineages
                .borrow_mut()
                .insert(thread, Lineage { processes, is_whole: true, ..Lineage::default() });
        }
        kernel.lineages.borrow_mut().retain(|&thread, _| thread != HOLDER || !has_ended);
        kernel.maps.borrow_mut().extend([(HEIR, Some(desk.lock_file)), (STUCK, None)]);
        desk.lose_lock(|| ());
        let made = [HEIR, CHILD, STUCK, OTHER_JOB].map(|thread| {
            let name = format!("dir {thread}");
            desk.run(thread, async move |fs| {
                fs.make(ROOT, name.as_bytes(), new(Kind::Directory)).await.map(drop)
            })
        });
        let fate = if has_ended { LOST } else { Ok(()) };
        assert_eq!(made, [fate, fate, fate, Ok(())]);
    }
}
