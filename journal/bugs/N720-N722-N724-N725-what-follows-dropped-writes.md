# N720, N722, N724, N725: a crash dropped writes, and what had to follow them went on

**Found by** an independent record of clients' requests.

**How it showed.** Each took one `kill -9` of a node, under programs that lived on.
- N720: SQLite with `synchronous=OFF` lost its journal's writes, and then spilled its cache into the database. 40 of 400 old rows were gone, and `integrity_check` failed.
- N722: the writes of a partial WAL checkpoint were lost, while `-shm` said that they had been made. A new connection reset the log, and a confirmed commit was gone, with no error.
- N724: LMDB's lock file named a commit that was lost. A new program then built on the commit before the last synced one.
- N725: Berkeley DB's regions called pages clean whose writes were lost. A new program read 64 old values of 300, and its checkpoint made that final.

**Cause.** The order of saves was kept only while writes waited. Once they were dropped, nothing was left to wait for. Only a lost lock stopped what followed them.
Shared memory was spoilt for three errors, of which a crash was not one, and a restarted node did not know which files were shared memory at all.

**Fix.** Every loss of writes, whatever its reason, goes through `session/dependents.rs`. It concerns the locks for which the writes' authors act:

| What has lost writes | What stops | Until |
|---|---|---|
| Any other file | Writes to a file with an exclusive lock. Its unsaved ones are dropped. | The lock is given up. |
| Any other file | New locks on shared memory, and new opens of Berkeley DB's regions. | Its programs have left. |
| The exclusively locked file itself | All changes by the lock's holders, as for a lost lock. Not for lack of room, when deleting must work. | The lock is given up. |

The last row is the same mistake in the other direction, and was found by reading. A crash between SQLite's last write and its `unlink` of the journal would have left half of a transaction, with no journal.

A restarted node must know the authors, so a file with unsaved writes has a note for each (`Note::Author`). It then looks at them, as it does for a lost lock.
Until it has, their users' locked files are in doubt, and the notes assume the worst, in case of a second crash. So another job of the same user notices nothing. Before, each crash that cost any writes failed that job's next unlock.

**What was not done.**
- To fence by user, as the reports proposed, takes a few lines. But a farm runs as one user, so one lost line of a log would have failed every database on the machine.
- To fence the locked file fails its descriptor for good. A daemon that keeps a bare lock file open could never have locked it again. With a halt that ends at the unlock, SQLite rolls back and goes on, on the same connection.

**Wrong guesses.** At first every lock was judged, whatever its user. `users_store_on_a_full_cluster.py` then failed, since one process there acts for two users. Another user's lock now counts only if a look has already tied the authors to it.
The first forms of two scripts showed no loss without the fix: a connection that was already open answered from its cache, and programs that are killed reset no log.
N720's first script then showed a false loss with the fix. SQLite had rolled back at the first error, so the script's later `delete` was a transaction of its own, and rightly succeeded.

**Cost.**
- A file with unsaved writes takes one more note for each thread that has written it, and each batch writes those notes. That has not been timed.
- After a loss, the authors' users' locks and locked files wait for one look at the authors.
- A job that loses any writes, even to its log, cannot write a file that it has locked until it has locked it anew. Its own WAL, LMDB or Berkeley DB database gives `ENOLCK` until its programs have left.
- An author that cannot be seen counts for all the locks of its user. That is a thread that has ended, and any writer at the first start after 40c8c4e3, which kept no such notes. It is also a mapping's owner, if the crash took a write-back that the node had read.

**Left (N725).** Berkeley DB's regions outlive their programs. One that opens them after all of those have left, and runs no recovery, still trusts them.
To refuse a region whose file is marked would cure that. But a dead machine's mapping marks it too, and any write clears the mark, so that needs a mark of its own.

**Tests.** `dependents.rs` among the client's tests, and `lab/bugs/run N720 N722 N724 N725`. Each of the first, and the scripts of N720 and N722, has a second job of the same user that must not fail.
