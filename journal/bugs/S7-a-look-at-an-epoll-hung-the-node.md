# S7: a user could hang his machine's node with an epoll descriptor

**Found by** a reviewer of the fix for L13.

**How it showed.** In a review, with no fault. A program called `epoll_wait` with a buffer whose page did not come. It then saved a store to a mapping, or opened a file that it had locked with `flock`.
The node answered nobody from then on.

**Cause.** In both cases the node reads the `fdinfo` of each of the program's descriptors, and did so under its own lock. For an epoll descriptor that waits until the events have been copied out.
A page of a user's own FUSE mount would do, or one that the node itself has to fill.

**Fix.** Those looks run on a thread of their own (`glance.rs`), which the node gives up if it finds it asleep after 100 ms. It then takes the safe side: the program may be making a direct read, or may have the locked file open.

**Tests.** `kernel/direct_readers.py`: `beside_a_held_epoll` and `lock_beside_a_held_epoll` both hung before.

**Cost** (reasoned). A thread for each look. While one is stuck, all others take the safe side, so write-backs are slower, and a bystander of a lost lock can get its holder's error. No format changes.

**Not tried.** A user can still keep the node for 100 ms at a time, again and again. `position` and `is_any_dying_in_call_on` each read one `fdinfo`, that of a call's own descriptor, and were left as they are.

## Review
**Such a program also stalled the search for the holders of old locks after a restart,** even if it had never used the mount. A `flock` from before the restart then stayed in the way on that machine after its holder had ended.
That search now passes over a descriptor whose inode has another number, and reads the rest through an `O_PATH` descriptor of its own, whose `fdinfo` never waits.
`kernel/direct_readers.py restart_beside_a_held_epoll` fails without that. Only a node that may not follow the links in `/proc` still reads the program's own. No format changes.

Both callers of `glance.rs` were read, and both take the safe side when a look is given up. The guard does not use it.

**The safe side was taken too readily.** A look that merely slept at some lock of the kernel was given up after 100 ms, and a stranger to a lost lock was then refused as its holder.
That is the likeliest cause of one failure of `children_of_a_holder_change_nothing_after_a_restart`, on a host with eight times as much load as cores, but it was not traced.
A look is now given up at once only if it sleeps in an `fdinfo`, and otherwise when it has been found asleep six times (`a_look_that_only_sleeps_for_a_while_is_not_given_up`).
So the node can stand still for 0.6 s at a look that is stuck elsewhere (reasoned). Under the node's lock no link is followed, since that may wait for an `exec`; an attempt to show such a wait on Linux 7.3 failed.

## Second review
**A user could still stop the node for minutes, with no fault.** The `fdinfo` of an epoll descriptor has a line for each watch, and is made anew for each copy of the descriptor. A look that never slept was never given up.
It is now given up after 250 ms of processor time (`lock_beside_a_large_epoll`, which showed a node silent for 30 s).

**Shorter looks, one after another, cost the node its lease.** With 300 threads that opened a locked file, and looks of 100 ms, the council ended the lease three times in 20 s, and another program lost its `flock`.
After a look that has worked for over 10 ms, or has waited for an `fdinfo`, the node now rests for four times as long. Meanwhile an `open` or a write-back takes the safe side without a look. Time without a core does not count, so a busy machine causes no rest.
`many_slow_looks` fails without that. By hand, the 300 threads then caused no lapse, with looks of 100 ms or of 15 ms.

**Cost** (reasoned). A program that opens a locked file during a rest is not noted as a stranger to the lock. If that is then lost, the program can get its holder's error, and after a restart it keeps the lock in the way until it closes the file. No format changes.

**Open, and only read.** The look that decides who gets a lost lock's error takes no rest, since the children of any program with a large inotify descriptor would then be refused. It is made only while a lock is lost or in doubt.
No way was found for a user to bring about the sleep of 0.6 s. `a_look_that_only_sleeps_for_a_while_is_not_given_up` was run against the older code, and fails there.

## Third review
**How it showed.** On a host with twelve times as much load as cores, `children_of_a_holder_change_nothing_once_its_lock_is_lost` refused a stranger to a lost lock, and then that one's parent too.
The log does not say why. Two causes give exactly that, and each was reproduced on purpose. Neither was caught by load alone.

**A thread had the number of a holder that had ended.** The node asked to which process the number of the lock's opener belongs, and refused that process and all its descendants for as long as the thread lived.
This is the likelier cause. Numbers came round every few seconds in that run, one opener had ended, and the test program, from which every scenario descends, starts threads all the time.
The opener of a descriptor's lock is now compared as the process that it was, and a locker whose number belongs to another process's thread counts as gone.

**A look that was given up counted as a yes,** and so did every other until it had ended. An epoll descriptor keeps its reader waiting also while its program merely has no core.
No ancestor in that run is known to have had one, and in a minute with ten busy programs on each core no look was ever found asleep.
The node now tries a second way when the first is stuck or resting: it follows the descriptors' links, which no epoll can hold up. That look outlasts 10 s of sleep at other locks of the kernel, and is given up soon only if it waits for an `exec`.

A thread also counted as hidden, and so as a holder, if one of its ancestors ended while the node was reading them. The node now begins again. That was only read, and has no test.
Of what remains, `strangers_to_a_lost_lock.py many_descriptors` showed the limit on descriptors.

**Tests.** `outside/strangers_to_a_lost_lock.py`: `thread` and `epoll` both refused the stranger before. Both also check that the lock's heir is still refused.

**The limits on processor time, and the rests** (from the second review) are sound. Time without a core counts for neither, so load alone does not bring them about.
But they had two costs for innocent programs: a child of a program with a large epoll descriptor was refused, and whoever opened a locked file during a rest was not noted as a stranger. The second way now answers in both cases.
Their finer tick also gave up a look after five glimpses of a wait within 100 ms, or thirty of a sleep however far apart, which is harmless now that it is not the last word.

**Cost** (reasoned). A second thread can be stuck. If following a link sleeps somewhere else, as at a dead NFS mount, the node stands still once for 10 s. No format changes.

Another reviewer read these changes and found no fault. Both cases passed three times on a busy host.

## Reused numbers and many descriptors
**Fix.** The locker and the opener are noted with the inode of a pidfd, which no other process of that boot has. Their start times would serve on older kernels too, but reading those waits for an `exec`.
The limit of 2048 descriptors is gone, and only that on a look's processor time is left. While looks are slow, a change goes by a verdict that is up to half a second old.
The lineage of each lock's holder is no longer walked for each verdict, with which 600 deeply nested holders could keep the node for seconds.

**Tests.** `strangers_to_a_lost_lock.py`: `many_descriptors` failed before. `process` gives a stranger the number of an ended locker.

**Cost** (reasoned). Three more system calls for each `open` and each lock. The notes of locks have three more numbers, and older notes are still read.

## What is left
| Form | |
|---|---|
| A program with so many descriptors that a look at it and its ancestors takes over 200 ms (`endless_descriptors`), or looks that are both held up | Not tried. The call could wait for a look that runs outside the node's lock, but every caller of `acts_for` would have to be able to wait. Only the first has a test. |
| A reused number before Linux 6.9 | Not tried, and no test can show it on a later kernel. |

## Tests of narrower forms
In `security/many_mounts.py`, a program with 32,768 mounts opens a file on which it has an `flock`. The node reads its whole table of mounts, and a stranger's `stat` waited for about 0.6 s.
No test was tried for an `epoll_wait` and an `exec` that are both held up, or for a look that sleeps at a descriptor.
