# N940: status said only `ok` while calls stood still

Found by an independent run of 600 nodes, in which two files stood still for four minutes (N690), and by an independent stress test, in which a whole machine did (N669).

**Cause.** Status was made of what the map and the stores know. Nobody looked at what programs were waiting for.

**Fix.** A call that is not answered at once is entered in a table, in order, so only its first entry is ever looked at: once a second, and not at all while it is empty (`vfs/standstills.rs`). From 10 s on, that call's inode and age ride on the node's lease renewal, from level 9.
The council groups the machines by file, since 400 machines on one log should be one line. Catching up after a lapse counts too, since the keeper then holds calls that the node never sees.

**What does not count.** `F_SETLKW` and a waiting `flock`, even if it is the manager that keeps them waiting. The holder's calls then show it.

**Why the verdict stays.** `degraded` means that redundancy is lacking, and scripts wait for `ok` before they take the next machine down. `unavailable` makes `accept-loss` act. One user can make a call of their own stand still, and should be able to bring about neither. So it is a concern, a new field and a metric.

**Why a number and no path.** The dashboard shows status to anybody, and gives no paths unless it is told to. To find a path might also need the very manager that is stuck. The machine's own log has what it remembers of the path, escaped.

**Cost.** One entry in a map for each call that waits.

**Tests.** The case `status_hides_a_standstill.py`, and a test of the wording in `council/health.rs`.
