# A reserve for history

## The problem
`df` counted all unpinned history as free, so whoever filled the disks to 90%, or one shard's room for metadata, erased everybody's ([K28](bugs/K28-a-runaway-job-erases-history.md)). A runaway job is just when people need it.
To drop only one user's history needs accounts that cluster-wide snapshots lack. A reserve is simpler.

## The rule
**Unpinned history counts as used up to 5% of the disks, and only what exceeds that is dropped for saves.** `larkfs snapshot reserve` sets the share. It applies from level 8.

- **Deleting must still make room.** A deleted file becomes history, and could vanish into the reserve. So within 2% of full, the reserve is no larger than the history is then (`reserve_bytes_max`).
- **The history goes on rolling.** No snapshot used to be taken above 90%. With a reserve, a cluster that is 86% live would have kept old snapshots and never got a new one. Now they are taken up to 95%.
- **A repair comes first,** as before.
- **A shard that is short of room** measures its old records, and asks for snapshots to go only if they exceed the same share of its table, or have grown since the shortage began (`manager/room.rs`).
  A small shard may keep that share of its node's average one. Otherwise any busy little directory on the same disk would ask. The count is a scan that stops at the reserve. A stored counter would need a new record and a first scan anyway.

## Which snapshots go
Nobody knows what a snapshot frees until it has gone. The chair knows only how much was retired while each was the newest (`chair/retreat.rs`).

| What it sees | What goes |
|---|---|
| Four or more snapshots with much retired in their time | The oldest of those, until their figures cover the surplus |
| One deletion that is larger than the rest, which is within the reserve | Below 95%, nothing: it may have been a mistake. Above, the snapshots from then backwards, since a job's output is young. |
| Anything else | The oldest |
| A shard's old records | The newest |

They go in rounds a second apart, of 1, 4, 16 and so on, but of no more than the last round's yield says are needed.

## What went wrong on the way
- **A shard's reserve shrank as its junk was deleted** (N340). The markers of the junk's absence from older snapshots then passed for a surplus, and all 130 snapshots went unless a compaction ended the shortage first.
  The test of a flooded shard had won that race by chance, and lost it once inodes had generations. The reserve is now a share of the largest table of the shortage. We first blamed snapshots that were taken amid the deletion, but none is.
- **The first trial always dropped the newest above 95%, and the oldest below.** By reading, a job that is cleared away at 80% still costs everything once the disks fill again, and one small deletion of an old file on full disks costs all the history.
- **That trial's test of a deletion got `ENOSPC` from the next save,** and was changed to measure the freed room. We did not replay it, but found two causes by reading, and both are gone. The refused job had accepted writes that waited for the same room ([accepted-bytes.md](accepted-bytes.md)).
  And a save waited only for room of over 1.5%, so after a small deletion it gave up at 2.2 s, amid the rounds. Any surplus of history now keeps it waiting. The test saves at once again.
- **Above 95%, all snapshots with much retired went at once.** In an even history that is every one: 40 of 40 went, where 30 would do.
- **Going backwards forgot why.** A job had four files. Once the newest had come free there was room, and when that was used up the chair no longer knew of the deletion, and began with the oldest.
  What a round was expected to free and did not now passes to the snapshot before it. That needs over 5% of the disks or half the history, or a deletion in the same instant would start a chain through innocent snapshots.
- **A round of four after a fruitless round of one** left 3.4% where the reserve was 5%. Where figures are known, rounds now only double.

## Cost, and what is left
- `df` shows up to 5% less. After a deletion on full disks, a save waits for the rounds: about a second for each, and five for a hundred snapshots (reasoned).
- The history ends within a snapshot or two of its reserve, and may be below it by that much. Snapshots go whole.
- To delete old files on full disks costs as much history, and all of it if they are larger.
- A chair that takes over between a job's deletion and the next filling has no figures, and begins with the oldest.
