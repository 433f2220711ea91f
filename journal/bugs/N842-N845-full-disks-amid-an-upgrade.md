# N842 and N845: amid an upgrade, deleting makes no room, and the wrong snapshots go

Found by an independent test of `4253f200`, which brought both in. They take a new chair, and any machine of `40c8c4e3`.

| Id | How it showed | Cause |
|---|---|---|
| N842 | A file of 3% was deleted on full disks, and a minute later nothing could be saved. | Stores of level 8 withhold nothing, and the chair no longer lowered the reserve. The file moved into a reserve that saves had filled. |
| N845 | The surplus was in the two oldest of 85 snapshots. 82 others went, and the save failed after 40 s. | The chair dropped the newest, four at a time, and only once the disks were full. |

## The fix
At level 8 the chair chooses as that release did: from 90%, in growing rounds, by what was retired in each snapshot's time (`retreat/blind.rs`). It differs in three ways.
- It never drops all at once, and none without a surplus (N611).
- After a large deletion it goes backwards from the largest, and not from the last, which was the scene's. Such rounds only double, and end short of an earlier deletion. Deletions are charged to a snapshot that still exists.
- The lowered reserve follows the pinned and the unpinned history together, and a lower figure only once it has lasted 3 s (`retreat/ceiling.rs`). So a restore or a backup does not lower it (N610, N651).

## Cost
At level 8, deleting on full disks costs history within the reserve again (J7), since no other room exists. A chair that takes over after a job's deletion begins with the oldest (N615). Both end with the upgrade.

**Removing a job's output bit by bit can still cost older history at level 8** (N614), as in that release. These losses at level 8 are the open bug N846. Dropping the newest first had been meant to spare it.
`full_disks_keep_the_history.py job mixed` lost the scene in the only run of that release's rules, in 2 of 12 runs once rounds ended short of an earlier deletion, and in 1 of the 3 that finished on an overloaded host with the final rules.
In that one the chair dropped the oldest. We believe that bytes which come free while others are deleted spoil its account of what each snapshot has.

## Tests
`history/full_disks_amid_an_upgrade.py`, beside the last release, and the unit test of the ceiling. `full_disks_keep_the_history.py old mixed` shows N846, and is expected to fail. The simulator cannot run a node of level 8.
