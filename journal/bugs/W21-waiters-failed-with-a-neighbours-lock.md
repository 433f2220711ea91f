# W21: programs that only waited for a lock failed when their neighbour lost it

**Found by** a reviewer who read the changes to the client and the manager, and aimed at them.

**How it showed.** Several jobs of one machine used `( flock 9; work ) 9>lock`, as the manual of `flock` suggests. The machine was cut off for a few seconds, and another took the lock meanwhile.
The jobs that had been *waiting* then got `EIO` from `flock`, and since that idiom checks nothing, they did their work with no lock at all, beside the former holder. Jobs that began afterwards failed at `9>lock`.
A program that had an SQLite-style file open between two transactions could never use that descriptor again.

**Cause.** A lost lock failed every descriptor of the file that was open for writing or had ever been used to lock. A new attempt to lock also took the failure of the holder's unsaved writes for its own.
And `9>lock` opens with `O_TRUNC`, which is refused while any lock on the file is lost.

**Fix.** A descriptor is spared if it has been used to lock, its owner holds nothing, and none of the dropped writes or stores can have come through it (`Session::give_up_writes`). It is then like one that was opened just after
the loss: it writes nothing until the lost lock has been given up, or it has a lock of its own. `O_TRUNC` of a file that is empty already only sets its time, which is refused to the holder of a lost lock and to nobody else (`Changes::touch_if_empty`).

**Test.** `those_who_only_wait_for_a_lock_do_not_fail_when_their_neighbour_loses_it`, in `locks.rs` of `protocol/client`. The script `waiters_beside_a_lost_lock.py`, which also caught two mistakes in the first form of this fix.

**Cost.** None that is known. No format changes.

**Left as it was.** A descriptor for writing that has never been used to lock still fails, since it may be the holder's. So does `O_TRUNC` of a lock file that is not empty, which keeps a shell from running the job.

**A waiter for an `flock` still counted as a holder,** since it has the file open. It could change no other file, and a program that logged while it waited died of that. That is cured below.

## Review
On real nodes, a holder kept a second descriptor that it had once used to lock, which is the kind that is now spared. After losing an `flock` or an `fcntl` lock it could not write, truncate, allocate or lock through it,
nor open an empty file with `O_TRUNC`. What it stored to a mapping just before it was killed did not land.

The holder of an `flock` could *read* through that descriptor, as it always could through one that had never been used to lock. That breaks D39, and is now in the known issues with a test. It gets the present bytes, and can change no file.
No fix has been tried: every process that has the file open counts as a holder of an `flock`, so the rule for changes would refuse every reader on the machine.

That `O_TRUNC` of a lock file with contents is refused breaks no promise. The documents say so, and those may be the next holder's bytes.

## The second fix
`/proc` does not say which handle a descriptor has, but `kcmp` says whether two have the same. So the node counts the different handles on the file that a thread's process and its ancestors have, each for the eldest that has it.
If none has more than it has opened for itself as a *bystander*, none has the lock's (`Holding::may_be_among`). One that has since been sent the lock's descriptor has one too many, and is a holder.
With holders told from other readers, the true holder is refused the locked file through every descriptor ([W24](W24-reads-under-a-lost-lock.md)).

**Tests.** `waiters_beside_a_lost_lock.py log` and `the_holder_of_a_lost_flock_reads_through_no_other_descriptor` failed before. `strangers_to_a_lost_lock.py waiter` and `sent` try both sides of the count.

**Cost** (reasoned). A `kcmp` for each further descriptor of the locked file. A program that opens a locked file for the second time has its ancestors looked at too. No format changes.

## Review of the second fix
**The count missed a holder.** A bystander that had passed its own descriptor on, and closed it, could be sent the lock's and still have only one. It then changed files under the lost lock, which it could not before that fix.

Each `close` sends a `FLUSH`, after the descriptor has gone. So a bystander's handle now counts only until its process closes a descriptor of it (`Session::note_closer`).
A shell does that to each file that it opens, after a `dup2`. It stays a bystander if it has as many handles as before, and `kcmp` shows that none is one of the lock's opener, which must not have closed its own.
A handle of which a descriptor was closed before the lock was taken is compared with the lock's own descriptor, while the locker waits. Where the node cannot tell, the program counts as a holder, as it did before the second fix.

**Tests.** `strangers_to_a_lost_lock.py exchanged` has three orders of those steps, and all three failed before. `shell` is the other side.

**Cost** (reasoned). Each `close` reads its caller's status in `/proc`, and a bystander's has its descriptors looked at, with those of up to eight openers. Taking a lock looks at each shell that has the file open, for at most a second. There is a new false error, in the second row below. No format changes.

## An exchange with the opener
**How it showed.** A process opened a file, left the descriptor to its child, and closed it. The child locked. A bystander sent its own descriptor to that opener, was sent the lock's, and could change files once the lock was lost.

**Cause.** The opener was taken to have the lock's descriptor unless it closed one *after* the lock. So the bystander's was compared with the wrong one.

**Fix.** If the opener has closed a descriptor before another process locks, it must then be seen to have each handle of the file that the locker has (`Session::has_all_handles_of`). A shell does.

**Test.** `strangers_to_a_lost_lock.py exchanged_with_the_opener` failed before. `waiters_beside_a_lost_lock.py` is the other side.

**Cost** (reasoned). `( flock 9; work ) 9>lock` has the descriptors of two processes looked at. If the node is resting from looks just then, or the locker has opened the file a second time, shells that open it later count as holders. No format changes.

## A descriptor that is sent after a restart
**How it showed.** A bystander from before a restart closed its descriptor, was sent the lock's, and overwrote the next holder's save. If the sender then ended, the lock was even forgotten.

