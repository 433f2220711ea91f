# A save need not wait for a dead manager's lease

## The problem
A new manager changes nothing until every lease on the roll has heard of it or ended, since the old one may still be answering them. The old manager's own node, its *resident*, is nearly always on that roll:
every walk and every render touches some directory of its shards. And it is the one member that is sure to be silent. So each save in a dead manager's shards waited for a lease, 1,806 ms in the model of Linux.

## Options
| Option | Verdict |
|---|---|
| Skip the resident once the manager is silent | That trusts a guess. A manager that is only cut off goes on giving its own programs old names. |
| A short lease for the resident's tokens, renewed by the quorum | Idle groups send nothing, by design, and the keeper ends the kernel's caches by the node's one deadline. Not built. |
| Record what the resident *uses*, as [onlookers.md](onlookers.md) had proposed | A directory starts on its maker, so the resident is the shard's busiest client. Each new token of an artist's own saves would cost an entry. To fall back on "everything" while it is busy would undo the cure just then. Not built. |
| **Record what it does *not* use, in other nodes' entries** | Built (`manager/residents.rs`, level 8). It adds no round to any change, and nothing to the resident's work in its own directories. |

## The rule
When another node changes a file or a directory on which the resident has no token, that entry also records a *disclaimer*. For a directory it covers the names and times, but for up to 16 names that the resident holds, such as those of subdirectories.
- The resident is told of a disclaimed inode only after an entry has been committed, which a deposed manager cannot do. If the answer brings a token, that entry retracts the disclaimer. So it is for an inode that seems not to exist, which may be a successor's.
- A successor that has heard from the rest of the roll goes ahead with a change if all that it makes false is disclaimed, or was numbered in the new term. Locks, directories' moves and the reaper still wait for the whole roll. So do transactions across shards, but for their coordinator's own part.
- Disclaimers hold for one term. Any later manager retracts them all before it first answers that node, so no third manager can go by them wrongly. A shard that may have forgotten entries uses none.

## What it gains and costs
In the model of Linux, with five nodes and a silent victim that had made the directory, the save takes **577 simulated ms, where it took 1,806.** It is the same if the victim also kept listing the directory. Withholding from onlookers alone left it at 1,806.
On real nodes at the peak it takes 516 to 548 ms, where it took 1,728 to 1,947 ([the runs](onlookers.md)). In each such run, all managers together confirmed 206 to 242 answers to their residents.

The costs are counted, and not timed:
- Another node's first change to an inode writes one more small row. A shard keeps 4,096, and deletes the oldest 256 in one entry.
- The resident's first look at such an inode takes a round of Raft, and so does each look at a directory whose tokens it is refused. While its shard has no majority, those looks wait. What it keeps needing is not disclaimed again for 30 s.

## Why a third of the peaks still waited for the lease
In three peaks of nine, the saves in the dead manager's directory took 1.8 to 2.0 s ([saves-together.md](saves-together.md)). We logged each roll call, each retraction, and each change that waited for a roll, and ran the peak with twelve nodes on four cores. Two runs of four had such a wait.

| Cause | How it was found | Cure | Its test |
|---|---|---|---|
| **One look by the resident ended a directory's disclaimer for 30 s,** however often the next saves recalled that token. The resident was given the directory's times 12 s before it died. | Traced. Every `create` there then waited, which is N392's symptom. | It takes four needs, at most a second apart, or a change by the resident itself. | `one_look_by_the_resident_…`, and `a_file_that_the_resident_keeps_reading_…` for the cost |
| A name that the resident had once held was left out of the disclaimer for the whole term. | The test of the first cure still failed. | Each change drops the names that it has given back. | The same |
| A manager that had just got its shard had disclaimed nothing. | Traced, in a shard that had moved 1 s before the death. | None: see below. | |
| A new manager watched no directory, so a browser got the scene's name, and died. | Traced: a `rename` of 1,653 ms. | The deposed manager sends its watches on (`TakeWatches`, level 8). A dead one cannot. | `nor_for_a_lister_just_after_…` |
| A directory with over 256 names in anybody's hands was never disclaimed. | A reader's suspicion. It is true, but the peak has no such directory. | The resident's names have an index. | `a_large_directory_is_disclaimed_…` |
| A first walk through a watched directory was given its times. | Read. | They are withheld, as from a lister. | `nor_for_one_that_had_just_walked_…` |

