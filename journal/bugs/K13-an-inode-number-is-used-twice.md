# K13: an inode number can be used twice

Found by a reading of [inode-numbers.md](../inode-numbers.md).

## Cause
A shard that may have gone back in time skips a random count of serials. Two futures of one backup can draw nearly the same count, and a shard from the other future may still name such an inode.

## Test
`two_futures_of_one_shard_share_no_inode_number_whatever_is_drawn` is expected to fail. It chooses the draws, and runs no cluster.

## A cure for most of it
[A ceiling in the map](../inode-numbers.md#a-ceiling-in-the-map-k13), wherever the council remembers the first future. The test above has no council, and still fails. That case stays open, since a generation would cure it.

## Why the rest is open
Both futures start from the same disks, so only chance or a clock can part them, and 38 bits must last for thousands of restarts.

Nothing was built. Serials that follow the clock would rest on wall clocks, and two restarts a day outrun any rate that lasts for decades. To number nothing until the names have been compared would stop all creation
after each power cut, for as long as any shard is down. The whole cure is a generation in each inode and each name, which changes the format of both.
