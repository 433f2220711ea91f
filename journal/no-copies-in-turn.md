# Copies that are taken in turn are no longer a backup

## The problem
Before `larkfs backup`, the only backup that needed no stop was to copy the data directories one by one. Data that moves during such a round is in no copy, so four mechanisms had grown to cover that ([L18](bugs/L18-the-council-is-gone.md)):
stores kept moved fragments as *remnants*, a second kind of delete made those, a manager could have them taken back, and the cleaner rested for ten minutes after any node had stopped.

They still lost files in a long round, and that was argued to be forced. They also had a price with no backup in sight. Remnants took up to 12% of each disk, and came back as used room after every restart ([B3](bugs/B3-enospc-beside-free-room.md)).
Deleted bytes stayed on the disks for any length of time. In a studio whose machines are stopped all day, small files stayed as three copies.

## The choice
`larkfs backup` is of one instant, needs no stop, and has been restored and verified. So the four are gone, and the manual says that only copies from one stop are a backup.

| Part | |
|---|---|
| Remnants, `DeleteMoved`, taking back, the cleaner's rest | Deleted |
| A segment's record of its origins, and copying back from those | Kept. Old disks of different ages do hold a file's earlier place, and an operator who has nothing else must get it back |
| Nothing old is swept after a cold start until its shard is verified, nor while it has a loss | Kept, for the same reason |

**No last copy is freed.** A remnant that ea180212 left is an ordinary fragment to any store that opens the file, as it always was. An upgrade is a cold start, so the last row covers it.
A test opens one such cell, but none restores a whole cluster of ea180212 from its remnants. The fields `rank` and `was_stopped` are still decoded, and no longer read.

## What it costs
Half of twelve machines from before a packing, and half from after: with remnants all 120 small files came back, and without them a few are named as lost (`files_that_moved_during_the_backups_come_back_from_their_old_segments_or_are_reported`).
On twelve real nodes that were stopped and copied in turn within 25 s, 2 of 36 small files were named as lost, and no large one. So a studio that has been copying in turn must change to `larkfs backup` as it upgrades.
The same goes for three or more machines that are put back beside others that have run on. [checking.md](checking.md) lists the tests that went with the promise.
