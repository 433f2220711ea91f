# H14: a bystander kept a lock from before a restart

**Found by** the second outside check of the promises.

## How it showed
A node was restarted under a lock, whose holder then ended. That machine's programs waited for the lock for ever, because another process had the file open on the old mount (`outside/lock_kept_by_bystander.py`).

## The cause
The fix of [L6](L6-two-holders-of-one-lock.md) took whoever had the file open for the holder of all its locks. The kernel keeps no record of a FUSE file's locks, and `/proc` does not tell one descriptor from another.

## The fix
The note of a lock now says who may hold it (`session/claims.rs`), and each owner's locks go by themselves.
- A plain `fcntl` lock goes when its own process has closed the file.
- A lock of a descriptor stays while anybody has the file open, except *bystanders* and their descendants. A bystander is a process, other than the locker and the opener, that opened the file before that descriptor existed,
  or while it was locked and without having it open already.

A bystander that is later sent the locked descriptor through a socket, or adopts an orphan that has it, is misjudged once the locker and the opener have gone.

## Openers between the `open` and the lock
A process that opened the file after the holder's `open` and before its lock still kept the lock (`known/bystander_before_the_lock.py`). So did one whose opening thread had ended, since the note named threads.

Each handle now remembers its opener's process. When a descriptor is locked, `kcmp` compares it with each descriptor that such a process has of the file (`fuse/descriptors.rs`), and one that has only others is a bystander.
That call waits for an `exec`, so it is made outside the node's lock and given a second. If it fails or is late, the process counts as a holder, which is the safe side.

## Tests
The two scripts. In `holders.py`, `a_bystander_keeps_no_lock_from_before_a_restart` has all three kinds of lock, two restarts and an ended thread, and `holders_that_are_hard_to_find_change_nothing_after_a_restart` has an heir that opened the file before the lock.

## Cost
Reasoned, not measured. Every `open` reads its caller's status in `/proc`. Opening a file on which this machine holds a descriptor's lock searches the opener's descriptors, and replaces the note. Taking such a lock searches those of the file's later openers.
The notes have a new layout, and last only until the next boot.

## Review
**A restarted node attached its mount, and then answered nothing for over 8 s,** which failed a drill on a busy host. Its notes had not been rewritten, and one was of a descriptor's lock whose holder had let go.
For such a lock every descriptor of every process was searched twice before the mount was served. Among six million descriptors, which any user can open, the mount was silent for over 30 s.
The start now waits half a second for that search. If it is late, all the old locks stay in the way on that machine until a search has ended. Test: `outside/start_during_a_long_search.py`.

**A plain `fcntl` lock waited for that search too,** though only its own process can hold it. Beside three million descriptors of another program, `jobs.py` found such a lock still in the way two minutes after a restart.
Those locks are now watched apart from the others, and the same script tests that. A lock of a descriptor still waits for the whole search.
A reviewer read that change for a way to two holders, and found none. The search was never made for a process's lock, so its verdict is the same as before and only comes sooner.

`known/bystander_before_the_lock.py` once failed on a host with some sixty runnable threads for each core. The cause was not traced. The comparison of descriptors has only a second, after which the bystander counts as a holder, and that would explain it.
