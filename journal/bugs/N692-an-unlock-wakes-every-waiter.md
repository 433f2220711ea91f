# N692: a contested lock passes five times a second

Found by an independent run of 600 nodes with uneven traffic, at 40c8c4e3.

**How it showed.** 400 machines took turns at one `flock`, with no other load. 452 turns took 80 s, and the median wait was 45 s.

**Cause.** An unlock woke every waiter. Each paid for a barrier, tried, and was refused with a receipt in the log, which woke the rest again. Each also had the file open, and so [was told of every save](N690-N691-a-long-queue-was-never-answered.md). A turn among N machines cost 2N entries, N notices and 2N questions.

**Fix.** [Waiters stand in a line](../lock-lines.md), and only those who can have the lock are told. That entry has the design and each part's gain.

**Cost.** A shared lock that could be granted may wait behind a waiter for an exclusive one: for 0.2 s, and longer only where that waiter would otherwise starve. A call that does not wait lets the waiter who has just been told go first, which takes a round trip.
A wait that a signal ends takes one more round trip, and 0.2 s at most. Until the cluster is at level 9, shared locks can still starve an exclusive one, and a waiter that has given up costs the next 50 ms.

**An earlier prototype** took the entries from 187 a turn to 5 among 128 real nodes, and the turns from 15 a second to 25. It scanned waiters times locks in one step, let newcomers go first, and lost 50 ms to each dead waiter.

**Tests.** `lock_lines.rs` in the tests of `fs`, of which those for order and starvation fail without the line, and the rest guard against its own hazards, such as waiters that have gone; `lock_crowds.rs` in the model of Linux, for what a turn costs in two crowds; the line's own tests, for its work; and the case `calls_cost_more_in_a_crowd.py`.
