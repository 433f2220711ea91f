# L30: an unlock succeeded although its program's changes had been dropped

**How it showed.** Once in `hail unprivileged` (seed 44002), with the first cure of [L24](L24-an-unseen-holder-after-a-restart.md). A program that was taken for the holder of one lost lock held another, which was valid.
It stored to a mapping, unlocked and ended, and nothing failed, but the store was gone. A reviewer then reproduced that every time, on nodes with all privileges: for a true holder of both locks,
for a program that only shares the mapped file with the holder of a lost lock, and for a buffered `write` to a file on which another program lost its lock.

**Cause.** An unlock reported the failure of those changes that it found in the buffers, and the losses of the locked file itself. Stores that are refused as the kernel hands them over never reach a buffer,
and writes that were dropped earlier have left it. The changed file's handles had failed, but a program that unlocks and exits asks none of them.

**Fix.** When stores are dropped, or writes are for a lost lock, that is noted on every lock that their authors act for, and its next unlock fails (`client/session/dropped_changes.rs`).
The authors of stores are taken to be the processes that opened the file for writing. The unlock also fails if its holder may have mapped a file whose stores were dropped while it held the lock, which covers inherited mappings.

**Test.** `outside/unlock_after_dropped_changes.py` has five such programs. All five lost their change in silence without the fix. It also checks that a program which has changed nothing can still unlock.

**Cost** (reasoned). After stores have been dropped, one unlock gives `EIO` to each holder that had that file open for writing, or whose ancestor or descendant had, even if it stored nothing. If the thread that opened it has ended,
and it is still open, that is so for every lock that the machine held then. The lock is given up all the same. Each loss costs a pass over the open files. No format changes.

## What is left
A program that takes no lock, and neither syncs nor closes, cannot be told, since Linux discards what the `close` of an `exit` returns. The file's next `fsync` or `rename` fails instead.
Writes that were dropped for want of room before an unlock are reported by their own descriptor alone, so that a database can still unlock as it recovers.
