# Small calls: serving a program from its own core

**Outcome: not kept.** No way of scheduling comes near the target, which is a save p99 of 1.6 times wire time. The prototype is `8914c12`, which the next commit removes.
[write-behind.md](write-behind.md) has the design that was kept then, and [escorts.md](escorts.md) a later way that works.

## The problem
Every `write` is a round trip through FUSE, and most of its time goes to waking two threads on two idle cores. That makes the slowest 1% of saves take five to six times
wire time ([realistic-peak.md](realistic-peak.md)). If the node's thread ran on the caller's core, no core would have to wake. That would change no promise and need no recent kernel.

## What was tried
After eight small calls in a row from one thread, the node looked up that thread's core in `/proc` and moved its own thread there. The difficulty is that the kernel then wakes the
caller on another core, because its own is busy with our reply. Each row is one way to prevent that.

A quiet machine of 32 cores with Linux 7.3 and `preempt=none`, three runs each. The peak is 24 nodes at 1 Gbit/s with 5 MB saves, for 5 s. The lone save is of 50 MB at 10 Gbit/s, where wire time is 50 ms.
The rows come from three sittings, so small differences between them mean nothing.

| The node's thread | Peak: save p99 over wire time | Lone save in 4 KiB calls, ms | The caller moved in, of all calls |
|---|---|---|---|
| As it is: any core, polling briefly | 5.4, 5.0, 6.3 | 477, 523, 535 | |
| `SCHED_IDLE` while it replies, with a watchdog against starving | 7.0, 6.0, 7.0 | 498, 543, 554 | 5% alone, 16% at the peak |
| The same, but not pinned after the move | 6.0, 6.9, 6.1 | 463, 572, 493 | the same |
| `SCHED_IDLE` throughout | 8.7, 5.0, 8.9 | 431, 331, 420 | 3% alone |
| `SCHED_FIFO`, to answer before the caller sleeps | 7.5, 7.0, 6.9 | 1,410, 1,433, 1,414 | always |
| `SCHED_FIFO`, and the caller pinned only during the reply | 4.5, 3.6, 3.4 | 377, 342, 375 | never |
| The caller pinned throughout | 3.3, 2.9, 3.4 | 239, 246, 239 | never |

I expected the second row to work, since the kernel treats a core with only `SCHED_IDLE` threads as free. The caller still moves now and then, and each move costs as much as twenty calls.
`SCHED_FIFO` alone needs a kernel that preempts inside a system call, which this one does not; it was not tried on one that does.

Only pinning the caller helps. The last row is the floor of the whole idea, 19 µs a call, and it cannot ship: a thread or process that the caller starts would inherit the single core.
The row before it is safe from that, but a crash of the node would leave a user's thread pinned, and it takes real-time priority, for a result that is still over twice the target.

## What is left
The kernel's writeback cache, behind a second, hidden mount to which chosen handles are passed through. It has not been built, and [write-behind.md](write-behind.md) says why. Three things were reasoned from the kernel's source and the protocol, and not tried:
- A handle cannot leave passthrough, but it may be able to leave the cache. With `HANDLE_KILLPRIV_V2`, the kernel writes through, byte for byte, to a file that is setuid, if whoever opened
  the backing file lacks `CAP_FSETID`. Reporting that bit on the hidden file would make a handle slow and exact once another node writes the same file, with no token to pass back and forth.
- The exclusive token need not be replicated. A node's answer to a new manager's roll call can claim it again, as it does for open files' sizes, and no change is made before that answer.
- Handles that are open for reading too are the hard part, and real programs use them. Their reads, mappings and `sendfile` go to the hidden file's pages, which need all the care that the visible file's get.
