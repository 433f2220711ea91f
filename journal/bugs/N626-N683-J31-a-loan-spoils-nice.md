# N626, N683 and J31: `nice(5)` after small writes left a job at -5

Found by three independent checks of 40c8c4e3: of a studio's programs, of the mount and of the design. J31, that a writer had real-time priority at all, was known from the start.

**How it showed.** An ordinary user's job wrote some lines to its log, and at once called `nice(5)`. It stayed at -5 for good, in 9 to 20 tries of 20. `SCHED_BATCH` was refused with `EPERM`.
A writer also kept real time if node and keeper died together without systemd, and could be killed by its own `RLIMIT_RTTIME`.

**Cause.** The node lent a thread that wrote in small calls nice -10 and then `SCHED_RR`, both with `SCHED_RESET_ON_FORK`. `nice` added to the lent value, and the loan's end left alone any value but the one that it had lent. A user may not clear the flag, which gave the `EPERM`.

**Fix.** A writer is lent nothing. On full cores the node's own reader becomes real-time, moves to the writer's core and sleeps between requests (`mount/streams.rs`). The watch, the keeper's part and the look at `RLIMIT_RTTIME` have gone.

**Cost.** On full cores a save in small calls takes a third less time than before. On an idle machine it took two thirds more, until a courier won that back. **Between the two it is slower:** at the peak of 24 nodes on 32 cores, each second's slowest save took about 230 ms, against 140. [escorts.md](../escorts.md#without-a-loan) has each part's figures.

**Rejected.** Taking a changed niceness as relative to -10 at the loan's end leaves the `EPERM`, and leaves `getpriority` wrong meanwhile.

**Wrong guess.** We expected to lose most where the cores are full, since the loan had been made for that. It counted for nothing between sessions or control groups, and the reader then had to queue in the writer's place.

**Tests.** The case `small_writes_spoil_nice.py`, and the scenario `an_escort_raises_a_thread_of_the_node_and_never_the_writer`. Both fail on the older program.
