# L39: the next holder of a lock read an old page, and an update was lost

**Found by** a tester of the clients.

**How it showed.** With no fault, programs on two machines each added one to a count in a shared mapping, under an `flock`. The first had closed its descriptor after `mmap`, as most programs do.
The second had also stored to 4,000 other pages, so its pages were slow to drop. It got the lock, saw 0 and stored 1. Every call succeeded, and two increments made 1, in four tries of four.
So it was with the lock on the mapped file itself, with `munmap` before the unlock, and with a holder that exited or was killed.

**Cause.** The commits of such a file do not wait for other machines to drop their pages ([L12](L12-stores-left-behind.md)). They leave a debt, which a later `msync`, `close` or unlock was meant to wait for.
But the write-back is held until its stores are durable, and an unlock then looked only at files that still had unsaved writes. It found none, so the other machines had only the 200 ms for which a write-back waits for them.
After `munmap` the file was closed, and the debt was forgotten with it.

**Fix** (`protocol/client/src/writer/owed_drops.rs`).
1. Before a lock is given up or made shared, the node waits for the debts of all its files. Nothing says whose stores they were once the file has been unmapped.
2. A file counts as open for as long as it has a debt. One that nobody has waited for within a second is settled in the background, one question at a time, so that it neither stays nor holds up a much later unlock.

This makes no cycle of waits. The unlock waits for another machine's drop, as it always has if the descriptor was open. That drop waits for fills, and for write-backs until they are durable.
Neither waits for a lock to be free, and a program that waits for a lock has no page locked.

**Tests.** In `protocol/client/tests/client/owed_drops.rs`, `the_next_holder_has_no_old_page_however_slow_it_is_to_drop` fails without the fix. It covers an unlock, a downgrade, `munmap` and an exit.
The other two show that crossed waits end, and that a debt is settled in the background. On real mounts, the tester's script and the four other forms above each lost the update in four tries of four before the fix, and in none after it. Six programs on three machines also raised two counts under two locks for 30 s, amid other stores and `munmap`. They lost one increment of 167 before the fix, and none of 111 after it, and no unlock took over 2.4 s.

**Cost.** An unlock waits for other machines to drop their pages of any file whose stores its machine has just saved in this way, even for another program. It already did so while those stores were unsaved.
That takes one more commit for each such file, and lasts until a lease ends if a machine that maps the file has just died. In the tester's script, the unlock took 0.4 to 0.7 s in a development build, against 0.2 s before in a release build. No format changes.

**What is left.** `munmap` and `exit` themselves still wait only 200 ms for other machines' pages. That is part of W2, and does not affect programs that take a lock.

## Tries to break the fix
Another tester found nothing, on five to eight real nodes.
- One handover, with the count in the last of 4,000 slow pages, under `flock` and under `fcntl` locks of a process and of a descriptor. The holder unlocked, downgraded, unmapped, closed, unlinked, exited, was killed,
  called `exec`, mapped the file again, or had a child store. The next holder read an old page in 27 tries of 30 before the fix, and in none after it.
  Nor did it in nine tries in which the manager was killed or paused, or the holder's node was stopped, just after `munmap`.
- The next holder's link was so slow that its drop took up to 16 s, and in four tries the last holder's node was killed. None of twelve tries gave an old page.
- Six programs on three machines raised two counts with a mixture of such endings. Before the fix, 55 increments of 213 were lost. After it none of 285 was, and none of 372 while the manager was killed, paused and cut off.
  No unlock took over 4.6 s. After the fix for H23, none of 147 was lost either. With the holders' own machines paused and cut off, lost locks gave `EIO` and no confirmed increment was lost, but that run's layout did not show the bug before the fix either.

By reading only: while a debt's shard has no majority, every unlock on that machine waits for it, whatever file it is of.
