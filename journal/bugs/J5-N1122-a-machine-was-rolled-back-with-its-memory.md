# J5, N1122: a virtual machine that was rolled back with its memory went on from its old disk

**Found by** an audit of the limits, which had listed it with no argument and no test.

## How it showed
In the simulator, a node that was rolled back with its memory went on from its old disk, and nothing checked that.
A test in which its vote was to lose a save passed in eight seeds without any fix, and was dropped. The reason was not traced, so that loss is only reasoned.

## Cause
All [three lines of defence](../old-disks.md) against an old disk are part of a start, and such a node does not start.

## It is still open
The cure below was built, in the commit "Save commits soon, keep undone changes, and notice a rollback with memory", and its test passed. It was taken out again, since it had [not been through enough seeds](N1120-N1121-a-disks-last-change-was-erased.md#it-is-still-open). N1122 names what it would leave.

## The cure
From level 9, each letter between replicas and each answer to a renewal names the highest stamp that its sender has seen of its receiver. A node that is told of a later stamp than it has takes nothing from that message or any later one, and restarts.
Its start then finds the disk old, as usual. So it gives no vote and no acknowledgement, and takes no lease, on the word of anybody who has heard from it since the snapshot. The seats hear from it every 400 ms.

| Option | |
|---|---|
| A peer tells the node when a stamp seems to have fallen | A renewal often overtakes a letter, so this needs a rule for late messages. Rejected |
| The node asks the seats once its lease has lapsed | No new field, but it votes for two seconds first. Rejected |
| **Each message names the receiver's stamp** | A running disk's stamp never falls, so a late message cannot accuse. Chosen |

A node believes that only once it has had a lease, and only from a member that its map counts as up. Otherwise a machine from another history would restart the restored ones, where it should stop itself.

**A wrong guess.** The first version told the stamps that a start asks for. But a clone that cannot reach the real machine starts, and its stamps leap. The real node was then told that it had been rolled back, which `a_clone_never_ends_the_real_machines_lease` showed.
Now only stamps count that came from the member's address in the map, and those are kept in memory alone.

## What is left (N1122)
- A candidate that has not heard from it since the snapshot and its own start, or that was down in the snapshot's map, can get its vote until a seat has answered its next renewal.
  On a real network its datagrams are [ignored](../recorded-traffic.md) until their counter has passed the old one, so that can take as long as the rollback was deep. It has no lease meanwhile.
- Until its old lease runs out by its own clock, it answers from its caches, as a paused virtual machine does (W5).

## Cost
Up to nine bytes in each such message. Formats, at level 9: `Mail.seen` and `Renewed.seen`.

## Tests
`a_machine_that_is_rolled_back_with_its_memory_restarts_at_its_next_renewal_and_catches_up` in `old_disks.rs` is expected to fail. That commit has the planted bug `rolled-back-memory-goes-on`. The simulator cannot copy a process, so it suspends that, with its clock and its disk,
and the time that is later undone is lived by a new process on a copy of the disk. No real virtual machine was rolled back.
