# Planning after a loss

## The problem
The chair plans under the lock that probes and leases need too. At 2,000 nodes, the plan after one loss held it for 125 to 190 ms. The target is 20 ms for any step.
Each shard listed all members that are too small for it, and each place in each set cost several lookups in trees.

## Options
| Option | Verdict |
|---|---|
| Test the one candidate's size, and list nobody | Kept. By itself, it took shards and groups from 129 ms to 60–75. |
| Pass over the sets whose nodes are all at work, and hash the lookups | Kept. These two were not timed apart. No hashed map is ever walked, so plans depend on no hash. |
| An incremental plan, or another thread | Not needed at 2,000 nodes. |

## Figures
Medians of nine, on one core of a busy host, with the worst in brackets (`time_of_planning_after_a_loss`):

| 2,000 nodes, ms | Before | After |
|---|---|---|
| Shards | 114 (116) | 4.9 (5.2) |
| Groups | 15 (15) | 1.9 (2.3) |
| Seats, absences and reports, unchanged | 5.0 | 4.6 |
| All, at 5,000 nodes | 528 | 42 |

The plans were the same, bit for bit, on four clusters with zones, unlike disks, a loss and a drain.

## What is left
At 5,000 nodes the round is still over 20 ms. The seats' choice, which sorts all members five times, is next. The commit that follows a plan is not in these figures.
