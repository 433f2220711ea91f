# Seeds that made no progress: slow or stuck?

At ea180212, 19 of 4,200 new seeds failed for lack of progress. Fourteen had `--stragglers 8000`, and five had cramped disks.

## Late messages
That option holds up one message in 500 for up to 8 s, and all behind it on its connection. So a connection that carries 125 messages a second is held up about all the time.

| Symptom | Finding |
|---|---|
| Nodes never start after a power cut (281670564) | **Stuck.** A replica on probation gave up each question after 2 s, and asked again. The questions of all groups kept the connections slower than that. |
| The audit with two nodes down never ends (281670995), or replicas never catch up (281670942) | **Slow.** In their last 100 s, both logged hundreds of changes of members, and about a hundred elections. |

The limit now doubles after each round that has brought no floor for lack of time, up to 32 s (`replica/group/sounding.rs`). A long limit from the start would let one sick peer hold up every round.
Test: `a_group_starts_after_a_power_cut_although_every_answer_takes_seconds`, which fails without it.

With that, the 60 seeds from 281670900 pass, and 4 of the 300 from 410000000 fail. All four are in one stage: three disks were wiped, the loss was accepted, and all 64 shards must get new replicas within 120 s.
On a later build with a longer limit, 410000041 and 410000221 were healthy after 162 and 124 s. 410000154 took another course there.
**410000173 was not healthy after 1,200 s** (H37). Its moves were over, but followers still gave up on their leaders about three times a second. We infer that those doubts and elections keep the connections held up.

In that kind of run, 73% of all messages are the replicas' mail. Shards could take their steps on the shared heartbeat, and so share their messages. That was not tried:
it would add up to 100 ms to each step of every real move, and on a real link the messages of one burst already share their packets.

### H37: the waiting kept up the stalls
The doubts were not the cause. In seed 510100119, on the new client, all moves and elections were over after 40 s, and status then named lagging replicas for the other 80.
Each round of `accept-loss` made a commit in all 64 shards, twice a second, to prove that their managers were not deposed. By our estimate that is 50 messages a second on each connection, which keeps a third of them held up. Some replica was therefore always 3 s behind.
The command waited for one round in which all answered within 4 s, and the simulator's operator went on asking even after that.

| `sim --new-mount --stragglers 8000` | Of 510100072, 510100112 and 510100119, still failing | Of the 200 from 510100000 |
|---|---|---|
| Before | 3 | 3 |
| The simulator's operator stops where the command does | 2 | Not run |
| And a round makes no commit, unless it seems final. Then a second one proves that, with 20 s for each answer | 1 | 1 |

The last one is slow and not stuck: its changes of members took 100 of the 120 s. Each step of a move waits for followers that have answered in the last half second, and each stall of up to 8 s holds up the steps of all shards.

## Cramped disks
| Seed | Finding |
|---|---|
| `--nodes 4` 281667559 | **It waits for room.** A save had been confirmed without one mirror of 1 MiB, and users then filled all four disks of 8 MiB to 96%. Status says `full`. That is [B4](bugs/B4-repair-never-ended.md). |
| `--heavy` 281670236 | **It waits for room.** The disks are 109% full, and a move that only evens out the load has no room for its snapshot. No replica is reported as lacking. It still fails with the [new rule](waiting-for-room.md). The council could take such a move back, which was not tried. |
| `--lone-fault 8` 281668953 | **Slow.** A save took 5.2 s. That is [B5](bugs/B5-long-saves-on-full-disks.md). With the new rule, 400051493 still has such a save, as one seed of 700. |

## A sweep
`lab/sim/sweep 400000000 10000`, on a build with the new rule for room. Time ran out after 9,700 seeds, before those with `--fuzz`. Seven failed, and none of them by a loss or a wrong answer.

| Options | Failed | |
|---|---|---|
| `--stragglers 8000` | 4 of 500 | All in the stage above: 400074288, 400074428, 400074443 and 400074482 |
| `--lone-fault 8` | 1 of 700 | B5, as above |
| `--sick` | 1 of 500 | A sound disk set its metadata aside. [Cured](bugs/L34-a-later-backup-stopped-a-restored-cluster.md) |
| `--heavy` | 1 of 400 | In 400079179, calls never return (H38). It fails in the same way at ea180212. [Cured](bugs/H38-a-shard-needed-the-replica-that-had-no-room.md) |
| The other thirteen | 0 of 7,600 | |

On later builds, 280 seeds with `--disaster` and 40 with `--fuzz` passed.
