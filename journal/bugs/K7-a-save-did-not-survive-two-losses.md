# K7: a confirmed save did not survive two lost machines

Found by a reading of the manual against the README, which says that any two machines can be down.

## How it showed
A save returned with one fragment still in its writer's memory. The writer usually holds another fragment of that stripe. So the loss of the writer and of one more store took three.

## Fix
Among five or more stores, a save waits for its last fragment (`log/spread.rs`). If that fails, or is 250 ms later than the others took, the bytes go to a stripe without that store. It need not wait in two cases.
- The writer is a store outside the stripe. Its memory then counts as one more machine.
- The fragment's store is down, or was already known to be slow and cannot be gone round. It is then one of the two.

To wait in the first case too would be simpler. But a silently dead store would then hold up each such save, which `a_node_that_has_silently_died_holds_up_no_save` forbids.
To give the late fragment to a member outside the stripe was considered. Among five to ten stores there is often none.

## Test
`a_store_that_saves_leaves_no_fragment_on_its_way`, in the simulator.

## A writer outside the stripe
In the first case, a power cut and two lost disks still cost the save. Such a writer now waits too. Once the last fragment is late by an eighth of what the others took, it also writes that to its own disk, and goes on when either has it.
It deletes that copy once the store has its own ([N119](N119-status-stays-degraded-beside-writers.md)). Otherwise it is a stray, which repair hands to its owner or deletes. So a silently dead store still holds up no save. A writer with no room waits like any other.

Test: `a_store_outside_the_stripe_leaves_no_fragment_in_its_memory_alone`. The cost (reasoned): such a save waits for a ninth more on the wire, and at times for one more `fsync`.
It gave a test another history, which showed [N94](N94-a-delete-only-paid-a-debt.md).

## What is left
The second case, which `so_does_a_save_beside_a_store_that_is_down` shows. On nearly full disks a stripe counts on a store that is down, since a narrower one would take more room than there is.
Until that store is back or replaced, two more losses are three. The only other answer is `ENOSPC` because one machine is off, which the promises forbid. Status is not `ok` meanwhile.

## What it broke
`a_file_may_grow_on_full_disks_by_what_has_just_been_deleted` got another history, and failed. Saves could borrow from the reserve on the strength of room that had lately come free, although that was only the cleaner's moving. The disks ended 7 MB over their limit, and a delete only paid that back.
Such room now counts only as far as it exceeds the save (`does_live_data_fit` in `log/space.rs`). To demand that every save fits whole was tried first, and refused a save that must succeed beside a dead node. The tests are unchanged.

`a_stop_waits_for_a_link_on_which_no_save_ends_in_twenty_seconds` failed too, since the whole stripe takes over two minutes there. Every attempt had that limit, so a slightly slower link had never saved anything.
The limit now doubles each time that it runs out. That test is unchanged too.

## Cost (reasoned, and not timed)
Most writers no longer send one parity last, so a full stripe waits for nine fragments on the wire in place of eight, and for the slowest of its disks.
The first saves after a store has died or hung take 250 ms more, and are sent twice.

## A store that is merely slow (J4)
**Found by** an audit of the limits. A save that could not go round a slow store waited 250 ms for it, and then returned without its fragment. That takes disks over 80% full, or a group in which half are slow.

| Option | Result |
|---|---|
| Wait for every store that is up (the commit "Wait for a slow store that a save cannot go round") | A hung disk then holds up every such save until its quarantine. Seed 7300002 of `sim --sick --cramped --lone-fault 20`, one of twelve, stalled a save for 10.3 s. Without the wait no call there took 3 s. That breaks P17. Removed |
| **Wait for a store that has stored a fragment late within the last 20 s** | A disk that has only hung never qualifies, so nothing changes for it. Chosen |

The first option, which waits the most, was timed on a quiet machine: 24 nodes on 12 cores, `bench peak --save-size 8MB --pack-size 64MB --seconds 10`, three runs in turn. The disks were roomy, and it is not known that any save met the case.

| | Saves | The slowest, in s |
|---|---|---|
| Before | 205, 309, 327 | 0.74, 0.45, 0.41 |
| Waiting | 297, 314, 319 | 0.56, 0.64, 0.45 |

**The cost** (reasoned): such a save takes as long as its slowest store. If that store's disk then hangs, saves wait until it is quarantined, or for the rest of those 20 s (N1124).
**What is left:** until its first late answer, a slow store is the same to a writer as a hung one, which may add only 500 ms to a call. Those first saves are still a fragment short for that time, and status says so.

Test: `a_save_waits_for_a_slow_store_that_it_cannot_go_round`, with the planted bug `slow-stores-are-not-awaited`.
