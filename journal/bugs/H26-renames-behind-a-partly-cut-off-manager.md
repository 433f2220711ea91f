# H26: renames waited behind a manager that was partly cut off

**Found by** the checker of the promises, on real mounts. It has not been reproduced, and the record of that run is lost.

## How it showed
A cut dropped a manager's UDP and the TCP connections that were made to it, but not those that it opened itself. Renames waited for more than the promised 5 s, and perhaps for as long as the cut lasted.

## Tries to reproduce it
- **On five real nodes,** with that cut made by `nft` for 22 s, while all nodes moved files and directories among twelve directories. In four runs, no call on a healthy node took over 2.0 s. In one of them, datagrams still came in.
  Four earlier runs, which shared four cores with one another and with a build, had renames of up to 5.6 s. In one of those, status said at the end that five shards had no manager. Neither was traced.
- **In the simulator,** with such a fault added for the purpose. With five or six nodes that all kept moving names, no healthy node waited over 3.1 s.
  The moment of the cut was also swept through the steps of up to twelve simultaneous renames across shards, in several hundred runs, with disk latencies of up to 25 ms. No wait came near the length of the cut.
- **Only one load passed 5 s:** ten programs that kept moving directories onto one name, with a disk latency of 10 ms. A rename then took up to 7.0 s.
  But it took 6.4 s if the manager was cut off wholly, and 4.5 s with no fault, so that is mostly contention.

## A lead
The cause is not known. In some simulated runs, the manager that was cut off was still sending about five more messages a second for each rename that it had been coordinating, 20 s after the cut.
By the code, a manager with nothing to commit does not notice that it has been deposed, and repeats its requests to other shards without end (`Router::call`). Through such a cut they arrive, and only their answers are lost.
A repeated prepare can make a new intent, which holds up other changes for 250 ms, until the coordinator's successor is asked about it (`manager/participant.rs`). No run showed that to delay a rename by much.

## Fix, test and cost
The lead itself can be shown: a node that heard nobody still led all its ten shards 4.5 s later. Now a node without a valid lease has each group that it leads ask its followers, every two seconds (`council/renewal.rs`).
A leader that most of them no longer follow steps down, and its transactions end with its term. Test: `an_idle_manager_that_hears_nobody_ends_its_terms_soon_after_its_lease`.

To resign whenever the lease lapses was rejected. Busy machines lapse often, and every lease lapses while the council is down, so each lapse would cost elections and roll calls. Asking costs one heartbeat to each follower.
That this was the cause of the run that was seen remains an inference.

## Other slow renames
In [the last checks of the promises](../promise-checks.md), three renames on healthy nodes took 5.7, 8.8 and 14.5 s across faults of other nodes, at host loads of 150 to 770.
None was traced or came again, so it is not known whether they share this bug's cause.
