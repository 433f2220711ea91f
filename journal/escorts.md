# Escorts: answering small writes from the writer's own core

## The problem
The slowest saves at the peak are those in calls of 4 to 13 KB. Each call is a round trip through FUSE, and took 45 to 50 µs on an idle host and about twice that at the peak.
[small-calls.md](small-calls.md) had found that only pinning the caller helps, which cannot ship, since what it starts would inherit the one core.

## The floor
A server that does nothing (`scripts/trial/floor.c`, in the commit "Try ways of answering small writes from their caller's core"), on a quiet virtual machine of 32 cores with Linux 7.3. One run each.

| The server | A write of 4 KiB, µs | 50 MB, ms |
|---|---|---|
| Sleeps, on another core | 64 | 780 |
| Spins, on another core | 27 | 335 |
| Shares the caller's core | **12** | 145 |

So even with no logic at all, two cores cannot come near one. An idle core of this machine halts at once, and the interrupt that wakes it costs its sender 5 to 18 µs.

## Options
Linux wakes an ordinary thread on an idle core whenever its own is taken, and the server takes it by answering. Each row is a way round that.
The lone save is 50 MB in 4 KiB calls through `O_RDWR` at 10 Gbit/s, as a median of three. The peak is `scripts/bench-saves calm --seconds 5`. The variants took turns on that machine. Times are in ms.

| First sitting | Lone | Lone, every core busy | Peak: p50 | p99 |
|---|---|---|---|---|
| `0b44131a` | 589 | | | |
| As it was | 666 | 776 | 127, 116 | 192, 180 |
| The reader sleeps between writes | | 602; 591 without the loan | 161, 176 | 268, 266 |
| It also follows the caller | | 525 | | |
| It follows, and is `SCHED_IDLE` while it replies | 939 | 847 | 171, 168 | 328, 297 |
| The same, unbound after each move | 769 | | 166, 163 | 334, 326 |
| The caller is pinned during each reply | 512 | 718 | 104, 101 | 152, 156 |
| None of `Vfs::write`'s checks, as a bound | 484; through `O_WRONLY`, 573 against 606 | | | |

The rows that change a policy or a pin for each reply pay two to four system calls each time, which is most of what they gain.

**A real-time thread wakes where it last ran,** if an ordinary one is running there. So the writer need not be pinned: it is lent `SCHED_RR` once, and the reader moves to its core once.
That costs nothing for each call, and `SCHED_RESET_ON_FORK` keeps it from being inherited. The reader needs no clock to see that they have been parted, since on one core the next request is always there when it runs again.

| Second sitting | Lone | Through `O_WRONLY` | Busy | Peak: p50 | p99 | Saved, MB/s | Read, MB/s |
|---|---|---|---|---|---|---|---|
| No escort | 695, 574, 576 | 587, 539, 587 | 575, 817, 1,935 | 118, 108, 122 | 214, 169, 195 | 245 to 270 | 1,302 to 1,348 |
| **An escort** | **355, 337, 371** | 420, 320, 352 | 622, 466, 625 | **82, 82, 84** | **114, 119, 114** | 342 to 353 | 1,246 to 1,308 |
| And the reader at nice -10 | | | 414, 471, 469 | | | | |

Pack p99 was 2.5 to 2.7 s without, and 2.6 to 2.9 s with. The last row is left to the priorities of the node's own threads.

## On the published benchmark
`scripts/bench-saves`, with the peak cut to 12 s, and three runs in turn. `56bb9924` also has the cures for a death, so the first two rows are not the escorts' gain alone. The cores waited 49, 7 and 20 s for their host in the older build's runs, and 43, 5 and 2 s in the newer's.

| In ms | `4048c2be` | `56bb9924` | Target |
|---|---|---|---|
| `killed-writer`: p50 | 136, 112, 125 | 94, 86, 86 | |
| Its p99 | 343, 182, 288 | 147, 123, 129 | 90 |
| Its slowest save | 1,969, 203, 2,169 | 164, 146, **1,790** | |
| `calm` for 4 s with `--disk 3 1000`: p50, and p99 | | 95, 92, 93; 124, 125, 128 | |
| `lone`, in 4 KiB calls | | 383, 309, 349 | 80 |
| `lone-busy`, likewise | | 455, 414, 596 | 200 |

