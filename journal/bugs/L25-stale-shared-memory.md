# L25: SQLite and LMDB trusted the shared memory of a machine that had just gone away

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
