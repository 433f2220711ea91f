# H12: on a machine that is cut off, some waiting programs could not be killed

**How it showed.** With its cluster out of reach, a program outlived `kill -9` if it was in `exit`, behind another's `fsync`, in AIO or in `mmap`.

**AIO is cured.** Its requests were sent in the background, where no signal reaches them, and `exit` waited for them all. The mount no longer asks for `ASYNC_DIO`, so the submitter waits for each request itself and is let go like any caller.
`writes/killed_waiters.py` kills programs in three kinds of AIO call and two of io_uring, and behind an `fsync` or a page fault of another of their own threads. At `d214d2e` the three in AIO survive.
That change was made to keep a long write in order, so this has no cost of its own, and no format changes.

**The rest is open.** In each case the node could end the wait only by giving somebody a wrong answer or a needless error, and the promise is that a kill harms nothing.

- **In `exit`** (`writes/exit_cannot_be_killed.py`). `do_group_exit` in `kernel/exit.c` fixes the status, and marks the process as exiting, before its files are closed. From then on `prepare_signal` in `kernel/signal.c` throws every signal away,
  so none is pending, and no request is interrupted. The node could learn of the kill only by tracing all the machine's signals. It would still have no right answer, because `wait_task_zombie` reports the status that was fixed.
  If the node let the program go and dropped its writes, the parent would see status 0 for output that is lost ([L3](L3-exit-did-not-wait.md)). If it kept them, they would land later on the work of the job's next run
  ([L5](L5-killed-jobs-come-back.md)). A time limit has the same two outcomes. A program that closes its output before it exits can be killed in that `close`.
- **Behind another program's `fsync` or write** (`killed_waiters.py behind_fsync`). `fuse_fsync` and `fuse_dio_lock` in `fs/fuse/file.c` take the inode's lock before they send their request, by `inode_lock`, which no signal interrupts.
  The second program has sent nothing, so only an answer to the first can free it. Success would be a lie, and an error would fail the save of a live program for the sake of a dead one.
  The node cannot have the call begun again either: `fuse_dev_do_write` in `fs/fuse/dev.c` rejects the kernel's codes for a restart.
- **In `mmap`, behind another program's page fault** (`killed_waiters.py behind_load`). `fuse_file_mmap` drops the file's pages, and `invalidate_inode_pages2_range` in `mm/truncate.c` locks each without regard to signals.
  A page stays locked until its fill is answered. If the node fails the fill, `filemap_fault` in `mm/filemap.c` asks again at once, and then gives the live program `SIGBUS`.
