# The cleaner: which victims, how hard, and when to say ENOSPC

The first section is reconstructed from the code and its commit messages; no figures were kept from then.
[segment-ownership.md](segment-ownership.md) says why one manager knows exactly what is live in a segment.

## The shape
- **Deleting needs no copying.** A segment with no pointer left goes on its shard's dead list, in the entry that removed the last.
- **Orphans are found by the stores,** which ask the shard about each fragment a little after it arrives. The manager answers
  "dead" only after committing a fence. `lab/sim/planted/free-without-fence.patch` takes the fence out. The simulator
  catches it in about one run in a hundred, and so do drills on real nodes whose faults last 14 s. Shorter ones did not.
- **One measure for all waste.** A segment's *need* is the share of its disk space that its live bytes would take in a full stripe.
  Dead bytes, mirrored scraps and narrow stripes are then one case.
- **One list without a list.** Each manager reports the score of its best victim, hears the cluster's best, and cleans only
  those within 60% of that. Any node does the copying. In a dire shortage, scraps do not count as the best ([room.md](room.md)).
- **Writers aim short of a store's limit,** because their news is old and a refused put wastes the rest of its stripe.

## Too much copying was not the policy's fault
**The problem.** Random 64 KiB overwrites with a 90/10 skew, at 85% full, wrote 4.5 bytes for each new one on nodes of 256 MiB. The
target is 3.5.

**First guess: hot and cold survivors get mixed.** So we modelled one file of 22,000 blocks on disks 90% live, with one job at a time
and no delays. (The model was a throwaway of sixty lines.)

| Choice of victims | Written per new byte |
|---|---|
| Emptiest first | 4.53 |
| Cost-benefit: (1 - live) / live x age, as built | 2.71 |
| The same with the square root of age | 2.95 |
| The same, and a copy inherits its victims' age | 2.93 |
| The same, and only victims of like age in one job | 2.65 |
| The same, and only victims copied equally often in one job | 2.64 |

Sorting gains 3%, so we left the policy alone. The loss was in its execution. The cleaner had three speeds, and the middle one
already filled every worker. It also began 3% short of the limit. That free space, and the copies in flight, came out of the
10% in which garbage has to ripen.

**Now** the pressure is a number from 0 to 1, as the room falls from 3% to 0.5%. Its cube gives the jobs that the whole cluster should
have under way, from one for every sixteen nodes to one for each. Shards that have victims share them (`quota.rs`). The room settles
where the cleaner just keeps up, so it is as small as the load allows. Workers read at repair's even pace ([repair.md](repair.md)): an
eighth of a link that their own user wants, or a quarter when writers are about to wait.

| One run each, in memory | Three speeds (`7daf7e4`) | Smooth |
|---|---|---|
| 24 x 256 MiB, 200 Mbit/s: written per new byte | 4.49 | 3.44 |
| ... MB/s, and p99 of an fsync | 41, 7.4 s | 36, 12.1 s |
| 24 x 512 MiB, 1 Gbit/s: written per new byte | 3.35 | 2.86 |
| ... MB/s, and p99 of an fsync | 235, 1.5 s | 178, 2.2 s |

**The price** is in those second rows. With less room in hand, writers that outrun the cleaner wait for it sooner. Those runs had
no pace on the workers' links yet. It came later, for the peak's sake, and cost the overwrites more: see the results.

## A benchmark that misled us
The first run of the peak at 87% gave a save p99 of 4.1 s and a pack p99 of 28 s, and we blamed the three speeds. The commit that
removed them says so. It was wrong. The overwriter that was meant to go on behind the peak had ended at once, and was reading
all its data back; and the packs had just taken the disks from 74% to 87% in seconds. With both put right, the old cleaner gave 0.76 s
and 5.6 s, and the new one 0.90 s and 4.8 s. So the smooth pace is justified by its copying alone. The script now reports how full
the disks were and what the cleaner copied, so that a run with no cleaning shows.

## ENOSPC
A save that finds no room waits, which is what slows writers to the cleaner's pace. It fails after 2 s if nothing promises room, and
after 40 s at most ([room.md](room.md)). At first, room on *any* disk counted as a promise. On small disks a stripe may fit nowhere though the mean has
room, and each save then waited its 40 s. Now only garbage counts, or room that moving slots or returning nodes will bring in reach.

## Results
By `scripts/bench-space`, with 24 nodes on 8 cores and every byte checked. Each figure is one run; they were taken from `43d9b3e`
to `bc5f6ac`. The overwrites and most peaks ran on a disk, and the rest in memory.

