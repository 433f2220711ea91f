# L6: two holders of one exclusive lock

**Found by** the first audit of the code, in its part on writes and locks.

## How it showed
A worker was killed while its save was slow, and its successor took an `fcntl` lock. Another node then got the same lock (`writes/dead_process_unlocks.py`).
After a restart of the node, the command of `flock FILE command` overwrote what the next holder had saved (`writes/lock_lost_at_restart.py`).

## The causes
- An `fcntl` lock's owner is the address of a file table, which the kernel gives to the next process. A killed caller's `close` was answered early, saved, and only then
  unlocked all that its owner held. By then that was the successor's lock.
- The record of lost locks was only in the node's memory. Programs outlive the node, and open paths on the new mount.

## The fix
- A `close` takes its place among the file's changes of locks before it first waits, or finds then that its owner has nothing to unlock.
- Each locked file has a note in `/run/larkfs-locks` (`fuse/lock_notes.rs`), written before the lock is confirmed. A node that is not root uses `$XDG_RUNTIME_DIR` or `/dev/shm`.
  The next process counts the noted locks as lost, with all that follows from [L10](L10-lost-locks-guard-nothing-else.md), until no holder has the file open on an old mount.
  The notes are not in the data directory, because a lock would then wait for a disk that hangs, and they need not survive a boot.
- Such a lock cannot even be shared. A newcomer to LMDB would otherwise join a mapping whose other users are on a dead mount.

`/proc` does not say which descriptor held a lock. [H14](H14-a-bystander-keeps-a-lock.md) says who counts as its holder after a restart.
Old mounts are known by their devices, since another cluster's files have the same numbers.
A node that cannot see the holder in `/proc`, such as one in a process namespace of its own, takes the file for closed.

## Tests
`a_dead_owners_close_leaves_the_lock_of_its_successor_alone` in the client's `holders.rs`, `children_of_a_holder_change_nothing_after_a_restart` in `holders.py`, and the two scripts.

## Cost
Reasoned, not measured: one small file in memory is replaced or removed at each lock and unlock, beside a replicated commit. A start that finds notes searches `/proc`.

## Review
Holders that `/proc` hides were tried across a restart. Orphans were found. Two kinds were not, so their locks went to others while they could still write: a process whose first thread had ended,
and one that kept an `flock` only through a mapping. Both are found now (`holders_that_are_hard_to_find_change_nothing_after_a_restart`). Mappings are looked for only in the locker and the opener.

A node lost its notes with a new `/run` or `$XDG_RUNTIME_DIR`. It now has a copy ([L24](L24-an-unseen-holder-after-a-restart.md)).
Notes are named by the mount point, so clusters that share the directory do not meet. Those of a mount point that is never used again stay until the next boot.
