# W23: a store that changes no byte leaves the file's times alone

**Found by** the differential test.

**How it showed.** In seed 60026 of the differential test ([T3](T3-the-differentials-allowances.md)). POSIX asks for a new `mtime` and `ctime` by the next `msync`.

**Cause.** The kernel hands over whole pages, and only the bytes that differ from what the node had filled them with are written. With none, there is no change to stamp.

**Fix.** Such a write-back is counted, and whatever next saves the file's writes makes a commit with no bytes, unless a later write has brought a time of its own (`Writer::stamp`).
It is no buffered write, so a lapse or a kill has nothing to drop and nothing to report. A program that sets the file's times gets that commit first, and so keeps the times that it has set.

**Tests.** `outside/store_of_the_same_bytes.py`. The differential test no longer allows for this.

**Cost** (reasoned). An `msync` or `close` after such a store takes one commit, and other machines then fill that file's pages again. No format changes.

## Review
The fix had three faults, which are cured (`client/writer/stamps.rs`).
- **A killed program could not end** while its node was cut off, if it had closed its descriptor and made such a store. Its write-back was held for the commit, and only buffered writes let it go (`kernel/stores_in_vain.py`).
- **The commit could come at any later time.** A reader's `flock` brought it, and so undid a time that another machine had set long after the store. It is now made after a second, like the commit of a write
  (`a_store_that_changes_no_byte_gives_new_times_at_once_and_not_at_some_later_call`).
- **It outlived a lapse and a lost lock,** and changed the times of the next holder's save. After a lapse it is now left out if the file's `ctime` is later than the store, or if the file is no longer open for writing
  (`after_a_lapse_it_does_so_only_if_nobody_has_changed_the_file_since`). That compares two machines' clocks, but decides nothing except a time.

Programs that only read a writable mapping changed no time: by loads, `mlock`, `MAP_POPULATE`, `fork` or a private copy, or across a truncation and a pause. On a full cluster, `msync`, `close` and `munmap` after such a store took under 0.1 s.

A second reviewer ran both of those simulated tests against the code before these cures, and both failed.
