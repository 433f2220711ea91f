# W2: old pages and sizes on a healthy node

**Found by** the first audit of the code, in its part on the mount and the kernel.

## Mappings amid `ftruncate`
**How it showed.** One program stored to a mapping and lengthened the file in a loop. Half of another program's loads were older than another machine's last `fsync`, for up to 0.76 s in a row.

**Cause.** Linux writes no page during a truncation, so a drop sticks at the first dirty one. Two machines that truncate at once then wait for each other's drops. So a recall was answered after 250 ms all the same, with the old pages still mapped.

**Fix.** The recall is still answered, but only once the guard holds the programs that use the file. They go on when the pages have gone (`PendingInvalidations::wait`, `Pages::hide`).
A recall that does not come of a truncation is seldom part of such a circle, so it first waits a whole second, and programs are rarely held for it.

**Tests.** `kernel/live_mappings.py`: `amid_ftruncate` and `amid_ftruncate_on_both`. Before, 3.2 and 2.4 million of 6.9 million loads were old. Now none is.

**What was left.** The recall waits only 250 ms for programs that are not among the file's latest readers. [H15](H15-recalls-waited-for-a-search.md) says why. `on_a_crowded_machine` aims at that, and has not yet shown it.

## `FIONREAD` and an appender's position
**How it showed.** A second after another machine had cut a file to 10 bytes, `FIONREAD` gave 1,000. An append's position went by the same old size.

**Cause.** Both read the kernel's size without asking. The kernel was told of growth, but no notice can lower a size.

**Fix.** A recall says whether it comes of a truncation. If so, the guard asks for the file's attributes before the recall is answered (`Copies::shrink`).
It gives up after a second, or when this machine begins a truncation of its own, whose answer then brings the size.

**Tests.** `kernel/live_mappings.py fionread`, and the last scenario of `resizes.py`. The differential test now uses appenders' positions, except on a node that has been paused.

**What is left.** An append is buffered, and the kernel fixes its position before it asks. So the position is still a guess if another machine resizes the file at the same time,
or did while this node was away and the file was open here only for writing.

## Cost
Two machines that store and truncate without pause made 18 rounds in 15 s, against 26 (one run each). A truncation waits for one question of the guard on each machine that has the file open, also when it empties the file (reasoned).
The wire format changes: `Recall` has `is_truncation`.

## Review
The renewal after each truncation made an older way to zeroes much likelier. It is cured: see [W10](W10-failed-fills.md#review). The position that is left is now among the known issues, under W3.
Three machines stored to one file and truncated it for 30 s, beside an appender, two senders and a mapping. No byte was wrong and no call failed, but only 51 truncations returned, and the slowest took 5.8 s.

## Programs that the search has not found
**How it showed.** A program that no guard holds stands for one that a slow search has yet to reach. Amid truncations on two machines, 1.3 of its 5.8 million loads were old.

**Cause.** The drop stuck at the first dirty page, and left all the clean ones behind it mapped. So everything rested on the search.

**Fix.** Before the recall is answered, the guard goes round the dirty pages (`guard/kept.rs`). It splits each range whose drop sticks, until every page has gone, or is locked and unmapped by a notice of its own.
That needs no search and has no limit of time. The hold stays, for what is left.

**Test.** `kernel/live_mappings.py never_found`.

**Cost** (reasoned). Up to 256 threads of the guard while such a truncation lasts, and about 2 ms of the recall's time for each. No format changes.

## What is left
Each of these needs the search, for which a recall waits only 250 ms.
- *`sendfile` from a dirty page, or by an old size.* `filemap_splice_read` takes a page that is up to date without its lock. The page cannot go, since `fuse_do_setattr` sends no write-back until it is answered.
  The size cannot fall, since the kernel keeps no answer meanwhile. Waiting for the whole search was tried, and cost healthy nodes their leases ([H15](H15-recalls-waited-for-a-search.md)).
- *Mappings of a file with many dirty pages.* Each takes two or more threads, so only the first few dozen are locked. The same goes, by reading, for a page that had been filled before the change, if its reader got no core until after the recall.

One cure would remove the search for most programs, and was not built. The truncation could be failed and repeated, as in `guard/repetition.rs`, with its thread kept back until the pages have gone.
But the change may be under way by then, so the repeated call would have to take it over, after other calls have had the inode's lock. Every rule about the kernel's size assumes that they have not.

## Tests of narrower forms
In `kernel/stores_saved_by_munmap.py`, two machines save stores to one file by `munmap`, and a mapping on a third shows old bytes after that has returned. One machine's store alone is seen in time.
It did not show in 45 rounds while the third node ran freely. So the script keeps that node from its core for 0.4 s, which is well within its lease.

## It is open again
On today's mount, what is left had been called a limit, with no test. But the timer in `make_way` lets a `munmap` succeed with its work undone, so it is a bug. Two tests in `partings.rs` of `lab/kernel` now show it: by `sendfile`, and by a mapping beside 100 dirty pages.

**Tried: end that wait in a lapse.** The keeper can hide any number of pages, and holds `sendfile` meanwhile. So a node whose pages did not go had it sweep, and kept its lease. That took 30 lines, and both tests passed.
It is the commit "End the wait for dirty pages in a lapse", which the next removes.

Two machines each stored to their own MiB of one file and called `msync`, for 15 s, with the descriptor closed as `numpy.memmap` has it. On the first, a bystander kept going through a mapping of 64 MiB. These are two runs each of a debug build, side by side on busy cores.

| | Today | With the lapse |
|---|---|---|
| Lapses of the first machine | 0, 0 | 19, 19 |
| The bystander's passes | 635, 662 | 193, 260 |
| Its slowest pass | 0.01, 0.02 s | 0.95, 0.72 s |
| MiB given to that machine's kernel or compared | 391, 443 | 1,486, 1,620 |
| Saves of both storers | 65, 61 | 44, 47 |

So plain jobs that race with nobody would empty a whole machine's cache about once a second, and bring it the errors of an absence. They gain nothing, since `msync` waits anyway, and a write-back does not say whether a `munmap` is waiting for it. That is worse than the bug.

| Not tried | Why |
|---|---|
| Fence the file on the machine whose pages stay | Two jobs that store to different bytes and end together would lose stores. |
| Answer all write-backs of that file but one, and hide that | It is the keeper's way, for one file, and the likeliest cure. It needs a note for stores that are answered and not yet buffered, up to 512 threads, and a bar that the node can set for one file. Pages behind a truncation would remain. |
| Stop the file's mappers meanwhile | Finding them takes their `maps`, which the waiting `munmap` has locked. |
