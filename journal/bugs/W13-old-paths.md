# W13: `getcwd` gave the path from before a move

**Found by** the second outside check of the promises. Other old paths were known bugs already, and the records do not say who found those.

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

Dead nodes, frozen guards and owners are now under [W4](W4-pages-with-no-guard.md).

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

## Four more forms: fixed
- **After or between long writes.** No thread is spared any longer, since its write is finished for it ([W17](W17-what-a-hold-does-to-programs.md)). Tests: `path_straight_after_a_long_write` and `starved_in_a_write`.
- **A thread with a working directory of its own.** Every thread is compared with its process by `kcmp`, and only one that differs is looked at in `/proc` (`guard/directories.rs`). Test: `thread_with_its_own_directory`.
- **A name that is not right ten seconds after the return.** The node let every program go. It now lets go only those whose names are confirmed, and looks at the rest each second (`tree/confirm.rs`). Test: `slow_repair`, which gave the old path before.
- **A guard that is killed while its node is paused.** The reserve took the work for done once the pages had gone. It now also acts if the guard has ended. Test: `guard_is_killed_during_a_pause`.

**Cost** (reasoned). Each search for working directories lists every process's threads. `getcwd` waits for as long as the shard of a name above it is down, if its node has also had a lapse. No format changes.

## What is left
- **`/proc/PID/cwd`** (`link_in_proc`). Forced, as a reviewer confirmed in Linux's source. `proc_pid_readlink` calls `d_path`, which follows the kernel's tree and calls nothing of FUSE's. Any process of the machine may ask, so a hold would have to trace them all.
  To drop the name gives the same path with ` (deleted)` after it, which is wrong even if nothing has moved.
- **A program that is being debugged** (`debugged`). It cannot have a second tracer. It could be stopped together with its debugger, for the whole absence. That was not tried.
- **The moment after a guard is killed.** Its hold ends with it, so a `getcwd` that was waiting goes through. The reserve cannot trace a thread before that, and looks only four times a second.
- **A guard that gets no core** (`starved_guard`). See [L14](L14-dirty-pages-of-a-paused-node.md#what-is-left).

## Tests of narrower forms
In `kernel/getcwd_beside_an_old_name.py`, `getcwd` gives `ENOENT` with no fault, because the directory's old name is looked up while another machine moves it.
No test was tried for a directory that is removed just as another is moved into it.

## On the present mount
Three forms were a standoff: two committed changes, each with the lock that its kernel needs in order to follow the other. After 100 ms one was answered with its work undone. `lab/kernel`'s `movers.rs` has all three.

| Form | Cure | Passed over |
|---|---|---|
| An `rmdir` beside a move | Only the following of the *removal* gives way. It has lost nothing, since `lookup_fast` drops the name before `lookup_slow` takes the parent's lock. | A turn for each `rmdir`, which costs `rm -r` a call for each directory. |
| A mover that cannot be seen, as through io_uring | No mover goes ahead without its turn any more. It is sent back, and `do_renameat2` repeats it for io_uring and 32-bit programs too. A caller in the kernel that does not repeat gets `ESTALE`. | Telling such callers apart. |
| A turn that was lost with its manager, or in 3 s of silence | From level 8 the turn is a token. It is granted under the rules of the roll, kept through the roll call, and recalled where it used to run out. | A pause in each new term, which is one more timer that ends in going ahead. |

A move of a directory now waits for the roll call of each shard whose turn it needs.

### Two limits
**The old name is looked up during the move.** `fuse_dentry_revalidate` has three kinds of answer (`fs/fuse/dir.c`, 6.1 and 6.12).
- "Gone", or any other error, makes `lookup_fast` call `d_invalidate` on that dentry, wherever it has been moved meanwhile. `getcwd` gives `ENOENT` for an unhashed dentry (`fs/d_path.c`), and asks nobody. Only a later lookup hashes it again.
- `EINTR` and `ENOMEM` keep the dentry, but go to the program, whose `stat` would then fail needlessly.
- "Still there" is false, and `O_PATH` or `mkdir` sends nothing more that could put it right. The same request also comes for a name that the kernel lacks, and then that answer moves the directory back.

No notice renames a dentry, and the node cannot keep the question from being asked: a thread may have found the dentry long before it sends its request. W41 is the same drop.

**A mover loses its lease in the middle of its `rename`.** Its turn must end with the lease, or a dead machine would stop all moves. Its kernel keeps the locks until that `rename` is answered, and the change may have been made.
If another machine commits a move meanwhile and the first returns, each needs the other answered first. Linux sends nothing after a `rename` has succeeded, so neither program can be held.
To answer `ESTALE` and hold Linux's second try, that try would have to be told the old names, while the machine's other programs are told the new ones through the same dentries. So the 100 ms remain for this case. No test forces it.

### A second try goes ahead again (N321)
"No mover goes ahead without its turn" did not hold up. A second try whose directories have been moved meanwhile needs another turn, and Linux does not try a third time, so the program got `ESTALE`.
`three_nodes_shuffle_the_directories_that_their_programs_work_in` met that in its first run. So for a while such a try went ahead, which `a_second_try_in_other_directories_waits_for_its_turn_too` shows to be wrong.

| Option | Verdict |
|---|---|
| Keep the root's turn, and take the further ones while holding it | That keeps out moves between directories, but not a move within the new directory. It would still have to go ahead, or fail. Not built. |
| Take each directory's turn as the second try walks through it | Its last check before the locks cannot be told from one under them. Not built. |
| **A mover that is sent back takes the turn of the whole tree** | Chosen. Wherever its paths lead, nobody else is moving. It needs level 8. |

A move that has the root's turn is kept from that already. One within another directory takes a share of the whole tree first, which any number can have. That costs it one more call, and it now waits for the root's manager too.
No mover goes ahead without a turn any more. A second try that has stood still for 3 s has lost its turn, and gets `ESTALE` if it is then in somebody's way. So does one whose paths both end with `..` and a name, and both lead elsewhere, since Linux may take its locks with no request.

These are moves a second within a directory, in three runs in turn, with a development build and five nodes on three cores. The host's load was over 200, so they show only that the cost is not large.

| | Before | After |
|---|---|---|
| One machine | 204, 192, 138 | 294, 161, 137 |
| Five, each in its own directory | 573, 519, 447 | 704, 442, 474 |
| Five in one directory | 113, 115, 231 | 129, 78, 179 |
