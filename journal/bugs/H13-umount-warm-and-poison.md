# H13: `umount` left a node down, `warm` did not end, and one request could crash six managers

**Found by** the first audit of the code, for `umount` and `warm`. The journal had already admitted the crashes of managers, and the records do not say who found those.

## `umount`
**Cause.** The node stopped with status 0, and the service restarts only one that has failed. The others then lacked its share of their data.

**Fix.** It still stops cleanly, but with status 1 and a message. Test: `operations/unmounted.py`.

## `larkfs warm` on a sparse file
**Cause.** It read holes, 8 MiB at a time, so a file of 1 PiB took for ever.

**Fix.** Each step first seeks the next data. Test: `operations/warm_sparse.py`. The replies to `Warm` now say where the step began or ended, which is a change of the wire format.

## A request that crashes its managers
No such request is known: it takes a second bug.

**Cause.** To the caller a crash looked like any other outage. Since a healthy call must never be given up, it gathered evidence from six deaths. Asking for less would have lost saves in ordinary outages.

**Fix.** The node that crashes knows better. While a thread works on a call it keeps a note of it (`host/rpc/last_words.rs`), and a panic sends that caller the refusal `Crashed` before the process ends (`runtime/crash.rs`).
Two of those end the call with `EIO`. One does not, since it may be that machine's own fault, and the cluster is built to do without two.

**Tests.** `a_change_that_managers_panic_over_is_given_up_after_two_of_them` in the simulator, and `a_node_that_panics_over_a_request_tells_its_caller` on real sockets.

**Not covered.** A manager that dies without a word (killed for its memory, or by a panic in a task that serves no call) still falls under the older rule of about six. Nothing tells that from an outage.

**Cost.** A process that panics over a call ends 50 ms later. `Refusal` has a new variant. Each poll of a handler sets a thread's variable twice, which was not measured.

## Review
Two crashes of one machine also ended a call, although that machine may be at fault itself. They must now be of two nodes. Test: `one_machine_that_keeps_crashing_does_not_end_a_call`.
The changes to `umount` and `warm` were only read.
