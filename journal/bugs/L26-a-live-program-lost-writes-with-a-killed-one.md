# L26: a live program's writes were dropped with those of a killed one

**Found by** a reviewer who read the changes to the client and the manager, and aimed at them.

**How it showed.** Two programs of one machine appended to one log, each through its own descriptor. The node was paused, and one of them was killed meanwhile by `timeout`. When the node returned, the other had lost
lines that `write` had accepted, and its descriptor gave `EIO` from then on, which ended it.

**Cause.** A killed program's writes must not outlast the lease ([L5](L5-killed-jobs-come-back.md)). But they were dropped by the batch, which holds a second's writes of all programs, and appends in a row were even joined into one edit.

**Fix.** Each edit knows its handle, and those of two handles are not joined. A batch knows which handles each author has used. If it has writes that are abandoned and others that are not, it loses only the first kind,
and is saved anew (`client/writer/give_up.rs`). The file still enters the record of lost writes, so the next `fsync` fails once.

Beginning a new batch at each change of handle would have been simpler, but would have made a stripe of each line of a shared log.

**Test.** `nor_with_one_whose_writes_lie_between_its_own`, in `lost_writes.rs` of `protocol/client`, for each of the three ways in which a node hears of a kill.

**Cost** (reasoned). Programs of one machine that take turns at one file make an edit for each write, as scattered writes do. No format changes.

**Left as it was.** Programs that share one *descriptor* lose their unsaved writes together, and it then fails for all. So do all writers of a file on a full cluster, and when the holder of a lost lock has unsaved writes to it. All are told.

## Review
On five real nodes, five programs wrote numbered lines to one file, short and long, by appending and at offsets. Their node was paused, and two were killed. In all eight rounds the live programs kept every line in order,
no line of a killed one landed after the pause, both machines read the same bytes, and `sync` reported the loss. Reading `give_up_batches` and `remove_writes` gave no suspicion.

The three cases that were left as they were break the sentence that says when accepted writes can be dropped. They are now a known issue, each with a test that is expected to fail and that also demands the error. No fix has been tried for them.

## The second fix
Each edit now knows its *origin*: its handle and its process. All three cases take out only the edits of the origins concerned, and save the rest anew.

- **A shared descriptor.** Only the killed process's writes go. If a live one has unsaved writes through that descriptor, it goes on working, and its next `fsync` reports the loss. Writes at offsets leave a hole where the killed program's were.
- **A lost lock.** The holder's writes to other files are marked, also in a commit that is under way, and are taken out before they are next sent (`Session::forfeit_writes`). Only the descriptors that they came through fail.
  A change of attributes now shares a commit only with its own author's writes, since it could otherwise land with a stranger's.
- **A full cluster.** Only the closed descriptor's writes go, and the others wait for room.

**Tests.** The three that were expected to fail, which now also demand that the live program gets no error and that the loss is remembered. `nor_if_its_close_is_under_way_when_the_other_loses_its_lock`.

**Cost** (reasoned). One look in `/proc` for a thread's first write through a descriptor. Processes that take turns at one descriptor make an edit for each write. No format changes.

## What is left
| Form | |
|---|---|
| All unsaved writes to the locked file itself go with a lost lock (`but_they_go_with_a_lost_lock_on_that_very_file`) | Kept on purpose, and not tried. A holder may have an unrelated process write that file for it, and nothing tells such a write from a stranger's. Saving it would overwrite the next holder's work. |
| So do those to a file that may have stores to a mapping | The stores are forced, since the kernel does not say whose they are. Keeping the plain writes between them has not been tried. |

## Review of the second fix
It was read for a way in which a forfeited write could land, and none was found. A commit that is under way is bound to the lease that has ended, and each way back from it passes `give_up_forfeited` before the batch is sent again.
A write that was waiting for room is judged again before it is buffered. No new run was aimed at it.

## Tests of narrower forms
In `outside/beside_a_lost_lock.py idle_writer`, a stranger has a file open for writing and stores nothing. Its unlock gives `EIO` once another program's stores to that file have been dropped.
That is a cost of the fix for [L30](L30-an-unlock-hid-dropped-changes.md), and the case is expected to fail. No test was tried for a relative of such a program.
