# N960: shared locks waited ever longer, although only shared ones were held

Found by an independent test of [the line of waiters](../lock-lines.md), which had made it. No release had it.

**How it showed.** Jobs on two machines held a shared lock while their steps took another, as `flock -s f make` does, and one program waited for the exclusive lock. The jobs stood still for 0.2, 0.4 and so on up to 25.6 s and more, and the waiter gained nothing.

**Cause.** The waiter's guard kept the steps out, and the holders waited for their steps, so each guard was outlasted. The next generation of holders then met one that was twice as long, with no end.

**Fix.** A guard lasts at most 3.2 s. Once one of that length has been outlasted, nobody guards that file's locks for 30 s.

**Cost.** Overlapping shared locks that are each held for over 3 s can keep an exclusive waiter out, as on Linux and in 40c8c4e3. Jobs of the kind above still lose a tenth of their time while it waits.

**Weighed.** A bound of 1 s would spare them more, but holders of 3 s would starve a waiter. To double only if a holder has left during the guard needs holders that leave often, and has no bound either.

**Test.** `jobs_whose_steps_share_their_lock_lose_little_time_to_a_waiter`, in the simulator.
