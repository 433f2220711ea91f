# Checking the promises from outside

[docs/promises.md](../docs/promises.md) lists each promise and the rule that holds it. This entry is by someone who wrote none of
larkfs itself. It says how the checks were audited, that they can fail, and what the long runs found.

## One checker, two worlds
Clients note each call before they make it, and again when it returns. Every 24 bytes that they write say who wrote them and
where they belong, so a reader can tell wrong from old. The same workload and rules run in the simulator and on real mounts.

Names, attributes and locked counters must be linearizable: a search looks for one order of calls that explains every answer.
Overwrites and appends need no search, since each cell has one writer. A call that failed or never returned may take effect later, once.

The simulator makes thousands of times as many faults, and replays them. Real mounts add the kernel, the guard, the threads and a real disk.
Each has found bugs that the other cannot.

## Had the checks been bent to pass?
Several tests had been changed after they failed. I read each such change.

| Commit | What it allowed | Verdict |
|---|---|---|
| 9cf4e5c | Two nodes may both win one `rename` | **It excused a wrong answer. Reverted.** The strict rule then met a second cause of it, in the manager; see below |
| a9ad4f8 | "Ok" may be untrue for 11 s after a crash | It excused a real fault, but fdac3ca had already undone all of it |
| 66dd343 | A repair may wait for room if a node is gone and the survivors are 92% full | Sound, and stricter than what it replaced. Seeds that stuck at 89% still failed, and were a real bug |
| eb60604, 1ed3890 | Deleted files' space may stay taken for ten minutes if a node is gone | The design says so. But the two waits could add up to twenty minutes. They now share one deadline |
| b98d337 | The test for a creeping disk starts to measure after 32 rounds, not 8 | Fair, as the files reach their level late. But it was then blind to any level, so it now has a ceiling of 32 MiB, and allows 10% growth, not 25% |
| b98d337 | Drops the model with three managers | It was not run by `make test`. It explored more than the others, and is back in a form that finishes ([model.md](model.md)) |
| 0b69d0f | The council may take 12 s longer to elect, after a power cut with two seats missing | Sound. The wait was there before, in another layer. The test now also demands that nobody leads early |
| 0b69d0f | An old disk need not come back as a new incarnation | Stricter: the new tests look for the saved name, which only the witnesses have. Three of them fail without probation |
| 0b69d0f | One seed in three restores an old disk file by file, which shows | Fair. But the drill's `cp` then met only that easy case, so `old-image` now rolls the whole device back |
| 0b69d0f | A replica on probation may lack what it acknowledged | **Refused as first written.** That counter was also our one sign of a missing sync. It is now counted apart, and fails any run whose disk was sound |
| After 0b69d0f | After the last stage's blackout, with two nodes missing, a lone fault's 5 s do not apply for 17 s | My change, read by another. That wait used to come before the mount, where 120 s were allowed. Seed 77000218 met it in a call |
| 604e4db | A unit test of moving a slot to a roomy node is gone | Its rule is gone too, and the new rule has two tests. No limit or seed was touched |
| c3c2bb3 | A rebuild on a full link takes 1.25 to 2.5% of it, not 2.5 to 5% | A change of policy, not of a failing test, and the band is as narrow. The price is that such a repair takes twice as long |
| de13dc7 | Receipts are tested in slots | As strict: a straggler is still never applied twice |

I also found these holes, and closed them:
- **`make test` ran no seed and no drill,** though the documents said that it did. The fixed seeds failed at once, on a full disk.
- A node that had crashed once was excused "disconnected" errors for ever, and the drills restarted any dead node without a word.
  So a node that died by itself could go unseen.
- Opens, listings and the writing of drafts did not count towards the 5 s limit on stalls.
- A run that had damaged a disk skipped the audit with two nodes down. It now waits for two scrubs and goes on.
- Nothing demanded that writing resume after something else had filled a disk.
- No history covered mappings, attributes, a file held open for long after it was replaced, or a rename before `close`.
- The drills had no power loss, failing, stalled or full disk, flipped bits, partition, three nodes down, death of the council's leader,
  or node gone for good. Each node now gets ext4 on a loop device; shutting that down without a flush is a real loss of unsynced writes.

