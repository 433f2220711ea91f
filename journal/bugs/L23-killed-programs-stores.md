# L23: a killed program's stores landed on later saves

**How it showed.** Jobs stored to mappings, their node was paused, and they were killed. Another machine saved their files afresh, and when the node returned, the dead jobs' stores landed on those saves.
With 30 files of 256 separate dirty pages each, that happened to 29.

**Cause.** The kernel sends only 128 background requests at once. So many pages reached the node only under its new lease, and passed for new stores.
Others were buffered in time, but by their commit the program had gone while the release of its handle was still in that queue, so it passed for alive.

**Fix.** The question is asked as a page arrives, when its program is still waiting for it. Stores are dropped, and recorded as lost, if all who opened the file for writing have been killed,
and either the node has no valid lease or they were already dying when its lease began (`client/session/kills.rs`).

**Tests.** `outside/killed_stores.py`, and the cases `killed_*` of `kernel/unattended_stores.py`. `exits_during_a_pause` and `exits_with_many_pages` check that a normal exit keeps its stores.

**Cost** (reasoned). A look in `/proc` for each write-back during a lapse. No format changes.

**What remains.** The kernel does not say who stored. If a live program on that machine has the file open for writing, the stores can be kept (`killed_beside_a_live_mapper`).
If the killed program had inherited the file from one that has since closed it, they are dropped only if its handle is released within half a second of the new lease (reasoned).

## Review
**Found, and open: a live worker loses its stores with its killed parent** (`worker_outlives_its_killed_parent`). The node goes by who opened the file, and a child can inherit the mapping.
If the parent is killed during a pause, the child's unsaved stores are dropped. Its handle then stays failed, so its later stores are dropped too. `msync` gives `EIO`, and a child that only exits hears nothing (reasoned).
`d214d2e` saved both stores, so this is a cost of the fixes for killed programs. With no pause, nothing is lost.

No cure was tried. Keeping the stores whenever a live process has had a page filled would let any reader bring the old bug back. The fix stays, because that bug overwrote saved data and told nobody.
A cure must find out whether a live child maps the file, and a look at its mappings can wait for the node itself.