Each cure was switched off in turn, and its test then failed, with two exceptions that still need better tests. The walker's passes without its cure, so that row is only reasoned. And `a_file_that_the_resident_keeps_reading_…` passes with no rule for sharing at all, so nothing holds the rule of four needs.

On the quiet host no shard in use moved before the death in eight peaks, so the first two rows are what it can have met. On the overloaded one, about one shard moved each second.

**Renewing the last manager's disclaimers** after the roll call cured the third row in a forced test. It is the commit "Let a new manager renew its predecessor's disclaimers", and was taken out again.
The new resident must then retract each before it uses it, which is a sync more in a failover. With it, `slow_disks_on_400_seeds` had three seeds over 12 s, with the quicker election or without, and `elections_die_down_although_all_connections_stay_slow` counted 8 where 6 are allowed.

**At first the resident's own changes did not count as sharing,** so each of its saves beside another node's cost a round more. That also shifted the history of `scheduled_history_makes_way_for_saves_and_pinned_history_does_not`, which ended with 5 snapshots, 3 s after a shortening, and wants over 10. Why that shortening went so deep was not traced.

We also weighed refusing the resident its tokens while a disclaimer stands. Every `stat` of a slow poller would then cost a round of Raft, and it was not built.

## A quicker election
A voter's check was an ordinary call, which rests for 70 ms before its first probe. It now probes after 30 ms, or at once if another voter has shared its doubt, and stops at the first echo. So a healthy leader costs it one datagram at most.
By the constants, a manager that stalls is now deposed after about 320 ms, where it had 420. A client's own call fails after 280. The council's elections are as they were.

## On real nodes
Four runs of each row of `scripts/bench-saves` took turns on a quiet machine, with twins on and with the logging above. They had the renewal too, and lacked the second cure and the rule for the resident's own changes. The older figures are those of [saves-together.md](saves-together.md), and did not take turns with these.

| A small save as its directory's manager dies: median (slowest), ms | Before | After |
|---|---|---|
| `silent` | 1,815 (1,821), 481 (509), 554 (573), 551 (617), 551 (604), 491 (537) | **414 (444), 453 (486), 418 (441), 400 (455)** |
| A stranger's, in those runs | 31 to 55 | 37, 77, 65, 40 |
| `killed-writer` | 1,975 (1,981), 98 (117), 1,994 (2,004) | **116 (141), 95 (133), 107 (134), 120 (176)** |

A silent manager adds 353 to 377 ms, so **the target of 300 ms is still missed,** and that of 1 s at worst was met in all eight.

### The slowest save of `silent`
It was 461 to 552 ms in three runs with twins, which made them suspect ([twins.md](twins.md)). In these four it was 117 to 145, and the death added at most 38 ms to an artist's slowest.
The victim of that row is no mere store. It manages a 24th of the shards, and so one of the six artists' directories in about 22% of runs. Each of the slow figures but one of 135 ms is the time of an election. They have come without twins too (457, 542, 654), and seven other runs with twins had none.
No run with the logging had one, so this is inferred, and not traced.

## What is left
- **What remains is finding the manager silent.** A client complains at its second probe, after 140 ms, the voters need 245 more, and the client's own call lasts 350.
  To reach 300, the client must complain sooner and be told of the successor, which the roll call could do. A manager could then stall for only 230 ms, and on a full machine that would depose healthy ones. It was not built.
- A file that the resident has read since its last save still waits for the lease. To give back its tokens records no disclaimer.
- So do the first change to a directory in a manager's term, a directory in which the resident holds over 16 names, and a second death on the roll.
- No forced test has two failovers in a row. The simulator's random faults are all that check the third rule.

One test failed on the way. The new rows shifted the history of `so_can_those_whose_appends_the_kernel_splits` onto a bug that 2 seeds of 24 showed without them (N320), which has since been fixed.
