# W20: A former ancestor, looked up below a directory, gave `ELOOP`

**Found by** the test `moves_that_a_stopped_node_has_missed_are_found`, on an overloaded host. The records do not say who ran it.

## How it showed
`moves_that_a_stopped_node_has_missed_are_found` failed once on a host with a load of over 300. A program held a directory open while its node was paused. Another machine moved that directory's parent
elsewhere, and then its grandparent into it. Looking the former grandparent up in the held directory gave `ELOOP`.

## The cause
The kernel still had the grandparent above the directory, and refuses to make a directory its own descendant. Unlike `ESTALE`, that error is not tried again.
A walk waited only 250 ms for the repair of a directory further up, and the repair takes longer if the host is busy or a `rename` holds the kernel's lock.

## The fix
A lookup that finds a directory which the kernel has above it waits until the directories between them have been moved (`fuse/src/tree/walks.rs`).
It gives up after ten seconds, because it holds a directory's lock, which a `rename` that hinders the repair may be waiting for.

## The tests
`a_former_ancestor_is_found_below_a_directory_though_the_kernel_cannot_move_that_for_seconds` failed in two runs of two without the fix.

## The cost
Each lookup of a moved directory walks the node's record of its ancestors (reasoned). No format changes.

## Review
**`ELOOP` came back beside one more `rename`.** One into the held directory took the kernel's lock on all moves, and kept it while it waited for the lookup's lock. So the repair could not be made, and after ten seconds the lookup failed as before.
It now gives `ESTALE` then. That makes the kernel let go of its locks and walk again, so that the `rename` and the repair go ahead. `and_though_a_rename_into_that_directory_waits_for_the_lookup` failed in two runs of two without that.
A lookup also waited only once, so a second move that made a new loop gave `ELOOP` at once (read, not run). It now waits each time.

## The wait of ten seconds
**How it showed.** That machine's moves between directories waited for those ten seconds (`kernel/rename_beside_a_held_lookup.py`), and a second walk that was hindered for as long would have given its program `ESTALE`.

**Cause.** Both walks waited in the lookup, which holds the directory's lock.

**Fix.** After one second the lookup gives `ESTALE`, and notes that its thread will walk again. The second walk is held where the kernel checks the caller's right to the directory, with no lock and no limit, until the repair is made.
A thread that is known to be in its second walk already still waits for ten seconds, since the kernel allows no third.

**Test.** That script, which showed the wait in two runs of three without the fix. Its calls now end within 0.1 s of the slow `rename`. No call is slower, and no format changes.

**Not covered.** A walk that an unrelated `ESTALE` has already sent round once, and that then meets such a loop and a repair that is hindered for a second, fails with `ESTALE`. No request says which walk it belongs to.
`kernel/loop_in_a_repeated_walk.py` shows that, with a link in another file system that is stale once. Without that, or without the slow `rename`, the same call succeeded.
On a node that is not root, the second walk is held for only a second, and then waits in the lookup as before (reasoned).
