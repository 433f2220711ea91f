# Five limits of full disks, and the arguments for them

Each was first argued in a review of the open bugs. This is a second reading of each against the code, by another model. Other systems' behaviour is as that review gave it, and was not run.

## K6: a save in place can lose both versions
**The argument holds.** `O_TRUNC` is confirmed before any write says how large the new version is, and emptying must make room. On a full cluster there is room for only one version.

We tried to keep the last version restorable until the new one is saved.

| Option | Verdict |
|---|---|
| Take and hold a snapshot from the truncation until the `close` | Reasoned only. A save of the same size, which succeeds today, would then fail. To give the snapshot up at that point loses both again. |
| Keep the freed room for the emptier | It would not help a larger version, and stores know nothing of whose room is whose. |
| Take the room from the oldest history (chosen) | It follows from [the reserve](history-reserve.md). The old version stays in the latest snapshots. |

`a_save_in_place_that_finds_no_room_leaves_the_last_version_in_the_history` shows that. What is left is a version that no snapshot has, or one larger than the rest of the history. `making_room.rs` keeps that test.

## K7: a save beside a store that is down survives one more loss
**It holds.** The promise is any two machines, and the absent store is one of them. The only other answers are `ENOSPC` because one machine is off, or a narrower stripe that there is no room for.

One part was a wrong answer. Beside a store that is only slow, status said `ok` for 2 s. The writer now counts that fragment as missing from the moment that the save returns, unless it has put it on its own disk.
Among fewer than five stores the promise is one loss, and the last fragment is always late, so there the 2 s stay.

## B4: a repair needs free room
**It holds, with one correction.** Nothing saved is lost, and to keep a machine's room free would cost small clusters a fifth of their disks ([room.md](room.md)). But status did not always say `full` ([K38](bugs/K38-a-repair-waited-for-ever.md)). Now it does within a minute.

Seed 731012046 with `--nodes 4` is this limit. Its four disks of 8 MiB ended with 7.2 to 7.6 MiB each, where users may fill 6.9, and no garbage. Saves had borrowed the reserve on the strength of deletes that did not come.

## K60: metadata runs out while `df` shows room
**It holds as a refusal.** A directory would have to span shards, which is a feature and no cure of a loss. The review missed that the first refusal on each machine can come after `write` has returned. `close` and `fsync` report it, and SQLite's journal is then kept. The manual says so.

## N104: other programs keep the disks full
**It holds.** A delete is a Raft entry, which a majority must write, and no program can keep a block from another that takes each one as it comes free. Calls only wait. No test shows the wait, since it has no end to assert.
