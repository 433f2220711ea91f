# B11: a frame that had been rendered again was held back on the machine that first failed

**How it showed.** A renderer was killed while its node was paused, and the frame was rendered again into the same file on another machine. It was whole, and every other machine could publish it.
But on the first, `mv` of its directory gave `EIO` once, `ln` gave it until `sync FILE`, and `mv` over the old version gave it for good, even after `touch`.

**Cause.** A node's own [record of lost writes](L1-dropped-writes-were-forgotten.md) went only when that node itself emptied or mended the file.

**Fix.** The record notes how often the file was known to have been emptied. Before it refuses a name or path, the node looks at that count again (`client/changes/vouch.rs`). It forgets the loss if the count has changed,
the manager has no mark on the file, and no descriptor that lost writes is still open. The count alone would not do, since the node may have missed an emptying that came before its writes.
The manager's word alone would not either, since one appended line takes its mark away.

**Tests.** `nor_on_the_node_that_dropped_the_writes`, and for the opposite mistake `but_an_emptying_that_came_before_the_loss_mends_nothing`, in `lost_writes.rs` of `protocol/client`.

**Cost** (reasoned). One or two questions, only for a file that is in the record. No format changes.

**Left as it was.** If no `rename` or `link` has come first, that machine's next `fsync` of the file still fails once, since its caller may be asking about the first job.
