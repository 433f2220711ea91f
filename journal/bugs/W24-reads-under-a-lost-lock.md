# W24: the holder of a lost lock reads other files with no error

**How it showed.** In [the fifth check of the promises](../promise-checks.md), at b05fa11, a transaction of LMDB on a paused node saw rows that did not agree with its own total.
The same happens with no database. `flock --shared lock sh -c 'cat a; cat b'` gave the old `a` and the new `b`, and exited with 0, when its node was paused between the two and another machine changed both under that lock.
D39 says that a read under a lock that was lost fails, and U8 that a pause never costs a right answer. No saved data is lost, since such a program can change nothing.

**Cause** (read in the code). After a read, `Reader::check_locks` asks only about the locks of the file that was read. [L10](L10-lost-locks-guard-nothing-else.md) made a lost lock stop its holder's changes to any file
(`Session::check_author`), but not its reads.

**Fix.** The readers of LMDB and SQLite are now stopped ([L25](L25-stale-shared-memory.md)). For other files, none has been tried. A `read` could ask what a change asks. The kernel does not say who loads from a mapping, so those would need more.

**Test.** `outside/reads_under_a_lost_lock.py`, which is expected to fail. It needs no race.
