# S9: a thread that ended hid another that had dropped its capabilities

**Found by** `make test`, in which `security/ring_dropped_capability.py` failed once.

**How it showed.** A thread dropped its capabilities, and then renamed through io_uring into a directory that another machine closed while the call waited. The rename replaced a file that had been saved since, as in [S1](S1-permissions-checked-too-early.md).

**Cause.** A worker of io_uring is trusted with a capability only if all threads of its process still have it. Linux resumes a listing of `/proc/PID/task` by position, so a thread that ends during the listing can hide a later one.
In that case, the thread that holds the rename up ends at just that moment. The test below shows this cause. That it caused that one failure is inferred.

**Fix.** A worker's capabilities are certain only if the number of threads is the same before, in and after the listing, and all of them can still be read. Otherwise they count only on the kernel's word (`fuse/src/credentials.rs`).
Every other listing of a program's threads is tried again if their number has changed, up to three times (`siblings` in `fuse/src/caller.rs`). By the code, those can still miss a thread in a program whose threads keep ending.

**Test.** `a_thread_that_has_dropped_its_capabilities_is_not_missed_while_earlier_ones_end` failed five times of five without the fix.

**Cost** (reasoned). Two more calls of `stat` for each listing. A privileged change through io_uring can be sent back for the kernel to check again, if a thread begins or ends just then.
