# W32: bytes outlived a truncation

**Found by** a tester of the clients.

**How it showed.** With no fault, on one machine, a program stored to its mapping of 20,000 bytes and truncated the file to 4,096. Two other programs only opened and closed that file.
Within some hundred rounds a truncation took 0.5 s. After it had returned, `sendfile` sent bytes that had been cut off, or an append left its position at 20,001. `pread` was right, and so was what had been saved.

**Cause** (traced in four runs, which all agreed).
1. An `open` during the truncation sent the kernel a notice of growth with the old size. It took that from the buffer's `size_hint`, which is lowered only when the truncation's call to the manager has returned. The notice was done within a millisecond.
2. A notice may be older or newer than a change, so `Copies::impose` fetched the attributes again. But `getattr` also waits for the file's drops, and the truncation's own drop was stuck at the dirty page until the answer.
3. That fetch was given up after 250 ms, twice, and the answer took the size of the notice. So the kernel cut nothing. A fill would have found the true end, but the old pages were still there.

**Fix.** When that fetch takes too long during a truncation, the size is taken from `peek`, which waits for no pages (`Copies::fetch`). This cures it for a notice from any source.
`peek` can count an append twice while it is being committed. But a truncation has committed the earlier appends, and its caller holds the inode's lock against later ones.

**A wrong turn.** We also had `open` send the size from its own `peek`, instead of the hint. The tester's random load then found three appends whose positions were one byte too far, each after an append of one byte. So that part was taken back.

**Test.** `kernel/bytes_outlive_a_truncation.py`: `sent` and `position`. Without the fix, `sent` failed in five runs of five, within 400 rounds. `position` failed in two runs of two on quiet cores, but in neither of two on crowded ones.

**Cost** (reasoned). A truncation whose fetch is given up makes a second one, which takes up to 250 ms more if the manager is slow. If that succeeds and yet another notice has come, both are repeated, within the old limit of three times. No format changes.

**What is left** (by reading; neither has been seen). The answer still takes the notice's size if the manager has to be asked, and answers neither fetch in time. That wait has to end, since the manager may be waiting for another machine's truncation, and that for this one.
And a notice that the guard delays for over 250 ms can reach the kernel after the answer. The pages have been cut by then, but an append's position goes by that size until the next fill or `stat`.

## Review
A reviewer compared random truncations, stores, appends and holes with a model, on real nodes, while programs on the same machine and another opened and read the file. The old code gave four wrong answers in about 8,800 steps, and the new code none in about 11,000.
Two machines also appended records and truncated one file at once. In 2,076 appends and 502 truncations, no record was seen torn or out of order, and every position was at the end of a record. A slow manager was not tried.
