# Snapshots

## The problem
larkfs survived dead machines, but not `rm -rf`, a scene saved over, or a runaway job. A consistent backup meant stopping every node. Stored bytes never change,
so history should cost only the keeping of pointers. The hard parts are one cut through thousands of shards that no save waits for, and lifetimes for extents that the cleaner moves.

## The cut
| Option | Verdict |
|---|---|
| Freeze every shard, and have each commit a marker. | Not built. It stalls saves, and wakes 4,000 shards a minute on 1,000 nodes. One shard without a manager would hold up all. |
| Wall-clock times on every change. | Not built. No promise here rests on clocks that agree. |
| **An epoch in every message.** | Chosen. A snapshot is one commit of the council. Each draft takes the highest epoch that its node has heard of, so no effect gets ahead of its cause. |

The design had the command wait one lease term, so that every node has heard. That is now only the fallback: the chair hails each holder of a lease, and returns when all have answered. On 1,000 simulated nodes that takes 4.5 ms.
Scheduled snapshots wait for nobody, since nobody waits for them. An epoch is the version of the map that began it, so epochs leap with versions when a council is founded anew.

A transaction commits only in the epoch of its intents, and otherwise starts again. Changes of different names share their directory's inode, so one from a later epoch waits for an earlier intent on that directory.
A shard makes a snapshot final only when somebody first reads it: one commit, and a wait for the older intents.

## Old records
The design gave every record a date of birth. That changes five stored types, and it says nothing of what was *created* between two snapshots, so `changes` would have to list every changed directory twice.

Inodes and names have an **undo log** instead, which `Draft::finish` derives from the writes. No change had to learn of snapshots. Its cost would be a tombstone for every new record, but the shard's next inode number
is in the log too, and nothing is filed for an inode that is younger than the snapshot. So unpacking a new tree files one name. A temporary name that comes and goes within an epoch takes its tombstone with it.

Extents do have dates, because they are cut and moved. An undo log of byte ranges would have one layer for each snapshot to read through and to merge. A retired extent keeps the one pointer to its bytes, so the cleaner, repair
and the fences did not change by a line. Writes that are left pending are merged in the epoch of their commit. A file must not be reaped before that, or a snapshot would see what they hid.

## Restoring without copying
The design could revive only a file's newest version, since each byte has one pointer and each pointer one lifetime. Giving an extent a *list* of lifetimes lifts that: any version of a deleted file comes back, under its old number.
It is first exhumed as an orphan, so the existing reaper undoes whatever a crash leaves, and then named by an ordinary transaction, 64 files at a time.

Directories are made anew, in their old shards. Linux marks a removed directory as dead for as long as a program is in it, and a shell often is.
A file that lives on with other contents is copied through the mount: swapping its extents would have to recall writers and pages, which the mount does already.

An outside check found that a restore could part two names of one file. If one was deleted and the other had only new attributes, the first was copied and the second was mended in place. Now whichever comes second is linked to the first.

## Trimming
The design had each shard record how far it had trimmed, which is a commit in every idle shard for every drop. A manager keeps that in memory instead, and reads the shard's index of old records once at the start of its term.
The price is that read after each failover. It has not been measured on a shard with a long history.

The design also had a new manager wait until its catalog was as new as its predecessor's. If the council has gone back in time, that may never happen, or may bring a half-trimmed snapshot back.
So a shard stores the list of snapshots that it still has everything for, with its first change after the catalog has changed.

## Room
A rule such as "history may take half of the free space" drops the history just when it is wanted: deleting a show of 50% from disks that are 80% full breaks it at once. So only the disks' fill counts.
From 90% the chair drops 1, 2, 4 and more snapshots, two seconds apart, and from 95% all. The cleaner is pressed only from 97%. Saves count scheduled history as garbage, and so wait for it rather than fail.
At first any shard without room for metadata dropped all history too. One artist's full disk can cause that, so it now counts only from 75%.

### `ENOSPC` at 68%
One run of `scripts/bench-space peak --fill 0.30 --schedule 60x1s` gave `ENOSPC` with the disks 68% used, after five killed runs had left their clusters on the same host's disk. Each of those holds up to 16 GB, and the disk had about 60.
68% is also just what that load comes to with a minute of history, so the cluster was never crowded. We could not bring it back:

