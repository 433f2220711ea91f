# N140: The new mount took a thread's second `chmod` for its first

Found by the drill `a_cluster_with_both_mounts_breaks_no_promise`, in one of about 60 runs. It needs no fault.

## How it showed
An `fsetxattr` on a directory gave `ESTALE` after 10.25 s, and an `fchmod` beside it took as long. Other machines were changing the directory's mode too.
Three threads that did only that, on two machines, showed it within 25 s, on a file as well.

## Cause
Nothing voids the answer to a `chmod`. So newer rights wait until its caller has let go of the inode's lock, or is no longer seen in such a call (`await_taking`).
Here the `fsetxattr` had the lock, and was waiting for those rights. The caller had long returned, but was seen in its next `fchmod`, which was waiting for the lock.
The node's own threads could be mistaken in the same way, since one runs errand after errand. That form was only read.

## Fix
A thread that looks up, opens or asks about the inode has taken its last answer in, and so has an errand that has ended. Neither is waited for beyond the first 250 ms.

## Test
`a_second_change_of_mode_is_not_taken_for_the_first`, in `steps.rs`, fails without the fix. The model gives each errand a new thread, so it cannot show the second form. The three threads passed three runs of 25 s.

## Cost
One more look into the table of vnodes for each of those requests. No format changes.

## What is left
The thread may send no such request between its two changes. A second test shows that, and is expected to fail. The drills open the file anew for each change of rights.
A thread that is asleep in its call has usually taken the answer in. But it may also not have been sent it yet, and to go on then would put old rights back.

## The second fix
The node now sees in the kernel's own copy that an answer has been taken in ([inode-lock.md](../inode-lock.md)). It looks at no thread, so the first fix and its `ESTALE` have gone. Both tests pass.
