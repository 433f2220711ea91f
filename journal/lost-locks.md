# Lost locks, upgrades and deadlocks

## A lost lock belonged to a descriptor
When a lease ended, every descriptor that was open on a locked file was marked as failed. But an `fcntl` lock belongs to the process, and an `flock` is
often held by a parent for a child (`flock file command`). A descriptor that was opened after the loss had no mark, and overwrote the next holder's saved data.

| Option | Why not, or why |
|---|---|
| Fail the writes of the process that held the lock. The kernel names it in each request. | It misses child processes, and the kernel's writes of mapped pages, which name nobody. |
| Fail all writes to the file on this node until the owner unlocks or closes. | One idle program would stop others that take the lock properly. |
| **The same, but exempt a descriptor that has taken a lock afresh.** | Chosen. Nothing that may rely on the lost lock gets through, and a program that locks is not held up. |

The price is that an unrelated program on that machine gets `EIO` if it writes the file without locking, until the owner lets go. That is an error where
the alternative is a silent overwrite. Reads are judged by process, since failing everybody's reads would protect nothing more. They matter because
SQLite shares one process's lock among all its connections, each with a descriptor of its own.

Since [L10](bugs/L10-lost-locks-guard-nothing-else.md), a lost lock also stops its holder's changes to other files, and keeps out its machine's other programs.

## Two upgrades waited for ever
Linux releases a shared `flock` before it waits for the exclusive one, and we did not. Now a refused upgrade releases it, with `LOCK_NB` too, as on a local disk.

With `fcntl` the shared lock stays, and Linux answers the second waiter with `EDEADLK`. A manager sees all the waits on its shard, so it can find the cycle.
The first idea was to refuse the wait that closes a cycle, at once. That is wrong here: a manager is not told when a signal ends a wait, so for two seconds
it could report a deadlock with a program that has stopped waiting. Telling it would be a message that can be lost or overtaken. Instead a cycle counts only
if all its other waits began during this one, which needs no new message and no timer. The error comes after two to four seconds.
Cycles that span shards are not found; POSIX does not require it.

## Unlocking had no limit
A file has at most 4,096 locks, but unlocking the middle of one made two without a check, so one program could grow the record without bound. It now gets `ENOLCK`.
