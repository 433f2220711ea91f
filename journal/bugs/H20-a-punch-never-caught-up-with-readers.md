# H20: a wide punch did not return while programs kept reading the mapping

**Found by** a tester of the fixes for mappings.

**How it showed.** Twenty programs each loaded a random byte of a mapped file of 64 MiB every millisecond, and another punched most of it. With no fault, one of the first three punches lasted for as long as the readers went on, in 8 runs of 8.
Saves to that file on the same machine waited too. Four readers, or twenty on a local disk, held no punch up.

**Cause** (inferred from Linux's source, and from a caller that kept running). After the answer, the caller removes the pages of the hole, and starts again until it finds none. FUSE keeps no fault out meanwhile, and reads ahead bring pages faster than it removes them.

**Fix.** That of [L33](L33-stores-into-a-new-hole-were-lost.md): the caller no longer does that work. The node's own drop passes over the file only once. The punches now take about 0.05 s.

**Test.** `kernel/punch_beside_readers.py by_fallocate`. **Cost.** That of L33.

## What is left
The callers that L33's fix cannot catch. `by_madvise` shows that.

## Review
The shared fix was reviewed under [L33](L33-stores-into-a-new-hole-were-lost.md). With 60 programs that punched and read their own mapped files at once, every program ended and no call failed. Wide punches beside readers were not tried again.
