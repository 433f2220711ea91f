# L40: Two machines with early snapshots ran old shards beside the real ones

**Found by** a tester of the operator's tools, with no fault.

## How it showed
A cluster began with three machines and grew, and one of the three was retired. The other two were later put back from snapshots of their volumes, taken when there were three. All other machines stayed up.
On real nodes, 9 of 40 files then read as they had been at the snapshots, also on machines that had not been restored. If the retired machine was the founder, the two showed all 40 files old, and five of the real shards had no manager.

## The cause
The two held most of the seats and replicas of their time, and knew of nobody else. So they vouched for each other, and after 12 s each replica [took that bare majority on trust](../old-disks.md), as it must after a power cut.
- **With the founder among them,** the chair's hello to it led both to the real council and its map. But their shards still asked only the voters in their own old logs, and elected managers.
- **Without the founder,** nobody called them. They formed a council of their own, which never asks around while it works. Once the real leaders wrote to their replicas, the old leaders dismissed real ones.

## The fix
| Change | Where |
|---|---|
| A replica on probation also asks those that the map names. It trusts no bare majority while one of them that it does not know as a voter has been silent for less than 12 s. A shard's replica first waits for the map of its node's lease. | `replica/src/group/sounding.rs` |
| The chair says hello to the first four members that have no lease, and not to the founder alone. | `council/src/renewal.rs` |
| A node with a lease that hears of a later council in such a hello asks around, and so stops if its own is a fork. | `council/src/contacts/forks.rs` |
| A node stops if its replica of the council is overwritten with a history that its own map has forked from. That map used to be replaced, which hid the fork. | `council/src/membership.rs` |
| A new chair whose map is later than its council's state stops, once a commit has proved that it was not merely deposed. It used to make the real seats its learners. | `council/src/chair/mod.rs` |

The first change alone cured only the case with the founder. The last was found by moving the moment at which the network returns in steps of 15 ms: 7 runs of 120 left a restored node that neither started nor stopped, and with it none did.
The chair does not call all members that are down, because hundreds of machines can be off, and each datagram to one of them waits in the kernel for an answer to ARP.

## The tests
`protocol/node/tests/simulated/early_backups.rs`, and `operations/early_snapshots.py` on real nodes, with and without the founder. Both forms of the script show the bug without the fix, and neither does with it.
They are marked `race` under L18 all the same, because an overloaded host can keep the nodes apart for 12 s.
No test fails without the fourth change alone, since the others leave it less than a second in which to matter.

Of 390 new seeds of the simulator, 150 of them with `--disaster`, 388 passed. The other two fail in the same way without the fix: 959013 with `--disaster --retire` ends `degraded` for a drained machine,
and in 957007 with `--zones 3` the last audit never ends. Both were [faults of the simulator](T2-false-alarms-of-the-last-stage.md#two-later-false-alarms). The real cases of L17, L18 and L34 kept their marks.

## Forks that heard each other
Letters between replicas carried no lineage. If a real leader wrote to such a fork between the return of the network and the next hello, the old leader dismissed real replicas, and their shard was lost.
With the network returning in steps of 0.1 s round the moment at which the duties of the two are moved, 2 runs of 40 ended with files out of reach. By the code, the fork's managers could as well have had real fragments deleted.

| Option | |
|---|---|
| A replica is dropped only if its own node's map agrees | Kept, as a second line. Alone it leaves appends, snapshots and deletes open. |
| Each message names its sender's map, and is heard only if the receiver's includes that | A receiver that lags would drop sound messages, just when a chair has died and shards are electing. The council's own calls would need an exemption, or nobody could catch up. Rejected |
| Each message names its sender's latest reign, and is refused if the receiver can prove it foreign | A fork's second chair may begin beyond the real map's last version, and then nothing can be proved. Rejected |
| **The same, with the reign in which the sender got its lease** | Chosen. It never refuses a node of the same history. |

The receiver also sends a hello past the fence, so any message in either direction now stops the fork, and not only the chair's hello to the first four members that are away.
A reign that is older than the 256 which a map remembers is heard, and only the second line holds against it.

Tests: `a_node_that_is_not_the_chair_takes_no_word_from_a_council_of_early_snapshots_and_stops_it` and `a_replica_is_dropped_only_once_its_own_node_has_been_told_that_it_is_not_wanted`. Planted bug: `forks-are-heard`.
Each message is 7 to 14 bytes longer. One whose reign is not the receiver's own costs a binary search.
The fuzzer reads envelopes by itself, and at first missed the new field, and the epoch of snapshots too. So it mangled the Raft messages that it should spare, and 2 seeds of 40 panicked on the records that this made.

## What is left
If the two cannot reach the others for 12 s, they form a council, and give old answers until they can. Nothing tells that from a power cut, so it is part of [L18](L18-the-council-is-gone.md).

## The cost (reasoned)
- The chair sends up to four more datagrams in each round of renewals.
- After a power cut, a shard that has only a bare majority waits until those nodes have leases. It waits up to 12 s more if the map names a replica that is down and is not yet a voter.

## A tester's tries
These ran on seven real nodes with optimised programs, and looked for a sound node that stops or a sound cluster that does not start. No node stopped itself in any of them.

| Try | Outcome |
|---|---|
| 176 rounds of pausing, killing, stopping or draining the chair, or pausing other seats. 33 came after a refounding, and 30 with three nodes at a time starved of processor. | No log said "old disks", and status ended `ok`. |
| 8 times, all nodes were killed, and started without two seats. | All files were read within 15 s. |
| 12 times the same, in the first two seconds of a drain of the chair. | Within 15 s, as without the fix. |
| 12 restores of all data directories from one moment, after the cluster had gone on | The cluster started by itself. |
| Restores from snapshots that were taken in turn as a drain began | With the fix and without it, many needed `accept-loss --yes`. In a few, that did not help either ([H32](H32-shards-without-a-manager-after-a-restore.md)). |

The kills left the host's page cache whole, so no unsynced write was lost.
