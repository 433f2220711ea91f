# K2, K3: after a restore, a later disk gave up its saves

Found by the simulated test that mixes two histories, in the review of [L34](L34-a-later-backup-stopped-a-restored-cluster.md). Nine of 16 seeds failed, and that shape was then left out of the test.

## How it showed
All machines are restored to Monday and run. Then one starts from Tuesday's disk. If the map had not changed between the two days, that disk set its metadata aside and caught up, with no operator.
K3 is the same with over 2^32 frames between the copies: the disk then passed for current.

## Cause
With one map, no lineage shows a fork. Stamps say only that the node has run since, and not whether it went on from before this disk or from after it.

## Fix
After a cold start, each member tells the chair the point from which its disk goes on, and the map keeps the last 16 (`map/resumption.rs`). A starting node asks those who answer whether its disk had got further in one of those runs
(`council/contacts/later_disks.rs`). If so it waits for an operator, like any later backup. A disk that is found old also offers the stamps that it has seen of others, which tell if its own machine had no backup from Monday.

| Other options | |
|---|---|
| Every old disk whose map is that of a cold start waits | A backup from one stop must catch up by itself. Rejected |
| Each Raft group remembers where its terms began | Exact, but an old disk would wait for a replica of each of its groups, and logs and snapshots would change format. Not tried |
| The points stay in the chair's dossiers | Nobody could tell before there is a council, and a disk is set aside before that. Rejected |

## Tests
`the_guide_keeps_either_history_after_any_later_disks_have_turned_up` has the shape again, and seeds 10 to 15. Without the fix, seeds 9, 11 and 13 fail. Two tests that demanded that the later disk be set aside now demand that it waits.
`a_later_disk_with_the_same_map_waits_although_its_machine_was_restored_from_an_even_older_one` is new. K3 has only a test of the rule, since no test can write that many frames.

## After 16 cold starts
The point of the restore had then made way. Now a disk waits too if it is from before all 16 points of its node, since nobody can tell. To keep all points would add about 2 MB a year to the map of 600 machines that are off each night.
The price is that so old a backup waits although it may be harmless. A machine that was only off gains no points, and comes back by itself.

Tests: `a_later_disk_with_the_same_map_waits_however_many_cold_starts_there_have_been`, which fails without it, and `a_machine_that_was_only_off_for_as_many_cold_starts_comes_back_by_itself`.

## What was left
[Timelines](../timelines.md) have since closed this.
Points are kept only once all nodes have this version, and a later disk that turns up before any restored node has a lease finds none.
If its own node got no backup and has under 16 points, only the others' can tell, and those may have made way. The test is `so_it_does_if_its_own_machine_has_missed_those`.
To wait whenever the others' points have made way would hold back every old disk of a machine that has been off for 16 nights, with no restore at all.

## Cost
One more round trip in each start, and up to about 150 bytes of the map for each member (reasoned). Such a disk is down until an operator acts.
Formats, at level 7: `ClusterMap.resumptions`, the council's key `u`, `Enrol.resumed_from` and `IsDiskLater`.
