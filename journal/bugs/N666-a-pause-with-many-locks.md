# N666: after a pause with 5,000 locks, saves waited for a minute

Found by an independent test of load and size, at 40c8c4e3.

**How it showed.** A job holds 5,000 locks that nobody contests, and its node is paused for 4 s. That user's saves then waited 71 to 88 s, and another user's 48 to 52 s, while status said `ok`. 2,000 locks cost 7 s.

**Cause.** For each lock that was in doubt, `fs/session/lineages.rs` had an errand `statx` every descriptor of its taker, which made N² calls. Each verdict also searched a list of all the program's handles.

**Fix.** One look at a taker serves all of its locks, and a lineage has sets. Calls of one thread share their looks (`fs/session/looks.rs`). Without that, each write-back after a pause had a look of its own as soon as any one lock was lost.
Each user's locks are asked for 256 at a time, in a line of their own, so one job's thousands do not delay another user's one. Another user now waits 0.7 s beyond the pause, in one run of a debug build.

**Cost.** A user's last lock is asked for later than when all went at once, by one round trip for each 256. A rival can take it in that time.

**Tests.** `a_pause_costs_no_more_for_each_of_ten_times_the_files`, which counts looks among the errands. The case `pause_with_many_locks.py` has had five clean runs.
