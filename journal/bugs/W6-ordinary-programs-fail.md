# W6: Ordinary programs failed with no fault

## How it showed
1. Users who shared a directory through a supplementary group created and removed one lock file. About 1 in 200 `open` calls with `O_CREAT` gave `ESTALE`.
2. A job waited for `shot/done` and then ran `tar` on `shot`, which said "file changed as we read it".
3. After `cp in out; touch stamp`, the stamp was older than the copy, so `make` ran steps again.

## The cause
1. When another machine wins the race to create a file, the kernel checks no permission on it. The node knew only the caller's first group, so it sent the kernel back with `ESTALE`, and the kernel tries only twice.
2. A node used its copy of a busy directory's times for 750 ms, even after it had seen a newer name there.
3. Writes were stamped by the fine clock, and "now" by the kernel's coarse one.

## The fix
1. The node checks the mode, the ACL and `fs.protected_regular` itself, with the groups and capabilities that managers already go by (`fuse/src/calls/create.rs`). Both use one function, `Caller::has_access`.
   It still leaves to the kernel a file with a setuid bit, something that is not a file, and a caller whose right it cannot be sure of.
2. An answer that shows a name or a listing ends the node's timed copy of that directory's attributes, unless it brings new ones. Calls that were already in flight cannot bring the old copy back.
   Times can still lag in a directory in which the node has seen no newer name, as docs/semantics.md says.
3. The node's clock gives "now".

## The tests
`known/shared_create.py`, `programs/tar_after_handover.py` and `programs/touch_goes_back.py` first showed it, and are now marked as fixed.
The scenario `users_who_race_to_create_a_file_open_it_only_if_they_may` adds an ACL, and a stranger who must never get in.

## The cost
By reasoning: in a directory that other machines are changing, a lookup that goes to the manager is followed by one more question for the directory's attributes.
