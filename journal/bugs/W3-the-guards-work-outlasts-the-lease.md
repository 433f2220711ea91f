# W3: the guard's work outlasted the lease

**How it showed.** On a paused node, a mapping of 10 GiB gave old bytes for 0.8 s after another node's `fsync`. A `sendfile` stopped at the old end of a file whose last page was dirty.
With 1,000 such files, so did that of a clean file, for 9.5 s.

**Cause.** The guard has 300 ms, and nothing bounds its work. A file with a dirty last page cannot be inflated at all, and the clean files waited behind those.

**Fix.** The guard begins by declaring every file *exposed*, and takes each out as it becomes safe: for mappings when its pages are gone or locked, and for copies when they are gone and it is inflated (`guard/hold.rs`).
If any is left after 50 ms, the programs that use it are held as for [L14](L14-dirty-pages-of-a-paused-node.md). So what must fit in the lease is the search for programs, and not the work on pages.
The same is done when the node has died. Clean files no longer wait for dirty ones.

**Tests.** `kernel/paused_mappings.py`: `large`, `dirty_last_page` and `many_dirty_files`.

**Cost** (reasoned). At a lapse that takes over 50 ms, programs that have the slow files mapped stand still until the pages are gone. Most would have waited for a page anyway. No format changes.