| Case | Nodes | Measured | Target |
|---|---|---|---|
| `churn`, 87% against 30%, three turnovers, 1 Gbit/s | 1 GiB | 338 and 344 against 334 MB/s | 80% |
| ... save p99 | | 0.26 and 0.25 against 0.26 s | 1.5 times |
| ... written per new byte | | 1.00, 1.01 | 1.2 |
| `peak`, 87% against 30%, 200 Mbit/s: save p99 | 512 MiB | 0.58 to 0.65 against 0.54 to 0.57 s | 1.5 times |
| ... pack p99 | | **5.9 to 9.7 against 5.2 to 6.9 s** | 1.5 times: **missed** |
| `overwrite` at 85%, three turnovers, 1 Gbit/s | 512 MiB | 3.14 (3.29 in the last third); 146 MB/s; longest fsync 8.8 s; no ENOSPC | 3.5 |
| `fill`: full at ENOSPC; share of what `df` offered | 1 GiB | 95.8%; 99.6% | 92% |
| ... 98% of the space back after | | 6.9 s | 60 s |
| `death` at 85%, overwrites going on, 1 Gbit/s | 1 GiB | whole again in 25 s, nothing lost | completes |
| `fill` on disks of 256 MiB, 512 MiB and 1 GiB | | 94.1% full; each disk 89 to 97% used | even |
| `grow` from 12 nodes at 85% to 24 | 512 MiB | in 44 s; old disks 43 to 56% used, new 38 to 50% | their share |
| `scraps`: 9,600 files of 32 KiB | 1 GiB | 3.39 bytes of disk per byte, and 1.27 a minute later | repacked |
| `creep`: 96,000 small files come and go on 12 nodes | 1 GiB | from the 48,000th on, 92 to 94 MB of memory and 8 MB of disk a node | flat |
| `squeeze`: all 8 disks filled by something else | | ENOSPC after 6.3 s; reads and deletes work; writes 0.9 s after it lets go | resumes |

**The miss.** Behind the peak, the script overwrites 8 MB a second, in the readers' mounts, so that the cleaner has to copy: about 1.2 GB
a run at 87%, and 0.2 GB at 30%. Saves hardly notice, but the slowest pack loads did. Pacing the workers did not cure it.

The nodes' meters showed why loads are so tender here. The script's caches hold one pack, so after the first pack nearly every chunk comes from its holder.
Six holders are saving flat out, and can send only 15 to 25 MB/s between them besides. A quarter of the cleaner's 20 to 35 MB/s has to come from those six,
and they were doing up to half of its copying too. Jobs are now offered to idle nodes first, and to saving ones last. That took the copying off them, but not the reading.

| Pack p99 of each run, s; in memory | 87% full | 30% full |
|---|---|---|
| 512 MiB disks, 64 MiB caches, before that change | 11.8 | 7.9 |
| ... after it | 12.8 | |
| 512 MiB disks, 256 MiB caches as in the other peaks | 10.4, 7.0, 8.4, 8.6 | 5.6, 7.2, 4.4 |
| 1 GiB disks, 256 MiB caches | 6.6 | 4.6 |

The target of 1.5 is just met by the one pair at the size that it was set for (1.45), and just missed on half that size (1.52 by medians). We cannot show that the change helped. A p99 of a hundred loads is nearly their maximum, and it varies more between runs than between builds. The median load is
1.2 to 1.3 times as long with the larger caches, and the save p99 1.1 to 1.2 times.

## Measured again after [room.md](room.md)
At `c3c2bb3` or just after, in memory, with 24 nodes of 512 MiB at 1 Gbit/s. One run each, unless it says otherwise.

| Case | Measured | Target |
|---|---|---|
| `churn`, 87% against 30%, three turnovers | 360 against 435 MB/s (83%); save p99 0.32 against 0.22 s (1.46 times); 1.12 written per new byte | 80%; 1.5; 1.2 |
| ... one turnover at 87%, alternately with `d4aea34` | 380 and 384 MB/s, 1.14 written; it had 373 and 379 MB/s, 1.10 and 1.11 written | |
| `overwrite` at 85%, three turnovers | 2.96 written per new byte; 144 MB/s; longest fsync 3.4 s | 3.5 |
| `fill`; on uneven disks | 95.2% and 94.5% full; the space back in 4.5 and 5.5 s | 92%; 60 s |
| `fill` on 8 nodes of 256 MiB, three runs | **90.0 to 91.6%**; `d4aea34` had 89.7 and 89.8% | |
| `death` at 85%, overwrites flat out | whole again in 10 s, with no error | completes |
| `grow`; `squeeze` | old disks 44 to 57% used, new 39 to 46%; ENOSPC after 2.2 s, and writes 1.0 s after it lets go | |

Churn is near all three of its limits on disks this small, where the cleaner's margin is a second or two of writing.
