# Ten thousand seeds on the new client

## The problem
The simulator's long sweeps had all run on the old client. `lab/sim/sweep` had also never used `--snapshots` or `--kernel`, so a tenth of its seeds now do.

## The run
`lab/sim/sweep 510000000 10000`, at `8d8d78bb` in the profile `sim`, took 25 minutes on 16 threads. **9,988 seeds passed, and 12 failed.** None lost a promised file or read a wrong byte.

| Options | Seeds | Cause | Outcome |
|---|---|---|---|
| `--kernel` | 510020027 | A `stat` during a `write` on the same machine showed the end of its first page, as a local disk may | The checker lacked that rule for sparse files |
| `--retire` | 510083136 | `ENOSPC` at "87% full", which counted a draining disk as room. The three that served were over their limit | The simulator now counts as the council does |
| `--disaster --retire` | 510098178 | A machine had got a new image, and was restored as its earlier node. Status named the later node, and the simulated operator never gave it to `--gone` | It now does. The guide said so only under `isolated`, and now says it under `unavailable` |
| `--lone-fault 8` | 510051085, 510051378, 510051597, 510051601 | Saves of 5.1 to 6.1 s on full disks | [B5](bugs/B5-long-saves-on-full-disks.md), left |
| `--cramped`; `--heavy` | 510048080; 510079324 | No room for a repair or a lagging replica. Status says `full` | [B4](bugs/B4-repair-never-ended.md), left |
| `--disaster`; with `--retire` | 510091106; 510098030, 510098090 | A replica left probation without entries that it had acknowledged | [L18](bugs/L18-the-council-is-gone.md), left |

In 510051085 the slow `write` itself waited for room for only 0.8 s. Six other nodes were each waiting 2.2 s to be refused, so we infer that it queued behind them for the file's Write token. That form of B5 is new with that token.

