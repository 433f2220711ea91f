# H18: A shard lost its majority for good to one lost disk

## How it showed
At 39f5a78, `sim --seed 27028560 --nodes 3 --sick --stragglers 1000` left one shard without a manager for ever. The log has its steps:
node 3 was quarantined at 6.43 s, node 4 became a learner at 6.46 s, node 1 lost its disk at 6.93 s, and the removal of node 3 took effect at 6.95 s.
That left nodes 1 and 2 as the only voters. Node 3 was well again at 10 s, and could no longer vote.

## The cause
A voter that was not up left as soon as its successor had caught up, and before that voted. For the next few syncs a group of three had two voters, and so needed both their disks.
That order is the cure of [an older bug](../failover.md), in which two lost disks of one machine were half of four voters. But it was also applied to voters that still had their copies:
those that were quarantined, and those that were merely switched off.

## The fix
The replicas are now told which of the two it is (`Presence`). A voter is *gone* if its node has a later incarnation, has been forgotten or has left the map. A node is forgotten once its machine is up with another disk.
Only such a voter leaves first. One that is *away* stays one of three until its successor votes (`plan_change` in `replica/group/steering.rs`). The council's seats move by the same rule.

We did not go by whether the voter still answers. A sick link answers late, a new leader has heard from nobody, and a machine that is switched off has its copy just the same.

## The tests
`a_disk_that_is_lost_at_any_step_of_replacing_a_quarantined_voter_costs_no_majority` and `nor_does_one_that_is_lost_while_a_voter_that_is_switched_off_is_replaced`, in `replica/tests/groups/moves.rs`,
empty the disk of each other member at each of 60 moments. Both fail without the fix, the first in 20 of its 180 cases. The older bug's test still passes.
The seed itself proves nothing any more, since other changes have given it a history in which it passes either way.

## The cost
For the few syncs between the two steps, the group has four voters, one of them away. If the successor stops just then, the group waits for either of the two, where it used to go on.
So the first form below is new. It takes two disks that are lost for good, where the cured one took one.

## What is left
Each of these takes more faults at once than the group is meant to outlive. The way out is the operator's, as after any [lost majority](../lost-data.md). Neither was tried, and each has a test in `moves.rs` that is expected to fail.
- A voter of three that is away never returns, and its successor loses its disk between those two steps. Changing both members in one step, by joint consensus, would close that, and needs a new kind of log entry.
- A voter of five that is away still leaves at once. If two of the other four lose their disks before the successor votes, its return does not help.

## Review
500 new seeds passed, among them 100 each with `--sick` and `--retire --sick`. A run with `--disaster` gave no result.
`a_stand_in_that_is_lost_just_as_it_begins_to_vote_costs_no_majority` is new, and shows on whole nodes that a replaced disk counts as gone.
