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
