# L23: a killed program's stores landed on later saves

**How it showed.** Jobs stored to mappings, their node was paused, and they were killed. Another machine saved their files afresh, and when the node returned, the dead jobs' stores landed on those saves.
With 30 files of 256 separate dirty pages each, that happened to 29.

**Cause.** The kernel sends only 128 background requests at once. So many pages reached the node only under its new lease, and passed for new stores.
Others were buffered in time, but by their commit the program had gone while the release of its handle was still in that queue, so it passed for alive.

**The first fix** dropped stores as they arrived, if all who had opened the file for writing had been killed. That was wrong both ways. A live program that merely had the file open let a killed one's stores land
(`killed_beside_a_live_mapper`). And a live child that had inherited a mapping lost its stores with its killed parent, and all its later ones too (`worker_outlives_its_killed_parent`), which `d214d2e` had saved.

**Fix.** The kernel does not say who stored, so the node no longer guesses (`client/writer/late_stores.rs`).
1. Stores belong to all the handles that are open for writing, not to the one through which the kernel happened to write them. They are abandoned once all of those have gone. A child's mapping keeps its handle.
2. If an opener has been killed, the commit waits until it has gone and the kernel has handed over no page for half a second, or for five seconds at most. By then the release of its handle has come, if it will.
3. Stores from an earlier lease are *late*. They are compared with the file as it now is, and committed on the condition that its extents have not changed since. A page is dropped if a byte that was stored to has been replaced.
   All are dropped if the file has been emptied, or if a page has been overtaken and a program that could have stored has gone, since a later save repeats some old bytes by chance.
   A store that a later save has replaced is no loss. Any other that is dropped is recorded as one, but fails no handle.

**Tests.** `late_stores.rs` in `protocol/client`. `outside/killed_stores.py`, and the cases `killed_*` and `worker_outlives_its_killed_parent` of `kernel/unattended_stores.py`.
`exits_during_a_pause` and `exits_with_many_pages` check that a normal exit keeps its stores. The planted bug `late-stores-unchecked`.

**Cost** (reasoned). Buffered stores keep their earlier bytes, so they count three times their size and not twice. Late stores are read back before they are written. Every inode has a new field, `emptyings`, on disk and on the wire.
Two live programs that store to the same byte on two machines, across a lapse, now cost the earlier one its other stores to that page, and if there are any an `EIO`.

## What is left
Beside a live program, a killed one's stores land if nobody has changed the bytes under them, as they would on a local disk. A save in place that has written the same bytes again cannot be told from that
(`nor_beside_a_live_program_on_a_save_in_place_that_repeats_every_byte_under_them`). Comparing extents would not tell either: the cleaner moves them, and another machine's stores rewrite whole pages. It would drop a live program's stores for those.

Some store must be judged wrongly here, because a write-back names no process, and the same bytes arrive whether the killed program stored them or the live one.
Dropping them all beside any killed program was the first fix, and lost a live child's stores. What could still be done is to drop them, with an error, only where the extents under them have changed.
That needs the extents as they were at each fill, kept up to date with the node's own commits. It has not been tried.
