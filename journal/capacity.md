# Metadata within the capacity

## The problem
Files of up to 4 KiB live in their inodes, and a directory's files live in one shard, on five nodes. Metadata was checked only against the room of the whole
cluster, by an estimate of its rows, and the logs were not counted at all. So one user's small files filled five disks of 200 MiB to the last byte, with a
`capacity` of 100 MiB. Nobody got `ENOSPC`, and `rm` hung, because a delete must be logged too.

## Who refuses
A follower cannot refuse an entry that its group has committed, and a follower that refused all entries would refuse the deletes too. So the leader must not propose.

| Option | Verdict |
|---|---|
| Clients check, by the council's figures | The figures are a second old and cover the whole cluster. That was the bug. |
| Followers drop entries when they are full | Deletes stop as well. |
| Small files go to segments when a shard is large | It delays the problem: names and inodes alone can fill a disk. |
| Each node puts its room in the mail that it sends anyway, and the manager refuses changes that add metadata | Chosen. |

A shard stops when the room is down to a sixteenth of its own size. Switches share their buffers by a rule of this kind. Without it, the shard that had
filled five nodes would stop every other shard with a replica on any of them, which among fourteen nodes is nearly all.

Two kinds of room are reported. Every replica must have room in its capacity. But only a majority must have free space on its disk, because a disk that something
else has filled was promised to stop no save.

## What is counted
What the files take of the disk, with what is still in memory. The estimate of the rows was up to a third too low: a value of 4,096 bytes takes a page of 8 KiB.

The logs could take 64 MiB, and a checkpoint needs room for two versions of each page that it changes. A fixed reserve for the worst case would have been a tenth of a
disk of 1 GiB. Instead a checkpoint is 1/128 of the room, within 32 KiB and 2 MiB, and the bounds on the log and on kept entries are multiples of that. With 256 MiB
of room or more, they are what they were.

**The price.** At least 4 MiB of a capacity are now set aside for metadata, where they used to come on top. That is 1% from 400 MiB up, as before, and costs
a disk of 256 MiB 0.6%. Below 32 MiB they still come on top, so that the simulator's disks of 8 MiB stay as cramped as they were, and no more.

## Giving the room back
redb reuses free pages, but shortens its file only if the free pages are at the end.

| Option | Verdict |
|---|---|
| redb's `compact` | It needs the database to itself, and managers read all the time. |
| Punch holes where the free pages are | redb does not say which those are. |
| Copy the database in one go | Checkpoints would stop for as long, on all five replicas at once. |
| Copy 4 MiB with each checkpoint, write each checkpoint to both files, and then rename | Chosen. |

## Results
Fourteen real nodes with a `capacity` of 100 MiB, on disks of 200 MiB, while eight programs make files of 4 KiB in one directory: all get `ENOSPC` after 11,196 files.
The five replicas then take 92 MiB each, and status says `full`. Small saves work in 97 of 100 other directories.
`rm -r` then works, and gives all the room back. (It took 105 s in a debug build, on a host whose load was about 200.)

`scripts/bench-space fill` on eight nodes of 256 MiB reached 87.1, 87.4, 92.1, 92.7 and 93.0%, beside 90.3, 92.0, 93.0 and 93.4% for the old code. In the low runs of both, one disk
was under 80% used. We did not find out whether the new code makes that more likely.

## What is left
- The copy needs room. A shard that has filled its nodes gives its room back to large files only when nearly all of it is deleted. Small files can use the freed pages at once.
- A snapshot needs room beside the table that it replaces. A replica that has none stays behind until the shard is smaller or the disk emptier, and the council does not move it for that.
  Status says so. `sim --heavy` meets this on disks of 8 MiB that metadata has filled, in about one cramped seed of forty. There are two cures, and neither is built. Counting the largest table twice
  would always leave room, but halves what one directory can hold. Or the leader could remove the replica from the group and add it again, so that it drops its old table first.
- The headroom is an estimate. In one of those seeds, a disk of 8 MiB with 4 MiB on top held about 1 MiB more than that.
- The council places replicas by number and not by room. So one very small node limits the shards that it has a replica of.
- Locks are granted without a check for room, because reading under a lock must go on. They are bounded for each file.
