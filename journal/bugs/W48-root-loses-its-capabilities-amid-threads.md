# W48: through io_uring, root is taken to lack its capabilities while its threads begin and end

**Found by** a reviewer who tried to break the fix for [S9](S9-an-ending-thread-hid-another.md). That fix caused it.

**How it showed.** A program of root called `fallocate` through io_uring on files of mode 6755, while four of its threads each began a short-lived thread every few milliseconds. The calls succeeded, but left the mode at 755
in 12 to 27 files of 60, in each of four runs. The calls that did so took about a second each. No file lost a bit with the programs from before the fix, without the short-lived threads, or on a tmpfs.

The same program also got `ESTALE` from 7 of 100 calls of `mkdir` in another user's directory, while another machine changed that directory's mode with pauses of 2 ms. That was one run.
It got none in 100 before the fix, none in 100 without the short-lived threads, and none in 60 with pauses of 20 ms.

**Cause** (read). If a thread begins or ends while they are listed, a worker has no certain capabilities, and its permitted ones count on the kernel's word. But `revocation_by` (`fuse/src/calls/privileges.rs`) asks `is_capable`,
which knew only the certain ones. By the code, that was already so in a process of over 256 threads, or one in which any thread had dropped `CAP_FSETID`.
The `ESTALE` comes when the directory's rights have changed before both of the kernel's tries.

**Fix.** `is_capable` again goes by the threads that were seen, as it did before the fix for S9. So, as then, it can miss a thread that has dropped a capability, though the listing is now tried again first.
The `ESTALE` is left open, since it is the price of not guessing, and the bug that S9's fix cured was worse.

**Test.** `security/ring_fallocate_beside_threads.py` fails without the fix. None shows the `ESTALE`.

**Review.** A reviewer who did not write the fix tried it on three real nodes, with optimised programs, and found no new bug. The modes were read on another node.
Root's `fallocate` through io_uring left set-id bits on 150 files of 150 while threads kept beginning and ending, and on 150 of 150 without them.
Once its thread had dropped `CAP_FSETID`, it cleared both bits in 30 files of 30 and 33 of 33. Those calls took about a second each. `security/ring_dropped_capability.py` passed its one run.
By reading, a thread that is missed can only keep those bits, in a process whose other threads still have the capability. Changes that a manager judges still get no doubtful capability.
