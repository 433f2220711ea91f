# L2: a file whose writes were dropped replaced the saved version

**How it showed.** `program > new && mv new scene` succeeded on a full cluster, and left the scene empty. So did `oiiotool a.exr -o a.exr`, and `tar --remove-files` removed its
source. A `rename` before `close` did the same after a lost lock, or a commit that found no room for its metadata.

**Cause.** `rename` and `link` saved only what was still in the buffer. And `write` succeeded while `df` showed nothing free, because only a failure in the last second counted as full.

**Fix.** Both calls consult the [record of lost writes](L1-dropped-writes-were-forgotten.md) (`client/changes/vouch.rs`). A `rename` of such a file is sent as one that may replace nothing, so the manager
judges that atomically. Any other new name is refused once, so that a log can still be rotated.

A `rename` of a directory first saves the node's buffered writes. If that takes over 100 ms or fails, or the node has a loss that has refused no name yet, it searches the tree for those files.
Remembering each file's directory would be quicker, but a file can be moved or linked by another node.

A write is saved before it returns if the free space is less than this node's buffered bytes plus 2% of the cluster (at most 16 GiB), or if this node's last save or commit found no room. So `write` gives
the true answer. Refusing it at once would have failed saves that fit, since the figure is a little old. A commit that is refused for want of room now waits as a segment does, and no longer drops its writes.

That uncovered another bug: a file that had been truncated was still taken for a large one, so a few bytes written to it needed a segment, and failed on a full cluster.

**Tests.** In `locks.rs` of `protocol/client`: `a_file_whose_writes_went_with_its_lock_is_not_renamed_into_place` and `a_file_whose_commit_found_no_room_is_not_renamed_into_place`. In `lost_writes.rs`:
`a_file_that_has_lost_writes_replaces_nothing_until_it_is_made_anew`, `others_do_not_mend_a_file_while_the_handle_that_lost_writes_is_open`, `a_new_name_or_path_for_such_a_file_is_refused_once`,
`a_directory_is_moved_only_once_the_writes_below_it_are_saved`, `write_itself_fails_on_a_cluster_that_is_known_to_be_full` and `a_short_version_of_a_long_file_can_be_saved_on_a_full_cluster`.
The scripts under L2 in `lab/bugs/cases`. The planted bug `full-cluster-buffers`.

**Cost** (reasoned). On a nearly full cluster every write costs a commit, as with `O_DSYNC`. Every write looks at the free space, which takes a pass over the members. Moving a directory waits up to 100 ms
for unrelated saves, and on a node with a file in doubt it lists the whole tree. No format changes.

**Left open.** Another machine, or this one after a restart, knows nothing of the loss (`nor_does_another_node_rename_such_a_file_into_place`). The cure that has not been tried is a mark in the inode,
set when a file is created or emptied for writing and cleared by its writer's last commit. A mark that is made only at the loss comes too late for a node that is cut off or has crashed.

A cluster can also fill between a write and its save, by more than the margin. Then only `close`, `fsync` and `rename` can say so.
