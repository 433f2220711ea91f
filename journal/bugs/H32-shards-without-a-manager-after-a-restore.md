# H32: Shards had no manager after a restore from snapshots that were taken amid a drain

**Found by** a tester of the fix for L40.

**How it showed.** The volumes of seven running nodes had their snapshots taken one after another, and a drain began part of the way through. The [guide](../../docs/operations.md#backups) advises against that.
All were put back and started. The council started after 12 s, and all nodes mounted, but some shards had no manager. That is common after such a restore, and `accept-loss --yes` usually cures it within 15 s.
In two runs of several dozen it did not:
- With the fix for L40, eight shards still had no manager after the command had given up with status 2, over two minutes later.
- Without that fix, five still had none after the command had run for 20 s. Only two nodes had set their metadata aside.

Two more runs ended with shards that had no manager, one with the fix and one without, but their host was too loaded to tell. Restarting all nodes cured the one without. The other ran out of time.

**Cause.** A replica on probation takes its floor from all that answer. A replica that had left its group in the later snapshot knows of commits that no voter has, and so does a learner. Neither can stand.
One voter of five was replaced, and all disks were put back, one of them from each of 60 moments of that move:

| The later disk | Moments with no leader after 180 s |
|---|---|
| None, or a voter that stays | 0 |
| The learner | 2 |
| The voter that leaves | 49 |

`accept-loss` then did nothing, since it counted a shard with no manager only if a disk showed that it was a copy. Snapshots do not.

| Option | |
|---|---|
| Ignore the floors of replicas that cannot stand | No moment fails. But that floor proves that most voters have forgotten commits, and machines that are down may have them. To go on would lose saves in silence. Rejected |
| Let the learner stand | It covers 2 moments of 51. A replica that has been dropped has no entries to give. Rejected |
| Count a shard that is stuck on probation | It misses the run in which two nodes had set their metadata aside. By the code, a third voter whose disk is from before it had a replica is enough, with every probation over. Rejected |
| **Count any shard that has most of its replicas up, and has elected nobody for 30 s** | It looks only at the outcome. Chosen |

So the shard waits, status names the command, and the command founds the council anew from the longest log that any disk has. If it is run sooner, it waits for those 30 s.

**Test.** `shards_that_can_elect_no_manager_wait_and_go_on_at_the_first_accept_loss` drains a machine of seven. Without the fix, the command does nothing.

**Cost** (reasoned). A dry run can take 30 s longer while a shard has no manager. `Held` lists the groups that its node leads, and those in which it is stuck.
