# B15: after a large loss in a large cluster, `fsck` and `accept-loss` would name no file

**Found by** a tester of the operator's tools, in the code of the fix for [W31](W31-fsck-missed-files-that-were-moved.md).

**How it showed.** Only the limit was shown: a real node answered a request with 900 bookmarks, and refused those with 1,000 and 1,100. The whole case takes about 250 nodes, and was run neither before nor after the fix.

**Cause.** The commands read the shards' records of losses page by page, and sent the bookmarks of all shards in one request. A node takes 64 KiB at most. So once about 1,000 shards had 32 records or more each,
both commands would fail and throw their walk away, at every run. A cluster of 600 nodes has 2,400 shards.

**Fix.** A request has at most 256 bookmarks, which is under 32 KiB whatever their values.

**Test.** `the_records_of_a_large_loss_are_all_read_in_requests_that_a_node_takes` in `machine/larkfs/src/commands/check.rs` plays 2,400 shards against the node's limit, and fails without the fix.

**Cost** (reasoned). Up to ten requests to the local node for each page of 2,400 shards, where there was one. No format changes.

**Tries to break the fix.** Another tester read it, and found no way to lose or repeat a bookmark. After real losses of 232 and 286 files among 64 shards, `accept-loss` named them all. No real run had over 256 bookmarks.