### A second audit
Someone else again, who wrote none of larkfs either, listed the promises afresh from the design, the README and `docs/`. These had no history behind them:

| Promise | Now |
|---|---|
| Stores through a mapping | Each node dirties its own pages of one file, so that others' saves take them away while dirty. `Stores` |
| Byte-range and shared locks | Ranges are split, upgraded and downgraded. A read that succeeds proves that the lock was still held. `RangeLocks` |
| Permissions | A stranger tries four doors, on paused nodes too, while all nodes lock and unlock them. `Permissions` |
| Saving over a file that others have open, which is half of the peak's saves | `Rewrites` |
| `O_DSYNC` saves; unlocking saves | In the ledgers and the counters |
| Ten minutes for deleted files that are open on an absent node | A cut of 570 s failed no call. A pause of 640 s failed three, and misread nothing |
| 5 s on full disks | `larkfs-lab sim --cramped --lone-fault 8`, and `larkfs-lab check --stall-seconds 5` |
| Three or four nodes, which is the README's first example | `--nodes`, in both worlds |
| Reads and deletes go on when the cluster is full | `ENOSPC` used to be excused for any call. Now it is not for those |
| Power that fails again during the start; a drain; killing a program that waits | The drills `flicker`, `retire` and `kill-callers` |

The new steps changed every seed's history, and take an eighth of the drills' steps from the old ones.

## Can they fail?
`lab/sim/planted/run --mounts` plants eight bugs, one at a time. These figures are from 4688fe0. The simulator stops at about ten
failures, and uses only the faults that each patch names; the first failing seed must pass without the bug.

| Bug | Simulator: runs that failed | First complaint | On real mounts |
|---|---|---|---|
| A store replies before its fsync | 17 of 17 | The audit never ends | After a blackout, a call never returns |
| A recall skips one holder | 17 of 17 | `FsyncSaves` | `FsyncSaves` |
| A new manager does not wait for its roll | 11 of 583 | `Namespace` | `Namespace` |
| An old disk votes | 15 of 19 | A replica lacks what it acknowledged | The same |
| A commit is applied twice | 11 of 30 | `NoErrors` | `Appends` |
| Checksums are skipped | 16 of 21 | `CloseSaves` | `CloseSaves` |
| A segment is freed without the fence | 10 of 894 | The audit never ends | `NoErrors`, and calls that never return |
| The guard drops no pages | It has no guard | | `Mappings` |

The old disk is caught by a counter in larkfs itself, before any client has seen a wrong answer.

At first the real mounts missed four of these, and "caught" a fifth only because a starved cluster never settled. One miss was the
checker's fault: a watcher reopened its file every 0.3 s, and so stalled on a paused node before the lease had ended. The others needed
aim: a load of appends, more cuts, or faults that outlast the cleaner's 8 s. The patches' headers now give those options.
So a short run of the drills is weak evidence about narrow races. The simulator is the better net for those.

## What the histories found
| Found on | What a program saw | Cause | Cured by |
|---|---|---|---|
| One host | Two winners of one `rename` | Linux answers by itself if both names lead to one inode | 670b355 |
| Eight machines | `link` failed with `ESTALE` | See [mount.md](mount.md) | 670b355 |
| One host, once in 1.2 million calls | Two winners of one `rename`, during a failover | A file moved there and back between the manager's two looks, and taken for two links; reproduced in [mount.md](mount.md). 9cf4e5c would have hidden it | 957ab48 |
| The simulator, once it no longer excused damaged metadata | After a blackout with two nodes missing, the cluster did not start | The scrub read neither the identity file nor the log's header, so their damage showed only at a start, as a third failure | 42db331 |
| One host, with no fault at all | `SIGBUS` in a mapping, within the size that `fstat` had just given | The kernel had not taken on the file's growth | 6b1c53b |
| One host, full disks, the new `Stores` rule | A store to a mapping was lost, and `close` returned 0. Other programs' reads failed with `ENOSPC` | The kernel's write-back was refused for space. Linux gives that error to whoever next touches the file | 6c24159 |
| The simulator, 2 seeds in 54,000 | A healthy node lost its lock | Restarted seats answered but could not yet grant. The council took itself for steady, and ended every lease as soon as it had a chair | 45540cc |

