# H18: A shard lost its majority for good to one lost disk

**Found by** the simulator.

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

## Among five
A voter of five that was away still left at once, and for as long as its successor took to catch up, the group had four voters. If two of those lost their disks, the return of the fifth did not help, although three copies survived.
Four voters need three votes, as five do, so its leaving had gained nothing. Now a lone voter that is away stays one of an odd number until its successor votes. Only the order of the steps has changed, and it is the order for a voter that is up.
Two that are away still leave at once, as does one of an even number or of a group that is to shrink, since that makes the majority smaller.

Tests: `nor_do_two_disks_of_five_while_a_quarantined_voter_is_replaced`, which has lost its mark, and `whichever_two_those_are_and_at_whatever_step`, which fails without the fix.

The cost (reasoned):
- For a few syncs the group has six voters, one of them away. If the successor and another stop just then, it waits for any of the three, where it used to go on.
- Until the successor votes, a replica that restarts while a second voter is down has no witness in every majority. It then waits 12 s, where about one would have done. If its disk is a copy, it waits for one of those two.

## Joint consensus
One step at a time, a group of three must pass through two voters or four. With four, one of them away for good, it needed its successor's disk. Among five it was the same with one more loss.

Now the successor first votes *jointly* with the voter that it replaces: a quorum is a majority of the old voters and of the new (`replica/members.rs`). Every quorum of the two or of the four is such a quorum too, so this is never worse.
An even number is still only promoted, since there the larger plain group has more quorums. The rule that a voter which is gone leaves a group of three before its successor votes could go.

A replacement can end in three ways, because the map may change meanwhile: without the old voter, without the successor, or with both. The Raft library knows only the first.
So the library's configuration is now derived from the members after every change, and it acts only on the last of the steps that this takes. Probation and going on with a minority count by the same `has_majority`.

At first no replacement ever ended. In a joint configuration, the library silently turns any proposed change into an empty entry, unless it looks like its own way out. The leader proposed the removal again without end.

Tests: `nor_does_a_successors_if_the_voter_that_it_replaces_never_returns` has lost its mark. `five_voters_outlive_a_successor_and_one_other_at_any_step_though_the_one_replaced_never_returns` and
`a_voter_and_its_successor_never_commit_on_opposite_sides_of_a_cut` are new. Planted bug: `successors-vote-singly`. A move takes as many entries as before. `Members` has a new field, and `Change` a new variant.

## What is left
This takes three lost disks of five, which is more than a group is meant to outlive. The way out is the operator's, as after any [lost majority](../lost-data.md).
- **Among five: that voter never returns, and two of the other four lose their disks before it has been replaced** (forced). Three of the five that acknowledged saves are then gone, and they may have been the only ones with the last of those.
  The two that are left cannot know, so to go on by themselves could lose a save in silence. They wait for the third, or for an operator.

## Review
500 new seeds passed, among them 100 each with `--sick` and `--retire --sick`. A run with `--disaster` gave no result.
`a_stand_in_that_is_lost_just_as_it_begins_to_vote_costs_no_majority` is new, and shows on whole nodes that a replaced disk counts as gone.

Another reviewer tried the change among five, and found no fault. Both of its tests fail without it. New seeds passed: 150 with `--retire --sick`, 250 on nine nodes, 360 with `--disaster`, and 150 in each random test of `chaos.rs`.
With one voter away, the leader, a follower or the successor was restarted, switched off or emptied, at each of 30 moments of the replacement. The shard always had a leader again within about a second.
If one voter restarted while yet another was off, that took 13 s at 8 of those moments, and at 4 without the change. The models have no changes of members, so they were not run.