All three targets are missed. The save of 1,790 ms waited in its create just after the death, and was not traced. Every other one of the slowest saves spent most of its time in `write`.

## What it costs
- **A user's thread is real-time while it writes.** If it went on to compute, it would keep its core from the reader, which ends loans. So a watch of a higher priority looks every 500 µs while there is an escort.
  A thread that writes without a break can take most of one core, much as it could at nice -10.
- It starves nobody, since the writer runs only after its reader has had an ordinary turn. Four nodes, each with a writer that never paused, shared two cores with an ordinary thread, twice each way.
  That thread's slowest wake-up rose from 3-6 ms to 8-21, and its share of a core from 15-28% to 51-70%, since no reader spins.
- Other programs' requests wait while the writer computes between two writes, for a millisecond at most. The first of them ends the escort.
- If the node dies or freezes, the keeper ends the loan at the lapse. If both are killed, the thread keeps it until systemd has started another keeper, and without systemd for good.
- A thread that asks for its policy between two such writes sees the loan.
- Linux kills a real-time thread that outruns `RLIMIT_RTTIME`. A process whose limit is under 100 ms gets no escort. One with a longer limit is at risk only if its node freezes within a millisecond of its last write, and it then computes for that long without sleeping.
- Where real time is forbidden, as in some control groups, the loan of nice -10 remains, and so does the spinning.

## Wrong guesses
- **That a delayed dequeue would keep the caller in place,** if the server outweighed it. On the floor it moved in 15 to 100% of calls, whatever their nice values.
- **That `SCHED_IDLE` would do,** because it gives 13 µs on the floor. There the server stays so throughout, which the holder of the baton must not.
- **That the cure for busy cores was a rule for when to spin.** Sleeping gains a quarter there, and loses 40% at the peak. Under an escort the reader has nothing to wait for.

## What is left
A lone write takes 27 µs, against the floor's 12. The rest is the node's logic, whose profile is flat: many small allocations and readings of the clock, and no function with more than a tenth.
A second, short path through that function would have to repeat its dozens of conditions, and was not built. An unaligned write through `O_RDWR` is still two requests.
A lone save cannot reach its target of 80 ms by any round trip. Only this kernel, on virtual machines, was timed. Real cores wake sooner, so they should gain less.

## A race that a reader found
It was only read, and its window is microseconds. During a lapse the node notes a borrower, the keeper finds ordinary terms and clears the note, and the node then lends. That thread keeps a nice value of -10. The stream now ends its own thread's loan, whatever the note says.
Only a node that then dies within that one stream can still leave the loan behind.

## No escort for other users
The limit on real time was read with `prlimit`, which needs `CAP_SYS_RESOURCE` for another user's process. A node in a container may lack that, and so escorted only root. Every benchmark ran as root, and none showed it. It now reads `/proc/TID/limits`.

## Without a loan
All of the above is how 40c8c4e3 did it. A program could see its loan and spoil it ([N626](bugs/N626-N683-J31-a-loan-spoils-nice.md)), so we next changed only the node's own threads. That lost the peak, and gave way to [a loan by inheritance](#a-loan-by-inheritance).

One of the two threads must be able to run at once, or each call waits twice in the queue of a full core. That need not be the writer. **A real-time reader that sleeps on the writer's core** runs the moment that the writer sleeps, and when it sleeps again Linux picks anew, so the writer is not held up by the rest of another thread's slice.
But while any core is idle, Linux wakes the writer there, and each call then wakes two halted cores. So the reader stays awake as an ordinary thread until a write is late, and goes back to that once the writer has left it three times in a row.

The ways are behind letters in the commit "Try ways of answering small writes that leave the writer's scheduling alone".

### Each part by itself
A quiet virtual machine of 32 cores with Linux 7.3. A user saves 10 MB in calls of 4 KiB through `O_RDWR`. It shares two cores with its node and the load, and each of them has a session of its own, as on the studio's machines. The ways took turns seven times.
Each cell has the medians of three such runs, and then the slowest save of all, in ms. A *pair* is two processes that pass a message, and work for 100 µs on it.

