# L30: an unlock succeeded although its program's changes had been dropped

**How it showed.** Once in `hail unprivileged` (seed 44002), with the first cure of [L24](L24-an-unseen-holder-after-a-restart.md). A program that was taken for the holder of one lost lock held another, which was valid.
It stored to a mapping, unlocked and ended, and nothing failed, but the store was gone. A reviewer then reproduced that every time, on nodes with all privileges: for a true holder of both locks,
for a program that only shares the mapped file with the holder of a lost lock, and for a buffered `write` to a file on which another program lost its lock.

**Cause.** An unlock reported the failure of those changes that it found in the buffers, and the losses of the locked file itself. Stores that are refused as the kernel hands them over never reach a buffer,
and writes that were dropped earlier have left it. The changed file's handles had failed, but a program that unlocks and exits asks none of them.

**Fix.** When stores are dropped, or writes are for a lost lock, that is noted on every lock that their authors act for, and its next unlock fails (`client/session/dropped_changes.rs`).
The authors of stores are taken to be the processes that opened the file for writing. The unlock also fails if its holder may have mapped a file whose stores were dropped while it held the lock, which covers inherited mappings.

**Test.** `outside/unlock_after_dropped_changes.py` has five such programs. All five lost their change in silence without the fix. It also checks that a program which has changed nothing can still unlock.

**Cost** (reasoned). After stores have been dropped, an unlock gives `EIO` to each holder that had that file open for writing, or whose ancestor or descendant had, even if it stored nothing. If the thread that opened it has ended,
and it is still open, that is so for every lock that the machine held then. The lock is given up all the same. Each loss costs a pass over the open files. No format changes.

## What is left
A program that takes no lock, and neither syncs nor closes, cannot be told, since Linux discards what the `close` of an `exit` returns. The file's next `fsync` or `rename` fails instead.
Writes that were dropped for want of room before an unlock are reported by their own descriptor alone, so that a database can still unlock as it recovers.

## Review
**The fix could fail every unlock on a machine for good.** A program that had become a daemon stored to a mapping while the cluster was full. Its handle failed, so each later write-back was dropped too.
Its opener had ended, so any holder might have inherited that mapping. A program that had nothing to do with it got `EIO` from 123 unlocks in a row, until the run ended. With the cure below, it got none.

**That cure has been undone, so this is open.** It let a loss be silent again: an orphan that had only inherited the mapping, and took its lock after the first loss, was never told.
Five of six unlocks succeeded with their store unsaved (`outside/orphans_store_on_a_full_cluster.py`). A false error is the lesser harm. The cure's test is kept, as an expected failure.
Looking at the holder's own mappings as well might cure both, but there was no time to try that. What follows describes the cure that was undone.

With it, only a handle's first loss counts for all who *may* have mapped the file. Later ones count for its openers, their ancestors and descendants, and those who are seen to have it open or to have filled its pages.
Test: `a_mapping_that_goes_on_losing_stores_fails_all_unlocks_of_its_opener_but_at_most_one_of_a_strangers`. So an orphan that has only inherited the mapping, and has had no page filled, is told once and not each time.
An opener's ancestors are still told each time, since their locks cover its changes.

A daemon that lost its lock, or whose stores were overtaken in a pause, failed no stranger's later unlocks. By reading, the fix keeps two numbers for each open file and lock, and nothing that grows.
