# Waiting for room: reports in place of timers

## The problem
A save that found no room had six times for when to give up: 2 s, 2.5 s under churn, 0.5 s without hope, 12 s after any node's return, 30 s after its own node's start, and 40 s in all.
Three of them guessed at room that some node knew to be coming, and each guess had a known issue. A save waited for its own node's remnants, but not for another's, and `df` counted them as used ([B3](bugs/B3-enospc-beside-free-room.md)).
A slot that was being copied counted on both its nodes ([B13](bugs/B13-df-offered-the-disks-of-drained-machines.md)).

## The rule
**A save waits while the nodes report that enough room is coming, and may borrow from the reserve only while the live data fits** (`log/space.rs`). A store now reports two more figures.
- What is *leaving* it: its fragments in groups where it has no slot any more, and the remnants that it found at its start. That counts as free, as garbage does. Nothing is erased on this word.
- What is *unswept*: all that it holds, until it has asked the shards about it after a return. Nobody knows how much of that is dead, so it only keeps a save waiting, and only if the cluster has room in all.

Three times are left. Two say how old a report can be: 2.2 s after a delete, and 0.6 s after the cleaner has won room. The third is the 40 s for room that is promised and does not come.

| Simulated nodes, one run each | Before | After |
|---|---|---|
| Used in `df` while one of six is drained, in percent of before | 117, where the test stopped | under 105 |
| Free in `df` for 10 s after four of five have restarted, in percent of before | 85 | 95 to 102 |

Tests: `df_counts_the_data_that_a_drain_is_copying_once` and `nor_do_they_count_as_used_in_df_meanwhile`. Both fail without the change.

Remnants have [since gone](no-copies-in-turn.md), and metadata now [waits for history](snapshots.md#enospc-at-68) by the same rule.

## What went wrong
- **With one time of 2 s, `tar --remove-files` was refused at its fourth file.** We had believed the comment that a delete takes 2 s to show. But orphans were listed once a second, and had their second of grace after that,
  so with the renewals it took up to 3 s. The time for churn had been hiding that. On crowded disks they are now listed five times a second. That costs up to five times as many rounds of questions to their openers.
- **The bytes of the remnants were first counted once for each round of the sweep.** Other nodes' sweeps remove them too, so `df` offered 104% for 3 s. The store now counts as they go.
- **We expected that a steady writer went on through the reserve,** since its seniority never lapsed. `a_steady_writer_does_not_go_on_through_the_reserve` passes on the old code too. It stays as a guard of the rule.

## What it does for long saves
`larkfs-lab sim --cramped --lone-fault 8 --seed 281668900 --runs 60`, with a patch that counted the calls on spared nodes. The rule and the faster listing were not measured apart.

| | `ENOSPC` | Other calls over 2 s | 3 s | 4 s | 5 s | Saved, GB | Copied, GB |
|---|---|---|---|---|---|---|---|
| Before | 1,582 | 104 | 19 | 2 | 0 | 3.98 | 3.70 |
| After | 1,382 | 75 | 13 | 4 | 0 | 4.02 | 4.06 |

So it is simpler and somewhat better, at a tenth more copying. It does not cure [B5](bugs/B5-long-saves-on-full-disks.md).

## Not done
| Option | Why not |
|---|---|
| One deadline for a whole save | The first form above ended the long save of `one_save_behind_slow_deletes_ends_within_five_seconds` in time, and was the one that refused data which fitted. That is the second attempt with this outcome. |
| Keep a node's room free for repair, against [B4](bugs/B4-repair-never-ended.md) | Six nodes would fill to 80%, where users are promised 92% ([room.md](room.md)). |
| Delete remnants | Copies that are taken one machine at a time needed them. They have [since gone](no-copies-in-turn.md). |
