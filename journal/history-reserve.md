# A reserve for history

## The problem
`df` counted all unpinned history as free, so whoever filled the disks to 90%, or one shard's room for metadata, erased everybody's ([K28](bugs/K28-a-runaway-job-erases-history.md)). A runaway job is just when people need it.
To drop only one user's history needs accounts that cluster-wide snapshots lack. A reserve is simpler.

The first design, of level 8, is [at the end](#the-first-design). Independent tests made it erase the history [in seven ways](bugs/N610-N611-N612-N614-N615-N650-N651-J7-full-disks-erase-the-history.md).
Each time the chair had guessed, from figures that were old, partial or only in its memory, and a drop cannot be undone.

## Deleting must make room, and the reserve must never be touched
On full disks with a history of 1%, a file of 3% is deleted. It moves into the history, which is still within its reserve. Either a snapshot goes, or no room is made.

| Option | Verdict |
|---|---|
| Lower the reserve to what the history has when the disks fill. | The first design. It breaks the promise by intent (J7), and any dip in the reported figure lowered it for good (N610, N611, N651). |
| The same, by better figures. | It cures the dips, and an old file's deletion still costs every snapshot. |
| Let such a deletion make no room. | Whoever deletes on full disks wants to save. |
| Take the file out of the snapshots. | A snapshot never changes. |
| **Keep the empty part of the reserve empty.** | Chosen. The deleted file moves into room that no save could use, and as much is opened to saves. |

Each store withholds its share, by the figures that come with its renewals (`map/reserve.rs`). Cleaning and repair may use that room. `df` leaves the whole reserve out of its size, so that an empty cluster shows as empty.
It is set aside while the schedule is off too: a restore takes a snapshot, and the size of `df` should not change with that.

## When snapshots go
The reports on renewals only say when to look (`chair/retreat.rs`). The chair then asks every manager. Each proves that it is one by a commit, and scans its old records. It answers with bytes by the run of snapshots that sees them (`map/holdings.rs`).

Such an answer stays true whatever is pinned, dropped or taken later, so the chair lays it over its own catalog. It does not matter what the shards have trimmed, or who was chair before. Only a restore takes bytes out of the history, so a round in which one begins or ends is void.
So is one that lacks a shard, or has one twice. Counters in the shards would spare the scan, but need a record for each pair of epochs, and a first scan anyway.

| Who lacks room | What may go |
|---|---|
| Nobody yet, on disks over 90% full | What brings them to 89%, and never more than the surplus. That must be 5 s old, since it may be the start of an `rm -r`. |
| A save, which says so in its node's report | The same, but the last run may leave less than the reserve. |
| A shard | Likewise for its old records, without those that a pinned snapshot has. |
| A repair, for 10 s | 1% of the disks in each round, or what it is owed. The reserve is touched only above 95%. |

## Which go
`retreat/choice.rs` finds the shortest runs that free the whole surplus. The oldest is doomed, unless another has three times as many bytes for its time as the snapshots that it would spare. Only the part of it that is needed now goes.

We went through other rules on paper:
- **The fewest snapshots.** A scene in one daily snapshot then goes before a job's output in seventy.
- **The shortest time.** An ordinary history then loses its minutes and keeps its days, for ever.
- **Choosing for what is needed now, and not for the whole surplus.** The need comes a percent at a time, and one old snapshot is always enough for that.

## While there are machines of level 8
They cannot be asked, and withhold nothing. A new chair then chooses as the first design did, by reports that have been still for 2 s (`retreat/blind.rs`), and takes what the history gains on full disks for a surplus (`retreat/ceiling.rs`).
Dropping the newest first, with the reserve never lowered, [was worse than that design](bugs/N842-N845-full-disks-amid-an-upgrade.md).
It ignores an old manager's word that its metadata has a surplus, since that counts pinned records too. Saves in such a shard fail until the manager is upgraded.

## What went wrong on the way
- **A save gave up just before its room came.** The deletion has to reach the council, then the stores, and then the council again. A save now waits while the stores withhold more than its own figures say they should.
- **A repair took the whole history.** We took its need to be what the disks hold beyond the users' limit, which on small disks is several percent after any filling.
- **The last daily snapshot passed for a job.** We took a snapshot's time to be the smaller gap beside it, which for that one is a minute. It is now the middle one of three gaps.
- **Snapshots would have stopped for good** after a large deletion that no save ever needed the room of. The 95% is now by `df`.

## Cost, and what is left
- `df` is 5% smaller whatever the history has, where it was up to 5% fuller.
- A round commits once in every shard and reads all old records. Unless something waits, rounds take a tenth of the time at most. It has not been timed on a long history, or on many nodes.
- While a shard has no manager, no snapshot goes, and saves that need their room fail after 40 s.
- **A deleted file that is larger than the reserve and in every snapshot still costs them all,** once a save waits for its room. No rule can keep both promises then.
- Output that is deleted no faster than the older history grew cannot be told from it. In the simulator, 2% every 20 s cost a scene of 2% that was 20 s older than the job.
- The metadata's reserve is not kept empty. All shards of a disk share its room, so each shard's credit for its own deletions would be used up by the others'.

## The first design
### The rule
**Unpinned history counts as used up to 5% of the disks, and only what exceeds that is dropped for saves.** `larkfs snapshot reserve` sets the share. It applies from level 8.

- **Deleting must still make room.** A deleted file becomes history, and could vanish into the reserve. So within 2% of full, the reserve is no larger than the history is then (`reserve_bytes_max`).
- **The history goes on rolling.** No snapshot used to be taken above 90%. With a reserve, a cluster that is 86% live would have kept old snapshots and never got a new one. Now they are taken up to 95%.
- **A repair comes first,** as before.
- **A shard that is short of room** measures its old records, and asks for snapshots to go only if they exceed the same share of its table, or have grown since the shortage began (`manager/room.rs`).
  A small shard may keep that share of its node's average one. Otherwise any busy little directory on the same disk would ask. The count is a scan that stops at the reserve. A stored counter would need a new record and a first scan anyway.

### Which snapshots go
Nobody knows what a snapshot frees until it has gone. The chair knows only how much was retired while each was the newest (`chair/retreat.rs`).

| What it sees | What goes |
|---|---|
| Four or more snapshots with much retired in their time | The oldest of those, until their figures cover the surplus |
| One deletion that is larger than the rest, which is within the reserve | Below 95%, nothing: it may have been a mistake. Above, the snapshots from then backwards, since a job's output is young. |
| Anything else | The oldest |
| A shard's old records | The newest |

They go in rounds a second apart, of 1, 4, 16 and so on, but of no more than the last round's yield says are needed.

### What went wrong on the way
- **A shard's reserve shrank as its junk was deleted** (N340). The markers of the junk's absence from older snapshots then passed for a surplus, and all 130 snapshots went unless a compaction ended the shortage first.
  The test of a flooded shard had won that race by chance, and lost it once inodes had generations. The reserve is now a share of the largest table of the shortage. We first blamed snapshots that were taken amid the deletion, but none is.
- **The first trial always dropped the newest above 95%, and the oldest below.** By reading, a job that is cleared away at 80% still costs everything once the disks fill again, and one small deletion of an old file on full disks costs all the history.
- **That trial's test of a deletion got `ENOSPC` from the next save,** and was changed to measure the freed room. We did not replay it, but found two causes by reading, and both are gone. The refused job had accepted writes that waited for the same room ([accepted-bytes.md](accepted-bytes.md)).
  And a save waited only for room of over 1.5%, so after a small deletion it gave up at 2.2 s, amid the rounds. Any surplus of history now keeps it waiting. The test saves at once again.
- **Above 95%, all snapshots with much retired went at once.** In an even history that is every one: 40 of 40 went, where 30 would do.
- **Going backwards forgot why.** A job had four files. Once the newest had come free there was room, and when that was used up the chair no longer knew of the deletion, and began with the oldest.
  What a round was expected to free and did not now passes to the snapshot before it. That needs over 5% of the disks or half the history, or a deletion in the same instant would start a chain through innocent snapshots.
- **A round of four after a fruitless round of one** left 3.4% where the reserve was 5%. Where figures are known, rounds now only double.

### Cost, and what is left
- `df` shows up to 5% less. After a deletion on full disks, a save waits for the rounds: about a second for each, and five for a hundred snapshots (reasoned).
- The history ends within a snapshot or two of its reserve, and may be below it by that much. Snapshots go whole.
- To delete old files on full disks costs as much history, and all of it if they are larger.
- A chair that takes over between a job's deletion and the next filling has no figures, and begins with the oldest.
