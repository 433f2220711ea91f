# L9: a lock was released before its holder's other files were saved

**Found by** the first audit of the code, in its part on real programs.

## How it showed
Sixty jobs locked one file, updated another and exited with 0, and the counter said 32 (`programs/exit_unlocks_before_saving.py`).
A killed SQLite writer left half a transaction for good (`programs/sqlite_killed_writer.py`).

## The cause
Linux closes descriptors in order, and giving up a lock committed only the locked file. A killed holder's `unlink` could also still be under way.

## The fix
Every write and every change is noted with the thread that made it. An unlock, a downgrade, a `close` and the release of a handle all go through `Locks::save_changes_of`,
which waits for the holder's changes to names and commits the files that it has written. Writes that find no room are given up, and the unlock fails.

| Who counts as the holder | Why not, or why |
|---|---|
| The lock owner that the kernel names in a write. | It misses children, `flock`, and changes to names. |
| Everybody on the node. | Every unlock would wait for every save, and for ever if an unrelated shard is down. A lost lock would stop the whole machine. |
| **The locking process and its descendants; for a lock of a descriptor, also whoever opened the file or has it open.** | Chosen (`session/holders.rs`). `/proc` is read only if there are unsaved changes. A thread that cannot be seen counts. |

A program that has an unrelated process write for it, such as a server, is not covered. That process's own `fsync` or `close` must come before the unlock.

## A late commit in another shard
Found while fixing this. The manager of the lock and that of the data hear of a lease's end at different moments. A commit that the network had held up for a
seventh of a second could land after the next holder had read the file. Now a grant names the leases that it has displaced (`shard/locks.rs`). The new holder forgets
what it has cached, and has each shard strike those leases off before it next calls it (`session/displaced.rs`).

## Tests
In the client's `holders.rs`: `every_way_of_giving_up_a_lock_first_saves_the_holders_other_files`, `a_killed_holders_change_of_names_does_not_land_under_the_next_holder` and
`a_delayed_commit_does_not_land_under_the_next_holder_at_a_manager_that_is_late_with_the_news`. On real mounts: `holders.py`, `databases.py` and the two scripts.
The planted bugs are `unlock-before-saving`, `unlock-saves-one-file` and `displaced-holders-stay`.

## Cost
Reasoned, not measured. An unlock takes as long as saving its holder's files. A node that takes over a dead node's lock refills its caches of metadata and mapped pages,
and makes one more commit in each shard that it uses. Formats: `Change::StrikeOff` and `Done::Locked`, which is also stored in receipts.

## Review
- The displaced leases were only in the manager's memory, so its successor did not name them. The latest sixteen are now in the file's record of locks, as locks of no bytes
  (`a_new_manager_still_names_the_holder_that_a_lock_has_displaced`). That test shows the missing news; no late commit was made to land through the gap.
- An open-file-description lock counted as its locker's alone while that process lived, so a parent whose child had locked their descriptor went on writing after the loss. The call's command is now read from `/proc`,
  which costs one more read at each `fcntl` lock (`a_lost_lock_stops_the_parent_whose_child_has_locked_its_descriptor`). Where it cannot be read, the lock counts as a descriptor's.
- The waits of an unlock were read for cycles with commits, reclaiming and queued small writes. None was found.
- Read, and not tried: a descendant that has been orphaned, and has no descriptor of the locked file, no longer counts as the holder.
