# W13: `getcwd` gave the path from before a move

This entry also has the cases of W4 that concern names and owners.

**How it showed.** Two machines each kept moving a directory in which a program of the other worked. After one machine's `rename` had returned, `getcwd` on the other gave the old path.
So it did for as long as a node was paused or cut off (W4). After a `rename` whose program was killed, it gave `ENOENT` or the old path for up to a minute.

**Cause.** `getcwd` follows the kernel's own tree and sends no request. The node repairs that tree before the other machine's `rename` returns, but the repair needs the kernel's lock on renames.
A local `rename` holds that lock until the other machine has repaired its own tree, so one of the two had to give way, and answered with its repair undone.
A node that is away repairs nothing. And after `ENOENT` or `EINTR` the kernel drops both names of a `rename` (`fuse_rename_common`), while a killed program's change may still be made and is announced to every node but its own.

**Fix.** `getcwd` now waits. The guard traces the programs that work in the directories concerned, lets them run, and keeps them only at that call (`guard/process/paths.rs`, `guard/hold/workers.rs`).
- A node that must give way has them held first, and lets them go when its repair ends. So does one whose repair has taken two seconds. A `chdir` into such a directory waits too.
- At a lapse the guard does so by itself, for every directory but the top one. The node lets them go when it has confirmed and repaired the names above all working directories, or after ten seconds of trying.
  So the guard now has a deadline from the first directory on, and not only while a file is open for reading.
- A change that ends with `ENOENT` or with its program's death starts a repair, and another once its outcome is known (`tree/own_changes.rs`).

To fail the local `rename` instead, as was first suggested, cures nothing when both have been applied, and that is the case which showed.

**Found on the way.** Once the guard reached the mount through a link in `/proc`, its walks from the top failed, so no move to the top directory was followed. `a_directory_is_followed_to_the_top_of_the_mount` shows that.

**Tests.** `outside/getcwd_amid_moves.py` and `record/stale_on_absent_node.py pause_node getcwd`. In `moves.py`, `getcwd_waits_for_a_node_that_is_away_while_other_calls_go_on`
and `getcwd_is_right_after_a_move_whose_program_was_killed`. Each fails without its fix.

**Cost** (reasoned). While a node is away, `getcwd` waits even if nothing has moved, and a held program's other system calls are slower. Every node whose mount has been used has a guard, and tells it of each renewal.

**What is left.**
- A program cannot be held if it is being debugged, or if the guard is dead, frozen or without root. A thread that has a working directory apart from its process's is not looked for. `/proc/PID/cwd` is not held.
- On a dead node's mount, `getcwd` gives the old path until the next node detaches that mount, which the service does within a second. The guard could make it fail by dropping each name, but that notice needs the parent's number,
  which a dead mount does not give. It could put a clone of the mount in its place, but that races with the next node's start and with `umount`. Neither was tried.
- A new owner's `fchmod` is refused while the node is away. `notify_change` calls `fuse_setattr`, whose `setattr_prepare` goes by the kernel's copy of the owner before any request is sent, and no notice can change that copy.
  It could be held like `getcwd`, by tracing every program that has any file open for the whole absence. That was not tried: the answer is an error, and nothing is changed.

## Review
`kernel/old_paths.py` has the new cases. On a node that is cut off, `getcwd` waits and then gives the new path.
- **Found:** `larkfs status .` hung on such a node, since it called `getcwd`. It now reads the link in `/proc`, as an old path names the mount just as well. `status_from_inside` shows it.
- **Found:** a program that only works in the mount, with no file open there, had its `write` to a full pipe cut short at a lapse: 65,536 bytes of 1 MiB, where all were written before this fix.
  That is [W17](W17-what-a-hold-does-to-programs.md), which this fix had widened. A thread in such a call is now stopped only once it has been seen to have left it.
  That lets through a `getcwd` which follows at once, or comes between such writes. `path_straight_after_a_long_write` shows it, and it is a known issue: lost output is worse than an old path.
- The debugged program, the thread with its own directory and `/proc/PID/cwd` all give the old path. They are now known issues, with tests.
  Looking at every thread's directory would cure the second, but would make each search many times longer, and so every hold later. It was not built. The limit of ten seconds was not tried.

Pipelines, job control, `gcc` and `gdb`, all working in the mount, ran through three pauses without a failure.
`getcwd_amid_moves.py` passed 15 times, 12 of them four at a time on two busy cores. It could still fail if a node lost its lease while its guard got no core.
