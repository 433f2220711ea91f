# Copying a large shard while it is busy

**Problem.** A replica of a 200 MiB shard was restarted while eight programs made small saves there, on links of 200 Mbit/s. It never caught up.
The leader sent a picture of its table, and kept up to 32 MiB of log for the receiver, until 10 s after the copy. More than that was
written during each copy, so each was useless when it arrived, and the next began. The shard stayed a replica short for as long as it was busy.

| Option | Verdict |
|---|---|
| A larger bound, or one in proportion to the table | Kept entries are in memory, and any bound fails for some size and rate. Not built. |
| Keep the entries on disk, without a bound | A second way to read the log, and disk use that `capacity` cannot limit. Not built. |
| Slow the shard's writers until the copy is done | It charges the artists for a reboot. Not built. |
| Send the entries beside the picture, for the receiver to keep and apply afterwards | It moves the unbounded log to the receiver. Not built. |
| **Renew the picture during the copy** | Built. |

Entries are plain writes to keys, and the table is sent in the order of its keys. So whenever 1 MiB of entries has been applied since the picture, the
leader takes a new one, and sends the last write to each key that the receiver already has. Keys that are still to come need nothing, because they will be
read from the new picture. The receiver did not change at all: a chunk was already a batch of writes. The log must now cover only one round trip, whatever
the table's size, and no picture pins the database's old pages for long. A small or quiet shard takes the same path as before.

Two smaller things had to follow.
- **Classes.** The changes go with saves, since they stand in for entries that would have had at least that share of the link. Once a shard has proved busy,
  its table goes with reads, because in the background class it would get a sixty-fourth of a link that the shard's own entries fill.
- **The 10 s timer is gone.** Entries are kept for the receiver until it has caught up, for as long as it answers.

| Six real nodes on a busy host, one run each, 120 s | Snapshots installed | Sent | Caught up |
|---|---|---|---|
| Before | 7 | 1,466 MiB | never |
| After | 1 | 201 MiB | within 30 s |

**A wrong start.** The first version of the test let its writers fill the leader's link, and then not one chunk left. The simulated link gives Raft's
messages strict priority, where the real one only weights them. The test's writers now take 40% of the link; the real run above had no such limit.

**Left.** A copy starts again if one of its chunks fails or the leader changes. A follower whose link or disk is slower than the shard's
writes cannot catch up by any means.

## The scrub had the same shape of fault
A pass takes a week of running time, and began again at each start, in a new order of groups but always at a group's first segment. A machine that
restarted daily never read the later segments of any group. Starting at a random segment would need no file, but leaves some segments unread for
months by chance. So the scrub keeps its position in a file of 64 bytes, a thousand times in a pass. In the test, 28 of 40 rotten fragments
were still there after ten short days before, and none after. The scrub of metadata still starts over; it is due every four hours and takes minutes.
