# N663: `getcwd` stayed old after a pause, if a `find` had passed

Found by an independent test of load and size, at 40c8c4e3.

**How it showed.** A `find` had passed 5,000 directories. A job's working directory was then moved while that machine's node was paused. In 3 runs of 3, `getcwd` named another directory for all of the 70 s that it was watched, and came right only after a `stat`.

**Cause.** After a new lease, the node looked only at the 4,096 directories that were used last (`vfs/moves.rs`).

**Fix.** If it has more than those, or its table is incomplete, it also finds every thread's working directory in `/proc`, and looks at those and all above them.

**What was rejected.** To look at all directories in the table, as was proposed, needs no `/proc`. But the table drops entries beyond 100,000 inodes, which an ordinary `find` passes. And after a lapse of all machines, each would ask about tens of thousands.

**Cost.** After such a lease, and after each restart, one errand makes a `statx` for each of the machine's threads. It sends no request to any file system, and no call waits for it.

**Not tried.** Whether it can happen with no fault, once the node has left the roll of the directory's shard.

**Test.** `getcwd_after_a_find.py`, in which the directory or its parent is moved. Both showed the bug without the fix.
