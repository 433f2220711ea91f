# W5: A node whose clock had stopped with it read stale bytes

## How it showed
A hypervisor may stop a paused guest's clock. In the simulator such a node read old bytes for 1.7 s after it woke, a minute after another node's `fsync`.
For the last 1.4 s its own map said that its lease had ended.

## The cause
On hearing that its lease was no longer live, the node waited out the rest of it by its own clock.

## The fix
That wait now ends as soon as the map says *ended* (`council/src/renewal.rs`). Withdrawing the lease also has the guard empty the kernel's caches.
The wait remains while the lease is only *ending*, since the others are then still waiting too.

## What remains
Until a renewal is answered, nothing in the machine shows that time has passed. That takes up to 400 ms, or the rest of the lease if the node is also cut off.
The only cure would be to ask another machine before every answer, which is to have no leases, and a mapped page would still be read without any call.

## The tests
`a_node_whose_clock_was_paused_with_it_reads_nothing_stale_once_it_has_reached_the_council` fails without the fix. `nor_at_the_moment_that_it_wakes` shows what remains, and is expected to fail.

## The cost
None: with a sound clock the lease has always run out before the council ends it.

## Review
The change was read, and no further case was run. It can only withdraw a lease sooner than before.
