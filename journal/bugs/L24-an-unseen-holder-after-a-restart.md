# L24: a holder that the node cannot see writes after a restart

**How it showed.** In [the fourth check of the promises](../promise-checks.md), nodes ran without `CAP_SYS_PTRACE` and `CAP_DAC_READ_SEARCH`, and so with `--risk-wrong-answers`. A job held a lock while its node restarted.
Four seconds later its child wrote the counter, which went back from 31 to 25. A node with all capabilities gives that child `EIO`.

**Cause.** After a restart, a lock counts as lost for as long as a holder has the file open on the old mount. `open_among` in `machine/fuse/src/holders.rs` took a process that it may not look at for one with nothing open.
So the note of the lock was dropped, although its holder lived.

**Fix.** A process that the note names as locker or opener, and that cannot be looked at, keeps the lock until it ends (`has_hidden_user`). Other hidden processes do not count, nor does one of a user whom the mount does not serve.

**Tests.** `outside/child_of_a_former_holder.py unprivileged` fails without the fix, for `lockf` and `flock`. It also checks that the lock is free once its holder has ended.
`only_a_live_process_that_may_use_the_mount_can_be_a_hidden_holder` covers an ordinary user's node. No such node was run.

**Cost** (reasoned). On such a node the old lock stays in the way until the holder ends, even if it closes the file. If the holder's number has gone to another hidden process that may use the mount, it stays until that one ends. No format changes.

**Open.** If the holder has ended and left a `flock` to its child, nothing that the node may read ties the child to the file. `unprivileged orphan` shows it.
To count every hidden process would keep the lock for ever, and refuse the writes of every program whose ancestor is hidden. That was not built.

## Review
The fix was read, and its four cases were run. No fault was found in it. The search that it is part of could be stalled by any user ([S7](S7-a-look-at-an-epoll-hung-the-node.md)).
