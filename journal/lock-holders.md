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

## What is left
- Two programs' unsaved writes to one file share their batches, and are dropped together (L26).
- An unlock still saves by user, which is more than is needed, but for a descendant that runs as a third user who is not root. Its writes are saved a second later.
- A descendant of the taker that is *sent* another program's descriptor, and stores through it, is missed. So is an orphan that keeps an `flock` only by a mapping that it has never touched.

## Tests
`jobs.rs` in the client's tests; the cases of W21, W24 and L30; `a_lost_lock_stops_its_holder_and_no_other_job_of_its_user`.