| | Idle | Two threads compute | One, and three pairs | Four pairs | Four compute, on six cores |
|---|---|---|---|---|---|
| The reader stays awake, and nothing is lent | 165, 165, 136; 251 | 376, 346, 308; 491 | 651, 555, 514; 1,153 | 507, 528, 518; 818 | 120, 153, 136; 175 |
| And the writer is lent nice -10 | 171, 180, 144; 234 | 241, 255, 294; 505 | 413, 557, 532; 651 | 475, 498, 513; 674 | 135, 140, 130; 194 |
| **And real time, as in 40c8c4e3** | **96, 98, 104**; 240 | 209, 200, 156; 427 | 285, 307, 290; 618 | 308, 330, 288; 845 | **92, 95, 85**; 119 |
| No loan. The reader sleeps and follows | 362, 365, 347; 448 | 270, 270, 230; 439 | 414, 442, 401; 714 | 442, 558, 429; 658 | 329, 361, 326; 398 |
| The same, at nice -15 with a short slice | 295, 310, 338; 395 | 234, 284, 258; 402 | 338, 379, 314; 546 | 320, 382, 355; 527 | 321, 297, 306; 377 |
| It sleeps, in real time, and does not follow | 283, 275, 260; 322 | 196, 295, 244; 346 | 227, 339, 322; 559 | 224, 246, 320; 528 | 266, 257, 257; 310 |
| It sleeps, in real time, and follows | 318, 338, 324; 399 | 160, 152, 144; 295 | 170, 201, 202; 331 | 215, 224, 174; 426 | 340, 342, 305; 373 |
| **That on full cores, and awake on idle ones** (kept) | 161, 150, 189; 228 | **137, 141, 140**; 304 | **194, 182, 201**; 408 | **206, 194, 211**; 366 | 134, 140, 146; 196 |

So a save on full cores takes about a third less time than with the loan, and one beside an idle core about two thirds more.

| Also tried, on a busy host | Result |
|---|---|
| The reader sleeps for the baton, and leaves no note | No difference that we could tell. |
| It watches without yielding | The same as with yielding, on idle cores and on full ones. |
| On idle cores it follows, at `SCHED_IDLE` throughout | 57 ms for 8 MB, against 82 awake and 46 with the loan. Any other thread could starve it while it has the baton, so it would need a watch, and a third state. Not kept. |

**Not built at first: a loan that no program can see.** A real-time thread that waits for a priority-inheriting futex raises whichever thread the futex names, and no policy or niceness changes. That would win back the idle case, but a user's code would again run in real time.

### A courier for idle cores
An artist's machine mostly has an idle core, so that loss had to be won back. Only a `SCHED_IDLE` thread can make Linux wake an ordinary one on its own core, and the holder of the baton must not be one.
So the job is split (in the commit "Send a stream's replies from the writer's idle core"). The reader stays awake on another core and runs the logic. A **courier** at `SCHED_IDLE` on the writer's core only writes the reply. If it has not taken that within 10 µs, the reader sends it, and the reader makes it ordinary before sleeping. So it needs no watch.

| A server that only works for 5 µs, on the quiet machine | µs for 4 KiB, three runs |
|---|---|
| The writer is lent real time | 16.7, 16.9, 17.4 |
| The server stays awake on another core | 39.4, 39.5, 37.9 |
| **And replies through a courier, which yields after each reply** | **17.7, 19.1, 20.3** |
| The courier does not yield | 24.3, 26.0, 24.7 |
| The whole server is `SCHED_IDLE`, and follows | 18.8, 20.4, 21.0 |
| It sleeps and follows as `SCHED_BATCH` at nice -20, so that the writer should stay queued | 160, 121, 154. In the writer's own session: 51, 23, 36. |

Three more runs of that whole list hung, late in it by their processor time, and were not traced.

