# Checks of the promises from outside

[lab/outside](../lab/outside/README.md) records what clients send and get back while real nodes fail under load, and judges the record against [a fixed list of promises](promises-at-d214d2e.md).
It allows none of the documents' exceptions. Whoever runs it has written none of the code that it checks. Add a section for each check, the newest first.

## The twelfth check: release 0.2, on both mounts
It used a development build on four to ten nodes, with up to ten clusters on one host. The promises were listed afresh: U1 to U12 of the brief, and [P1 to P23](../docs/semantics.md#promises) of the manual, several of which were narrowed as a result.

| Mount | Runs | Calls | Faults | Violations | Longest wait after one fault |
|---|---|---|---|---|---|
| Default, at dd1826f6 | `storm crash` and `hot`; `gale mix`, `double` and `brim`; `squall away` and `power`; `hail away` (seeds from 170801) | 710,000 | 49 | 22 refusals of files that an absent writer had mapped (B9) | 2.9 s |
| Default, repeated at 7a484e09 after the last fix | `storm crash`, `gale mix`, `squall away` (171821 to 171823). `routine.py` held too. | 292,000 | 16 | None | 2.3 s |
| New, at e73014b4 | The same eight (seeds from 163101) | 890,000 | 49 | See below | One append through io_uring waited 10.8 s, across two faults. |

The verdicts are for the default mount. "Held" means that no record broke the promise. The [known issues](../docs/known-issues.md) still break several.

| Promises | Verdict | Evidence |
|---|---|---|
| U1 to U4, U8, U10, P1 to P9, P11, P18 | Held | Those runs, which include power cuts of one, two and all nodes. `aimed.py handoffs`, `late_stores`, `readers`, `waiters` and `farm`. Twelve seeds of the differential test. |
| U5, P15 | Held, but zones were not checked | `gale double`, and the nights of `routine.py` |
| U6 | Held, in one run each | With links of 50 Mbit/s, a cut cost 8% among 4 nodes and 8% among 8. Among 8 it cost 15% for the first 5 s. |
| U7, P17 | Held for the 5 s. The 500 ms were not checked. | Those runs |
| U9, P20 | Held, but clones and clocks were not checked | `churn.py`, and `larkfs-lab check` with 23 kinds of fault and 221,000 calls |
| U11 | Held, weakly | 4 and 8 nodes carried 38 and 49 MB/s, which is far less than in proportion. |
| U12, P22 | Held, but `df` was not compared with what fits | `storm hot`, `gale brim`, and the full disks of `churn.py` |
| P10 | Held for seconds. Ten minutes were not checked. | `larkfs-lab check` |
| P12 | Held | `aimed.py databases`, `databases.py` and `squall` |
| P13 | Held for saves. Causes and effects were not checked. | `routine.py` compares each snapshot with the record of saves. It reads them on a node with the new mount. |
| P14 | Held for backups and quotas. History on a full cluster was not checked. | Four rounds of `archive.py`, and `seasons.py` |
| P16 | Held, but for B9 | Those runs, and the drill `kill-callers` |
| P19 | Held for waves. Keys were not checked. | `routine.py`, and the drill `reboot-wave` |
| P23 | Held for the upgrade from ea180212. The package and a rolling upgrade were not checked. | `seasons.py` |
| P21, and the rows about security | Not checked | |

**The new mount breaks U2, U8, P3, P4, P8, P16 and P20** in [its gate](new-mount-gate.md), which also found one loss of saved bytes. The traced causes have been cured, and the others have not.
Its eight records have no loss. They have what its contract allows: old paths and refusals of `fchmod` on absent nodes, free names for an absent writer's files, and 12 mixed or short reads while a write or a truncation was under way.
Beyond that, 12 files with nothing lost were refused (B9), and 58 appends through io_uring gave `EAGAIN` (W18).

**`routine.py` is new.** Its programs keep their files, mappings and locks through restarts, nights, waves, crashes and a power cut, while snapshots are taken. On the new mount it held in three runs of five.
In one (seed 170922, at dd1826f6), `msync` gave `EIO` on a healthy node, just as another that had mapped the file came back from a crash. That has not been traced.
With its saves and its exclusive lock taken out, it reports wrong looks, wrong snapshots, lost appends and lost counts. `storm rollback` was violated too, as it must be.

`archive.py 164000` found that an interrupted restore split a hard link. 207d579f cures that.

These failures were the check's own, and it was mended for each.
- Programs outlived a power cut that had lost their keeper's id, which no real one allows. That was the fifth run of `routine.py`.
- In seed 170922, the first calls of three programs were not recorded, since their users could not create the record.
- `routine.py` and `archive.py` each looked for `.snapshot` on the default mount, which has none.

## The eleventh check: fc2b3205 on the default mount, ce89d360 on the new
It used a development build on five to ten nodes of a busy host. A few cures of the new mount landed afterwards, and were not checked.

| Mount | Runs | Calls | Faults | Violations | Longest wait after one fault |
|---|---|---|---|---|---|
| Default | `storm crash`, `gale mix`, `squall away` (seeds 143301 to 143303) | 308,000 | 16 | None | 3.3 s |
| Default | `hail away` (143304) | 52,000 | 5 | 24 refusals of files that an absent writer had mapped (B9) | 1.9 s |
| Default, repeated at 77c5aa9c after the last fix | `storm crash`, `squall away` (145701, 145702) | 151,000 | 10 | None | 2.8 s |
| New | Those four (142201 to 142204) | 313,000 | 21 | See below | 12.2 s and 8.2 s in two runs that shared four cores with a stress, and 2.0 s in the others |

On the new mount no saved byte was lost. Its contract allows old paths and refusals of `fchmod` on absent nodes, six mixed or short answers amid a write or a truncation, and free names for an absent writer's files.
Beyond that, `getcwd` was old five times on a healthy node (W13), 12 files with nothing lost were refused (B9), and 47 appends through io_uring gave `EAGAIN` (W18).

| Id | Verdict |
|---|---|
| U1 to U5, U7, U8, U10, and the rows about saves, names and locks that those runs ask | Held in the default mount's records. On the new mount, [the stress](new-mount-gate.md) **breaks U2 and U8**, and U7 was missed on starved cores. |
| U6, U11 | On the new mount at c95d775c, with links of 50 Mbit/s: 4 and 8 nodes carried 39 and 50 MB/s, which is far less than in proportion. A cut cost 0% and 2%, and 17% and 15% for its first 5 s. One run each. |
| U12 | On the new mount, `storm hot` held on ten nodes. `gale brim` gave `ENOSPC` with disks 92% full, during a clean stop that hung. Once that was cured, a run with a new seed gave none. |
| U9, D48, D60 | Held on the new mount under `larkfs-lab check`: old and empty disks, sick links, and disks that hang, fail or fill. |
| The rows about operators and security | Not checked. Nor were `aimed.py`, `churn.py` and `spot.py` run. `storm rollback` was violated, as it must be. |

**History.** `archive.py` took snapshots, made backups, restored trees and filled quotas while nodes were killed or paused and the commands were interrupted. In 14 rounds of three seeds, on the new mount at 6bf452da, every snapshot, generation and restored tree was right.
A quota of 1 MiB accepted 1.1 to 1.6 MB. The trees had only 30 to 100 names.

**Turns and roles.** Eight stores asked `may-stop` at once, three times. Two got a yes each time, and every file could be read with those killed, as it could with the next two.
When all eight asked to be caches, `larkfs nodes` showed seven that still held data as caches, which the manual took as leave to switch them off. That has been cured.

## The tenth check: c158f1a4, on both mounts
A short check, with a development build on five or six nodes, at a load of 400 to 560. A snapshot was scheduled each minute.

| Mount | Runs | Calls | Faults | Violations | Longest wait after one fault |
|---|---|---|---|---|---|
| Default | `storm crash`, `storm pause`, `squall away` | 94,000 | 15 | None | 2.5 s |
| New | `storm pause`, `squall away`, `gale mix` | 261,000 | 16 | 93 old answers of `getcwd` and 9 refusals of `fchmod`, during faults. Four mixed or short reads amid their own node's writes. Its contract allows those. | 2.2 s |

| Id | Verdict |
|---|---|
| U1 to U5, U7, U10, and the rows about saves, names and locks that those runs ask | Held in these records. On the new mount, [forced cases and the stress](new-mount-gate.md) **break U2, U8 and U10**. |
| U8, D31, D33 | **Broken: W4, W13.** At ecaf3f67, `gale mix` on the default mount gave 57 old paths and 11 refusals on dead nodes. |
| U9 | Held, lightly: `seasons.py` put back an old disk and wiped another. |
| U6, U11, U12, and the rows about operators, sickness, full disks and security | Not checked. Nor were `aimed.py`, `churn.py` and `spot.py` run. |

Four earlier runs on the new mount, at 4919d1fd to 39b7c9fb, found that half of an append could be saved and read elsewhere. `squall` no longer shows that. `hail` did too, and was not run again.

**`seasons.py`** took three trees through the upgrade from ea180212, after a crash of all nodes, with one node behind and one away. Every name, byte and attribute was right. It found two bugs in history, which were fixed:
the run after an interrupted backup ended with the old snapshot, and a restore split hard links. With seed 3, a restore split one more pair. Since 4cc8aa57 that run passes to its end, with two nodes down.

## The ninth check: c790591
It ran all the tools of `lab/outside` with a release build, on Linux 7.3. 20 recorded runs on 5 to 14 nodes made 1.3 million calls under 118 faults. `aimed.py` made over 180 more faults, and `churn.py` 9,300 operations.
Three to five clusters ran at once, on four cores of a host with a load of 70 to 950. Seeds were 90001 to 90107. `storm rollback` (90006) gave 860 violations, as it must.
An earlier check, of ffe1b1f, made 1.8 million calls under 128 faults: no random run lost data, its aimed cases found L38, W36 and H26, and the details were not kept.

**No run showed lost data or a wrong byte, and none showed a new bug.** "Held" means what it does in the second check. The scripts of the open bugs were not run, so the promises that the README's known issues break stay broken.

| Id | Verdict | Evidence |
|---|---|---|
| U1 to U5, U8, U10, D1 to D17, D25, D26, D42 | Held | Last reads with two down; power cuts; over 14,000 appends; 30 ways to save; `mappings`, `readers`, `long_reads`, `lengthenings`, `holes`, `reruns`, `late_stores` and `farm` |
| U9, D22, D54, D65 | Held | 13 returns of old disks among 14 nodes; 18 kinds of damage; `churn.py` |
| U6, U11 | Held, lightly. B6 is open | With links of 50 Mbit/s, 4 and 8 nodes carried 41 and 53 MB/s, which is far less than in proportion. A cut cost 3.9% and 10.4% |
| U7, D46, D48, D49, D51 | Held here, but see the later round below | The longest wait after one fault was 3.8 s |
| U12, D47 | **In doubt** | `gale brim` 90008 gave 75 `ENOSPC`; see below. `storm hot` and `cleaner` held |
| D27 to D41 | Held | Over 11,000 changes of names and 12,000 increments; `handoffs`, `waiters`, `databases` and `snapshots`; six removed files after a pause of 570 s |
| D43, D45 | **Broken: B9** | 18 refusals of files that an absent writer had synced and had mapped (`hail away` 90004). 15,960 calls matched a local directory |
| D53, D56, D64 | Held, but for B14 | `churn.py`, `storm admin`, `squall operator`, and 108,000 calls of `tangle.py` |
| D18 to D21, D23, D44, D50, D52, D55, D57 to D60, D63, D66 to D69 | Held, lightly | All of `spot.py`; `replay`, `restore` and `small_print`; the schedules `callers`, `keys`, `clocks` and `overfill` |
| D62 | Held, in half | No request was made to crash its manager |
| D24, D61 | Not checked | `--cached-reads` is gone, and `packaging/test` was not run |

**The `ENOSPC` is probably right.** It began at the end of a cut, on disks that were 92% full, as in the sixth check. Four more runs sampled `df` and the files' sizes. Six of the seven nodes hold 448 MiB, and this load keeps about 400 MiB in files,
beside metadata and deleted files that are still open. Three runs gave no `ENOSPC`, with up to 420 MiB in files while a node was down. One with `--fill 0.56` did, with 433 MiB and nothing free in `df`. The run that first failed was not sampled.

**Put down to the check or the design.**
- That last run reported a lost write and two stalls. The write's `fsync` and `close` had given `ENOSPC`, and the judge wrongly expected a later clean stop to save it. The stalls were on a full cluster (B5), and one was on the node that was cut off.
- In `storm damage` a node refused to start, since both records of its `identity` had been damaged within seconds, before a scrub. In `squall operator` the forgotten node stopped, as it should.
- `churn.py` 90030 waited in vain for `ok` while one of five nodes was drained (B14). It now accepts that verdict, if it has itself ordered a drain and status has no other concern.

**The cuts of `aimed.py` and `churn.py` were partial in all earlier checks.** On loopback, the connections that a node opens come from 127.0.0.1, so rules by address missed them: a node that was "cut off" sent 43 MB in the cut's first second.
With `addressed.py` it sent nothing, and this check used that. Three of its runs also cut single paths, one direction, only TCP or UDP, or 40% of packets, and all held. The recorded runs were never affected, since their nodes have namespaces of their own.
`kernel/moved_victim.py` and `kernel/old_paths.py` in `lab/bugs/scripts` still make the partial cut.

**A later round,** with a build that had the fixes for H9 and H24, made 359,000 calls under 21 faults, beside `churn.py` and six cases of `aimed.py`. No data was lost or wrong. B9 showed again, and one `EIO` from `fsync` is taken for the late report of a lost lock's writes.
In `hail away` 90102, at a load of 770, one `rename` on a healthy node took 8.8 s across another node's kill, which breaks U7 and D46 and was not traced. Three more runs of that build and three of c790591, side by side, had no wait over 3.2 s after one fault.

**A last round,** with 935dc22 and seeds 91000 to 91008, made 246,000 calls under 21 faults at a load of 150 to 540, beside `churn.py`, `tangle.py`, two cases of `spot.py` and six of `aimed.py`. No data was lost or wrong, and `storm rollback` was violated, as it must be.
B9 showed again. SQLite said "malformed" once, a second after its node had logged a lost lock, and the database was sound at the end.
**U7 and D46 were broken twice,** each time by a `rename` on a healthy node, and neither wait was traced. One took 5.7 s across a kill (`storm crash` 91003).
The other took 14.5 s (`gale mix` 91000). It began during one node's pause, and lasted through all 7.3 s of another's cut, so it may have been waiting for that node rather than for a core.
That seed was run once more with this build and once with one from before the round's later fixes, side by side. Neither had a wait over 2.8 s after one fault.

## The eighth check: 561b9b5
It ran `storm`, `gale`, `squall`, `hail`, `rates`, `tangle.py`, `spot.py`, `aimed.py` and the new `churn.py` from `lab/outside`. The program was a release build, on Linux 7.3.
17 recorded runs on 5 to 14 nodes made 1.5 million calls under 101 faults. Up to five clusters ran at once, on six cores of a host with a load of 40 to 160. Seeds were 70001 to 70110.
`storm rollback` (70033 and 70104) gave 828 and 732 violations, as it must, and `churn.py` with `DEFECT=1` (70004) was violated too.

**No run showed lost data or a wrong byte. One showed a new hang.**

| Bug | What the record showed | Kind |
|---|---|---|
| H22, which is new | Calls on one shard waited for up to 71 s on all eight nodes, through three spells in which the network was whole and status was healthy (`storm split` 70035). Two healthy nodes then lost their leases | A hang |
| B9 | 35 refusals of files that an absent writer had synced and had mapped | An error |

No rule reported that hang, because only single faults are held to a time limit. It was seen in the run's summary. A new manager's roll call waited for a reader to drop its pages, that for a fill, and the fill for the roll call.
Two scripts then showed it with one silent manager, each with a wait of 25 s. One needs a lock whose holder had once crashed, and showed it in 3 runs of 3. The other needs only renames of the mapped file, and showed it in 3 runs of 8.
Their controls never did, in 1 run and in 5. With a build of the fix, the first passed 3 runs and the second 12.

**Put down to the design or the check, without being traced.** One `EIO` from `fsync` came 105 s after its node had logged that it dropped writes under a lost lock, and is taken for their late report. It ended one last read of 70035.
In `bystanders` all saves took 2 s beside one of four faults, as they would if that node managed their one directory. `churn.py` counted 30 `ENOSPC` in five runs on small disks, and cannot say whether each was right.

### The new load
Earlier schedules mostly let the cluster heal between faults, and kept its size. `churn.py` does neither, and [the README](../lab/outside/README.md) says how.
17 runs on 3 to 14 nodes made over 280,000 operations under over 730 faults. They included 40 losses of the whole cluster, 29 joins, 27 old snapshots, 19 empty disks, 12 rotten files and 11 deaths for good.
Every answer matched the model, and every cluster healed by itself. Nodes stopped by themselves only for a rotten `raft.db`, and then started again. The tool grew during the check, so the earlier runs lacked some kinds of fault,
and only five ran `fsck` after every spell. Two of those had the default period of the scrub, which could otherwise hide a repair that was missed.

### Verdicts
"Held" means what it does in the second check.

| Id | Verdict | Evidence |
|---|---|---|
| U1, U10, D1, D2, D17, D26 | Held | `churn.py`; over 7,900 appends; 30 ways to save; `farm`, `reruns`, `shared_logs`, `holes` and `late_stores` |
| U2 to U5, D3 to D16, D25, D42 | Held | Last reads with two down; power cuts; `mappings`, `readers`, `lengthenings` and `long_reads`. W10 was not seen |
| U9, D54, D65 | Held | 13 returns of old disks among 14 nodes (`storm stale`), and the snapshots and rot of `churn.py` |
| U6 | Held here, just. B6 is open | With links of 50 Mbit/s, a cut cost 5.8%, 12.2% and 8.4% among 4, 7 and 12 nodes, where 1/N is 25%, 14.3% and 8.3% |
| U11 | Held, lightly | 41, 49 and 74 MB/s with those nodes, which is far less than in proportion |
| U7, D46, D49, D64 | **Broken: H22** | See above. Elsewhere the longest wait after one fault was 3.2 s, and 4.6 s on nearly full disks |
| U8, D31, D33, D39 | Held | `gale`'s owners and `getcwd`; ten kinds of look under a lost lock |
| U12, D47 | Held here. B5 is open | `gale brim` twice, `storm hot`, and `cleaner` |
| D19 | Held | Three losses of a zone among 18 nodes |
| D20, D21 | Held | Three empty disks among 12 nodes, through a restart of all, and their return; three seats gone for good; `restore` |
| D27 to D30, D32, D34 to D36 | Held | Over 6,500 changes of names, and those of `churn.py`; over 1,200 handoffs. No run of `churn.py` had a name mended after a power cut |
| D37 | Held | Six removed or replaced files, after a pause of 570 s |
| D38, D40, D41 | Held | Over 6,700 increments; `waiters` and `databases`. A dead holder's lock was free after 1.8 s |
| D43, D45 | **Broken: B9** | See above. 15,960 calls matched a local directory |
| D51 | In doubt | See `bystanders` above. Beside a clean stop the slowest save took 0.16 s |
| D53, D56 | Held | `churn.py`, `storm admin`, and 279,000 calls of `tangle.py` |
| D55, D59 | Held here. H12 and B12 are open | `small_print` and `reruns`; `squall callers` was not run. 62 of 64 MiB on disk |
| D62 | Held, in half | As in the seventh check |
| D18, D22, D23, D44, D48, D50, D52, D57, D58, D60, D63, D66 to D69 | Held, lightly | All of `spot.py`; `replay`; the schedules `net`, `keys` and `clocks`; the rot of `churn.py` |
| D24, D61 | Not checked | `--cached-reads` is gone, and `packaging/test` was not run |

### Again at a1ce3a1, after the last fix
The same checker's short round was run with seeds from 74000: `gale mix` and `brim`, `hail away`, `squall away`, `storm crash`, `churn.py`, `tangle.py`, 14 cases of `aimed.py`, and parts of `spot.py`.
Its five recorded runs made 627,000 calls under 25 faults, and no data was lost or wrong. The control `storm rollback` was violated, as it must be, and H22's case passed.
Two known bugs showed: 19 refusals of B9, and one stall of 5.3 s on nearly full disks (B5). At that code, `make test-package` (D61) and `make test-stalls` (D51) passed.

## The seventh check: 90cc7d9
It ran `storm`, `gale` and `tangle.py` as they were at d214d2e, and `squall`, `hail`, `rates`, `spot.py` and `aimed.py` from `lab/outside`. The program was a release build, on Linux 7.3.
20 recorded runs on 5 to 7 nodes made 2.0 million calls under 110 faults, and `aimed.py` made more. At most three ran at once, on six cores of a host with a load of 90 to 300. Seeds were 61002 to 61039.
`storm rollback` (61006) gave 894 violations, as it must.

**No run showed lost data or a wrong byte.**

| Bug | What the record showed | Kind |
|---|---|---|
| [H12](bugs/H12-waiting-programs-cannot-be-killed.md) | On a node that was cut off, one killed program stayed in `open` (`squall callers` 61024). A wait for a directory's lock, behind a live program's change, does the same in a script. That form is new to the known issues | A hang until the node is back |
| B5 | One `pwrite` took 10.4 s, and several others 5 to 7 s, on disks that were 90% full. One node was just back from a cut, and another was stopped meanwhile (`gale brim` 61002) | A missed time limit |
| B9 | 12 refusals of files that an absent writer had synced and had mapped | An error |
| W10 | One `EFAULT` from a mapping, amid appends and truncations | An error |

One `EIO` from `msync`, 3 s after its node had logged that it dropped a killed program's writes, is taken for a late report. SQLite gave `EIO` or "malformed" seven times, each on a node that had been away.

**The `ENOSPC` of the sixth check did not come back, and is still not traced.** Four runs of `gale brim` (61002, 61017, 61038 and 61039) gave none, with the disks up to 93% full.

**`tangle.py` ended every call, twice.** A maintainer's run (52001) made 786,756 calls in ten minutes, and this check's (61009) 852,969. The host did not stand still.
`tangle.py` never reaped the programs that it killed, and so left about six dead processes a second in `/proc`, where every node of the host searches. A first run (61001) was ended for that, and 61009 had them reaped from outside.
That may have had a part in the sixth check's standstills, but the run of 52001 left them too. The copy in `lab/outside` now reaps them.

### New cases
| Case of `aimed.py` | At 90cc7d9 | At ddc2c42, before the fix |
|---|---|---|
| `farm` | Under 92 faults, all were right: 358 trees by `cp`, `rsync` and `tar`, 725 frames by Python, 116 commits of `git`, 870 builds by `make` and 738 commits of SQLite | Not run |
| `holes` (L31) | None of 558 files was damaged | 52 of 102 were |
| `long_reads` (W12) | None of 1,043 reads showed two versions | 13 of 297 did |
| `late_stores` (L23) | None of 96 saves was undone, and 96 live jobs kept their stores | 14 of 30 were undone |
| `replacements` (H18) | The cluster healed with all its data, 11 times | Not run. The bug's window is a few syncs, which this case is unlikely to hit, so its silence means little |

In 443 of those 558 files, mistakes in the case could end the stores early if the file was growing. They were mended before the other 115.

### Verdicts
"Held" means what it does in the second check.

| Id | Verdict | Evidence |
|---|---|---|
| U1, U10, D1, D2, D17, D26 | Held | 10,500 appends; 2,500 frames of jobs; 389 files saved after a killed job; 30 ways to save; `farm`, `reruns`, `holes` and `late_stores` |
| U2 to U5, U9, D3 to D7, D9 to D16, D22, D25, D42 | Held | Last reads with two down; 18 kinds of damage; an empty disk; power cuts; `mappings`, `readers`, `lengthenings` and `long_reads` |
| U6 | Held here. B6 is open | With links of 50 Mbit/s, a cut cost 10% and 4% of seven nodes' throughput, and 11% of four nodes', where 1/N is 14% and 25%. For its first 5 s it cost seven nodes 16% and 15%. B6 was measured with 12 and 24 nodes |
| U11 | Held, lightly | 38 MB/s with four nodes, and 45 and 48 with seven. That is far less than in proportion, perhaps since a node of four has more of the data itself |
| U7, D46, D51 | Held, but on full disks | Elsewhere the longest wait after one fault was 3.0 s. Beside a clean stop the slowest save took 0.14 s |
| U8, D31, D33, D39 | Held | `gale`'s owners and `getcwd`, also with the guard frozen or killed; ten kinds of look under a lost lock |
| U12, D47 | **Broken: B5** | See above |
| D8, D43, D45 | **Broken: B9, W10** | See above. The comparison with a local directory was not run |
| D27 to D30, D32, D34 to D36 | Held | 6,900 changes of names; 1,000 handoffs; 1,500 links that were followed |
| D37 | Held | Six removed or replaced files, after a pause of 570 s |
| D38, D40, D41 | Held | 10,700 increments; 8,500 locks on ranges; `waiters` and `databases`. A dead holder's lock was free after 1.7 s |
| D50 | Held | A clone was refused twice with status 78, and the real node kept its lock |
| D52 | Held | No byte was rebuilt after a stop or a kill of 20 s, and 19 MB for an empty disk. `reboots` ran with seven nodes in place of its eight |
| D53 | Held | See `tangle.py` above. Every cluster healed |
| D55 | **Broken: H12** | See above. Handled signals ended waits as stated |
| D59 | Held here. B12 is open | 62 of 64 MiB on disk. No case here has the load of B12 |
| D62 | Held, in half | A punch, a truncation and an unlink of 60,000 pieces cost no lease. No request is known that crashes a manager, so that half cannot be checked from outside |
| D18, D21, D23, D44, D48, D49, D54, D56 to D58, D60, D63 to D69 | Held, lightly | `spot.py` with `locks`, `security`, `full`, `small`, `filled_disk` and `hung_disk`; `cleaner`, `restore`, `replay` and `replacements`; the schedules `net`, `damage`, `admin`, `keys`, `clocks` and `overfill` |
| D19, D20 | Not checked | Their cases have 18 and 12 nodes, and no cluster here had over seven. For that reason `storm stale`, which gives U9 its old disks, was not run either |
| D24, D61 | Not checked | `--cached-reads` is gone, and `packaging/test` was not run |

The case `locks` of `spot.py` no longer waits for ever on the node that it has paused.

### A short round at c538001
That commit has later fixes for B3, H18, L18, L24, S8, W17, W21 and W24. The program was the debug build, and the seeds were from 62001.
`hail away` gave 20 refusals of B9, and `storm rollback` 1,021 violations, as it must. These showed nothing: `tangle.py` for three minutes; `storm crash`; `gale mix` twice, and `brim`; `squall away` and `power`;
`savers` and `locks` of `spot.py`; and `farm`, `holes`, `long_reads`, `late_stores`, `waiters`, `databases`, `snapshots`, `handoffs`, `reruns` and `mappings` of `aimed.py`.

## The sixth check: 2d931a2 and ddc2c42
It ran `storm`, `gale` and `tangle.py` as they were at d214d2e, and `squall`, `hail`, `spot.py` and `aimed.py` from `lab/outside`. The program was the debug build of 2d931a2, and then a release build of ddc2c42, on Linux 7.3.
34 recorded runs on 3 to 14 nodes made 2.8 million calls under 197 faults, and `aimed.py` made more. The host had 32 cores, and mostly a load of 150 to 1,000. Seeds were 51001 to 51060, and 51200 and 51201 for `tangle.py`.
`storm rollback` (51011) gave 1,088 violations, as it must. The new cases `reruns` and `snapshots` were broken by a program from before the fixes of L28 and W24. `shared_logs`, `pipelines` and `lengthenings` were not broken by an older program, so their silence means less.

**No run that finished showed lost data or a wrong byte. A last round, at 0a89ce7, is void, so nothing after ddc2c42 has been checked.**

**The whole host stood still twice, and the cause was not found.** The load passed 5,000, for three minutes and then for 21, and calls such as `ip link add` and `umount` timed out. Each time six or seven of these runs shared the host with other tests.
`tangle.py` (51200 and 51202) then reported calls that waited for 15 s or more, and the other runs of those minutes lost leases, did not heal or did not finish. Overload is the likeliest cause, but the nodes and guards have not been ruled out.
Between those times `tangle.py` 51201 ended all of 667,000 calls in ten minutes, at 2d931a2.

| Bug | What the record showed | Kind |
|---|---|---|
| B9 | 40 refusals of files that an absent writer had synced and still had mapped. Files that were only opened or written were no longer refused | An error |
| W17 | Two `EINTR` in 22,000 calls of `epoll_wait`, both as a node was stopped | An error |
| W18 | 30 `EINTR` for appends with `RWF_APPEND` through io_uring, all on nodes with `--risk-wrong-answers`. None of them landed. There was no `EAGAIN` | An error |
| B5 | One `rename` took 5.3 s on disks that were 87% full | A missed time limit |
| Not traced | `gale brim` 51012 gave 178 `ENOSPC` in 27 s at 2d931a2, from a cut that left the disks 93% full. That seed gave none at ddc2c42, nor did 51036 | An error |

**Put down to the design or the check, without being traced.** Three `EIO` from `fsync` came on nodes that had been away, and are taken for late reports. One restart found its port in use, within 0.3 s of the kill.
Calls took up to 18 s in two clusters at the same moment, which points to the host's disk, and one `rename` on nearly full disks took 9.4 s. In `bystanders` all saves took 2 s beside one death, as they would if that node managed their one directory.

### Verdicts
"Held" means what it does in the second check.

| Id | Verdict | Evidence |
|---|---|---|
| U1, U10, D1, D2, D17, D26, D55 | Held | 28,000 appends; 3,000 frames of jobs; 804 files saved after a killed job; `reruns` and `shared_logs`, with cuts too |
| U2 to U5, U9, D3 to D7, D9 to D16, D22, D25, D42 | Held | Last reads with two down; 18 kinds of damage; old and empty disks; power cuts; `mappings`, `readers` and `lengthenings` |
| U7, D46, D51 | Missed, on a busy host | See above. Elsewhere the longest wait after one fault was 3.2 s |
| U8, D31, D33, D39 | Held | 26,000 calls of `getcwd`; 7,100 of a new owner's `fchmod`; ten kinds of look under a lost lock. W4 was not seen |
| U12, D47 | **Broken: B5**, and one run with `ENOSPC` | See above |
| D8, D27 to D30, D32, D34 to D36 | Held | 22,900 changes of names; 6,800 handoffs; 23,000 looks amid truncations |
| D38, D40, D41 | Held | 17,800 increments; 8,300 locks on ranges; `waiters` and `databases` |
| D43, D45 | **Broken: B9, W17, W18** | No error for a stranger to a lost lock; no short `write` in `pipelines`. The comparison with a local directory was not run |
| D53 | In doubt | It held except while the host stood still. The seventh check tried it again |
| D61 | Held | All 13 steps of `packaging/test` at ddc2c42. That is the project's own test, and not a record |
| D18 to D21, D23, D44, D48, D49, D54, D56 to D60, D63 to D69 | Held, lightly | `spot.py` without its case `locks`; `cleaner`, `restore`, `replay`; the schedules `net`, `paths`, `damage`, `admin`, `keys`, `clocks`, `overfill`, `unequal` and `few` |
| U6, U11 | Not checked | The host was never quiet |
| D24, D37, D50, D52, D62 | Not checked | `--cached-reads` is gone. No case was aimed at the others |

Nodes of an ordinary user were checked for the first time, with ten cases of `aimed.py` run by that same user, and all held. A real sleep, new addresses and a request that crashes its manager were not checked.

The check was made stricter. `aimed.py` now cuts nodes off too, and excuses an error on a node that was away only for a job that takes locks. `hail` checks that an append which gave `EINTR` has not landed.

## The fifth check: b05fa11 to 18bd05b
It ran `storm`, `gale` and `tangle.py` as they were at d214d2e, and `squall`, `hail`, `spot.py` and the new `aimed.py` from `lab/outside`. The program was the debug build, on Linux 7.3, rebuilt as fixes landed.
64 recorded runs on 3 to 18 nodes made 3.9 million calls under 348 faults. `aimed.py` added over 450 faults, and `tangle.py` 1.9 million calls. The host had 32 cores and a load of 100 to 900.
`storm rollback` (seeds 41009, 42004 and 43004) gave 959, 891 and 593 violations, as it must.

**On nodes with all their privileges, no saved data was lost, and every call ended.** These were found.

| Bug | What the record showed | Kind | Since |
|---|---|---|---|
| [L27](bugs/L27-unseen-appends-overwrite.md) | With `--risk-wrong-answers`, appends with `RWF_APPEND` overwrote each other, in both runs that made them. It is new | Lost data | Open at 18bd05b |
| [W24](bugs/W24-reads-under-a-lost-lock.md) | A transaction of LMDB on a paused node saw two versions. Plain reads under a lost lock on another file do too. It is new | A wrong answer | LMDB's form did not show from 5c21663 on. The plain one is open at 18bd05b |
| W25 | With no fault, one `sendfile` gave 2,192 zeroes, the rest of a page that its machine was truncating (`tangle.py` 41202, at d5f3d0d). That is W25's shape, and it was not traced | A wrong answer | It did not show in ten minutes at 18bd05b, which has the fix. It was too rare for that to be proof |
| W4 | `getcwd` on a dead node, and a new owner's `fchmod` on one that is away | A wrong answer | Open |
| W10 | Five `EFAULT` from a mapping, amid appends and truncations | An error | Open |
| W17 | Four `EINTR` in 71,000 calls of `epoll_wait`, `recv` and `sigtimedwait` | An error | Open |
| W18 | `EAGAIN` in every run with `rings`, and one `EINTR` on a node without privileges | An error | Open |
| B9 | Refusals of files whose absent writer had lost nothing. Five `EIO` from an appender's `fsync`, in runs in which other writers of that log went away, are taken for it too | An error | Open |

**Put down to the design.** The check reports each of these, and was not changed.
- Late reports came in four runs. In two they ended the check's own last read. In one, the first `fsync` after a restart reported the crash.
- A disk that is restored at a new address is refused as a clone (`moves`). Nodes that were written off or forgotten while they ran stopped, and their programs got errors (`hidden`, `operator`).
- SQLite said "malformed" twice, on nodes that had been away. The databases were sound at the end. After a restart, LMDB gave `EIO` while a program from before it still had the database open.
- In `storm stale` a node did not start, since the schedule had taken three of the five seats. Waiting is right then, and that run had no last read.

**Missed time limits.** Six calls on other nodes took 5.1 to 8.3 s after one fault, all at loads of over 500, and none was traced. Four were `rename`, one `getcwd`, and one an append amid truncations.
Four more stalls were of calls on the next fault's own node. The longest of the rest was 4.6 s. Once, at such a load, status took over 5 s to say `full`.

### Verdicts
"Held" means what it does in the second check.

| Id | Verdict | Evidence |
|---|---|---|
| U1, U10, D1, D2, D17, D55 | Held, but for L27 | 35,000 appends; 7,800 frames of jobs; 2,486 files saved after a killed job; 121 killed callers; 30 ways to save, three times. A handled signal ended waits as stated |
| U2, D7 | **Broken: W25** | It held for `read` and mappings: 38,000 looks at mappings that were filled amid failovers, and 90,000 by short-lived readers amid appends and truncations |
| U3, U4, U5, U9, D3 to D6, D9 to D16, D22, D25, D26, D42 | Held | Last reads with two down; 18 kinds of damage; old and empty disks; power cuts in four runs |
| U7, D46 | Missed six times | See the missed time limits |
| U8, D31, D33, D39 | **Broken: W4, W24** | No write was applied under a lost lock |
| U12, D47, D58, D59 | Held, but for one wait | No `ENOSPC` on disks 81 to 89% full; one wait of 6.3 s there. The cleaner kept within 64 MiB, and its data could be read with two down |
| D8, D43, D45 | **Broken: B9, W10, W17, W18** | The limit of 65,000 links holds, which had not been checked. So do the other limits, and 15,960 calls beside a local directory agreed |
| D27 to D30, D32, D34, D36 | Held | 26,100 changes of names; 300 races of each kind; 1,500 links that were followed |
| D35 | Held | Of 2,618 drafts with unsaved writes or stores, 1,050 got a name and were whole. The rest gave `EIO`, each after a fault. Only the first try was judged, so what is left of W19 was not provoked |
| D37 | Held | Six removed or replaced files, after a pause of 570 s. That had not been checked |
| D38, D40, D41 | Held | 26,100 increments; 6,800 more among waiters; 1,400 commits of SQLite in WAL mode and 4,200 of LMDB |
| D51 | Held, but on a busy host | Saves of files in one directory took at most 0.14 s beside a node's death. At a load of about 400 they took 0.5 to 2.9 s. A clean stop cost nothing |
| D53 | Held | `tangle.py` ended every call: twice in ten minutes on end, and in four shorter runs. Ten minutes of those were at 18bd05b |
| D20, D21 | Held | Also after all machines were restored from backups that were taken in turn, four times: every file older than the backups was right |
| D66 | Held | Recorded traffic had no plain text, and changed nothing when it was sent again. That had not been checked |
| D18, D19, D23, D44, D48 to D50, D52, D54, D56, D57, D60, D62 to D65, D67 to D69 | Held, lightly | `spot.py`, and the schedules below. A write clears `security.capability` |
| U6, U11, D61 | Not checked | The host was too busy to compare throughput, and `packaging/test` was not run |

A real sleep, nodes of an ordinary user and a request that crashes its manager were not checked. No case of `aimed.py` was run against an older program, so its silence means less than that of the other tools.

### Runs
Nodes had the options of the second check. Each seed is 41000 plus the number given.

| Commit | Runs |
|---|---|
| b05fa11 | `storm`: `crash` 4, `pause` 8, `damage` 14, `net` 15, `admin` 20, `split` 21. `gale`: `mix` 2 and 6, `brim` 7, `guards` 12, `stops` 16. `squall`: `away` 3 and 19, `overfill` 5, `callers` 10, `power` 13, `moves` 17. `hail`: `away` 1, `power` 11, `few` 18. `aimed.py` 100 to 108. `tangle.py` 200 |
| 5c21663 | `storm`: `overfill` 24, `full` 25 (void: too few nodes), `stale` 26. `squall operator` 22. `hail sleep` 23. `aimed.py` 109 to 112. `tangle.py` 201 |
| 20216bc | `storm`: `rolling` 33, `hot` 34, `full` 39, `crash` 45. `gale`: `callers` 28, `double` 29, `keys` 35, `mix` 37, 40 and 44. `squall`: `clocks` 27, `hidden` 31, `mix` 38, `away` 42. `hail`: `paths` 30, `unequal` 32, `unprivileged` 36, 41 and 43. `aimed.py` 113 and 114 |
| d5f3d0d | `tangle.py` 202, and this selection with seeds 42001 to 42016: `storm crash`, `pause` and `rollback`; `gale mix` twice, and `brim`; `squall away`, `power`, `overfill` and `callers`; `hail away`; `tangle.py`; seven cases of `aimed.py` |
| 18bd05b | `tangle.py` 203, `aimed.py` 115 and 116, and the same selection with seeds 43001 to 43016 |

Every case of `spot.py` ran once, between b05fa11 and 20216bc. Its case `locks` was resumed by hand, as before. The first run of `restore` was void, since it asked a node that had not mounted by its mount.

## The fourth check: 555469e
It ran `storm`, `gale`, `rates`, `tangle.py` and `spot.py` as they were at d214d2e, and `squall` and the new `hail` from `lab/outside`. The program was a release build, on Linux 7.3.
39 runs on 3 to 14 nodes made 3.1 million calls under 209 faults. The host had 32 cores and a load of 130 to 490. `storm rollback` (seed 31021) gave 879 violations, as it must.

**On nodes with all their privileges, no `read` gave a wrong byte and no saved data was lost.** These were found.

| Bug | What the record showed | Kind | Since |
|---|---|---|---|
| [H15](bugs/H15-recalls-waited-for-a-search.md) | With no fault, `tangle.py` had calls wait for 8 to 49 s until they were killed, in three of four runs. Once a healthy node lost its lease twice. It did not show in 216 sets in a process namespace of their own, nor at 93debf7 (debug build) or d214d2e | A hang | Fixed by f5ff922, which this check did not run |
| [L24](bugs/L24-an-unseen-holder-after-a-restart.md) | With `--risk-wrong-answers`, a lock holder's child undid saved counts after a restart | Lost data | Open |
| [W18](bugs/W18-ring-appends-are-refused.md) | Appends through io_uring gave `EAGAIN` with no fault. After a pause, those and AIO's gave `EINTR`, which they had not at 93debf7 | An error | `EAGAIN` is open. `EINTR` was fixed by 797b4ac |
| [W10](bugs/W10-failed-fills.md) | A `write` from a mapping ended early, and a `pread` into one gave `EFAULT` | An error | The first is open |
| W17 | After a sleep, `epoll_wait`, `recv` and `sigtimedwait` gave `EINTR` | An error | See below |
| B9 | `rename`, `link` and `fsync` gave `EIO`, after about 2 s, for files whose absent writer had only opened them, or had synced a mapping. Files that were closed, or synced and left open, were never refused | An error | See below |
| H6 | A node whose identity was truncated did not start | No start | See below |

**Put down to the design.** The check reports each of these, and was not changed.
- Late reports came in three runs. In one, the `fsync` of the check's own last read failed, over a minute after the fault, so that read did not finish.
- A disk that is restored at a new address is refused as a clone, where the host name follows the address. That is a cost of L21.
- Two running nodes that `accept-loss --gone` had written off restarted by themselves, and their programs got `ENOTCONN`.
- SQLite said "malformed" once, on a node that had logged a lost lock. The database was sound at the end.

**Missed time limits.** Two calls on other nodes took over 5 s after one fault: a `close` and an `fsync` of appenders, 5.1 and 5.0 s, at loads of 256 and 226. The longest of the rest was 3.1 s.

### Verdicts
"Held" means what it does in the second check.

| Id | Verdict | Evidence |
|---|---|---|
| U1, U10, D1, D2, D55 | Held, but for L24 | 4,160 frames of jobs; 1,227 files saved after a killed job; 54 killed callers; 30 ways to save; 1,770 files that another node named or synced, all whole |
| U2, D6, D7 | **Broken: W4, W10** | Old pages with node and guard both paused or killed. It held for `read`, and through five sleeps. One copy stopped after a page as its node was killed |
| U3, U4, U5, U9, D3, D5, D9, D10, D11, D13, D14, D16, D22, D26, D42 | Held | 336,000 reads, 3,360 of them through io_uring; a last read after each run; 13 faults with old disks; 18 kinds of damage |
| U6 | **Broken** | With links of 50 Mbit/s and a cache of 16 MiB, a cut cost 14% of 12 nodes' throughput and 11% of 24 nodes', where 1/N is 8% and 4%. With 4 MiB it cost 26% of 12 nodes', and 23% at d214d2e. One run each. See B6 |
| U7, D46 | Missed twice | See the missed time limits |
| U8, D31, D33 | **Broken: W4** | `getcwd` on a dead node, and a new owner's `fchmod` on one that is away. `getcwd` was never old on a node that was only paused or cut off, or healthy |
| U11 | Held | 37 and 67 MB/s with 6 and 12 nodes; with the larger cache, 72 and 132 MB/s with 12 and 24 |
| U12, D47 | Held but once | Disks 86 to 90% full gave 33 `ENOSPC` in the 4 s after a clean restart (seed 31020). Seed 31041 gave none, nor did 31020 at 93debf7. One hot block on 10 nodes harmed nothing |
| D4, D65 | Held, but for L21's cost | 10 power cuts, 6 of them of all nodes. No removed name came back, and `lost+found` was empty |
| D8 | **Broken: W10** | |
| D12, D15, D25 | Held | 17,000 looks at stores and writes that share a page |
| D17, D58 | Held, but for W18 | 29,000 appends; 3,100 `ENOSPC`, on unequal disks too; no refused append landed |
| D18, D19, D60 | Held | Every kind of fault in `mix` on 3 and 4 nodes, and a node that was gone for longer than `lost-after`; `spot.py` |
| D27 to D30, D32, D34 to D36 | Held, but for B9 | 25,400 changes of names; 10,900 loads of scenes; 300 races of each kind |
| D38 to D41 | Held, but for L24 | 28,900 increments; 8,000 locks on ranges; a dead holder's lock was free after 1.9 s |
| D43, D45 | **Broken: B9, W10, W17, W18** | Otherwise 15,960 calls beside a local directory agreed. Of 20,600 rounds of calls and signals, and 20,300 copies, in programs that the guard may trace, none happened twice. No program was left stopped or traced |
| D48, D49 | Held | 10 faults of a link; 4 bad paths between two nodes; two hung disks |
| D53 | **Broken: H15** | The cluster healed after every fault |
| D54 | **Broken: H6** | |
| D20, D21, D23, D44, D50 to D52, D56, D57, D59, D62 to D64, D66 to D69 | Held, lightly | `spot.py`, and the schedules `admin`, `operator`, `hidden`, `keys` and `clocks` |
| D24, D37, D61 | Not checked | `--cached-reads` is gone. No node was away for ten minutes, and `packaging/test` was not run |

A real sleep and nodes of an ordinary user were not checked. `hail sleep` freezes the processes between the hooks, and `hail unprivileged` takes three capabilities from root.

### Runs
Nodes had the options of the second check. Each seed is 31000 plus the number given.

| Tool | Schedule, nodes and seed |
|---|---|
| `storm` | `crash` 8, 3; `pause` 7, 6; `net` 8, 11; `rolling` 7, 13; `split` 9, 15; `overfill` 7, 16; `damage` 7, 17; `admin` 9, 18; `stale` 14, 22; `hot` 10, 48 |
| `gale` | `mix` 7, 1; `mix` with stores and races 6, 4; `guards` 6, 8; `stops` 6, 9; `callers` 6, 10; `double` 7, 14; `brim` 7, 20 and 41; `keys` 6, 47 |
| `squall` | `away` 6, 2 and 43; `power` 6, 5; `overfill` 6, 7; `moves` 7, 12; `hidden` 8, 19; `callers` 6, 44; `operator` 9, 45; `clocks` 6, 46 |
| `hail` | `away` 5, 30; `few` 3, 31 and 4, 39; `power` 5, 32; `sleep` 5, 33; `paths` 6, 34; `unequal` 5, 35 and 3, 38; `unprivileged` 5, 40 |
| `tangle.py` | 200 twice, 201 and 202. All but the first were of a copy that calls 8 s a hang, where the original takes 15 |

Two more runs of `hail`, 36 and 37, were void through its own mistakes, and run 31 had too few last readers. The old `spot.py` waits in vain for `--cached-reads`.
Its case `locks` waits for ever, also at d214d2e, since a child closes a descriptor on the node that it has paused. That node was resumed by hand.

### Again, after that hour's fixes
The load was 70 to 160. The build of c9df891 was a release build, and that of c70d9e9 a debug build. No call on another node took over 3 s after one fault.

| Commit | Run | It showed |
|---|---|---|
| c9df891 | `gale guards` 6, 50 | W4's `getcwd` and `fchmod`. Old pages no longer |
| c9df891 | `hail sleep` 5, 51 | W18's `EAGAIN`. No `EINTR` |
| c9df891 | `storm damage` 7, 17 | Nothing: the node with a truncated identity started |
| c9df891 | `tangle.py` 201 | One `EFAULT` of a `pread`. No hang, so H15 needs a busier host |
| c70d9e9 | `tangle.py` 200; `storm pause` 7, 6 | Nothing |
| c70d9e9 | `storm split` 9, 15 | Late reports, from an unlock and an `fsync` of the last reads, which did not finish |
| c70d9e9 | `squall callers` 6, 44 | A late report |
| c70d9e9 | `gale mix` 7, 57 | W4's `getcwd` and `fchmod` |
| c70d9e9 | `gale mix` with stores and races 6, 55 | A copy stopped after a page as its node was killed |
| c70d9e9 | `hail away` 5, 54 | W18, what is left of B9, and **[W19](bugs/W19-half-a-file-under-a-new-name.md), which is new and breaks D35:** seven files got a free name without their absent writer's unsaved half |

### Repeated at e56afb0
The commands that this check's author had prepared were run once more on a release build, at a load of about 50, by somebody who had written some of the code.
Nine runs made 1.0 million calls under 50 faults. No `read` gave a wrong byte, no saved data was lost, and no call took over 2.6 s after one fault.

| Runs | Found |
|---|---|
| `storm crash` 32001, `storm pause` 32002, `gale mix` 32004 (stores and races), `gale brim` 31020, `squall away` 32007, `hail power` 32009 | Nothing |
| `gale mix` 32003, `gale guards` 32005 | W4: `getcwd` and a new owner's `fchmod`, on a node that was dead or frozen |
| `hail away` 32008 | W18, W19 and B9 |
| `tangle.py` 32200, for four minutes | Nothing, in 234 sets and 819,000 calls. H15 took a busier host, so this does not prove its fix |

## The third check: 54e34a5
It repeats part of the second with new seeds, after the last fixes to mappings, locks, disks and permissions. The program was the debug build, on Linux 7.3.
30 runs on 5 to 8 nodes made 1.5 million calls under 148 faults, four runs at a time on eight cores. The host's load was 30 to 210. `storm rollback` (seed 28006) gave 872 violations, as it must.

**No `read` gave a wrong byte, and no saved data was lost, with or without a mapping.** One wrong answer is new.

**W15: `sendfile` gives zeroes during a clean stop.** A copy of 16,033 bytes ended in 10,033 zeroes, as its node stopped, amid that machine's appends and another's truncations.
`lab/bugs/scripts/outside/zeroes_at_a_stop.py` showed it in 6 tries of 6, by the second stop, and in its one try with the program of d214d2e. It showed nothing in 20 kills of the node, nor in 40 s with no fault.
The likely cause was read and not traced: once the mount is detached the guard cannot reach the file, and `fill_from_file` then answers a short fill without first lowering the kernel's size (`Impasse::Unreachable`). No fix has been tried.

**SQLite's "malformed" is `EIO`, and the database is sound.** It came seven times. A preloaded library logged each `pread` of the database that failed, and before each of the seven, one had given `EIO` on that node.
D39 asks for that error under a lost lock. The check excused six. It reported the seventh (seed 28117) as on a healthy node, since it came 2.4 s after that node's cut had ended, but the log names the same process as having lost its lock.
Every run's last `integrity_check` passed, with as many rows as counts. A pause of 5 s in mid-transaction gave the same three times of three: `EIO`, `SQLITE_CORRUPT`, and then a sound database on both machines. The check was not changed.

**Missed time limits.** Two waits on another node took over 5 s. One was a pause of a guard (H11), 7.1 s. The other, an `fsync` beside a large mapping, took 5.7 s at a load of 115.
It began during a restart after a clean stop and ended 0.4 s into the next fault. It was not traced, and two more runs with those roles and that schedule did not show it.

**Late reports** came six times, as in the second check. Each of those nodes had logged dropped writes.

### Verdicts
"Held" means what it does in the second check. Open bugs that these runs did not provoke still break their promises: see [the README](../docs/known-issues.md).

| Id | Verdict | Evidence |
|---|---|---|
| U1, U10, D1, D2, D55 | Held | 7,100 frames of jobs; 2,611 files saved after a killed job, 676 with its node away; 101 killed callers. What is left of L23 was not provoked |
| U2 | **Broken: W4, W15** | Mappings with no guard, and the zeroes above. It held for `read` |
| U3, U4, U5, U9, D3, D4, D5, D6, D9, D11, D13, D14, D16, D18, D26, D42, D53, D65 | Held | A last read of everything after each run, also with two down; five empty disks; restored disks; five power cuts. W14 was not provoked |
| U7, D46 | **Broken: H11** | See the missed time limits above |
| U8 | **Broken: W4, W15** | |
| D7 | **Broken: W10, W15** | Of 23,400 copies amid appends and truncations, one had zeroes and three stopped after one page. Two of those three were on healthy nodes; they are taken for W10, and were not traced |
| D8, D45 | **Broken: W10** | Twice in 20,300 loads |
| D12, D15, D25 | Held | 33,000 looks at stores and writes that share a page |
| D17, D58 | Held | 12,850 appends; 1,410 `ENOSPC`; none of 490 refused appends landed |
| D27 to D30, D32, D34, D35, D67 | Held, lightly | 1,500 changes of names, 7,450 loads of scenes, 2,100 `fchmod` by a former owner, 8,000 files in a sticky directory |
| D31, D33 | **Broken: W4, W13** | As before. On a healthy node, `getcwd` gave one old path for 0.9 s |
| D38, D39, D40 | Held | 23,900 increments, 2,770 of them in SQLite and 2,900 through a mapping; 2,300 locks on ranges. L22 and H14 did not show |
| The rest | Not checked again | Nor were `spot.py` and `tangle.py` run |

### Runs
Nodes had the options of the second check.

| Run | Nodes | Seed | Calls | Faults | It showed |
|---|---|---|---|---|---|
| `gale mix` pace 150 roles streams,registers,quiet,scenes,ranges,logs,stores | 6 | 28001 | 225,109 | 6 | W4, W13 |
| `storm pause` pace 250 | 7 | 28002 | 22,070 | 5 | Late report |
| `gale mix` pace 100 roles stores,races,quiet | 6 | 28003 | 155,785 | 6 | W10, W15 |
| `storm crash` pace 250 | 7 | 28004 | 22,860 | 5 | Nothing |
| `gale callers` pace 150 | 6 | 28005 | 44,992 | 2 | W4, W13 |
| `gale stops` pace 150 | 6 | 28007 | 131,676 | 6 | W13 |
| `gale mix` pace 100 roles stores,races | 6 | 28008 | 49,480 | 6 | W10 |
| `squall away` pace 100 roles ledger,database,canvas,neighbours | 6 | 28101 | 7,152 | 5 | Nothing |
| `squall away` pace 60 roles ledger,database | 6 | 28102 | 11,731 | 5 | Nothing |
| `squall mix` pace 100 roles ledger,database,canvas,neighbours | 6 | 28103 | 21,611 | 6 | Nothing |
| `squall away` pace 20 roles database | 5 | 28104 | 746 | 5 | Malformed |
| `squall pause` pace 100 roles ledger,database,canvas,doomed | 6 | 28105 | 19,782 | 5 | Malformed |
| `squall away` pace 100 roles ledger,database,canvas,neighbours | 6 | 28106 | 7,165 | 5 | A stall |
| `squall stops` pace 150 | 6 | 28107 | 77,903 | 6 | Nothing |
| `squall away` pace 100 roles ledger,database,canvas,neighbours | 6 | 28108 | 8,936 | 5 | Nothing |
| `squall away` pace 100 roles jobs,ledger,database,doomed,canvas,appends | 6 | 28111 | 32,707 | 5 | Nothing |
| `squall callers` pace 100 rounds 2 roles canvas,ledger,database,appends,jobs | 6 | 28112 | 24,027 | 4 | Late report |
| `squall guards` pace 100 roles canvas,ledger,neighbours,jobs,database | 5 | 28113 | 27,993 | 4 | H11 |
| `squall away` pace 100 roles canvas,neighbours,doomed,jobs | 5 | 28114 | 24,341 | 5 | Nothing |
| `squall callers` pace 150 | 6 | 28115 | 23,999 | 2 | Late report |
| `squall away` pace 150 | 6 | 28116 | 50,494 | 5 | Malformed |
| `squall double` pace 200 | 7 | 28117 | 78,604 | 7 | Malformed, twice |
| `squall away` pace 100 roles jobs,ledger,database,doomed,canvas,appends | 6 | 28118 | 31,698 | 5 | Malformed |
| `squall rolling` pace 150 | 6 | 28121 | 48,756 | 5 | Nothing |
| `squall power` pace 200 roles jobs,ledger,database,refused,appends,neighbours,streams,logs | 6 | 28122 | 81,149 | 11 | Nothing |
| `squall overfill` pace 150 roles jobs,ledger,database,doomed,refused,appends,neighbours,logs | 6 | 28123 | 45,064 | 1 | Nothing |
| `squall crash` pace 150 | 6 | 28124 | 56,303 | 3 | Nothing |
| `squall moves` pace 250 | 7 | 28125 | 47,414 | 5 | Nothing |
| `squall hidden` pace 250 | 8 | 28126 | 32,584 | 2 | Nothing |
| `squall mix` pace 150 | 6 | 28127 | 88,118 | 6 | Malformed |

## The second check: e7668a5 to 5d875fd
It ran while the fixes for lost data were being made, so each run names its commit, and no commit had every run. The program was the debug build, on Linux 7.3.
59 runs on 5 to 18 nodes made 5.2 million calls under 338 faults. Two more were void. The host had 32 cores and a load of 35 to 440.

**Without a shared mapping, no `read` gave a wrong byte and no saved data was lost.** With one, two new bugs lost data.

| New bug | What the record showed | Kind | At 5d875fd |
|---|---|---|---|
| [L22](bugs/L22-a-store-under-a-lost-lock.md) | A store under a lost lock was dropped, and the unlock succeeded. | Lost data | Fixed |
| L23 | A killed job's stores landed on a later save when its paused node returned. Its script harmed 12 of 90 files at 82be488, and 3 of 180 after a partial cure, two of them at 5d875fd. | Lost data | Open |
| H14 | After a restart under a lock, that machine's programs waited for the lock until the run ended, 134 s later. An unrelated process had a file of the same inode number open. | A hang | Its script passes. The README has what is left |
| W13 | `getcwd` gave an old path on a healthy node, with no fault. | Wrong answer | Open |
| W14 | `lseek(SEEK_END)` gave 9222838000621191168 amid short pauses. | Wrong answer | Open |

Each has a script in `lab/bugs/scripts/outside`. [The README](../docs/known-issues.md) says which are open now.

**Missed time limits,** as against wrong answers. Of 215 single faults, four made a call on another node wait over 5 s. Three were pauses of a guard (H11), and lasted as long as the pause, 7 s.
The fourth was a wait of 12.3 s at a load of 380, which began 5 s before the fault, as did waits of 4 to 8 s on every node. That is put down to the host. The longest of the rest was 4.1 s.

**Late reports.** After a node has dropped writes, of a killed program or under a lost lock, the next `fsync` of that file there gives `EIO`, even for another program and 19 s later.
That is [by design](bugs/L1-dropped-writes-were-forgotten.md), and D45 allows `EIO` for lost data, so it is not counted as broken. It did not happen at d214d2e.

**The check can fail.** `storm rollback` (seed 27020) gave 1,062 violations. With the program of d214d2e, `squall` (seeds 27102, 27119 and 27127) found lost counts, damaged logs, killed jobs' calls and refused calls that landed later,
frames and scenes that were not whole on a full cluster, files replaced in a sticky directory, and stores that undid writes. Three rules did not fire even there, so their silence means less: an exit with threads, a former owner's `chmod`, and SQLite.

### Verdicts
"Held" means that no answer in these runs broke the promise. It is no proof, and an open bug that these runs did not provoke is named beside it. Counts are of answers that were judged.

| Id | Verdict | Evidence |
|---|---|---|
| U1 | **Broken: L23** | Otherwise held: 432,300 reads, a last read of everything after each run, and 30 ways to save with the node killed as the call returned |
| U2 | **Broken: W4** | Mappings and `sendfile`, with node and guard both paused or killed. It held for `read`. L14, W2, W3 and W5 were not provoked |
| U3, U4, D9, D11, D13, D26 | Held | The same reads. The writers truncate, punch and save over |
| U5, D16 | Held | Every last read with two down; three down; 18 kinds of damage |
| U6 | Not checked | The host was too busy to compare throughput. B6 is open |
| U7, D46 | **Broken: H11** | See the missed time limits above |
| U8 | **Broken: W4, W14, L22, L23** | |
| U9 | Held | Empty disks, and 32 faults with old or restored disks, whole or in part |
| U10 | **Broken: L22, L23** | Nothing was lost without a shared mapping. 6,000 files were saved after a killed job, 1,500 of them with its node away. L2, L8, L13, L18 and L21 were not provoked |
| U11 | Not checked | As U6 |
| U12 | Held, in part | Kills in mid-save; one hot block on 10 nodes; readers that lagged for minutes, on disks 75% full; four faults on disks 84 to 88% full |
| D1, D2 | Held | As U1; 17,700 frames of jobs that exited without `close` |
| D3 | Held | 16 streams had unsaved writes at a clean stop |
| D4 | Held | Crashes of all nodes, and 10 power cuts on loop devices, 6 of them of all nodes |
| D5 | **Broken: W14** | Once in 57,100 sizes |
| D6 | Held | 89,300 looks through mappings. W3 was not provoked |
| D7 | **Broken: W10** | Four times a `sendfile` stopped after one page, as appends raced with a truncation. That is taken for W10, and was not traced. Otherwise 95,300 copies were right, but for W4 |
| D8 | **Broken: W10** | Once in the record, and in 7 of 84 sets of `tangle` (b4a0348, seed 27200, 82,480 calls) |
| D10 | Held | 4,100 `SEEK_HOLE`, on files with no holes |
| D12, D15, D25 | Held, but for L23 | 85,100 looks at stores and writes that share a page |
| D14 | Held, but for W14 | 56,900 looks at streams |
| D17 | Held | 53,800 appends, by AIO and `RWF_APPEND` too. L8 was not provoked |
| D18 | Held | As U5; 9 faults on 3, 4 and 5 nodes |
| D19 | Held | 3 losses of a zone |
| D20, D21 | Held, once each | Three disks empty and then back; three seats without their disks, under load; three seats gone for good and `accept-loss`, after which 24 files were right and the 24 that `fsck` named gave `EIO` |
| D22 | Held | A last read with two down, after damage and two scrubs |
| D23 | Held | Once, after 1.0 s |
| D24 | Not checked | `--cached-reads` has been removed (W1) |
| D27, D28, D34, D36 | Held | 13,200 changes, 12,900 listings, 300 races each of `RENAME_NOREPLACE` and `rmdir` |
| D29, D30 | Held | 6,000 `readlink`, 12,300 looks at times and attributes. Following a link was not checked |
| D31 | **Broken: W4** | A new owner's `fchmod` is refused on a node that is away. No right outlasted its removal |
| D32 | Held | 10,000 `fchmod` by a former owner; 18,200 races with `chmod` |
| D33 | **Broken: W4, W13** | For `getcwd`. `..` held, 300 times with no fault |
| D35 | Held | 26,200 loads, of scenes from mappings and from jobs that did not close too, and on a full cluster |
| D37 | Held | Five loads of over 100 s. Ten minutes were not checked |
| D38, D39 | **Broken: L22**, until 8ae5838 | Otherwise held: 75,700 increments, most under a lock on another file, 3,100 in SQLite |
| D40 | Held | 9,000 locks on ranges. Locks on directories (W12) were not checked |
| D41 | **Broken: H14** | On other machines a dead holder's lock was free after 2.0 s |
| D42 | Held | Every read ended |
| D43 | Held, lightly | 15,960 random calls by three users on three mounts, beside a local directory (825ca14, seed 1799140480). The limits of names, locks and attributes are as stated. That of links was not checked |
| D44 | Held | Once. `security.capability` was not checked |
| D45 | **Broken: W10** | See the late reports too |
| D47 | Held, once | Four faults on disks 84 to 88% full; the longest wait was 2.5 s. B3 and B5 were not provoked |
| D48, D49 | Held | 20 faults of a link; two hung disks, with 347 saves, the slowest 0.1 s. H7 was not provoked |
| D50 | Held | Twice. L21 was not provoked |
| D51 | Held for stops | The slowest save during three clean stops took 0.08 s, and 0.06 s without one. The 500 ms beside a dead node were not checked (B7) |
| D52 | Held | Repair restored no byte after a stop and a kill of 20 s each, and 19 MB after an empty disk |
| D53 | **Broken: H14** | The cluster itself healed after every fault |
| D54 | **Broken: H6** | A node whose identity was truncated needed an operator. Nothing was lost |
| D55 | **Broken: L23** | All 104 programs that `callers` killed ended, half of its rounds on a cut-off node. H12 was not provoked, and handled signals were not checked |
| D56, D57 | Held | Three drains and six `forget` amid other faults, two nodes written off while they ran, one change of key |
| D58 | Held | 9,100 `ENOSPC`. None of 2,000 refused appends landed, and 2,700 looks found no refused write or punch. B2 and B3 were not provoked |
| D59 | Held | 57 of 64 MiB on a full cluster; 30 MiB of memory |
| D60 | Held | 12 saves on three nodes. B2 was not provoked |
| D61 | Held | All 11 steps of `packaging/test` at 825ca14. That is the project's own test, and not a record |
| D62 | Held for large calls | A punch, a truncation and a removal of 60,000 pieces cost no lock. A request that crashes its manager was not checked (H13) |
| D63 | Held | Each node's wall clock jumped by up to 31 years, under load, during a pause and while it was down. The programs' and the kernel's clocks did not |
| D64 | Held | As D18, D20 and D58; `fsck` never found a file unreadable after a run |
| D65 | Held | As D4; 8 faults with new addresses, two of them for every node. W7 was not provoked |
| D66, D68, D69 | Held, lightly | Strangers' traffic, a wrong key, an exposed key, the pages of `--http`. Replay and unknown formats were not checked |
| D67 | Held, in part | 29,500 files in a sticky directory amid racing users; six commands by a user. Stalls by a user (S4) were not checked |

### Runs
Nodes had `--capacity 256MiB --cache 16MiB --lost-after 20 --scrub-period 60`, with half that capacity for `overfill` and `brim`, a cache of 1 MiB for `hot`, and 64 MiB, 8 MiB and `--lost-after 300` for `full`.
The cases of `spot.py` ran at 825ca14, e596019 and b4a0348.

| Commit | Run | Nodes | Seed | Calls | Faults | It showed |
|---|---|---|---|---|---|---|
| e7668a5 | `gale mix` roles stores,races | 6 | 27014 | 41,369 | 6 | Nothing |
| e7668a5 | `gale mix` pace 150 roles streams,registers,quiet,scenes,ranges,logs | 7 | 27001 | 253,458 | 6 | W4, W13, W14 |
| e7668a5 | `storm crash` pace 200 | 8 | 27002 | 23,667 | 5 | Nothing |
| e7668a5 | `gale callers` pace 150 roles streams,registers,scenes,ranges,logs,races | 6 | 27003 | 45,162 | 2 | W4, W13; late report |
| e7668a5 | `storm pause` pace 200 | 8 | 27004 | 29,820 | 5 | Late report |
| e7668a5 | `storm rolling` pace 200 | 7 | 27005 | 24,580 | 5 | Nothing |
| e7668a5 | `storm admin` pace 250 | 9 | 27006 | 22,680 | 2 | Nothing |
| e7668a5 | `storm overfill` pace 200 scene-mib 1 | 7 | 27007 | 28,144 | 1 | Nothing |
| e7668a5 | `gale double` pace 200 | 7 | 27008 | 169,980 | 7 | W4, W13 |
| e7668a5 | `storm stale` pace 500 scene-mib 1 | 14 | 27009 | 63,729 | 13 | Nothing |
| e7668a5 | `squall none` pace 150 | 6 | 27100 | 14,346 | 0 | Nothing |
| 825ca14 | `squall away` pace 150 | 6 | 27101 | 55,239 | 5 | Nothing |
| 825ca14 | `storm net` pace 250 | 8 | 27010 | 57,392 | 10 | Nothing |
| 825ca14 | `storm split` pace 250 | 9 | 27011 | 39,211 | 7 | Nothing |
| 825ca14 | `squall overfill` pace 150 | 7 | 27103 | 117,961 | 1 | Nothing |
| 825ca14 | `squall power` pace 200 roles jobs,ledger,refused,appends,neighbours,streams,logs | 6 | 27104 | 69,822 | 7 | Void: the check reused a loop device |
| 825ca14 | `squall operator` pace 250 | 9 | 27105 | 78,632 | 2 | Nothing |
| 825ca14 | `squall moves` pace 200 | 7 | 27106 | 61,691 | 5 | Nothing (a) |
| 825ca14 | `squall clocks` pace 200 roles jobs,ledger,appends,streams,registers,ranges | 6 | 27107 | 72,549 | 5 | W4, W13 (a) |
| 825ca14 | `squall away` pace 100 rounds 2 | 6 | 27108 | 110,789 | 10 | L22, H14 |
| 825ca14 | `squall power` pace 200 roles jobs,ledger,refused,appends,neighbours,streams,logs | 6 | 27111 | 79,749 | 11 | Nothing |
| 825ca14 | `squall mix` pace 150 | 6 | 27109 | 76,263 | 6 | Nothing |
| e596019 | `squall guards` pace 150 | 6 | 27110 | 65,792 | 4 | H11 |
| e596019 | `storm damage` pace 300 | 7 | 27012 | 68,626 | 18 | H6 |
| e596019 | `gale stops` pace 150 | 6 | 27013 | 137,927 | 6 | W13 |
| e596019 | `squall away` pace 100 rounds 2 | 6 | 27112 | 145,220 | 10 | Nothing (b) |
| e596019 | `squall overfill` pace 100 rounds 2 roles jobs,ledger,doomed,refused,appends,neighbours,scenes,logs | 6 | 27113 | 168,210 | 2 | Nothing (c) |
| e596019 | `gale mix` roles stores,races,quiet pace 50 | 6 | 27015 | 281,547 | 6 | W10 |
| e596019 | `squall double` pace 150 | 7 | 27114 | 113,541 | 7 | Nothing |
| e596019 | `squall net` pace 200 | 7 | 27115 | 186,086 | 10 | Nothing |
| e596019 | `squall split` pace 200 | 8 | 27116 | 155,900 | 7 | Nothing |
| 1be20d8 | `gale guards` pace 150 | 6 | 27016 | 146,614 | 4 | W4, H11 |
| 1be20d8 | `squall away` pace 100 rounds 2 roles ledger,database,canvas,neighbours | 6 | 27120 | 25,990 | 10 | L22; late report (d) |
| 1be20d8 | `squall hidden` pace 200 | 8 | 27121 | 56,068 | 2 | Nothing |
| 1be20d8 | `squall rolling` pace 150 | 6 | 27117 | 80,042 | 5 | Nothing |
| 1be20d8 | `storm hot` pace 200 | 10 | 27017 | 55,073 | 6 | Nothing |
| 1be20d8 | `gale brim` fill 0.5 pace 200 | 7 | 27018 | 190,728 | 4 | W4 |
| 1be20d8 | `gale keys` pace 200 | 6 | 27019 | 80,852 | 2 | Nothing |
| 8ae5838 | `squall callers` pace 150 | 6 | 27118 | 33,722 | 2 | Late report |
| 8ae5838 | `squall away` pace 60 rounds 2 roles ledger,database | 6 | 27122 | 32,498 | 10 | Nothing |
| 8ae5838 | `squall away` pace 100 rounds 2 roles canvas,neighbours,doomed,jobs | 5 | 27123 | 40,464 | 10 | Nothing (a) |
| 8ae5838 | `squall power` pace 200 roles jobs,ledger,database,refused,appends,neighbours,streams,logs | 6 | 27124 | 85,249 | 11 | Nothing |
| 8ae5838 | `squall moves` pace 200 | 7 | 27125 | 59,313 | 5 | Nothing |
| 8ae5838 | `squall overfill` pace 100 roles jobs,ledger,database,doomed,refused,appends,neighbours,logs | 6 | 27126 | 59,021 | 1 | Nothing |
| 8ae5838 | `storm full` fill 0.6 pace 600 scene-mib 0.5 | 18 | 27021 | 81,512 | 4 | Nothing (e) |
| 8ae5838 | `squall stale` pace 400 roles jobs,ledger,appends,neighbours,logs | 12 | 27128 | 139,703 | 13 | Nothing |
| b4a0348 | `gale mix` pace 100 roles streams,registers,quiet,scenes,ranges,logs,stores | 7 | 27022 | 368,914 | 6 | W4, W13; late report |
| b4a0348 | `squall away` pace 100 roles jobs,ledger,database,doomed,canvas,appends | 6 | 27129 | 40,359 | 5 | L23 |
| b4a0348 | `squall operator` pace 250 | 9 | 27130 | 67,741 | 2 | Nothing (d) |
| b4a0348 | `squall guards` pace 100 roles canvas,ledger,neighbours,jobs | 5 | 27131 | 24,724 | 4 | H11 |
| b4a0348 | `squall callers` pace 100 rounds 2 roles canvas,ledger,database,appends,jobs | 6 | 27132 | 20,502 | 4 | Void: a killed worker's job went on storing |
| 82be488 | `squall callers` pace 100 rounds 2 roles canvas,ledger,database,appends,jobs | 6 | 27133 | 14,376 | 4 | Nothing |
| 82be488 | `gale mix` pace 150 roles streams,registers,quiet,scenes,ranges,logs,stores | 6 | 27023 | 160,237 | 6 | W4, W13; late report; a stall (f) |
| 82be488 | `squall mix` pace 150 | 6 | 27134 | 62,068 | 6 | Nothing |
| 82be488 | `storm crash` pace 200 | 8 | 27024 | 27,234 | 5 | Nothing |
| 07a779d | `squall away` pace 150 | 6 | 27135 | 79,042 | 5 | Late report |
| 07a779d | `squall overfill` pace 150 roles jobs,ledger,database,doomed,refused,appends,neighbours,logs | 6 | 27136 | 50,531 | 1 | Nothing |
| 5e2e322 | `squall away` pace 150 roles jobs,ledger,database,doomed,appends,refused,users,neighbours,canvas | 6 | 27137 | 63,257 | 5 | Nothing |
| 5e2e322 | `gale mix` pace 150 roles streams,quiet,stores,races,logs | 6 | 27025 | 172,558 | 6 | W10 |
| 5d875fd | `squall moves` pace 250 roles jobs,ledger,appends,neighbours,logs | 7 | 27139 | 24,843 | 5 | Nothing |
| 5d875fd | `squall away` pace 100 roles jobs,ledger,database,doomed,appends | 6 | 27138 | 42,183 | 5 | Late report |

These runs also reported violations that were traced to the check. It was mended for (a) and (b), and its README warns of (c). The wider excuse that (d) was given has been taken back, since (d) was not traced. The third check traced seven such answers.

- (a) A job that had outlived its node got `ENOTCONN` from a descriptor of the old mount.
- (b) The `fsync` that asks whether an exit has saved went to a file that another job had since renamed into place.
- (c) Two roles published to the same names.
- (d) SQLite said "malformed" once, on a node that was away. That is its word for `EIO` from a read, which a lost lock gives; the call itself was not traced. The database was sound at the end.
- (e) Two workers were still in their own random sleep at the end, and in no call.
- (f) See the missed time limits above.

## The first check: d214d2e
It made 7.2 million calls on 6 to 18 nodes under 190 faults, with `storm`, `gale` and `spot.py` only. No `read` was wrong and no saved data was lost, except through shared mappings or with `--cached-reads`.
Broken were U2, U6, U8, U10, D8, D15, D24, D25, D33, D35, D38, D42, D45, D46 and D53, and D47 was in doubt. Not checked were D43, D51, D52, D61 to D63, and power cuts.
Most of the bugs that lost data at that commit came from requests that it did not make, and `squall` was written to make them.

## The waits of release 0.2
`make test-stalls` passed on a quiet host, with the default mount of release 0.2 and no later change to the product. It made 1.73 million calls under 20 faults, with no violation.
The longest wait on a spared node was 3.7 s, and 0.15 s for a call that needed nothing of the victim.

## After the switch to one mount
A model that wrote none of the code recorded a studio's load at d5f166e1, c6f6fbb9 and fa228357, with the seeds 771001 to 771007, 882001, 882002 and 993001 to 993003. Its recorder and checker share no code with larkfs. The host's load was 40 to 970.

| | |
|---|---|
| Calls, and faults | 1,089,447, and 219. Three of the eleven runs had disks that were 86% full. |
| Confirmed saves and appends | 21,396 and 60,682 |
| Saved data lost, and wrong bytes | None |
| Longest wait on a healthy node | 4.44 s for a directory's move, and 3.57 s for the shared log |
| Errors on healthy nodes | One `ENOENT` from `getcwd` (W13) |
| The control, with all disks rolled back (771006) | 1,259 losses and 3,636 wrong answers were reported |

Its aimed checks found [N200](bugs/N200-a-replaced-keeper-took-a-call.md) and N263. A clean stop cut two reads short, which the manual now says. A save beside 96 mappers on a machine that was cut off took up to 5.5 s.
It did not judge throughput, a real loss of power, the scrub, `O_DIRECT`, holes, LMDB, quotas, zones, changes of the key, clones, lost data, formats, Samba or other kernels. The fixes after fa228357 came after it.

## The core's rules, tried by somebody else
A model that wrote none of the product tried to break [the rules on histories](two-histories.md), [on the reserve](history-reserve.md) and [on accepted bytes](accepted-bytes.md), with real nodes at edfbd391. All shared three cores, and the host's load was 20 to 500.

| What was tried | Runs | Result |
|---|---|---|
| Five to seven stores save on Monday and Tuesday. Three or more go back to Monday, by copies or by images of ext4, and save again if they can. Tuesday's disks turn up, and [the guide](../docs/recovery.md#two-histories) is followed for either history. In half, Monday was under 0b44131a. | 26 | No wrong byte, and no node of this program ended. In 24, every file of the chosen history came back. Two hung (N372). |
| A job fills the disks beside a small history: three times over, by replacing its output, by a log, as a store dies, and across a restart of every node. | 5 | A deleted file could be restored after each. |
| One file of 4 MiB is deleted on full disks, whose history is 3 MiB. | 1 | All snapshots went, as the manual warns, although the oldest never had that file. |
| Every machine writes 6 MB/s in one of five styles until it is refused, through one fault at about 20% free. | 7 | With five stores and a cut, healthy machines lost accepted writes at `close`, in both runs (N371, since fixed). A paused one lost its own, as the manual allows. A dead store, restarts and twelve stores lost nothing. |

**N372.** Copies do not start without the two machines that kept their disks, and with those the cluster goes on as `lost`. When Tuesday's directories are then put back, some are set aside as older than the cluster remembers them. Mostly the nodes wait, and the guide's next step mends it.
Twice they all mounted, and reads hung for as long as we looked, which was over a minute. Status said `lost`, and that duties were moving. `--keep` was tried after the second, and brought every file back. Whether `accept-loss --yes` would have is not known, since six more tries did not hang.

Putting strict assertions back found [N370](limits-checked.md#a-third-reading). A drill found N373, which had been on main for twenty minutes: a fix that made an `open` fail had been tested with its own cases, and not with [the checker](checking.md#an-open-beside-a-lost-lock-n373).

## A studio's load, from edfbd391 to 79fd2be7
The same model ran the recorder of [the check after the switch](#after-the-switch-to-one-mount), with more faults: a loss of power that resets no connection, a store that is gone until it is being rebuilt, and `larkfs restart` on all machines at once.
The seeds were 110101 to 110106 at edfbd391, 110201 to 110203 at 09a92b0b, and 110301 and 110302 on a development build with 79fd2be7.

| | This program | Upgrades from 0b44131a, one machine at a time |
|---|---|---|
| Runs | 6, of which two on disks that were 88% full | 3 from its default mount, and 2 from the other |
| Calls, and faults | 421,340, and 106 | 223,383, and 65 |
| Confirmed saves and appends | 9,464 and 25,085 | 5,711 and 11,409 |
| Saved data lost, and wrong answers | None | None |
| Longest wait on a healthy node | 2.45 s | 2.11 s, but 10.3 s for the shared log while nodes of 0b44131a had their trial mount |
| Errors on healthy nodes | None | Five refused moves of a directory, all by the old default mount (B9) |

The project's own checker ran with no excuse at all for an absent node's save, which is stricter than `overtaken.rs`. Sixty simulated seeds and 16 drills with 186,091 calls passed at edfbd391. Thirteen drills at 09a92b0b found only N373.
So that excuse could probably go, outside the drills of upgrades. It was left, since twenty runs of the drills did not fit.

Not judged: throughput, the scrub, `O_DIRECT`, databases, quotas, zones, Samba and other kernels.

The fixes that came after 79fd2be7 were in none of these runs. The check has yet to be repeated on them.

## After the last cures
The same recorder ran with five new seeds: one on `df6a1148`, and four side by side on debug builds of `d2041be0`. They made 338,797 calls, and no healthy node waited over 3.3 s. Four runs were clean.
Seed 110405, with every kind of fault, had two finds. Neither could be traced, but [N374's entry](bugs/N374-a-killed-job-behind-a-live-one.md) says what the search found.

- **N374, a loss.** Node 1 began to save 55,184 bytes over `frames/trunc11` at 3.084 s, within a fault of the kind `requeue` that lasted from 3.04 to 6.93 s. Its program was killed at 3.697 s. Node 3 saved 32,768 bytes there from 6.725 to 6.740 s, with success.
  A snapshot at 10.0 s had the killed program's version, and so had a `stat` on node 0 at 13.7 s. P7 forbids that.
- **N375.** A `read` from 21,280 of a file of 46,552 bytes ended at 32,768, on a node that had been struck 25 ms before.

## Small calls, crowds and silent deaths, from 4048c2be to 471e3cee
A model that wrote none of the product extended [the last recorder](#a-studios-load-from-edfbd391-to-79fd2be7). Neither it nor its checker shares code with larkfs.

- **Faults.** Each node's disk is an ext4 of its own, which drops all that was not synced when its machine loses power. Most deaths reset no connection. Others are crashes, restarts, pauses, cuts, killed jobs, empty and old disks, and two at once.
- **Saves** come in calls of 1 to 13 KB, also scattered, appended, or with headers that are filled in later. Some have 5 to 50 MB. Other programs list, read and map them meanwhile, on the same machine and on others.
- **Crowds** load packs of 64 to 96 MiB, and look up 2,000 small files of which 50 keep changing.
- **Aimed at [residents](residents.md):** a machine first looks at directories that it has made, and that another keeps saving in, just as it is cut off.

Clusters had 6 or 13 nodes on three cores, and mostly debug builds. The earlier runs were mostly two at a time, on a host whose load reached 300. Five of them had twins on. The later ones ran singly, mostly beside the project's tests.

| | 4048c2be, and work before it came in | 04969db8 | 42c71fc9 and 471e3cee |
|---|---|---|---|
| Seeds | 45001 to 45404 | 45500 to 45505 | 45600 to 45712 |
| Runs, and upgrades among them | 48, and 9 | 6, and 2 | 13, and 4 |
| Calls, and faults | 2,296,929, and 655 | 446,350, and 81 | 1,111,132, and 168 |
| Confirmed saves: all, in small calls, of 5 MB or more | 65,908; 20,630; 347 | 11,782; 3,108; 65 | 24,577; 5,873; 160 |
| Confirmed appends | 44,720 | 8,253 | 17,156 |
| Saved data lost, and wrong bytes | None | None | None |
| Errors on healthy nodes | One move, refused by the old default mount (B9) | None | None |
| Hangs | Two, with twins on | None | None |
| Runs in which a healthy node waited over 5 s | 14 | 0 | 2 |
| Longest call on a healthy node | 35.2 s | 4.7 s | 18.8 s |

Both of the last column's long waits were on the shared log, amid an upgrade, while some machines still had the trial mount of 0b44131a. That stalls such a log by itself, but these waits were not traced. Nothing else there took over 3.7 s.
Seven of those runs were on 42c71fc9, and 6 on the code of 471e3cee.

With all disks rolled back (seed 45003), the checker reported 133 losses and 201 wrong answers.

| Promise | What was judged |
|---|---|
| P1, P2 | Every confirmed save and append, on all machines at the end, and again with two stores off. |
| P3, P4, P5 | Each `read`, load, `sendfile`, copy, `stat` and listing, against the saves that had returned. A draft must be a prefix of what was written. |
| P6, P7 | Tiles of one file from several machines, shared logs, and the saves of killed jobs. |
| P8, P10, P11 | Renames, links to versions, moved directories, replaced files that stay open, and a count under a lock. |
| P13, P14 | Snapshots, restores and backups. |
| P15, P16, P18, P20, P22 | Errors and hangs, `ok` after healing, and disks that are 86% full. |
| P17 | Only its 5 s. |
| P23 | Upgrades from both mounts of 0b44131a, one machine at a time. |

Not judged: throughput and 1/N, the 500 ms of P17, the scrub, `O_DIRECT`, holes, rights (P9), databases (P12), quotas, turns and drains (P19), lost data (P21), zones, Samba, slow links, and other kernels.

### Finds
| Find | Outcome |
|---|---|
| N450. An import took a name from a copy, and so did not compare it. It ended with status 0 and old bytes. | Fixed. |
| N451. The holder of one lost lock could open and map a file that another job had locked. | Fixed. |
| With [twins](twins.md) on, programs hung in `exit` for good after a node had died with its keeper. That was so in two runs of four. | Fixed before twins came in. One run since had no hang. |
| A `read` ended with a page when its node came back on an empty disk, and replaced the mount. | It is the limit N375, although the keeper was alive. The checker now excuses a short count only if it ends with a page, its node has just been struck, and the next call gives `ENOTCONN`. |
| [Escorts](escorts.md) never began for a writer with other ids than the node's, if that lacked `CAP_SYS_RESOURCE`. | Open, and only a loss of speed. `/proc` has the same limit, and needs no right. With equal ids, 16 writers of 16 had their own priority back after a kill, restart, pause or stop. |
| 64 KB that were saved in place in calls of 1,000 bytes took 10 s, while renders on five machines kept reading them. One copy of 256 KiB from a mapping waited 12 s, for the whole of such a save. | Open, and not traced. It was seen at 4048c2be on overloaded cores. Readers went on between the writes, so each write probably pays for a recall. |

**The long waits of the earlier runs prove little either way.** The longest came as the whole host stood still. Others, of up to 13 s, were moves of directories, the shared log, and files that were being saved in place, often across two faults. None was traced (K56, H26).

**The recorder had two faults of its own.** It left a killed job's child alive, and let a dead machine's jobs outlive its mount. Those explain the sightings of [N374](bugs/N374-a-killed-job-behind-a-live-one.md) and N375.
Two runs that kept both faults showed neither, so random runs were the wrong tool. A forced case showed each at once.

### An import, from the manual alone
Four runs brought in trees of 3,500 to 9,500 names, with hard links, ACLs, holes and odd names, from one machine or three. Meanwhile the source changed, the disks filled, and the command, its node, another node or all machines died.
After each of 28 imports, every file was a whole version that the source had had. After each that ended with 0, the trees were compared, and at the end again after a loss of power. One file differed, which led to N450. `--verify` caught it.

### Five commits that nobody had read
| Commit | Verdict |
|---|---|
| 51fb3c7e, de5e5f22 | Nothing was found, by reading alone. |
| 39da6a26 | It brought in N451. Its other two parts do what they say. |
| 190f6dbd | It takes 5e4670be back, and lists the bug that returns. |
| 9398c6c5 | Looser, and accepted. The excuse is still needed after 39da6a26, since one process locks several counters. Like that of the calls under a lock, it takes any unnamed error, and does not ask whether a lock was held. |

## Five single rows, tried by somebody else
A model that wrote none of their fixes tried each once, on three real nodes at 4f3068ff. Nothing broke.

| Row | What was tried | Result |
|---|---|---|
| N114 | Three programs, each running on two machines, are restored: to a script, to another program, and behind a symbolic link. | All six ran on, and ended rightly. |
| N151, N153 | A file of 20 MB under a quota of 24 MiB is restored in place from a tiny, a shorter and a longer version, each of many extents, beside a reader elsewhere. | The reader saw no zero, and all three ended equal to the snapshot. |
| N171 | A user restores read-only directories with files of five modes and a hard link. | What he could read came back. The rest was refused by name, as was an overwritten file of mode 444. |
| N173 | Thirteen doubtful lines of configuration. | Ten were refused with a reason. `100mb`, `%H` and a size with a comment after it were taken. |

We found no record of such an attempt for K25, K32, K40, N126, N167 to N169, N172 or N174.

## New and emptied files, for release 0.3.0
A model that wrote none of the product wrote a new recorder, aimed at [twins](twins.md). It and its checker share no code with larkfs, and are not in this repository.

- **Clusters** had six stores with default settings, from a development build, on five cores of a host whose load reached 1,300. Each disk was an ext4 that drops what was not synced when its machine loses power.
- **Faults** were pauses, three kinds of cut, crashes, stops, `larkfs restart` on one machine or all, killed jobs, emptied disks, two faults at once, and a loss of power on one machine or all. Upgrades began from both mounts of 0b44131a.
- **Writers** make or empty a file, and write up to 50 MB in calls of 8 bytes to 13 KB. Most are not root. In between they patch, scatter, append, truncate, punch, copy, store, lock, fork, rename, open the file again, or write to it from another machine.
- **Followers** on every machine use `read`, `O_DIRECT`, mappings, `sendfile` and `stat`. From seed 48011 on, some never rest.
- **Browsers,** from seed 48024 on, look at directories that their machine has made and another saves in, just as it is cut off. That is aimed at [residents](residents.md).

Each file has one sequence of changes. A look must show, word by word, a state between the last that was saved or seen before it began and the last that had begun before it ended.
A look with `O_DIRECT` must show a single state. So must the last looks, which are made on all machines, and again after a loss of power that leaves two of them off.

| | With twins, 4f3068ff to their first cures | Without, on the work before the release | **e4ec02c1, with level 8 pinned** |
|---|---|---|---|
| Seeds | 48001 to 48018, 48020 | 48019, 48021, 48022, 48024 to 48029 | 48101 to 48104, 48106 to 48108, 48110 |
| Runs, and upgrades among them | 19, and 2 | 9, and 1 | 8, and 2 |
| Calls, and faults | 3,074,684, and 223 | 837,847, and 111 | 1,756,485, and 107 |
| Files written, and those whose machine was struck meanwhile | 13,727, and 2,337 | 3,229, and 206 | 6,356, and 1,169 |
| Confirmed saves | 26,074 | 7,100 | 12,438 |
| Looks at files, and at directories | 1,062,116, and none | 350,973, and 56,844 | 828,536, and 51,593 |
| Losses and wrong answers | N460, N481, N482, N484, N505 | N482, before its cure | **None** |
| Longest call on a healthy node, but for waits for a lock | 3.7 s | 3.9 s | 3.7 s |

The first two counts of faults include 13 and 10 idle turns, in runs on full disks. A restart of all machines counts for every file that was written during its turns.
[The studio's recorder](#after-the-switch-to-one-mount) ran without twins, once before e4ec02c1 and once on it (48023 and 48105). It made 128,120 calls under 42 faults, with no loss and no wrong answer, and its longest wait on a healthy node was 3.5 s.

**The checker can fail.** A clean record was spoiled in twelve ways, one at a time: a lost end, zeroes, foreign bytes, an old header, an old look, a size, a lost name, a repeated count, a gap in an unfinished file, and a directory's file, listing and time. Each was reported.

| Promise | What was judged on e4ec02c1 |
|---|---|
| P1, P2 | Each confirmed save, and the writes of killed jobs. What a crash leaves must be a prefix. |
| P3, P4, P5 | Every look, as above. That includes `O_DIRECT`, truncations and holes. |
| P6, P7 | Another machine's bytes in the same page, shared logs, refused writes, and a killed job's file that another machine saves. |
| P8, P10, P11 | Renames while open, listings, directories' times and moves, replaced files, and a count under a lock. |
| P13, P14 | Snapshots, restores and backups, in one run. Quotas refused 658 calls in another, and never a `close`. |
| P15, P16, P18, P20, P22 | Errors, hangs, `ok` after healing, and one run on full disks. |
| P17 | Only its 5 s. |
| P19, P23 | Restarts in turn, and upgrades. |

Not judged: throughput and 1/N, the 500 ms of P17, the scrub, rights (P9), databases under faults (P12), drains, lost data (P21), zones, Samba, slow links, more than six nodes, and any kernel but 7.3. So N500, which 7.3 does not show, could not be met.

### Finds
None of the first five needs a fault.

| Id | Without twins too | What showed | Outcome |
|---|---|---|---|
| N505 | No | A hole kept its old bytes. It had been found already, and the recorder showed it only once followers never rested. | Fixed. Not seen in the six later runs that had twins and holes. |
| N460 | No | `fsync` and `close` did not save stores. It had been found two minutes earlier, for `fsync`. | Fixed. A forced case failed in 56 tries of 120, and then in none of 300. |
| N481 | No | A file was opened for reading just as it was emptied, and then read with its old size and zeroes. It was one look among a run's 573,312 calls. | Fixed. A forced case failed in 4 tries of 300, and then in none of 500. |
| [N482](bugs/N482-direct-read-of-a-growing-file.md) | Yes, and in 0b44131a | One read with `O_DIRECT` had a later write without an earlier one. | Fixed, also for `readv` and `O_RDWR`. It still shows if `fcntl` adds the flag, which is a limit. |
| N483 | Yes, and in 0b44131a | The holder of a write lease gets `SIGIO` from its own `ftruncate`, `fchmod` or `close` of a copy, on a descriptor with `O_RDWR`. That was so in 34 tries of 140, over all kinds of call. | Open, and not traced. An errand's `open` is the likely cause, as the guard's was in W35. |
| N484 | Not in three runs | On a cluster that was filling up, `close` gave `ENOSPC` for accepted writes. That hit five files in two runs of four, each near a pause or a restart. | Open. It could not be forced without a fault. |

Nodes that still ran 0b44131a gave two wrong answers during upgrades. One was N482. The other was a `sendfile` on its default mount that lacked an unsaved write after another reader had seen a later one (48009), and was not traced.

With twins, 29 of 30 aimed cases held in 60 rounds each, and the other was N483. They do what tools do to a new file: run it at once, keep its times, watch its directory, link or remove it from another machine, and so on.

### After e4ec02c1
| Code | Seeds | Calls, and faults | Result |
|---|---|---|---|
| With "List a directory without its files if paths only lead through it" and "Pass a write's arguments to the writer as one value" | 48203 to 48205: browsers, the studio's recorder, and an upgrade | 342,472, and 36 | Nothing but N482, on a node that still ran 0b44131a. The longest wait was 2.5 s. |
| A draft of the cure for N500, on a kernel that does not need it | 48201, 48202 | 227,219, and 15 | One killed job's unsaved writes were dropped. |

**That drop (N485) is older than the draft, and cost nothing that was confirmed.** A job of root's was killed inside `close` on a machine that was cut off, while another user there lost a lock. Its file stayed empty.
A thread that has ended cannot be told from a holder of the same user, and `User::counts_as` takes root for every user. The [limit](../docs/limits.md#other-programs-can-count-as-holders-of-a-lost-lock) had left root out, and now names it.
Forced, it hit all eight of root's files and none of another user's eight, both at e4ec02c1 and in 0b44131a's trial mount. With no lost lock all were saved. So they were if the killed jobs were left as zombies, which misled our first two tries.
Noting a writer's ancestry while it lives might end this case. That was not tried.

### What the check itself got wrong
- **The first seven runs with twins were clean, although the program had three wrong answers that need no fault.** Followers rested between looks, and a file had about two unusual calls. Short files with an unusual call after each write, beside readers that never rest, showed two of them in one run.
- **Three runs meant for quotas never set one,** since the command's refusal of too small a size went unread. The count of refusals showed it. They count above as plain runs. Seed 48110 replaced them, and 48111 did so with twins, also cleanly.
- It took a write with `RWF_DSYNC` for a save of earlier stores elsewhere in the file, and reported one old read in 48102. The manual promises that only of the write itself, so the rule was narrowed, and the same record judged again.
- It reported a loss where a second descriptor had appended after a crash, to what was saved, while the first gave `EIO`. Such a file is now left unjudged until it is next emptied.
- It reported a hang of a job that was still making synchronous writes on a full cluster.
