# L46: `accept-loss` accepts files whose machine is only off

**Found by** a tester of the operator's tools.

**How it showed.** One machine of five was switched off, and two others had lost their stores, or those had rotted. Status said `unavailable` and named the machine that was off. Reads of six files waited, and `forget` refused that machine.
Then `accept-loss --yes` was run, with no `--gone`. It listed the files as `unavailable`, and said to delete none. But from its first round on, status called all data readable, and advised deleting what `fsck` names.
`fsck` called the files `lost`, reads gave `EIO`, and `forget` agreed, after which the guide lets a disk be wiped. On seven nodes, once `lost-after` had passed, status said `ok`.
Every file was right again as soon as that machine was started. It showed in four runs of four, and in neither of two runs without `--yes`.

**Cause.** `accept` in `operator/src/accept.rs` accepts every record of a loss, also those that are only `Unavailable`. That is meant for the hour in which a former holder is waited for.
But `finding` in `cleaner/src/verify.rs` gives the same kind to a segment whose present holder is away. A record never goes back from `Accepted` while its segment is unreadable, and `forget` goes by the counts of the other kinds.

**Attempts.** None yet. `accept` could leave a record as it is while a holder of one of its slots is away. `--gone` forgets its machines first, so their segments would still be accepted. That needs no change of a format.

**Test.** `operations/accepted_while_off.py`, which is marked as a race.

**Cost.** None, since nothing was changed.
