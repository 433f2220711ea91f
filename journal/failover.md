# Failover: what one failure costs, and the bugs that the search for it found

## What one failure costs
`scripts/bench-failover --probe`, at 344a5a13, on a quiet machine of 32 cores. Medians of five runs, with ranges. No run had an error. The victim leads the council, manages
and stores. It has used a directory in every shard, so each that it manages must wait for its lease. It has also made the writers' directories, and so often
manages one of them. That is the worst case. It is given up 12 s after its lease ends, and repair then runs under the peak. After a crash it is started again in 0.5 s, as by its service.

**24 nodes, 200 Mbit/s, 8 MB saves, 64 MB packs, on disk** (`--seconds 30 --fault-at 5 --at-once 3 --faults none,kill,cut,stop,crash`).

| | no fault | kill | silent cut | clean stop | crash and restart |
|---|---|---|---|---|---|
| MB/s before repair | 426 (422-432) | 417 (408-420) | 419 (410-424) | 419 (405-423) | 427 (420-431) |
| MB/s during repair | 426 (422-429) | 407 (400-413) | 407 (406-408) | 410 (392-412) | 424 (419-433) |
| Repair of 83-90 MB, s | | 17.5 (16.4-18.0) | 17.7 (17.0-18.1) | 19.6 (18.6-19.7) | none |
| Longest call, s | 0.48 (0.46-0.53) | 2.06 (1.93-2.18) | 2.15 (1.99-2.29) | 0.57 (0.54-0.73) | 1.02 (0.85-1.06) |
| Save p99 of the whole run | 0.49 (0.48-0.51) | 0.54 (0.50-0.67) | 0.61 (0.50-0.69) | 0.55 (0.52-0.59) | 0.52 (0.50-0.57) |
| ... of the next 10 s | 0.50 (0.49-0.51) | 0.55 (0.51-2.09) | 0.59 (0.52-2.13) | 0.55 (0.54-0.56) | 0.58 (0.56-0.61) |
| Slowest save in those 10 s | 0.51 (0.50-0.53) | 2.07 (1.94-2.20) | 2.17 (2.01-2.30) | 0.57 (0.55-0.60) | 1.04 (0.87-1.07) |
| Saves held up, of about 145 | 0 | 1 (1-2) | 1 (1-2) | 0 | 0 |
| Slowest to directories that it did not manage | 0.51 (0.50-0.53) | 0.54 (0.51-0.63) | 0.54 (0.50-0.61) | 0.57 (0.55-0.60) | 0.58 (0.54-0.61) |
| Slowest read | 0.31 (0.24-0.47) | 0.48 (0.33-0.80) | 0.42 (0.25-0.62) | 0.45 (0.37-0.73) | 0.47 (0.27-0.64) |
| Slowest create in its shards | 0.02 (0.02-0.04) | 1.74 (1.65-1.91) | 1.83 (1.70-2.04) | 0.06 (0.05-0.07) | 0.68 (0.62-0.74) |
| Slowest create in eight others | 0.04 (0.03-0.05) | 0.05 (0.03-0.05) | 0.04 (0.03-0.05) | 0.04 (0.03-0.06) | 0.05 (0.04-0.05) |
| A file in every shard at once | 0.13 (0.12-0.14) | 1.79 (1.72-1.96) | 1.87 (1.74-2.11) | 0.14 (0.13-0.17) | 0.72 (0.68-0.77) |

**96 nodes, 50 Mbit/s, 2 MB saves, 16 MB packs, disks in memory** (`TMPDIR=/dev/shm`, and `--nodes 96 --link 50mbit --save-size 2MB --pack-size 16MB --capacity 512MiB
--seconds 26 --fault-at 6 --at-once 2 --faults none,kill,cut,stop`).

