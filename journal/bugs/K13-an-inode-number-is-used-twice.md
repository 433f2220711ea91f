# K13: an inode number can be used twice

Found by a reading of [inode-numbers.md](../inode-numbers.md).

## Cause
A shard that may have gone back in time skips a random count of serials. Two futures of one backup can draw nearly the same count, and a shard from the other future may still name such an inode.

## Cure
[A ceiling in the map](../inode-numbers.md#a-ceiling-in-the-map-k13), wherever the council remembers the first future. Where it does not, [a generation](../inode-numbers.md#a-generation-the-rest-of-k13) in each inode and each name makes the name dangle.

Serials that follow the clock would rest on wall clocks, and two restarts a day outrun any rate that lasts for decades. To number nothing until the names have been compared would stop all creation
after each power cut, for as long as any shard is down.