| larkfs there; medians of three runs, in ms | With the loan | No loan | And a courier |
|---|---|---|---|
| Idle: 50 MB in 4 KiB, `O_RDWR` | 627, 533, 443 | 759, 822, 815 | **473, 399, 408** |
| In 4 to 13 KB, patched | 399, 401, 385 | 719, 740, 704 | **388, 403, 311** |
| In 8 KiB, `O_WRONLY` | 289, 234, 209 | 432, 403, 359 | **268, 212, 203** |
| 20 MB in 64 KiB | 70, 54, 55 | 90, 70, 82 | 89, 66, 71 |
| 10 MB in 4 KiB; one of two cores is taken | 120, 106, 116 | 116, 112, 104 | 118, 133, 116 |
| Both are, by two threads | 188, 191, 145 | 148, 123, 136 | 139, 159, 124 |
| By four pairs | 354, 216, 318 | 166, 187, 151 | 143, 188, 153 |

A stream thus keeps two cores busy on an idle machine, where the loan kept one. Calls of 64 KiB stay a quarter slower.

### The peak of 24 nodes is slower
It is neither idle nor full: cores fall idle all the time, for moments. One cluster changed its ways each second, in a random order, by the letters of the commit "Try the parts of the courier and the escort at the peak, behind letters". Nobody died, and all shared one session.
Each cell has the median of four seconds, for three runs. The loan's row is another build, in runs of 6 s between those of 28 s, for which the host was quieter. So only the other rows compare exactly.

| | A second's slowest save, ms | Saves a second | Read, MB/s |
|---|---|---|---|
| **With the loan** | **157, 139, 132** | 59, 63, 65 | 1,327 to 1,376 |
| The reader only stays awake | 236, 251, 239 | 38, 37, 40 | 1,511 to 1,583 |
| With a courier | 200, 255, 245 | 48, 38, 38 | 1,456 to 1,585 |
| With escorts after delays, and no courier | 242, 269, 260 | 38, 33, 34 | 1,496 to 1,608 |
| With both | 218, 253, 278 | 44, 34, 36 | 1,511 to 1,555 |
| **And a delay counts only if the reader has lost its core** (kept) | 225, 247, 226 | 44, 39, 39 | 1,519 to 1,590 |
| And it stays awake for 4 ms | 250, 239, 242 | 42, 37, 34 | 1,493 to 1,595 |
| And the courier may miss 64 replies | 201, 267, 271 | 46, 34, 34 | 1,497 to 1,543 |

`scripts/bench-saves silent --seconds 14` ran on a machine whose host took about a fifth of its time, before the last change. The p99 was 199, 334 and 369 ms with the loan, and **774, 813 and 558** with both.

**What stands in the way.** We infer that it is the writer's own wait, as [new-mount-at-the-peak.md](new-mount-at-the-peak.md) measured: it is woken on a core that has halted, or behind another thread. An escort cannot keep it, since some core is idle, and a courier's core draws every other thread that wakes.
**We expected the courier to help here, and it does not.** No way that leaves the writer alone has come near the loan in this state. The one that we know of is a loan by inheritance, as [N891](bugs/N891-a-hurry-undoes-a-change-of-policy.md) now makes for readers: `nice` and `sched_setscheduler` would be right, but J31's objection to a user's code in real time would return.

### What is left of a write
**The fixes since 40c8c4e3 cost nothing that we can tell.** The same quiet machine, two cores, the time in `write` for 20 MB. Each cell has the medians of three runs of five saves, in ms. Both programs still had the loan.

| | 40c8c4e3 | 5d8b73bc |
|---|---|---|
| 4 KiB, `O_RDWR`, root | 172, 136, 174 | 155, 185, 153 |
| The same as a user, whom 40c8c4e3 did not escort there | 266, 250, 228 | 142, 146, 172 |
| 4 KiB, `O_WRONLY`, a user | 354, 348, 267 | 228, 236, 144 |
| 8 KiB, `O_WRONLY`, a user | 157, 134, 143 | 101, 65, 92 |
| 4 to 13 KB and patched, `O_RDWR`, a user | 258, 249, 259 | 135, 140, 149 |
| The same, `O_WRONLY`, root | 260, 195, 148 | 196, 222, 120 |
| 64 KiB, `O_WRONLY`, root; `O_RDWR`, a user | 39, 71, 36; 96, 53, 55 | 75, 59, 38; 59, 48, 40 |
| 1 MiB, likewise | 35, 26, 22; 26, 22, 28 | 30, 38, 30; 26, 22, 29 |
| 300 files of 4 KiB, likewise, in all | 506, 521, 500; 685, 655, 643 | 504, 539, 492; 693, 654, 656 |