| | no fault | kill | silent cut | clean stop |
|---|---|---|---|---|
| MB/s before repair | 392 (386-396) | 390 (388-395) | 388 (387-394) | 390 (388-394) |
| MB/s during and after repair | 394 (389-394) | 386 (380-389) | 387 (383-390) | 386 (384-390) |
| Repair of 7-9 MB, s | | 2.7 (2.2-4.3) | 2.7 (2.6-3.8) | 2.7 (2.7-3.6) |
| Longest call, s | 0.87 (0.78-0.88) | 1.50 (1.00-2.36) | 2.09 (0.94-2.21) | 0.88 (0.76-1.08) |
| Save p99 of the whole run | 0.57 (0.57-0.57) | 0.59 (0.58-0.63) | 0.58 (0.58-0.59) | 0.59 (0.56-0.60) |
| ... of the next 10 s | 0.58 (0.57-0.58) | 0.59 (0.56-0.62) | 0.59 (0.56-0.59) | 0.58 (0.56-0.63) |
| Slowest save in those 10 s | 0.64 (0.61-0.65) | 0.73 (0.59-2.39) | 2.18 (0.66-2.23) | 0.71 (0.58-0.87) |
| Saves held up, of about 570 | 0 | 0 (0-1) | 0 (0-1) | 0 |
| Slowest to directories that it did not manage | 0.64 (0.61-0.65) | 0.66 (0.59-0.73) | 0.66 (0.60-**2.19**) | 0.71 (0.58-0.87) |
| Slowest read | 0.69 (0.65-0.71) | 0.63 (0.63-0.96) | 1.00 (0.74-**1.27**) | 0.67 (0.61-0.73) |
| Slowest create in its shards | 0.06 (0.05-0.07) | 2.04 (1.81-2.06) | 2.04 (1.99-2.14) | 0.16 (0.11-0.18) |
| Slowest create in eight others | 0.15 (0.14-0.20) | 0.13 (0.11-0.18) | 0.16 (0.11-0.18) | 0.12 (0.10-0.15) |
| A file in every shard at once | 0.55 (0.46-0.57) | 2.16 (1.98-2.28) | 2.22 (2.18-2.33) | 0.50 (0.38-0.62) |

Every median is within its limit. A death costs at most 4.5% of throughput at 24 nodes, where 7.2% is allowed, and 2.0% at 96, where 4% is. Some single runs are not:
- **In one cut at 96 nodes, a save waited 2.19 s although the victim had not managed its directory** 0.7 s before. I did not trace it. About two shards a second change
  managers there, and one that moves to the victim, or just as it dies, waits for its lease.
- **The worst cut at 96 nodes cost a read 0.58 s,** against 0.5 allowed. At 50 Mbit/s a reader is patient for 0.3 to 0.5 s before it turns to parity. Turning at the
  holder's first missed probe should halve that; it is not built. "Slowest read" also counts reads whose file the victim managed.
- **The worst clean stops** added 0.24 s to a save at 96 nodes, and 0.42 s to a read at 24, against 0.2 allowed. With no fault, the slowest read at 24 nodes differs by 0.23 s between runs.

With no fault, these changes cost nothing that shows. `scripts/bench-peak --seconds 20`, in turn with d4b1c6ac: 418, 418 and 411 MB/s against 413, 425 and 413;
save p99 0.48, 0.49 and 0.49 s against 0.47, 0.48 and 0.50.

## Which saves wait, and whether they must
A writer has one save under way, so a death holds up at most one save of each writer that needs the victim. In these runs the reason is the same: the victim
managed the writer's directory *and* had used that shard itself, so its own client might still trust it. That was 1 or 2 of about 145 saves at 24 nodes,
and at most one or two of about 570 at 96, where the p99 does not move. A directory that an artist made by hand is managed by the artist's own node. The other reason is a victim
that has read the very file that is being overwritten; this benchmark has none.

| Way to wait less | |
|---|---|
| **The service restarts a crashed node after 0.5 s, not 5** | Kept. A restart already ends the old lease in one commit ([leases.md](leases.md)), so this adds no mechanism. The slowest save falls from 2.07 to 1.04 s. Measured with the lab's restart, not with systemd's. |
| Take a refused connection for proof of death | No. A firewall or a stranger can send the same packet while the holder still relies on its lease. |
| The guard gives the lease back | Not built. It would need the key, and to run always. It would beat a restart by half a second. |
| A shorter lease | No. At 1,000 nodes healthy ones already come close to losing this one. |

A machine that is cut off or loses power cannot be told from a slow one, so there the two seconds stay.

## Other faults
24 nodes, one run each, disks in memory, at a3321ae. No errors. With no fault the longest call was 0.62 s.

| Fault | Victim | Longest call, s | Slowest save in the next 10 s | All shards, s |
|---|---|---|---|---|
| kill | reader | 0.78 | 0.53 | |
| pause | writer | 0.75 | 0.53 | 1.9 |
| can receive but not send | reader | 0.83 | 0.60 | 1.8 |
| can send but not receive | writer | 0.82 | 0.54 | 2.8 |
| cut from a third of the nodes | writer | 0.52 | 0.54 | 1.1 |

