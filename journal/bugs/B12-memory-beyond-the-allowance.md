# B12: a node takes more memory than its cache and 300 MiB

**Found by** a reviewer who added up the limits in the code.

**How it showed.** A reviewer added up the limits in the code, found that they come to more than [the guide](../../docs/fleet.md#sizing) allows (promise D59), and measured it.
These are the peaks of one node's resident memory, with a cache of 16 MiB, so that 316 MiB are allowed. The program was a debug build, on three to five nodes, and there was no fault.

| Work on that machine | Peak |
|---|---|
| Four programs that read 60 MiB with each call | 210 MiB |
| Four programs that write files of 100 MiB | 288 MiB |
| Both together | 407 MiB |
| One program that fills a shared mapping of 120, 240, 500 or 1,000 MiB | 346, 361, 364 and 370 MiB |
| One that changes a byte in each page of a mapping of 240 MiB, once, or again and again | 438 and 528 MiB |
| The test below | 420 to 451 MiB |

The figures of 288, 407 and 528 MiB are from one process, which had had only three seconds of rest after other work. The peak hardly grew with the size of the mapping, and the memory was given back once the node was idle.

**Cause** (by reading). Each mechanism has a limit of its own, and nothing limits their sum. The 300 MiB cover the write buffer (128 MiB), names and attributes (48 MiB), a manager's records (16 MiB) and transfers.
They leave no room for the bytes that long reads fetch beforehand (128 MiB, `client/reader/long_reads.rs`), the originals of mapped pages (96 MiB, `fuse/pages/originals.rs`), or open directories (136 MiB, `client/readdir.rs`).
The heap also keeps freed buffers while the node is busy (`runtime/memory.rs`).

**Fix.** None has been tried, for lack of time. One budget for all of them would keep the promise. It needs care, because a long read that finds no room can show two versions (W12), and a fill that finds none must wait for write-backs, which need room themselves.

**Test.** `programs/memory_beside_a_mapping.py`, which is expected to fail. It showed the bug in eight runs of eight, three of them on one core. It is marked `race`, since the peak depends on how fast the disks are.

## On the new mount
The test was marked `fixed` when the old mount went, but it had no margin: it showed 303 to 381 MiB, and 337 when it ran alone.
`heaptrack` and `/proc/PID/status` gave these holders, beside about 70 MiB of program, cache and buffers.

| Holder | Before | Change |
|---|---|---|
| Buffered stores, with their marks | 86 MiB | 32. A page counts eight times its size. [H25](H25-two-mappers-outran-the-saving.md) had made that six, and the new client had three again. Batches of stores are saved one at a time, so two of them fill the line. |
| Copies of clean pages (`writes/copies.rs`) | 64 MiB | The copy of a write-back now shares the request's memory. |
| Earlier copies, which waiting write-backs keep after their room has been given back | Up to 64 MiB, uncounted | A page of zeroes needs no bytes. |
| Write-backs that wait for the buffer | 40 MiB at that moment | None. |

The test now shows 233 to 243 MiB in seven runs, three at a time on three cores. The changes were not measured one by one. The test is unchanged.
The rule that seals open batches in a crowded buffer counted a batch of stores at its plain size, so it never fired for those. It now counts what they are charged.

**What is left.** Waiting write-backs, and their earlier copies, are bounded only by Linux's limit on the mount's dirty pages, which grows with the machine's memory.
To lower that limit [made scattered stores 20 times slower](../dirty-pages.md). To spill them would let a bad `/var/tmp` lose stores. Neither was built.
