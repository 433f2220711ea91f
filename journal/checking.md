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
| b98d337 | Drops the model with three managers | It was not run by `make test`. So the recall model proves one failover, and only the simulator covers more |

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

## Can they fail?
`lab/sim/planted/run --mounts` plants eight bugs, one at a time.

## What the histories found
| Found on | What a program saw | Cause | Cured by |
|---|---|---|---|
| One host | Two winners of one `rename` | Linux answers by itself if both names lead to one inode | 670b355 |
| Eight machines | `link` failed with `ESTALE` | See [mount.md](mount.md) | 670b355 |
| One host, once in 1.2 million calls | Two winners of one `rename`, during a failover | Most likely (it never came again) a file moved there and back between the manager's two looks, and taken for two links. 9cf4e5c would have hidden it | 957ab48 |
| The simulator, once it no longer excused damaged metadata | After a blackout with two nodes missing, the cluster did not start | The scrub read neither the identity file nor the log's header, so their damage showed only at a start, as a third failure | 42db331 |
| One host, with no fault at all | `SIGBUS` in a mapping, within the size that `fstat` had just given | The kernel had not taken on the file's growth | 6b1c53b |

The checks were wrong too, seven times. Each cure was read or proposed by someone else.
- A node was blamed for a mapping made before it crashed; and a watcher went on using the dead mount's directory.
- The drill that fills a disk did not sync the filler's removal, so a later power cut brought it back.
- The simulator freed space from a node that then halted on its bad disk, and asked a computer with no power to stop cleanly.
- The last walk of the directories met one twice, because an interrupted move landed in the middle of it. Two walks must now agree.
- The drills killed two nodes 33 s after flipping bits on a third, whose scrub takes 30 s or more. That is three losses, and a read rightly
  waited. They now allow two scrubs, as the simulator does.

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

### On separate machines
Eight virtual machines, each running a node and `larkfs-lab check record`. A power loss there drops unsynced writes.

| Code | Faults | Calls | Result |
|---|---|---|---|
| Before 3a37dc9 | Power loss and partitions | 124,218 | No loss, no stale read; longest call 2.1 s. One violation: `link` gave `ESTALE` |
| 4688fe0 | 19 in five and a half minutes | 483,783 | No violation, and no call failed. `fsck` clean, status "ok" |

The second run had two cores a machine, on Linux 6.18 and 7.3. Its faults were six power losses of single machines (two at once, one
silent, one with the disk wiped), two of all eight (once with two machines 20 s late), seven partitions (one way, partial, 3 to 5 and 4 to 4),
a pause, a lossy link, a disk of 20 operations a second, and a clock set a day ahead and back.
The longest call on a spared machine was 1.8 to 2.1 s for most single faults, and 3.1 s when one machine could send but not hear.

The machines' clocks differed by up to 12 ms. I measured that ten times a second, moved all records to one clock, and judged with
`--skew-ms 3`. So anything that was stale for less than 3 ms would have gone unseen.

## What is still not checked
- Torn writes within a block, and single failed calls on a disk that then carries on, happen only in the simulator.
- Times are judged only in the simulator. The drills print the longest call for each fault, but a busy host would make a limit meaningless.
- Stores through a shared mapping, byte-range and shared locks, and permissions have scenarios, but no history under faults.
- No run keeps a node away for the ten minutes after which it loses its open files.
