# H4: One waiting `rename` froze a healthy directory, and renames that crossed livelocked

**Found by** the first audit of the code, in its part on metadata.

## How it showed
- A directory whose shard was down was moved to the root. From then on nothing that needed a `stat` of the root returned, on any node.
- With one node dead, one `rename` held an unrelated `stat` of the root for 1.85 s.
- With syncs of 100 ms, two opposite renames took up to 214 s.

## The cause
A change across shards prepares an intent in each, and every look at what an intent would change waits for it. The coordinator waited for each next shard for ever, with its earlier intents standing.
Two that needed each other's intents both gave up after 50 ms, and met again. Each copy of a request that its client sent later joined in.

## The fix
`manager/src/patience.rs` has the rules.
- A transaction that has an intent waits 200 ms for each next step, plus three times what its first step took. That covers a prepare, a look at an ancestor, and the recalls before its own commit.
  Then it aborts its intents, waits for the step with nothing held, and starts again with twice the patience.
- Of two that meet, the younger starts again after 50 ms, and the older waits. A change keeps its age through its attempts.
- Copies of one request take turns at the manager.
- A decision that has been proposed cannot be taken back. So before a transaction's first intent on anything that has a name, a manager that has committed nothing for 50 ms first proves that it still has a majority.

If the coordinator's shard loses its majority within those milliseconds, the intents stand until it has one again. No other shard can know whether the decision was committed, so they must wait, as the files of that shard do.

## The tests
Each fails without the fix. In the client's tests: `moving_a_directory_whose_shard_is_down_holds_up_nobody_else`, `nor_does_moving_a_file_out_of_it`, `a_rename_that_waits_for_a_dead_node_holds_up_no_look_at_its_target`,
`two_opposite_renames_end_on_slow_disks` and `writers_that_rename_over_one_name_all_get_their_turn_on_slow_disks`. `metadata/stuck_rename.py` is the case that first showed it.

## The cost
By reasoning: a lone `rename`, `link`, `unlink` or `rmdir` that spans shards takes one more commit, and one that meets a fault prepares twice.

## Review
- `renames_that_let_go_amid_stalls_are_made_wholly_and_once` moves files and directories among each other while nodes stall. Transactions let go over fifty times, and no name was lost, doubled or put in a loop.
- **Found:** only a `rename` between directories proved its majority. A `link` into a shard that had just lost its own froze every look at the file, in a healthy shard, until the other came back.
  The proof is now part of `Transaction::prepare`, so it covers every change. `a_link_into_a_shard_that_is_down_holds_up_no_look_at_its_file` fails without that.
