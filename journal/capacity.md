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

The deletes were later timed one by one, at a load of about 210 on 32 cores. In the full shard, 1,500 took 4.9 ms each at the median and 49 ms at most. In a directory with room they took
4.0 and 26 ms. `rm -r` of the other 9,663 files took 40 s, which is 4.1 ms each. So that time was load and a debug build, and no stall.

## A snapshot on a full disk
A snapshot is written beside the table that it replaces. A lagging replica with no room for both stayed behind for ever. `sim --heavy` met this in about one cramped seed of forty.

| Option | Verdict |
|---|---|
| Count the largest table twice | It halves what one directory can hold. |
| The receiver drops its table by itself | It is a voter, and would forget entries that it has acknowledged. |
| The receiver says that its table is in the way. The leader removes it from the group, dismisses it and adds it again | Chosen. Each step existed, and the replica was of no use to the majority anyway. |

Dropping a table does not shorten the file, so the free pages must count as room too. redb tells their number only by reading every tree. So the database records the most that its rows have ever
taken, and what they now take less is reusable. A replica keeps its old table if dropping that would not be enough.

One seed also took a disk of 8 MiB, with 4 MiB on top, about 3 MiB beyond that. We suspected the receivers of snapshots, but a trace of each checkpoint showed a *sender*: its rows stayed at 5.2 MB, while its file
grew from 10.1 to 14.6 MB. It kept up to 2 MiB of entries for the receiver whatever its room, and entries are saved with each checkpoint. Now it keeps at most a quarter of its room, or else the 256 KiB that any node may.
Even that grew a file by 1.02 MiB, so the least headroom went from 1 MiB to 2.

That was only the smaller cause. The test for it also passed without the change, so we made its receiver slower, and the leader's file grew by 13 MB either way. A snapshot's picture is a read transaction,
and redb reuses no page that is freed while one is open. Giving up such a snapshot could starve the receiver. Instead, a leader with less than 64 MiB of room takes a new picture for each chunk and drops it before sending.

## What is left
The council has since learned to [replace a replica that stays behind](bugs/B4-repair-never-ended.md), and to [spare small nodes](bugs/B3-enospc-beside-free-room.md).

- The copy needs room. A shard that has filled its nodes gives its room back to large files only when nearly all of it is deleted. Small files can use the freed pages at once.
- A replica whose snapshot would not fit even on a disk without fragments stays behind until the shard is smaller, and status says so. The council does not choose another node.
  The same holds for a newcomer, and status then says that manager duties are moving. Fragments do make way: see [overfull-disks.md](overfull-disks.md).
- The headroom is an estimate, and the simulator has no rule that holds each disk to its capacity.
- The council places replicas by number and not by room. So one very small node limits the shards that it has a replica of.
- Locks are granted without a check for room, because reading under a lock must go on. They are bounded for each file.
