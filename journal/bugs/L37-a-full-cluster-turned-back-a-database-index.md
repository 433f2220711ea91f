# L37: SQLite in WAL mode lost a confirmed commit as the cluster filled up

**Found by** a tester of the fixes for locks.

**How it showed.** Short programs on one machine committed with `synchronous=FULL`, while the cluster was filled and freed. In two runs of four, a confirmed commit was gone.

**Cause.** SQLite saves a commit in its log, notes it in its mapped index, and unlocks. That unlock found no room for the stores, dropped them and failed, which SQLite ignores. The pages were then filled again, with the index from
before the commit. A `close` copied the log by that index and deleted it, or a newcomer on that machine wrote over the commit. Only stores that were dropped with a lost lock kept pages from being filled again.

**Fix.** A descriptor that has been granted the shared lock which SQLite and LMDB hold on their memory is marked whenever stores to that file are dropped, for whatever reason (`Session::note_dropped_stores`).
Until all such descriptors are closed, the file's pages are not filled and that lock is refused. The next program to open the database is then its first user, and builds the index anew from the log.

**Test.** `programs/sqlite_commit_as_the_cluster_fills.py` fails without the fix, both with and without `newcomer`. `memory_that_has_lost_stores_is_neither_filled_nor_joined_until_its_users_have_closed_it`
in `protocol/client` makes LMDB's calls too. No test drops the stores for too few nodes, which takes the same path.

**Cost** (reasoned). A program that has such a database open when its stores find no room, or too few nodes, gets `SIGBUS` when it next uses or closes it, even if it only reads. Until all of them have ended or closed it, others get `ENOLCK`.
Any other program that takes a shared `fcntl` lock on just byte 0 or byte 128 of a mapped file gets that `SIGBUS` too. No format changes.

## What is left
Other mapped files still show their saved bytes again after stores have been dropped for want of room. Their programs are told by `msync`, `fsync`, `close` and unlock.

## A second tester's tries
In 256 databases, a program was stopped before a random one of its calls while the cluster filled, and then went on, was killed, or was joined by another. They used SQLite with a log and with each journal file, and LMDB.
Twelve runs of load added killed programs, and paused or cut-off nodes. No confirmed commit was lost, whereas one run of that load on the code from before the fix lost one in SQLite and one in LMDB.
`SIGBUS` and `ENOLCK` came only after the cluster had been full. One database with `journal_mode=MEMORY` was damaged, which SQLite allows when its programs are killed.

One older bug remains, both with and without the fix. **A writer that is waiting for LMDB's mutex when the stores are dropped is never woken**, and the database is refused on all machines until that program is killed.
By the code, the holder dies of `SIGBUS`, and the kernel cannot release a mutex whose page is not filled. It showed in two runs of two, and under load. It takes a lock file of over 16 KiB, as with `max_readers` of 1,024;
the default one is kept with the metadata, and needs no room. No cure was tried. `programs/lmdb_waiter_as_the_cluster_fills.py` is expected to fail.
