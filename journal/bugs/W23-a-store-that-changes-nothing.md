# W23: a store that changes no byte leaves the file's times alone

**How it showed.** In seed 60026 of the differential test ([T3](T3-the-differentials-allowances.md)). POSIX asks for a new `mtime` and `ctime` by the next `msync`.

**Cause.** The kernel hands over whole pages, and only the bytes that differ from what the node had filled them with are written. With none, there is no change to stamp.

**Fix.** Such a write-back is counted, and whatever next saves the file's writes makes a commit with no bytes, unless a later write has brought a time of its own (`Writer::stamp`).
It is no buffered write, so a lapse or a kill has nothing to drop and nothing to report. A program that sets the file's times gets that commit first, and so keeps the times that it has set.

**Tests.** `outside/store_of_the_same_bytes.py`. The differential test no longer allows for this.

**Cost** (reasoned). An `msync` or `close` after such a store takes one commit, and other machines then fill that file's pages again. No format changes.
