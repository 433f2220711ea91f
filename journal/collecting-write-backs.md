# Collecting write-backs before Linux 6.16

**The problem.** A recall, an unlock, a `rename`, a stop and the end of a lapse must all have every write-back that the kernel has begun. Before Linux 6.16 those are copies, and any holder of the inode's lock can keep them in a queue without sending a request.
The node made two round trips through the kernel and went on, which lost data ([N675, N680, N681](bugs/N675-N680-N681-late-write-backs.md)).

| Option | Verdict |
|---|---|
| Wait until an errand's `fchown` has had the lock. | A stopping node leaves that request to its successor. In a trial, a clean stop took 21.6 s against 2.2. |
| Wait until an errand's `fsync` has had it. | A trial passed the three scripts. But the holder can be a `write` that waits for a page, whose token waits for this collection. The trial gave up after 250 ms there, which is the bug again. Fencing the file instead would drop stores with no fault. And two renames that hold each other's inodes would wait for ever (reasoned). |
| Read the dropped pages, since a fill waits for its page's copy. | It would allocate the whole file's pages. Not built. |
| **Begin a direct read of the whole file.** | Chosen. |

**How it works.** `fuse_direct_io` looks whether its range has an unanswered copy. Only then does it take the inode's lock, and wait for all such answers. It does that before it looks at the buffer, so a read into the null address asks the question and sends no `READ`.
- A holder that keeps copies back needs only a core, or the answer to its truncation. So a wait for it is in no new circle.
- A holder that waits for a page keeps nothing back, so the copies are answered. A question that has already got in line stays there, so the node asks again, at doubling intervals.
- A request in hand that has the lock, and is no truncation, proves that the queue is free. Nothing is then asked, as in most recalls.

The file cannot be opened under a write lease, and one of over 64 TiB would take too many reads. The node then waits for the lock, as in the first option.

**Cost.** Nothing from Linux 6.16. Before, a collection that has no such request in hand takes two or three more errands. They have not been timed on a real kernel.

**A wrong guess.** I first kept the old wait for any truncation in hand, and put the question before it. That gave a truncation more time to arrive, and a call in `each_machine_gets_its_turn_between_truncations` waited 2.4 s.
The question makes that wait needless: a truncation matters only if there is a copy behind it. In that test, six programs on three machines write and truncate one file for ten simulated seconds.

| Old kernel | Rounds of each program | Longest call |
|---|---|---|
| Before | 11 to 13 | 1.3 s |
| The question, and the old wait | 10 to 14 | 2.4 s |
| The question alone | 110 to 150 | 0.3 s |

That is as on Linux 6.16.

The scenarios of `stores.py`, `locks.py` and `resizes.py` then passed once each on 6.1 and on 6.12, with five nodes under emulation.
