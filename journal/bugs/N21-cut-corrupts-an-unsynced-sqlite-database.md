# N21: cut corrupts an unsynced sqlite database

Found by an independent test of real programs, at `200c5ebe`.

## How it showed
A cut of 5 s corrupts SQLite with `synchronous=OFF`. Both mounts.

## Test
`lab/bugs/scripts/programs/cut_corrupts_an_unsynced_sqlite_database.py`

The client's `journals.rs` needs no luck with the moment of the cut.

## Cause
Each file's writes were saved by themselves, and an `unlink` at once. So the journal could be gone while the database's last pages were buffered, and the lost lock then dropped those.
The other order was open too: pages of the database could be saved before the journal had their old bytes.

## Fix
`client/writer/journals.rs` has two rules. A file with an exclusive lock is committed only after the other files that its writers have written.
And a process saves its locked files before it removes, renames, truncates or punches another, or writes to it anywhere but after its last write. That covers SQLite's three ways to end a journal.

**Weighed.** To save at every change of file would give a true prefix of the calls. But a long transaction writes to the two files in turn, and would pay two commits for each page.

## Cost
On a crowded host, a transaction of 16 MB took 4.7 commits where 0.2.0 took 3.8, and one of a single row took two in both. The times were 1.39 against 1.24 s, and 53 against 55 ms, in one run each.
An independent test found worse cases, on a shared host. 500 lines in a log under `flock`, between scattered writes to another file, took 3.8 to 5.4 s where 0.2.0 took 0.11.
A transaction over two attached databases that spills its cache took 6 to 8 s, against 1.2. The fix also caused N88 and N89, which are fixed.

## On a full cluster
Since [N89](N89-no-delete-beside-a-locked-file-without-room.md), a journal could be deleted while a part of its transaction had no room. And a journal that had none was dropped at its `close`, which SQLite does not check, so that the database could then be saved without it.

**Fix.** This holds only while a process has SQLite's exclusive lock on a database with unsaved writes. If those have no room, it gets `ENOSPC` for taking a name that ends in `-journal` or `-wal`, and for cutting a file that is being written.
Its other deletes work. And the writes of a file that it has closed stay for as long as the database's do.

**Tests.** The last two of the client's `journals.rs`. No real SQLite was run on a full cluster for this.

## The new mount
`fs/writer/journals.rs` has the same rules. Its buffers know users and not processes, so it orders all of one user's writes.

**A write that goes back** did not wait there at first, so `journal_mode=PERSIST` was open. `a_lock_that_nobody_else_has_taken_outlasts_its_lease` had a node that is cut off take such a write, and hung. To wait only until the lease lapses hung too.
It now waits, and fails if the locked file has no room. That test's write now carries on from the last. To accept the write and hold back only its commit was considered, but a lost lock would then have to drop one file's writes for another's, and a full cluster could not be reported.

**WAL mode.** A checkpoint holds only a shared lock on the database, and the log is then begun again. So any lock on SQLite's bytes now counts. Test: `a_write_ahead_log_is_reused_only_once_its_checkpoint_is_saved`.

**A full cluster.** [Accepted bytes now have room](../accepted-bytes.md). For those that have none all the same, the two rules above were carried over, with their tests.

## What is left
A lock on a third file, such as `flock` takes for a script, orders nothing. No real SQLite was run on a full cluster.
