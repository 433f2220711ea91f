# Stand-ins that stay for long, and two false reports of health

## The problem
Machines that boot without their data disks join as new nodes, their *stand-ins*. When the disks are mounted again, the stand-ins vanish together,
with whatever was saved to them. More than two stand-ins used to wait five minutes for duties, and longer only if data was missing. In a large cluster
three machines seldom share a stripe, so nothing is missing, and nobody notices for days. The timer stood in for knowledge that only an operator has.

| Option | Verdict |
|---|---|
| Never start from an empty directory without a flag. | A re-imaged machine must rejoin by itself. Rejected. |
| Allow at most two stand-ins in each group, shard and council, for ever. | Safe, and they would serve. But after a fleet is re-imaged every machine is a stand-in, so it needs an operator's word as well, and a new constraint in all placement. Not built. |
| **More than two wait with no time limit,** until the disks return or `accept-loss --yes` gives those up. | Chosen. It removes a timer. |
| **Refuse an empty directory below a mount point of `/etc/fstab` that is not mounted.** | Chosen as well. Only the machine itself can tell an unmounted disk from a wiped one. |

The price is that machines which are re-imaged three at a time, against the manual, hold no data until an operator says so. Status names them and the command.

## What remains
Machines that lose their disks one at a time, with a full rebuild in between and no entry in `/etc/fstab`, look exactly like a rolling re-image. If three of them
then go back at once, three disks have vanished at once. We expected to need more here, but a test showed that the existing records already cover it: the verdict
is `lost`, the stand-ins stay in the map, and everything returns when their directories are started anywhere. Status now names that remedy.
Swapping the directories back would be the wrong advice, since the real disks have taken new data by then.

## The scrub did not read the tables
A running store never reads its tables of cells, so a bad sector there stayed hidden until the next start, and then cost 32 fragments at once. Treating each
fragment with a bad cell as damaged would not have worked: a disk replaces a sector only when it is written whole, and new cells would land in the same sector.
So the scrub ends each pass with the tables, and writes a damaged sector anew from the index in memory. The index has no map from cells to fragments, which would cost
memory on every node for a rare event. It is searched in steps instead, while batches wait.

## Fragments that were for ever "being rebuilt"
A node that has a copy from a slot that it no longer owns counts it as missing until the new owner has it. In both failing seeds that copy was itself damaged and
its segment lost, so it could be neither handed in nor rebuilt. Such a copy no longer counts. The count was also cleared only when *all* of a node's groups were tidy, so
one absent owner kept any old number alive; each round now counts afresh.
