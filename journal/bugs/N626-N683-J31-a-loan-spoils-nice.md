# N626, N683 and J31: `nice(5)` after small writes left a job at -5

Found by three independent checks of 40c8c4e3: of a studio's programs, of the mount and of the design. J31, that a writer had real-time priority at all, was known from the start.

**How it showed.** An ordinary user's job wrote some lines to its log, and at once called `nice(5)`. It stayed at -5 for good, in 9 to 20 tries of 20. `SCHED_BATCH` was refused with `EPERM`.
A writer also kept real time if node and keeper died together without systemd, and could be killed by its own `RLIMIT_RTTIME`.

**Cause.** The node lent a thread that wrote in small calls nice -10 and then `SCHED_RR`, both with `SCHED_RESET_ON_FORK`. `nice` added to the lent value, and the loan's end left alone any value but the one that it had lent. A user may not clear the flag, which gave the `EPERM`.

**First fix, since undone.** A writer was lent nothing. On full cores the node's own reader became real-time, and on idle ones a courier sent the replies. At the peak of 24 nodes each second's slowest save then took about 230 ms, against 140. [escorts.md](../escorts.md#without-a-loan) has each part's figures.

**Fix.** The writer inherits the priority through a futex, as a reader does since [N891](N891-a-hurry-undoes-a-change-of-policy.md), so its policy and niceness are never set (`mount/streams.rs`).

**Cost.** None at the peak: a p99 of 123 to 137 ms, against 132 to 191 with the old loan. Where real time is forbidden, nothing takes the place of nice -10.

**What remains of J31.** A user's code again runs at real-time priority for bounded moments, and [within an allowance](J31-a-writer-took-a-core.md). [escorts.md](../escorts.md#a-loan-by-inheritance) has the bounds, and their gaps.

**Rejected.** Taking a changed niceness as relative to -10 at the loan's end leaves the `EPERM`, and leaves `getpriority` wrong meanwhile.

**Wrong guess.** We expected to lose most where the cores are full, since the loan had been made for that. It counted for nothing between sessions or control groups, and the reader then had to queue in the writer's place.

**Tests.** The case `small_writes_spoil_nice.py`, which fails on the older program, and the last three scenarios of `streams.py`.
