# L25: SQLite and LMDB trusted the shared memory of a machine that had just gone away

**Found by** the second scenario of `lab/posix/scenarios/databases.py`. The records do not say who ran it.

**How it showed.** Programs on two machines kept trying to open one database in SQLite's WAL mode, and one of LMDB, while the first machine was paused again and again.
In one run of three, SQLite lost a commit that it had confirmed. In another, a database made no more progress after the first pause. That run was not traced, and a mutex of LMDB that had been left locked would explain it.

**Cause** (read in the code, and shown by the tests below). A program that opens such a database first asks whether anybody else has it open. If not, it builds the index and the mutexes anew, and otherwise it trusts them.
Only its next call, the shared lock, was refused to a second machine ([L10](L10-lost-locks-guard-nothing-else.md)). But that call waits for a machine that is away, and by then the lock of that machine has lapsed, so nobody was in the way.
The program went on with an index that lacked the absent machine's last stores, and wrote its own commit over the last one. The commit itself had been synced, and a program that builds the index anew finds it.

**Fix.** Each handle remembers whom that question found (`locks/shared_memory.rs`). If nobody is left by the time of the shared lock, the lock is given only if the user that was found was on this machine,
this machine has kept its lease since, and the file's list of writers shows no machine that has gone with unsaved stores. Otherwise it gives `ENOLCK`. SQLite then tries again by itself, and LMDB reports the error.

SQLite's index grows by 32 KiB in eight writes, which can be saved apart. A second machine that came just then was not refused at all. After the question, any multiple of 4 KiB now counts as an index.

**Tests.** `databases.rs` in `protocol/client`, and `so_do_those_that_share_memory_although_a_second_machine_keeps_trying` in `lab/posix/scenarios/databases.py`, which needs a race to fail.
The planted bugs `stale-memory-is-trusted` and `shared-memory-spans-machines`.

**Cost** (reasoned). A program is also refused if the other machine closes the database properly between its two calls. If a neighbour does so, it costs one more question to the manager.
LMDB cannot be opened on a machine where a program still believes that it holds a lock on it which was lost. No format changes.

## Review
Read against the orders in which two newcomers, a neighbour and an absent machine can ask, lock, leave and lose their leases. None was found in which a program trusts memory that lacks stores.

## A second review
Two more bugs of this family showed at the first try, and are fixed. Each of the five cases below fails without its fix.

**A reader was shown another machine's data in its own snapshot.** Its lock is on one file, and its data in another, which it could still read after the lock was lost. LMDB's reader only follows pointers, and SQLite's reads the database with `pread`.
Now a process that has lost a shared `fcntl` lock is refused every file that begins as such a database does, and no page of it is filled while that process has it open. The rule of [W24](W24-reads-under-a-lost-lock.md), for all files, has since taken the place of this one.
While the lock is in doubt, those reads wait. The tests are `programs/lmdb_reader_after_pause.py` and `programs/sqlite_reader_after_pause.py`.
The node cannot tell which database a lock belongs to. So that process is refused its other databases too, and a neighbour that maps one of those gets `SIGBUS` until the process has closed the locked file.

**SQLite lost a confirmed commit with `synchronous=NORMAL`.** The commit's writes were only buffered, and SQLite ignores the failure of the unlock that saves them.
The write that ends a commit is now known by its shape, and is saved before it returns (`files/log_frames.rs`). The test is `programs/sqlite_unsynced_commit.py`.
It adds no wait, since the unlock or the `fsync` made the same save: 200 commits took 12.8 s against 12.9 s, in one run of a debug build on a busy host. But a log's small writes are no longer queued, and a transaction that outgrows SQLite's cache takes one more save.
A build of SQLite that writes its log in other pieces is not recognised.

A third review ran nine threads of one process through ten lapses of their node's lease, some with a second node paused too. They used SQLite with mappings in WAL mode and with a journal, LMDB, and a plain file whose writes
had the shape of a commit. Nobody else took their locks. No call failed, none waited for much longer than the pause, and both SQLite databases passed their checks.
