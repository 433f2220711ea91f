# S10: a worker of io_uring that is renamed keeps the capabilities that its thread has dropped

**Found by** a reviewer who tried to break the fix for [S9](S9-an-ending-thread-hid-another.md). It is older than that fix, and is open.

**How it showed.** A thread of root used io_uring once, gave up all its capabilities for good, and wrote a new name to its worker's `/proc/self/task/N/comm`. It then did as in `security/ring_dropped_capability.py`:
its rename waited while another machine closed the directory and saved a file there, and the rename then replaced that file. That happened in four runs of four with the fix for S9, and in the one run without it.
Without the new name, the rename was refused in three runs of three.

**Cause.** `Credentials::of` (`fuse/src/credentials.rs`) takes a thread for a worker only if its name begins with `iou-`. Any other thread is trusted with the capabilities that it shows, and a worker shows those that it was made with.

**Attempts.** None was made. The same function already knows a renamed worker by its blocked signals (`may_be_ring_worker`), but does not use that for capabilities. Any thread can block all its signals by the bare system call, and would then be judged as a worker is.

**Test.** `security/ring_renamed_worker.py`.
