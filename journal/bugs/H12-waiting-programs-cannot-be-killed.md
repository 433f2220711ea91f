# H12: on a machine that is cut off, some waiting programs could not be killed

**Found by** the first audit of the code, in its part on writes and locks. The guides had already admitted the wait in `mmap`.

**How it showed.** With its cluster out of reach, a program outlived `kill -9` if it was in `exit`, behind another's `fsync`, in AIO or in `mmap`.

**AIO is cured.** Its requests were sent in the background, where no signal reaches them, and `exit` waited for them all. The mount no longer asks for `ASYNC_DIO`, so the submitter waits for each request itself and is let go like any caller.
`writes/killed_waiters.py` kills programs in three kinds of AIO call and two of io_uring, and behind an `fsync` or a page fault of another of their own threads. At `d214d2e` the three in AIO survive.
That change was made to keep a long write in order, so this has no cost of its own, and no format changes.

**Behind a live program.** `fuse_fsync` and `fuse_dio_lock` in `fs/fuse/file.c` take the inode's lock before they send their request, and `fuse_file_mmap` locks each page in order to drop it. No signal interrupts those waits.
The killed program has sent nothing, so only an answer to the live one can free it. No error number makes the kernel ask again, and an error would fail a live program's save, or give it `SIGBUS`.

So a request that has waited for a second looks for killed threads that stay blocked. If there is one, the guard catches the request's caller, the request is failed, and the guard has the call or the load made again
(`fuse/calls/make_way.rs`, `fuse/guard/repetition.rs`). That covers `fsync`, a `write` that has not reached the buffer, page faults, and reads ahead. The first `fsync` runs on, and the second takes over its result, since a loss is told only once.
`killed_waiters.py` with `behind_fsync`, `behind_write` or `behind_load` fails without this. It also checks that the live program sees no error, and that its append lands once.

**Cost** (reasoned). While any such request has waited for over a second, the node reads the status of each process once a second. Nothing shows whose lock a thread waits for. So a killed thread that is stuck
on another file system makes this node's slow requests begin again, for a minute at most.

**Left open.**

- **In `exit`** (`writes/exit_cannot_be_killed.py`). `do_group_exit` in `kernel/exit.c` fixes the status, and marks the process as exiting, before its files are closed. From then on `prepare_signal` in `kernel/signal.c` throws every signal away,
  so none is pending, and no request is interrupted. The node could learn of the kill only by tracing all the machine's signals. It would still have no right answer, because `wait_task_zombie` reports the status that was fixed.
  If the node let the program go and dropped its writes, the parent would see status 0 for output that is lost ([L3](L3-exit-did-not-wait.md)). If it kept them, they would land later on the work of the job's next run
  ([L5](L5-killed-jobs-come-back.md)). A time limit has the same two outcomes. A program that closes its output before it exits can be killed in that `close`.
- **Behind a call that cannot be made twice** (`killed_waiters.py behind_synchronous_write`). A write with `O_DSYNC`, a truncation or another change may have been committed already, and only the cluster can say.
  The node could keep its outcome for the repeated call, as it does for `fsync`, but it would have to know that call from a new one. That has not been tried. A `writev`, a write of over 1 MiB or behind a full buffer,
  and a fill for a system call are not repeated either. Nor are the calls of io_uring, of a 32-bit or debugged program, or on a processor other than x86-64.

## Review
**Found: a loss was told to nobody.** An `fsync` that had made way ran on after its own program had been killed too. It then took the report of that program's dropped write, and the file's next `fsync` succeeded.
It now ends with its program. `writes/fsync_killed_after_making_way.py` fails without that.

Read in copies of Linux's source: `prepare_signal` drops every signal once `SIGNAL_GROUP_EXIT` is set, unless a core is being dumped. `wait_task_zombie` reports `group_exit_code`, and `fuse_dio_lock` waits in `inode_lock`.
The race with the guard's hold was read, and not run: only one of the two can trace a thread, and a request is failed only if its thread has been caught.

## Programs that the guard is holding: fixed
**How it showed.** With their working directory in the mount, the programs of `behind_fsync`, `behind_write` and `behind_load` could not be killed. That is where most jobs work.

**Cause.** On a node that is cut off, such a program is traced for its `getcwd` ([W13](W13-old-paths.md)). A thread can have only one tracer, so the guard could not catch it to repeat its call, and the request never made way.

**Fix.** The tracer that has the thread takes the failure away itself (`Holds::catch`). That serves every other repetition too, as of an append after a lapse ([W3](W3-the-guards-work-outlasts-the-lease.md)) or of a failed load ([W10](W10-failed-fills.md)), though no test shows those.

**Tests.** `killed_waiters.py held`, with those three. It has no cost, and no format changes.

## Behind a change to a directory: open
The seventh [check of the promises](../promise-checks.md) killed ten programs on a node that was cut off, and one of them stayed in `open`, with no request of its own at the node.
`outside/killed_behind_a_mkdir.py` shows the same. Linux holds a directory's lock while a change to its names waits for the cluster, and an `open` with `O_CREAT` waits for that lock without heeding signals.
A program that waits in another directory is killed at once. The change is one more call that cannot be made twice, and no cure has been tried.
The case is marked `race`, since both calls must come to the lock before the lease ends. It showed the bug in six of eight runs on busy cores, and was not set up in the others.

## What is left
The wait in `exit` is forced, as shown above. Nothing has been tried for a call that cannot be made twice.
