# The new mount's gate

The new mount may replace the old once it meets four conditions. A model that wrote none of it made these runs, on Linux 7.3 with a development build, on 32 cores at loads of 200 to 1,500.
As root, `lab/soak DIR` runs the first and third with new seeds, and `LARKFS_NEW_MOUNT=true lab/bugs/run fixed` the second.

**At 548cbaa9 it fails the second,** so release 0.2.1 keeps the old mount ([switching.md](switching.md)). No later commit has been judged.
The three findings that are marked open [below](#the-fourth-attempt) also stand in the way of the next attempt.

| Condition | Result at 548cbaa9 |
|---|---|
| 1. The checkers and suites pass under faults, with new seeds | **Met.** Eight runs of `larkfs-lab check` with 31 kinds of fault, 100 seeds of `sim --kernel`, 12 of the differential test, pjdfstest, fsx, SQLite and LMDB. |
| 2. Each of the 386 fixed cases is accounted for | **Not met.** `getcwd_amid_moves.py` (W13) gave an old path with no fault. The other 394 that are now marked `fixed` passed. [The table](fixed-cases.md) has those that do not run on this mount. |
| 3. An hour of stress shows no wrong byte and no hang | **Met,** in 60 plain and 20 narrow rounds. But two failures of earlier commits have no cure, so that was partly luck. |
| 4. The peak's saves are no slower than at ea180212, through a death | **Met on one host, at 8ded40d0.** At 1 Gbit/s the p99 was 180, 129 and 121 ms, against 227, 216 and 219. But on 12 machines with two busy cores each, with real sizes and no death, the p99 at 3702e974 was 3.05, 3.19 and 2.79 s, against 2.77, 2.51 and 2.55 on the old mount of release 0.2. a1e8618d is meant to cure that. All these are its authors' runs. |

**W13 is likelier than on the old mount,** so the contract does not excuse it. The case had passed twice that day, so both mounts then ran it side by side on four crowded cores.
The new one failed 6 runs of 6, within 69 moves. The old one failed none of 6, in 431 moves. The new mount of release 0.2 failed 4 of 4, so this is no regression.
By reading, a mover waited only a second for its turn, and two for a follower. 70e432e0 has since made turns last. In its author's runs 0 of 14 then failed, against 8 of 14.

## The fourth attempt
A round of stress lasts a minute, and a fifth of the plain ones have no faults. A *narrow* round (`STRESS_AIMED`) has more files, and aims every fault at their readers' node. A seed fixes the changes, but not the timing. No run here repeats a seed.

| Commit, oldest first | Clean plain rounds | Clean narrow rounds | Condition 1 | Fixed cases that pass |
|---|---|---|---|---|
| 200c5ebe, as reported | 102 of 102 | | | 391 of 391 |
| 8e7c7065, as reported | 60 of 62 | | | |
| 42f77f77, as reported | Two failed | | Four failures | |
| 6aa1fab5 | 52 of 54 | 17 of 18 | Two checks failed | |
| 06494c87 | 60 of 60 | 19 of 20 | Met | 389 of 394 |
| 2c5ea6f8 | | 29 of 30 | | |
| 37157f49 | 23 of 24 | 7 of 7 | Two checks failed | |
| a703858d | 59 of 60 | 27 of 28 | Two checks and a seed failed | |
| fa18921d | 30 of 30 | 10 of 10 | One check failed | 395 of 395 |
| 6ccf4ae1 | 41 of 42 | 13 of 14 | | |
| 548cbaa9 | 60 of 60 | 20 of 20 | Met | 394 of 395 |

The logs of the first three rows were not kept, so those rows, and the first seven below, rest on a report alone.

| Harm | Where | What happened | Since then |
|---|---|---|---|
| Wrong bytes | Stress 18562004 and 18561004, at 8e7c7065 | Zeroes. | A cure of the first was inferred. The second was not traced |
| Wrong answer or hang | Differential 183506 and 185611 | Not recorded. | Cured by 99b13dfd and 42f77f77 |
| Wrong bytes | Stress 19140002, at 42f77f77 | Zeroes from an old end, as a pause ended with a cached `pwrite` under way. | Not seen since |
| Wrong end | A check, and `sim --kernel` seed 32 | A log's read ended within a record, a second after a pause. | Cured by 250fc651 and 45b385df |
| Wrong size | `sim --kernel` seed 137 | An old size. | Not seen since e078fb60 |
| Hang | Stress 19141002 | A livelock of 17 s after a restart, with `SIGBUS`. | Cut to 5 s by a5dc72c1 |
| Hang | Differential 191501 | A `rename` took 12 s. | Not seen in 11 replays. 6469483a cures a like stall |
| Hang | Checks, three times up to 37157f49 | After a restart, every lock on that node waited for ever. Eight programs that only open, lock, write and close met it in 3 kills of 6. | Cured by d8f31e95 |
| Hang | Stress 891495008, 150000042 and 511192008 | `copy_file_range` waited for ever on a node that had been killed. In the last two, a healthy node's writer also got `EIO`. | Put down to the same cause, and not seen since |
| Wrong bytes | Narrow 966720024 | A starved `sendfile` gave zeroes from a truncation's end, as its node came back. | Not seen since d367db3c |
| Wrong bytes | Four cases of W9, at 06494c87 | With no fault, two machines' appends of many parts were mixed. This was a regression. | Cured by 2033afe2 and abf9aeb5 |
| Error | `recovery_without_loss.py copy_waits` | `larkfs forget` failed during an election. | Cured by 6e4198b7 |
| Error | A check, at 37157f49 | A paused node's append was dropped with `EIO`, though others had only appended. | Cured by 34d4a96b |
| Wrong end | Narrow 150000006, 937814046 and 526283016 | As a lapse ended, a read through a new descriptor stopped at the start of the file's last page. | **Open,** and not traced. e911ac1a to dc80528d cure a like failure of the model, but that needs a truncation, and these seeds had none near |
| Stall and error | Stress 937814048 and 526283021 | After a pause, a file stood still for 12 to 17 s, and mappings on that node got `SIGBUS` inside it. | **Open** (W52). A cut of the kernel's size was under way at the pause. Forced runs meet it once in about 670 pauses of a file |
| Wrong answer | A check, at fa18921d | A program wrote a draft and renamed it while still open. Its node crashed in between, and the `rename` published an empty file. | Cured by 548cbaa9 |
| Wrong bytes | `hail away` 211210, at 548cbaa9 | During a clean stop, an append through io_uring was cut short, and a damaged record stayed in the shared log. | **Open** (W9), and not traced |
| Slowness | Two checks, at a703858d and a load of 700 to 1,500 | `larkfs restart` took 22 s, and its node lost two locks. `fsck` gave no answer in 20 s. | Put down to the load, and not traced |
| None | Narrow 873621018, and `sim --kernel` seed 937814043 | Each demanded more than the semantics promise. | [The tests were mended](checking.md) |

- **A clean hour is weak evidence.** 200c5ebe and 06494c87 each had one, and the second had a hang that 3 plain rounds of 138 met. Narrow rounds found every wrong end and wrong byte of the stress from 6aa1fab5 on.
- **So is one pass of the cases.** W13 and L18 each passed a whole run with their bugs in place. Run them on a crowded host too.
- **Run the cases and scenarios before the stress.** The mixed appends needed no fault, and the stress never makes two at once.

## The third attempt, for release 0.2
This is history. It failed the third condition, so release 0.2 kept the old mount ([switching.md](switching.md)). No commit had had a clean hour of stress.

| Condition | Commit | Result |
|---|---|---|
| 1. The checkers and suites pass under faults, with new seeds | b1c75774 | **Met, but for one seed.** `larkfs-lab check` passed 23 kinds of fault with 315,000 calls, and `sim --kernel` 100 seeds. So did pjdfstest (384 pass, 14 skipped), fsx, SQLite and LMDB. The differential test passed 11 seeds of 12, and the twelfth demanded what the contract gives up. It passed 12 more at 4b6f9a4c, and 12 at e73014b4. Later commits did not get these runs. |
| 2. Each of the 386 fixed cases is accounted for | | **Met, with three left.** [The table's](fixed-cases.md) reasons were checked, but its cases were not run again. Three positions after appends (W3) are accepted as the rest of an open bug. Three waits of killed programs (H12) and two cases of `EAGAIN` (W18) count as the contract, though both are wider than before. |
| 3. An hour of stress shows no wrong byte and no hang | | **Not met.** See below. |
| 4. The peak's saves are no slower than at ea180212 | b1c75774 | **Met,** by its author's runs. The p99 was 161 to 172 ms in four runs and 231 in the first, against 199 to 227. |

These stood in the way of the next attempt.
- A moved directory is sometimes found in the wrong place (seed 17090005). The cause is not known.
- One hang (seed 16311020) and two rounds with `SIGBUS` have not been traced. Their likely causes have been removed, and the 30 rounds since are too few to tell.
- `msync` has given `EIO` on a healthy node ([the outside check](promise-checks.md)).
- W52 is a new kind of wrong answer, which the contract does not allow. W10's `SIGBUS` is not accepted either, since it needs no fault.

### What it found
Run the stress with `LARKFS_NEW_MOUNT=true STRESS_SEED=N STRESS_SECONDS=60 cargo test --workspace --test new_mount no_look`. A seed fixes the changes, but not the timing. No seed was run twice. A fifth of the rounds had no faults.

| Commit, oldest first | Rounds of a minute | Million looks | With wrong bytes | With a wrong name | With a hang | With only an error |
|---|---|---|---|---|---|---|
| 8d8d78bb | 70 | 3.5 | 2 | | | 2 |
| 4b6f9a4c | 12 | 0.4 | | | | |
| b1c75774 | 55 | 9.4 | 2 | | | 4 |
| e73014b4 | 50 | 5.2 | | 1 | | 1 |
| 42fe8d68 | 36 | 1.5 | | | | 1 |
| d0158045 | 57 | 5.5 | | | 3 | 2 |
| 3f754e1d, with eight rounds of the growing file alone | 33 | 6.2 | | | | 2 |
| f59829ef | 10 | 1.4 | | | | |
| dd1826f6 | 28 | 1.6 | | 1 | | |
| 7a484e09 | 30 | 1.7 | | | | |

| Harm | Where | What happened | Since then |
|---|---|---|---|
| Loss | Stress 15201019, at 8d8d78bb | With no fault, a write that lengthened a small file was saved with zeroes from the old end on. Two machines read them. | Cured by 9871206c |
| Wrong bytes | `squall power` and `hail`, up to 4b6f9a4c | A reader of a shared log saw a damaged record. It was probably its own machine's append, in the pages at the old end. | Cured by e73014b4, but for W52 |
| Wrong bytes | `aimed.py readers`, up to e73014b4 | With no fault too, `read` and `sendfile` gave up to 30 KB of zeroes past the end of a truncated file. On one core that was so in 11 of 9,000 such looks. | Cured by 42fe8d68 |
| Wrong bytes | Stress 15200018, at 8d8d78bb | With no fault, a starved mapping showed zeroes from an old end. | Not traced, and not seen again |
| Wrong bytes | Stress 16111006, at b1c75774 | `sendfile` gave zeroes past the end as its node started again. | 42fe8d68 cures a cause that was found by reading |
| Wrong bytes | Stress 16114014, at b1c75774 | Mappings and `sendfile` gave zeroes for a saved append as their node's cut ended. | Cured by d0158045 and f59829ef |
| Wrong answer | Stress 16311002, at e73014b4 | A moved directory was found in its old place as the node's pause ended. | 2d1c8e5c closes three ways that were found by reading |
| Wrong answer | Stress 17090005, at dd1826f6 | The same, on a healthy node, in the second that another was paused. | Not traced |
| Hang | Stress 16311020, at d0158045 | Seven programs were still waiting two minutes after a round in which the first one's node had been killed three times. | Not traced. 3483aaa2 removes a likely cause |
| Hang, in doubt | Stress 16310019 and 16314029, at d0158045 | With no fault, a starved reader had not ended after two minutes. It has idle priority on a core that eight clusters shared, so it may merely have starved. | The stress now prints where a program waits |
| Hang | `tangle.py`, at 8d8d78bb | With no fault, 5 of 64 sets of programs stood still for 15 s. | Cured by 1ba64cc6 |
| Error | Stress 15202015 and 15200010, at 8d8d78bb | `SIGBUS` inside a file. | Cured by 1ba64cc6 |
| Error | `churn.py 152002`, at 8d8d78bb | `ESTALE` from an `open` on a healthy node. | Cured by f4d04809 |
| Error | Stress, twice at b1c75774 | `EIO` for a writer and for a copy, just after their node's restart. | The copy's may have been the test's own error. The writer's (16113012) is not traced |
| Error | Stress, six times up to 3f754e1d | `copy_file_range` gave `EPERM` twice in a row. | Cured by 2d1c8e5c |
| Error | Stress 16313022 and 16313026, at d0158045 | `SIGBUS` inside a file again. | Not traced |
| None | Differential 161106, at b1c75774 | `getcwd` was old on a paused node, which change 4 allows. | The test now allows it |

- **The stress is not enough.** Its programs keep their files open, so it never met the zeroes that short-lived readers got. No earlier check had run `aimed.py`, `tangle.py` or `churn.py` on this mount, and each found a bug in its first run.
- **A starved host and an idle one find different bugs.** On four crowded cores a round made some 50,000 looks, and gave wrong bytes with no fault. On 32 idle ones it made 170,000, and gave them as faults ended.
- `handovers.py` passed on Linux 6.1 at d0158045. The emulated 6.12 crashed while it booted, and was not tried again in this check.

## The second attempt, at ce89d360
This is history. The stress gave wrong bytes in 3 rounds of 66, and the differential test a wrong path. The host was busy: over 80 threads were ready to run on 32 cores.

| Test | Commit | Result |
|---|---|---|
| `larkfs-lab check`, 23 kinds of fault, 278,000 calls | ce89d360 | Passes, with sick links and with disks that fail, stall or fill. |
| `larkfs-lab sim --kernel`, 100 seeds from 1415000 | 093ca68b | Passes. |
| The differential test, 12 seeds from 141500 and 12 from 142200 | 093ca68b, ce89d360 | **Seed 142203 fails.** |
| pjdfstest (384 pass, 14 skipped) and fsx, while other nodes are killed and paused | 093ca68b | Pass. |
| SQLite and LMDB, through pauses and kills | 093ca68b | Pass. |
| `handovers.py` on Linux 6.1 and 6.12 | 093ca68b | Passes, without `syncfs`. |
| [The outside check](promise-checks.md) | ce89d360 | No loss. Beyond the contract it shows B9, W13 and W18. |
| Stress, 66 rounds of a minute on six clusters, 7.2 million looks | ce89d360 | **Fails.** 59 rounds were clean. Only four had no faults. |
| `operations`, `cluster`, `bad_input`, `bench`, `loopback` | 6bf452da | Pass. |
| `restarts.py`, `contract.py`, `keeper.py` | f0d67b10 | The first passes. One scenario of the second failed (below). The third ran out of the run's time after eight passes. |
| [The peak](new-mount-at-the-peak.md) | 093ca68b | Passes, by its author's runs. |
| The 386 cases that were `fixed` at ea180212 | | Not run as a whole in this check. `lab/bugs/on-new-mount` has those that still fail. Its marks `contract` and `gone` were [read one by one](checking.md), and six were wrong. |

### Its failures
| Harm | Seed | What happens | Since then |
|---|---|---|---|
| Wrong bytes | 14222002 | `read` and a mapping gave the version before the saved one, in the second that their node's pause ended. | 6c5f0480 cures a cause that the simulator could reproduce. |
| Wrong bytes | 14221014 | `read`, `sendfile` and mappings gave foreign bytes in a growing file, in the second that their node's cut ended. | Not traced. An append may have gone into the kernel's pages at the old end. |
| Wrong bytes | 14225019 | One `sendfile` gave foreign bytes, from an old end of a growing file on. | Not traced. It may be the same. |
| Wrong bytes | 14401000, at 72d79c9b | `read` and a mapping gave foreign bytes in a file that is appended to and truncated. | Not traced. It looks like those two. |
| Wrong path | Differential, 142203 | A node moves a directory, another moves it again, and the first one's `getcwd` is old. No fault was made, and a replay failed again. | The replay passed once at 72d79c9b, probably by d35998d3. |
| Error | 14222002, 14223023 | `ESTALE` from changes of names: once after a restart, and twenty times in a round with no fault. | d35998d3 may bear on it. |
| Error | 14222005, 14223018 | `SIGBUS` inside a file, around a lapse. At 093ca68b it came with no fault too (14150012). | 698edcb3 is meant for that of truncations. |
| Error | 14224006 | One `EIO` from a copy, just after its node's restart. | Not traced. |
| In doubt | `contract.py` | An `fsync` succeeded where another machine had rewritten the file. The host was overloaded, so the write may have been saved before the pause. | Not traced. |

### What was accepted as left
The contract allows a bug of the old mount to stay if its trigger is no likelier, and allows a fault to give a clear error.

| Verdict | Bugs |
|---|---|
| No likelier | L8, L13, L33, W2, W3, W4, W15, W25, W41. Most were judged from their descriptions and cases. |
| Wider, but a wait or a clear error after a fault | B9, H12, S8, and `EPERM` from a `copy_file_range` whose source has grown during a lapse |
| Wider, with no fault, since Linux does not tell the mount | W18, for AIO with `RWF_APPEND`. W13, for `getcwd` while its machine is moving a directory itself. |
| Not accepted | W10's `SIGBUS` in a program that is not being debugged |

`syncfs` still saves nothing.

### What it found on the way
| Finding | How | Outcome |
|---|---|---|
| Half of all clean stops under load took 20 s, and gave writes up. | The drill `clean-stop` passed, but its times were 21 s apart. | Cured |
| Another machine read half of an append by io_uring. | `hail` | Cured |
| A killed program on a cut-off node did not end. | The drill `kill-callers` | Cured |
| `ESTALE` from a rename, and `SIGBUS` with no fault, in 7 rounds of 35 at 162faeba | The stress | Rarer, as above |
| No case struck the keeper. Those that strike "both" stop the node and its errands. | Reading the marks | Three now do |
| Each case that ended with a file open lost a minute. | Starting `umount` closed a copy of the file, which waited for the dead node. | Cured in the scripts |

Of 48 cases of open bugs, none raised an exception. W22's had hung only because `waitid` never sees a node stop.

## The first attempt, at c158f1a4
This is history. Most of its failures have been cured since.

All runs were on Linux 7.3 with a development build, on 32 cores at a load of 100 to 560. So a hang can be slowness, and leases also lapsed by themselves. The gate was not run after c158f1a4. At 34d711b0, `append_races_truncation`, `killed_resize` and `create_race` have each passed once.

| Test | Commit | Result |
|---|---|---|
| `larkfs-lab check`, 11 kinds of fault, 115,000 calls | 13f9389c | Three reports: a read cut short by its own node's write, and two `EIO`s just after a crash. They were put down to the contract and the rules were changed. |
| The same, with kills, a pause, a cut and a loss of power, 59,000 calls | c158f1a4 | Passes. Sick machines, and disks that fail or fill, were not tried. |
| [The outside check](promise-checks.md) | c158f1a4 | No loss, and nothing wrong beyond the contract. |
| The differential test, seeds 7100 to 7115 | acef6263 | 15 pass. In 7108, a run with pauses, `copy_file_range` gives `EPERM`. |
| pjdfstest, fsx, fio and dbench, while other nodes are killed and paused | c158f1a4 | Pass. |
| SQLite and LMDB | c158f1a4 | **Fails.** After a fault LMDB commits no more, in four runs of four. Once, every open was seen to give `ENOLCK`. The other three scenarios passed at e66d1bed. |
| `contract.py`, `restarts.py`, `keeper.py` | e66d1bed | All 25 pass. |
| `handovers.py` on Linux 6.1 and 6.12 | 13f9389c | Pass, but for `syncfs`. On 6.12 the last two scenarios were not reached. The old mount fails there: a job's output of 2 MiB had 128 KiB. |
| Stress, 37 rounds of a minute on two clusters, 3.6 million looks | acef6263 | **Fails.** 28 rounds were clean. It was stopped short of the hour. |
| The 386 cases that were `fixed` at ea180212 | c158f1a4 | **36 fail.** 296 pass, 23 fall under the contract, and 31 tested only machinery that has gone. Of the passes, 35 are from earlier commits. |

### What stood in the way
Run a case with `LARKFS_NEW_MOUNT=true lab/bugs/run WORD`, and a scenario with `LARKFS_NEW_MOUNT=true SCENARIO=NAME cargo test --workspace --test scenarios`.

| Harm | Test | What happens |
|---|---|---|
| The node stops | `saves_beside_endless_stores` | With no fault. An errand's `munmap` waits for write-backs while it holds the lock of the memory that it shares with the node. That call needs a process with its own memory. |
| Loss | `stores_into_new_holes`, `fill_behind_a_lengthening`, `local_read_into_mapping` | With no fault, stores into a new hole are lost (260 of 339), saved bytes become zeroes, and a direct read into a mapping is lost. |
| Loss | `exits_as_its_lease_lapses`, `exits_side_by_side`, `exits_with_many_pages`, `registered_files` | An exit does not wait for the save. The middle two passed at 2b7c9fa6. |
| Loss | `fsync_killed_after_making_way` | A killed program's write is missing, and `fsync` does not say so. |
| Wrong bytes | `append_races_truncation`, `zeroes_at_a_stop`, `starved_truncation` | Copies give zeroes amid truncations. |
| Wrong bytes | `amid_ftruncate_on_both`, `never_found`, `lmdb_reader_after_pause` | A mapping is stale with no fault, or a snapshot shows new rows. |
| Wrong end | The stress | Rarely, `sendfile` and `copy_file_range` give 0 inside the file, mostly when another node dies just after this one's pause. One `read` was short amid truncations. |
| Wrong answer | `position_after_an_append_during_a_pause` and its like, `so_do_appends_that_the_node_could_not_foresee`, `getcwd_amid_moves`, `killed_resize`, `a_file_gets_the_time_of_its_last_write`, `a_write_goes_where_its_flags_say_or_nowhere_after_a_resize`, `async_flags_after_resize` | An old position, path, size or time. An asynchronous write with a flag lands in the wrong place. |
| Rights | `create_race`, `ring_fallocate_beside_threads` | A root without capabilities gets in. A setuid bit is cleared. |
| Hang | `killed_waiters`, `punch_behind_waiting_fills`, `punch_beside_readers`, `databases_keep_their_commits`, `a_name_that_all_nodes_move_back_and_forth_is_moved_by_one_at_a_time` | The last used to give two winners, and was then silent for 200 s. |
| Hang | `many_dirty_pages` of `keeper.py` | In 3 runs of 16, a drop waits for a page. The cause is not known. |
| Error | `larkfs-lab sim --kernel --seed 7009` | After a loss of power, two renames on healthy nodes give `EIO`. It may be B9. Seed 46 is alike, with disk errors and a cut (B18). |
| Error | The stress, `and_amid_zeroed_ranges`, `a_right_changes_while_this_machine_links_the_file`, and the table's other cases | `SIGBUS` inside a file that is resized, `EINVAL` from a listing, `ENOENT` from `link`, `EAGAIN` or a short count from a write. |

`syncfs` still saves nothing. The mount asks for `FUSE_HAS_SYNCFS`, which Linux 7.3 does not offer.

### The fixed cases
`lab/bugs/on-new-mount` names each case that is not run, with its reason. [checking.md](checking.md#changes-to-tests-since-ea180212) says which of the passing ones were changed, and how.

| Bug | Pass | Contract | Gone | Fail |
|---|---|---|---|---|
| L2 | 9 |  | 1 |  |
| L8 | 9 |  |  | `async_flags_after_resize.py aio_write` |
| L12 | 17 |  |  | `unattended_stores.py exits_side_by_side`, `unattended_stores.py exits_as_its_lease_lapses`, `unattended_stores.py saves_beside_endless_stores`, `unattended_stores.py exits_with_many_pages` |
| L13 | 12 |  |  | `local_read_into_mapping.py` |
| L14 | 11 |  | 9 |  |
| L25 | 4 |  |  | `lmdb_reader_after_pause.py copied` |
| L27 | 1 |  |  | `unseen_appends.py`, `unseen_writes.py`, `unseen_truncations.py`, `unseen_resizes.py` |
| L29 | 1 |  |  | `registered_files.py` |
| L30 | 2 | 3 |  |  |
| L31 | 1 |  |  | `fill_behind_a_lengthening.py` |
| L33 |  |  |  | `stores_into_new_holes.py by_a_punch` |
| S7 | 8 |  |  | `strangers_to_a_lost_lock.py epoll` |
| S8 | 4 |  |  | `writes_beyond_a_share.py old_kernel` |
| H12 | 3 |  |  | `killed_waiters.py behind_fsync`, `killed_waiters.py behind_write behind_append`, `killed_waiters.py held behind_fsync behind_write`, `fsync_killed_after_making_way.py` |
| H14 | 2 |  | 1 |  |
| H19 | 1 |  |  | `punch_behind_waiting_fills.py punches` |
| H20 |  |  |  | `punch_beside_readers.py by_fallocate` |
| W2 | 5 |  |  | `live_mappings.py amid_ftruncate_on_both`, `live_mappings.py never_found` |
| W3 | 6 |  |  | `appends.py position_after_an_append_during_a_pause`, `appends.py position_of_a_synchronous_append_during_a_pause`, `appends.py position_after_a_writev_during_a_pause` |
| W4 | 13 | 5 | 3 |  |
| W6 | 3 |  |  | `create_race.py` |
| W10 | 1 |  |  | `append_races_truncation.py` |
| W12 | 2 | 2 |  |  |
| W13 |  | 8 |  | `getcwd_amid_moves.py` |
| W15 |  |  |  | `zeroes_at_a_stop.py` |
| W17 |  |  | 15 |  |
| W18 | 2 |  |  | `ring_appends_are_refused.py`, `overtaken_ring_append.py` |
| W21 | 7 | 3 | 2 |  |
| W24 | 1 | 2 |  |  |
| W25 | 4 |  |  | `starved_truncation.py` |
| W34 |  |  |  | `killed_resize.py truncate fallocate write shorten chown` |
| W48 |  |  |  | `ring_fallocate_beside_threads.py` |
| L1, L3, L4, L5, L6, L7, L9, L10, L11, L15, L16, L17, L18, L21, L22, L23, L24, L28, L32, L34, L35, L36, L37, L46, S1, S2, S3, S4, S5, S6, H1, H2, H4, H6, H7, H9, H10, H11, H13, H17, H21, H34, W7, W8, W9, W11, W14, W16, W19, W20, W22, W23, W27, W28, W29, W30, W31, W32, W40, B2, B8, B9 | 167 | | | |

A case that forces its race by stopping the guard now stops the process that runs errands. Nobody has shown that each such case can still fail.

### The mount's and client's open bugs
Each script ran two to four times. A race that does not show is weak evidence, since it often does not show on the old mount either.

| On the new mount | Bugs |
|---|---|
| No script shows it | L14, L23, L24, L28, L41, L51, S10, H25, W20, W27, W30, W33, W35, W37, B12, B17 |
| Nor do these, but a case that was fixed fails | L13, S7, S8, W3, W10, W15 |
| Changed by the contract, or gone with tracing | L26, L30, W4, W17, W19, W21, W24 |
| Still shows | L8, L10, L33, L37, L49, S2, H12, H19, H20, W2, W12, W13, W18, W25, W41, W48. W9 did in one run of three, before a fix. B9 is narrower for moves, and wider for files open `O_RDWR`. |
| Not known | H15 and W32 have no script for what is open. W22's hangs. |

`failed_write_at_a_stop.py` (L36) also showed in one run of three.

## How the tests are built
- **The stress shares two numbers for each file:** the last step saved, and the last begun. Every process works the contents out from the seed, so it can check each byte against all versions between those.
  The bytes have no zero, so padding cannot pass. The old mount passes it through pauses and cuts, which shows that the judge is not too strict there. Half of the rounds have only nine readers, since one way of looking mends the caches for another.
- **A guest kernel sees the host's files** through 9p, so `scripts/on-kernel` runs the very test program that the host does, and boots in 8 s. Copying programs into the image would have needed a second driver for faults.
- **The old cases found far more than the random checks.** Both checkers were nearly clean while over thirty forced cases failed.

## Wrong guesses
- Four scenarios seemed to hang in the mount. The harness had restarted a node where it should have healed a cut, and had waited for a trial write by root, which a lost lock stops.
- Giving the lockers a user of their own was not enough. Root counts as every user, so the other workers need one too.
- Two sizes looked stale on the writer's own node. They were ends of pages inside a write that was under way.
- The differential's wrong path seemed to come from a lease that the busy host had let lapse, since the node's log said so in that second. The replay showed otherwise.
