# W2: old pages and sizes on a healthy node

## Mappings amid `ftruncate`
**How it showed.** One program stored to a mapping and lengthened the file in a loop. Half of another program's loads were older than another machine's last `fsync`, for up to 0.76 s in a row.

**Cause.** Linux writes no page during a truncation, so a drop sticks at the first dirty one. Two machines that truncate at once then wait for each other's drops. So a recall was answered after 250 ms all the same, with the old pages still mapped.

**Fix.** The recall is still answered, but only once the guard holds the programs that use the file. They go on when the pages have gone (`PendingInvalidations::wait`, `Pages::hide`).
A recall that does not come of a truncation is seldom part of such a circle, so it first waits a whole second, and programs are rarely held for it.

**Tests.** `kernel/live_mappings.py`: `amid_ftruncate` and `amid_ftruncate_on_both`. Before, 3.2 and 2.4 million of 6.9 million loads were old. Now none is.

**What is left.** The recall waits only 250 ms for programs that are not among the file's latest readers. [H15](H15-recalls-waited-for-a-search.md) says why. `on_a_crowded_machine` aims at that, and has not yet shown it.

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
