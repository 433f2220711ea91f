# The mount: what the kernel may keep, and how it is taken back

The timeouts on names and attributes that this entry describes have since been [removed](bugs/S2-kernel-timeouts.md), with the gate and the watchdog.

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

`rename` carries the old name's timeout to the new name, on which we may hold no token, so it closes the gate too.

## A caller that gets no core
A reply only wakes its caller. The caller puts it into the kernel's caches, and starts its timeout, when it next runs.
The first version assumed that this took at most 70 ms. `starved.py` keeps the caller off its core for 600 ms with a
real-time rival, and got a stale answer in each of its four ways: a size through a descriptor, a size through a new
inode, a name that was new, and a name that was gone.

| Option | |
| --- | --- |
| Longer margins | Makes it rarer. A batch job at idle priority can wait for seconds. |
| Timeouts of zero | Exact, and removes the gate. It costs too much: see the table in small-files.md. |
| **Count from a sign that the caller has moved on** | Chosen (`delivery.rs`). |

The usual sign is the thread's next request, which is free. Failing that, `/proc` shows it asleep, gone, or 10 ms of processor
time further on. Until then the grant is live. An inode that exists can be expired at once, which voids replies on their way.
One that the reply is about to create cannot, so that recall waits for the caller. A name waits at the gate, which holds up
only this machine's walks of that directory. A node that is cut off takes back what is live just before its lease lapses
(no scenario forces that case).

Two assumptions are left. A thread that has been blocked in the kernel for 200 ms is taken to be in its next call: it may be
waiting for a directory whose holder waits at the gate, and `/proc` does not tell the two apart. And a node that is *stopped*
takes nothing back, so its last reply is safe only if the caller runs within the 700 ms or more that were left of the lease.
The guard could be told of every grant to close that, at the price of a guard on every node that is used at all.

**ACLs have no timeout.** The kernel forgets one when it refreshes the attributes, but not when a lookup under a new name
does so. A user whose right had been taken away could then read through a hard link. So a recall now tells the kernel even if
the attributes have run out, and an ACL that no token covers is expired before it is answered.

## Following growth
`sendfile`, `copy_file_range` and mappings stop at the size that the kernel saw last, and send no request. At first that
was a documented gap. It breaks the promise that nobody sees stale data, so it is closed, in three parts.

**Knowing whom to tell.** An open costs no call, so the manager does not know who has a file open. But the opener holds the
inode's token, and has to give it back before any change. Its answer now says whether it is still reading, and it then
holds a token on the size, which is recalled just after each change, as pages are. A file that is open only for writing holds
none, so a log with many appenders pays nothing. A new manager learns of open files from its roll call.

**Raising the kernel's size.** Only `NOTIFY_STORE` does that.
- An empty store at the new end (commit c610162): the kernel ignores it.
- Storing the real last byte can put an old byte into a fresh page. Not built.
- Storing one byte from a null pointer. The kernel raises the size, fails to fetch the byte, and stores nothing. Chosen. It
  leans on the order of two steps in the kernel, so the scenarios in `data.py` would be the first to fail if that changed.

**Not showing a size too early.** I expected that to be all. A scenario that follows a growing file then read zeroes that
had never been written, and the history checker got `SIGBUS` inside the size that `fstat` had just returned. Both were there
before. A `stat` can learn a new size before its recall arrives. The kernel then takes the padding of a cached last page for
contents; or, if a notice overtakes the reply, it gives the size to the caller without keeping it. Now the pages are dropped and
the size raised before any reply shows it (`growth.rs`).

What cannot be closed from outside the kernel: `sendfile` finds a page and reads the size a few instructions later, with no
lock. A thread that is preempted just there, for as long as a whole recall takes, can still see padding. I have not seen it.

## The guard sends every notice that can block
The design gave the guard one job: dropping mapped pages for a stopped or dead node. It got a second. A thread
that is blocked in a notice cannot be killed, so a node that crashed at that moment would never exit, and would
hold its port and its data directory against its own restart. With the notices in the guard, the node always
exits; its own descriptor closes, which fails the requests that the guard was waiting behind.

The design also said to fail outstanding page fills before the lease lapses. That is SIGBUS for a render whose
machine was cut off for two seconds. Fills wait instead, and the guard drops the pages around them (`lapse.rs`).

The guard starts at the first need, so a node that only stores and manages has none.

A drill then caught `sendfile` on a dead mount still reporting the old end of a file that had grown elsewhere: at that end the kernel asks nobody. We could have
listed it as a gap. Instead, once the node has gone, the guard raises the size of every file that was open for reading, so the kernel asks, and fails. It finds them
in a piece of memory that the node writes at each open (`guard/register.rs`). The price is a guard on every node that reads.

Nothing can drop pages for a node whose guard is frozen or killed with it: a third process would only move the question, and
aborting the connection drops nothing. So the guard is made hard to lose. It runs at raised priority and is exempt from the
out-of-memory killer. The service's `KillMode=mixed` was meant to spare it, but by systemd's manual it kills the guard
as soon as a crashed node has gone; it is now `control-group`.

## A second look at what can still be stale
We then thought that none of the rows in [semantics.md](../docs/semantics.md) could be closed without opening a worse one. All of this is reasoned,
and the first row was wrong: see [sizes-and-pages.md](sizes-and-pages.md).

| Gap | Idea | Why not |
| --- | --- | --- |
| A cut-off node's `sendfile` stops at the old size | At the lapse, raise the size, so that the kernel has to ask | Only a short read lowers it again, and the kernel ignores that if the inode was invalidated meanwhile. Missing bytes would become wrong ones |
| Node and guard both killed | The restarted node drops the pages | They belong to the old connection, whose descriptor died with them |
| The machine sleeps | Drop everything from a hook before it does | Programs run on until they are frozen, and fault the pages back in; making them wait would keep the machine from sleeping |
| A stopped node's last reply | Tell the guard of every grant | A second process on the path of every lookup, for 50 ms after two faults at once |

## Synchronous writes
Under direct I/O the kernel follows an `O_SYNC` write with no `fsync`: it only sets a flag in the request. We ignored the
flag, so such a write sat in the buffer for up to a second, and would have been lost with its node. None of pjdfstest, fsx, fio
or SQLite noticed, because none looks from a second machine before closing. Reading the request's fields found it.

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
  - Two winners were seen once more, and blamed on the manager (957ab48) without proof. The scenario that moves a file between two directories,
    while each node is stopped for 20 ms in turn, gives the proof: it failed 10 runs of 20 just before that commit, and none of 40 with it.
  - Reading `moves.rs` again found two more ways, neither seen. A second lookup that waited a minute, or while 8,192 other names were
    looked up, no longer knew of the first. And before Linux 6.1 another thread's `stat` could leave the new name cached, so that no second lookup
    came. (Forcing that on 7.3 gave no wrong answer: newer kernels always ask about a rename's target.) Both are closed.
- **`O_CREAT` losing to another node.** I first answered `ESTALE`, thinking a second loss too rare to matter. With five
  nodes creating and removing one lock file, four of them failed within 300 rounds. `calls/create.rs` now opens the winner's
  file where the caller's right to it is plain. `ESTALE` is left for the rest: another user's file under an ACL, a
  supplementary group or a sticky directory.

## The tests can fail
Three bugs were planted in one build, and each failed the scenarios that are meant for it: a gate that never waits
(both stale-name scenarios), a guard that ignores a lapse (both stopped-node mapping scenarios), and a late reply that keeps its
timeouts. Stopping a node at a random moment is unlikely to catch the last, so its scenario stops the node
again and again until a thread is seen in the middle of a reply.
