# N610 to N612, N614, N615, N650, N651 and J7: full disks erase history that is within its reserve

Found by independent tests of the core and of the operator's tools, at `40c8c4e3`. J7 was a known cost of the first design.

## How it showed
| Id | On full disks | Cause |
|---|---|---|
| N610, N650 | One restore erased every snapshot, ten seconds later. | What it held was reported as pinned, and the chair lowered the reserve to the rest for good. |
| N651 | So did the nightly backup. | The same, with last night's pin. |
| N611 | So did the filling alone, if the history had only small files. | A reserve that was lowered to 0 passed for one that was set to 0%, which dropped all. |
| N612 | A store's reboot cost snapshots. | The reserve was a share of the disks that were up. |
| N614 | Removing a job's output erased all history from before the job. | Deletions were charged to a snapshot that had gone, so the oldest went first. |
| N615 | So did a restart of the chair after that. | The charges were only in its memory. |
| J7 | Deleting an old file erased all, and so did a repair that lacked room at 75%. | By design. |

By reading, a shard without room had the same faults: it counted pinned records, and lowered its reserve to what it had at first.

## The fix
The reserve is set aside and never lowered, and the chair asks every shard what each snapshot holds before it drops one. [history-reserve.md](../history-reserve.md) has the design, what failed, the cost and what is left.

## Tests
- `history/full_disks_keep_the_history.py`, on real nodes. Each of its modes fails with the former program. `restore` covers N650 and N651 too, and `job` N615.
- `simulated/reserve.rs` has each way, and random fills, deletions, restores, backups, pins, reboots and changes of chair. It keeps its own account of the files. No snapshot may go unless the history can have exceeded its reserve, and no save may fail while that account has room.
- The rules of choice have unit tests, and four planted bugs guard the mechanism.
