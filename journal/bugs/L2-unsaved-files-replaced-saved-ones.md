# L2: a file whose writes were dropped replaced the saved version

**Found by** the first audit of the code, in its parts on writes and locks, on metadata, and on real programs.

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

A cluster can also fill between a write and its save, by more than the margin. Then only `close`, `fsync` and `rename` can say so.

## Review
**A second try succeeded.** A new name was refused only once. So a loop that retries published the file, and a program that removes the old version when its `rename` fails, and tries again, lost both versions.
A name is now refused until an `fsync` has reported the loss. A directory above the file is still refused only once, because each refusal lists its whole tree.

**Not cured** (reasoned). Python's `shutil.move` copies the file when `rename` fails, and reads do not fail.

## Other nodes, and crashes
**How it showed.** Another node, or the same one after a restart, renamed such a file into place. The first cure had the node that dropped the writes set a hidden extended attribute.
But a node that has crashed or is away can set nothing, and neither could one whose shard had no room.

**Fix.** The manager now knows beforehand. It keeps a list of each file's *writers* (`shard/src/writers.rs`), and a node accepts a write only while it is listed (`client/session/writer_lists.rs`). The attribute is gone.
- A node is listed by the creation itself, or as it opens the file for writing. It leaves with the commit that an `fsync`, `close` or unlock waits for, or after five idle seconds.
  So a file that was synced and left open has no mark after a crash. The price is that the next write must wait to be listed again.
- A `rename` or `link` is refused by the file's manager if the list has anybody else (`Step::Vouch`). The client then asks each writer to save (`client/writer/others.rs`), and tries again.
  So a healthy node's log can be rotated, and a crash that happened a moment ago is waited out. A writer that is still listed and has no lease, has restarted, or cannot save, counts as a loss.
- No token covers the list, so changing it waits for no other node.
- `fsync` reports the mark once, to a program that can only be asking about the writes of others. SQLite syncs a hot journal that it has not written, so a caller that holds a lock is not told.
- The mark goes with `touch`, with emptying, and with a write by a program that has opened the file since or has been told. Refusing for longer would stop a resumed download, and the rotation of a restarted service's log.
  A program that had the file open beside the lost writer mends nothing.

At first every `close` waited only half a second to leave the list. The simulator's seed 71 then marked an empty file that had been closed, so the close of a file that has been changed now waits for as long as it takes.

**Tests.** `other_writers.rs` in `protocol/client`. In `lost_writes.rs`, `nor_is_a_file_renamed_into_place_whose_writer_is_still_away`, which was expected to fail, and the four tests before it.
The scripts `rename_elsewhere.py` and `rename_after_a_crash.py`. The planted bug `writes-before-listing`.

**Cost** (reasoned; the counts of calls are in `costs.rs` and `situations.rs`). Creating, writing, closing and renaming a file take no further call. Opening an existing file for writing takes one more commit,
and so does each first write after an `fsync`, `close` or unlock, which doubles the commits of a database. On a busy host, a loop of small writes and `fsync`s took 4.9 to 6.2 ms a turn, and 4.7 ms before. That write also waits while its node is cut off. Closing a file with nothing left to save takes a commit.
An `fsync` through a descriptor that has not written asks the manager. A crash marks a file that was open for writing in its last five seconds and not synced, or was mapped, even if nothing was lost.

**Formats.** A shard has a new record (`W`), and its intents a new step and a writer in `Newborn`. On the wire there are `Change::NoteWriter`, `Query::Writers`, `SaveWrites` and `Refusal::HasWriters`, and a flag each in `Create`, `Commit`, `Link` and `Rename`.

**Directories.** A file does not know its directories, so a `rename` of one searches its whole tree (`Query::Search`), with 32 questions under way. Each file that is known to have lost writes refuses one such `rename`
(`a_directory_above_a_file_that_has_lost_writes_is_refused_once`, `so_is_a_tree_of_hundreds_of_directories`). That costs a question for each directory, for each thousand names and for each file of another shard.
The `rename` waits for their managers, and its machine can move no other directory meanwhile. Moving 10,000 directories took 0.22 s among five nodes on one busy host.

[B9](B9-refusals-where-nothing-was-lost.md) has the needless refusals.

