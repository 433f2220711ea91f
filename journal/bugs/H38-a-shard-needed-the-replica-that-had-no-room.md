# H38: a shard needed the very replica that had no room

**Found by** a sweep of the simulator: `larkfs-lab sim --heavy --seed 400079179`, at 6bf452da.

## How it showed
All nodes were up and the network had healed, but every call on the root directory waited for ever.

## The cause
My first guess was an election, since the log's last word on one shard was that its followers had given up on their leader. That shard was sound. A count of the calls that were still being made
showed one leader sending the first chunk of a snapshot to two followers, three times a second each.

Two of the root's five replicas had been cut off while a user filled the shard, so both needed a snapshot. A third then lost its disk. Neither of the two had room within its `capacity`.
Each way of making room needs the group to commit: the cleaner asks the manager before it moves a fragment, and an old table is dropped by a change of members. And the group could not commit without one of the two.

## The fix
A leader says in each chunk whether the voters that can follow its log are no majority. The receiver then judges by the free space of its disk, and not by its `capacity`. Fragments make way afterwards, as for any snapshot.

| Option | |
|---|---|
| Drop the old table in place | A voter would forget what it had acknowledged, in a group that has no vote to spare. Rejected |
| Keep room for a second copy of the largest shard on every node | Every cluster would pay for it always. Rejected |
| **Go beyond `capacity`, only when nothing else can work** | Chosen. The council's snapshots always could |

Test: `a_replica_that_its_group_cannot_commit_without_takes_a_snapshot_beyond_its_capacity`.

## The cost
The promise on `capacity` has this one exception now. If the disks themselves have no room either, the shard waits until somebody clears one.
