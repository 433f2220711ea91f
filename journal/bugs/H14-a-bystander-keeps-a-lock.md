# H14: a bystander kept a lock from before a restart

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

## What stays open
A process that opened the file between the holder's `open` and its lock still keeps a descriptor's lock. Telling it from an heir would need a search of its descriptors at every `open` of a file that is open already.
So does one whose opening thread has ended, and every process if the holder's had. The choice is then between a wait and two holders. `known/bystander_before_the_lock.py` shows it.

## Tests
The script, and `a_bystander_keeps_no_lock_from_before_a_restart` in `holders.py`, for all three kinds of lock and through two restarts.

## Cost
Reasoned, not measured. Opening a file on which this machine holds a descriptor's lock searches the opener's descriptors in `/proc`, and replaces the note. The notes have a new layout, and last only until the next boot.
