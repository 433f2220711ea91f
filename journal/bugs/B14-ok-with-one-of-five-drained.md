# B14: status said `ok` with one of five machines drained

**Found by** a tester of the operator's tools.

**How it showed.** One of five machines was drained and stayed on. Status said `ok` and `safe`, with 5 of 5 up. With two others stopped, no shard had a majority, and 16 of 20 reads waited. Nothing was lost.

**Cause.** With four serving machines, the council and the shards have too few voters to do without two. Since [B1](B1-status-better-than-the-truth.md), status has said `degraded` if machines that are held back from joining make that difference.
It did not if drained ones made it.

**Fix.** Both kinds now count, and status names the drained machines. One that is off does not count: status shows it as down, and it is one of the two that the promise allows.
Retiring a machine does not wait for `ok`, which returns once the machine has been stopped.

**Test.** `five_machines_are_not_ok_while_one_of_them_is_drained_but_it_can_be_retired` in `protocol/node/tests/simulated/status.rs`.

**Cost.** A cluster with three or four serving machines says `degraded` for as long as drained machines bring those that are up to five or more. A script that retires one of five must wait for `larkfs drain` to end, and not for `ok`, before it stops that machine.

## Review
A second tester drained one of five real nodes under load. The drain ended, and `fsck` and `accept-loss` found nothing. Status returned to `ok` when that machine was stopped, when the drain was cancelled, and when a machine was added.
With four serving machines and six drained ones up, it stayed `degraded`, as the cost says. So the guide's wait for `ok` between reboots does not end in such a cluster.

## The cure: a number, not a verdict
`degraded` means that something is being mended or needs an operator, and scripts wait for it to pass. Four serving machines are in the same state whether or not drained ones are on, and four alone have always been `ok`.
So the verdict now goes by the serving machines. What the first report lacked is said outright: status gives `failures_tolerated`, and still names the drained machines as the reason why it is one.

The test is now `five_machines_can_spare_only_one_while_another_is_drained_and_it_can_be_retired`.
