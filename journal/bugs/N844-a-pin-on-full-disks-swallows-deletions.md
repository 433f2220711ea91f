# N844: after a pin on full disks, deleting makes no room

Found by an independent test of `4253f200`, which brought it in. **It is open.** The disks were full, and a snapshot that had 4% of them was pinned. A newer file of 3% was deleted, and no save fitted 45 s later.

## Cause
Pinned bytes leave the reserve, so the stores withhold that much more, although they have no such room. The deletion only pays that debt.

## What we considered
Nothing was built. Only 1% of those disks is empty, and the deleted 3% are history within the reserve.

| Option | Why not |
|---|---|
| Withhold no more than is empty. | It gives 1% for the 3%, and nothing if the history had filled its reserve before the pin. |
| Take the surplus against the reserve that really exists. | It drops history within the reserve, after every backup on full disks. That is N651. |
| Count pinned bytes in the reserve. | A large pin then leaves the rest of the history none. |

## Test
`history/pin_on_full_disks_swallows_deletions.py`, which is expected to fail.
