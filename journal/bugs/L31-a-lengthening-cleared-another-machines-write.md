# L31: lengthening a mapped file had zeroes saved over another machine's write

**Found by** a reviewer who aimed at a form of W25.

**How it showed.** A reviewer aimed at a form of [W25](W25-bytes-cleared-in-a-pipe.md) that was known only from reading. One machine lengthened a file by `ftruncate` or `fallocate`, and stored to its old last page.
Another wrote behind the old end as soon as it saw the new size. With no fault and nothing delayed on purpose, 4 of its 92 saves were damaged. With a delayed fill, all 3,000 written bytes were replaced by zeroes every time.

**Cause.** Newer kernels have the caller clear the old last page from the old size on, after the answer. If that page is being filled, the caller waits for it, and by then the fill can hold the other machine's bytes.
The page's original has them too. So at its next write-back, the zeroes passed for stores.

**Fix** (`fuse/copies/gaps.rs`). The node notes the gap that each such caller will clear.
1. A fill that finds anything but zeroes in the gap waits until the caller has finished. If the caller is waiting for that very fill, it fails and is repeated, as in [W10](W10-failed-fills.md).
2. If a page has been filled past the old end before the answer, a notice raises the size first, which leaves no gap.

**Tests.** `kernel/fill_behind_a_lengthening.py`, for both calls. The load that first showed it damaged none of 318 saves afterwards.

**Cost.** A lengthening into whose gap nobody writes costs nothing, unless its last page has been filled again before the answer, which takes a trip to the guard more. Where a fill has to fail, the limits of W10 apply. No format changes.

## Review
**A punch did the same, and far more often.** After `FALLOC_FL_PUNCH_HOLE` or `FALLOC_FL_ZERO_RANGE`, the caller clears the parts of the pages at both ends of its range. With no fault and no delay, 184 of 418 saves into such holes were replaced by zeroes.
It takes a range that does not end on pages, a store to the same page, and another machine that fills the hole at once.

**Fix.** Such a range is a gap too. Pages that have been filled between the change and its answer are dropped once more, since they may already have the other machine's bytes.

**Tests.** `by_a_punch` and `by_zeroing` in `kernel/fill_behind_a_lengthening.py` lost all 3,000 bytes in every round. `kernel/writes_into_new_holes.py` is the load itself, which damaged none of 497 saves afterwards.
It also tests the two rules for pages that are filled before the answer. With both taken out, and three times as long a run, 10 of 116 saves behind lengthenings were damaged, and 2 of 328 in holes.

**Cost** (reasoned). A punch that cuts a page can drop its file's pages twice. No format changes.

**Tried, and sound.** Behind the same delayed fill: a `write` or `sendfile` past the end, an append, `copy_file_range`, a zeroing past the end, and two lengthenings at once. None lost a byte or hung.
Under the load, the slowest lengthening took 1.1 s, both before and after this fix.

## Review of the fix for punched holes
It stays. On real nodes, a reviewer tried holes across pages, holes that are filled by stores, two punchers at once, readers beside them, and a puncher that has just stored to its range.
No save was damaged in two runs of each. With the fix taken out, each of those loads had 6 to 48 saves damaged. But the fix could stall or hang a punch, which is [H19](H19-a-punch-waited-for-fills.md).
Since then only the ends of a hole are gaps, and those loads still damage nothing.

## Later
The fixes of [L32](L32-a-lengthening-cleared-its-new-last-page.md) and [L33](L33-stores-into-a-new-hole-were-lost.md) keep the caller from clearing anything. Fills now wait only at the ends of a hole whose caller the guard cannot catch.

## It came back on the present mount
**How it showed.** `writes_into_new_holes.py at_the_end` failed once among the fixed cases. Run for three times as long, four at a time, it failed in 13 runs of 16. All 28 damaged saves followed an `ftruncate`, and none an `fallocate`.

**Cause.** This mount raises the size before it answers, so that the caller clears nothing. But a truncation holds write-backs back, so a dirty last page cannot go, and the size cannot rise. The caller then clears from the old end on.
A recall was meant to wait for such a caller, but that was noted only after the 20 ms of trying. In a trace, each recall came 5 ms into them. Its drop ended just after the answer, a fill brought the other machine's bytes, and the caller zeroed them.

**Fix** (`writes/holes.rs`). A recall waits from the start of the try. That alone is not enough, since one that comes while the truncation is being saved cannot wait. So the gap is noted, and a fill with bytes in it lets the caller pass first, as for an overtaken hole.
The test in `lab/kernel`'s `holes.rs` stops the caller at each step, and fails without this.
Afterwards, none of 18 such runs had a damaged save.
