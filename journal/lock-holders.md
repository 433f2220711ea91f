# Who acts for a lost lock

## The problem
The mount took every program of a lock's user for its holder. After one short cut, an idle holder cost that user's other job its frame, and all of the user's saves gave `EIO` until the lock was closed (L26, W21).
A render farm has one user. The holder could also read what the next holder had changed (W24), and an unlock on a full cluster ended the user's other mappers with `SIGBUS` (L30).

## Options
| Option | Verdict |
|---|---|
| The user | As above. It is kept for what cannot be seen. |
| The session or the process group | A farm's daemon starts all its jobs in one. |
| The former mount's way: descent, and counting each process's descriptors of the locked file | It could not tell the lock's descriptor from a waiter's own. Three of its cases stayed open. |
| Look at a program whenever it writes beside a lock | Exact for programs that exit, but a gateway with thousands of locks would pay at every write. Not built. |
| **Descent, and asking each descriptor which handle it is, only while a lock is lost or in doubt** | Chosen (`fs/session/lineages.rs`, `mount/linux/lineage.rs`). |

An errand copies the descriptor with `pidfd_getfd`, and makes a `GETLK` through it. The node answers an errand's `GETLK` with the handle's number, so it keeps no state.
The copy is closed by another errand, since a `close` can wait for the inode's lock. All looks are made by errands, so a program with very many descriptors delays only those who wait for a look.

A change of names looks afresh, since a descriptor can be sent at any time. A read or a write goes by a look of up to half a second ago.

**Wrong guess.** At first an ancestor that could not be looked into made its descendants count as holders. Where the first process is closed to root, that is everybody.

## What the holder is shown
As in [W24](bugs/W24-reads-under-a-lost-lock.md), it is refused what has a later stamp than its lock. The kernel now caches attributes, so the gates of such inodes stay shut while any lock is lost (`vfs/sight.rs`).
A `stat` through a directory whose entries have changed fails too, since its `GETATTR` looks like that of the directory itself.

The former mount also refused *other* programs the pages of a changed file that the holder had open. All reads now go through pages, so that would fail every job that shares a texture with the holder.
They are given the pages, and the holder's mapping then shows them too. Its `read` still fails, and it can change nothing.

## An unlock on a full cluster
What finds no room must not land under the next holder. To keep the stores was weighed: another machine's write would refuse them, but a reader under the lock could see them arrive.
So they are dropped, and the mappings go on with the saved bytes. The pages must go first, with fills held back, or the next store to a page would bring the dropped ones with it.

**Wrong guess.** The first version did so only for a buffer with nothing but stores. The scripts' buffers also had the write that had filled the cluster, so their programs still died.

## Whose writes an unlock saves (N262)
It saved those of the lock's user and of root. A child that ran as a third user was missed, and the next holder could read the old bytes for a second.

| Option | Verdict |
|---|---|
| Look at the lineage of other users' writers | An `flock` mostly goes with a `close` or an exit. By then no ancestor has the descriptor, and the child may have another parent. Not built. |
| **Save all that the machine has** | Chosen. It is what root's unlocks did already, so it brings no new kind of wait. |

Lineage now decides only whose *failure* fails the unlock, so a full cluster does not cost another user's job its stores.
The cost is reasoned: an unlock also waits for other users' unsaved writes, which are at most a second old, and sweeps their writable mappings.

## What Linux hides (N212)
**Pages.** `filemap_map_pages` and `filemap_splice_read` use any page that is up to date, with no request. Two programs that opened a file before the loss have one inode, and so one copy. When the stranger asks for a changed page, there are four answers.

| Answer | Cost |
|---|---|
| Refuse it | Every job that shares a texture with the holder fails. That is the bug L26, which was fixed. |
| Keep it waiting | The page stays locked, so each save to the file waits, on every machine, for as long as the holder lives. |
| Kill the holders | An artist loses all that is in memory, for a page that the program may never touch. |
| **Give it** | The holder may see the latest saved bytes. It can change nothing, and its unlock fails. |

A second inode for those who open the file later would split the machine's shared mappings of one file in two.
One form could be cured: the holder could *open* a changed file after the loss, and map what a stranger had read. That `open` now fails, as each read through it did. One for writing only still works, so that `flock -u 9 2>>log` runs.

**Heirs.** `mmap` and `fork` send no request, and a write-back names no process. The only record of who has a mapping is `/proc/PID/maps`.
- A child that was sent a stranger's descriptor can map it, store, and unmap it while the node is away. Nothing is then left to read. To count every store on the machine as the holder's would drop other jobs' work.
- An orphan's untouched mapping can be found there, by reading the maps of the program that calls, and of its ancestors. That takes `mmap_lock`, which `munmap` holds in `fuse_vma_close` while it waits for the very write-back that is being judged.
  A time limit would have to count that stranger as a holder, and drop its stores. The reader can also make the last `mmput`, so that an exit does not wait for its stores (L41). Beside every lost lock, both would lose innocent programs' data more often than such an orphan exists. So that is done [only where it may exist](#the-orphan-that-keeps-a-lock-by-a-mapping-n330).
- That no process has the descriptor proves no mapping: it is also so while a holder exits, which is what most do next.

## What is left
- Two programs' unsaved writes to one file share their batches, and are dropped together (L26).
- The limit N212, which is argued below.

## Tests
`jobs.rs` and `holders.rs` in the client's tests; the cases of N212; the cases of W21, W24 and L30; `a_lost_lock_stops_its_holder_and_no_other_job_of_its_user`.

## The locked file itself still opens
Refusing a holder's `open` of a changed file broke two scenarios, in which programs open the locked file again to ask for its lock. That refusal hid nothing, since the lock's descriptor can be mapped anyway. It now applies only to other files.
At first that spared any file on which *somebody* had lost a lock, so the holder of one lock could map another job's locked file (N451). Now only a holder of that very lock is spared.

## The orphan that keeps a lock by a mapping (N330)
It is no limit: a lock that no process has a descriptor of can be told from a holder's exit. `5e4670be` did that, by two searches of all processes 100 ms apart, and then counted every program of that user as a holder.
That cured the orphan in 20 runs of 20. But it failed the user's unrelated jobs, which the promises forbid: in `holders_that_are_hard_to_find_change_nothing_after_a_restart`, a stranger's `flock` and `mkdir` gave `EIO`. So it was taken out.

| Option | Verdict |
|---|---|
| Count that user's orphans, once the taker has ended | Nearly every process descends from one that looks like an orphan: a service, or a session's leader. A daemon that forks with a locked pidfile would fail all of its user's later logins. Not built. |
| **Read the caller's mappings, and its ancestors'** | Chosen. It convicts nobody who has not mapped the locked file. |

The hazards of that look are kept to where such an orphan can be: the lock is lost or in doubt, its handle can be mapped, the caller has its user, and neither its taker nor its opener has the descriptor any more.
A look that takes over two seconds may be waiting for its own verdict, so its program then counts as a holder, like any that cannot be seen.
`/proc` does not say through which handle a file is mapped. So under those conditions, another job of that user that has mapped the locked file by itself counts too.