At adfa678, on disk, the deaf writer cost one call 2.9 s, and the paused one 0.96 s.

## Where the time went
A call waits for the lease (2 s from the last renewal, and 1 s more for a node that can still send: [leases.md](leases.md)) only if it changes something
that the victim holds a token on, or is in a shard that it both managed and used. Timing the other calls apart found these.

| Seen | Cause | Cure |
|---|---|---|
| A dead manager cost 860 ms, with nobody to wait for (simulated) | The client took 350 ms to find it silent, and only then did the replicas begin their own 350 | The client complains at the first missed probe: 590 ms |
| At 96 nodes, saves that needed nothing of the victim took 1.9 to 3.7 s, in 5 runs of 5 with `--probe` | Managers that lag give their shards away, about two a second there. Each successor's roll call waited for the dead node | A shard moves by choice only once its whole roll has answered a datagram: 1.1 to 1.5 s against 2.4 to 3.7, on a host short of CPU (three runs each) |
| Saves took 0.7 to 0.85 s instead of 0.45 when the victim was given up | Its groups got new versions, and stores refused the stripes in flight, though those had left the victim out | A put names its stripe's nodes, and may be one version behind if they are unchanged: 0.52 to 0.56 s |
| "Settling" for 45 s after the victim was given up | Nothing to do with it. A manager that gives way declines for 30 s, and status counted that as a move under way, until 30 s after the load ended | Nodes report the shards that they decline. "Ok" now comes with the end of the repair |
| A clean stop seemed to cost 5% before repair | The benchmark's. With no lease to run out, repair begins 2 s sooner, inside the window called "before" | The window ends sooner for a stop |
| A clean stop added 0.24 s to 384 creates at once, at 96 nodes | The victim left 384 rolls at the same moment, each by a commit on five nodes | Four at a time. It adds nothing now, and the stop takes a second or two longer |
| Reads of 1.2 to 3.5 s at 96 nodes, also with no fault | Rebuilds waited in line for a segment's padding ([cache.md](cache.md)) | It is not fetched |
| A clean stop added 0.9 s to the probe of all shards | That probe is 384 threads at once, and takes 0.5 to 1.9 s with no fault | It is kept. A second probe times single calls |

Not cured:
- **A shard that the victim both managed and used waits for its lease.** A finer roll, by directory, would let most changes pass. But it costs a commit
  for each directory that a node first looks at, on the path of every cold walk. Keeping a manager's own client off its roll would leave a fifth of a
  five-node cluster's names uncached. Neither was built.
- **Reads fall by a quarter in the first second of a repair,** while sixteen nodes try their links at 150%. Trying at 120% where the link is busy gave
  237-244 MB/s in that second against 201-231, and 397 against 396 MB/s over the whole repair (three runs each). Not worth a second constant.

## Bugs found
Each has a named test. Those marked * were not run against the code as it was; the others were, and failed.

