# B4: a repair never ended, and a replica stayed behind

**Found by** the simulator, and the first audit of the code traced it. The journal had already admitted the replica that stays behind, and the records do not say who found that.

**How it showed.** After all faults had healed, a few fragments stayed missing for ever, on disks that were 60% full or more. Of the 200 seeds of `sim --cramped --heavy --seed 9160000`, 13 failed at `93debf7`.

We traced 9160107 and 9160154, which had been new at that commit. In the first, metadata filled four disks of eight, and three were 60% empty. In the second it filled five of six. In both it had overshot its limit,
so that those disks lent nothing, and garbage could not be collected either. Those are the first two causes below, which are older than that commit.

| Cause | Fix | Test |
|---|---|---|
| A copy could not be narrower than three quarters of a stripe. And if a narrower stripe's longer fragments did not fit on one member, the whole group was given up. | A copy is as narrow as its bound on growth allows, and the members are chosen again for the longer fragments (`log/place.rs`). | `a_copy_is_as_narrow_as_it_must_be_to_fit`, `a_repair_ends_in_narrow_stripes_while_metadata_fills_five_disks_of_ten` |
| Metadata may go above the limit for repairs, and overshoots its own. So it took the room that should only be lent. | Metadata beyond its allowance keeps a *margin* free (`store/limits.rs`). That is lent to copies, and given to a repair that has found no other room for 10 s. | `and_in_the_margin_that_metadata_leaves_if_no_stripe_can_do_without_those_disks` |
| A refused copy left its refusers marked as full, and its bytes counted, so the next candidates were ruled out in the same instant. The next round did the same. | A refusal counts only against the same copy, and an abandoned stripe's bytes are taken back (`log/spread.rs`). | `a_copy_that_is_refused_does_not_rule_out_the_next`, seed 6010265 |
| On a small disk, the lent room was less than a fragment. Of 800 seeds of `sim --cramped --nodes 4`, 6 failed. | Up to 1 MiB is also lent of what is set aside for metadata and not in use. None of 600 such seeds fails now. | `small_disks_lend_enough_for_a_whole_fragment` |
| A replica whose snapshot could never fit stayed behind for ever. | The council replaces a replica that has been behind for as long as it waits for an absent node. Each heir gets twice the time of the last, since a snapshot may simply be long (`chair/laggards.rs`). | `a_replica_that_can_never_catch_up_is_replaced` |

Each of the named tests but `small_disks_lend_enough_for_a_whole_fragment` was seen to fail without the fixes. A node that needs room now also moves other segments to narrower stripes, and judges the damaged segment by its live bytes alone.

**A wrong guess.** At first every copy could fill the margin, and none of the 200 seeds failed. But the cleaner then widened narrow stripes into it, and every shard with a replica on such a disk refused new files.

**What is left.** Three or four of the 200 seeds still fail, and which ones changes with their histories. We read seven such runs. In each, at most two disks had room to speak of, because metadata had filled the rest,
and a stripe needs three. Status says `full`. `a_repair_ends_while_shards_have_no_room` keeps three of them. Some still had a little of their margins free, which a repair's *rewrites* may not take. That has [since been cured](#the-margins-of-other-disks).

**Cost.** A disk with much metadata holds 0.6% less, and 1.5 MiB at least. `Space` has the new fields `margin_bytes` and `idle_bytes`, and a report names a lagging replica's shard as well as its node.

## A slot that could not be filled, and did not go back
Seed 8350009 on four nodes failed after an unrelated change had altered its history. A node had been given up, and one of its slots went to a node with no room for the last fragment. The first node then came back with that fragment,
but a stuck heir gave a slot back only if that evened out the slots. Now it does so whenever the former holder is up, serving, not stuck itself, and in the same zone or none.
Test: that seed, in `repairs_end_on_nearly_full_disks`. The cost (reasoned): slots stay a little uneven until there is room, and if neither node has room for what was saved meanwhile, the slot can go to and fro every few seconds.

## Review
By reading only. A laggard is replaced only while all replicas of its shard are up, one at a time, and through the same change of Raft's members as any other move, so the majority is kept.
A manager reports one laggard at a time, so several on one node are replaced in turn, each after its own wait. If every heir lags, the shard goes on moving, at up to 64 times the first interval.

Four of some 900 later seeds with `--heavy` failed so. In 27002796, 27006282 and 27011193 the disks were 104% to 120% full, so only deleting could help. In 27000993 two disks had room, and a third had most of its margin.
A rewrite that could take the margin might have ended that repair.

A slot that goes back keeps both nodes as its holders, so no fragment is let go. It did not go to and fro for long in 20 cramped seeds and in 8350009: no group changed more than ten times. No run was made to force that.

## The margins of other disks
**Cause.** A node could restore a fragment into its own margin. But once that was full it could not move anything into the margins of others, and so waited beside room that was free.

**Fix.** After 10 s without room, a repair's rewrites may take those margins too, and so may those that make way for a lagging replica (`allowances` in `cleaner/relieve.rs`). The cleaner's own copies still may not.

**Test.** `a_repair_gives_up_only_once_the_margins_of_the_other_disks_are_full_too`. Without the fix, 0.7 MiB stayed missing beside 1.5 MiB of free margin.
With `--heavy`, seeds 9160234 and 27013687 failed before and pass now. In 9160585, 3 fragments stay missing where 31 did.

**Cost.** A disk whose margin a repair has taken accepts no new metadata until files are deleted. A put has a third purpose, and a rewrite one more field.

## What is left
**Forced: there is no room.** Data that outlives any two disks must be whole on the others. So two empty disks are of no use once the rest are full, whatever the width of the stripes.
In 9160585, five disks of seven end at their limit, margins included. We also overfilled the test's cluster in three ways, and in each every margin ended with less room than one fragment.
In 27006282 and 27011193 with `--heavy`, and 27023580 with `--nodes 4 --retire`, the disks in all would have had to hold more than their limits.
Waiting is what happens, and refusing would mean keeping a whole node's room free, which [room.md](../room.md) rejects. Status says `full`, and the repair ends once files are deleted.
The simulator still counts such a run as failed, unless a node is gone for good. We have not loosened that.

**Tried and failed: a lagging replica on five nodes that metadata has all filled** (27013082 with `--heavy`). Its snapshot needs some hundreds of KiB, which only moving fragments can free.
The seed still fails with the margins, and one disk then has 2.5 MiB free while three are at their limit. A mirror needs three disks, so we take this for the same lack of room, but did not trace each segment.

## After a disaster
A tester of the fix for L34 ran 100 new seeds with `--disaster --retire`. Seed 772075 ends `degraded`, with nine fragments missing and two nodes making room to rebuild in. It fails at `561b9b5` too.
It passes if a drain that is still under way is cancelled first, though that also changes its history. It has not been traced, so it may have a cause of its own. `and_after_a_retirement_and_the_loss_of_the_council` is expected to fail.
