# B11: a frame that had been rendered again was held back on the machine that first failed

**Found by** a reviewer who read the changes to the client and the manager, and aimed at them.

**How it showed.** A renderer was killed while its node was paused, and the frame was rendered again into the same file on another machine. It was whole, and every other machine could publish it.
But on the first, `mv` of its directory gave `EIO` once, `ln` gave it until `sync FILE`, and `mv` over the old version gave it for good, even after `touch`.

**Cause.** A node's own [record of lost writes](L1-dropped-writes-were-forgotten.md) went only when that node itself emptied or mended the file.

**Fix.** The record notes how often the file was known to have been emptied. Before it refuses a name or path, the node looks at that count again (`client/changes/vouch.rs`). It forgets the loss if the count has changed,
the manager has no mark on the file, and no descriptor that lost writes is still open. The count alone would not do, since the node may have missed an emptying that came before its writes.
The manager's word alone would not either, since one appended line takes its mark away.

**Tests.** `nor_on_the_node_that_dropped_the_writes`, and for the opposite mistake `but_an_emptying_that_came_before_the_loss_mends_nothing`, in `lost_writes.rs` of `protocol/client`.

**Cost** (reasoned). One or two questions, only for a file that is in the record. No format changes.

**Left as it was.** If no `rename` or `link` has come first, that machine's next `fsync` of the file still fails once, since its caller may be asking about the first job.

## Review
The fix had made a loss silent. The count was that of the node's last open, commit or truncation, so an emptying elsewhere that came *before* the lost writes passed for a later one, and only the manager's mark stood in the way.
That mark goes with one appended line, and with the emptying itself if the node is away. A log that another machine had just emptied could so lose its tail, and then be renamed and synced with no error.

The count is now taken at each buffered write, and only if the node then has the inode's token under a valid lease, so that it is exact. If the last write had no such count, the node reads one after it has reported the loss to the manager.
Either way, a change of the count proves an emptying after the lost writes. Test: `not_even_if_its_manager_has_no_mark_of_the_loss`, which fails in both of its shapes without this,
and `a_file_that_is_made_anew_after_the_nodes_return_is_whole_whenever_the_lost_writes_were_made`. Cost (reasoned): a look at the token table for each write, and at most one question for each loss.

**So a part of the old bug is back,** and is a known issue. If the last lost write had no count, and the file is made anew before the node's return, the node cannot tell which came first, and refuses.
That is the usual case for a job that goes on writing while its machine is cut off. A wrong refusal is better than a silent loss.
The case that first showed the bug stays cured: on real nodes, 24 frames whose writers were killed in a pause were made anew, half of them before the node's return, and all were published at the first try.

A second review ran 400 random orders of writes, lapses, kills, appended lines and emptyings on three nodes, in the simulator. In 106 the file lacked a write that no emptying had followed, and each of those renames was refused.
The same orders fail with the earlier program. They had no stores to mappings, whose path was only read.

## What is left
**`touch` now accepts the file on that machine too,** once an `fsync` has reported the loss, so no refusal is for good (`touch_accepts_a_file_on_the_node_that_dropped_its_writes_once_an_fsync_has_reported_them`). It costs nothing.

The first refusal stays. A node that is cut off takes a write, and another empties the file. Whichever came first, each has had the same messages, and in one order the write belongs to the new version and must be reported.
`and_so_is_one_that_is_made_anew_before_its_return` and `not_even_if_its_manager_has_no_mark_of_the_loss` are those two orders. Clocks could tell them apart only if the gap were over 5% of the absence, and a manager's memory of the time would not outlive its term.
So the refusal is forced for as long as a node takes writes while it is away. To make every such write wait would narrow it, but would stop each running job at any cut, and several tests demand that they go on. That was not built.
Since [B9](B9-refusals-where-nothing-was-lost.md)'s last fix, it takes a file that had unsaved writes already when its node was cut off.
