# H5: The council or a shard stayed without a leader

**Found by** the first audit of the code: the hung disk in its part on the council and the boot, and the inherited removal in its sweep of the simulator's seeds.

## How it showed
1. After a power cut, one disk hung before the other machines were up. In 3 of 24 simulated cases the cluster did not start until that node was killed.
2. A leader died just as it removed a voter. That voter was elected, committed its own removal, and stepped down. In 12 of 500 seeds the idle group
   elected nobody else, and status said `unavailable` until a client used the shard.

## The cause
1. Replicas on probation take the longest log among the answers as their floor, and vote for nobody below it. The hung node answered from memory,
   with an entry that only it had. It could not lead either, because it could not sync.
2. A follower gave up on such a leader only at the moment of applying the removal. A late letter made it the leader again, and a follower that lacked the entry never gave up.

## The fix
1. A node whose log has been syncing for ten seconds answers soundings with `DiskHangs`, which the caller takes for silence (`replica/src/group/sounding.rs`).
   The rules for a node that is down then apply, and floors are taken anew without it.
   Leaving unsynced entries out of the answer would not be safe: a leader may sync one later, and commit it on an acknowledgement that the caller has forgotten.
   Nor may a disk fall silent whenever it is slow, since a group goes on by trust once a voter has been silent for twelve seconds. One finished sync starts that time again.
2. A replica that is out of its group says hello every two seconds, and a leader never does. So a follower now doubts a leader that says hello.

## The tests
Each fails without its fix.
- `one_hung_disk_does_not_keep_a_cluster_from_starting_after_a_power_cut` and `nor_does_one_that_hangs_at_any_moment_of_the_start_of_a_small_cluster`, in `protocol/node`.
- `an_idle_group_whose_new_leader_inherits_its_own_removal_elects_another`, in `protocol/replica`.

## The cost
The reply to `Sound` has a new form on the wire. By the limits above, a start with such a disk takes ten seconds longer than one with that machine off.

## Review
The change was read, and no further case was run. A late hello from a node that has since become the leader can only cause a needless doubt.

## A disk from before it had the replica
**How it showed.** In `sim --nodes 4 --seed 27001471`, two idle shards had no manager for as long as nobody used them, and status stayed `unavailable`.
The same fault in a follower was silent: the group had one copy fewer than its leader believed, until its next write.

**Cause.** Their leader's disk was wound back by two seconds, to before it had been given those replicas, and the node was back before its lease had ended.
An idle group has no heartbeat. It learns of a restart from the restarted replica, which stands, sounds the others or says hello. Here there was no replica to do so.

**Fix.** A node that the map names for a group, and that has had no replica of it for two seconds, says hello to the others (`say_hello_if_missing` in `replica/src/driver.rs`).
A leader then finds it absent and sends a snapshot, and a follower that took it for the leader checks. A follower also checks on its leader when a replica that is no member says hello, in case the map has dropped that leader meanwhile.
The new replica is on probation like any other, so what it has forgotten does no harm.

**Tests.** `an_idle_group_notices_a_follower_that_is_wound_back_to_before_it_had_a_replica`, `and_a_leader_that_is_wound_back_so_far` and `even_if_that_leader_is_no_longer_wanted`, in `protocol/replica`. Each fails without the fix.

**Cost.** A few small letters every two seconds for each replica that is awaited. No format changes.

A reviewer read this fix, and saw the three tests fail without it. No fault was found.
