# K6: a save in place on a full cluster can lose both versions

**Found by** a reading of docs/semantics.md, which admits it.

**Cause.** `O_TRUNC` is a saved change of its own (P5), and frees the old version's room. The writes that follow can give `ENOSPC`, as on a local disk.

**Why no fix was built.** The request does not say that writes will follow, or how many. To refuse it would break the promise that emptying a file makes room on a full cluster (P22).
To keep the room for the emptier would not help a larger version, and to put the old bytes back would undo a truncation that has been confirmed.

**One cause was larkfs's own.** A node that had just been refused room refused the new version at once, although the truncation had made room for it. That is [B20](B20-enospc-straight-after-a-delete.md), and is fixed.

**Tests.** In `making_room.rs`, `a_save_in_place_gets_the_room_of_the_old_version` fails without that fix. `so_it_does_if_another_node_wants_that_room_too` shows what is left, and is expected to fail.

It is now [a stated limit](../limits-of-room.md), which the history narrows.
