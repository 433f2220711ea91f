# S9: a thread that ended hid another that had dropped its capabilities

**Found by** `make test`, in which `security/ring_dropped_capability.py` failed once.

**How it showed.** A thread dropped its capabilities, and then renamed through io_uring into a directory that another machine closed while the call waited. The rename replaced a file that had been saved since, as in [S1](S1-permissions-checked-too-early.md).

**Cause.** A worker of io_uring is trusted with a capability only if all threads of its process still have it. Linux resumes a listing of `/proc/PID/task` by position, so a thread that ends during the listing can hide a later one.
In that case, the thread that holds the rename up ends at just that moment. The test below shows this cause. That it caused that one failure is inferred.

**Fix.** A worker's capabilities are certain only if the number of threads is the same before, in and after the listing, and all of them can still be read. Otherwise they count only on the kernel's word (`fuse/src/credentials.rs`).
Every other listing of a program's threads is tried again if their number has changed, up to three times (`siblings` in `fuse/src/caller.rs`). By the code, those can still miss a thread in a program whose threads keep ending.

**Test.** `a_thread_that_has_dropped_its_capabilities_is_not_missed_while_earlier_ones_end` failed five times of five without the fix.

**Cost** (reasoned). Two more calls of `stat` for each listing. A privileged change through io_uring can be sent back for the kernel to check again, if a thread begins or ends just then.

## Review
A reviewer who did not write the fix tried it on three real nodes, with debug programs.
- The case's waiting rename was refused in 20 tries of 20 while 60 earlier threads ended around its release, and in 20 of 20 while threads kept beginning and ending.
  The optimised programs from before the fix passed the same 40 tries, so these do not show that the fix works. By reading, the listing is now whole whenever it is trusted.
- **Found:** a dropped capability still counts if the program renames its worker ([S10](S10-a-renamed-worker-keeps-its-capabilities.md)). That is older than the fix.
- Root made thirteen kinds of change through io_uring, 160 times each, while threads kept beginning and ending. They included `mkdir`, `link`, `rename`, `unlink`, `O_TRUNC`, `O_CREAT`, attributes and ACLs, in other users' closed, sticky and setgid directories. None gave `EACCES` or `EPERM`.
- **Found:** the fix makes that program's `fallocate` clear setuid and setgid bits, and lets its `mkdir` give `ESTALE` in a directory whose mode another machine keeps changing ([W48](W48-root-loses-its-capabilities-amid-threads.md)).
- Not tried: `SQPOLL`, registered personalities, and a thread that raises a capability again while its call waits.
