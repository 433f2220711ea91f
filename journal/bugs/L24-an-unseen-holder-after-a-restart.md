# L24: a holder that the node cannot see writes after a restart

**Found by** the fourth outside check of the promises.

**How it showed.** In [the fourth check of the promises](../promise-checks.md), nodes ran without `CAP_SYS_PTRACE` and `CAP_DAC_READ_SEARCH`, and so with `--risk-wrong-answers`. A job held a lock while its node restarted.
Four seconds later its child wrote the counter, which went back from 31 to 25. A node with all capabilities gives that child `EIO`.

**Cause.** After a restart, a lock counts as lost for as long as a holder has the file open on the old mount. `open_among` in `machine/fuse/src/holders.rs` took a process that it may not look at for one with nothing open.
So the note of the lock was dropped, although its holder lived.

**Fix.** A process that the note names as locker or opener, and that cannot be looked at, keeps the lock until it ends (`has_hidden_user`). Other hidden processes do not count, nor does one of a user whom the mount does not serve.

**Tests.** `outside/child_of_a_former_holder.py unprivileged` fails without the fix, for `lockf` and `flock`. It also checks that the lock is free once its holder has ended.
`only_a_live_process_that_may_use_the_mount_can_be_a_hidden_holder` covers an ordinary user's node. No such node was run.

**Cost** (reasoned). On such a node the old lock stays in the way until the holder ends, even if it closes the file. If the holder's number has gone to another hidden process that may use the mount, it stays until that one ends. No format changes.

## Review
The fix was read, and its four cases were run. No fault was found in it. The search that it is part of could be stalled by any user ([S7](S7-a-look-at-an-epoll-hung-the-node.md)).

## Orphans
**How it showed.** If the holder had ended and left a `flock` to its child, the child's write still landed on another machine's save. That needed no restart: a pause in which the lock was lost did the same.

**Cause.** Such a child is known only by its descriptors, and a process that may not be looked at counted as having none, both in the search after a restart and in the check of each change (`has_any_open`).

**Fix.** Anybody may read when a process began, its parent and its session. On a node that lacks privileges, every hidden orphan that began after the file was opened counts as a holder, and so do its descendants (`fuse/hidden_heirs.rs`).
An orphan is a child of the first process, or a process that is neither in its parent's session nor the founder of its own. The time of the opening is kept in the lock's note.
After a restart nobody can be seen to close the file, so these processes keep the lock until the old mount has no user at all. Linux removes its directory in `/sys/class/bdi` then.
The one question for which the safe side is the other one, whether an `fsync` need not ask about other machines' losses, does not count them.

**Tests.** `outside/child_of_a_former_holder.py unprivileged orphan`, and `outside/unseen_orphan.py` with `pause` and `restart`, fail without the fix. The latter also checks that other programs can write, and that the lock ends.

**A first cure did harm.** It counted every hidden process that was younger than the opening, orphan or not. In `hail unprivileged` with the roles of `squall` (seed 44002), a program kept the old mount in use after a restart.
So all new programs got `EIO` until the run ended, two waited for a lock for good, and one's store to a mapping was dropped although its job succeeded ([L30](L30-an-unlock-hid-dropped-changes.md)). `unseen_orphan.py` now has such a newcomer.
With orphans alone, that run and two more (44003 and 44004) showed no loss and no hang. The first still had two `EIO` from `fsync`, as it has without either cure.

**Cost** (reasoned). On such a node, while a lock is lost, an orphan or a service that began after its file was opened gets `EIO` from its changes, and its unsaved writes and stores are dropped, though it may have nothing to do with the lock.
After a restart that lasts until those have ended, or no program has a file or its working directory on the old mount.
Each change then reads a few files of `/proc`, and so does each unlock while there are unsaved writes. Nodes with all privileges do none of this. No released format changes.

## A new `/run`
**How it showed.** A node was killed, and started again with an empty `/run`, as in a new container. The holders of an `flock` and of an `fcntl` lock could still change files.

**Cause.** The notes of locks were only there ([L6](L6-two-holders-of-one-lock.md)).

**Fix.** A thread keeps a copy of the notes in the file `locks` of the data directory (`fuse/lock_notes_copy.rs`). A node goes by it if the boot, the process namespace and the mount point are the same, and the notes' directory is another.
With the same directory it is ignored, since it may be a moment behind.

**Tests.** `strangers_to_a_lost_lock.py forgotten_by_a_new_run` failed before. It restarts twice, and also checks a program that had unlocked.
`only_the_latest_whole_notes_of_another_directory_in_this_boot_are_missed`. By hand, a lock was still known after 10,000 other locks and unlocks, in which the file was written anew.

**Cost** (reasoned). One more thread, and a small write with no sync for each lock and unlock. The data directory has one more file once a lock has been taken, which older releases ignore.

**Review.** On ext4, 400 locks and unlocks took at most 25 ms each while the disk was full or frozen, and the copy appeared once there was room. A node started, and granted the lock, with a stale copy and a new `/run`,
with random bytes for a copy, and from a restored backup. Deleting `locks` under a running node stops it, as with any of its files, and it starts again without.
By reading: the file is made only after the node has mounted, so the checks for an empty or older directory come first, and a copy from another boot or machine is ignored.

## What is left
The copy lacks what happened in the instant before a crash, or while the disk was full or hung. A lock would have to wait for the disk, and fail with it, on every node. That was not tried.

Two kinds of hidden holder are not counted. One has been *sent* the descriptor (`outside/unseen_orphan.py pause sent`). The other is an orphan that has gone to a process which asks for orphans, and is in that one's session or has founded its own.
Linux sends no request when a descriptor is passed or inherited, and denies the node every look at it. So the only safe side is to count every hidden process. That was tried for the younger ones, as above, and was worse than the bug.
The second kind could be found by listing a process's children when its `close` arrives, since that comes before they are orphaned. That was not tried, and would not work on a mount whose node has ended.
