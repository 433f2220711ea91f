# H19: a punch waited for fills that were waiting for it

**Found by** a reviewer of the fix for L31.

**How it showed.** A reviewer of [L31](L31-a-lengthening-cleared-another-machines-write.md) had one machine punch nearly all of a mapped file of 64 MiB again and again, while another wrote all over it.
With 5 threads that read the mapping, the slowest punch took 9.7 s, and with 20 it took 39 s. Without L31's second fix, those took 0.1 s and 0.2 s.
With 250 threads, one run hung until its nodes were killed, and in another the readers got `SIGBUS`.

**Cause** (from the threads' stacks, and by reading). A fill that finds bytes in a new hole waits until the punch has finished. Before its answer, the punch waits for a drop of the file's pages.
The drop passes over the pages of waiting fills. But the kernel sends only 128 requests in the background at once. If waiting fills take all of those, the next fill stays in the kernel with its page locked, and the drop waits for that page.

**Fix** (`fuse/copies/gaps.rs`). The caller clears only the parts of the two pages at the ends of its range. It drops the pages between them, as it does for a hole that ends on pages. So only fills of those two wait now.
The slowest punches of the three loads then took 0.05 s, 0.4 s and 16 s. The last took as long without L31's second fix.

**Test.** `only_the_ends_of_a_hole_are_gaps` checks the ranges. `kernel/wide_punch_beside_a_writer.py` is the load with 20 readers, and fails with the whole range as a gap. **Cost.** None is known. No format changes.

## What is left
*Not tried.* Waiting fills can still take all the kernel's room, if 128 of them lie at the ends of unfinished punches, or if `max_background` has been lowered.
`kernel/punch_behind_waiting_fills.py` lowers it to one. We keep L31's fix, since the bug that it cures lost confirmed saves.

## Review of the narrower gaps
The fix stays. On real nodes, another machine made 2,478 saves into the start, middle and end of fresh holes of five pages or more, beside stores to the same pages, and none was damaged.
With twenty readers and a writer elsewhere, the programs ended in 12 runs of 12. With the whole range as a gap again, they were still stuck after 15 s in 5 of 6. `only_the_ends_of_a_hole_are_gaps` passes either way, since it checks only how the ends are computed.

The reviewer found three faults beside it, at `561b9b5`:
- A store into a hole that the mapping already showed was lost if the punch had not yet returned, although `msync` succeeded. That befell a quarter to two thirds of such stores, with or without this fix.
  The fix has widened one form: after another machine's write had shown in a middle page, 61 of 1,423 stores were lost, against 1 of 686.
- A wide punch did not return for as long as twenty programs kept reading the mapping, even with whole pages and no other writer. With four readers it took 0.02 s.
- A lengthening by several pages also clears its new last page, which [L31](L31-a-lengthening-cleared-another-machines-write.md)'s gap did not cover. Behind a delayed fill, another machine's save there became zeroes in 12 rounds of 12.

## Later
Those three are [L33](L33-stores-into-a-new-hole-were-lost.md), H20 and [L32](L32-a-lengthening-cleared-its-new-last-page.md).
Since the fix of L33, no fill waits for a punch that the guard has caught, so the case `punches` of `kernel/punch_behind_waiting_fills.py` passes. `debugged_punches` shows what is left.
The punch that took 16 s was most likely [H20](H20-a-punch-never-caught-up-with-readers.md).
