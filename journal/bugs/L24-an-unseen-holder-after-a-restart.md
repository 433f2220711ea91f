# L24: a holder that the node cannot see writes after a restart

**How it showed.** In [the fourth check of the promises](../promise-checks.md), nodes ran without `CAP_SYS_PTRACE` and `CAP_DAC_READ_SEARCH`, and so with `--risk-wrong-answers`. A job held a lock while its node restarted.
Four seconds later its child wrote the counter, which went back from 31 to 25. A node with all capabilities gives that child `EIO`.

**Cause** (read, not traced). After a restart, a lock counts as lost for as long as a holder has the file open on the old mount. `open_among` in `machine/fuse/src/holders.rs` takes a process that it may not look at for one with nothing open.
So the note of the lock is dropped, although its holder lives.

**Open.** No fix has been tried. A process that the note names, and that cannot be looked at, could count as the keeper until it ends.

**Test.** `outside/child_of_a_former_holder.py unprivileged`, for `lockf` and `flock`. It showed both in its first run.
