# The mount: what the kernel may keep, and how it is taken back

Figures are from Linux 7.3 on a shared 32-core VM. What is not marked as measured is reasoned.

## Speaking FUSE ourselves
I expected `fuser` to fall short on interrupts, `flock`, vectored replies and name expiry. Version 0.23 has
all four. Two things it cannot do decided the matter:

- **A reply with a deadline.** The kernel counts a timeout from the reply's arrival. A node that is stopped
  between working out a timeout and writing it hands over stale attributes when it is continued, however long
  ago its lease ended. The cure needs the reply's bytes while they are being written (below). `fuser` keeps
  them to itself, and a reply that fails cannot be sent again.
- **Keeping a write's buffer.** `fuser` lends a write's bytes, so each saved byte would be copied once more.
  We give the buffer that the kernel filled to the log.

The price is `wire/`, about 600 lines. `fuser` stays in the lab, as the independent yardstick for cached reads.

## The late reply
| Option | Why not |
| --- | --- |
| Timeouts of zero | Safe, but a `stat` six directories deep took 13 requests and 1,040 µs, against 1.4 µs (measured on a bare daemon). |
| Look at the clock after the write, and invalidate | The woken caller can ask again before the invalidation. |
| Have the guard invalidate first | A frozen or suspended machine stops the guard too, and an inode that the reply is about to create cannot be invalidated. |
| **A timer signal that spoils the reply** | Chosen. Two more system calls for a reply that carries a timeout. |

The handler zeroes the header's length, so the kernel refuses the write and keeps the request; we send it again
without timeouts. My first idea was to zero the length of the header's `iovec`. Then a page fill's own bytes
would have been read as a header, and any user could have forged a reply.

## Names: a gate, not the epoch
Expiring a name waits for its directory's lock, and the call that holds the lock may be waiting for the recall.
The plan was `NOTIFY_INC_EPOCH`, which never blocks. But it does not expire names, it unhashes them. Measured
with `examples/bare`, one process in a directory of the mount and another walking to it, for 3 s:

| | `getcwd` calls | failed with ENOENT | `/proc/self/fd/N` of an open file |
| --- | --- | --- | --- |
| no bumps | 4,529,115 | 0 | its path |
| a bump every 100 ms | 4,593,847 | 4,151 | its path + " (deleted)" |

So a colleague's save could fail a render's `getcwd`, or hide a program's own path from it. (By the kernel's
source it also detaches whatever is mounted below.) Waiting out the timeout instead is safe, but would add it to
every `unlink` that follows an `ls`.

The way out is that, under `default_permissions`, a walk checks a directory's attributes before it uses any name
in it, and attributes can be expired without a lock. A recall expires the directory's attributes and is answered
at once. The next walk asks for them, and waits until the revoked names are expired. Only local walkers of that
one directory can be held up, and for at most 150 ms, when the asker itself has the directory locked. To make
that rare, a directory that changed in the last second gets no name timeouts at all.

Three races shaped the rest of `grants.rs`:
- A lookup's reply creates its inode only when the caller wakes. Until then an invalidation finds nothing, so it is repeated.
- Refreshing a name takes no lock, so an expiry can overtake it. We wait until that thread has been heard from again, or 20 ms.
- `rename` carries the old name's timeout to the new name, on which we may hold no token.

What is assumed: a caller that the kernel has woken gets a core within about 70 ms (20 ms in the second race).
If it does not, a name or size can be stale on that machine for up to 50 ms.

## The guard sends every notice that can block
The design gave the guard one job: dropping mapped pages for a stopped or dead node. It got a second. A thread
that is blocked in a notice cannot be killed, so a node that crashed at that moment would never exit, and would
hold its port and its data directory against its own restart. With the notices in the guard, the node always
exits; its own descriptor closes, which fails the requests that the guard was waiting behind.

The design also said to fail outstanding page fills before the lease lapses. That is SIGBUS for a render whose
machine was cut off for two seconds. Fills wait instead, and the guard drops the pages around them (`lapse.rs`).

The guard starts at the first need, so a node that only stores and manages has none.

**What failed: following growth.** `sendfile` and `copy_file_range` stop at the kernel's old size. I tried raising it
with an empty `NOTIFY_STORE` at the new end (commit c610162); the kernel ignores a store of no bytes. Storing a real
last byte can block, and can put an old byte into a fresh page, so the gap is documented instead.

## Signals
Answering every `INTERRUPT` with EINTR would fail a `mkdir` because a child exited during a failover, and the
retry would meet EEXIST. But the kernel reports only a caller's first signal, so ignoring it would make the
caller unkillable. `patience.rs` ends lock waits at once, other repeatable calls after 10 s, and looks in
`/proc` for callers that are being killed.

## Two races that belong to the kernel
Both come from the kernel looking a name up and acting on it under a lock that other machines do not share.

- **Two winners of one `rename`.** The history checker found it. If another node makes the same move between the
  kernel's two lookups, both names lead to one inode, and the kernel returns success without asking. Five nodes claiming
  200 jobs this way gave 35 of them more than one winner. My first cure (3a37dc9) failed the second lookup with `ESTALE`, to
  make the kernel start again. It passed my scenario, and the checker showed it wrong twice over: `link` and `mkdir` hand that
  error to the program, and for a name that the kernel already has, it only causes one more lookup. Now a thread that
  `/proc` shows to be in `rename` gets the inode under a new number (`moves.rs`). That needs no error and no retry, and
  works whichever of the two names it is.
- **`O_CREAT` losing to another node.** I first answered `ESTALE`, thinking a second loss too rare to matter. With five
  nodes creating and removing one lock file, four of them failed within 300 rounds. `calls/create.rs` now opens the winner's
  file where the caller's right to it is plain. `ESTALE` is left for the rest: another user's file under an ACL, a
  supplementary group or a sticky directory.

## The tests can fail
Three bugs were planted in one build, and each failed the scenarios that are meant for it: a gate that never waits
(both stale-name scenarios), a guard that ignores a lapse (both stopped-node mapping scenarios), and a late reply that keeps its
timeouts. Stopping a node at a random moment is unlikely to catch the last, so its scenario stops the node
again and again until a thread is seen in the middle of a reply.