## The three of L18
In each, three quarters of the machines or more were put back, and with them most of the council and of the shard's voters. In two the disks showed that they were copies. Copies whose voters all answer start by themselves, since a restore from one stop must.
A replica that knew of later entries then reached them within 60 ms. The archive's files were all right afterwards, and only the meter `replica_lost_entries` failed the run.
[A copy that never votes](bugs/L21-stand-ins-clones-and-mount-points.md#a-copy-that-never-votes-tried-and-worse) has been tried against this. We have left the simulator's rule as strict as it was.

## The second sweep
`lab/sim/sweep 610000000 10000` ran the new client at `65415a6b`, with a twentieth of its seeds on [several disks](several-disks.md). **9,995 passed.** None lost a promised file or read a wrong byte.

| Options | Seed | Cause | Outcome |
|---|---|---|---|
| None | 610000372 | Buffered writes found no room, gave up their token, and were overtaken. Their program got `EIO`, where `ENOSPC` is promised | Cured: a file remembers why its writes were stranded. Test: `writes_that_found_no_room_and_are_then_overtaken_fail_for_lack_of_room` |
| `--cramped` | 610045215 | Status rightly said `full`, and also advised on a store that had often been off | The simulator took that advice for a fault |
| `--lone-fault 8`; `--sick --lone-fault 14` | 610051158; 610063347 | Saves of 6.1 and 5.02 s on overfull disks. Each was three writes, none of which waited over 2.3 s | [B5](bugs/B5-long-saves-on-full-disks.md), left |
| `--heavy` | 610079304 | No room for a repair, on disks of 8 MiB that were 123% full | [B4](bugs/B4-repair-never-ended.md), left |

In the last, 9 MB of garbage could not be collected either. Metadata had filled six disks of nine, and we infer that the other three had too little to lend for a copy. A disk of 8 MiB has a reserve of 1 MiB, where one of 96 MiB or more has at least 12.

L18 did not show in the 900 seeds with a disaster. Nor did it in its three seeds above, or in 300 new ones with `--retire` in which only some machines are restored. Nothing has been changed that would cure it, so it is only rare.

## After those cures
`lab/sim/sweep 710000000 2000` at `6ccf4ae1` ran out of time after 1,780 seeds, before those with reboots, disasters or fuzzing. Three failed, all for lack of progress.

| Options | Seed | Cause |
|---|---|---|
| `--zones 3` | 710008040 | No room for one fragment on cramped disks. By its status this is B4 |
| `--sick --lone-fault 14` | 710012612 | A call of over 5 s on cramped disks. It is probably B5, and was not traced |
| `--zones 6 --nodes 12` | 710008613 | A read waited for a zone of three that never returned. Latecomers and a death had left zones of 3, 3, 3, 2, 2 and 1, so every group of twelve had three in some zone. The manual promises that only of zones of similar size, but the simulator demands it of any six. We have not loosened it |

## 3,000 more, at 0b14ac34
`sim --seed 61000000 --runs 3000`, on the default client with no options, in a release build. That is all that one core did in the time, of the 10,000 that were wanted. None lost data or answered wrongly.

One failed. In 61002015 a node was stopped cleanly and then never came back, on disks that were 81% full. The council [does not rebuild such a node](roles.md) without room to spare, and status said to start or forget it.
The simulator's operator does neither, and so waited in vain for `ok`. The check was left as it is.

## 9,800 across the options, at 7a605ecc
`lab/sim/sweep 810000000 10000` ran out of time before `--disaster --retire` and `--fuzz`. All but the 400 with `--kernel` had the default client. None lost data or answered wrongly, and 15 lacked progress, all on cramped disks.

| Options | Seeds | Cause |
|---|---|---|
| `--lone-fault 8` | 11, such as 810051129 | Calls of over 5 s. That is B5, which [N4's fix](bugs/N4-cold-start-erases-all-history.md) has made likelier |
| `--sick --lone-fault 14` | 810063015, 810063120, 810063230 | The same violation. Not traced |
| `--heavy` | 810079046 | Shards had no room. By its status this is B4 |

## 5,000 across the options, and 1,000 disasters with a retirement, at edfbd391
`lab/sim/sweep 1130000000 5000`, in the profile `sim`, had **no failure.** It included 350 seeds with a lone fault, and 200 with a lone sickness.

`sim --disaster --retire --seed 1140000000 --runs 1000` is the sweep that [K38](bugs/K38-a-repair-waited-for-ever.md) lacked. No repair waited while status said `degraded`, and no file that was judged was lost or wrong. Five seeds failed, and each ended before its last judgement.

| Seed | Cause | Outcome |
|---|---|---|
| 1140000707 | No room to rebuild in. Status says `full`. | [B4](bugs/B4-repair-never-ended.md) |
| 1140000086 | A node was in quarantine, and absent when the council was founded anew. The new map kept its quarantine but not its dossier, and only nodes with a dossier were ever released. | N350, fixed: `a_quarantine_ends_although_the_council_was_founded_anew_without_its_node` |
| 1140000706 | Nine machines of ten were put back to snapshots, and a replica of theirs took part before the tenth was heard. The tenth then waited with its later disk. | [L18](bugs/L18-the-council-is-gone.md) |
| 1140000781 | All were put back to backups of different moments. One waited as a later disk, and its message said what to do. The simulated operator never follows that advice. | As [designed](two-histories.md). The check is left as it is. |
| 1140000965 | The same, but the node first served for 45 s while status said `ok`, and waited only from its next start. We did not find which of its commits the others had forgotten. | N351, open |

## Three seeds that had failed once
The first two still failed at 4f3068ff. For each, a scratch build had the simulated operator do what status advises. The checks are left as they are.

| Seed | Cause | Shown by |
|---|---|---|
| 4100000 | A node was stopped cleanly and never came back, on disks that were 80% full, as in 61002015 above. | After `forget`, status was `ok` in 3.9 s, and the seed passed. |
| 4310022 | A node with a damaged disk came back empty, on disks that were 100% full. That is [B4](bugs/B4-repair-never-ended.md). The simulator makes room only if a machine is gone for good. | Once files were deleted, the seed passed. |
| 3800044 | **Not traced.** It gave `ENOSPC` on empty disks, on a build from before N390's fix, and that is N390's symptom. | It passes at 4f3068ff with that fix and without, so its history has changed. |

## 5,420 more, at 4f3068ff
`lab/sim/sweep 1500000000 1000` ran in a development build, and `lab/sim/sweep 1510000000 4000` in the profile `sim`. The second ran out of time after 3,920, before `--disaster --retire` and `--fuzz`.
Another 500 ran from 1520000000: 200 with `--disaster`, 200 with `--retire`, and 100 with `--fuzz`. None lost a saved file, and four failed.

| Options | Seed | Cause |
|---|---|---|
| `--kernel` | 1510008033 | A `read` showed a write of its own machine that was waiting for room, and that failed 2 s later. That is the limit N177. The checker has no such exception for a write that is refused room, and we have not given it one. |
| `--lone-fault 8` | 1510020635 | A save took 5.7 s on full disks, just after a pause, while 48 others were refused room. By that it is [N176](bugs/N176-saves-waited-for-a-count.md). |
| `--snapshots --cramped` | 1510007790 | As 4100000. After `forget`, status was `ok` in 3.4 s, and the seed passed. |
| `--zones 6 --nodes 12` | 1510017214 | As 710008613. A latecomer and a death left zones of 3, 2, 2, 2, 2 and 1, and the zone of three was taken down for good. |
