# Databases beside a lost lock

## The problem
On the new mount, `databases_keep_their_commits` failed in four runs of four. After a pause LMDB committed no more.
One writer slept on the mutex in `lock.mdb` for ever, and kept its lock, so every other program got `ENOLCK`. No other machine had touched that database.

A lost lock stops all programs of its user, and this user had lost one of SQLite's. That killed the mutex's holder with `SIGBUS`.
Linux hands a dead holder's mutex on by storing to it. If that page cannot be filled, it wakes nobody. There were two ways to that, and curing the first only showed the second.

1. The stores to `lock.mdb` were dropped, with the user's other writes.
2. A user who had lost *any* lock could not fill a changed page while he had a database open. That rule is only for one who has lost the database's own lock, and it now asks about that.

## Options for the stores
| Option | Verdict |
|---|---|
| Wake the waiters by an errand's `futex`. | That needs the page, which would then show old bytes to programs that are still running. |
| Signal them. | Programs are left alone. |
| Take the sleeper's lock away, so that others can begin anew. | A holder that is amid its transaction would write beside them. |
| Keep the stores, since no other machine can use that memory while its own lock holds. | Not safe by itself. Without `fsync`, the memory can speak of a checkpoint or a commit whose writes were dropped. |
| **Keep them, but grant no further lock on that file if the loss has cost any writes.** | Chosen (`fs/locks/shared_memory.rs`). SQLite locks for each transaction, so it gets an error. LMDB's programs go on unless their own writes were lost, and newcomers are refused until those have left. |

An unlock of another file no longer collects or saves those stores either.

## A snapshot that another program refills (L25)
A reader that has lost its database may not fill pages that have changed. But pages are shared, so a copy on its machine showed it the new rows. A fill now fails if it would for any handle of the file.
The copy gets `EIO` until that reader has gone. A new vnode for later opens would spare it, but not a program that had the file open already.

## What is left
- **L37.** A waiter still sleeps for ever if the memory's own stores are lost: on a full cluster, in a crash with such stores unsaved, or when another machine has taken the database.
- **L10.** Databases are still known by their locks. Asking for `O_RDWR` as well would spare ordinary files, but SQLite's read-only users trust the same memory.