## Second review
1. **The search went ahead after 256 questions.** It is now complete.
2. **One machine's death failed ordinary calls elsewhere:** moving its last log or frame aside, or the shot that held it. Those harm no saved version, and no `close` had told the dead program that its file was whole.
   A writer that has merely gone now stops only a `rename` over another file, under any later name, and fails one `fsync`. Writes that are known to be lost are refused as before.
   The price is that `mv scene scene.old && mv new scene` goes through after a crash, as on a local disk. A restarted node's earlier process stays on the list, so that opening the file does not turn it into a known loss.
   That price was [W19](W19-half-a-file-under-a-new-name.md), and the exception has been taken back.
3. **A clean stop left a mark** on a log that was still being written, since each write listed the node again. It now saves them unlisted (`a_node_that_stops_cleanly_under_running_programs_leaves_no_mark`).
4. **A job that was run again at once was refused for good.** Its truncation was applied before the dead writer's lease had ended, and so took no mark away. The manager now looks again once the truncation's recalls are over
   (`a_job_that_is_run_again_at_once_leaves_no_mark`).
5. **An `fsync` or `close` on a healthy node took 5 s,** now and then, although its writes had been saved. It waited to leave the list, while the task that was to leave had seen another use of the file and slept until it was idle.
   Both now look again every 50 ms (`an_fsync_does_not_wait_until_the_file_is_idle_if_another_use_begins_just_then`). That this caused the stalls of appenders on real nodes is inferred from their length.

`morning_after.py` shows the second to the fourth on real nodes. Hard links share their inode's list, a marked file can itself be replaced, and the list goes with the inode. That reopening and writing a file takes its mark away stays: one appended line is enough for it.

A third review only read these changes. The list stays with the inode, so no chain of renames or links, such as that of `ln -f`, lets a dead writer's file replace another.
Removing the saved version first, or moving it aside as `mv --backup` does, went through, which was W19. A program that copies after any failed `rename`, as Python's `shutil.move` does, still puts the file in place.

## The first page of a mapping
**How it showed.** A fill waited only 250 ms for its node to be listed. If the manager was slower, a program could store to the page, and a crash then left no mark.

**Cause.** The limit was there in case the manager was waiting for that very fill, to have the file's pages dropped. But a node that has lent pages of a file that is open for writing stays listed.
So a fill that has to wait has no such pages before it, unless the limit itself has let one through.

**Fix.** A fill waits until its node is listed, with no limit, and looks again if the file was opened for writing meanwhile (`client/reader/pages.rs`).
A new manager does wait for the dirty pages of other files, which the kernel writes only if it has room for a background request. So a read ahead that has waited for 250 ms is failed, which no program sees.
At most 64 fills of one page go on waiting, and the guard has the callers of any others repeat their loads (`fuse/calls/unlisted_fills.rs`).

**Tests.** `nor_does_one_whose_first_page_was_filled_just_as_its_manager_lost_its_majority`, which was expected to fail. `writes/fills_in_a_failover.py` fails if waiting fills never give way: the shard then stands still for over 20 s, until the node loses its lease.

**Cost** (reasoned). The first load from a file that is open for writing waits out a change of its manager, as a write does. No format changes.

### Review
**A clean stop could hang, and lose writes.** An open during a stop lists no writer, so a file could have pages while its fills waited to be listed. If the manager changed just then, the new one waited for those pages to be dropped,
the drop for the fill's locked page, and the fill for the manager. The shard stood still for 20 s, and the stop then gave up its unsaved writes to other files.
Drops now go round a fill that has waited for 250 ms, so nothing rests on the argument above that it has no pages before it. `writes/fill_during_a_stop.py` hung in two runs of two without that, and lost its write in one.

These were run on real nodes, and nothing else hung or failed:
- Loads and `fsync`s in a loop on one or two nodes, beside appends, overwrites, truncations and renames of the same file. No call took over 0.3 s.
- 250 threads that each needed a cold page during a failover of 2 s: stores, `sendfile`, `write`, `read`, `recv` and `futex`. For the first four, the node was also paused for 1.3 to 4 s.
  With 800 threads, three to a page, stores, `futex`, `stat` and `vmsplice` all succeeded too.

The guard cannot repeat some of those calls. They succeed because Linux tries a fault twice, and the guard cannot catch a thread again that it has caught already, so the second fill waits.
A call whose first failed fill is its last try would give `EFAULT`. That is reasoned, and could not be provoked.

Another reviewer ran `fill_during_a_stop.py` with 9, 99 and 149 programs that stored to their pages, with and without reads ahead. Each stop ended within 2.3 s and saved the write. Only two stores were confirmed, and both were kept.