| Real nodes, with `--schedule 60x1s` and `--fill 0.30`, one run each | Used at the end | `ENOSPC` |
|---|---|---|
| `peak`, 12 nodes of 768 MiB | 86% | None |
| `overwrite`, 8 of 128 MiB, 1.5 times their capacity at 79 MB/s, on the new mount | 85% | None |
| `overwrite`, 12 unequal disks, twice their capacity at 128 MB/s | 75% | None |
| `overwrite`, 8 of 128 MiB on one disk of 700 MiB | 89% of what was left | None |

So the host's disk remains the likely cause, by inference. But reading the rules for it found a real way for history to cost a save, at any fill. The history of names and of small files is metadata, and lies on the five disks of one shard.
Those could fill while the cluster was under 75%, where no snapshot was dropped for a shard, and the manager refused after 2 s without a thought for history. The reason for the 75% was wrong too: a disk that others have filled stops no shard.

Now metadata follows the rule that data has: **whoever lacks room says so, history goes, and a save waits while it does.** In `nor_does_history_that_is_all_metadata_cost_a_save` the slowest save takes 6.0 s, most of it for the replicas to compact their databases.
To drop history before the shard is full would spare that wait, but needs a second threshold for a case that takes terabytes of old inodes on real disks.

## `.snapshot`
It shares nothing with the rest of the mount, since nothing in it changes. A snapshot and an inode number do not fit in one node id of 64 bits, so the node keeps a table, and files that are open there go stale at a restart.

## How it is checked
The checker's other workloads race on shared files, so what a snapshot should hold of them is a search. Each writer of `check/snapshots` instead changes a tree of its own by atomic steps, so the tree in a snapshot names the step at which it was cut.
A shard's own test compares snapshots with copies through 12,000 random steps, and requires the bytes held to be exactly those that some snapshot sees. It found one exception, which the test now models:
a file that is restored before it was reaped is also kept for the snapshots that were taken while it had no name. That costs room until those are dropped, and curing it would rewrite all its extents.

Each of ten planted bugs is caught. Six fall to the simulator's first ten seeds. `snapshots-ignore-intents` took 59 seeds with chosen faults, since a reader must come while an intent stands.
Twelve cramped seeds missed `history-keeps-its-room`, so a test that writes twice what the disks hold shows it. The bugs in backups and quotas are shown on real mounts.

### Each promise, and its planted bug
A later audit found no planted bug for the schedule, `df`, the warning, most of what a backup keeps, or most of what a quota promises. Quotas had no simulated test, and history's room had none on real nodes. Those were added.
All 26 bugs below were then caught. To save builds they were planted in one program, each behind an environment variable, and not from their patches.

| Promise | Planted bugs | Caught when simulated | Caught on real nodes |
|---|---|---|---|
| One cut, with its causes and whole renames | `snapshots-return-early`, `epochs-are-not-passed-on`, `transactions-span-epochs` | Seeds 23, 0 and 0 | **No:** the same rules run there, but one run missed each of the first two. The third was not tried |
| A snapshot never changes | `cleaner-forgets-lifetimes`, `snapshots-ignore-intents` | Seeds 23 and 72 | Not tried |
| `changes` is exact | `changes-skip-new-directories` | Seed 0 | Yes |
| The schedule is on, and thins | `schedule-is-off`, `history-is-never-thinned` | Yes | No test, since it takes an hour |
| History costs no save, counts as free, warns, and gives its room back | `history-keeps-its-room`, `history-keeps-its-metadata`, `history-counts-as-used`, `short-history-is-silent`, `dropped-snapshots-are-not-trimmed` | Yes | Yes, but the second has no test |
| Backups | Nine `backups-*` | No test, since the command writes real files | Yes |
| Quotas | Four `quotas-*` | Yes | Yes, for the two that were tried |

Two patches named tests that had been renamed, and so ran none.

## Figures
`scripts/bench-history --files 100000`: three nodes on four cores of an overloaded host, in the development build, one run on each mount. Ranges are of its three rounds, each with a hundred files changed.