The checks were wrong too. Each cure was read or proposed by someone else.
- A node was blamed for a mapping made before it crashed; and a watcher went on using the dead mount's directory.
- The drill that fills a disk did not sync the filler's removal, so a later power cut brought it back.
- The simulator freed space from a node that then halted on its bad disk, and asked a computer with no power to stop cleanly.
- The last walk of the directories met one twice, because an interrupted move landed in the middle of it. Two walks must now agree.
- The drills killed two nodes 33 s after flipping bits on a third, whose scrub takes 30 s or more. That is three losses, and a read rightly
  waited. They now allow two scrubs, as the simulator does.
- A drill wiped one seat of the council, cut all power 0.35 s later, held back two more seats, and waited for a mount. It now holds back one.
- A lock was granted, lost with a paused node's lease, and refused when that node tried again. Others had been refused meanwhile, and the
  new rule saw nothing in their way. A refusal on a harmed node now counts as a lock that may have been held.
- My cure for the halting node refused every node whose disk had once been full, and so sometimes found none.

A call in doubt could at first take effect at any later time. After 75 faults under a load of renames, the search had not ended in five
minutes. Now doubt ends after 30 s and 50 later changes. That is stricter, and the same record takes 2 s.

## Long runs
### On one host
Each is `larkfs-lab check` with the options shown, on eight cores that other work kept busy.

| Code | Options | Faults | Calls | Violations |
|---|---|---|---|---|
| c4e51d0 | `--rounds 3 --nodes 7 --keep 400 --file-kib 1024` | 66 | 1,203,466 | 2: the second pair of winners, and the `SIGBUS` |
| c4e51d0 | `--rounds 10 --nodes 5 --pause-ms 3`, nine kinds of fault | 90 | 688,744 | 0 |
| 8ce7fd7 | `--rounds 3 --nodes 12 --file-kib 20000`, nine kinds | 27 | 136,181 | 1, the checker's own |
| 8ce7fd7 | `--rounds 5 --capacity 32MiB --keep 450 --may-fill`, nine kinds; 87% full at the end | 45 | 204,248 | 0 |
| After a79932e | `--rounds 3 --nodes 7 --fault-seconds 45`, eight kinds; 7,868 segments compacted | 24 | 879,350 | 0 |
| After a79932e | `--rounds 3 --nodes 5 --file-kib 512` | 66 | 385,809 | 14, all the checker's own |
| 1f6f6cc | `--rounds 6 --file-kib 256 --pause-ms 4`, empty and old disks among six kinds | 36 | 183,816 | 0 |
| 1f6f6cc | `--rounds 3 --nodes 11 --file-kib 20000`, ten kinds | 30 | 254,045 | 2, the read that waited for three lost nodes |
| c840108 | `--rounds 2 --nodes 7 --keep 200 --file-kib 1024` | 36 | 311,383 | No wrong answer, but it ended at the blackout that held back too many |
| c840108 | `--rounds 3 --fault-seconds 14 --workers 6`, three kinds | 9 | 72,655 | 0 |
| c840108 | `--rounds 4 --capacity 32MiB --keep 450 --may-fill`, nine kinds; 90% full at the end | 36 | 151,953 | 0 |
| b1d5d71 | The three runs of the last check, below | 132 | 866,289 | 0 |

### The last check, on b448f7d
```
larkfs-lab check --rounds 3 --nodes 7 --keep 200 --file-kib 1024
larkfs-lab check --rounds 4 --capacity 32MiB --keep 450 --may-fill \
    --faults kill,pause,cut,two-down,power-loss,blackout,full-disk,disk-errors,partition
larkfs-lab check --rounds 3 --nodes 11 --workers 2 --pause-ms 30 --keep 20 --file-kib 20000 \
    --faults kill,pause,cut,two-down,partial-cut,blackout,bit-flips,slow-link,stalled-disk,full-disk
```
Each ran once: 132 faults of all 22 kinds, and 1,227,472 calls. The second ended 85% full. All three returned to "ok", and then read
everything back with two nodes down. 1,135 calls failed, each on a crashed node, for a lost lock, or for want of space.

