# B13: `df` offered the disks of drained machines

**Found by** a tester of the operator's tools.

**How it showed.** Four machines served and three were drained, with 96 MiB each. `df` offered 279 MiB, and saves got `ENOSPC` after 172. `df` then still offered 107 MiB, and status said `ok`.
It was the same with the drained machines switched off. The guide recommends draining every machine that is off at night, so they can be hundreds.

**Cause.** The sums of space left out only nodes that had been given up on. So a node that is given no data, because it is drained or is held back from joining, counted with all its capacity.
The same sums tell the cleaner how hard to work, `fallocate` whether to expect room, and status whether a repair can find room.

**Fix.** Only serving nodes add capacity (`Space::counted_for`). What a draining node still holds counts as used, since it needs room on the rest. The estimate for machines that are off,
and the reckoning of unequal disks, go by the serving nodes too. Whether a disk takes a slot or a fragment still depends on that disk alone, so a drain ends as before.

**Test.** `df_offers_nothing_of_the_disks_of_drained_machines_whether_they_are_on_or_off` and `a_drain_ends_though_it_leaves_the_rest_nearly_full_and_df_never_offers_the_room_that_it_needs`,
in `protocol/node/tests/simulated/status.rs`.

**Cost.** While a slot is being copied, its data counts on both machines. So `df` shows too little during a drain, by up to what the draining machines hold, and a nearly full cluster may say `full` until the drain ends.
The capacity in status and in the metrics no longer includes drained machines.

## Review
A second tester drained one of four and one of six real nodes during saves, with the rest left 74% to 86% full, and then added up to six more drained machines. Every drain ended, no save failed during one, and what `df` offered afterwards could be filled.
Where the rest were left 86% full, `df` fell to nothing for a while, status said `full`, and `fallocate` of 2 MiB gave `ENOSPC` in 7 of 33 and 9 of 15 calls, although saves of that size succeeded. Before the fix, the same run on six nodes had none of that.

A slot that moves [now counts only at its heir](../waiting-for-room.md).
