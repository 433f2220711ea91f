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

Berkeley DB's regions outlive their programs, and the next one trusts them. So the last to leave a spoilt region marks its file as having lost writes, and a marked region is refused. A recovery makes new ones.
To set that mark at once would not do, since the next store of a program that is still in would clear it.

The last row is the same mistake in the other direction, and was found by reading. A crash between SQLite's last write and its `unlink` of the journal would have left half of a transaction, with no journal.

A restarted node must know the authors, so a file with unsaved writes has a note for each (`Note::Author`). It then looks at them, as it does for a lost lock.
Until it has, their users' locked files are in doubt, and the notes assume the worst, in case of a second crash. So another job of the same user notices nothing. Before, each crash that cost any writes failed that job's next unlock.

**What was not done.**
- To fence by user, as the reports proposed, takes a few lines. But a farm runs as one user, so one lost line of a log would have failed every database on the machine.
- To fence the locked file fails its descriptor for good. A daemon that keeps a bare lock file open could never have locked it again. With a halt that ends at the unlock, SQLite rolls back and goes on, on the same connection.

**Wrong guesses.** A region was first tied to an author by its mappings alone. A program that was killed just as its node returned had none left, so the notes now name who has opened each region.
An author that had ended first counted for all its user's locks, as it does for a lost lock. But a crash often ends the author, and N722's second job failed so in 1 run of 50.
At first every lock was judged, whatever its user. `users_store_on_a_full_cluster.py` then failed, since one process there acts for two users. Another user's lock now counts only if a look has already tied the authors to it.
The first forms of two scripts showed no loss without the fix: a connection that was already open answered from its cache, and programs that are killed reset no log.
N720's first script then showed a false loss with the fix. SQLite had rolled back at the first error, so the script's later `delete` was a transaction of its own, and rightly succeeded.

**Cost.**
- A file with unsaved writes takes one more note for each thread that has written it, and each batch writes those notes. That has not been timed.
- After a loss, the authors' users' locks and locked files wait for one look at the authors.
- A job that loses any writes, even to its log, cannot write a file that it has locked until it has locked it anew. Its own WAL, LMDB or Berkeley DB database gives `ENOLCK` until its programs have left.
- An author that cannot be seen, such as one that has ended, still fails the next unlock of all its user's jobs. It halts only those whose takers have the lost file open, or cannot be seen either.
  Lost stores of an unseen author halt them all, since a mapping needs no descriptor. A mapping's owner is unseen after a restart, if the crash took a write-back that the node had read.
  So that user's jobs that have lost nothing are halted too. That is [N855](N854-N855-N796-N797-N880-whom-a-halt-reaches.md), which has since been fixed.
- If the locked file itself has lost writes, all its holder's descendants are halted, even those that start later. One heartbeat in a launcher's pid file is enough. That is [N854](N854-N855-N796-N797-N880-whom-a-halt-reaches.md), which has since been fixed.
- While any lock was halted, every program of the machine paid for looks. That was [N851](N851-N853-bystanders-pay-for-looks.md).
- Berkeley DB must be recovered after any such loss, and after its machine has died, as its manual asks. The first program to open an environment makes one more call to the manager.

**Left.** A child that opens a journal itself, loses writes to it and ends before the look, does not halt its parent's lock. The parent learns of it from the child, or from its unlock.
A region is missed if a thread other than its program's first has opened it, and that program ends during the look. Those were [N796 and N797](N854-N855-N796-N797-N880-whom-a-halt-reaches.md).

**Tests.** `dependents.rs` among the client's tests, and `lab/bugs/run N720 N722 N724 N725`. Each of the first, and the scripts of N720 and N722, has a second job of the same user that must not fail.
