# L30: an unlock succeeded although its program's changes had been dropped

**Found by** the outside checker's schedule `hail unprivileged`, run on the first cure of L24. A reviewer then reproduced it.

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

## Review
**The fix could fail every unlock on a machine for good.** A program that had become a daemon stored to a mapping while the cluster was full. Its handle failed, so each later write-back was dropped too.
Its opener had ended, so any holder might have inherited that mapping. A program that had nothing to do with it got `EIO` from 123 unlocks in a row, until the run ended. With the cure below, it got none.

**That cure has been undone.** It let a loss be silent again: an orphan that had only inherited the mapping, and took its lock after the first loss, was never told.
Five of six unlocks succeeded with their store unsaved (`outside/orphans_store_on_a_full_cluster.py`). A false error is the lesser harm. The next section has a second cure, which has been undone too.
What follows describes the cure that was undone.

With it, only a handle's first loss counts for all who *may* have mapped the file. Later ones count for its openers, their ancestors and descendants, and those who are seen to have it open or to have filled its pages.
Test: `a_mapping_that_goes_on_losing_stores_fails_all_unlocks_of_its_opener_but_at_most_one_of_a_strangers`. So an orphan that has only inherited the mapping, and has had no page filled, is told once and not each time.
An opener's ancestors are still told each time, since their locks cover its changes.

A daemon that lost its lock, or whose stores were overtaken in a pause, failed no stranger's later unlocks. By reading, the fix keeps two numbers for each open file and lock, and nothing that grows.

## Looking for the mapping's users, which has been undone
**The attempt** (`fe80b34`). While a file whose opener had ended kept losing stores, each new holder waited up to 2 s for a search of all processes for those that had it mapped or open.
If none of them acted for that holder, the file's losses did not fail its unlocks. A look at the holder alone, as it unlocks, would not do: it may have unmapped the file by then, or its child may have stored.
In `outside/strangers_unlock_on_a_full_cluster.py`, eight of a stranger's eight unlocks failed without it, and only the first with it.

**What broke it.** A descriptor can be sent after the search. In `outside/descriptor_sent_under_a_lock.py`, a holder's child is sent the daemon's descriptor during the lock, and stores to a page that the daemon has filled.
The unlock succeeded and the byte was lost, whether that child had exited or still had the descriptor. Without the search, both unlocks fail.
A second search at the unlock would miss the child that has exited. A false error is the lesser harm, so a reviewer has undone the search, and its tests are expected to fail again.

## The last heir was not told
An orphan that was the last to have the mapping stored to it on a full cluster, unmapped it and unlocked. The unlock succeeded, and the byte was lost. The handle had been released with the mapping, and only that showed who might have inherited it.

**Fix.** If a handle has lost stores after its opener's process had ended, its release notes the loss on every lock that was held then.
Test: the fourth heir of `outside/strangers_unlock_on_a_full_cluster.py`. **Cost** (reasoned). A stranger's false error now also comes if the mapping has gone by the time of its unlock.

## Review of the last heir's error
The fix stays, and after the undoing the scripts for heirs, orphans and sent descriptors pass. But at `561b9b5` it did not cover stores that are *kept* on a full cluster until their handle is released.
A single program locked one file, mapped another and closed its descriptor, stored, unmapped it and unlocked. The unlock succeeded and the byte was never saved, in 8 tries of 8 with the opener or its child as the mapping's last user.
With the mapping still in place, the unlock gave `ENOSPC`. An orphan's unlock also succeeded while the opener lived and kept the mapping, and its byte was saved only once there was room.

## A mapping that had gone before the unlock
In the plain form that the review found, the stores waited for room until their handle was released, and were dropped after that, when nothing showed any longer whose they were.

**Fix.** The locks of all who may have mapped the file are marked while its handles can still be looked at: as stores are dropped, and as a handle is released whose file's stores have found no room.
That replaces the mark on the last heir's handle. Test: `outside/unmapped_before_the_unlock.py`, which fails without it.
**Cost** (reasoned). If the opener has ended by that release, as after an `exit`, the next unlock of every lock that the machine holds then gives `EIO`, once. The locks are let go all the same.

**Review.** The fix stays, but its cost is wider than that. The release of *any* writable handle sets the marks, although the stores go only with their own handles.
So if another program opens the file for writing and closes it while they wait for room, the mapper's next unlock gives `EIO` even when they have been saved by then. If that program exits instead, so does a stranger's.
Each was seen in its one try, and neither without the fix or without that program. SQLite and LMDB had no failed call through pauses, cuts and kills of other nodes, and a stranger beside them had none in 176 unlocks, 72 of them while the cluster was filled and freed.
That load did find an older bug: SQLite in WAL mode can lose a confirmed commit, if the unlock that follows it finds no room for the index.

## What is left
A program that takes no lock, and neither syncs nor closes, cannot be told, since Linux discards what the `close` of an `exit` returns. The file's next `fsync` or `rename` fails instead.
Writes that were dropped for want of room before an unlock are reported by their own descriptor alone, so that a database can still unlock as it recovers.
- *Tried twice, and failed.* A stranger's unlocks fail while an orphan's mapping goes on losing stores (`outside/strangers_unlock_on_a_full_cluster.py spared`). Each cure made some true loss silent.
- *Not tried.* If the opener lives, a holder that has been sent its descriptor is told only if it still has that descriptor as it unlocks, or has had a page filled. What its children have is not looked at.
  All four unlocks of `outside/descriptor_sent_under_a_lock.py opener_lives` succeed with their byte lost, with or without the search. Failing every holder's unlock would cure it, and would bring the false error to all such mappings.
- *Not tried.* An orphan that has inherited the mapping is likewise missed if the opener lives and keeps it, and has had the page filled. Its unlock succeeds while the byte still waits for room. No test shows that.
- *Not tried.* An unlock fails although its stores were saved, if another program has closed the file while they waited for room (`outside/unlock_after_saved_stores.py`).
