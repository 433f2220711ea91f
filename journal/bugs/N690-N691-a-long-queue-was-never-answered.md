# N690 and N691: a long queue at one file was never answered, and took gigabytes

Found by an independent run of 600 nodes with uneven traffic. This file has the first two cures. **The rest of the standstill, and N691, are in [a manager's bounds](../a-managers-bounds.md),** with the tests `overload.rs` and `calls.rs`.

**How it showed.** 400 machines appended to one log, and took turns at one lock. Both stood still until the jobs were killed. Their manager took 3.9 GiB, and healthy nodes lost their leases.

**Causes.**
1. After 6 s a client sends a copy, and stops listening to its first try, which runs on. The guard against copies came only after the turn at the file. So each copy went to the tail, took a whole turn, and was late too. Once the queue was longer than 6 s, nobody ever heard an answer.
2. The handler of a change needs 12 KB, but it passed through several `async` blocks, each of which has room for it twice. A request in hand took 232 KB, and 16,384 are admitted.

**Fix.** A copy of a change to a file's contents, or of a question for its tokens, only waits for the answer of the try that is in hand (`manager/copies.rs`). None joins once the first has begun to read facts or grant tokens. A withdrawal, and a try that skips a wait, still overtake. The handler is boxed.

| Option | Why not |
|---|---|
| Keep every copy waiting, and not only the latest. | Each takes memory, and nobody hears it. |
| Have the client wait longer. | That only moves the edge, and a client of 40c8c4e3 would still fall over it. |
| Have the client ask whether its call is in hand, and go on listening. | It is the whole cure, also for requests that queue at no file. It needs a new message, and came later. |

| In the simulator: 60 machines, disks of 150 ms, two calls each | Before | After |
|---|---|---|
| Appends to one log | No machine had finished after 300 s | All in 24.5 s |
| A write in place and a read of it | The same | All in 73.9 s |

On 32 real nodes that append to 40 logs, the largest node now takes 172 MiB, where the independent run saw 1,049. That is one run of each, on different hosts.

**Cost.** One allocation for each request. A copy no longer rescues a first try that is stuck before its turn. If the answer falls between a client's giving up and its next try, that call queues once more.

**Tests.** `crowds.rs` among the client's tests, and a unit test of who shares an answer. An assertion holds the wrapper of each request to 4 KiB.

## What was left then
The first two of these have since been cured, as [crowded-logs.md](../crowded-logs.md) tells.
An independent study traced the rest on real nodes, on eight cores of one busy host, with one run for most figures.

1. **Every save is announced to every opener, and each asks back.** It gets 256 extents that it cannot cache. At 128 machines an append costs 107 notices, 118 questions and 870 KB. Whoever waits has the file open, so waiting makes each call dearer.
2. **Appenders take turns one by one,** and each keeps its turn through a round of Raft. Readers stand in the same queue.
3. **A manager admits 16,384 requests of each method,** whatever their size. By reasoning, it gives memory back only when it is nearly idle, and renewals of leases wait in the one queue of tasks. On three cores, leases were still lost once requests were small.
4. An unlock wakes every waiter, which is [N692](N692-an-unlock-wakes-every-waiter.md).

Its prototype, which was not committed, had the two fixes above and these parts. None changes a message or a record.

| Part | Its own gain, at 128 machines |
|---|---|
| One notice is under way for each file and opener, and the next stands for all saves since. None is sent for an unchanged size. | From 108 notices an append to 46, and from 28 appends a second to 33 |
| Appenders share a turn, so that their marks commit together. | **Alone it is harmful:** from 28 appends a second to 3, since the queue was what throttled the notices. With the part above, 125. |
| A busy file's attributes come without extents. | From 870 KB an append to 12, and from 28 appends a second to 48 |

| Machines | 8 | 16 | 32 | 64 | 128 |
|---|---|---|---|---|---|
| Messages an append, at 40c8c4e3 | 60 | 91 | 157 | 267 | 478 |
| With all parts | 50 | 59 | 72 | 71 | 67 |
| Appends a second, at 40c8c4e3 | 179 | 136 | 83 | 47 | 31 |
| With all parts | 291 | 305 | 279 | 334 | 323 |

With only the sharing of answers, 96 nodes that appended to eight logs piled up 7,352 questions, and one append took 48 s. With all parts the longest took 6 s.
The riskiest part is to leave out the notice of an unchanged size. Lent pages rely on a notice of every save, and a comparison of sizes can miss a cut and a regrowth. No real run had over 128 nodes, a round trip, mixed versions or a fault amid a large crowd.

These are only reasoned. The first two need a new level.
- Admit requests by bytes, about 64 MiB for a node, shared out by sender, with a reserve for unlocks and for the commits that recalls wait for. Beyond that, answer "ask again later" before any task is made.
- Put the attributes into the notice, and keep one row for each mark.
- Run leases and Raft first, and then the files in turn. In the prototype a saturated log still cut a lock from 48 turns a second to 16.
- Read below a log's end without recalling its appenders. Reading a busy log to its end took up to 50 s, and 26 s in the prototype.

The simulator's seeds missed all this because they have 3 to 13 nodes, count no messages or memory, and take no time for a step of under 1 ms. A charge of about 10 µs for each message would let a manager saturate there.

| Case | What it does now |
|---|---|
| `calls_cost_more_in_a_crowd.py append` | It is open: among 12 machines an append takes 9 recalls. |
| `logs_stand_still.py` | It is open. In one run of a debug build, with its 96 nodes on three cores, the appends in each 5 s were 79, 3 and then almost none, and four nodes lost a lease. So a crowd that saturates its processors can still come to a standstill. It was [traced later](../a-managers-bounds.md#tracing-the-standstill). |
| `logs_fill_a_managers_memory.py` | It passes, with 121 MiB. |
