# L3: a program with threads exited with 0 before its output was saved

**Found by** the first audit of the code, in its part on writes and locks.

**How it showed.** After `render > frame` had ended with status 0, another node read an empty frame. It took a second thread, and a save of over 250 ms.

**Cause.** In a normal `exit`, Linux ends the other threads as if by `SIGKILL`, and the last of them closes the files. The node took that thread for killed, and let it go without waiting.
The same happened to a thread that was inside `close` when another called `exit`.

**Fix.** A `FLUSH` is given up only if a signal is ending the whole process (`is_dying_of_signal` in `fuse/caller.rs`): its exit code says so, or the fatal signal is still pending. Where the node cannot see, it waits.

**Tests.** `exit_does_not_save.py` and `exit_during_close.py`, under L3 in `lab/bugs/cases`. `killed_writers.py` has programs that are ended by `SIGKILL` and `SIGTERM`.

**Cost** (reasoned). A program with threads now waits in `exit` for a cluster that is out of reach, as one without them always has. Linux drops signals to a process that is exiting, so it cannot be killed there (H12),
and its output is saved whenever its node returns. No format changes.

## Review
Both scripts were run again, and pass. A writer that was ended by `SIGABRT` on a paused node was taken for killed, as it should be. A node that is not root, and a core dump that is really written, were only read through:
where the exit code is hidden and no signal is pending, the node waits, which is the safe side for this bug.
