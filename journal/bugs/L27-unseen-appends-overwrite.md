# L27: appends of programs that the node cannot see overwrite each other

**How it showed.** In [the fifth check of the promises](../promise-checks.md), `hail unprivileged` (seed 41036, at 20216bc) left a damaged record in a log. Two nodes that ran with `--risk-wrong-answers`, and without `CAP_SYS_PTRACE`,
had appended with `RWF_APPEND` through io_uring within 20 ms of each other. Both appends were reported as saved. `pwritev2` does the same, and no fault is needed.

**Cause** (read in the code). The kernel does not pass that flag on, so the node reads it from `/proc` (`fuse/src/calls/placement.rs`). A write whose flags are out of sight for another reason (`SystemCall::Other`)
is saved at once if it is at the end of the file, and only into a hole. One whose thread may not be looked at (`SystemCall::Hidden`) gets no such care, and is buffered as a write in place.

**Fix.** None has been tried. The same care for both would make every write at the end of a file wait for its save on such a node.

**Test.** `outside/unseen_appends.py`, which needs a race. It lost 1 to 11 of about 190 records in each of eight runs. With `privileged`, it lost none in two.
