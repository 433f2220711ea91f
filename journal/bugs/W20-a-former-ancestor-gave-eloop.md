# W20: A former ancestor, looked up below a directory, gave `ELOOP`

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

That machine's moves between directories still wait for those ten seconds. If the second walk is hindered for as long, its program gets `ESTALE` (reasoned).
`kernel/rename_beside_a_held_lookup.py` shows that wait, at 10.5 s, and it is among the known issues. A shorter limit was not tried. The kernel walks again only once, and may have done so already,
so a repair that is merely slow would then give programs `ESTALE`.