| Rule | Answers checked | Violations |
|---|---|---|
| `FsyncSaves` | 1,210,321 | 0 |
| `CloseSaves` | 1,070,229 | 0 |
| `Mappings` | 229,786 | 0 |
| `OwnWrites` | 6,964 | 0 |
| `WriteOrder` | 79,297 | 0 |
| `RightBytes` | 685,896 | 0 |
| `Appends` | 3,312,427 | 0 |
| `Namespace` | 327,656 | 0 |
| `Attributes` | 260,917 | 0 |
| `OpenFiles` | 8,897 | 0 |
| `Locks` | 5,680 | 0 |
| `NoErrors` | 460,065 | 0 |
| `Progress` | 27 | 0 |

Times are not judged here, but they are printed, and two are worse than we would like:
- **On nearly full disks the limit of 5 s does not hold.** With one node paused or cut off, a call on another took up to 18 s (19 s in
  an earlier run), and with one disk filled by others 25 s (32 s). Writers are paced there by design, but I did not find out which calls those were.
- With room, one dead, paused or cut-off node cost at most 4.7 s, and mostly about 2. But one link slowed to 2 Mbit/s held a call on another
  node for 6.8 s, in the run with files of up to 20 MB. Earlier runs that overloaded the cores saw 6.7 s for a clean stop and 10 s for a cut.

### A hundred thousand seeds
`larkfs-lab sim --seed 2000000 --runs 100000`, the same seeds each time. It takes about twelve hours of one core.

| Code | Seeds that failed | |
|---|---|---|
| 9acbb4f | 10 | One wrong answer (adfa678), three repairs stuck on full disks, and six faults of the checks', listed above |
| c840108 | 1 | Seed 2086242 |
| b448f7d | 1 | Seed 2086242 |
| 6d85f61 | 1 | Seed 2041365: a read gave `EIO` while a node that had been given up held a needed fragment. Nothing was lost |
| **2b3f2a8** | **0** | With that fixed |

Seed 2086242 was a repair that found no room at 92% full ([room.md](room.md)). Each change gives the seeds new histories, so we also ran others on the way.
Of 54,000 at `7194311`, two found healthy nodes losing their leases (45540cc), and eight met the wait after a blackout that is listed above. Of 49,500 at
`c3c2bb3`, one found a failed sync taken for durable (e2d6f08). So a new bug has turned up about once in 50,000 seeds, and the next hundred thousand may hold another.

The clean run made 156 million calls under 864,297 faults. It ended 115,935 leases, gave up on 4.5 million Raft leaders, rebuilt 2.9 million
fragments, and compacted 3.7 million segments.

### On separate machines
Eight virtual machines, each running a node and `larkfs-lab check record`. A power loss there drops unsynced writes.

| Code | Faults | Calls | Result |
|---|---|---|---|
| Before 3a37dc9 | Power loss and partitions | 124,218 | No loss, no stale read; longest call 2.1 s. One violation: `link` gave `ESTALE` |
| 4688fe0 | 19 in five and a half minutes | 483,783 | No violation, and no call failed. `fsck` clean, status "ok" |
| c840108 | The same 19 | 508,184 | The same |

The later runs had two cores a machine, on Linux 6.18 and 7.3. Their faults were six power losses of single machines (two at once, one
silent, one with the disk wiped), two of all eight (once with two machines 20 s late), seven partitions (one way, partial, 3 to 5 and 4 to 4),
a pause, a lossy link, a disk of 20 operations a second, and a clock set a day ahead and back.
The longest call on a spared machine was 1.7 to 2.3 s for a death, a cut, a pause or the lossy link, and 3.0 to 3.1 s when one machine could send but not hear.

The machines' clocks differed by up to 17 ms. I measured that ten times a second, moved all records to one clock, and judged with
`--skew-ms 3`. So anything that was stale for less than 3 ms would have gone unseen.

## What is still not checked
- Torn writes within a block, and single failed calls on a disk that then carries on, happen only in the simulator.
- `make test` judges times only in the simulator, since a busy host would make a limit meaningless. On a quiet one, use `--stall-seconds`.
- Symbolic links, holes, `sendfile`, a change of key and zones have scenarios or tests, but no history under faults.
- A lock that is refused for nothing goes unseen for 30 s after a fault, since a harmed node's lock may rightly linger.
- The drills' power cut keeps whatever had reached the loop device, so they cannot see a missing flush of a disk's own cache. The simulator can.
