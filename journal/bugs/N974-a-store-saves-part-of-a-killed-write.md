# N974: a store saves one page of a killed write

Found by an independent test of the mount's latest fixes. **It is open.** 40c8c4e3 has it too, but far more rarely.

## How it showed
A program had stored to a mapping, and called `msync`. Another on its machine wrote five pages through `O_RDWR`, and was killed while the node had that write in hand and waited for a token. No node was away, and this was Linux 7.3.
After the writer had ended, the mapping showed all 20,480 bytes for about a second. A store in that time saved those of its own page, so the file kept 4,095 of them for good.

| Program | Runs of the case that show it | Kills that show it, in a longer test |
|---|---|---|
| 40c8c4e3 | 1 of 7 | 0 of 52 |
| 5d8b73bc | 2 of 4 | 34 of 40 |
| With the fix to N812 | 6 of 6 | 28 of 41 |

Without the earlier store it did not show in five runs. It is not N751, since the page has no unsaved stores at the kill.

## Cause
It has not been traced. A request that never reached the node is purged before the exit, in 877 tries of 877, and so is a write that a quota refuses.
So the suspect is a write in hand whose caller is killed: `unanswered` and `forget_pages` in `vfs/writes.rs`. If the file may have stores, the exit's `FLUSH` seems to pass `remove_remnants` before those pages have gone.

## What might cure it
Count such a write as a purge that is due from the moment of its interruption, so that `flush` waits for it. That has not been tried, for lack of time.

## Test
`kernel/store_saves_part_of_a_killed_write.py`, which is expected to fail.
