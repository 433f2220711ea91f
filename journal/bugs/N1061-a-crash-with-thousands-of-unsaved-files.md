# N1061: a crash with thousands of unsaved files hung the machine

Found by following a lead of the independent test of load and size, once N660 and N669 had been fixed.

**How it showed.** A job had unsaved writes to 4,000 files as its node was killed. The new node took all the 2,500 threads that the run allowed, and no call had ended after 90 s. With 2,000 files that were also locked, it took 1 GB and lost its lease, and another user waited 13 s.

**Cause.** Each fenced file had its pages dropped and its size settled at once, with a thread for each. And each loss walked all locks, copied those of its user, and was judged by itself, which is N².

**Fix.** Fences go 64 at a time. Losses of the same users that come before their judging has begun are judged as one, unless a lock has been taken or given up in between (`fs/session/dependents.rs`). Another user then waited 1.3 and 1.7 s, and the node took 167 and 160 MiB, in one run each.

**Cost.** Among losses that are judged together, one's author and another's opener can between them halt a lock that neither loss would have halted alone. That errs towards an error. A fenced file's pages may show its dropped writes for longer, while thousands are in line before it.

**Tests.** `a_crash_costs_no_more_for_each_of_ten_times_the_unsaved_files`, and the case `crash_with_unsaved_files.py`, with five clean runs.
