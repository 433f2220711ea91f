# B2: among three nodes, saves failed while one was down or its disk was full

**Found by** the first audit of the code, in its part on storage.

**How it showed.** With one of three nodes down and half the room live, an `fsync` waited 40 s and got `ENOSPC`, while `df` showed 79% free. And if something else had filled one disk,
every save failed as soon as a second disk had one byte less to give than its `capacity`.

**Cause.**
1. A user's save may lack one fragment, and a cleaner's copy could lack none. A group of three can leave nobody out. So saves made garbage, and nothing collected it.
2. `df` took the garbage on three disks from what was used of two.
3. Saves went on without a full disk only if neither of the others was smaller than configured.

**Fix.**
1. In a group of three, a copy may be saved without one member (`left_behind` in `log/place.rs`). All of these must hold:
   - The council has found that member down, or something else has filled its disk. A member that only the worker cannot reach does not count.
   - Every victim has a fragment on that member too. So the other nodes never hold fewer copies than before.
   - The cluster as a whole is about to refuse saves (`Pressure::of_room`). A reboot on a roomy cluster costs no old file its third copy.
   - Both other fragments are on disk (`log/spread.rs`). The third counts as missing, and is rebuilt as that of a save is.
2. `df` counts only the share of the garbage that is on disks that are up.
3. A disk that others have filled is left behind unless another is smaller than configured too, and within a sixteenth of its size (`Space::is_squeezed_beside`). Then the cluster is simply full.

**Tests.** In `protocol/node`: `overwrites_go_on_among_three_nodes_while_one_is_down`, `overwrites_go_on_among_three_nodes_while_others_have_filled_one_disk`, and
`and_df_counts_no_garbage_that_is_on_its_disk_and_it_has_every_copy_again_when_it_returns`. In `protocol/repair`: `a_copy_does_without_one_of_three_only_if_it_is_urgent_and_the_council_has_found_that_node_down`
and `three_nodes_save_without_a_full_disk_though_others_have_taken_some_of_a_second`. All were seen to fail without the fix. The script is `storage/three-nodes-one-full-disk.py`.
`but_not_without_the_first_to_fill_of_three_disks_that_others_have_made_equally_small` guards the limit of the third rule.
The planted bug `copies-leave-out-a-silent-node` was seen to be caught.

**Cost,** by reasoning. An old file that the cleaner moves in that state has two copies until the third node has rebuilt it, as a new file has. Status says `degraded` meanwhile.
`Rewrite`, which is sent to a worker, has the new field `is_urgent`.

## Review
The fix does give up something: with a third copy that is not yet rebuilt, an old file is lost if *both* other disks are, as a new file is. The promise for three nodes is any one loss, and that holds.
- `and_what_was_moved_without_it_survives_the_loss_of_one_more_disk` cleans with one node down, and then leaves only that node and one other. Every block is read right, and status said `degraded`.
- `and_status_is_not_ok_before_every_copy_is_back_though_their_writers_have_restarted` does so beside a disk that others have filled. That node rebuilt all but three fragments in the room that the cleaner had freed.

Both passed without a change. A node that is down is sent no deletes, so it keeps the old fragments until it is back.
