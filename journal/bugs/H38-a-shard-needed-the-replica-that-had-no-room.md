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

## Review
A second person broke the fix. The new test has three to five voters, of which one or two lag and have no room. Others then lose power, pause, are cut off, or get a hung or a full disk. Seven of its first 24 seeds never committed again.

The leader had judged who could follow by the map, and by how far each log reached. But a voter whose disk hangs answers every heartbeat, and the map may call a silent one up. While nothing commits the log is not trimmed, so neither ever fell behind it.
On whole nodes the map usually catches up, through the end of a lease or a quarantine. No seed of the simulator has shown this form.

| Option | |
|---|---|
| Go by who answers, and not by the map | Tried first. It cured a paused voter, and not a hung disk |
| **A snapshot is also vital once entries have waited 10 s with no commit** | Chosen. It asks whether the group is stuck, and not why |

The cost is that a shard which stalls for 10 s for any other reason may take a lagging replica beyond its `capacity`.

Test: `a_group_commits_again_however_it_came_to_need_replicas_that_have_no_room`. It passes 48 seeds, and runs three. Its first form had two faults of its own: its time limit ran from the start of the world, and a leader whose disk hung did not resign,
as a whole node does. The second accounts for two of the seven.

A laggard that has room for one table leaves its group for some seconds to drop the old one. If most of the others fail just then, the shard waits for one of those. The test leaves that moment out.
