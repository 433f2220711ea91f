# W23: a store that changes no byte leaves the file's times alone

**How it showed.** In seed 60026 of the differential test ([T3](T3-the-differentials-allowances.md)). POSIX asks for a new `mtime` and `ctime` by the next `msync`.

**Cause.** The kernel hands over whole pages, and only the bytes that differ from what the node had filled them with are written. With none, there is no change to stamp.

**Not fixed, and no fix has been tried.** An unchanged page could be saved as a change of times alone. That would be a new kind of buffered write, which the rules for lost leases and killed programs would have to cover.
The file's contents are right, so no backup or build misses anything.

**Test.** `outside/store_of_the_same_bytes.py`, which is expected to fail. The differential test allows for this bug.
