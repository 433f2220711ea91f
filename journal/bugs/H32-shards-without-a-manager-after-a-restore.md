# H32: Shards had no manager after a restore from snapshots that were taken amid a drain

**Found by** a tester of the fix for L40. It is open, and cannot be reproduced at will.

**How it showed.** The volumes of seven running nodes had their snapshots taken one after another, and a drain began part of the way through. The [guide](../../docs/operations.md#backups) advises against that.
All were put back and started. The council started after 12 s, and all nodes mounted, but some shards had no manager. That is common after such a restore, and `accept-loss --yes` usually cures it within 15 s.
In two runs of several dozen it did not:
- With the fix for L40, eight shards still had no manager after the command had given up with status 2, over two minutes later.
- Without that fix, five still had none after the command had run for 20 s. Only two nodes had set their metadata aside.

Two more runs ended with shards that had no manager, one with the fix and one without, but their host was too loaded to tell. Restarting all nodes cured the one without. The other ran out of time.

**Cause.** It is not known. One lead is from the code alone. A replica on probation takes its floor from all that answer, and since the fix for L40 those include the learners that the map names.
A learner whose snapshot is later than every voter's could so set a floor that no voter can reach. That does not explain the run without that fix.

**Attempts.** Twelve runs that took the snapshots in two groups, one before the drain and one during it, did not show it. Nothing has been changed.

**Test.** No test shows it.

**Cost.** None, since nothing was changed.
