//! Programs that open a database which shares memory, with the calls that SQLite in WAL mode and LMDB make.

use larkfs_base::{Bytes, Ino, KIB};
use larkfs_client::{Access, Error, Handle, Lock, LockFamily, LockOwner, Refusal};

use crate::cluster::{LEASE_ENDS, Workstation, cluster};

const REFUSED: Result<(), Error> = Err(Error::Refused(Refusal::LocksFull));

#[derive(Clone, Copy, Debug)]
enum Database {
    Sqlite { index_bytes: usize },
    Lmdb,
}

const DATABASES: [Database; 2] = [Database::Sqlite { index_bytes: 32 * KIB }, Database::Lmdb];

struct Program<'a> {
    ws: &'a Workstation,
    database: Database,
    handle: Handle,
    shared: Lock,
}

impl Database {
    fn create(self, ws: &Workstation) -> Ino {
        let contents = match self {
            Database::Sqlite { index_bytes } => vec![0; index_bytes],
            Database::Lmdb => 0xBEEF_C0DE_u32.to_ne_bytes().into(),
        };
        ws.save(Ino::ROOT, "memory", Bytes::from(contents))
    }

    fn open(self, ws: &Workstation, ino: Ino, pid: u32) -> Program<'_> {
        let byte = if matches!(self, Database::Lmdb) { 0 } else { 128 };
        let owner = LockOwner { family: LockFamily::Fcntl, id: pid.into() };
        let shared = Lock { owner, range: byte..byte + 1, exclusive: false, pid };
        Program { ws, database: self, handle: ws.open(ino, Access::Write), shared }
    }
}

impl Program<'_> {
    /// If so, it builds the memory anew.
    fn is_first(&self) -> bool {
        let (handle, database, sole) =
            (self.handle, self.database, Lock { exclusive: true, ..self.shared.clone() });
        self.ws.run(async move |fs| {
            (matches!(database, Database::Lmdb)
                || fs.test_lock(handle, sole.clone()).await.unwrap().is_none())
                && fs.lock(handle, sole, false).await.is_ok()
        })
    }

    fn join(&self) -> Result<(), Error> {
        let (handle, shared) = (self.handle, self.shared.clone());
        self.ws.run(async move |fs| fs.lock(handle, shared, true).await)
    }

    fn start(self) -> Self {
        assert!(self.is_first());
        self.join().unwrap();
        self
    }

    fn leave(&self) {
        let (handle, owner) = (self.handle, self.shared.owner);
        self.ws.run(async move |fs| fs.unlock(handle, owner, 0..u64::MAX).await).unwrap();
    }
}

#[test]
fn nobody_trusts_the_memory_of_a_machine_that_has_just_lost_its_lock() {
    for (seed, database) in (0..).zip(DATABASES) {
        let (world, ws) = cluster(seed, 5);
        let ino = database.create(&ws[0]);
        database.open(&ws[4], ino, 1).start();
        let newcomers = [2, 3].map(|pid| database.open(&ws[1], ino, pid));
        assert!(!newcomers.iter().any(Program::is_first));
        world.isolate(&ws[4].computer);
        world.run_for(LEASE_ENDS);
        assert_eq!(newcomers.each_ref().map(Program::join), [REFUSED; 2], "{database:?}");
        database.open(&ws[1], ino, 4).start();
    }
}

#[test]
fn nor_that_of_a_neighbour_whose_lock_another_machine_has_taken_meanwhile() {
    for (seed, database) in (0..).zip(DATABASES) {
        let (world, ws) = cluster(seed, 5);
        let ino = database.create(&ws[0]);
        database.open(&ws[4], ino, 1).start();
        world.isolate(&ws[4].computer);
        world.run_for(LEASE_ENDS);
        database.open(&ws[1], ino, 4).start().leave();
        world.heal();
        world.run_for(LEASE_ENDS);
        let newcomer = database.open(&ws[4], ino, 2);
        assert!(!newcomer.is_first());
        assert_eq!(newcomer.join(), REFUSED, "{database:?}");
    }
}

#[test]
fn a_neighbour_that_leaves_just_as_a_program_opens_the_database_fails_nobody() {
    for (seed, database) in (0..).zip(DATABASES) {
        let (_world, ws) = cluster(seed, 5);
        let ino = database.create(&ws[0]);
        let (first, second) = (database.open(&ws[4], ino, 1).start(), database.open(&ws[4], ino, 2));
        assert!(!second.is_first());
        first.leave();
        assert_eq!(second.join(), Ok(()), "{database:?}");
    }
}

#[test]
fn a_second_machine_is_refused_while_a_block_of_the_index_is_saved_in_part() {
    let (_world, ws) = cluster(0, 5);
    let database = Database::Sqlite { index_bytes: 36 * KIB };
    let ino = database.create(&ws[0]);
    database.open(&ws[4], ino, 1).start();
    let second = database.open(&ws[1], ino, 2);
    assert!(!second.is_first());
    assert_eq!(second.join(), REFUSED);
}

#[test]
fn memory_that_has_lost_stores_is_neither_filled_nor_joined_until_its_users_have_closed_it() {
    for (seed, database) in (0..).zip(DATABASES) {
        let (_world, ws) = cluster(seed, 5);
        let (ws, ino) = (&ws[4], database.create(&ws[0]));
        let fill = |handle| ws.run(async move |fs| fs.fill_pages(handle, 0, 4).await).map(drop);
        let user = database.open(ws, ino, 1).start().handle;
        assert_eq!(fill(user), Ok(()));
        ws.run(async move |fs| fs.write_stores(user, 0, None, "new".into()).await).unwrap_err();
        assert_eq!(fill(user), Err(Error::LockLost), "{database:?}");

        let [early, late] = [2, 3].map(|pid| database.open(ws, ino, pid));
        assert!(!early.is_first() && !late.is_first());
        assert_eq!(early.join(), REFUSED, "{database:?}");
        let owner = LockOwner { family: LockFamily::Fcntl, id: 1 };
        ws.run(async move |fs| fs.flush(user, Some(owner)).await).unwrap_err();
        ws.run(async move |fs| fs.release(user));
        assert_eq!(late.join(), REFUSED, "{database:?}");
        assert_eq!(fill(database.open(ws, ino, 4).start().handle), Ok(()), "{database:?}");
    }
}
