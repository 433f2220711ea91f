# L2: a file whose writes were dropped replaced the saved version

**How it showed.** `program > new && mv new scene` succeeded on a full cluster, and left the scene empty. So did `oiiotool a.exr -o a.exr`, and `tar --remove-files` removed its
source. A `rename` before `close` did the same after a lost lock, or a commit that found no room for its metadata.

**Cause.** `rename` and `link` saved only what was still in the buffer. And `write` succeeded while `df` showed nothing free, because only a failure in the last second counted as full.

**Fix.** Both calls consult the [record of lost writes](L1-dropped-writes-were-forgotten.md) (`client/changes/vouch.rs`). A `rename` of such a file is sent as one that may replace nothing, so the manager
judges that atomically. Any other new name is refused until an `fsync` has reported the loss, and at least once, so that a log can still be rotated.

A `rename` of a directory first saves the node's buffered writes. If that takes over 100 ms or fails, or the node has a loss that has refused no name yet, it searches the tree for those files.
Remembering each file's directory would be quicker, but a file can be moved or linked by another node.

A write is saved before it returns if the free space is less than this node's buffered bytes plus 2% of the cluster (at most 16 GiB), or if this node's last save or commit found no room. So `write` gives
the true answer. Refusing it at once would have failed saves that fit, since the figure is a little old. A commit that is refused for want of room now waits as a segment does, and no longer drops its writes.

That uncovered another bug: a file that had been truncated was still taken for a large one, so a few bytes written to it needed a segment, and failed on a full cluster.

**Tests.** In `locks.rs` of `protocol/client`: `a_file_whose_writes_went_with_its_lock_is_not_renamed_into_place` and `a_file_whose_commit_found_no_room_is_not_renamed_into_place`. In `lost_writes.rs`:
`a_file_that_has_lost_writes_replaces_nothing_until_it_is_made_anew`, `others_do_not_mend_a_file_while_the_handle_that_lost_writes_is_open`, `a_new_name_for_such_a_file_is_refused_until_an_fsync_has_said_why_and_a_new_path_once`,
`a_directory_is_moved_only_once_the_writes_below_it_are_saved`, `write_itself_fails_on_a_cluster_that_is_known_to_be_full` and `a_short_version_of_a_long_file_can_be_saved_on_a_full_cluster`.
The scripts under L2 in `lab/bugs/cases`. The planted bug `full-cluster-buffers`.

**Cost** (reasoned). On a nearly full cluster every write costs a commit, as with `O_DSYNC`. Every write looks at the free space, which takes a pass over the members. Moving a directory waits up to 100 ms
for unrelated saves, and on a node with a file in doubt it lists the whole tree. No format changes.

**Left open.** A node that has crashed, or is still away, has put no mark on the file (`nor_is_a_file_renamed_into_place_whose_writer_is_still_away`), nor has one whose shard had no room for it.
The cure that has not been tried is to mark a file when it is created or emptied for writing, and to have its writer's `close` clear that. It costs a commit for each such file, and it must tell a live writer, whose log may be rotated, from a dead one.

A cluster can also fill between a write and its save, by more than the margin. Then only `close`, `fsync` and `rename` can say so.

## Review
**A second try succeeded.** A new name was refused only once. So a loop that retries published the file, and a program that removes the old version when its `rename` fails, and tries again, lost both versions.
A name is now refused until an `fsync` has reported the loss. A directory above the file is still refused only once, because each refusal lists its whole tree.

**Other nodes, and a restart.** The node that drops writes now sets a hidden extended attribute on the file (`client/session/loss_marks.rs`), and every node refuses to let a marked file replace another.
A `close` that finds no room waits for that mark. The mark names the size and time that the writer last knew, and counts only while the file has them. So it needs no clearing, and does not hit the output of a job that has been run again.
`fsync` on other nodes ignores it, since one node's lost lock would otherwise fail every healthy writer of a shared file.

Tests: `nor_does_another_node_rename_such_a_file_into_place`, which was expected to fail, `nor_straight_after_a_close_that_found_no_room`, `but_a_version_that_another_node_has_made_since_is_not_held_back` and `rename_elsewhere.py`.
Cost (reasoned): a `rename` looks at its source's inode, which the kernel has just had fetched. Each loss costs a commit, which changes the file's `ctime`. No format changes.

**Not cured** (reasoned). Python's `shutil.move` copies the file when `rename` fails, and reads do not fail.

**Review of the mark.** On real nodes, `cp -a`, `rsync -aX`, `tar --xattrs` and a rename to a free name all work on a marked file. No listing shows the mark and no copy takes it along, so a copy can replace another file.
Nobody can set it. Whoever may read the file can read it by its name. Removing it takes the right to write, with which `touch` ends it too.
**Found:** a file that was put back from a backup with `cp -p` had the marked size and time again, and could replace nothing. Setting another time now removes the mark (`shard/src/inodes.rs`).
`nor_is_one_that_has_been_put_back_from_a_backup_with_its_old_time` fails without that.
