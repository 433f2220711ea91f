# N663: `getcwd` stays old after a pause, if a `find` has passed

Found by an independent test of load and size, at 40c8c4e3. **It is open.**

**How it shows.** A `find` has passed 5,000 directories. A job's working directory is then moved while that machine's node is paused. In 3 runs of 3, `getcwd` named another directory for all of the 70 s that it was watched, and came right only after a `stat`.

**Cause.** After a new lease, the node looks only at the 4,096 directories that were used last (`vfs/moves.rs`).

**Proposed cure.** Look at all that the kernel still has, in steps. That is only reasoned. Whether it can happen with no fault, once the node has left the roll of the directory's shard, has not been tried.

**Test.** The case `getcwd_after_a_find.py`.
