# T1: the checks excused more than the promises do

**Found by** the first audit of the code, by reading the simulator's rules.

**How it showed.** By reading. A call that never returned was excused if its node crashed at any later time, even an hour later. And in a run with small disks, or in which something else filled one,
every `ENOSPC` of a write was excused. So the simulator could not have seen [B2](B2-three-nodes-ran-out-of-room.md) or [B3](B3-enospc-beside-free-room.md).

**Fix.**
- A crash no longer excuses a call that had waited for 60 s at a stretch while its own node was sound and at most one other was not (`History::hung_before_a_crash`).
  In the simulator the limit is 17 s, which is the wait for missing nodes after a power cut and the 5 s of one fault. Calls that wait for another client's lock are left out, as they are from the 5 s.
- The simulator notes at each tick how full the nodes that are up are, by their own reports (`lab/sim/src/room.rs`). A refusal is right only if the live data and one more save took 90% of
  their room, during the call or in the 5 s before it. It is also right if metadata had filled a disk, or if something else had filled one beside a second fault.

**Tests.** `a_call_that_hangs_on_a_healthy_node_is_caught_though_the_node_crashes_later`, and `a_refusal_is_right_only_if_the_cluster_was_full_at_about_that_time`.

The planted bug `saves-do-not-wait-for-the-cleaner` fails 6 of the first 16 cramped seeds, each by the new rule alone.

**What it found.** Nothing new in the system. The refusals in 60 cramped seeds all came at 99% or more.

**On real mounts,** the drills with `--may-fill` went on excusing any `ENOSPC` of a write, since their records did not say how full the cluster was. Each recorder now notes what `df` says, four times a second,
and the simulator's rule judges by that (`lab/check/src/fills.rs`). A record with no such note excuses nothing. Test: `a_drill_that_may_fill_its_disks_does_not_excuse_a_refusal_on_empty_ones`.
It takes `df` at its word, which the simulator does not.

**Cost.** None for users.

## Review
By reading only. The new rules only add conditions. The rule for `ENOSPC` still excuses any refusal while metadata has filled a single disk, so it would miss a return of the third row of B3. That has a test of its own.
