# L26: a live program's writes were dropped with those of a killed one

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
