# W6: Ordinary programs failed with no fault

**Found by** the first audit of the code, in its part on real programs. The journal had already admitted the `ESTALE`, and the records do not say who found that.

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

## Review
**Found: the fix let in callers who had no right.** Managers judge only calls that the kernel has allowed already, so they can afford to guess in a caller's favour. Here nobody has checked before, and the same guesses opened another user's file:
- A thread of io_uring shows the groups that it was made with, so a program that had left the file's group got in.
- Root was given every capability if the node could not see it in `/proc`, though it had none.

This check now counts only what is certain (`certain_caller_of` in `fuse/src/credentials.rs`). It knows a thread of io_uring by its blocked signals, because a program can rename one.
`security/create_race.py` got in by all three of its ways before, and by none now. The cost: such callers can again get `ESTALE` in this race, if they need a supplementary group, an ACL or a capability.

Read against Linux's rules, with nothing found: the ACL's mask, the access modes, sticky directories, user namespaces, and a change of rights during the check. The second and third fixes were only read, and their scripts run.
Read, and not run: the node empties the file for `O_TRUNC` before the kernel has asked its security modules. It did that before this fix too.

## Second review
The child of `posix_spawn` blocks every signal while it opens files, so it can be taken for a thread of io_uring. Three users on three machines raced for 200 names by a supplementary group, that way and by `open`, and none got an error.
