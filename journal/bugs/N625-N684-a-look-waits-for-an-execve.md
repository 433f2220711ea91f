# N625 and N684: a look at a program waits for its `execve`

Found at `40c8c4e3`: N625 by an independent test of a studio's programs, and N684 by one of the mount. Both need a kernel such as Debian's 6.1.0-47 or 6.12.100. The newest of both series hide them.

## How they showed
- **N625.** A launcher with a lock logged a line, and called `execve` during a pause. That never returned, and its machine released no lock from then on.
- **N684.** Some program had lost a lock. An unrelated one stored to a mapping and called `execve`, which never returned, and outlived `SIGKILL`.

## Cause
Those kernels close descriptors while they hold `exec_update_lock`. The close waits for a commit or a write-back. While any lock is lost or in doubt, that waits for a look at its program, and the look read `stat` in `/proc`, which waits for the same lock.

## Fix
- **A lineage is read from `status`,** which takes no such lock. That alone ends both as they were found.
- **A copy of a descriptor takes it too.** So a look whose errand has been asleep on a lock for 0.3 s is given up (`mount/linux/looks.rs`), and a second takes no copies. It knows which files the program has open, and counts it as having all their handles.
- **A look that fails is no answer.** If the second is stuck too, or memory or descriptors are short, the program counts for every lock of every user, and is looked at again half a second later. Its change then waits or gives `EIO`.
  Likewise a writer whose signals cannot be read gets `EIO`, and root gets no capability that could not be read.
- **`syscall` is read under the node's lock only for a thread that is asleep on a request** other than `FLUSH`. No `execve` of its process can then have got so far. For any other thread it is such an errand. The reports had reasoned that the looks at a first piece's thread and at a hole's caller could freeze the whole node. That was not shown.

Both reports proposed a plain time limit, after which the program counts as unseen. N684's stranger would then count as a holder if it had the same user, and lose its stores to an error that `execve` ignores. On a crowded host any limit would also fail healthy programs.

## Cost
An `execve` that has the file open twice waits 0.3 s, while a lock is lost or in doubt. Each request enters its thread in a table. A look at a thread that has left its request costs an errand. No format changes.

At first a look's wait in line counted against its time, which was [N853](N851-N853-bystanders-pay-for-looks.md).

## What is left
`status` is still read under the node's lock, in one place for a thread that may be exiting: the last closer of a descriptor. If that thread's last use of its memory ended within the read, the node would have to write its mappings back. That is only reasoned.
An errand that cannot open its file still passes for some answers, though no longer for the end of a write.

## Tests
The scenarios of `execs.py`, which `make test-long` runs on 6.1.0-47. The two scripts that had shown them failed there before, and pass now. The client's `jobs.rs` has the failed look.
