# W34: a killed program's change left its own kernel with the old size or owner

**Found by** a tester of the clients.

**How it showed.** A job was killed in `ftruncate`, `posix_fallocate` or a write with `O_DSYNC`, while that waited for a third machine. The file grew from 10,000 to 40,000 bytes, as it may.
Seconds later, on the job's own healthy machine, `sendfile` ended at 12,288 bytes and loads past that gave `SIGBUS`. After a killed `chown`, the new owner got `EPERM` from `fchmod` there.
The new test showed that a killed shortening left the old size too.

**Cause.** A manager sends no notice to the node that has made a change, since that kernel takes the size and the owner from the answer. A killed caller is answered with `EINTR`, which brings neither.

**Fix.** The node then does what a recall would have made it do: it sends a notice of the file's present size, and has the guard ask for the attributes (`client/session/unheard.rs`).
That happens if the caller has gone when the manager's answer comes, or goes while the rest of its call waits, as for a drop of pages.

Other machines can see the change a moment before this kernel does. So they can while a live caller waits for its answer.

**Tests.** `kernel/killed_resize.py`, whose five calls all fail without the fix. In `protocol/client`: `a_kernel_hears_of_a_change_whose_caller_was_killed_before_the_answer` and
`and_of_one_whose_caller_was_killed_while_its_own_machine_dropped_pages`. No test kills a caller in the mount's own last waits, after the client has returned.

**Cost** (reasoned). One notice and one question of the guard for each such killed call. No format changes.

**Tries to break the fix.** A tester who did not write it found nothing, on real mounts. Callers were killed at random instants in `ftruncate`, `fallocate`, punches, writes and `chown`, with and without short pauses of another node.
Then the file was either left alone, or at once rewritten from the same machine or another, and appended to. `sendfile`, a mapping and reads on two machines agreed after all 2,300 kills.
Without the fix, 79 of 524 were wrong. That load compares sizes and contents, and not owners.
