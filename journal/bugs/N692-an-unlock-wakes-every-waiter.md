# N692: a contested lock passes five times a second

Found by an independent run of 600 nodes with uneven traffic, at 40c8c4e3. **It is open.**

**How it shows.** 400 machines took turns at one `flock`, with no other load. 452 turns took 80 s, and the median wait was 45 s.

**Cause.** An unlock wakes every waiter (`manager/lock_waits.rs`). Each pays for a barrier, tries, and is refused with a receipt in the log, which wakes the rest again. Each also has the file open, and so [is told of every save](N690-N691-a-long-queue-was-never-answered.md#what-is-left). A turn among N machines costs 2N entries, N notices and 2N questions.

**Proposed cure.** Waiters stand in a line, and only those who can have the lock are told. The line is a hint, and the log still grants the locks, so no message or record changes. A prototype was measured, and not committed.
Real nodes ran on eight cores of one busy host, once for each figure. Each cell has 40c8c4e3, and then the line with all the other parts of N690's prototype.

| Machines | Entries a turn | Messages a turn | Turns a second | Longest wait, s |
|---|---|---|---|---|
| 8 | 17, 4.5 | 122, 113 | 50, 53 | 2.0, 0.3 |
| 32 | 61, 4.6 | 322, 81 | 29, 51 | 7.9, 0.9 |
| 128 | 176, 5.1 | 807, 86 | 11, 48 | 13.7, 3.0 |

By itself, at 128 machines, the line took the entries from 187 to 5, and the turns from 15 a second to 25. Fewer notices by themselves gave 20.
The prototype scanned waiters times locks in one step, let newcomers go first, and lost about 50 ms to a dead waiter. A turn is still five rounds of Raft in a row: in the simulator, where messages are free, it went from 26 to 37 ms.

**Test.** The case `calls_cost_more_in_a_crowd.py lock`, which goes by counts.
