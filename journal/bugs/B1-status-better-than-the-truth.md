# B1: status said better than the truth

**Found by** the first audit of the code: the closed store in its part on storage, and the zones in its sweep of the simulator's seeds. A reviewer of the fix found the third case.

## A store that is still closed
A restarted node has its lease before its store is open. Status said `settling` and `safe` meanwhile, because the seat only marked the node's report as old.
It now says `degraded`, and names each node that has slots and no open store. Test: `data_is_not_called_safe_while_a_node_that_has_restarted_is_still_opening_its_store`.

## Three members of a group in one zone
After a new image on nearly full disks, the old disk's slots went to any node with room. Balancing never moves a slot to a full node, so some groups kept three members in one zone,
and status did not look at zones.

A group is now *crowded* if one zone has more of its members than there is parity, although no zone is too large for an even share to fit (`placement/zones.rs`). Status says `degraded` for such a group,
and balancing may move its slot to a full node, where repair makes room. A rebuild still takes any heir, so a zone that is away does not stop it.
Test: `a_whole_zone_may_go_once_a_new_image_on_nearly_full_disks_is_ok`, in which all nine cases reach `ok` with no crowded group.

Zones of unequal size, as after one machine of 18 has died, are not judged: nothing is promised of them.

**Cost.** Reasoned: more data moves on nearly full disks, and status is `degraded` for longer after a restart or a new image. No format has changed.

## Metadata that has no room
Status went back to `ok` within seconds of a flood's `ENOSPC`, with nothing deleted and room for only two more changes. `nor_do_extended_attributes` therefore failed in about one history of forty.
A shortage ended at the very amount of room at which changes begin to be refused, and each checkpoint gives back a few dozen KiB. A reported shortage now lasts until there is four times that room,
which is 1 MiB of disk (`manager/room.rs`). Changes that fit still go ahead meanwhile.

Test: `status_stays_full_after_a_flood_until_something_is_deleted`. Its seed 23 showed the bug in the history of that day, and another history may need another seed. With the fix, 128 seeds of 128 stayed `full`.

## Review
The third case above was found in review. The first two fixes were read, and the test of the zones was run again. Nothing else was found.

## Five nodes, of which one has no duties
**How it showed.** In `sim --retire --stragglers 1000 --seed 27002374`, five nodes were up and status said `ok`. Two were then switched off, and the rest could not start after a power cut.

**Cause.** One machine had been wiped twice within seconds, and another once. That counted as three stand-ins, so the last was given no duties until an operator came, and the council stayed at four seats.
Status named that node, but left the verdict at `ok`.

**Fix.** Stand-ins are counted by their machines, since a machine can abandon only its latest disk (`chair/stand_ins.rs`). Where holding nodes back does leave fewer than five at work in a cluster of five or more,
the verdict is `degraded` (`health.rs`).

**Tests.** `a_machine_that_gets_two_empty_disks_in_a_row_counts_as_one` and `five_nodes_are_not_redundant_while_one_of_them_is_given_no_duties`. Each fails without its fix.

**Cost.** None is known. No format changes.

A reviewer read this fix, and saw both tests fail without it. No fault was found.
