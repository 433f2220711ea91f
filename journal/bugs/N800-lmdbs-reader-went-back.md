# N800: after a crash, a reader of LMDB saw less than had been synced

**Found by** reading the fix of [N724](N720-N722-N724-N725-what-follows-dropped-writes.md), and then shown on real nodes.

**How it showed.** A program had the database open read-only when a crash dropped another's unsynced commit. Its next transaction lacked the synced commit before that one too.

**Cause.** The lock file still named the lost commit, whose parity chooses the older of LMDB's two roots. Spoilt memory refuses locks, but LMDB takes none for a transaction, and a fence fails only descriptors that can write.

**Fix.** When a file's loss spoils shared memory, the node looks which read-only descriptors of that file belong to the memory's programs, and fails them. Their fills wait for that look. Any other reader, such as `tail -f` on the job's log, goes on.

**Cost.** One look at each of the database's programs, after a loss. One that cannot be seen fails all its user's read-only descriptors of that file.

**Left.** Linux shares a file's pages. If another program reads the file first, the failed reader's mapping shows those pages without asking the node. That is from reading, and has not been tried.

**Tests.** `a_reader_in_that_database_is_not_shown_the_file_that_has_lost_them`, and `lab/bugs/run N800`.