| Seconds | Old mount | New mount |
|---|---|---|
| `snapshot take` | 0.013 to 0.028 | 0.014 to 0.026 |
| `changes` | 0.14 to 0.17 | 0.15 to 0.25 |
| `backup`, full | 21 | 27 |
| `backup`, linking every file | 4.9 | 6.0 |
| `backup`, recycling | 0.26 to 0.49 | 0.35 to 0.64 |
| `restore` of all 100,000 | 20 | 39 |
| `du`, the first time | 0.67 | 0.85 |
| `du` | 0.08 to 0.15 | 0.20 to 0.32 |

The new mount's run came first. `du` then sent one request for each directory and shard, and its buckets had 64 inodes instead of 16. Those two changes were not timed apart.

A later run, on the new mount with the disks in memory, on four cores of a busy host: `scripts/bench-history --files 100000 --capacity 2GiB --fill 0.78`.

| | Target | Measured |
|---|---|---|
| `restore` of 100,096 files, with the disks 80% full and nothing copied | 60 s | 16.8 s |
| The largest node's memory at 10, 110, 210, 310 and 410 pinned snapshots | No growth | 239, 238, 237, 237 and 237 MB |
| `changes`; `backup`, recycling | 5 s, at a million files | 0.12 to 0.20 s; 0.19 to 0.24 s |
| `backup`, linking every file | The same | 5.9 s, so about a minute at a million: **a miss** until `--keep` generations exist |
| `du`, after a hundred changes | 0.1 s, at a million files | 0.06 to 0.11 s |
| `du` of 10,511 empty directories, as many as a million files have in this benchmark | | 0.034 to 0.076 s |

The last two rows add up to about 0.1 s for a million files, so that target is too close to call. With 10,000 files, memory went from 73 to 82 MB over the same 400 snapshots, which we take for caches that were not yet full.
A plain tree needs one link for each file, so the miss could only be moved: the first backup could make all `--keep` trees at once. That was not built, since it makes the first run longer by just as much.

### A million files
`TMPDIR=/dev/shm scripts/bench-history --capacity 4GiB --fill 0.78`, one run of the release build of `8d8d78bb`. Its four cores were shared with a compiler, on a busy host. Making the files took 20 minutes.

| | Target | Measured |
|---|---|---|
| `changes` | 5 s | 0.91, 0.81 and 0.88 s |
| `backup`, recycling | 5 s | 0.84, 1.22 and 1.22 s |
| `backup`, linking every file | 5 s | 75 s: **a miss** until `--keep` generations exist. The first backup took 166 s |
| `du` | 0.1 s | 0.125, 0.208 and 0.154 s: **a miss.** The first took 3.3 s |
| `restore` of 100,157 files, 80% full | 60 s | 7.5 s |
| The largest node's memory at 31, 131, 231, 331 and 431 snapshots | No growth | 620, 617, 615, 615 and 612 MB |
| A snapshot of 1,000 simulated nodes | 3 s, and no idle shard woken | 4.3 ms, and no proposal in any of the 4,000 shards |

## At the peak
A snapshot each second should add at most 5% to save p99. We ran `LARKFS_NEW_MOUNT=true scripts/bench-space peak --fill F --capacity C --schedule S` at `fa69ed39` on 32 cores, with `off` and `60x1s` in turn. The disks were smaller than the default, to shorten the runs.

| Save p99, ms | `off` | `60x1s` | Medians |
|---|---|---|---|
| `--fill 0.30 --capacity 512MiB` | 493, 496, 499 | 512, 532, 526 | 6.0% more: **a miss** |
| `--fill 0.87 --capacity 320MiB` | 737, 759, 664 | 553, 720, 713 | 3.3% less, within the noise |

At 30%, history filled the disks to 93%, against 36% without it, so the figure probably includes dropping snapshots for room. Larger disks were not measured. At 87% the runs vary by more than 5%, so they cannot settle the target,
and little history can have been kept. The host kept the processors waiting for 33 s in all in the first of those runs, and 542 s in the last. No run failed or gave `ENOSPC`, and the host's disk always had over 67 GiB free.