**Cause.** A dead mount sends no `FLUSH`, so the bystander still had as many handles as it had opened. The search for those who keep an old lock passed over bystanders altogether.

**Fix.** Nothing can be opened on a dead mount. So at its start the node takes a copy of each bystander's descriptors there, with `pidfd_getfd`, and any that `kcmp` later finds to be none of those may be the lock's (`fuse/old_handles.rs`).
So may one that is the locker's only handle. A program that is sent nothing is judged as before.

**Tests.** `strangers_to_a_lost_lock.py`: `sent_after_a_restart` and `handed_over_after_a_restart` failed before. The latter and `sent_before_a_restart` also check that a true bystander is spared, and that the lock ends.
By hand, five shells with `exec 9>lock` went through two restarts beside a holder. All could make directories, and the copies were gone once the holder had ended.

**Cost** (reasoned). The copies keep the old mount's memory until the last old lock of a descriptor has gone. No format changes.

## Review of those two fixes
**The copies could hang the node.** With the old mount's reserve guard stopped, a restarted node hung at its first read, lost its lease, and could not be killed. Without the copies it served.
Starting a guard closes the child's share of each descriptor, each `close` sends a `FLUSH`, and a mount that a stopped process keeps alive answers none.
The copies are now in a table of descriptors that one thread has to itself, so no child gets them, and they do not count against the node's limit.
`strangers_to_a_lost_lock.py beside_a_stopped_reserve` failed before. What remains is in the table below, and is less bad than the overwritten save.

**Queues of shells.** 84 shells opened lock files before a lock, during it and after its loss, beside `bash` and `dash` holders in seven forms. `( flock 9 ) 9>lock`, `exec 9>lock; flock 9`, `flock lock command`,
a group in braces and a shell with two descriptors gave none of them a false error. Where the locker had opened the file a second time, as in `flock 9 <lock`, the 12 that came after the lock could not make a directory, and could before the fix.
That form is rare, and the error is on the safe side, so the fix stays. With a crash in place of the pause, none of the 84 was refused.

## Review of the table of its own
**A signal could be lost.** The node's handlers for `SIGTERM`, `SIGINT` and `SIGHUP` pass the signal on through a descriptor, and Linux may run them on any thread. The one with the copies has no such descriptor.
A node that was stopped, sent `SIGHUP` and continued missed 4 of 150. The threads that fetch a waiting write ([S8](S8-waiting-writes-took-memory.md)) had the same fault, by reading.
Both now block those signals before they leave the shared table (`fuse/own_table.rs`), and none of 150 was missed. `strangers_to_a_lost_lock.py told_to_stop_after_a_restart` failed before.

**The node that cannot end.** That takes a restart while an `flock` is held beside a bystander, and an old guard that somebody keeps stopped or frozen, as with a debugger. No way was found in which larkfs or its package does that.
It harmed no data: the killed node's mount failed at once, another machine saved the file after 1.8 s, and a new node could be started beside it. By reasoning, systemd would not start that one until the guard had gone on.

Only read: nothing else on either thread logs, or uses a descriptor that it has not opened. `close_range` is older than Linux 6.6, and the package's service filters no calls and drops no capabilities.
One program with 1,024 descriptors of a locked file can use up the copies, which the table below has.

## Review of the blocked signals
A tester found no fault. A real node went through six restarts, by `SIGKILL`, `SIGTERM` and `SIGINT`, each with one more holder and four more bystanders, so that it had 480 copies in the end.
Each of its threads was offered `SIGHUP`, running and stopped, and none of 254 was missed. Guards were killed and replaced, and no copy was seen in their tables or in the node's shared one.
All 24 bystanders could then make a directory, none of the six holders could, and the copies went when those had ended.

The package's units filter no system calls and drop no capabilities, so they allow `close_range`, `pidfd_getfd`, `kcmp`, `process_vm_readv` and `ptrace`. That was read, and `make test-package` passed at `561b9b56`.

## What is left
| Form | |
|---|---|
| A program whose own descriptor was opened by another, which has since closed it, counts as a holder (`strangers_to_a_lost_lock.py heir_of_a_waiter`) | Not tried. An `ioctl` on a copy from `pidfd_getfd` would name the handle, but the node would have to wait for its own mount. |
| So does one that has closed a copy of its own descriptor, if the lock's opener no longer has that one's (`shell_beside_an_heir`), or the machine has over eight such locks on the file | Not tried; the same cure would serve. Nothing is left to compare its descriptor with, and this is the safe side. |
| A bystander that is sent the lock's descriptor before the restart does not count, if the locker has none by then, has a second handle, or descends from it (`handed_over_before_a_restart`) | Not tried. Nothing is left to compare its descriptor with. The copies would have to be taken when it opens the file, by a process that outlives the node, and they would keep each file open. To count all such bystanders as holders would fail far more programs. |
| Nor does one that is sent it later, on a node that is not root, or beyond 1,024 copies | Not tried. Such a node may not be allowed copies, and they would keep the old mount in use, and with it the locks of hidden heirs ([L24](L24-an-unseen-holder-after-a-restart.md)). |
| While a guard of the old mount is stopped, a node that has copies cannot finish ending (`killed_beside_a_stopped_reserve`), nor, by the code, replace itself | Not tried. Closing a copy waits for that guard, as the bystander's own `close` does. Another process would have to hold the copies. |

## Tests of narrower forms
In `outside/beside_a_lost_lock.py writer_that_never_locked`, a stranger has opened the locked file for writing, and gets `EIO` through that descriptor once the lock is lost. The case is expected to fail.