**The limit** is a server that does nothing: 10 to 12 µs for 4 KiB on the caller's core, and 28 to 31 on another. A write sends no `GETATTR` or `GETXATTR`, and the reader makes three system calls for it.
With writer and node on one core, an uneven save's samples fall so: the reader in Linux 25%, the writer in Linux 21%, the reader's own code 22%, and parity and sending 25%.

| Idea | Verdict |
|---|---|
| A short path through `Vfs::write` | Not built. All of `vfs` is a seventh of the reader's own code, and so 3% of the save. The largest single item is the clock, at a sixth, of which half is for the lease. |
| One request for an uneven cached write | It cannot be had, by our knowledge of `fuse_fill_write_pages`, which ends a request at a page that is not up to date. The last page is locked for as long as the node has the request, and storing a page ahead raises the size. Storing it between two calls costs as many switches as the request, and races with the next write. A direct handle [loses data](cached-or-direct.md) once it is mapped. |
| **No walk of the unsaved writes** | Kept. Each write found the file's size several times by a walk of all its edits, which was over half of the reader's samples for scattered writes. Each batch now keeps what it does to the size. 30 MB of scattered 4 KiB took 273 ms against 351 through `O_RDWR`, and 247 against 318 through `O_WRONLY` (medians of five, on a busy host). A save in order has few edits, and gains nothing. |

## A loan by inheritance
This is the design today. It is the first escort, with [N891](bugs/N891-a-hurry-undoes-a-change-of-policy.md)'s lender in place of `sched_setscheduler` on the writer, and without nice -10. The real-time reader and the courier went in the commit "Lend a writer real time again, by inheritance".

The reader only notes who is writing, and follows it. The watch makes and ends each loan, since it has the priority that starting a lender needs, and so the two share no lock. Another request therefore no longer ends a loan at once.
A loan lasts for at most 20 ms, which is its futex's timeout, and a longer stream gets a new lender.

`scripts/bench-saves silent --warm 32` on the quiet machine, three runs each in turn. The newer build also has all other changes since, and the build without a loan was not in this sitting.

| | d266fb7a, with the old loan | By inheritance |
|---|---|---|
| p50, ms | 93, 108, 89 | 88, 87, 90 |
| **p99** | 155, 191, 132 | **137, 123, 128** |
| The slowest save | 505, 221, 175 | 177, 141, 165 |
| Saved, MB/s | 308, 260, 324 | 327, 333, 324 |
| The cores waited for their host, s | 14, 123, 3 | 8, 1, 2 |

The host disturbed the older build's runs more, so we claim only that the peak is back.
**Not timed again:** a lone save, and one on full cores. We expect the old loan's figures, and so to have lost the third that the real-time reader gained on full cores. Having both would need a rule for choosing, and the peak had misled each such rule.

| What ends a loan | When |
|---|---|
| The writer computes, sleeps or calls `execve` | The watch, within a millisecond. |
| It exits | Linux, at once. |
| The node is stopped or killed | The signal ends the lender's wait, or else the timeout does. |
| And the lender has no core but the writer's, or is still spinning on a writer that has not slept since the loan began | The keeper at the lapse, or the next node. If both are gone, the loan lasts until the writer sleeps. |

**Left.**
- A user's code runs in real time, and `top` shows that. One that wrote twice a millisecond could keep most of a core, until loans got [an allowance](bugs/J31-a-writer-took-a-core.md).
- A writer's niceness, policy and `RLIMIT_RTTIME` are read as each loan begins. One that lowers that limit to less than a tick, amid a stream, can be killed by a tick within the rest of that loan. We reasoned this, and did not show it. The old loan had the same gap.
- A node escorts one thread at a time.
