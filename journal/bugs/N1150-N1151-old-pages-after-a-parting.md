# N1150, N1151: old pages after another machine's `munmap` or exit

**Who found them.** An independent test of the fix for [N84 and L28](N84-L28-two-machines-store-to-one-byte.md). That fix made N1150. N1151 is in the last release too.

**How they showed.** Two machines map a file and close their descriptors, and one has unsaved stores to 100 pages. The other stores a byte and leaves.
- N1150: a store to that byte, made after the other's exit, was dropped with `EIO`.
- N1151: after the other's `munmap` and unlock, the next holder loaded the old byte, and an update was lost in silence.

**Cause.** A parting commit leaves the first machine's stuck pages mapped if there are over 32 (W2). A later store to one still had the old byte as its original, so it passed for a collision.
An unlock is meant to wait for those pages, but it looked only at the files that were still mapped.

**Fix.** A store waits while its page is being written back. So a second write-back of a page that was stuck when way was made holds only later stores, and is not checked for collisions (`vfs/writes/originals.rs`).
Sparing every write-back that arrives late was not tried, since one that a truncation holds back can be the earlier.
The files that have had a parting commit are now listed apart from the mapped ones, and an unlock waits for all of them. A release keeps such a file until the others' pages have gone.

**Cost.** After a parting commit, the release asks for the Write token in the background, as a `close` would have. An unlock waits for that. It has not been timed.

**What is left**, by reasoning alone. A write-back is spared only as a whole, so one that also has a page that was not stuck can still give `EIO`.
A spared store is not checked against a further parting commit that comes before its own, and wins in silence. A bare `munmap` or exit still leaves old bytes for a moment (W2).

**Tests.** `writes/store_after_a_parting.py`, also with `locked`. Each failed without the fix, and has had only 10 runs with it, on one kernel.

What is left is listed as N1154.