| Found by | What went wrong | Fix | Test |
|---|---|---|---|
| seed 1001451 | A rename across shards said "done" and moved nothing. It had seen one file under both names and took them for two links; the file had been moved there and back between its reads. Reading the first name twice was meant to rule that out. | An answer that rests on two names holds both, as a transaction. | `renames_that_succeed_add_up_to_where_the_file_is` |
| seed 5000659, three chosen faults | **A shard lost its majority for good to one bad disk.** Two dead incarnations of one node were half of its four voters: live voters had been let go on an old map, and a successor voted before its dead predecessor had left. | A voter whose disk is gone leaves before its successor votes ([H18](bugs/H18-a-shard-was-left-with-one-voter-of-two.md) has the others). A live one stays while no other is spare. | `a_disk_that_is_lost_again_at_any_step_…`, `a_voter_that_answers_is_not_let_go_…` |
| seed 1004605 | An old disk rejoined unnoticed. | See [old-disks.md](old-disks.md). | `an_old_disk_waits_for_the_only_nodes_that_can_tell` |
| 3 seeds in 10,000 | A shard stayed a replica short for ever. A replica that had been dropped in a later term than its leader's refused every snapshot, and had no way to say why. | It takes the snapshot and keeps its ballot. | `a_replica_that_was_dropped_in_a_later_term_…` |
| seed 1670 | Status said "ok" 94 ms after a save whose last fragment had been refused. | The first missing fragment starts a renewal, which carries the report. | `the_cluster_is_not_ok_straight_after_…` * |
| seed 2071196, 1 in 100,000 | A machine rejoined with an emptied disk while its old lease lived. The old node's last, unsaved commit landed on top of the new one's. | It joins only once that lease has ended. | `a_machine_with_an_emptied_disk_starts_only_…` |
| seeds with flipped bits | Only a start read the identity file and the log's spare sectors, so damage there came to light after a power cut, as one failure too many. | The scrub rewrites them. | `damage_in_files_that_only_a_start_reads_…` * |
| 5 seeds in 54,000 | After a probation, the new chair ended every lease in the studio. Restarted seats had answered renewals all along without being able to grant them, so the council passed for steady. | Only seats that can grant count. | `a_council_whose_seats_answer_but_cannot_grant_…` |
| tiny bounds | A stripe stayed a fragment short while status said "ok". Its owner had given up while too few others were at hand, and was not told when one came back. | A fragment that comes back reminds every owner. | `a_fragment_that_is_handed_in_sends_…` |
| faults ten times as dense | One machine, emptied three times, left three dark slots in a group, which then never counted as rebuilt. Each new identity had been given a new slot. | Only a whole group is widened. | `a_group_is_not_widened_while_…` |
| tiny bounds | In a huge directory, `create` on a paused node failed though it had made the file. The file's shard had not heard of its creator, and had deleted it after an unlink. The kernel then made it again. | The creator joins that shard's roll when the file is prepared. | `a_file_made_in_a_huge_directory_…` * |
| tiny bounds, 1 seed in 1,200 | A file made in a huge directory was deleted after an unlink, while its creator was cut off and had it open. Its shard had changed managers between the two phases, and the new one took it for a file of which nobody had been told. | A file is born when it is prepared, and only then. | `an_inode_is_born_when_it_is_prepared_…` * |
| reading | **`ftruncate` under a lost lock cut the next holder's saved writes.** Writes were bound to the lock's lease, and changes of size were not. | They are bound too, and fail with the descriptor. | `a_truncation_under_a_lost_lock_…` |
| reading | A file unlinked before its creator was answered was deleted while open. | The creator counts as told of it. | `a_file_that_is_unlinked_before_…` |
| reading | Truncating a file of a million extents made one Raft entry that no message could carry. Far fewer would hold up five nodes. (Reasoned; the test has 30,000.) | In steps of 2,048 from the end. | `a_file_of_very_many_extents_…` * |
| reading | After a night away, a node's next short absence counted as over ten minutes, and lost it its open, deleted files. | Absences are counted by lease. | `a_night_away_…` * |
| reading | A machine that was off was given up at once if a newer one was handed its address, even in an outage. | The name must match too. | `a_machine_that_is_off_…` * |

One more wrong answer in 100,000 was the checker's: an interrupted rename landed in the middle of its walk of the tree.

Seeds are those of the commit at the time: any change to the protocol or the workload gives a seed another history.

## Reaching what the ordinary seeds cannot
A seed lasts seconds, on 5 to 12 nodes, with files of at most 1 MiB. Besides the ordinary sweeps:

| Variation | Seeds | Found, besides trouble with full disks |
|---|---|---|
| 11 to 23 nodes, with long outages of many | 2,000 | nothing |
| a fault every 100 or 250 ms | 4,000 | the dark slots |
| only old disks, partitions and two nodes down | 3,000 | the lost majority; no old disk went unnoticed |
| some thirty bounds made tiny: pages of 3 names, huge directories of 5, rolls left after 150 ms | about 4,500, then 6,000 | the double `create`; then the stripe that stayed short |
| tiny bounds again, at c55b569 | 3,000 | no failure of any kind |

The first two were temporary edits to `Scenario::draw`.

Tiny bounds (`lab/sim/shrunk/run`) were the best value. Reading the code had shown the race in a huge directory, and I had judged it
too rare to matter. The simulator hit it in about one seed of 600.

## A flaky simulated test
`nothing_is_replaced_in_the_first_minutes_after_a_cold_start` was once reported to fail only at times, which would mean that the
simulator leaks chance. I found no leak. Thirty runs of it in fresh threads gave one digest, and it passes on seeds 0 to 99. Another 250 seeds of
the simulator, 100 of them with blackouts and torn writes, each gave the same output in two processes. The likeliest cause is that the code
changed between the two runs; that is not known.
