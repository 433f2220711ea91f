# N690 and N691: a long queue at one file was never answered, and took gigabytes

Found by an independent run of 600 nodes with uneven traffic. **The standstill and the size of a request are cured. The crowd is still slow, and a manager still bounds its requests only by count, so both stay open.**

**How it showed.** 400 machines appended to one log, and took turns at one lock. Both stood still until the jobs were killed. Their manager took 3.9 GiB, and healthy nodes lost their leases.

**Causes.**
1. After 6 s a client sends a copy, and stops listening to its first try, which runs on. The guard against copies came only after the turn at the file. So each copy went to the tail, took a whole turn, and was late too. Once the queue was longer than 6 s, nobody ever heard an answer.
2. The handler of a change needs 12 KB, but it passed through several `async` blocks, each of which has room for it twice. A request in hand took 232 KB, and 16,384 are admitted.

**Fix.** A copy of a change to a file's contents, or of a question for its tokens, only waits for the answer of the try that is in hand (`manager/copies.rs`). None joins once the first has begun to read facts or grant tokens. A withdrawal, and a try that skips a wait, still overtake. The handler is boxed.

| Option | Why not |
|---|---|
| Keep every copy waiting, and not only the latest. | Each takes memory, and nobody hears it. |
| Have the client wait longer. | That only moves the edge, and a client of 40c8c4e3 would still fall over it. |
| Have the client ask whether its call is in hand, and go on listening. | It is the whole cure, also for requests that queue at no file. It needs a new message, and is still to be built. |

| In the simulator: 60 machines, disks of 150 ms, two calls each | Before | After |
|---|---|---|
| Appends to one log | No machine had finished after 300 s | All in 24.5 s |
| A write in place and a read of it | The same | All in 73.9 s |

On 32 real nodes that append to 40 logs, the largest node now takes 172 MiB, where the independent run saw 1,049. That is one run of each, on different hosts.

**Cost.** One allocation for each request. A copy no longer rescues a first try that is stuck before its turn. If the answer falls between a client's giving up and its next try, that call queues once more.

**Tests.** `crowds.rs` among the client's tests, and a unit test of who shares an answer. An assertion holds the wrapper of each request to 4 KiB.
