# Checking the promises from outside

[lab/README.md](../lab/README.md) names the rule that holds each promise. This entry is by someone who wrote none of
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

### A third audit
A third outsider listed the promises once more. Four of the nine gaps hid real bugs, which are in the table of [what the histories found](#what-the-histories-found).

| Promise | Now |
|---|---|
| Holes, truncation, `fallocate` and seeks | Each sparse file has one writer, who gives it up at the first failure. So it can only hold a prefix of its edits, and every look must match one exactly. `Holes` |
| `sendfile` and `copy_file_range` | Watchers copy those files, on paused nodes too. `Copies` |
| Symbolic links | Their targets spell who made them. `Symlinks` |
| Permissions and `SEEK_END` while other calls use the file | A second set of doors, with a thread that rattles them. `races.py` and `storm.py` do the same with no record |
| Files that are opened by name, and first read after an absence | Those that were held before had been written by their holder, and so were in its cache |
| A clean stop saves | `StopSaves` |
| Zones, a change of key, `larkfs forget` | `--zones`; the drills `zone-loss`, `key-change` and `forget` |
| An old disk from the first second of the cluster | One old disk in four, in the simulator |
| Every decoder is fuzzed | A shard's records were not |

The new steps are in half of the seeds, and take an eighth of the drills' steps. These changes to tests were asked for meanwhile:

| Test | Change | Verdict |
|---|---|---|
| New nodes' share of old data | Twice the data, since 22 fragments a node made it a lottery | That alone made it easier. Accepted with tighter bounds |
| A stand-in leader | The dead leader's last message arrives before word of its death | The old code failed it on 8 of 4,000 seeds, harmlessly. Accepted once that race had a test of its own |
| A power cut during a move | 260 seeds for 400, to save time; nobody was asked | Put back. All 400 pass |
| A slow hand-in of the last copy | The returning node is too small to get its slot back | The same assertions, and it still fails without the cure |
| A founder with `--join` admits newcomers | Replaced by its opposite, minutes after it was written | Stricter: what it had demanded gave two nodes one number |

### A fourth audit
Somebody who wrote none of the changes read every change to a test from 7234451 to 5c875ce, as a whole and commit by commit, and ran nothing. No test that existed at 7234451
had become weaker. The weaker and doubtful rows are about new tests or about documents; what was done about them follows the table.

| Test | Change | Verdict |
|---|---|---|
| The limit on stalls, in the simulator and the drills | One `ENOSPC` used to excuse every save of a run. Now only a save that was itself refused is excused. | It is stricter. |
| The drills' wait for a repair | `wait_healthy` replaces `wait_redundant` everywhere, and does not accept "full". | It is stricter. The "ok" that 0fa4a12 gave up is back. |
| The bounds that 1748c46 lowered | New cases demand 95% of a disk of 256 MiB, and 90% of unequal disks of 224 and 280 MiB. The small disks keep 85% and 80%. | It is stricter. Both bounds are back, on larger disks. |
| `slow_disks_on_400_seeds` | It was added from an outside report. | It is the same line for line, and is not ignored. The patch's other test, on 96 nodes, was not added; it belongs with the work on packs. |
| `a_loss_that_leaves_the_disks_94_percent_full_is_repaired` | It waited for "ok". It now demands "full" as the only concern where `df` shows 100%, and otherwise "ok" with no concern. The data must be safe. | It is as strict. The old test demanded a verdict that was better than the truth. The seeds, the workload and the 120 s are unchanged. |
| `heirs_do_not_wait_for_ever_for_three_disks_that_were_replaced` | The unit test of a deleted function became a test of a whole cluster, in which every slot must be filled within 20 s. | It is as strict. The old test demanded the removal of nodes that may hold the last copy, which was a bug. |
| `a_machine_that_is_off_is_not_given_up_because_another_was_handed_its_address` | It also checks which node took the old one's place. | It is stricter. |
| The tests of a shard | The model of extents also checks the count of pieces, and an unlock must succeed. The test of a large hole follows renamed functions. | They are stricter or as strict. |
| Three unit tests of the client, those of the kernel's ledger and of dropping pages, and several test rigs | They follow moves, renames, new fields and new arguments. The wait of 2 ms only has a new name. | They are as strict. |
| `a_local_disk_breaks_no_promise`, `larkfs-lab check` and `scripts/scale` | A failure keeps its records and verdict. `scripts/scale` also fails if a recorder or an audit does. | They are as strict or stricter. No rule of the checker changed. |
| `scripts/test` and the messages about skipped tests | Skipped tests are counted and listed. No older test is skipped on a new condition. | It is as strict. |
| The simulated world | Work and reads of metadata now take time, and a turn of 50 ms fails the seed. Metadata reads do not follow a slow disk's latency, but they used to be free. | It is stricter. |
| The simulator's scenarios | Sicknesses and the heavy user are options, so each older seed draws the same scenario. Some seeds gain a last stage with three empty disks. | It is stricter. |
| That last stage | Since efba990, a third of its runs accept the loss instead of getting the disks back. Nothing is read back after that. | It adds a path, but judges that path only by status. |
| The drills' check for forgotten promises | It leaves out a node whose database the new drill has truncated. | It is as strict, because that disk is not sound. |
| The tiny bounds | The format changed, two deleted constants are gone, one was renamed, and many were added. No value that remains was raised. | It is stricter. |
| The planted bugs | Thirteen were refitted to moved code with the same bugs, and three are new. `make lint` checks that they apply. | They are as strict. Applying does not show that each is still caught. |
| The older scenarios in `lab/posix` | They only gained cases. | They are stricter. |
| The test of cold metadata, and the tests of a death on full disks | The first has a larger shard, and the others gained saves in place. | They are stricter. |
| The simulated disk that hangs only for writes | Since 04620fb it lets reads of metadata through, as it does reads of fragments. | This fault is milder, but true to a frozen file system. The other kind of hang still stops those reads, so the pair is as strict. |
| Hung and failing disks, in the simulator and the drills | They are recorded as an absence, for which the checker excuses lost locks. | The excuse is too wide. The promises give up a lock only for a sick link, so a disk's sickness needs a kind of outage that excuses nothing. |
| `make test-stalls` | Commit 866b5ff cut each fault from 7 s to 6 s, and dropped `power-loss` and the leader's `kill`. Its author gives time as the reason, and says that neither had failed. | It is weaker. The limits are unchanged, but two faults are no longer held to them. |
| The short differential test | Commit 222ccbf cut it from twelve seeds to eight, and records no reason. | It is weaker. Nothing shows whether seeds 8 to 11 pass. |
| Three scenarios in `moves.py` | Since bf14f5c they are skipped without root. The journal records `ESTALE` and a late `getcwd` on a node that cannot see its callers. | It is as strict for root, and weaker for others. The skips are counted and `docs/semantics.md` states the gap, but the README does not. |
| The difference `DirectoryTimes` | Commit 3212e5c widened it from 2 s to 7 s after any node's pause, once a lag of 2.9 s had been seen. Any size and any times pass meanwhile, on the changing node too. | It is weaker, and it can hide a wrong answer. A limit was moved to fit a failure, and the kernel does not force this lag. |
| The difference `UnsavedStores` | Stores are saved before they are needed. A file that ever had a writable shared mapping never has its modification and change times compared again. | The saving is right. The second part can hide a wrong time, even one that a program set, and the quoted sentence does not allow it. |
| The difference `UnsavedWrites` | Writes are saved before they are needed. Since be3ef47, times are not compared after two nodes had unsaved writes at once, until a later write. | The saving is right. The second part can hide a time that a program set afterwards, and the quoted sentence does not allow it. |
| The difference `WorkingDirectoryAfterPause` | Any wrong `getcwd` is repeated for up to 5 s after a pause. | It allows a stale answer that the kernel forces and the README states. It is wider than its sentence, which allows only the old path, but the answer must become right. |
| The difference `NewOwnerAfterPause` | Only `EPERM` on a descriptor is repeated, for up to 5 s after a pause. | It allows a refusal that the kernel forces and the README states. A former owner's success still fails the test. |
| The difference `LockReleasedByClose` | A refused lock is tried again for up to 10 s after a close. | It hides no wrong grant. It is generous for "a moment", and also applies on the closing node. |
| The differences `AppendPosition`, `DirectorySize` and `RemovedInode` | They follow sentences that were in `docs/semantics.md` before. The size is still checked, and `ESTALE` passes only after a second. | They hide no undocumented answer. |
| The differences `DirectoryLocks` and `LocksOfPausedNode` | Directories are locked on one node only, and locks are released before a pause. | They leave cases out, and accept no wrong answer. The kernel forces the first, and the README states it. |
| The differential test's comparison of errors | Since 43b55d3, four other errors pass for `ENOENT` in a removed directory, with no check that they apply. | It is doubtful. It is better than leaving such calls out, but it is neither listed nor counted as a difference. |
| The calls that the differential test leaves out | Removing the ACL of a setgid file, a truncation to the same size, and a sparse read without the right to read are not made. | They hide nothing on which local file systems agree. |
| The promise about locks | A node whose link is sick may lose its locks when another node waits for it. | The promise is narrower. It follows from holding a sick machine to the 5 s of a dead one, and the loss is never silent. The page should say that a wait for any of that node's tokens costs all its locks. |
| The promises about reads and errors | One version is promised for reads of up to 1,020 KiB. Lost data gives `EIO` sooner, and so does a request that crashes its managers. | They are narrower, deliberately. The row "No call fails" does not yet list these errors. |
| The promise of 5 s on full disks | The warning about saves of 7 s is gone, and the one about deleted files is shorter. | The promise is wider than the evidence. The journal records saves of 5 to 9 s in two or three overfull seeds of 100. |
| What `docs/semantics.md` excludes from the promises | It newly allows a size near 2^63 from `lseek`, `EINTR` or `SIGBUS` in a race of resizes, several lags of `getcwd`, and the longer lag of directories. It still allows zeroes for a starved thread or an unrelated process. | These are narrower in places, while several older gaps are closed. Gaps that the kernel forces were allowed, but zeroes with no fault were meant to go altogether. |

- **Undone or tightened as the reviewer asked:** the wider allowance for a directory's times, the eight seeds, the shortened `make test-stalls`, and the excuse for a sick disk.
  The documents now state the four things that they left out.
- **The lag of a directory's times was therefore an open failure,** which the differential test met twice in some fourteen million calls. It was cured in a48e862, and
  `a_directorys_size_lags_by_less_than_a_second_whatever_fails_after_a_change` holds that ([directory-times.md](directory-times.md)).
- **Tightened later:** the times after a writable mapping or concurrent writes, the retries of `getcwd` and the errors in a removed directory (77120ba), and reading back after an accepted loss (89e5c2f).

### A fifth audit
Another reviewer who wrote none of the changes read those from 5c875ce to 4cdb10d, and ran nothing. Changes that only add cases are not listed.

| Test | Change | Verdict |
|---|---|---|
| The simulator's check of healing | Since 51f7207 every concern must be a lack of room. Before, there had to be exactly one concern, of any kind. | It is as strict. The only new state that passes is two concerns that each passed alone. Four seeds pass only because of it. |
| A sick disk, in the checker | It is a kind of outage of its own, for which `NoErrors` excuses no lost lock. | It is stricter, but incomplete. |
| The differential test's seeds, its allowance for a directory's times, and `make test-stalls` | They are back as they were. | They are stricter, as the fourth audit asked. |
| The difference `RemovedInode` | Since c13004e it excuses `ESTALE` through `..` into a removed parent, and most such calls are no longer made. | It is weaker, narrowly. An allowance and a sentence in the documents were added to fit a failing seed. |
| The planted bug `kernel-keeps-rights` | Since a698a35 the differential test need not catch it. The drills still must. | It is weaker, and the commit did not say so. The differential test probably misses that bug in eight seeds. |
| The test of a leader that is short of room | Its receiver is slower, and was then made fast before the end. | It is stricter on room, and was slightly weaker on completion. The receiver now stays as slow as it was at first, as the reviewer asked. |
| The unit test of frames, and the wording of `docs/promises.md` | The first follows a renamed constant. The second lists the errors and the long saves. | The test is as strict. The wording is narrower, and true. |

The reviewer asked for these too. All have since been done, and the sixth audit judges them.
- The rules for pages and for locks on ranges, the drill `stalled-disk` and the simulator's `SlowDisk` should not treat a sick disk as an absence, and a unit test should show that (8914339).
- `RemovedInode` should excuse only a path that begins with `..`, count its second from the parent's removal, and leave no calls out (77120ba).
- The differential test should again be required to catch `kernel-keeps-rights` (9c0e238).
- After room has been made, the simulator should require that both concerns about room are gone (7e184a0).

### A sixth audit
Another reviewer who wrote none of the changes read those from d837b68 to ea94f31, commit by commit, and ran nothing. Tests that are wholly new are not listed.

| Test | Change | Verdict |
|---|---|---|
| The drills' wait for "ok" under `--may-fill` | Since 0aec216 they delete a fifth of the kept files while they wait, but only if all data is safe, "full" is the only concern, and named files take nine tenths of the size in `df`. | A failing drill was changed, and it was wrong: its files needed 443 MiB of disks that offered 418. The replacement is as strict about repair, which must still finish unaided. |
| The same | Commit 4a67b23 lowered that share to eight tenths, after the drill had failed twice at 87%. | **It is weaker.** A limit was moved to fit a failure. The drill then failed at 77%, from a real leak (ea0bc0a), which may explain the first two failures as well. |
| The difference `RemovedParent` | Since 77120ba, `ESTALE` passes only if the path begins by climbing into a directory that was removed over a second ago. If the call changed something on the oracle, the seed ends there. | The excuse is narrower. **The ending is weaker:** the seed counts as passed without its remaining calls or its last audit, and nothing reports that. |
| The differences `UnsavedStores` and `UnsavedWrites` | Times are compared again once the stores are saved. They may be no earlier than the last store or the earliest concurrent write, and must be exact once a program sets them. | They are stricter. After a store, a later `write` that failed to change the modification time would still pass. |
| The difference `WorkingDirectoryAfterPause` | Only a path whose every step was right at some time since the pause, or the documented placeholder, is asked for again. | It is stricter. |
| The difference `ErrorInRemovedDirectory` | It is listed, counted and documented, and each error must apply to the call. | It is stricter. It also reaches a removed directory by any path, and POSIX allows either error there. |
| The end of each differential run, and the planted bug `kernel-keeps-rights` | Since 9c0e238 each run ends by changing modes that a kernel is caching, and the test must catch that bug again. | It is stricter. The earlier calls of each seed are unchanged. |
| `nor_with_four_times_as_many_nodes` | It was deleted in 5247465 while it was failing. Commit 7d0197f put it back with the same body, but ignored. | **It is weaker than the test that was deleted,** since no make target runs it. It still fails, at 2.54 times wire time against 2.0, and [packs.md](packs.md) says so. |
| `pings_that_are_late_are_not_lost` | In c052fc9 its 20 silent rounds became 4, to follow a constant. | **It is weaker.** Too few rounds are left for any verdict on loss, so code that counted silent rounds as lost would pass. |
| `when_many_nodes_fail_their_tests_at_once_none_is_kept_from_its_duties` | Since 645f873 its links drop large packets, where its connections used to be held up. The seed, the time and the assertions are the same. | It is as strict. The old fault made nodes fail their test only through a bug. A new test has that fault, with another seed, and demands that no node fails its test at all. |
| The simulated network | The connections that test a link are not held up by starved threads or stragglers. | That is true to a kernel. But it makes the simulated tests of a starved node, and of seed 3116105, pass by construction, so the evidence has to come from real processes. |
| `needs_the_node` in `torn.py` | Since 19bd9cd it waits until every thread of the node has stopped. It had failed once. | It is as strict, except that a stop which takes over 50 ms outlasts the timeout that the test looks for. The failure was not reproduced, so its cause is an inference. |
| `a_manager_that_waits_for_cold_metadata_keeps_its_lease_and_its_shard` | It runs seeds 2 to 4, where it ran seed 2. | It is stricter. It had failed, and the system was fixed. |
| A sick disk, in the checker, the drills and the simulator | Since 8914339 it excuses no short copy and no lost lock, and a slow or stalled disk counts as sick. | It is stricter. |
| The simulator's last stages | They require plain "ok" once room has been made (7e184a0), and read the surviving files back after a loss is accepted (89e5c2f). | They are stricter. The heavy user's files are deleted only after they have been checked. |
| The simulator's heavy user | Since 6f405ab it closes its image when a call fails. | It is as strict. A seed had failed under the new rule because the test itself kept a deleted file open. |
| The checker's workload | One file in eight has its time set before it is closed. | It is stricter, and draws no new random number. |
| The two tests of a failover on slow disks, and several test rigs | They share their set-up, or follow new fields. | They are as strict. The seeds and the limit are the same. |
| The tiny bounds | A bound of 60 grants became one of 20 tokens, since the code now counts tokens. | It is as strict. |
| The planted bugs | Five were refitted to moved code with the same bugs, and seven are new. A patch can now name a scenario that must catch it. | They are as strict. Applying does not show that each is still caught. |
| The drills' workload | Since 14ae72a half of the whole files are written in calls of 5,000 bytes. | It is as strict. The other half and the rules are unchanged, and no test had failed. |
| The races in `races.py` | Since d344da1 the programs that make noise open their file before the race begins. One had failed to open it while the scenario had renamed it. | It is as strict. That `ENOENT` was right, and the race keeps its length. |
| `scripts/scale` | It also fails if a healthy node fails its own test. | It is stricter. |
| What `docs/semantics.md` excludes from the promises | Since b0276e8 it allows a position near 2^63 for the first append after `fcntl` has set `O_APPEND`, on a stopped node. | **The promise is narrower.** The sentence was added after a check had found that answer, and Linux does not force it. It is also listed as a known bug. |
| The same | Since 891fa35 it allows a page that was stored to through a mapping to overwrite what another machine has since saved there by any call. It used to allow that only between two mappings. | **The promise is narrower,** and a confirmed save is lost with no fault. This sentence too was added after a check had found the case, and it too is listed as a known bug. |
| The promises with `--cached-reads` | A `read` may be short, stale or padded with zeroes in four rare cases. | They are narrower only with that option, which is off by default. Nothing shows that the two differential seeds which run with it open a file that is large enough to be cached. |

**Tightened as the reviewer asked:**
- The share under `--may-fill` is nine tenths again (2d945aa). The drill on disks of 48 MiB has passed once with it, and one wait took nearly all of its three minutes.
- A differential seed whose two sides have diverged makes its remaining calls and its audit in a new directory (d2abc70). Only the first directory goes without an audit.
- `pings_that_are_late_are_not_lost` has enough rounds again (50974aa).
- A test that does run holds the peak on 96 nodes to 2.0 times wire time for saves, and 2.6 for packs (14e7dee).

**Still owed:**
- `nor_with_four_times_as_many_nodes` should pass.
- A page that is written back should not undo another machine's save, and a scenario should hold that.
- The first append after `fcntl` should keep its position, and a scenario should hold that. Both sentences should then leave `docs/semantics.md`.

## Can they fail?
`lab/sim/planted/run --mounts` plants bugs, one at a time. These figures are from 344a5a1, which had 22 of them. The simulator stops at about ten failures,
and uses only the options that each patch names; the first failing seed must pass without the bug.

| Bug | Simulator: runs that failed | First complaint | On real mounts |
|---|---|---|---|
| A store replies before its fsync | 15 of 16 | The audit never ends | After a blackout, `fsck` finds files lost |
| A replica replies before its fsync | 15 of 15 | A sound disk has forgotten | The same |
| A recall skips one holder | 15 of 15 | `CloseSaves` | `FsyncSaves`, and many others |
| A new manager does not wait for its roll | 10 of 434 | `FsyncSaves` | `FsyncSaves`, and six others |
| An old disk votes | 14 of 19 | A replica lacks what it acknowledged | The same |
| A commit is applied twice | 14 of 25 | `NoErrors` | `NoErrors` |
| Checksums are skipped | 14 of 25 | `CloseSaves` | `CloseSaves`, `RightBytes`, and two others |
| A segment is freed without the fence | 10 of 450 | `NoErrors` | `fsck` finds files lost |
| An unlock does not save first | 10 of 42 | `Locks` | `Locks` |
| An unlock frees too much of a range | 10 of 146 | `RangeLocks` | `RangeLocks` |
| `O_TRUNC` spares small files | 12 of 40 | `Rewrites` | `Rewrites` |
| A hole of many extents is only begun | 10 of 132 | `Holes` | `Holes`, `Copies`, `NoErrors` |
| `SEEK_DATA` skips the rest of an extent | 13 of 38 | `Holes` | `Holes` |
| A symbolic link's name is not recalled | 10 of 420 | `Symlinks` | Not run |
| An absent node's deleted files go after eight minutes | 10 of 39 | `NoErrors` | Not run |
| A node's word that it has a file open is ignored | 10 of 381 | `NoErrors` | Not run |
| A clean stop saves nothing | Its stops are not judged | | `StopSaves` |
| `O_DSYNC` is ignored | It has no mount | | `FsyncSaves`, `Mappings` |
| A recall drops dirty pages | It has no pages | | `Stores`, `Mappings` |
| The kernel is not told of growth | It has no pages | | `Copies` |
| A recall leaves rights in the kernel | It has no kernel | | `Permissions`, `Attributes` |
| The guard drops no pages | It has no guard | | `Mappings` |

The old disk and the replica's missing fsync are caught by counters in larkfs itself, before any client has seen a wrong answer.

At first the real mounts missed four of the first eight, and "caught" a fifth only because a starved cluster never settled. One miss was the
checker's fault: a watcher reopened its file every 0.3 s, and so stalled on a paused node before the lease had ended. The others needed
aim: a load of appends, more cuts, or faults that outlast the cleaner's 8 s. The patches' headers now give those options.
In the second audit they missed three once more (the guard, the fence and the early unlock), until those were aimed better still.
In the third, the stop that saves nothing was missed in three runs of five, because any other writer's `close` saves the whole file. With one writer a node, it is caught.
So a short run of the drills is weak evidence about narrow races. The simulator is the better net for those.

### The whole set, after the fixes since d214d2e
There were 81 planted bugs, of which 14 were new for the rules against lost data. All were run on a very busy host, between 7cc8c47 and the commit that records this.
To save 81 builds, they were compiled into one debug program, in which a variable of the environment chose each changed function's body. So `lab/sim/planted/run` itself was not run, nor its new `Cases`.
The simulator was stopped at its first failure, and that seed had to pass without the bug.

| Check that a patch names | Patches | Caught at once | Caught in the end |
|---|---|---|---|
| A Rust test | 45 | 42 | 45 |
| The simulator | 22 | 19 | 22 |
| The drills | 21 | 18 | 21 |
| The differential test | 5 | 5 | 5 |
| A scenario, or a script of `lab/bugs` | 8 | 8 | 8 |

- `rights-change-under-intents` showed a hole: no test caught it. A transaction now lets go of its intents when it has to wait, so the window is very short. A unit test of the shard now holds the rule.
- `guard-sleeps` applied but did not compile, which `make lint` cannot see. `small-files-not-emptied` sat in code that the mount does not reach, since the kernel truncates by a call of its own. Both were remade.
- The drills missed `unlock-too-much` in 739 checks of ranges. Its header now asks for more rounds, with which they caught it 13 times.
- The simulator caught `reply-before-fsync` and `free-without-fence` as lost data, which the script's verdict passed over. `orphans-reaped-early` was caught by seed 7, after a first run had been cut short.
- Two new patches planted nothing at first, because a second mechanism covered for the one that they broke.

### The rules against lost data
`lab/posix/scenarios/jobs.py` runs whole programs on two nodes that are paused, cut off and killed in turn, and on a full cluster. `make test` runs it, and none of its rules depends on time.
It is apart from `lab/check`, whose workload must also run in the simulator, which has no processes. Each row's planted bug was seen to break the rule in that row.

| Request | What must hold | Planted bug |
|---|---|---|
| An exit without a close, with and without threads | Another node reads the whole frame. | `exit-does-not-wait` |
| `fsync` through another descriptor | The same, also if the node has restarted since the write. | `fsync-needs-a-writer` |
| A lock that guards another file, whose holder or its child writes, or is killed | No two confirmed counts read the same number. | `unlock-saves-one-file`, `lost-locks-stop-nobody` |
| Killed calls | None lands on what was saved after its node had lost its lease. | `killed-changes-are-resent` |
| Refused writes | None lands once there is room. | `refused-writes-stay` |
| Stores beside writes in one page | Every confirmed byte stays. | `pages-are-written-whole` |
| Racing users | Whoever got a name in a sticky directory keeps it, and no former owner's `chmod` lands. | `managers-ignore-the-sticky-bit` |

It missed `changes-name-no-caller` and `restarts-forget-locks`, in one run each, so nothing has shown that its rule about former owners can fail. Directed tests catch both.

`databases.py` runs SQLite in the modes DELETE, TRUNCATE, PERSIST and WAL, and LMDB, under pauses and kills. Its second scenario, in which two machines keep trying to share memory, found [L25](bugs/L25-stale-shared-memory.md).
The modes MEMORY and OFF are not run, since SQLite does not keep those whole through a kill on any file system.

The simulator drains a node amid a seed's other faults (`sim --retire`). It restores several disks at once, and loses the council, in the seeded tests of `refounding.rs`, `restoring.rs` and `old_disks.rs`.
Those have power cuts and crashes of their own, but not the load and the faults of `larkfs-lab sim`.

## What the histories found
| Found on | What a program saw | Cause | Cured by |
|---|---|---|---|
| One host | Two winners of one `rename` | Linux answers by itself if both names lead to one inode | 670b355 |
| Eight machines | `link` failed with `ESTALE` | See [mount.md](mount.md) | 670b355 |
| One host, once in 1.2 million calls | Two winners of one `rename`, during a failover | A file moved there and back between the manager's two looks, and taken for two links; reproduced in [mount.md](mount.md). 9cf4e5c would have hidden it | 957ab48 |
| The simulator, once it no longer excused damaged metadata | After a blackout with two nodes missing, the cluster did not start | The scrub read neither the identity file nor the log's header, so their damage showed only at a start, as a third failure | 42db331 |
| One host, with no fault at all | `SIGBUS` in a mapping, within the size that `fstat` had just given | The kernel had not taken on the file's growth | 6b1c53b |
| One host, full disks, the new `Stores` rule | A store to a mapping was lost, and `close` returned 0. Other programs' reads failed with `ENOSPC` | The kernel's write-back was refused for space. Linux gives that error to whoever next touches the file | 6c24159 |
| One host, no fault, once in a million checks; at will, once other calls raced with them | A stranger was let in or shut out by an old mode. `SEEK_END` gave an old size | The kernel throws away attributes that anything overtakes ([kernel-copies.md](kernel-copies.md)). A proposal to excuse it had been refused | fde71098 |
| `races.py`, with no race at all | A file's old owner could still `fchmod` it | The kernel checks ownership without asking | fde71098 |
| One host, the first faults under `Copies` | After a truncation elsewhere, `sendfile` went on giving zeroes past the end | The kernel throws away what a short page fill says, too | fde71098 |
| `races.py`, and then a history | `link` gave `ENOENT` for a file that had a name | The kernel counted one `unlink` twice | 17e45104 |
| `storm.py` | Calls of up to 13 s, with no fault | The first cure for those four waited in cycles | 17e45104 |
| One host, 377 looks through one descriptor | On a dead mount, `sendfile` went on saying that a file was empty | At what it takes for the end, the kernel asks nobody | 7b4b8770 |
| `storm.py`, 2 rounds in 3,564 | `sendfile`, a mapping and `SEEK_END` stopped short, after an `O_TRUNC` had raced with growth elsewhere | The kernel zeroed the size by itself, afterwards | 98969340 |
| One host, once in 963,415 looks at names | A `stat` saw a file under a name that it never had | See [the last check](#the-last-check-on-2531bd9) | 2531bd9e |
| One host, `kill-callers` | A program could not be killed | The same | Half by 2531bd9e |
| The simulator, 7 seeds in 1,600 with holes | `fallocate` gave `ENOSPC` on empty disks, after a blackout | Disks that had yet to report counted as full | d8cf9588 |
| The same, 6 in 6,000 | `SEEK_DATA` gave `ENOSPC` | It saved the file's writes first | 9f491957 |
| The simulator, 2 seeds in 600 with very old disks | Saved scenes went back, and removed names returned; or saved files were not there | A founder's first disk acted as a council of its own. Its first cure had left two ways ([old-disks.md](old-disks.md)) | ebe80fc2 |
| The simulator, 2 seeds in 54,000 | A healthy node lost its lock | Restarted seats answered but could not yet grant. The council took itself for steady, and ended every lease as soon as it had a chair | 45540cc |
| The simulator, seed 2041365 | `EIO` from a file that was not lost | Its last copy was on a node that had been given up on, and the heir's "I don't have it" was believed | 2b3f2a8 |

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
All are `larkfs-lab check`, on eight cores that other work kept busy.

| Code | Runs | Faults | Calls | Violations |
|---|---|---|---|---|
| Before 2b3f2a8 | 22 runs, on 5 to 12 nodes, roomy and full, with small files and large | 849 | 8,648,301 | Lost stores to mappings, the `SIGBUS` and the second pair of winners; 17 that were the checker's own |
| 2b3f2a8 | Four runs | 110 | 1,288,242 | 0 |
| The same, optimised as a whole | Three runs | 61 | 1,250,608 | 1, of `Permissions` |
| 344a5a1 | The first seven runs of the last check | 172 | 4,329,577 | 377 of `Copies`, all through one descriptor of a dead mount |
| 7b4b877 | All eight | 202 | 4,449,899 | 1, the checker's own |
| 66a0ffd | All eight, twice | 358 | 7,585,387 | 1 of `Namespace`, and a program that could not be killed |

### The last check, on 2531bd9
Each of these ran once, on six or eight busy cores. The build was `--profile sim`: optimised, with assertions. The checks of 344a5a1 and 7b4b877 used release builds.
```
larkfs-lab check --rounds 2 --nodes 7 --keep 200 --file-kib 1024
larkfs-lab check --rounds 2 --capacity 32MiB --keep 450 --may-fill --faults calm,kill,kill-leader,clean-stop,pause,suspend,two-down,three-down,\
kill-all,cut,kill-callers,one-way-cut,partial-cut,partition,slow-link,power-loss,blackout,flicker,disk-errors,stalled-disk,full-disk,key-change
larkfs-lab check --nodes 12 --workers 2 --pause-ms 20 --capacity 48MiB --file-kib 4096 --keep 500 --may-fill \
    --mix 3,5,0,0,3,4,1,6,1,1,1,1,2,2,1,4 --faults calm,calm,calm,calm,pause,cut,bit-flips,old-disk,old-image,wipe,retire,gone-for-good
larkfs-lab check --nodes 11 --workers 2 --pause-ms 40 --keep 20 --file-kib 20000 \
    --faults kill,pause,cut,two-down,partial-cut,blackout,power-loss,slow-link,stalled-disk,full-disk,flicker,bit-flips
larkfs-lab check --rounds 2 --workers 2 --mix 0,0,1,0,1,0,0,1,0,0,0,0,0,12,3,2 \
    --faults kill,pause,cut,suspend,one-way-cut,partial-cut,kill-callers,power-loss,blackout,clean-stop,stalled-disk,full-disk
larkfs-lab check --nodes 3 --file-kib 512
larkfs-lab check --nodes 18 --zones 6 --workers 2 --pause-ms 30 --faults key-change,forget,zone-loss,blackout,zone-loss
larkfs-lab check --faults clean-stop --rounds 30 --fault-seconds 1 --pause-ms 90 --workers 1 --mix 1,0,1
```
That is 202 faults of all 29 kinds, and 4,345,472 calls. The first line's disks were on a real disk, and the others' in memory. All eight returned to "ok", and then read everything back
with two nodes, one of three, or a zone down. 30,454 calls failed, each on a crashed node, for a lost lock, or for want of space. No rule was broken:

| Rule | Answers checked | Rule | Answers checked | Rule | Answers checked |
|---|---|---|---|---|---|
| `FsyncSaves` | 1,632,146 | `Copies` | 238,778 | `Attributes` | 450,530 |
| `CloseSaves` | 933,647 | `OwnWrites` | 6,634 | `Permissions` | 776,274 |
| `StopSaves` | 33,521 | `WriteOrder` | 100,688 | `OpenFiles` | 9,523 |
| `Mappings` | 379,822 | `RightBytes` | 1,368,159 | `Locks` | 7,533 |
| `Stores` | 104,226 | `Appends` | 4,187,861 | `RangeLocks` | 47,796 |
| `Rewrites` | 24,064 | `Namespace` | 563,302 | `NoErrors` | 2,584,263 |
| `Holes` | 30,151 | `Symlinks` | 399,149 | `Progress` | 77 |

**Each of the three checks before this one found a new bug,** all in what the kernel does by itself, and none that lost data. So one clean check does not show that the last has been found.
These two are from 66a0ffd.

**1. A `stat` showed a file under a name that it never had.** X held the file A.

| Node | Call | Seconds | Answer |
|---|---|---|---|
| 10 | Rename X to Y | 432.085 to .252 | Done. It moved P, as all later looks show |
| 8 | Rename P to X | .231 to .246 | Done |
| 10 | `stat` Y | .238 to .253 | **The size of A** |

The kernel looks X up before it sends the rename, and afterwards moves what it found, whatever the manager has moved. A walk that is already past the gate ([mount.md](mount.md))
then uses that. Now the rename waits for the old name to run out. A throwaway test that raced the two renames saw such a file 82 times in 24,328 rounds before, and never in 15,441 after.

**2. A program on a node that was cut off could not be killed in 30 s** (`kill-callers`). It had a page fault, an `mmap` and a `sendfile` under way. A fill waits out a lapse with its page
locked, and `mmap` waits for that lock with no regard to signals. A killed program's own fills are now given up. **That cures only half.** Behind the fill of a program that
lives on, the `mmap` still cannot be killed until the node is back; we saw that, and list it as not promised. The drills kill all of a node's programs, so they do not meet it.

`storm.py` ran 18,497 rounds on 66a0ffd with no disagreement. On 7b4b877, `races.py` passed at eight to thirty times its usual length.

On 7b4b877 one run failed because a rule was wrong. A descriptor from before a crash of node and guard was served from the kernel's pages for a while, and then rightly got `ENOTCONN`,
later than the 2 s that the rule allowed. The rule now asks when the descriptor was opened, as it does for mappings. Another read that change, and the same record was judged again.

**Times** were judged once, on 344a5a1, with eight cores to themselves and the disks in memory (`--stall-seconds 5`). The longest call on a spared node:

| Fault | With room | 87% full, and running out |
|---|---|---|
| None | 0.2 s | 3.1 s |
| A kill, a pause, a power loss or a failing disk | 1.7 to 2.0 s | 1.6 to 2.2 s |
| A cut | 2.0 s; one way, 2.8 s | 1.9 s; 3.0 s |
| A link of 2 Mbit/s | 3.8 s | 3.0 s |
| A disk that stalls, or that others fill | 0.1 s | 0.02 s |
| A clean stop | 0.23 s | 2.6 s |

The longest calls on full disks are saves that wait for room, and then fail. On overloaded cores it is worse: in the checks of 344a5a1 and 7b4b877 a slow link held a call for up to 7.3 s, and
a pause on full disks held a save for 5.8 s. A death on nearly full disks could then also mean `ENOSPC` for ten minutes, and the drills
accepted "full" after it. Neither is so any longer ([open-lists.md](open-lists.md)).

**The fuzzers.** On 344a5a1, one seed of 1,000 met an assertion in the cleaner (1ed51c15). On 7b4b877 the same seeds, with 5.1 million mangled messages, met nothing. The others
ran on 344a5a1 and found nothing: 2,000 seeds of Raft's messages, 50,000 mangled stores, and the records and ACLs.

### A hundred thousand seeds
`larkfs-lab sim --seed 2000000 --runs 100000`, the same seeds each time. It takes about twelve hours of one core.

| Code | Seeds that failed | |
|---|---|---|
| 9acbb4f | 10 | One wrong answer (adfa678), three repairs stuck on full disks, and six faults of the checks', listed above |
| c840108 | 1 | Seed 2086242 |
| b448f7d | 1 | Seed 2086242 |
| 6d85f61 | 1 | Seed 2041365: a read gave `EIO` while a node that had been given up held a needed fragment. Nothing was lost |
| 2b3f2a8 | 0 | With that fixed |
| 344a5a1 | 2 of the 70,000 that were run | Seed 2089500: a node began two incarnations, and its shards never settled (9842fa3). Seed 2073645: a read waited for ever on full disks (3365e56) |
| **3365e56** | **0** | With those fixed |

Seed 2086242 was a repair that found no room at 92% full ([room.md](room.md)). Each change gives the seeds new histories, so we also ran others on the way.
Of 54,000 at `7194311`, two found healthy nodes losing their leases (45540cc), and eight met the wait after a blackout that is listed above. Of 49,500 at
`c3c2bb3`, one found a failed sync taken for durable (e2d6f08). So a new bug has turned up about once in 50,000 seeds, and the next hundred thousand may hold another.

The last run made 164 million calls under 863,638 faults. It ended 116,632 leases, gave up on 4.6 million Raft leaders, rebuilt 3.0 million
fragments, and compacted 3.7 million segments.

Two failures with other options were not cured then, both on full disks of 8 MiB. `--seed 7510215 --nodes 3 --stragglers 3000` found no room to mend one damaged fragment;
such a fragment is now mended in place. At `13fddee`, a save in `--seed 7400092 --lone-fault 8` took 5.02 s; that seed has another history now. Neither gave a wrong answer.

### Sweeps after loss, sickness and capacity were added
Both used a mix of options: the default, three nodes, stragglers, lone faults, sick machines and mangled messages.

| Code | Seeds | Failed | What they were |
|---|---|---|---|
| e04d7a7 | 25,600 | 64 | About forty lost data when three machines got their real disks back. Others: a node halted when its scrub raced with a compaction, two healed nodes lost their leases, and two panics on mangled answers. All those were cured. The rest were on full disks. |
| d1b445b | 15,520 | 13 | None gave a wrong answer. They are listed below. |

| Seeds at d1b445b | What failed | Since then |
|---|---|---|
| Six of 480 with `--cramped --lone-fault 8`, such as 3201470 | The five that were looked at had a save of 5.2 to 6.1 s. | Cured in ba482ca, and held by `one_fault_on_nearly_full_disks_stalls_no_save_for_over_five_seconds`. The longest call in 300 seeds took 4.96 s, so there is little to spare ([overfull-disks.md](overfull-disks.md)). |
| One with a hung disk among full ones | A call took over 5 s. | **It is open.** With `--sick --lone-fault 14`, seed 165 has had saves of 5 to 13 s, and seed 39 a call of 5.9 s at about 4c64865. |
| `--sick --seed 3401013` | The scrub did not read the store's table of cells, so a bad sector there stayed unseen until a blackout. | Cured in 92a6b5e, and held by `the_scrub_mends_the_tables_that_only_a_start_would_read`. |
| `--seed 4000061` and `--sick --seed 3401127` | After a loss was accepted, status went on counting a fragment or two as being rebuilt. | Cured in 92a6b5e, and held by `a_copy_that_can_never_be_handed_in_does_not_count_as_being_rebuilt`. |
| `--seed 4104047`, and by its symptom `--nodes 3 --stragglers 3000 --seed 3112127` | Two seats came back with empty disks, and a third then found its metadata damaged. | **It is open.** Nothing can yet found a council again, so the nodes wait. |
| `--nodes 3 --stragglers 3000 --seed 3116105` | A node whose connections were held up took its link for sick, and lost a lock. | Cured in c052fc9, and held by `connections_that_are_held_up_cost_no_healthy_node_its_locks` ([starved-or-sick.md](starved-or-sick.md)). |

A later sweep, at 89e5c2f, gave no wrong answer either. These seeds failed:

| Seeds at 89e5c2f | What failed | Since then |
|---|---|---|
| `--heavy`, 5091098 and 5095020 | Three of the council's five disks were lost, as in 4104047. | **It is open.** |
| `--heavy`, 5095013 and 5115017 | The cluster never became healthy, because shards had no room. | Both pass after 99c97f9, but their histories have changed. **The class is open** where metadata alone fills nearly every disk: `--cramped --heavy --seed 3600220`, one seed in 40. |
| `--heavy`, 5035088 | A call never returned, while snapshots were refused for lack of room. | It passes after 99c97f9, whose test is `fragments_make_way_for_a_replica_that_has_no_room_to_catch_up`. |
| `--lone-fault 8`, 5053061 | A call took 5.9 s. | It passes after ba482ca, with another history. |

At 4b6c938, one seed of about 1,200 failed, and **is open**. Seed 5911259 has cramped disks and flipped bits, and never became healthy: at 93% full it had no room to rebuild in.

The differential test ran at d1b445b on sixteen machines, with 25,000 calls a seed. 465 seeds passed, with 11.8 million calls, 2,853 pauses and gaps of up to 94 s. **Four failed**
([differential.md](differential.md)), and 43 had not ended when the run was stopped after seven minutes.
At 89e5c2f, under the narrower allowances, it made 10.8 million calls and found **two more wrong answers**. They were cured in 61acea5 and c927b8d, each with a scenario.
No run of ten million calls has yet been free of failures.

### An independent check, at 4b5a929 and 7da96cd
Somebody who wrote none of the code listed the promises, recorded clients under faults, and judged the records, on development builds and a very busy host.
`larkfs-lab check` made 3.19 million calls under 113 faults, on 3, 8, 12 and 18 nodes. A second recorder, written for this check, added 579,000 calls under 114 faults.

Saves, their order, right bytes, names, locks and permissions all held. So did deleted open files on disks that were 86% full, where the slowest save took 2.1 s.
At a peak with a kill, the slowest save took 2.9 s. There were **six violations**:

| | What was seen | Since then |
|---|---|---|
| 1 | Mappings on a paused node showed data up to seven saves old, in 163 looks, while its guard was out of threads. | Cured in 198b152 for a node that runs as root, and held by `pages_behind_many_unanswered_fills_and_dirty_pages_are_not_stale` ([guard-handles.md](guard-handles.md)). |
| 2 | After two pauses a second apart, every read of one growing file hung on that node for over a minute. | Cured in f64ed4d, and held by three scenarios in `lapses.py`. A rarer form gave zeroes, and can now give `EINTR` or `SIGBUS`, which is a known bug ([overtaken-trims.md](overtaken-trims.md)). |
| 3 | A node with 5,000 mapped files never recovered from one pause. | Cured in a7e36f4, and held by `many_files.py`. It recovers in 1.2 s ([sizes-and-pages.md](sizes-and-pages.md)). |
| 4 | An append after a pause left the position near 2^63, and truncating there saved that size for the whole cluster. | Partly cured in 198b152, and held by `appends_keep_their_positions_through_a_lapse`. The position is still wrong with `RWF_APPEND`, after `fcntl` has set `O_APPEND`, or once a waiting appender has been killed. Such a truncation is refused. |
| 5 | One look through pages failed with `EINTR` on a healthy node. | Partly cured. Commit cdef78c removed three causes, and `resizes.py` holds two. The one that fits this record was reasoned and could not be provoked. A race with an append remains a known bug ([resize-races.md](resize-races.md)). |
| 6 | Among three nodes, status did not name a node in a crash loop within 180 s. | Cured in 022e606, and held in the simulator by `a_crash_loop_is_quarantined_however_often_the_others_crashed_before_it`. |

The check did not cover the package, the bound on a node's turns, `accept-loss`, the limits of 5 s and 500 ms, or a real loss of power. It has to be repeated after these cures.

A second such check began on separate machines with real losses of power, on c487924 with the queue of small writes added. In 3.9 million calls, saves, their order, names, locks and owners all held. Further runs also passed, with blackouts and partitions (2.4 million calls) and with `--cached-reads` (2.2 million).
Among three nodes, a crash loop was named in 4 s. The check found **three violations**:

| What was seen | Since then |
|---|---|
| A descriptor that got `O_APPEND` from `fcntl`, and made its first append on a stopped node, was left with a position near 2^63. | It is open, and is listed as a known bug. |
| During a clean stop the mount went on answering writes after its last flush, and over a megabyte of them was dropped. | Cured in e16275d, and held by `every_write_that_is_answered_during_a_clean_stop_is_saved`. |
| One node stored a byte to a mapping without `msync`, and another then saved over the file. The page's other 4,095 old bytes came back over that save, with no fault. | Mostly cured in e66f10c, and held by `an_unwritten_store_does_not_undo_the_rest_of_another_nodes_save`. **Three narrower forms still lose saved data**, and are listed as a known bug ([written-pages.md](written-pages.md)). |

That check was repeated on ea94f31, with 3.8 million calls under 28 faults on eight machines, which included nine real losses of power, and 5.9 million calls under 239 faults on one host. The machines' clocks differed by
up to 27 ms, so their records were moved to one clock and judged with 4 ms of slack. It found no further violation, and the longest call on a spared machine took 3.1 s. It did not cover the package, `accept-loss`,
zones, a real sleep or nodes that are not root. Three small fixes have landed since, so it has to be repeated once more. [differential.md](differential.md) has the runs of ten million calls.

Of 29,360 simulator seeds on ea94f31, 16 failed, and none with a wrong answer:
- Ten on full disks never became healthy: 6010265; `--sick` 6092165; `--heavy` 6022480, 6060560, 6090275, 6091521, 6092674, 6092962, 6102195 and 6111713.
- Three on full disks had a save of 5.1 to 5.8 s, with `--lone-fault 8`: 6031486, 6032821 and 6051477.
- Three never started again after their disks were emptied: 6081997; `--sick` 6081778; `--nodes 3 --stragglers 3000` 6092514. That was the loss of the council's majority ([L18](bugs/L18-the-council-is-gone.md)).

Two tests were changed after the sixth audit. The author of that check, who wrote neither change, found both no weaker: the differential test keeps the time of a directory's removal when a failing call
names it later, and `names.py` also requires that a refused `chown` leaves a program its capabilities.

### On separate machines
Eight virtual machines, each running a node and `larkfs-lab check record`. A power loss there drops unsynced writes.

| Code | Faults | Calls | Result |
|---|---|---|---|
| Before 3a37dc9 | Power loss and partitions | 124,218 | No loss, no stale read; longest call 2.1 s. One violation: `link` gave `ESTALE` |
| 4688fe0 | 19 in five and a half minutes | 483,783 | No violation, and no call failed. `fsck` clean, status "ok" |
| c840108 | The same 19 | 508,184 | The same |
| 2b3f2a8 | 17 in six minutes | 912,021 | The same, under the 17 rules of that time |
| 344a5a1 | The same 17 | 1,450,658 | No violation of 20 rules (nothing was stopped cleanly). One call failed, as a fault allows. `fsck` clean, status "ok" |

All but the first had two cores a machine. The second and third ran on Linux 6.18 and 7.3. Their faults were six power losses of single machines (two at once, one
silent, one with the disk wiped), two of all eight (once with two machines 20 s late), seven partitions (one way, partial, 3 to 5 and 4 to 4),
a pause, a lossy link, a disk of 20 operations a second, and a clock set a day ahead and back.
The longest call on a spared machine was 1.7 to 2.3 s for a death, a cut, a pause or the lossy link, and 3.0 to 3.1 s when one machine could send but not hear.
The last two runs had no jump of a clock, one partition fewer, and a third blackout, on disks slowed to 200 operations a second. Their times were not looked at.

The machines' clocks differed by up to 21 ms. I measured that ten times a second, moved all records to one clock, and judged with
`--skew-ms 3`. So anything that was stale for less than 3 ms would have gone unseen.

## What is still not checked
- Torn writes within a block, and single failed calls on a disk that then carries on, happen only in the simulator.
- `make test` judges times only in the simulator, since a busy host would make a limit meaningless. On a quiet one, use `--stall-seconds`.
- A `sendfile` or `copy_file_range` that overlaps a change is not judged, as it takes a page at a time.
- Calls that only an owner may make are in `races.py`, which runs while managers fail, but not while the caller's own node does.
- A lock that is refused for nothing goes unseen for 30 s after a fault, since a harmed node's lock may rightly linger.
- The drills' power cut keeps whatever had reached the loop device, so they cannot see a missing flush of a disk's own cache. The simulator can.

## Seeds and stalls after the fixes for lost data
At `23817c4`, 250 new seeds ran with each of no option, `--sick`, `--nodes 3`, `--nodes 4`, `--retire` and `--heavy`, from 9110000 in steps of 10,000. None gave a wrong answer.
Two with `--heavy` never became healthy on cramped disks, 9160107 and 9160154. That is the symptom of B4, but neither has been traced. The same 250 seeds, with their other histories, all pass at `d214d2e`,
so B4 may have become more likely. `a_repair_ends_while_shards_have_no_room` keeps them.

At `54e34a5` both drills of `make test-stalls` passed once, on a host that was not quiet. The longest call took 3.8 s, and the longest of a bystander 0.17 s.
At `1a80fc7` all of it passed once, on a nearly quiet host and without link-time optimisation. Those figures were 3.5 s and 0.08 s, and losing a node cost readers of hot tiles 1.2/N.

## `make test` on an overloaded host
Two runs were made while other work kept the host's load between 300 and 500, on 32 cores.
- At `6bee3b7`, a stranger to a lost lock was refused ([S7](bugs/S7-a-look-at-an-epoll-hung-the-node.md)), `sendfile` gave zeroes (W25), and a drill did not expect the refusals of W19.
  For the first two, races that give those very symptoms were reproduced and cured. That they were the causes is inferred.
- At `0d71a95`, two nodes of `deep_working_directories.py` lost their first leases within 0.2 s of each other. That was in the first half minute of the case, while all suites were starting, and four minutes before its tree was finished.
  With the whole tree, its node was never held for over 0.04 s. So this is taken for B7, which is an inference from the times. The case was then left unchanged.

It failed in the same way in a later run, at a load of about 300. Status named two nodes as silent while two were still joining, and the silent ones took new leases 10 s later. Neither was the sleepers' node, which was never held for over 0.07 s.
Since then, a cluster that loses a lease as it forms counts as not set up.

That run had 16 cores, on a host that was busy with other clusters, and was stopped early. Two scenarios about locks and the drill on full disks also failed in it, the first of them amid many lost leases.
So did `disks_and_retiring.py 12` and `restores_and_gone_machines.py 4`, which had nodes go down within the same few seconds. Other clusters on the host stalled at about that time. None of these was traced, and none failed in the later runs on 32 cores.
The runner now keeps the nodes' logs of a case that fails.

`make test-package` failed once at `7cc8c47`, because the guards of other clusters on the host had traced a container's systemd, and so all its programs ([L14](bugs/L14-dirty-pages-of-a-paused-node.md)). It passed at `87f944a`, which has the fix.

## Seeds from 27,000,000
30,000 new seeds were wanted, and these are the first 9,080. [The rest](#seeds-from-27012000) ran later. They took turns, ten at a time, at twenty mixes: none (twice), `--sick`, `--heavy`, `--retire`, `--fuzz`, `--nodes 3`, `--nodes 4`, `--zones 6 --nodes 18`,
`--stragglers` of 3 and 8 s, `--lone-fault 8`, `--sick --lone-fault 14`, `--faults BadPaths,Kill,Partition,Pause`, and six combinations of those. **None lost data or gave a wrong answer to a program.** Every failure was traced.

| Code | From | Seeds | Failed |
|---|---|---|---|
| 7cc8c47 | 27000000 | 3,930 | 5 |
| ca8928b, before it was rebased | 27005000 | 1,880 | 2 |
| c02873d, before it was rebased | 27007000 | 1,340 | 0 |
| 756d4f6 | 27009000 | 1,330 | 1 |
| b05fa11, with wider copies of scraps | 27011000 | 600 | 1 |

| Seed | What failed | Cause, and what was done |
|---|---|---|
| `--nodes 4` 27001471 | Two idle shards had no manager. | An old disk lacked their replicas, and told nobody. Cured ([H5](bugs/H5-no-leader.md#a-disk-from-before-it-had-the-replica)). |
| `--retire --stragglers 1000` 27002374 | Status said `ok`, but the cluster could not do without two nodes. | One node was held back for no good reason. Cured ([B1](bugs/B1-status-better-than-the-truth.md#five-nodes-of-which-one-has-no-duties)). |
| `--retire --stragglers 1000` 27009371 | Status stayed `degraded`, and asked for `accept-loss`. | Three machines of six came up as new nodes within 13 s, one of them after its drain. Their last two were held back, as the guide says, and the verdict is true. Nothing was changed, so such a seed still fails. |
| `--sick --lone-fault 14` 27003495 | A save took 6.9 s. | The cleaner waited for a hung disk. Cured ([B5](bugs/B5-long-saves-on-full-disks.md#three-more-causes)). |
| `--heavy` 27006282, and with `--sick` 27000993, 27002796 and 27011193 | The cluster stayed `full`. | Metadata had filled most disks. That is [B4](bugs/B4-repair-never-ended.md), which is open. |
| `--stragglers 8000` 27005531 | A write had waited 24 s when its program was killed. | The rule takes a network for calm although all its connections keep stalling for 8 s. Other calls of that run returned after 22 and 31 s, so we infer that this one would have too. The rule is unchanged. |

A few batches with three to five zones were begun by mistake, and are not counted. Two of their seeds failed once a whole zone of three or four nodes was down, which nothing promises to survive.

**Of the failures that were never explained,** the lease that once lapsed in the test of cold metadata did not lapse on any of its seeds 5 to 404, at 756d4f6. It is not explained.
Nor is the call of 5.1 s behind a hung disk, which was on real nodes. No other was looked at again.

## Seeds from 27,012,000
Another 21,000 seeds ran with the same mixes, which makes 30,080 in all. 14 of them failed. **None lost data or gave a wrong answer to a program,** but one left a shard without a manager for good.
17,290 ran at 39f5a78, which has none of the fixes below, and 12 of those failed. The last 3,710 ran at 8a383e4, and two failed. That commit has all but H18's, and has the cure of B5 that was later undone.

| Seed | What failed | Cause, and what was done |
|---|---|---|
| `--sick --lone-fault 14` 27022692, 27022899 | Reads took 7.3 and 7.7 s. | Both ended within 5 ms of a hung disk's quarantine, as in 8500251, where we traced that to data that had moved. We infer the same cause, which is cured ([B5](bugs/B5-long-saves-on-full-disks.md#four-later-causes)). |
| `--sick --lone-fault 14` 27014690 | A save took 5.1 s. | Each segment waited for deletes anew. The cure refused data that fitted, and was undone (B5). |
| `--heavy` 27013687 | A repair never ended. | It did not use the margins of other disks. Cured ([B4](bugs/B4-repair-never-ended.md#the-margins-of-other-disks)). |
| `--heavy` 27013082; `--nodes 4 --retire` 27023580 | The same. | There was no room ([B4](bugs/B4-repair-never-ended.md#what-is-left)). |
| `--heavy --sick` 27026397 | The same. | Metadata had filled five disks of seven. Four of those had free margins, which that commit could not use for another disk's repair, so we infer B4's cured form. The cleaner had also left 4.7 MB of garbage, and we did not trace why. The seed passes at 8a383e4, with another history. |
| `--heavy --sick` 27030994, 27032797 | A repair never ended, and a replica stayed behind. | Both ran at 8a383e4. The disks were 120% and 114% full. In the first, all nine were past their limits, margins included, and in the second all but one. There was no room ([B4](bugs/B4-repair-never-ended.md#what-is-left)). |
| `--fuzz` 27024714 | A node panicked in a read. | By reading the code: a mangled window of an extent map that ended before the read began made the plan go backwards. It no longer can. `a_window_of_extents_that_ends_before_the_read_begins_is_passed_over` shows that. |
| 27013702 | An `fsync` failed. | It rightly reported the writes of a program that was killed while its node was away. The rule for that did not know the simulator's words for the error. The check is mended. |
| `--nodes 4 --retire` 27019387 | `ENOSPC` at 83% full. | The check counted two nodes that were cut off. The other two were 103% full. The check is mended. |
| `--nodes 3 --sick --stragglers 1000` 27028560 | One shard never got a manager again. | A quarantined voter of three was removed before its successor was promoted (`plan_change` in `replica/group/steering.rs`). One of the two that were left then lost its disk. Cured ([H18](bugs/H18-a-shard-was-left-with-one-voter-of-two.md)). |
| `--stragglers 8000` 27020334 | The last audit did not end in 120 s. | Two nodes of six were down, all connections kept stalling for 8 s, and there were 144 elections in 80 s. Both audits were still advancing, so we infer that they would have ended. Nothing was changed. |

## The guide's procedures on real nodes
`operations/disks_and_retiring.py` and `operations/images_and_moves.py` follow [the guide](../docs/operations.md) step by step. Each passed at its first run on 3, 4 and 12 nodes, and no step had to be changed.
- The first gives a machine a data disk, boots it without, mounts the disk again after a stop and under the running node, and gives machines a new image. It then adds a machine, and retires the first.
- The second gives every machine a new image in its turn, starts a clone, carries a disk to another node, forgets a dead machine, and kills all at once. `make test` runs it on 4 nodes.

After each step status must say `ok`, and every file must read right. The nodes shared one host, so a disk was a bind mount, and the clone was known by its path and not by its hardware.

## The guide's procedures for backups and `accept-loss`
Two scripts in `lab/bugs/scripts/operations` follow them on 3, 4 and 12 real nodes, and read every file back after each step.

| Script | Procedures |
|---|---|
| `backups_and_new_images.py` | Backups with `cp -a`, all at once and in turn. Restoring one machine, all from one stop, and all from different ages. New images on most seats. |
| `restores_and_gone_machines.py` | Backups with `tar`, without the file `machine`. Restoring as many as catch up, and all but one. Another key. `--gone` with and without a council, on both sides of a split, and joining those. |

All six runs pass, and so does `lost_shards.py` on 12. Within a lease's time of losing the council, the command can fail with "the council has no leader", and works when run again.
The guide said nothing of trying backups out, and doing so could [stop the real cluster](bugs/L18-the-council-is-gone.md#third-review).

`running_copies_and_swapped_disks.py`, which is now only in the history, had the rest, and took three minutes. It copied nodes that run, with a packing and reboots during the round, and restored them. It then swapped too many disks back at once,
started a second node on each that was taken out, and retired those. It passed on 3, 4 and 12 nodes, but did not at first:
- On 12, `accept-loss` [named files that were coming back](bugs/L18-the-council-is-gone.md#long-rounds-restarts-and-machines-that-run-on). That is fixed.
- On 4, the last second node could not be drained, because those nodes had widened the groups. The guide now says what to do.
- On 3, the council once did not come back within three minutes of starting the second nodes, though those had two of its three seats. Both had been vouched for, and waited for a lease.
  It did not recur in 24 more runs of that step, 23 of them with full logs, nor in 40 seeds of `and_so_does_the_council_if_they_had_most_of_its_seats`.
  A reviewer traced it to the program being replaced during that run, by a build in which `Lodging`, and so `Enrol`, had one more field. The first node ran on, and could not decode the enrolment of any process that started later.
  In every other run the chair logs the old disks' enrolments within 0.2 s of their start. In that one it logged none, though it had just committed a change, and other runs were begun from the same path 4 s earlier.
  The replacement itself is inferred from those times. But with the two builds mixed at that step, the first try failed with the same status and the same lines in all five logs, and with one build it passed.
  Released builds cannot be mixed so, because they compare their wire versions.

## Real programs and hostile reading, again
A reviewer ran thirteen kinds of job as an ordinary user, each on three mounts of five nodes, and checked every result: `make -j` with two linkers, git, rsync, tar and `cp -a`, vim, `oiiotool`, pipelines,
`>>` logs from three machines, `flock`, programs that run from the mount, a tree that is moved under its user, and Python's `shutil`, `logging`, `tempfile`, `multiprocessing`, `mmap` and SQLite.
About 80 ran with no fault, 160 while another node was paused, cut off or killed, and 240 while their own was paused or cut off. Nothing was lost, wrong or hung. The only failures were four renames of a log whose writer was away, which is B9.

Reading the client's and the manager's changes, and aiming at them, found [L26](bugs/L26-a-live-program-lost-writes-with-a-killed-one.md), [W21](bugs/W21-waiters-failed-with-a-neighbours-lock.md) and
[B11](bugs/B11-a-frame-that-was-rendered-again-was-held-back.md). Each takes a second program, or a second try, beside the one that the fault hits. The checks of rights, the reclaiming of locks and the withdrawal of changes were only read, and gave no suspicion.

Dropping a node's address on the loopback device is only half a cut, since the connections that it makes come from 127.0.0.1. It loses its lease, but its commits can still arrive.
So it was for 90 of those 240 jobs and for the other node's cuts. The rest also dropped what the node's group id sent.

## A farm's programs after the last fixes
A reviewer ran about 18,000 short jobs on five real nodes, in nine runs at `afea76a`, `1f07574` and `3d0e53d`. Two runs had no fault. The others had 84 in all, one at a time: pauses of 0.5 to 6 s, and kills and clean stops with a restart.
No link was cut, no disk was full, and all but one kind of job ran as root. The jobs were:
- shell redirections, `tee -a` and Python's `logging` to shared logs, which were also followed, truncated and rotated, and counters under `flock(1)` and `lockf`;
- jobs that were killed and run again on another machine: in place, through a mapping, after emptying the file, and under a temporary name;
- `cp -a`, `mv`, rsync, tar, git with `gc` and `fsck`, `make -j` with two linkers, `dd` into one file from three machines, and a cache that renames its files into place;
- Python's `mmap`, `multiprocessing` and `shutil`, SQLite in its six journal modes (`memory` and `off` only with no fault), LMDB, and seven ways of saving a document, with vim, `ed` and `sed -i` among them.

No confirmed byte was lost, no answer was wrong, and nothing hung. A watcher that looked twice a second saw no call on a healthy node wait for 5 s, leaving aside waits for locks. With no fault there was no error.
Errors on a node that was being killed or stopped were counted, and not examined. Paused nodes gave three, in jobs that held locks, and one of those was SQLite's "malformed", its word for `EIO`. The databases were sound at the end.
Healthy nodes gave three errors, all `EIO` from `mv`. The same two kinds were then aimed at in twelve rounds, and are no worse than before:

| `mv` gave `EIO` for | At `90cc7d9` | At `1f07574` |
| --- | --- | --- |
| a log whose writer's node is paused (B9) | 8 of 12 | 6 of 12 |
| a second run in place, whose first stored to a mapping and was killed on a paused node ([L28](bugs/L28-a-killed-job-landed-on-its-second-run.md)) | 9 of 144 | 11 of 144 |
| the same with plain writes | 1 of 72 | 0 of 72 |
| the same if the file is emptied first | 0 of 72 | 0 of 72 |

The README had the second only as a guess from the code. `outside/second_run_through_a_mapping.py` now shows it, as it did in 8 runs of 8 on busy cores.

The same reviewer judged the 13 tests of `ccb8482` and `ec1585b` that are expected to fail, and saw no way for them to fail CI by chance. The six in Rust use no real clock or node, and each failed as expected.
Six scripts showed their bug at the first try in 5 runs of 5 on busy cores. So did `security/many_mounts.py`, whose mounts take locks of the whole host: beside it, another namespace waited at most 80 ms to read its
table of mounts, and 28 ms for a `stat`. By reading, a node of another suite reads the large table only as it restarts, and only if one of its locked files has the same inode number. That would cost it about a second.

## The original reproductions, run again
All 74 scripts that first showed the bugs of the L, S, H, W and B tables were run unchanged on 39f5a78, with the debug program on a very busy host. 67 no longer show their bug. These are the others:

| Script | Result | Why |
|---|---|---|
| `writes/exit_cannot_be_killed.py` | Shows | H12, a known issue. |
| `record/stale_on_absent_node.py` | Shows | W4, a known issue: `getcwd`, `FIONREAD` and a new owner's `fchmod`. Mappings and `sendfile` were right, or failed. |
| `metadata/later_fsync.py` | No verdict | Its program now gets `ENOSPC` from `write`, and prints a traceback. The command ends with status 1, which is right. |
| `writes/refused_write_lands_later.py` | No verdict | Its setup needs a `write` to succeed on a full cluster, which was L2. The copy in `lab/bugs` uses a mapping instead, and passes. |
| `record/cached_read_short.py`, `security/stalled_cached_read.py` | No verdict | They need `--cached-reads`, which has been removed (W1). |
| `throughput/tiles_cost_of_a_node.py` | No verdict | The host was too unsteady to measure. B6 is a known issue. |

Nearby shapes found [L28](bugs/L28-a-killed-job-landed-on-its-second-run.md), [L29](bugs/L29-files-that-only-a-ring-has.md) and [S8](bugs/S8-waiting-writes-took-memory.md). These found nothing:
- Nine processes on three nodes made 67,000 random calls of some thirty kinds on a few shared files: with extreme offsets and times, two users, locks, mappings, moved directories, kills and pauses.
  No node crashed, nothing hung, all nodes agreed afterwards, and `EIO` came only after pauses.
- Twenty kinds of call on a file, a symbolic link and an empty directory that two nodes kept replacing by `rename`. Only `link` failed, with `ENOENT`, as it can on a local disk.

## Changes to tests since d214d2e
Each change to a test that existed before, with the verdict of somebody who did not make it.

- W12: the differential's `RemovedParent` is gone, and `RemovedInode` no longer covers directories, so it quotes a new sentence. No run can diverge any longer, and the code for that is gone. `a_working_directory_that_is_removed_elsewhere_is_empty` no longer accepts `ESTALE`,
  and also lists the directory. `known/long_read.py` can also use `preadv`, and now requires that no read is short.
  **Verdict:** stricter. Two allowances are gone or narrower, and the torn reads are counted as before. The only call that is newly left out is a `mkdirat` below a removed file that is no directory.
- W4: the case `stale_on_absent_node.py pause_node kill_node getcwd` is now two, of which the first is fixed. The differential keeps `WorkingDirectoryAfterPause`, since a guard on a busy host may be late.
  **Verdict:** stricter. Both faults still run, and one of them must now pass. The differential is unchanged in this.
- W11: the lab's clusters give `--risk-wrong-answers` when they lack root's privileges, as in `a_node_without_privilege_keeps_its_files_right`. `known/unseen_callers.py` is unchanged, and now ends at the node's refusal.
  **Verdict:** the option is sound, since a cluster with root's privileges never gets it. But the script passed if its node ended for any reason. Repaired: the node must give the process namespace as its reason.
  **Verdict on the repair:** stricter. Any other ending now counts as not set up, which fails a case that is marked as fixed.

- L11: the differential's `UnsavedStores` quotes a new sentence of docs/semantics.md, since pages are no longer written whole. What it allows is unchanged.
  The planted bugs `dirty-pages-dropped` and `stop-saves-nothing` were remade for the new code.
  **Verdict:** as strict as before. Both patches plant the same bugs (read, not run). `UnsavedStores` is still needed: another machine does not see stores until they are saved, a `munmap` beside an open descriptor
  saves none, and the kernel chooses their time. It is now wider than it need be, since it also calls `msync` before `exit` and `link`. `stores.py` covers those two.
- L13: `aio_writes` in `lab/posix/scenarios/asynchronous.py` now goes through `through_aio`, which can submit reads too. It makes the same calls.
  **Verdict:** as strict. It submits the same blocks, and checks each result.

- W4: `record/stale_on_absent_node.py` can run one group of its looks, and its four cases are split by group, so that each has a mark of its own. Every look still meets every fault.
  The planted bug `guard-sleeps` was remade for the new code.
  **Verdict:** as strict. The looks and their judgement are unchanged, and each pair of a look and a fault is still in some case.
- H11: the unit test in `guard/dirty.rs` matches the files that `take_excess` now returns with their pages, where it compared a set of inode numbers.
  **Verdict:** as strict. It still requires exactly file 2, and that two files are left.
- W4: `stale_on_absent_node.py kill_both fionread` was `fixed`, and is now `open`. It passed only because nobody inflated a file whose size does not change. The reserve guard now does, as the guard does in `kill_node fionread`.
  The rest of that case is still `fixed`, on two lines. The planted bug `guard-sleeps` now also tells the reserve that the work is done, which would otherwise hide it.
  **Verdict:** the script is as strict, and the mark is true. But this is a wrong answer that the reserve has brought in, in exchange for old pages, which were worse. The README names it under W4.
- W9: `writes/async_vectors_torn.py` has the new shapes `aio_batch` and `old_kernel`. It now skips empty lines, which only `aio_batch` writes. A torn or missing line still fails it.
  Where the limit on pages can be raised, `an_append_of_many_parts_stays_whole` no longer reaches `long_vectors.rs`. The case `aio_write old_kernel` does.
  **Verdict:** as strict. Only an empty line is skipped, and a record that is cut in two still gives a line that nobody wrote.
- L13: `kernel/ring_read_into_mapping.py` no longer excuses `EOPNOTSUPP`, and has two more shapes. `kernel/read_into_mapping.py` has the new case `workers_of_a_ring`.
  **Verdict:** stricter. No error is excused, and no shape depends on the kernel's version any longer.
- L8: `_through_ring` in `lab/posix/scenarios/asynchronous.py` now waits until its call has completed. `io_uring_enter` can return before that, and the helper then took an empty slot for a result of 0.
  That failed `writes/async_appends_in_a_pause.py` once. In 35 further runs, all of which passed, it returned early 19 times, presumably when the guard's tracing interrupted it.
  **Verdict:** sound. The helper was wrong, as it read a slot that the kernel had not filled. The write is submitted once, and its own result is judged as before, also if that is `EINTR`.

- L2: `a_lock_that_nobody_else_has_taken_outlasts_its_lease` makes one more write before each cut, because the first write after an `fsync` now waits for the manager. `writes/rename_elsewhere.py` waits for
  the node's return and 2 s more, in place of the extended attribute that is gone. Their checks are unchanged. The planted bugs `change-before-writes`, `losses-are-forgotten`, `small-files-not-emptied` and `stop-saves-nothing` were remade for the new code.
  **Verdict:** the checks are as strict, and the four patches plant the same bugs (read, not run). The first test's workload is easier, though: a node that is cut off no longer takes the first write
  after an `fsync` at once. That is a cost of L2's cure in availability, and gives no wrong answer.

- H14: `a_bystander_keeps_no_lock_from_before_a_restart` has two more bystanders for each kind of lock, and `holders_that_are_hard_to_find_change_nothing_after_a_restart` one more holder. Nothing was taken out.
  **Verdict:** stricter. Every earlier program is still there, and is judged as before.

- L2: `random_calls_agree_with_a_plain_file_system_while_nodes_are_cut_off` allows a `rename` or `link` to fail with `WritesLost`, and change nothing, while a node with no lease has that file, or one below that directory,
  open for writing. Nobody can tell that from `nor_is_a_file_renamed_into_place_whose_writer_is_still_away`, which demands the failure.
  **Verdict:** wider than it had to be, as the refusal was. It is narrowed below.

- L2: the checker's `NoErrors` allows a `Move` to be refused for lost writes if a blank scene of its pair was created, and dropped with no `close`, by a node that crashed or was away within five seconds
  (`refuses_a_file_left_open`, found by seed 40). Such a node may have accepted writes. Drafts that were closed get no allowance.
  **Verdict:** weaker, since a blank scene has lost nothing. It is narrowed below, and what is left is the open bug B9.

- L12: the new case `exits_as_its_lease_lapses` was marked `fixed` after one run. It then failed seven times, on what remains of L12, and is now marked `race`. The script is unchanged.
  **Verdict:** right. The case is new, its first mark was a mistake, and the README names what it shows. It is an open bug, and no cure.

- L2: the differential leaves out a `rename`, `link`, `fsync` or `msync` of a file, and a `rename` of a directory above it, while another node that has it open for writing or mapped is paused or only just back (`WriterIsAway`). Those may now give `EIO`.
  **Verdict:** weaker, since those files have been synced. It is narrowed below, and what is left is B9.

- L2: those three allowances now cover only a `rename` of a file over another, and the differential's `fsync` and `msync`. A file whose writer has merely gone can now be linked and moved to a free name, and its directories too.
  So `other_writers.rs` and `rename_after_a_crash.py` demand that those calls succeed, and that the new names replace nothing. The former refusals are demanded of a writer that has dropped writes.
  **Verdict:** the allowances are now close to B9's words. The differential's is still a little wider, since it counts every mapping, and every rename onto a name that exists.
  The two tests are weaker, since they demanded a refusal and now demand success: a half-written file can get a free name. That is a change of behaviour, and is the open bug W19. The tests from before L2's cure are unchanged.

- T5: `nor_with_four_times_as_many_nodes` was ignored. It now runs, unchanged, and is expected to fail ([open-bugs.md](open-bugs.md)).
  **Verdict:** stricter. Its body is the same, it must fail at its own assertion, and the test beside it still bounds both figures.
- H6: `a_backup_that_was_read_while_its_node_ran_catches_up` took any panic in ten seconds of the restart for its open bug.
  **Verdict:** weaker, since that hid the simulator's own checks too. Repaired: only a panic of the database or the replicas' storage counts.
  **Verdict on the repair:** stricter. Any other panic now fails the build.
  Since H6 was fixed, it catches no panic at all. The simulated disk now forgets a bad sector of a file that a rename replaces, as it did for one that is removed.
  **Verdict:** stricter. A file that is replaced by a rename gives up its blocks on a real disk too.
- L21: in `machines_that_miss_their_disks_one_at_a_time_can_go_back_to_them_together`, the simulated machines now tell that their disks are not mounted, as real ones do. Before, they could not be told from new images,
  which the test above it still covers. It also reads every file back now. `operations/missed_disks.py` is the same case on real nodes.
  **Verdict:** weaker, since the first shape still ends in `lost`, and no test demanded otherwise any longer. Repaired: it is back unchanged and expected to fail, as `machines_that_get_empty_disks_one_at_a_time_can_go_back_to_their_old_ones_together`.
- L18: `no_file_is_lost_that_moves_while_running_machines_are_copied_in_turn` tries ten seeds, among them its earlier one, which no longer showed the open bug.
  **Verdict:** stricter. The earlier seed still runs, and each of the ten must hold before the mark can go.
- L18: `restore_one_shard_from` in `refounding.rs` required that the council be founded anew. Whether it must depends on the seed's history, which a longer `Enrol` changed. It now does what `accept-loss --yes` does in either case.
  **Verdict:** as strict. Its two callers judge names and inode numbers, which must hold either way, and the tests in `restoring.rs` still require a founding.
- H6: the test of the identity's format required an error for every truncation. It now requires the right identity if the first record's fields are whole, and an error otherwise. It was `any_one_flipped_bit_is_survived_and_no_truncation_panics`, and its new name says so.
  **Verdict:** as strict. Every length still has exactly one right outcome, which is now compared in full, and the flipped bits are judged as before. The remnant must pass its checksum, so no other identity can come of it.
- W12: `a_read_whose_version_has_gone_ends_early` took an empty part or the old bytes. Under a new name, it takes the old bytes or the new ones, and no empty part. What it no longer forbids is expected to fail in
  `one_of_more_pieces_than_a_plan_holds_shows_one_version`.
  **Verdict:** stricter about short reads, and weaker about versions. The test that is expected to fail shows the limit on pieces, and not a version that has been cleaned away.
  Repaired: the former demand is back for that case too, as `a_read_whose_version_has_gone_shows_no_other`, and is expected to fail.
  **Verdict on the repair:** stricter. Both tests make the same calls, and the one that passes has kept its assertion.
- H13: the file in `operations/warm_sparse.py` now has 1 MiB of data in its middle, which `warm` must read. `packaging/test` joins by port 274, as the package now listens there.
  **Verdict:** stricter. An error, or a `warm` that reads nothing, now fails it too. The port is only a setting.
- `lab/bugs/run` gave a `fixed` case three tries if it could not be set up.
  **Verdict:** too weak, since many scripts say that of any exception, so a call that failed now and then was tried until it passed. Repaired: a failed system call gets no second try.
  A cluster that does not start, and a race that a script fails to arrange, still get three.
  **Verdict on the repair:** stricter. It only turns further tries into failures.
- S1: the planted bugs `change-before-writes` and `small-files-not-emptied` were remade to apply.
  **Verdict:** by reading, each plants the same bug as before.
- With the review of S5 and H9: the test of lock waiters in `greed.rs` has more assertions and a longer name. The unit test of `Allowance` no longer lets one handle exceed the whole bound.
  `busy_files.rs` shares its writers between two tests, and `kernel/uring_rename.py` its ring with another script.
  **Verdict:** as strict. The seeds, the writers and the limits are the same. No listing could reach the old case of `Allowance`, since one handle's own bound is lower, and a new test covers a handle that must give way itself.

**Removed with `--cached-reads`** ([W1](bugs/W1-cached-reads.md)). Each ran only with that option, or called code that only it used.
- `lab/posix/tests/scenarios.rs`: `cached_reads_are_never_stale_or_torn` and `cached_reads_harm_nothing_else`. The second repeated other scenario files, which still run without the option.
- `lab/posix/scenarios/cached.py`: `pages_that_outlast_a_close_are_used_only_for_the_same_version`, `no_read_is_torn_or_stale_when_another_machine_overwrites_the_file`, `nor_when_this_machine_does`,
  `nor_when_several_machines_resize_and_rewrite_it_without_a_pause`, `a_cached_read_follows_the_size`, `a_node_that_is_frozen_with_its_guard_serves_no_old_bytes`,
  `a_read_that_is_waiting_for_pages_when_the_lease_ends_is_not_torn` and `a_cached_read_fails_once_its_lock_is_lost`.
- `lab/lab/tests`: `cached_reads_on_paused_nodes_break_no_promise` and `mounts_with_cached_reads_answer_as_a_local_directory_does`.
- `protocol/client/tests/client/cached_reads.rs`: `a_change_waits_for_cached_reads_which_get_the_old_bytes_meanwhile`, `a_new_manager_waits_for_reads_that_began_under_the_old_one` and
  `neither_cached_readers_nor_writers_that_never_pause_starve_the_other`.
- The planted bugs `old-pages-are-kept`, `old-reads-go-on` and `reads-are-not-drained`.
- `machine/fuse/src/cached_reads/regions.rs`: `only_a_region_that_is_sampled_often_is_fetched_and_only_once`, with the file that it tested.

Verdict: sound. Each needs the option or its code. The drills and the differential that were repeated with the option still run without it. The bound `count >= 0` was in `cached.py`, and the bound of 50 turns was in `cached_reads.rs`.

- The simulated disk kept a bad sector under a file's old name after a rename. Once damaged metadata was set aside by renaming, each new database inherited that sector, which no real disk does.
  The sector now goes with the file. Seed 205 of `a_sick_machine_among_other_faults_breaks_no_promise` showed it; no seed, limit or rule has changed.
  Verdict: sound. A real bad sector belongs to a file's blocks and not to its name. The damage still strikes, and stays with the file that was set aside.

- L15: `the_disks_of_this_disk_version_still_give_back_their_files` shares its unpacking of the disks with a new test. What it checks is unchanged.
  Verdict: as strict. The code was only moved into helpers.
- L20: the planted bug `free-without-fence` was remade to apply.
  Verdict: the same bug. It still calls every open segment dead, and commits no fence.
- L21: `files_that_were_left_under_the_mount_are_kept_and_take_no_saves` in `packaging/test` now also reboots with the service disabled.
  Verdict: stricter, by reading. Every earlier assertion is still there. It has not been run.
- L21: `a_copy_of_a_running_nodes_data_directory_is_refused_for_good` and the drill of clones now remove the file `machine` from their copies. The node would otherwise refuse those by itself,
  and the cluster's own check would go untested. Their assertions are the same.
  **Verdict:** as strict. Each still reaches the check that it was written for.
- L16: `sim --retire` also requires that a node has nothing left when its drain ends. The calls that this takes change the histories of those seeds.
  **Verdict:** stricter. It adds a way to fail. A list that does not come within 100 ms counts as empty, so it can still miss a fragment.

- S3: `a_disk_of_another_cluster_is_refused_and_still_good_in_its_own` required the bug, that a member exits when its seed is of another cluster. It is now
  `a_member_that_is_told_to_join_another_cluster_goes_back_to_its_own`. That still requires the same identity and no erased disk, and the refusal of a founder that has no peers.
  **Verdict:** as strict. The old refusal was the bug. The new test also requires that the other cluster gains no member, and still covers the refusal.

- L2: `lab/bugs/scripts/writes/refused_write_lands_later.py` set its punch up with a `write` that had to succeed on a full cluster, which was the bug L2. It now stores the same bytes
  through a mapping. `metadata/later_fsync.py` prints only the end of its program's output, since the runner took that program's `ENOSPC` for a crash of the script. Both judge as before.
  **Verdict: as strict.** The original `later_fsync.py` gives no verdict only because the runner sees its program's traceback; the condition is the same. The other original stops in its set-up, at a `write` that must now fail.
  The copy still puts the punch behind bytes that cannot be saved, and has the same condition. `later_fsync.py` now ends at the `write`, so it no longer reaches the record of lost writes; the tests in `lost_writes.rs` do.
- L4: the simulator's mount makes a write with `O_DSYNC` by `Client::write_and_save`, as the real one now does. The planted bugs `dsync-ignored` and `dirty-pages-dropped` were remade for the new code.
  **Verdict: as strict.** The simulator makes the call that the real mount makes, and its record is judged as before. Both patches, which were read and not run, plant what they did.

**Changed with the removal of the kernel's timeouts** ([S2](bugs/S2-kernel-timeouts.md)).
- `torn.py`: `an_answer_that_changes_the_kernels_copy_has_no_timeout` and `the_kernels_copy_does_not_change_while_a_timeout_is_running` required that there be timeouts.
  `no_name_or_attribute_ever_has_a_timeout` takes their place.
  Verdict: stricter. Both guarded against a copy that changes under a timeout, and the new one forbids every timeout. The two scenarios that aim at the gap itself are unchanged.
- `faults.py`: `a_reply_that_is_written_after_the_lease_has_ended_is_not_kept` stops the node as it sets a timer, which a `stat` no longer does. Its watcher now seeks to the end as well.
  Verdict: as strict. The assertion about `stat` stays, the seek is judged too, and the scenario still fails if it never stops the node at a timer.
- The simulator's mount keeps no names or attributes, as the real one keeps none. `GreedyKernel` is gone, so every step of a path reaches the client, and seeds may have other histories.
  Verdict: sound. It modelled a cache that no longer exists, and the checker judges the same calls. A recorded seed may no longer reach the case for which it was kept, which was not checked.
- `client/random.rs` judged the names and attributes that each kernel was allowed to keep. It now asks each node again for all that it has seen, and judges every answer that comes without waiting.
  Verdict: as strict. The client's cache is all that can now be stale, and it is judged after every step, as the kernel's was. Pages are judged as before.
- `client/situations.rs`: `attributes_asked_for_before_a_file_was_opened_count_a_write_made_meanwhile` allowed an old size that had no timeout. It now requires the new size.
  Verdict: stricter.
- `node/leases.rs`: in `a_holder_that_is_slow_to_forget_keeps_its_lease_and_one_that_is_stuck_does_not`, the kernel is slow to drop a page, since it has no attributes to forget. The times are the same.
  Verdict: as strict. It still requires that the change waits for the slow holder, so the recall does reach the kernel.
- The planted bug `links-are-not-recalled` is gone with the lending of names. `kernel-keeps-rights` now gives attributes a timeout.
  Verdict: sound. The line that the first changed is gone, and `skip-recall` plants a stale cache in the client. The second plants the same stale rights, and names the scenario that forbids timeouts.

**Changed in the review of [L8](bugs/L8-append-flags.md).**
- `appends.py`: `nor_on_a_save_that_its_paused_node_has_missed` and `a_write_that_is_not_to_append_does_not` allowed AIO an error. They now require that it does what `pwritev2` does.
  **Verdict:** stricter. Only io_uring keeps the allowance.
- `writes/async_appends_race.py` and `writes/async_flags_after_resize.py` used AIO alone, and now run with io_uring too. The second is `fixed` for AIO, and `open` for io_uring.
  **Verdict:** stricter. Their conditions are the same, and AIO must now pass. Both still take an error for a right answer, which `appends.py` does not.
- The planted bug `kernel-misses-growth` was remade to apply, and removes the same line.
  **Verdict:** the same bug, by reading.

**Changed with [L10](bugs/L10-lost-locks-guard-nothing-else.md).**
- `a_child_closing_its_copy_of_a_descriptor_does_not_hide_a_lost_lock_from_its_parent` and `a_reserved_write_that_may_rely_on_a_lost_lock_is_not_made_and_fails_its_handle`:
  another node now takes the lock during the cut, because a lock that nobody takes is no longer lost. Their assertions are the same.
  *Verdict: as strict. Each still loses its lock, and a new test covers the lock that comes back.*
- `a_program_that_locks_afresh_can_write_beside_one_that_has_lost_its_lock` demanded the bug: that a neighbour gets a lost lock. It now locks another range, with the same assertions, as
  `a_program_that_locks_another_range_can_write_beside_one_that_has_lost_its_lock`. A new test demands that the same range is refused.
  *Verdict: as strict. The old demand contradicts the new rule, and the pair covers both sides of it.*
- `a_node_with_a_sick_link_loses_a_wanted_lock_once_and_keeps_the_next_after_it_has_healed` relied on the same bug. Its first program now unlocks, which must fail, before the second one locks. Its other assertions are the same.
  *Verdict: stricter, since the loss must now be reported. The seed and the limits are unchanged.*
- `larkfs-lab check` runs the steps that take locks in a second process on each node, so that an error in any other step is still a violation. No rule of the checker has changed.
  *Verdict: as strict. Only those two kinds of step take locks, each is taken by exactly one process, and both are killed together. The other choice was to excuse errors everywhere.*
- The planted bugs `unlock-before-saving`, `dsync-ignored` and `changes-name-no-caller` were remade to apply.
  *Verdict: each plants its old bug. The first and the last now also take away the saving of other files and the noting of the thread, which their drills and tests do not depend on. They were read, and not run.*
- The shard's test of locks expects the displaced leases that `Draft::lock` now returns. The planted bugs `contested-locks-come-back` and `dirty-pages-dropped` were remade to apply.
  `unheard_loss.py`, `lost_lock_forgotten.py` and `rename_after_dropped_writes.py` take a rival when given `contested`, and run as before without it.
  **Verdict:** stricter. The shard's test now says who was displaced, both patches plant their old bugs (read, not run), and each script runs both with a rival and without.
- L17: the helper that empties a disk in `protocol/replica/tests/groups/cluster.rs` calls `Storage::set_aside`, which has replaced `Storage::erase`. The helpers of `lost_data.rs` became public. No assertion changed.
  **Verdict:** as strict: the store that opens next is as empty as before. The L17 patch's `eprintln` became two assertions, which is stricter.
- L18: `operations/restored_backups.py` was marked `race`, and `backups_and_new_images.py` saved only files that the cleaner leaves alone.
  **Verdict:** too weak, since the first could not fail and the second avoided a real loss. With that loss cured, the first is marked `fixed`, and the second also saves 36 small files.
  **Verdict on the repair:** stricter. Every earlier file is still saved and checked.
- `read_while` in the client's `busy_files.rs` always read on the last node, and required that its reads had needed a scan. A change of the simulated history made that node the file's manager, whose reads
  need none. It now reads on the last node that is not the manager, as its comment always said. No assertion or limit has changed.
  **Verdict:** as strict. The reader must still have scanned, so a wrong choice of node fails the test and cannot empty it.
  Its bound on `client_scans` is the same, and is asked of that reader.
- `a_file_made_in_a_huge_directory_is_kept_for_a_creator_that_is_paused` needs a creator that does not manage the root, and went by the map's first choice. In the present history the root is handed over during
  the set-up, so the test paused the manager before it had seen the request. It now takes a node that has managed no change, and first gives the root a minute to go back. No assertion or limit has changed.
  **Verdict:** as strict. The creator now meets the condition that the test always meant. With its fix taken out (`Prepare::creator`), the test was seen to fail with `Stale`.
- L5: `NoErrors` has a new excuse, `reports_killed_writers`. The drill `kill-callers` failed without it, because a node now drops the writes of programs that were killed while it was away, and the
  file's next `fsync` there must fail. It covers only an `fsync`, on a node whose callers were ended within 15 s of an absence, until an `fsync` of that file has succeeded 15 s or more after the absence.
  **Verdict: needed, but too wide.** The node must drop those writes, and must then not vouch for the file, so that `EIO` is the one for lost data. But the excuse took any unknown error, on any file, any number of times.
  It now takes only `EIO`, on a file with a write from before the kill that was never saved, and a late `fsync` that has failed ends it too. Its unit test was extended to match.
  **Verdict on the narrowing:** stricter. It only adds conditions, and the unit test has every old case and three new ones. The simulator's errors have other words, so it never gets this excuse.
- L2: `a_new_name_or_path_for_such_a_file_is_refused_once` required that a second `rename` or `link` succeed. Under a new name, it requires that they fail until an `fsync` has reported the loss.
  `interrupted_changes.py` makes two more calls.
  **Verdict:** stricter. The old demand was the bug. The test still requires that both calls succeed in the end, and that a directory is refused only once. The script judges its old calls as before.
- The simulator's fuzzer reads envelopes by a copy of their layout, which now has the sender's life too. Until then it recognised no request, and its check on the number of mangled messages said so. That check is unchanged.
  **Verdict:** sound. The copy matches `Envelope` field for field, and the check that caught the difference still stands.
- The planted bugs `killed-changes-are-resent` and `losses-are-forgotten` were remade to apply, and `security/data_owner.py` also tries an ACL.
  **Verdict:** the patches plant their old bugs (read, not run), and the script is stricter.
- Some unit tests follow a changed signature: those of `copies/ledger.rs`, `origin.rs` and `moves.rs`, and those that match `Lookup::Absent`. The planted bug `queued-writes-overtaken` has a new line of context.
  **Verdict:** as strict. The one assertion that is gone, in `moves.rs`, was about a result that no longer exists.
- `lab/outside/squall_check.py` excused `ENOTCONN` for one more kind of job that has outlived its node. It also excused SQLite's "malformed" on every node during a fault of several nodes, and for longer after any fault.
  **Verdict:** the first is sound, since such a job has descriptors of the old mount. The second was weaker: it would hide a wrong read, and the one case behind it was not traced. It has been taken back.
- W6: `lab/bugs/scripts/ring.py` can also open a file. Its `rename` submits the same entry as before.
  **Verdict:** as strict. The same values reach the same format in the same order, both buffers live until the call returns, and only a result of 0 counts as success.
- W2, W10: in `resizes.py`, `race` takes the resizer's flags, the readers and the sizes to cut to as arguments, with the old ones as defaults, and opens its file with `os.open`.
  The differential test now leaves out the use of an appender's position only on a node that has been paused, where it used to do so everywhere. `kernel/detached_mount.py` and `kernel/live_mappings.py` have new cases.
  **Verdict:** `resizes.py` is as strict: its old scenarios run the same programs, sizes and access mode. The differential is stricter.
- H7: `known/one_bad_path.py` takes two more shapes as arguments, and is unchanged without one but for a line that it prints. Two tests in `machine/net/tests/loopback.rs` name the size of their packets, which is the full one as before.
  **Verdict:** as strict. Without an argument it drops the same packets on the same paths.
- B6: `make test` runs `tiles_cost_of_a_node.py` with `--cold`, which is the case that is still open. Its hot case has a limit of time, so it has moved unchanged to `make test-stalls`, and the simulator runs the same load under the same limit.
  **Verdict:** stricter. The hot case was marked as a race, and so could never fail `make test`. Its twin in the simulator must pass.
- T2: the simulator's last stage asks `fsck` again where messages are held up for 2 s or more, and waits for the scrub before it empties three disks. Its five seeds have lost their mark, and moved to `seeds.rs`.
  **Verdict:** sound. A file that never gets a verdict still fails the stage, and so does any survivor that cannot be read. Damage beside three empty disks is more than the stage's own premise allows.
  The five seeds show nothing by now, but the directed test shows both sides of the rule.
- B2, B3: three tests have lost their marks, and are otherwise unchanged. `taking_at_most` in `saves.rs` takes a new field's default, and `lose_for_good` in `room.rs` is split in two.
  **Verdict:** stricter. The default of the new field is what the helper did before.
- B4: two seeds have lost their mark and moved to `seeds.rs`. The two tests of heavy seeds in `open_bugs.rs` are now one, with three more seeds.
  **Verdict:** as strict. All seven seeds still run with the same settings, and two must now pass. The other five stay under a mark that cannot fail the build, as before.
- T1: a call that never returns is no longer excused by any later crash of its node, and the simulator judges each `ENOSPC` by how full the cluster was. Both only add conditions.
  `a_call_that_hangs_on_a_healthy_node_is_caught_though_the_node_crashes_later` has lost its mark, and has three more assertions.
  **Verdict:** stricter. No earlier rule has changed.
- S5: the two unit tests in `readdir/allowance.rs` went with that file, whose mechanism is gone.
  **Verdict:** sound. The tests in `greed.rs` judge what programs see, and two of them have lost their marks.
- H6, L18, L2: the other tests that have lost their marks are unchanged. So are the cases in `lab/bugs/cases` that became `fixed`. Only the two that are named above went the other way.
  **Verdict:** stricter.
- L24: `outside/child_of_a_former_holder.py` has a new shape, `orphan`, and now also checks that the lock is free once its holders have ended. Its `unprivileged` case is marked as fixed.
  **Verdict:** stricter. The earlier shapes make the same calls and are judged as before, with one more demand.
- `lab/bugs/scripts/ring.py` waits until its call's completion has been posted. If a stop ended `io_uring_enter` early, it used to take an older completion, or none, for the result.
  **Verdict:** as strict. The same call is made, and its own result is now the one that is judged.
- S7: `hold_an_epoll` in `kernel/direct_readers.py` returns what it has made, so that a new case can keep it. The older cases drop it, as before.
  **Verdict:** as strict. The older cases make the same calls.
- H16: the harness in `lab/posix` gives up on a scenario that has printed nothing for eight minutes, where it waited an hour. The long runs keep the hour. `zeroes.py` has a new scenario, and one unit test has moved unchanged to `pages/tests.rs`.
  **Verdict:** stricter. Only a limit was lowered, and the test that moved is the same.
- W19: a file whose writer has gone gets no new name again. So `other_writers.rs`, `rename_after_a_crash.py` and `morning_after.py` demand the refusals, where they demanded success, and then success once the loss has been reported.
  The three allowances in `random.rs`, `lab/check` and the differential are back to what they were before 936029e: they cover `link`, a `rename` to a free name, and one of a directory above the file. That is wider, by just what B9 has grown.
  `outside/half_a_frame.py` and L2's test of a first page have lost their marks, and are otherwise unchanged.
  **Verdict:** the demands are forced by the change of behaviour, and `rename_after_a_crash.py` is stricter. All three allowances were wider than docs/semantics.md. The differential's has since been rewritten (T3), and the other two are narrowed here:
  - `lab/check` excused any move in a pair of names for good, once a blank scene had been left open there. The error now counts as a look that has found a blank scene under the old name, and as a move that has not happened.
  - `random.rs` excused any file that an absent station had open. It now excuses only one that has been opened, changed or filled since its last `fsync` or `close`.
    Its seed 55, which `make test` does not run, had a refusal that neither form covered. A file with pages is listed until a moment after its `close`, since the kernel's release is not waited for. That is part of B9,
    and now has its sentence and an allowance of 100 ms. `a_file_that_was_synced_closed_or_at_rest_has_lost_nothing` demands that it is over by then.

  What is still wider: `random.rs` and the differential do not count the five idle seconds, nor that a directory is refused only once. `other_writers.rs` demands both.

- B3: `and_so_do_shards_that_span_zones`, which was expected to fail, demanded that the shard never move. It failed also when the shard moved to a disk that was still large, which is right.
  It now shrinks each disk that the shard is not on at that time, and demands after each that all its replicas are on large disks. It still fails without the fix.
  **Verdict:** sound. The old demand forbade harmless moves, and the new one is the promise itself. Its last assertion keeps it from passing with too few small disks.
- L25: `databases_keep_their_commits` was split into a helper and its call, so that a second scenario can share it. Its writers, faults and checks are the same.
  **Verdict:** as strict. The journal modes, the machines of the writers, the order of the faults and the reading node are those that it had.
- H14: `outside/start_during_a_long_search.py` also demands that a plain `fcntl` lock on another file is free during the search.
  **Verdict:** stricter. It also plants a link that cannot be followed, since the search would otherwise no longer read its pipe. The lock must still be kept meanwhile, which proves that the search is held up.
- `lab/sim/planted/run` counts a seed whose status ends as `lost` as a catch. It used to pass over it as a cluster that stayed degraded, and so called `reply-before-fsync` missed although every seed failed.
  `guard-sleeps` and `small-files-not-emptied` were remade, and `unlock-too-much` has longer drills. `rights-change-under-intents` names a new test, since the races in `rights.rs` no longer caught it.
  **Verdict:** sound. Lost data is harm to a client, and the seed must still pass without the bug. `run --mounts` caught `reply-before-fsync` in the simulator, and `restarts-forget-locks` by its `Cases` line.
- T3: every allowance of the differential test has been narrowed or removed ([the list](bugs/T3-the-differentials-allowances.md)). Its seeds, numbers of calls and rates are the same, but each seed's later calls differ, since fewer are left out.
  Two allowances are new, each with a new sentence in docs/semantics.md: a store that changes no byte need not change the times, and `link` may turn the `ESTALE` of a removed file into `EPERM`.
  Two old ones had no sentence, and have one now: the late release of an open-file-description lock (W22), and the modification time after two machines have written.
  **Verdict:** stricter, but for two things. The store that changes no byte used to fail the test, and is a broken promise, so it is now listed as W23 with a test of its own.
  And the limits that ran for 5 or 10 s from a resume now run for a second from when the node answers, which may be later; a call to that node always had 120 s.
  The calls that are repeated after `EIO`, and the `link` that may give `EPERM`, were not made at all before. A repeated call must still end with the oracle's answer.
- B5: the tests in `protocol/repair/tests/stripes` pass a fresh `Seniority` to each `Log::save`, which is what every save had before.
  **Verdict:** as strict. The new argument forces it.
- L18: `files_that_moved_during_the_backups_come_back_from_their_old_segments_or_are_reported` needs a loss, and remnants now prevent the one that it made. So its nodes restart and sweep before the later backups are taken.
  Its assertions are unchanged. Its old shape is now `files_that_moved_during_the_backups_come_back_from_their_remnants`, which allows no loss. `no_file_is_lost_that_moves_while_running_machines_are_copied_in_turn` has lost its mark.
  **Verdict:** stricter. The old shape now allows no loss, and the new one still catches the two planted bugs that name it.
- T3: before a call that a once paused node's lock is in the way of, the differential test also waits for a lock call of that holder. Its first form had demanded the lock back within a second, which no sentence promises.
  **Verdict:** sound. It is looser than that first form, and stricter than the test before it, which released every lock before a pause. The holder's call takes no lock, so one that does not come back still fails the test.
- W19: the drills excuse an `EIO` from the noise that links a door, if a node has gone while its own noise was writing that very door. That refusal is W19's fix, and it failed three drills. The steps of a noise now name
  its kind and its door, and the workload is the same. `a_link_may_refuse_only_a_door_whose_writer_has_gone` shows that no other node, door or noise is excused.
  **Verdict:** sound. It is wider than the documents in one way: after a crash it lasts for good, though a later write or new time takes the mark away. The workload's other links and renames need no excuse.
  Drafts are closed or renamed by their own writer, which ends its listing, blank scenes have their own excuse, and the moved directories hold no files. Locks are taken by another process, so a lost one drops no noise.
  One allowed refusal was not excused, which is the next entry.
- W19: a full cluster can drop a noise's writes at its `close`, and that marks the door too. So that noise now checks its `close`, and a link is excused once it has had `ENOSPC` on that very door (`or_one_whose_writer_has_found_no_room`).
  This follows from docs/semantics.md, and was not seen in four drills on full disks.
  **Verdict:** sound. It takes a recorded `ENOSPC` of that door's own writer, which only a run that may fill allows. Any other error of that `close` used to go unseen, and is now judged.
- T3: the differential test finds the directories of a call's names before the call. It used to do so afterwards, and so took `chdir("d")` for a look at `d/d`, and forbade a lag that is allowed (seed 80042).
  **Verdict:** sound. In that trace, the node had entered `/d` and never looked up `/d/d`, which was 0.2 s old. Every name that a call does look up still ends the lag, and now in the directory where it did so.
- L18: the backups of `and_so_does_one_whose_shard_was_copied_between_the_move_and_the_deletion` are made by a helper, which a second test shares.
  **Verdict:** as strict. Its seed, steps and assertions are the same, in the same order.
- W19: `random.rs` lets a `rename` or `link` be refused if a station that had pages of the file closed it within 100 ms before it was cut off.
  **Verdict:** sound. docs/semantics.md says that such a file stays listed until a moment after it is closed, and the time is simulated, so it cannot vary. The rest of that change only narrows the allowance.
- W25, L12: `slow_drop_at_a_truncation.py also_writing`, `exits_as_its_lease_lapses` and `exits_while_saves_stand_still` go from `race` to `fixed`. The first script also checks the file's contents afterwards, and has a new case with a dirty page.
  **Verdict:** stricter. Three marks are tighter, and the new checks only add to the old.
- W23: `outside/store_of_the_same_bytes.py` is marked as fixed, looks from another machine, and also checks that times which are set after such a store stay. The differential test's allowance for it is gone.
  **Verdict:** stricter. The old condition is kept and is seen from another machine, and the differential test allows less.
- L27: `outside/unseen_appends.py` is unchanged, and its mark went from `race` to `fixed`.
  **Verdict:** stricter. The script is the same, and must now pass every time.
- L24: `outside/child_of_a_former_holder.py unprivileged orphan` is unchanged, and its mark went from `open` to `fixed`.
  **Verdict:** stricter. The script is the same, and must now pass.
- W18 and W3: the marks of `outside/ring_appends_are_refused.py` and `position_of_a_synchronous_append_during_a_pause` went from `race` to `fixed`. `position_beside_a_pause` takes its call as an argument, which is `write` as before unless given.
  **Verdict:** stricter. The default of the new argument is the call that was made before.
- B9: a plain `open` no longer lists its node as a writer, so a write that follows a cut would wait. The client's tests therefore open files for writing through a helper that also waits to be listed, which is the state that they had before.
  Their steps and assertions are unchanged. `a_file_that_was_only_opened_is_not_held_back`, which has lost its mark, and the writers of `busy_files.rs` still make the plain call.
  **Verdict:** as strict. The wait puts the node in the state that `open` used to leave, and no assertion has changed. A write that has to wait to be listed is still covered, by `nor_does_a_write_of_one_that_was_waiting_for_its_node_to_be_listed`.
  A second reviewer agrees, and has added `the_first_write_after_a_plain_open_leaves_a_mark_even_if_its_manager_fails_just_then`.
- W19: the tests that demanded that a directory's second `rename` succeed now demand that it fail, and that one succeed after `sync`. They are three in `other_writers.rs`, one in `lost_writes.rs`, and `writes/morning_after.py`.
  `and_again_if_that_is_tried_again` has become part of the first three.
  **Verdict:** stricter. Each still demands the first refusal and a success in the end, and now the second refusal too. The case that was expected to fail must now pass.
- W2, H15: `amid_ftruncate_on_both` takes two new arguments, whose defaults are as before. The set-up of `a_recall_waits_for_the_readers_to_be_looked_at_and_not_for_all_other_processes` is now shared with two expected failures.
  **Verdict:** as strict. The defaults are the old values, and the unit test makes the same two assertions.
- W20: `kernel/rename_beside_a_held_lookup.py` has gone from `race` to `fixed`. It allows 3 s from the end of the slow `rename`, where it allowed 5 s from its start, since that call waits for a lease of 2 s to end.
  **Verdict:** stricter for this bug, since the case could not fail CI before, and the wait of ten seconds is well over either limit. It is looser in one way: nothing but the runner's limit now bounds the slow `rename` itself.
  That call waits only for a paused node, which the checks of stalls judge.
- W12: `a_read_whose_version_has_gone_shows_no_other` has lost its mark, and no longer accepts an empty part. `a_read_whose_version_has_gone_does_not_end_early` asks for 65 MiB of the same file, so that it still meets a version that has gone.
  **Verdict:** as strict. The first now demands more, and fails without the fix. The second keeps its assertion, and the open test beside it shows that its version has still gone.
- W12: `a_read_shows_one_version_beside_a_writer_that_never_pauses` passed without its fix, since its reader had no limit on its link. That now has 1 Gbit/s, and the writer begins a second earlier. Its seed and assertion are unchanged.
  It now fails without the fix. It shares its steps with two new tests.
  **Verdict:** stricter, by reading. The seed and the assertion are the same, and the slower link makes the overtaking happen that the test is about.
- W17, W13, W4, L14: these cases were `open` or `race`, and are now `fixed`, with their scripts unchanged: `long_write`, `busy_writer`, `long_write_amid_signals`, `path_straight_after_a_long_write`, `starved_in_a_write`,
  `thread_with_its_own_directory`, `registered_file`, and the looks `getcwd` and `new_owner` of `stale_on_absent_node.py`. The two cases of `new_owner` are now split into pauses and kills, and still meet all four faults.
  `killed_waiters.py` takes the word `held`, and `starved_reader.py` the word `guard_is_killed`. Without them, both do as before.
  **Verdict:** stricter. The scripts of those cases are unchanged, `new_owner` meets the same four faults, and the one argument that `starved_reader.py` took before still has its effect.
- L18: three tests in `restoring.rs` need a loss, and ended the remnants by a restart, which no longer ends them: `and_so_they_do_if_the_round_outlasts_those`, `files_that_moved_during_the_backups_come_back_from_their_old_segments_or_are_reported`
  and `remnants_are_swept_though_their_shard_has_a_file_whose_loss_was_accepted`. Their disks are now filled for a while instead. The old shape is `and_so_they_do_if_nodes_restart_before_they_are_copied`, which allows no loss.
  `the_files_that_are_still_readable_in_a_lost_segment_are_moved_to_safety` fills its disks too, since all its files otherwise come back from remnants. No seed or assertion has changed.
  `remnants_stay_in_the_file_for_an_hour` has only a new name, and the planted bug `remnants-go-at-once` now takes away their share of the disk in place of their hour.
  **Verdict:** as strict, and forced by the change. Each of the four still has to meet a loss to pass, or to fail as expected, so filling does end the remnants. The helper gives the room back before the backups are taken.
  The shape that they gave up is now held to more, in `and_so_they_do_if_nodes_restart_before_they_are_copied`.
- L21: the case `running_copies_and_swapped_disks.py 3`, of 170 s, was marked `race` for a failure that [was not the system's](#the-guides-procedures-for-backups-and-accept-loss), so it could never fail CI. `swapped_seats.py` takes its place,
  with the step that had failed, and is marked `fixed`. It passed 12 runs of 12 on busy cores. The restores of the old script are covered in the simulator's `restoring.rs`.
  And the simulator's operator now leaves out of `--gone` a name that the command does not know, which used to fail the run (seed 8063 with `--disaster`). The files are judged as before.
  **Verdict:** sound. The new case must pass, and demands that every file reads right. But no test on real nodes now restores copies of running nodes, or retires the second nodes.
  The operator drops a name only after the command has called it unknown, as a person would, and a machine that is still needed is then awaited.
- L28: the choice of nodes in `otherwise_they_land_only_if_nobody_else_has_saved_first` has moved unchanged into a helper, which a second test shares.
- L26: `assert_line_is_kept`, in the client's `lost_writes.rs`, now also demands that the live program's `close` succeeds, that the other's writes are gone, and that the next `fsync` reports their loss.
  **Verdict:** stricter. It only adds assertions.
- H17: `isolate.py` no longer aborts a connection whose number has passed to another mount. No case's steps or limits have changed.
  **Verdict:** sound. It changes only the clearing up after a case. A connection that is still the case's is aborted as before, and one that it misses can make a case hang, but not pass.
- Seed 27013702: `reports_killed_writers` excused only the `EIO` of a real mount. It now also takes the simulator's words for the same error, on the same conditions, and such an answer uses up the excuse as an `EIO` does.
  `an_fsync_may_report_the_writes_of_killed_programs_but_not_for_ever` has four more assertions for that.
  **Verdict:** sound. Only one of the client's errors has those words, and a mount gives `EIO` for it. The conditions are unchanged, and the new assertions show that a second report, one with no absence, and other words are still refused.
- Seed 27019387: when the simulator judges `ENOSPC`, the newest map says which nodes are up. Each node's own map used to, so one that was cut off counted with all its room. `the_room_on_a_node_that_is_cut_off_does_not_count` fails without the change.
  **Verdict:** looser, and rightly so: the promise is about the room on the nodes that are up. The check now trusts the council's word on which those are, so it would excuse a refusal that came of a healthy node being taken for down.
- B4, B5: the set-up of `repair_beside_metadata` is a function of its own, which a new test shares. `no_call_waits_over_five_seconds_for_room` has one more seed.
  **Verdict:** as strict. The set-up has moved unchanged, and the list of seeds has only grown.
- B5: `a_file_waits_for_deletes_once_and_not_with_each_segment` came with a fix that has been undone, and demanded the refusal that was that fix's fault. It is now `a_file_waits_for_deletes_with_each_segment`, which demands that all is saved.
  **Verdict:** not as strict by itself. The old test demanded a refusal, which no promise asks for and which was the fault. But it also bounded the wait, and the new one bounds nothing: its four saves take over 6 s.
  That is right for four calls, and too slow for one, and the log cannot tell which it has. The seeds that were left to show this no longer did.
  So the bound is now held where calls are made, by `one_save_behind_slow_deletes_ends_within_five_seconds`, which is expected to fail. Its limit is the promised 5 s, where the old test had 3 s.
  With the undone fix put back, that test's save ends in 2.97 s, and both of the tests that demand a save fail. With that addition the change is sound.
- H18: the replicas' test cluster tells them that an emptied disk is gone, and that a node which is declared down is away. No test's steps or assertions have changed.
- L31: `kernel/fill_behind_a_lengthening.py` has two more cases. For those, its writer now also waits until it reads a zero at the old end, which holds as soon as a lengthening is seen. The judgement is unchanged.
  **Verdict:** as strict, by reading. The added wait holds once a lengthening is seen.
- L23: `nor_beside_a_live_program_on_a_save_in_place_that_repeats_every_byte_under_them` is unchanged, and has lost its mark as an expected failure.
  **Verdict:** stricter, by reading. The steps and the assertion are unchanged, and it must now pass.
- B3: `remnants_keep_no_room_from_saves_straight_after_a_restart` is unchanged, and has lost its mark as an expected failure.
  **Verdict:** stricter. The steps are unchanged, it must now pass, and it fails if saves do not wait.
- H18: `nor_do_two_disks_of_five_while_a_quarantined_voter_is_replaced` is unchanged, and has lost its mark as an expected failure.
  **Verdict:** stricter. The steps are unchanged, it must now pass, and it fails if the voter leaves at once.
- L30: `a_mapping_that_goes_on_losing_stores_fails_all_unlocks_of_its_opener_but_at_most_one_of_a_strangers` is now expected to fail, because its fix has been undone. Its steps and expected values are unchanged.
  **Verdict:** the undoing is exact, by reading. The mark at first excused any of the six unlocks. With the assertion split as the reviewer asked, only a stranger's later ones may fail, which is as strict as it can be.
- W17: `guard_is_killed_during_a_write` no longer allows the program to be killed. `guard_falls_silent_during_a_write` has lost its mark as an expected failure. It watched for 30 s whether the program died,
  and now waits until the guard has been replaced, drains the pipe, and demands the whole count.
  **Verdict:** stricter. A program that is killed now fails both cases, and the second also proves that the guard was replaced.
- S8: `security/writes_beyond_a_share.py` was marked `race`, and judged only whether a write gave `ENOMEM`. It is now `fixed`: it always starts all 800 threads, uses four kinds of call, lets the cluster return,
  and demands every count and every byte, and a bound on the node's memory. Its disks are larger, to hold the bytes. With `sendfile` it shows what is left.
  **Verdict:** stricter. `ENOMEM` still fails it, and so do a short count, a wrong byte and a node that keeps the bytes. The larger disks play no part in the share.
  The reviewer has added `old_kernel` as a further case, which changes nothing in the other two.
- L28: `so_it_does_on_a_node_that_is_writing_the_file_already` and `and_beside_many_other_writers` are unchanged, and have lost their marks as expected failures.
  **Verdict:** sound. Their steps and demands are the same, and both fail with the fix taken out.
- L28: `a_second_run_in_place_is_not_blamed_if_the_first_node_returns_before_it_has_saved` has lost its mark. Its steps are now a function that two new tests share, and it also demands that a `rename` before the second run's save is refused.
  **Verdict:** sound, and stricter. It has the same seed, order of steps and total waits, and it fails with its fix alone taken out.
- L23: `a_killed_programs_stores_do_not_land_on_a_small_file_that_has_been_saved_again` is unchanged, and has lost its mark as an expected failure.
  **Verdict:** stricter. Its steps are unchanged, it must now pass, and it fails with the fix taken out.
- L30: `a_mapping_that_goes_on_losing_stores_fails_all_unlocks_of_its_opener_but_at_most_one_of_a_strangers` is unchanged, and has lost its mark as an expected failure. The tests' kernel now answers a search for a file's users, by default with none.
  **Verdict:** it was stricter, but that fix has been undone for a silent loss, so the mark is back and the search has gone.
- L30: with that undoing, `outside/strangers_unlock_on_a_full_cluster.py` judges its stranger only if it is given the word `spared`, and is then expected to fail. Without it, its four heirs are judged as before.
  Of the search's four tests in `holders.rs`, the two that demand an error each time are now one. The two that demanded a stranger's success needed the tests' kernel to answer the search, and have gone with it.
  **Verdict:** sound, and forced by the undoing. What the heirs are held to is unchanged, and passes. The stranger's demand is kept word for word under `spared`, which fails as marked.
  The two tests that have gone were narrower forms of that failure, a first unlock and an unlock of a range, and neither has a test of its own now.
- L27 and W18: `outside/unseen_lengthening.py` and `outside/unseen_write_after_a_truncation.py` are unchanged, and are now marked as fixed.
  **Verdict:** stricter. Both fail without the fix, and must now pass.
- L8: `writes/mixed_appends.py` has gained a third shape, and its other two take the same steps as before. `a_size_that_an_answer_has_replaced_counts_until_the_kernel_is_known_to_have_taken_that` no longer gives its file a writer.
  **Verdict:** stricter. The first two shapes make the same calls, with the same count and judgement; only the order of their two opens has changed. The unit test keeps its assertions, and the rule no longer looks at writers.
  With the fix taken out, it and the third shape both fail.
- W21: `strangers_to_a_lost_lock.py sent_after_a_restart` was marked `open`, and is now `fixed`.
  **Verdict:** stricter. Its steps and its judgement are unchanged, and it must now pass. It and the new cases of that script for W21, W24 and L24 that are marked `fixed` passed 11 runs of 11 on busy cores.
  `forgotten_by_a_new_run` now refuses to run outside the runner's namespaces, where it would hide the machine's own `/run`.
- T3: the differential test no longer takes a `utimensat` that keeps both times for a sight of its path's last name, since Linux does not look at that path. Seed 90026 showed the error. Every other call counts as before.
  **Verdict:** sound, and as strict as the promise, which is about names that a machine has seen. Such a call succeeds even on a path that does not exist, so it shows the node nothing.
  Its answer is still compared, and a directory's times may still lag by one second at most.
- H19: `kernel/punch_behind_waiting_fills.py` was marked `race`. Its case `punches` takes the same steps, and is now marked `fixed`. The new case `debugged_punches` traces the punchers, still hangs, and is marked `race`.
  **Verdict:** stricter. `punches` keeps its steps, limits and judgement, and must now pass. It hung without the fix, and passed two runs of two with it on busy cores.
  `debugged_punches` keeps the hang that is left in view, and showed it in its one run.
- H22: the client tests' `KeepingKernel` does not drop a file's pages while a test says that one of them is being filled. Only the new tests in `roll_calls.rs` say so.
  **Verdict:** sound, by reading. With no fill begun, the new wait ends at once and the drop is the same as before. No older test begins one, and no assertion has changed.
- T4: the lab's `pause` now returns only once a thread of each process has stopped, or after 2 s. On a host at a load of 400, `a_scenario_that_hangs_fails_and_its_cluster_comes_down` once found that a paused node had still answered.
  A process's other threads run on until the one that was given `SIGSTOP` has had a core: a small program answered after that signal in 2 tries of 20. That this is what befell the test is an inference. The test is unchanged.
  **Verdict:** by reading, as strict for a single node. The signal is the same, no assertion or limit has changed, and a pause can only last longer. A scenario that expects a paused node's silence can now rely on it.
  But it was less strict for the drills that freeze several nodes before they kill them or cut their power. Each node was now awaited before the next was signalled, so on a busy host the last could notice that the first had gone. The next entry mends that.
- T4: those drills again signal all their victims at once, and only then wait for them (`Node::pause_together`). The reviewer of the entry above made this change.
  **Verdict:** sound, by reading. The victims get the same signals in the same order as they first did, with no wait between them.
- T4: the lab finds free loopback addresses by connecting to them, and no longer by binding them. In the same run, a new node found its port in use just after that probe.
  A child that another test's thread has forked keeps the probe's socket until its `exec`, which is the inferred cause.
  **Verdict:** as strict, by reading. It only chooses addresses before a cluster starts, and no workload, fault or assertion depends on it.
  The new probe misses a port that is taken for UDP alone, or is bound with no listener. The choice is one of five million, and such a clash could fail a start but not pass a test.
- L34: a disk that is overruled now waits instead of catching up, since catching up lost data. So three tests in `later_backups.rs` now demand that it stops nobody, does not start and keeps its metadata.
  They then empty it, as its log advises, and make their former checks of health and of every file. `a_machine_that_is_restored_from_a_later_backup_than_the_cluster_catches_up` now ends in `waits_until_it_is_emptied`,
  and `a_drained_machine_that_missed_the_restore_catches_up` in `waits_too`. `so_does_one_whose_network_comes_up_after_it` also restarts the node that waits. Two checks of `abandoned.*` have become checks that `raft.db` is in its place,
  and `one_that_had_joined_after_the_backups_waits_and_harms_nobody` makes that check too. The tester's `moved_back_in_turn.py` has gained one step: it restarts the nodes whose logs ask for that.
  **Verdict:** by reading, as strict about data, and forced by the change. Seeds, sizes and the checks of every file are the same, and no other node may stop. The tests no longer demand that a later disk catches up with no operator.
  That is the fix's cost, and the README lists it. The script restarts only nodes that say that they wait, touches no directory, and now gives the cluster 90 s to be whole where it gave 30.
- L34: the planted bug `old-disk-votes.patch` was made to apply to the changed lines. It still takes every answer for a voucher.
  **Verdict:** the same planted bug, by reading. Its first arm matches every answer, so no higher stamp is heeded, as before.
  A second reader agrees with both verdicts, and ran the planted bug: the simulator caught it in 14 runs of 15.
- B14: after a disaster, the simulator's operator cancels any drain that a backup has brought back, but only once he has waited in vain and status advises it. Without that, 7 of 400 new seeds stopped at the new verdict `degraded`, before their files were judged. No assertion has changed.
  **Verdict:** by reading, as strict about data, since files are judged as before and `ok` is still demanded, but less strict about recovery in the runs where status gives that advice.
  The operator cancels every drain even if status lists other concerns too, and never checks that a backup brought it back, so a repair that is stuck only while a node drains, or a drain that wrongly returns, could now pass; he should cancel only if that advice is the sole concern, and only a drain that he once ordered.
- B14: as that verdict asks, he now cancels only the drain that he had ordered himself, and only if that advice is the sole concern of status, apart from its note of an accepted loss.
  **Verdict:** by reading, it does both things that were asked, and files are judged and `ok` is demanded as before, so a stuck repair that status reports or a drain of another node fails again; but it is not quite as strict as before the fix for B14.
  In the runs where he cancels, he still does not check that a backup held the drain, so his own drain could wrongly return and pass (as it could before that fix), and the files are then judged and the power is cut with that node serving, where it used to stay drained.
- L38, L39, W36, W38 and B15 came with new Rust tests, and L13, L41 and W37 with one new script each.
  **Verdict:** by reading their six commits, no existing test, case, mark or shared helper was changed. The three scripts are marked `race`, so only an exception in three tries of three fails the build.
  Those of L13 and W37 turn a failed call into "not set up". That of L41 would raise if a job or a read failed, but it takes no lock and injects no fault, so its calls wait on a slow host, and a hang is only "not shown".
  Each was run three times with debug programs, all three at once on two cores beside 24 spinning loops. Each showed its bug every time, raised nothing, and took at most 10 s of processor.
  None is likely to fail the build by chance. L41's monitor spins for as long as its case runs, so a case that hung would keep a core busy for 400 s.
- T2: among fewer than six zones, a zone of over two nodes that the simulator's last stage takes down now returns after a minute. Its audit used to demand reads without that zone, which nothing promises.
  Runs with no zones, with six or more, or with a zone of one or two nodes are as they were. No earlier test was among the others.
  **Verdict:** right where a zone has over two members of a group, but looser than it need be. With narrow stripes, three zones can be even enough, and the guide then says that status is `degraded` until a zone can be spared.
  Those runs used to check that, and no longer did. A run with a lone fault also still raised a false alarm, since reads that waited for the zone counted as stalls (957014 with `--nodes 9 --zones 3`). The next entry mends both.
- T2: such a zone now stays down if the map gives it at most two members of every group, and a minority of each shard and of the council. If it returns, a call that began after it went has until 5 s after its return. The reviewer of the entry above made this change.
  Of 30 seeds from 957000 with `--nodes 9 --zones 3`, 17 reached that stage. The zone stayed down in 6, and all passed. After a blackout, the audit still begins only once a returning zone is back.
  **Verdict** of a second reviewer: sound, by reading alone. The zone stays down in more runs than before, and the condition is the guide's own, with majorities added. The stall limit is eased only in runs whose zone returns, and only for those 65 s.
  No test demands that `zones_that_returned` is counted, so the one seed that is kept for this could stop reaching that stage unnoticed.
- T2: after a disaster, the simulator's operator also cancels his own drain if it was over before the faults were and a backup has brought it back. He still does so only if that advice is the sole concern of status. No assertion has changed.
  **Verdict:** sound, by reading, and seed 959013 passes. He cancels only a drain that he ordered, on the advice of status, and `ok` and every file are demanded as before. As with B14, he does not check that a backup held the drain.
- L46: `nor_while_machines_are_off_that_it_may_be_copied_back_from` demanded that some file be `lost` after an acceptance. It now demands that the worst be `unavailable`.
  **Verdict:** right and stricter, by reading. The old test demanded the bug: `lost` means unreadable even if the machines return, and its own last line reads those files.
  It still demands that no shard is pending, that the acceptance is not final, and that every file comes back.
- L46: the simulator's operator names the machines that are off for good, once every shard has answered and the acceptance is not final.
  **Verdict:** sound, by reading. The guide asks for that step, and he names no machine that will return. Runs with no such machine are as they were, and health and the surviving files are demanded within the same limits.
  He does not wait a minute as the command does, so these runs would not notice an acceptance that needlessly waited for such a machine. Nor can they show L46 itself, which the tests in `lost_data.rs` do.
- L46: `operations/accepted_while_off.py` was marked `race`, and is now marked `fixed`.
  **Verdict:** stricter, but an overloaded host could have failed it. With debug programs it passed 32 first tries of 32 on two busy cores. With 16 at once on three cores beside 60 spinning loops, 11 first tries were not set up, and none showed the bug.
  Nine of those ended at the last step, which wanted twelve reads to end within the same 6 s, and called anything else "not set up", even wrong bytes.
  The reviewer made that step one read of up to 150 s, in which wrong bytes or an error fail the case. It then passed 22 first tries of 22, 12 of them at once on four cores beside 70 spinning loops. Without the fix the case showed its bug in three runs of three.
  On an overloaded core it once passed without the fix, since the command was interrupted before it had accepted anything. The tests in `lost_data.rs` do not depend on that.
  **Verdict** of a second reviewer, on that last step: sound. The three things that show L46 are observed before it, and are judged as before. Wrong bytes or an error used to be retried, and now fail the case at once.
  The files have 150 s to come back where they had about 40, but missing that limit only ever meant "not set up". The case passed its one run, with optimised programs on a busy host.
- The cuts of `lab/outside/churn.py` and `aimed.py`: each node now runs in a group of its own, by which the firewall gives its connections its own address as their source (`addressed.py`).
  **Verdict:** sound, and stricter. No seed, limit or judgement has changed, and other scripts start their nodes as before. On five real nodes, all connections used to come from 127.0.0.1, and 333 packets from there passed a cut.
  Now none comes from there, and the rules go with the cluster. So before this change a cut let the victim's own connections through, and the one-way cut of some peers in `churn.py` missed those that the peers had opened. The reviewer did not run the two scripts themselves.
- H9: after a failure, `scripts/test` repeats the names of the failed tests, and the first lines about each failed case, at the end of its output.
  **Verdict:** as strict. It only prints, and only once a failure is certain. That part was run on made-up logs, with and without lines to repeat, and exited with 1 both times.
- B14: while one of five machines is being retired, `churn.py` takes `degraded` for healed, if "only 4 serving machines are up" is the sole concern.
  **Verdict:** as strict as the promises. Status must say that since B14, and any other concern still keeps the script waiting. All five must be up, `fsck` must be clean, and `ok` or `settling` is demanded again before the next spell and before the last reads.
  As before, it also accepts `ok` during that drain, so it would not notice the return of B14, which has a test of its own. A run that was made to begin with a retirement took the new path, and went on to `ok`.
  That run ended VIOLATED two minutes later, because one `fsck` said that a manager did not answer. Its two cores were shared with another cluster, on an overloaded host. That was not traced.
- H23: the client tests' `KeepingKernel` can be given a `growing_time`, and then deals with notices of growth one at a time.
  **Verdict:** sound, by reading. Only `repeated_recalls.rs` sets it. Without it a notice ends at once, as before, and no assertion has changed. The new test's lower bound on time shows that the notices were really waited for.
- W17: `programs/first_process_of_a_container.py` was marked `race`, and is now marked `fixed`.
  **Verdict:** stricter. Its steps and judgement are unchanged. It failed with programs from before the fix. It and `programs/suspended_while_waiting.py` (W40) each passed 37 runs of 37 with debug programs:
  12 on two cores, 9 on one core beside 30 spinning loops, and 16 with sixteen clusters on one core, half of those beside 60 loops. None needed a second try.
  Neither has a limit of time but the runner's and the cluster's start, so a slow host can make them miss their bug, but is unlikely to fail them.
- S4: after its second failure on an overloaded host, `security/deep_working_directories.py` stopped counting leases that were lost before its first sleeper.
  **Verdict:** not as strict. The old case was wrong to blame S4 for a lease that was lost while the cluster formed, which is what the second failure's log shows. But the change also excused the user's first 2,000 `mkdir` calls,
  put a pause into his work, and would have passed a system that lost leases at every start. The next entry mends that.
- S4: the workload and the judgement are again the old ones, so the case passes only if no log has a line about leases. If there is one before the user has done anything, the case is "not set up", and three such tries fail the build.
  The reviewer of the entry above made this change, and nobody else has checked it. With optimised programs it passed its one run, and gave 2 when a node was paused for 4 s before the user began.
  It was not run without the fix for S4. A host that starves a node later in the case still fails it.
- H30: `known/long_read_after_a_pause.py`, which was marked `race`, has given way to a simulated test.
  **Verdict:** stricter for the cause that was found. The script's finding could not fail the build, and it did not look at the bytes. The new test passes, and the reviewer saw it fail with the fix taken out.
  No test now runs that load on real nodes, so a crawl with another cause would go unseen. The reviewer ran the script's load once more, with checksums, and [it passed](bugs/H30-a-long-read-crawls-after-a-pause.md).
- L44: its only test, `programs/killed_beside_a_painter.py`, is marked `race` under L23.
  **Verdict:** it loosens nothing, since it is new, but it does not guard the fix. If L44 came back, the case would be listed as an expected failure of L23, and the build would pass.
  It also missed the bug in three runs of three with optimised programs from before the fix. Nor has it been seen to show L23, since it pauses for only 0.7 s.
  The mark stays, because the script cannot tell L44 from a lease that a starved host has let lapse. L44 still needs a test that can fail the build.
  The fix's author adds that the programs of those three runs, which the reviewer took for older, had been built with the fix. The build before it showed the bug in three runs of three.
- S4: `security/deep_working_directories.py`, which now gives "not set up" for a lease that is lost as the cluster forms, was compared with the script from before both changes above.
  **Verdict** of a second reviewer: sound, and as strict about S4. The workload, the limit of one second and the last judgement are the same, so every try that passes would have passed the old script.
  The one difference is that a lease lost before the user has done anything earns another try, of three in all. So a system that lost one at only some starts would now mostly pass, and `scripts/test` would list the repeated try.
  The case passed its one run, with debug programs on a busy host. It was not run without the fix for S4.
- `lab/bugs/run` sets `KEEP_LOGS` for each try, and removes the copies if the bug is absent.
  **Verdict:** as strict. No limit, outcome or number of tries has changed. The logs are copied after the nodes have been killed, and an error in copying cannot make a case pass. A run that showed its bug left three logs, and one that passed left none.
  By reading, nothing is kept of a try that runs out of time, or of a cluster that is not the `Cluster` of `common.py`. A case's later cluster overwrites the logs of an earlier one.
- W17: `kernel/old_paths.py guard_falls_silent_during_a_write` crashed once in `make test` with `FileNotFoundError`, just as the node replaced its guard. By the code, a thread of the node had ended between being listed and having its children read.
  Nine scripts and two scenarios found a node's guard in that way. They now share `children_of`, which reads again if a thread has ended. No step, limit or judgement has changed.
  **Verdict** of a reviewer: sound, and as strict. Every caller acts on the same processes as before, and a list is accepted only if the node's threads were the same before and after it was read.
  For a node that has ended it gives no children, where three scripts used to crash. It has no limit on its tries, but the runner's limit of time covers that.
  Six of the cases that use it passed their one run, the one that had crashed among them. The others, and the two scenarios, were only read. `spot.py`, `storm.py`, `gale.py` and `scripts/scale` still read such lists in their own way.
- W48: `a_thread_that_has_dropped_its_capabilities_is_not_missed_while_earlier_ones_end`, the test for S9, now counts only the looks that `effective_in_all_threads` calls certain.
  **Verdict** of a reviewer, by reading: as strict about the listing, but it guards less of the fix. Its threads, rounds and assertion are the same, and the looks that it leaves out are those that used to give no capabilities.
  But the step that discards doubtful capabilities has moved to `caller_with`, which the test does not call. That step is right as it stands. If it were removed, S9 would be back and this test would still pass.
  To be as strict as before, a test must also show that `caller_with` gives no capabilities for credentials that are not certain.
  `capabilities_that_are_in_doubt_count_only_as_permitted_ones` has been added for that.

## Changes to tests since ea180212
- L51: `writes/async_appends_in_a_pause.py` was `fixed`, and failed in 48 runs of 48 ([why](bugs/L51-ring-calls-at-the-position.md)). It is now listed as an open bug of the old mount, and must pass whole on the new one.
  Its mark is `race` because the bug depends on the kernel. The new shape `unadvanced` stays `fixed`. It allows one more value, 4, for one of the case's twenty observations.
- The checker on the new mount (1d6e93cd), checked by somebody who did not write it. It is as strict as the contract allows.
  `rules/overtaken.rs` excuses `EIO` only on a node that was away, with an unsaved write to a file that another node wrote meanwhile, and never for appends. Its test tries each of those conditions alone.
  `Call::Confirm` is now a save, since a lost lock's holder may read. A move that replaces nothing, and a `link`, have lost their excuse, which is stricter.
- Old and restored disks (H18, L34, L40, L47), checked by somebody who did not write the cures: sound. Four Rust tests and two scripts lost their marks, and three of those tests assert more than before. No limit, seed or workload changed.
  `operations/early_snapshots.py` stays `race`, now under L18, since what it can still show is an old answer and no longer a loss.
- Snapshots, checked by somebody who did not write them: sound. Two tests in `cleaning.rs` drop all snapshots before their `unlink`, since the default schedule rightly keeps the file, and assert the same.
  The simulator counts scheduled history as free room, which is stricter. The benchmark `fill` counts it as space that is back, as `df` does.
- Formats and B14, checked by somebody who did not write them: sound. The two tests of recorded disks in `formats.rs` became `upgrades.rs`, which opens three releases where they opened one, and refuses unreleased layouts where they refused format 3.
  `a_data_directory_of_the_former_format` likewise became `a_data_directory_of_an_unreleased_build`. `stalled_listing.py` only follows the new inode numbers, and `churn.py` has lost an excuse.
  `five_machines_are_not_ok_while_one_of_them_is_drained_but_it_can_be_retired` now expects `ok` with `failures_tolerated` at 1, and stops a node to prove it. That narrows a promise: `ok` alone no longer means that two can be spared.
- T1, checked by somebody who did not write it: stricter. A drill that may fill its disks now fails for any `ENOSPC` while `df` showed under 90%. The rule's own test moved to `lab/check/src/fills.rs`.
- The new client's tests ([table](write-tokens.md#the-old-clients-tests)), checked by somebody who did not write them, from that table and not from each test. Each difference follows from the contract or from deleted machinery, but for two.
  A live writer with a sick link may now hold up another for 5 s, not 3 s, which is looser but within the promise. And a file that a dead machine had only opened `O_RDWR` is now held back, which widens B9.
- The program's and the package's tests on the new mount, checked by somebody who did not write the changes: sound. A stopped node's mount point must give `ENOTCONN`, where it had to be unmounted, and a mapping must be right after a crash, where it had to fail.
  The refusal of an old kernel's version number is not asked of it. Three scenarios of `keeper.py` strike other nodes than at first, so that they do not wait for a quarantine.
- The checkers, scenarios and cases on the new mount. None of these changes what is asked of the old mount, except that `lab/check` records a failed store as `EFAULT`. Only the first row's rule for torn cells has had a second person's verdict.

  | Tests | On the new mount | Why |
  |---|---|---|
  | `lab/check`: ledgers, sheets and stencils. `gale`: sizes | A buffered read may be torn or cut short, only while a write to those bytes can still land. The first form had no limit in time; a second person found that, and accepted the rest. `contract.py` holds `O_DIRECT` to one version. | Change 1 |
  | `lab/check`: copies | An absent node may no longer stop a copy short. | Stricter |
  | `lab/check`: errors | A descriptor that outlives a crash may give `EIO` if its file had an unsaved write then. | It used to give `ENOTCONN` |
  | `held_copies.py`, `hold_limits.py registered_file`, `written_pages.py through_a_pause`, `stores_undo_saves.py`, one scenario each of `data.py` and `many_files.py`, the differential test | A file whose unsaved stores were overtaken may fail. It still must show no old byte, and undo no save. The differential test saves such writes first. | Change 2 |
  | `lab/check`, `lab/outside`, `holders.py`, `jobs.py`, `streams.py`, `locks.py`, `strangers_to_a_lost_lock.py`, `unseen_orphan.py`, `unlock_after_dropped_changes.py` | Holders and strangers are different users. A save, not a read, proves that a lock is held. | Change 3 |
  | `morning_after.py`, `rename_after_a_crash.py`, `lost_lock_with_rival.py` | A move or link to a free name must succeed, and the new name must still replace nothing. | Change 5 |
  | Those that lose a lock by a restart | Another machine takes the lock while the node is down. | Uncontested locks are kept |
  | `absent_guard.py`, `held_copies.py node_is_killed`, `killed_while_*.py`, `faults.py` | A call on a dead node may wait for the next node, and must then end. | It used to fail |
  | `lapses.py`, `stress.py` | On an absent node, a load past the old end may give `SIGBUS`, and a held `copy_file_range` one `EPERM`. `stress.py` also goes on after a short copy, and reopens a file whose writes a crash has lost. | **Looser:** a wait has become an error |
  | `appends.py` | AIO may get the `EAGAIN` that io_uring could, when another machine has just moved the end. `RWF_NOAPPEND` through io_uring must work. | **Looser**, and stricter |
  | `a_reply_that_is_written_after_the_lease_has_ended_is_not_kept`, `many_files.py`, `fill_during_a_stop.py` | They find their moment, or the keeper, by other signs. | Same rule |
- Later changes, each checked by somebody who did not write it. `half_a_frame.py` (change 5), `live_stores_beside_one_that_exits` (change 2) and the `touch` in `morning_after.py` are sound.
  `users_store_on_a_full_cluster.py` replaces five cases of L30 on the new mount. That is change 3, and looser: a daemon of the same user now gets `SIGBUS`.
  `what_cannot_be_done` has lost its line about `O_TMPFILE`, which `handovers.py` tests on the new mount. So the old mount's refusal is no longer tested.
  The shard's test of held bytes now also counts a file that was restored while an orphan. That was judged from its description alone: its counts stay exact.
- A second person has read the table above and `lab/bugs/on-new-mount`, but not each case. The reasons given fit the contract, with two exceptions that must go before the switch.
  AIO's new `EAGAIN` needs no fault, and the contract allows no such error. And `absent_guard.py frozen_with_the_reserve_too` is marked `gone`, although a node and its keeper can still freeze together.
  The other looser row is accepted, since a fault may turn a wait into a clear error.
- `the_new_mount_breaks_no_promise_under_the_model_of_linux` failed on seed 46 as soon as it was written. The seeds were kept, and that one failure is listed as B18.
- The drill of the recovery guide was changed to let files of a shard with no copy vanish unnamed in `most_dead`. A second person's verdict: the reason was right, but **the change was too loose**, since any file could then vanish once one shard had no copy.
  Its replacement is sound: the command now says when the root's names are lost, and only then is a directory that is missing from the root excused.
- A second person has read each of the 67 cases that `lab/bugs/on-new-mount` marked `contract` or `gone`. The marks were true of 61.

  | Cases | Verdict |
  |---|---|
  | `absent_guard.py`: `and_the_reserve_too`, `guard_is_killed_during_a_pause`, `frozen_with_the_reserve_too` | Not gone: the keeper stands where the reserve stood. They now strike it. The first two pass, with the script in systemd's place. The third shows W4, as on the old mount. |
  | The other cases that strike "both" | They strike the node and its errands, and never the keeper. So they show that the keeper survives what hits the node's children, and no more. |
  | `held_by_another_mount`, `receiver_sees_only_another_mount`, `first_process_of_a_container.py` | They need no tracing, and pass as they are. |
  | `old_paths.py slow_repair` | Change 4, if "away" lasts until the node has caught up. Here a held listing keeps it from that for seconds after its return. |
  | `killed_with_a_new_guard`, and the old form of `guard_is_killed_during_a_pause` | Outside the package, nothing replaces a keeper that is killed while its node is dead or paused. That is what is left of W4, with two processes where there were three. It is judged no likelier: a paused machine or a killed control group strikes all of them alike, and `pkill larkfs` and the killer of programs that lack memory spare the keeper. |

## The core's tests on the new client
The tests of `protocol/node` and of upgrades ran on the old client only by habit. With the same seeds and limits, 321 of 322 passed on the new one at once.
`slow_disks_on_400_seeds` failed, and was right to. A create brings the Write token, and every grant first struck the dead manager's lease off the roll, which was one more commit in a row: 12.9 s where 12 are allowed, with syncs of 1.5 s.
A file that is still as it was created now needs none. My first guess was the `fsync`, which did ask the manager needlessly, but cost this test nothing.

| Test | Change | Verdict |
|---|---|---|
| `nor_does_a_long_read_of_data_that_has_moved`, and the last two reads of `lost_data.rs` that used a long read | The new client has no read in parts. They make plain reads, and expect the same bytes and the same error. | Sound, by a second person, who read every changed assertion. No limit or seed has changed. |
| `no_message_has_changed_under_this_wire_version`, `no_record_has_changed_under_this_disk_version` | Both became `no_layout_of_a_released_level_has_changed`, which pins what is stored and what is sent. | Sound, by a second person. It can no longer be recorded anew, which is stricter. |

## Copies in turn are no longer a backup
The promise that files come back from copies that were taken in turn was [withdrawn](no-copies-in-turn.md). What stays promised is that no byte is wrong, that every file which lacks any is named, and that copies from one moment lose nothing.

| Test | Change | Verdict |
|---|---|---|
| Five tests of remnants in `store/tests/disk.rs`, eight in `restoring.rs`, and two planted bugs. Among them were `and_so_does_one_whose_fragments_are_handed_to_other_machines`, `remnants_go_when_other_programs_fill_the_disk`, `remnants_stay_for_an_hour_in_a_store_that_holds_nothing_else` and `remnants_take_no_room_from_a_burst_of_saves_and_the_file_stays_within_the_capacity` | Deleted with the remnants. The tests of copying back from old segments stay | Sound, by a second person. No test was left of a disk of ea180212 that has remnants. `a_remnant_of_an_earlier_release_is_an_ordinary_fragment` now opens one such cell |
| `no_file_is_lost_that_moves_while_running_machines_are_copied_in_turn`, `files_from_before_a_round_of_backups_are_not_moved_during_it`, and `restore` in `lab/outside/aimed.py` | Same seeds and steps. Each file must read right, or be named as lost | Sound: the promise was withdrawn, and the files that fail must be just those that are named |
| `sim --disaster` | An old file may be lost, if it is named, unless all disks were copied at one moment and all are put back. In that case it is stricter: a full disk is no excuse any more | Sound, for the same reason |
| `a_long_read_gives_what_lies_before_lost_bytes_and_then_fails` | It wiped three machines that happened to hold the file. It now picks three that do | Sound. It asserts the same |
| The planted bug `copies-need-know-no-reign` | Became `stamps-do-not-leap`, with the rule | Sound, judged from this row alone |
| `operations/backups_and_new_images.py` | After copies in turn, small files may be named as lost. Every other file must read right, and no large one may be named | Sound for the withdrawn promise. It shows that the loss needs no unusual round |
| The simulator's operator after three empty disks | It asked every shard twice a second for ever. It now stops where `accept-loss` does, and begins again if the cluster has unreadable files. The limit and the health that is required are the same | Sound. It now does less than before to help the cluster |

## The new mount's last failures
Whoever gave a verdict here did not write the change.

| Test | Change | Verdict |
|---|---|---|
| `each_way_of_saving_waits_for_few_commits` | Its model of the kernel takes no time to drop pages, which a `close` now does. | Sound. It counts commits by time, and one more would still fail it. |
| `lab/check`: `rules/held_copies.rs` | `copy_file_range` may give `EPERM` if its node was away or lacked a council, and its file has changed since. | Sound. A fault may turn a call into a clear error, and a copy with no outage or no edit is still blamed. |
| The differential test | On a node that was paused, a `copy_file_range` that gives `EPERM` is made again, if its source has grown meanwhile. It must then be right. | Sound. It needs that node's absence and a growth, and the copy must then be right. |
| `lab/outside/rates.py` | It drops the kernel's pages after each read. On the new mount it had measured those: 1,663 MB/s over links of 50 Mbit/s. | Stricter |
| `lab/check`: noise | A noise may report `EIO` for 2 s after its node's restart, as it could `ENOTCONN`. A `futimens` was in doubt at a crash, and the record has only the time at which the noise ended. | Sound. It holds only for that node's crash, and for as long as an old descriptor's error already did. |
| `gale`: streams | On the new mount a read may end where Linux splits a write, at the end of its first page. A size could end at any page before, and now only there. | Sound: change 1, for the one place at which Linux splits. Sizes are held more strictly than before. |
| `a_check_that_fails_keeps_its_records_and_its_verdict` | It also stops a node, since a kill of a second fails no call on the new mount. | Sound. No assertion has changed. |
| `lab/check`: `Write::split_at` | With buffered reads, the first piece of a write that begins inside a page may show alone until the write is saved, and stay if it fails. | Sound. An unsaved write was never promised whole. It belongs under change 1. |
| `lab/check`: `refuses_a_file_with_pages` | A scene replaces no other if a node has gone while it held that open `O_RDWR` and had read it. | **Looser,** and accepted as a clear error after a fault: B9 is wider than on the old mount. At first any earlier read excused it. That was refused, so the worker now records when it holds and closes a scene. Any worker's read on that node counts (seed 30375). That form is sound. |
| `getcwd_amid_moves.py` (W13), `mount_below_a_moved_directory.py` (W41) | Unchanged, and still marked. | Accepted as left. W13's cause and window are the old mount's, but it is **wider** for `getcwd`, which needs no debugger now. |
| `what_cannot_be_done_gets_its_errno` | It has lost its line about `RENAME_EXCHANGE`, which `stacking.py` now tests. | Sound. |
| `lab/bugs/scripts/common.py`, `lock_closed_on_a_silent_node.py` | The first unmounts by a system call: starting `umount` cost a minute in each case that ended with a file open. The second sees in `/proc` that its node has stopped, and so shows W22 where it hung. | Nothing that they judge has changed. |
| `fsync_killed_after_making_way.py` | Its write is made just before the cut. During one, the new mount does not take it, so the call never returned and nothing was lost. | Accepted. |
| `strangers_to_a_lost_lock.py epoll` | The stranger changes its user before it starts a thread. `setuid` had waited for that thread for ever. | Accepted. |
| `a_file_gets_the_time_of_its_last_write` | Became `a_file_gets_a_time_between_its_last_write_and_its_close`, since a file now gets the time of its commit (W30). It also checks an `fstat` before the `close`. | **Looser.** Accepted on condition that a time which `fstat` has shown does not move at the `close`, which it now asserts. |
| `a_write_goes_where_its_flags_say_or_nowhere_after_a_resize` | With no fault, the new mount may refuse nothing. In a pause it may refuse a plain write too, which must leave the file alone and work when repeated. `RWF_NOAPPEND` in a pause is left out: that is L8. | Accepted. |
| `killed_waiters.py behind_fsync`, `behind_write` and `behind_append` | They stay marked (H12). Two new cases hold that the killed program ends once the live one is killed or the cluster is back, and that nobody is harmed. | Accepted, as a wait whose trigger is wider than before. |
| `writes_beyond_a_share.py` | It stays marked (S8). With `refusable`, only calls beyond the first 512 may be refused, and each file must have just what its call has reported. | Accepted. |
| `so_do_appends_that_the_node_could_not_foresee`, and three cases of `kernel/appends.py` | They stay marked (W3). Two new scenarios hold the bytes and the next position, and the position under a lock. | Accepted. The scenario about the lock came later. |
| `ring_appends_are_refused.py`, `overtaken_ring_append.py` | They stay marked (W18): see [old-sizes.md](old-sizes.md). | Accepted, as an error whose trigger is wider than before: AIO gets it too, with no fault. |
| `a_refused_write_never_lands_although_its_node_is_paused_or_cut_off` | On the new mount a write may end after its first page, with a short count, when the room ends. The cell must then have just that many bytes. | Sound. The count is true, as on a local disk, and the bytes must match it. |
| `a_browser_sees_traffic_and_then_a_death_but_no_file_name` | It expects the machines' names on the tiles, where it expected their ids. | Sound, by a second person. |
| `sim --routine` | New. After its first run on 97 nodes, it waits for the queues of locks to empty for as long as calls keep ending, and then the usual two minutes (turns.md). | Sound. The wait ends once no call ends, and the limit on each call stays. |
| `users_store_on_a_full_cluster.py` | It opens its temporary directory to its two users, who could not reach the mount. | Sound, and stricter. |
| `punch_behind_waiting_fills.py punches` (H19) | On the new mount, `with_the_usual_room` replaces it: the same load, without setting `max_background` to 1. With that setting the new mount still hangs. | Accepted. The mount allows 65,535 requests, and has no setting that lowers that. |
| `writes_beyond_a_share.py` | Plain, `old_kernel` and `sendfile` are unchanged, and now `fixed`. `refusable` runs with a full `/var/tmp`, without which nothing is refused. `paused` is new, and with `full_disk` shows what is left of S8. | Sound, and stricter. |
| `ring_appends_are_refused.py`, `overtaken_ring_append.py` | They tested the reading of a program's ring, and stay as `open`. `contested_end.py` allows each machine its first collision alone, for AIO too, and checks the log. `overtaken_ring_append.py repeated` demands the same bytes after one repetition. | Accepted under the contract, whose design prescribes this `EAGAIN` and forbids reading a ring. It is **looser**: the error needs no fault, and AIO now gets it too. |
| `killed_waiters.py held behind_fsync behind_write` | It was listed as gone, but fails by H12 as the two without `held` do. `held then_the_others` is new. | Accepted under the contract, as a wait after a fault. |

## The switch
Whoever gave these verdicts wrote none of the changes, and read each diff.

| Test | Change | Verdict |
|---|---|---|
| The switch (8d8d78bb): scripts, scenarios, `lab/check` and the program's tests | Each keeps only its branch for the new mount. | Sound. No limit, seed or workload has changed. The checker loses its excuses for short copies and refused links, and the differential test those for lagging directories, links and trees, which is stricter. |
| Its list of cases | The two lists are merged. | Sound. Compared by a script, it differs from them in five lines. Four cases go from `race` to `fixed`, which is stricter, and passed again. `new_acl` is deleted: it forbade a lost lock's holder to read, which change 3 allows. |
| `killed_waiters.py held behind_fsync behind_write` | Listed as `gone`. | **Wrong.** `held` only changes directory. The case fails by H12, as its two siblings do, and must be counted so. |
| `the_new_client_breaks_no_promise` | Deleted, since `the_first_seeds_break_no_promise` now runs the same seeds. | Sound, but for its assertion that Write tokens were granted. That has been put back. |
| `@open_bug` on two scenarios | They run, where they were left out. | No looser, but weak. Like `race` it never fails, and it takes any failed assertion for its bug. |
| `absent_guard.py` | Looks wait for the next node, and three cases strike the keeper. | Stricter, since a look may no longer fail. But `guard_is_killed_during_a_pause` had **lost** its dirty page and its kill after the deadline. Both have been put back, and pass. With that page, which is overtaken, a look may fail (change 2). |
| `rates.py` | It drops the kernel's pages after each read. | Stricter. The node's own cache of 16 MiB still serves some reads, and more of them in a small cluster. |
| `common.py` | It unmounts by a system call, leaves a dead node's mount for the next, and counts a node as mounted once it answers. | Sound. None of it judges anything. |
| `lock_closed_on_a_silent_node.py` | It waits until the node's first thread has stopped, and then 10 ms. | Sound. On a busy host another thread may still answer, which can hide the bug but not feign it. |
| `packaging/test` | Three crashes in the journal, and no longer a refused save, show that crashes and saves overlapped. A program is held if its look gives nothing for a second. | Sound, since calls now wait. A mapping must show the new bytes where it had to fail, and three checks are new, which is stricter. |
| The model of the kernel, up to 1147a1ec | `sendfile` uses the pages even with direct I/O. A hole's ends are cleared before its middle. Calls say which they are. The bar waits until the kernel has the size. | Sound. The first two add races, and the last is the keeper's own loop. The model has no direct input into pages, so it says nothing of L13. |
| Its `appends_that_the_kernel_splits_stay_whole` | The last record of a read may be partial. | **Looser** than change 1 needs, since that record may be another machine's. Accepted, because `lab/check` and `hail` still hold that. |

## The gate's own changes
| Test | Change | Verdict |
|---|---|---|
| `restarts.py` | Its scenarios strike four nodes in turn, where all struck one and waited out its quarantine. | Sound, by a second person. The faults and assertions are the same, and the scenario with five kills still meets a quarantine. |
| `aimed.py handoffs` | A move or link to a free name must succeed. The file is then renamed over a saved one, and must be whole or be refused (change 5). | Sound, by a second person. |
| `aimed.py late_stores` | A live job whose file another machine has written may get an error (change 2). New jobs, whose files are only read elsewhere, may get none. | Sound, by a second person. An overtaken job that exits with 0 must still have its stores. |
| Those two cases, `archive.py` and `stress.py` | On the default mount the first two demand what they did before, and `archive.py` does not look into `.snapshot`, which that mount lacks. The stress prints where a program hangs. | No second person has judged these. |

### Ten thousand seeds on the new client

| Test | Change | Verdict |
|---|---|---|
| `lab/check`: the rule for sparse files | In `sim --kernel --seed 510020027`, a `stat` on the writer's own machine ran during a `write`, and showed the end of its first page. The manual allows that, and so does the rule for ledgers. This rule now allows it too, at that one byte and until the write is saved. | Sound, under change 1. Its test holds both limits. |
| The simulator's `fill_percent` | It counted a draining node's disk as room, although that takes no new data and `df` leaves it out. `sim --retire --seed 510083136` so called three full disks 87% full. It now sums the reports as the council does. | **Looser** while a node drains, and sound: the promise is about what `df` shows. |
| `lab/sim/sweep` | A tenth of its seeds had no option, and now have `--snapshots` or `--kernel`, which it had left out. | Stricter. |
| The simulator's operator after three empty disks | It asked every shard twice a second for ever. It now stops where `accept-loss` does, and begins again if the cluster has unreadable files. The limit and the health that is required are the same | Sound. It now does less than before to help the cluster |
| The simulator's operator after a disaster | It now also gives up the later node of a machine that is up as an earlier one, as it already did where it founded the council anew. Status had named that node in `sim --disaster --retire --seed 510098178`. | Sound. It does what status and the guide say, and every file is judged as before. |
| `failed_write_at_a_stop.py` | It has a second case, in which Linux splits every write, and is now `fixed`. | Stricter. |

### Copies after a kill, and writes before an absence
[names-and-marks.md](names-and-marks.md#two-failures-that-were-the-tests) has the evidence.

| Test | Change | Verdict |
|---|---|---|
| `stress.py`, copies | A target that has failed is replaced. That was skipped if it failed in the second try after `EPERM`, so that one loss could count twice. The same calls may fail as before. | Sound. It is not shown to be the cause of seed 14224006. |
| `unsaved_writes_of_an_absent_machine_fail_if_another_has_rewritten_the_file` | The rewrite spares three bytes, which show whether the writes had been saved before the fault. Only then may `fsync` succeed, and the scenario is then set up again, up to three times. | Sound. One try must still find all three files unsaved, and get `EIO` from each. |
| The differential test (seed 161106) | `getcwd` is repeated while its own node is away, and must be right a moment after that (change 4). | Sound on the new mount. |
| `a_machine_whose_address_changes_under_the_node` | It has a mount namespace of its own, so that the stopped node's mount goes with it. | Sound, judged from this row. |

### Upgrades under running programs
| Test | Change | Verdict |
|---|---|---|
| The drill `upgrade`, and `mixed-versions` | Nodes change their program by `larkfs restart`, and are no longer excused a crash for it. Blender goes on through its own machine's turn. Going back after the level has risen must be refused. | Stricter. |
| `packaging/samba/tests/gateways`, and `FORMER` in `packaging/test` | The first follows the changed recipe, with the same checks. The second asks for a keeper, and for the message of the package, only with the new mount. | Sound. It drops only what the default mount does not have. |
| `packaging/test` | `dpkg` gets `--force-confold`, as the guide advises. It has two new checks, and others for an upgrade from 0.1. | Sound, judged from this row. |


### Tests that could not fail
[tests-that-can-fail.md](tests-that-can-fail.md) has the evidence.

| Test | Change | Verdict |
|---|---|---|
| `unlock_after_saved_stores.py`, `beside_a_lost_lock.py` | The holder and the others are different users (change 3). The first is now `fixed`. | Sound, under change 3. With one user, the error stays. |
| `threads_for_many_dirty_files`, `hold_limits.py starved_guard`, `forgotten_by_a_new_run` | The first two look at the keeper. The third no longer waits 20 s for a file that only the old mount made. | Stricter, judged from this row. |
| `starved_reader.py faulting guard_is_killed` | Deleted, with the functions that no case ran. | Accepted: it tested deleted machinery. Nothing tests a kill during the new loan. |
| The planted bugs `dsync-ignored`, `unlock-before-saving`, `exit-does-not-wait` and `refused-writes-stay` | The first three name other tests on real mounts. The last has another patch. | Sound, judged from this row. The drills alone miss two of them. |

### The model's truncations, and the emulated clock
[sigbus.md](sigbus.md) has the evidence.

| Test | Change | Verdict |
|---|---|---|
| `lab/kernel` | `O_TRUNC` names no handle, and on the recent kernel a direct write drops its pages again after its answer, both as Linux does. | Sound, judged from this row. |
| `scripts/on-kernel` | The guest has one core in place of four, and its clock counts instructions. The scenarios are the same. | Accepted. It found a bug, but no longer tries races between cores on those kernels. |
| `old_ends.py` | Two scenarios that were marked W52 are merged into unmarked ones. | Stricter. It accepts a look of any length, so it says nothing of `SIGBUS` or short reads. |
| The return of the old mount (205dfdbf) | Its cases and its branches of the tests are back. | Only the list of cases was judged. It has every line of 849d8bcc, with the same marks. |

### The default mount's tests, after its return
These verdicts come from reading alone, by a model that wrote none of the changes. Nothing was built or run. Each compares with 849d8bcc.

| Test | Change | Verdict |
|---|---|---|
| The drills `upgrade` and `restart`, and `mixed-versions` | They call `larkfs restart` on both mounts. | **Wrong** on the default mount, which refuses that command. None of them can pass there, and nor can `larkfs-lab check` without `--faults`, which includes `restart`. That mount has lost its test of a rolling upgrade. |
| The rule for sparse files, the differential's `getcwd`, `absent_guard.py`, `unlock_after_saved_stores.py` | Judged above for the new mount. | As strict on the default mount, where none of those changes applies. The allowance for `getcwd` quotes no sentence of the manual, as the others must. |
| `lab/bugs/run` and `cases` | Ten new cases have the mark `new`, and run only on the new mount. Known issues are read from a table. | As strict. All ten are in `on-new-mount`, but nothing demands that, and one that was left out would never run. |
| The other changed or new scripts of `lab/bugs` | New cases and arguments. | As strict or stricter. `failed_write_at_a_stop.py` is `fixed` only on the new mount. Of the seven cases of `recovery_without_loss.py`, one is listed, and none for the default mount. |
| `restart.rs`, `new_mount_scenario`, `open_bugs.rs` | A new test, the mark of one new scenario, and two new names. | Sound. On the default mount the first demands a refusal, and a file that still works. |
| `aimed.py handoffs` and `late_stores`, on the default mount | Their branches for it. | As strict. `late_stores` has half as many jobs again, so a seed gives another history. |
| `archive.py`, on the default mount | It does not compare `.snapshot`. | **Looser**, and accepted, since that mount has none. A snapshot is now compared only if it is drawn for a restore. |
| `packaging/test` and `gateways` (018d76d9) | Four demands are made only of the new mount. The gateway follows the new recipe. | Sound. None was made of the default mount before, and its upgrade must still keep files and unsaved writes. The gateways' checks are the same. |
| The model of the kernel (9871206c) | A cached write takes its bytes from the pages as its request is read. | Stricter, and as in Linux 6.12, which unlocks a filled page before it sends. Its two new tests look only for zeroes, so a lost write would pass. The racing one allows `EINTR` with no fault. |

## A mapping failed beside a write, with no fault (W53)
At 40460e3b, with two whole test runs sharing the host, `a_death_on_full_disks_with_the_cleaner_running_breaks_no_promise` failed once. Before any fault, a use of a new mapping gave `EFAULT`.
The file's first `write`, on the same node, had then been under way for 113 ms, and returned 7 ms later. So `fstat` had probably shown a size that the kernel did not yet have.
That is inferred from the record, and has not been forced. It is not cured, and the test is unchanged, so it can fail again.

## Tests that changed with the fixes of N18, N19 and W30
| Test | Change | Verdict |
|---|---|---|
| `nor_with_one_that_shares_its_descriptor` | It demanded a successful `close` after writes through that descriptor were dropped, which is N19. It now demands the error until an `fsync`, and the same bytes. | As strict. It demands the same bytes, and the same remembered loss. |
| `reserved_writes_are_saved_with_their_own_time` | It demanded the time of the `write`, which is W30. As `reserved_writes_are_saved_with_the_time_of_their_commit`, it demanded one within the `fsync`. | Changed back when that fix was undone. The cases of W30 and W33 have their marks of 0.2.0 again. |
| `a_killed_child_lands_on_no_save_through_a_descriptor_that_was_being_written_already` | Still open, but expected to fail at its `rename`, and no longer at its bytes. | Stricter, since the bytes are checked first. |
## Tests that changed with the fixes of N20 and W50
A model that wrote none of them judged these by reading, as it did those in the tables above and below. They are as strict or stricter, but for two things.
`aimed.py` passes if `access` gives another error than `EINTR`. With root, `cluster.rs` no longer tells a cover from a dead mount.
- `aimed.py` demanded `EINTR` from a wait of ten seconds, which is N20. It now demands that the call waits. Its `mkdir` therefore no longer meets the pause; `interrupted_changes.py` covers that.
- `cluster.rs`, `operations/mount_point.rs` and `packaging/test` expected a bare directory after a stop, which is W50. With root they now demand `ENOTCONN`, as for the new mount.
- `common.py`, `lab/cluster` and `lab/rig` no longer take a cover for a node's mount.
## Tests that changed when accepted bytes got room
| Test | Change | Why | Verdict |
|---|---|---|---|
| `a_lock_that_nobody_else_has_taken_outlasts_its_lease` | The write during the cut carries on from the last. Both files still have unsaved writes throughout it. | A write that goes back now waits for the locked file. | As strict. The old write is one that 0b44131a's manual says must wait. |
| `a_machine_can_read_its_own_unsaved_appends_on_a_full_cluster`, `no_read_on_a_full_cluster_shows_an_append_at_a_place_that_it_does_not_get`, `seeking_data_works_on_a_full_cluster_behind_unsaved_writes`, `a_live_program_loses_nothing_with_one_that_has_closed_the_file_on_a_full_cluster` | The node is given a false figure for the free room before it writes. The assertions are the same. | They need accepted writes without room, and `write` now refuses those. | As strict. The old way to that state was N21 itself. |
| `thousands_of_files_are_all_held_back_while_their_writer_is_away_and_all_saved_when_it_returns` | Disks of 2 GiB for 1 GiB. | It fills the whole buffer while it is cut off, and its share was 121 MiB of 128. | Accepted: the same files and assertions. A node that is cut off now takes less on small disks, as the rule on room demands. |
| `a_repair_ends_after_a_retirement_and_the_loss_of_the_council` | It may fail only if status says `full`. | Stricter, for K38. | Stricter. |
| The simulator's `fill_percent` | History within its reserve counts as used. | Saves may now be refused beside it. | **Looser** by the reserve, as the rule on history demands. P14 says so. |
| `making_room.rs`, and the last two of `journals.rs` | Carried over from the deleted client. Writes without room are stores to a mapping. | | As strict. K6 is now a limit, and B20 is still open. |
| `nor_does_it_hold_one_up` | Its mark is off. | K59 no longer shows. | Stricter. |

## Tests that changed with the fixes of N21, W19, L51 and L12
Judged in the same way. The first is as strict. The second is narrower, and was accepted only if W19 keeps a row for the copiers that it leaves out.
- `cut_corrupts_an_unsynced_sqlite_database.py` let a job that had kept its lock run all of its 40 transactions, and gave it 60 s. Each takes 1.3 s, on 0.2.0 too, so three runs of three were not set up.
  The job now ends with the first transaction after the cut. The cuts and the verdict are the same.
- `nor_does_a_program_that_copies_when_its_rename_fails_publish_a_part` demanded that a read of the part fails, which docs/semantics.md rules out. It now makes the calls of `shutil.move`, and demands that the target is neither made nor emptied.

## The checker's rule for an unmount (K48)
| Test | Change | Verdict |
|---|---|---|
| `lab/check`, drill `upgrade-by-stops` | A worker's first use of a directory descriptor from before its node's stop may give `ENOTCONN` later than 2 s after the start. | Sound, and looser by one call for each worker. That excuse has no bound in time. |

## A scenario that demanded N20
| Test | Change | Verdict |
|---|---|---|
| `a_program_that_waits_for_an_unreachable_cluster_can_be_killed` | Its `stat` had to end at a handled signal during an outage, which is N20. It must now still be waiting when the three killed programs have ended, and its handler must run once the cluster is back. | As strict. An `EINTR` after ten seconds could pass it, which `signals_during_a_long_wait.py` covers. |

## A lost lease on an overloaded host
At b36d9f2d, a whole run of the tests shared the host with six builds, at a load of over 300. `disks_that_are_damaged_old_empty_or_gone_break_no_promise` failed with one `EIO`, before any fault.
The node's log says that the council had ended its lease, and that it had lost a lock. That is what is left of [B7](bugs/B7-a-starved-node-and-a-death-amid-a-move.md). The test is unchanged.
## Tests that changed with the fixes of N4 and N5
Their verdicts are below.
- The scripts of N5 and N9 waited for a file's size to change, which since the first fix came only after its copy. They now also stop waiting when a spare name appears, so they act during the copy again.
- The shard's random test of snapshots also checks a revived file's count of bytes. Its draws are the same.
- `ring_at_the_position.py` takes `ESPIPE` for a write that was not made, and still demands both words. `so_it_is_on_linux_6_1` and `_6_12` now run their scenarios themselves, through a helper that the default mount's test shares.
## Tests that changed with the fix of K2
| Test | Change | Verdict |
|---|---|---|
| `a_later_backup_with_the_very_same_map_never_votes`, `a_later_snapshot_of_a_volume_never_votes` | They demanded that the later disk gives up its metadata, which is K2. They now demand that it keeps it and waits, and that every file is right once it has been emptied. | See the verdicts below. |
| `the_guide_keeps_either_history_after_any_later_disks_have_turned_up` | It keeps Tuesday's history with the same map too, and runs six more seeds. | See the verdicts below. |
- `archive.py` took a directory's time from one machine straight after another had changed it, although that may lag by a second. The model of backups failed once on a time that was 0.38 s old. It now reads directories' times a second later, and everything else at once, as before.
## Tests that changed with the fixes of K22 and W53
Their verdicts are below.
- The differential test has lost `Difference::DirectoryTimes`, so a directory's times and size must be exact on every node.
- `a_mapping_reaches_all_that_has_been_seen_of_a_write_that_has_not_returned` runs on both mounts. It needs real-time priority, as before.

## The model of backups took a directory's time too early
Judged later: as strict. The lag was allowed then, and only the order of two looks has changed.
`backups_and_restores_against_a_model.py` failed once, because two directories were later in the backup than in the model.
`describe` in `lab/outside/archive.py` asked for a directory's time before it listed it, and the manual lets that lag by a second. After 60 changes on another machine, that order gave 59 old times, and listing first gave none.
It now lists first. Its comparisons, draws and faults are the same.

## A test that changed with the fix of N87
| Test | Change | Verdict |
|---|---|---|
| `without_a_killed_program_such_a_save_costs_no_store` | It demanded that late stores land on a later, confirmed save of the old bytes, which is N87. As `a_live_programs_stores_undo_no_such_save_either_and_their_loss_is_reported`, with the same steps and seed, it demands that save's bytes and an error. | See the verdicts below. |

## Verdicts on the other changes since 0.2.0
These come from reading 8d15ee84, by a model that wrote none of the changes. Both changes to `archive.py` have since been taken out, and the manual now calls N86 a known issue. The other gaps stand.

| Test | Change | Verdict |
|---|---|---|
| The scripts of N5 and N9 | They also stop waiting when a spare name appears. | Stricter. They act during the copy again, and demand the same. |
| `snapshots_never_change_and_hold_just_the_bytes_that_they_see` | It also checks a revived file's count of bytes, unless the file has pending work. | Stricter. Its draws are the same. |
| `ring_at_the_position.py` | A write that gives `ESPIPE` counts as not made. | As strict. It still demands both words, so a refusal fails it. |
| `ring_at_the_position.py refusable` | This new case demands that the file holds just the writes that were accepted. | It replaces nothing, and shows only that no write is lost in silence. It would pass if even the first write at the position were refused, so it should demand that one. |
| `so_it_is_on_linux_6_1`, `so_it_is_on_linux_6_12` | Each runs itself in the guest, through a shared function. | As strict. They run the same scenarios on three nodes, and still demand that one test passed. |
| `a_later_backup_with_the_very_same_map_never_votes`, `a_later_snapshot_of_a_volume_never_votes` | The later disk must keep its metadata and wait, and every file must be right once it has been emptied. | A sound replacement with the same seeds, since the old demand was K2. One gap is new: that the node does not start is demanded only at its second start, and not at the first, which may be cold. |
| `the_guide_keeps_either_history_after_any_later_disks_have_turned_up` | It keeps Tuesday's history with the same map too, and runs six more seeds. | Stricter. Seed 9 now keeps Tuesday's, and seeds 8, 10, 12 and 14 keep Monday's with the same map. |
| The differential test | It has lost `Difference::DirectoryTimes`. | Stricter. Only that allowance and its bookkeeping have gone. |
| `a_mapping_reaches_all_that_has_been_seen_of_a_write_that_has_not_returned` | It runs on both mounts. | Stricter, since 0.2.0 had no such test. |
| `a_live_programs_stores_undo_no_such_save_either_and_their_loss_is_reported` | It demands the later save's bytes and an error, in place of the late stores and success. | As strict, with the same steps and seed, and the old demand was N87. Its neighbours still demand that stores survive a save of other bytes. |
| `lab/outside/archive.py`, the wait | After each batch of changes it waits a second, and takes directories' times again. | Weaker, and not needed now that K22 is fixed, so it should go. It hides a lagging time, and no snapshot or backup begins within a second of those changes any more. |
| `lab/outside/archive.py`, listing first | `describe` lists the whole tree before it takes any time. | Weaker, since a listing renews a directory's time and would hide a return of K22. The manual no longer allows that lag, so this and its comment should go too. |
| `lab/check`, a contract for each node | A call is judged by the mount of its own node. | As strict where all nodes have one mount. In the new mixed drill `buffered_reads` still holds for the whole cluster, so the default mount's nodes are excused torn and unordered reads too. |
| `Mixed` in `lab/bugs/scripts/mounts.py` | The first node with the default mount founds the cluster. | The demands are the same, and the mixed drill still has a founder with the new mount. The scripts of N42 and N52 have another founder, and reading cannot show that they still fail without their fixes. |
| `docs/semantics.md`, dropped writes | Writes from before a lost lease, and a killed program's, are dropped if another machine has saved any of their bytes. So are their neighbours, and writes to other bytes amid over 256 ranges, scattered stores or a node of 0.2.0. | Narrower for P6 and for a machine's sight of its own writes. Dropping the overtaken bytes protects a later save, but dropping other bytes is the open bug N86, which should not stand as a rule. |
| `docs/semantics.md`, late stores | A page of them is dropped if another machine has written a stored byte, even with its old value. | Narrower for unsaved stores, with an error. It protects a confirmed save (N87). |
| `docs/semantics.md`, signals | A handled signal no longer ends a wait after ten seconds. | That promise is withdrawn, because it gave wrong answers (N20). |
| `docs/semantics.md`, `syncfs` | Where it reaches larkfs, it gives `EIO` after 30 s. | A new exception to P16, and to the rule that calls wait and do not fail. Before, it saved nothing. The default mount has since lost that limit, and waits. |
| `docs/semantics.md`, Berkeley DB | Any file named `__db.001` is refused to a second machine that opens it with `O_RDWR`. | Wider for P12. It is slightly narrower for an ordinary file of that name. That is now no rule, but a form of the bug L10. |
| `docs/semantics.md`, lost machines | A save is not promised to survive three lost machines, in place of two lost disks just after it. | Wider on the whole. A crashed writer, a slow store and one lost disk now count as three, which the old words did not exclude. |
| `docs/semantics.md`, the rest | Directories' times, inode numbers, clean stops, `lseek`, closes, copies after a failed `rename`, and journals. | No promise is narrower. |

## The emulator crashed its guest
At 310f58b0, the new test `and_are_there_for_the_next_machine_on_linux_6_12` failed in a whole run. The guest's kernel took a double fault in `__kmalloc_noprof`, under 9p, as `dd` opened one of its libraries.
No call of larkfs was on that stack, the faulting load's address was sound, and the saved flags were no valid value (`c24b0b02`). So we blame QEMU 7.2's counting of instructions, but have not traced it there. The same program then passed once.
The test is unchanged, but runs in `make test-long`. That keeps `make test` free of the emulator, as it was in 0.2.0. L12's fix therefore has no test in `make test`.

## A test that went with its code
6652a320 deleted `has_other_name` from the default mount's record of moves, and with it `a_second_lookup_that_waits_long_among_many_others_still_knows_of_the_first`, which tested only that function. Nobody else has judged this.

## Tests that changed with the fix of N84
A `write` may now ask the manager first, which two tests of the client had ruled out. Their demands are the same. A model that did not write them read both as just as strict: the reads and the unsaved write that they test are unchanged.
- `an_append_made_during_a_read_is_not_shown_where_it_will_not_land` began the other node's append and its `fsync` together, and relied on the append never waiting. The `fsync` now follows the append.
- `a_move_by_the_cleaner_is_no_later_save_even_after_one_of_the_nodes_own` wrote just after its node was cut off, with another node as the last writer. It now writes just before the cut, and the write is still unsaved.
## A restore in place has no slow middle
`restore_in_place_overwrites_a_save.py` wrote to a file while a restore was filling it, and gave up if the file was whole by then. Since N5's fix it always is.
The case now writes as soon as the file changes, and `told` while the spare copy is being made. The write must be kept, and status 0 now also needs every other byte to be right on another machine. The first case failed before the fix.
An independent tester read the change as justified, and stricter on the bytes, but not as strict otherwise. Any status 2 passed, the spare was no longer demanded, and `told` did not reach the manager's refusal.
Status 2 must now name the write as its cause. If the manager refused, the restore must have begun, and the spare must have the old bytes.
`pieces` is new, and takes many steps. It cannot force the write between two, since the manager takes them by itself; the shard's `snapshots.rs` does. The mapping is still checked in one byte. 
A second reader found it stricter on the bytes, and still not as strict: no variant forces the overlap or the refusal, and `told` does not check the rest of a file that was left.
`told` now demands that the file is just that write, and the mapping is compared in its first MiB under any status. Both only add demands, and nobody else has judged them.
No variant forces the overlap or the refusal yet. That needs the command stopped between two calls to its node, which nothing outside it shows.

## Other tests that changed with the fixes to history
The same tester read these as just as strict.
- `history_outlives_a_users_rights.py` and `lost_files_are_not_brought_back.py` only got new variants.
- `history_that_is_all_metadata_costs_no_save` and the shard's `snapshots.rs` were rearranged, with the same assertions.

It gave no verdict on N84's two tests, but noted that the second no longer covers a write that begins after the cut.

## Two races that were forced
A model that did not write it read the first as stricter, since no chance can save the writes. The second replaces nothing.
- `writes/syncfs_then_a_crash.py` now cuts its machine off before the writes, so that none is saved by chance. Its demand is the same, and it is `open` where it was a `race`. On the new mount it stays a `race`.
- `programs/build_during_a_cut.py` forces what `short_cut_dates_a_save_before_it_was_seen.py` leaves to chance, by keeping the cut until `make` has ended. The older script is unchanged, and stays a `race` for a build that overlaps the save.
  The new one does not run on the new mount, where its write waits for the cut to end.

## A snapshot that came before its truncation
`restored_file_has_a_wrong_count_of_blocks.py` took a right count for [N15](bugs/N15-restored-file-has-a-wrong-count-of-blocks.md) if its snapshot overtook its truncation.
A restored file of exactly the old size now means that the case was not set up. Its timing and its demand are the same.
A model that did not write it read it as just as strict for N15: a file with its old size rightly has its old blocks, and every other size is judged as before. It would not notice a snapshot that wrongly showed the old size, which is not its subject.

## A descriptor that was first used late after a crash
`nodes_that_are_killed_stopped_or_paused_break_no_promise` failed once, by one `ENOTCONN` among 91,300 calls. A worker that takes only locks had last used its directory's descriptor 0.4 s before its node was killed, and next used it 2.5 s after the restart.
P18 says that such a descriptor fails. The checker excused that for only 2 s after a crash, although it had the exact rule for an unmount.
That rule now holds for a crash of the default mount too: it excuses the first use of a directory from before the end of the outage. The drill's faults, load and limits are the same.

A model that did not write the change agreed that the checker was wrong, and found two gaps, which stand.
- That the worker had only rested for those 8 s is likely, but not proven, and such a rest should be rare. Its `close` is not recorded, so one that hung would now pass unseen.
- A descriptor that is opened on the new mount just before the outage's recorded end, 27 ms here, is excused once too.

## The model of backups is marked as a race
It shows the open bug [N119](bugs/N119-status-stays-degraded-beside-writers.md), whose entry says what that mark costs. It is weaker, and nobody else has judged it.

## Writes to one door from two machines
One kind of noise has every node write the same five bytes. Since [N18](bugs/N18-returning-gateway-overwrites-a-later-save.md), an absent node's buffered write is dropped if another node has saved those bytes, and P7 demands an error for that. The checker had no such rule.
It now excuses `EIO` from that noise only if its own node was absent, and another node wrote the same door while the descriptor was open and after the absence began (`rules/noisy_doors.rs`). A later `link` of that door may then be refused, as after `ENOSPC`.
The faults, load and limits are the same. The rule would also excuse [N120](bugs/N120-write-in-quarantine-is-dropped.md), since the record does not say when a node heard of its quarantine. That bug has a deterministic test.

## The two gaps in the rule for a descriptor from before a crash
- A directory now counts as dead only if `fstatfs` of its descriptor fails too. So a descriptor of the mount that followed the crash has no such excuse, whenever it was opened.
- A worker that had not used its directory for a minute before the crash is not excused. That is the limit for a recorded call that hangs until a crash.
  A rest of 8 s needs no hang: one of the workers that take locks acts in one step of 33, at 43 ms a step, so it rests that long with a chance of 0.3%.

A clean stop ends the new mount too, so the drills that stop a node now record that, and the same rule holds there.
## The model of backups was marked as a race
It showed [N119](bugs/N119-status-stays-degraded-beside-writers.md). That is fixed, and the case, which was never changed, is marked `fixed` again.

## A power cut that damaged the disk
`disks_that_lose_power_fail_stall_or_fill_break_no_promise` failed once when it was repeated beside other tests. After its second power cut, a node found files but no identity, and rightly refused to start.
The harness mounted the same image again after each cut. A mount namespace that is made meanwhile, as each case of `lab/bugs` makes one, keeps the old file system alive. When that ends, ext4 writes its old blocks of metadata over the new ones.
With no larkfs at all, that undid a synced `rename`. The failed run's image was not kept, so that it had this cause is inferred.

A volume now goes on with a copy of its image after a power cut, which makes the outage longer by that copy. `a_file_system_that_is_held_past_its_power_cut_undoes_nothing` fails without it. The drill's faults, load and limits are the same.

## A test of N87 that passed without its fix
`a_store_undoes_no_save_of_the_old_bytes_if_its_page_was_filled_amid_changes` had one change under way, and its fill always got a token. Four other nodes now keep changing the file's mode, and it fails without the fix. Its assertion is the same. Nobody else has judged this yet.

## Two tests of the new mount's open bugs
- `name_gives_estale_after_a_move.py` is unchanged, and has gone from `open` to `race`. [N51](bugs/N51-name-gives-estale-after-a-move.md)'s usual cause is cured, and the rest shows in about one call of 28,000. So the script now guards nothing; `steps.rs` guards the cure.
- The steps of K24's test have become a function that several tests share, with the same assertion. Its growing save may now wait for the stopped call.

## Other failures of repeated drills
Repeating the drills on crowded cores also found [N132](bugs/N132-map-token-that-the-manager-forgot.md) and [N136](bugs/N136-rename-across-a-crash-succeeds-twice.md). These three changed no test:
- **A page of the database failed its checksum** on a sound disk, in a run of all faults from before volumes got a copy of their image. The node had come through the blackout, and found the damage 22 s after that cut, during the flicker that followed.
  So an old file system of its image may have been alive, and old extents or bitmaps would explain wrong bytes in a file. That is inferred. The image was not kept, and a fault of the database under repeated power cuts is not ruled out.
- **Two clusters stood still at once** for about a minute, so that `larkfs meters` got no answer. `writes_beyond_a_share.py` was running on other cores, with thousands of threads in its guards. Whether it was the cause is not known.
- **The rule for a clean stop is too strict.** It demands a write that the new mount had dropped after an earlier pause, and had reported with `EIO`. That takes a pause and then a stop of one node, an order that no drill of `make test` has.

## Verdicts on those changes
These come from reading 53da5a01, by a model that wrote none of them.
- **1ed3be8b, doors.** The old checker was wrong: U10 forbids the absent node's write to land and P7c demands the error. The new rule is narrow, but not quite as strict as it could be: `Absence` includes slow and lossy links and 15 s afterwards, and the rival need only have begun to write, not saved, so it also excuses N120 and N122's fourth form, which only simulator tests can now catch.
- **1ed3be8b, dead descriptors.** The `fstatfs` check and the one-minute limit are stricter. `Unmount` for clean stops changes nothing on the default mount, and on the trial mount excuses one first use, rightly (P18; D62 and D63 cover only crashes and `restart`).
- **f436ab1e.** As strict, and the old harness was wrong: a disk that undoes a synced `rename` is not P1b's power cut. The copy is taken after the cut, so nothing unsynced is rescued; only the shortest outages (`Flicker`) grow by the copy's time, and that this caused the one failure is inferred.
- **99921048.** Stricter: every old demand remains, and it adds two (the mapping's first MiB under any status, and exact contents for `told`). The old one was weak rather than wrong, and still no variant forces the overlap.
- **6b4f468b.** The old one was right by the promises but passed without the fix, by its author's account; the new one has the same assertion and seed, so it is stricter if it fails without the fix, which I did not run. It drops the old case (a refill beside the node's own `chmod`), which could have stayed.
- **8f43d6d4, K24.** As strict on the bytes, and stricter in that it must now pass. It is weaker on time: the old one demanded that the other machine's save end while the `stat` stood still, which no promise makes wrong, and the journal admits that wait only for `chmod` and truncation, so the two `stat` tests should keep `finish(grown)` before the stop is dropped.
- **53da5a01, N51.** `open` was wrong for a bug that no longer shows in every run, and `race` is the documented mark; neither fails the build on `ESTALE`, so no guard is lost. But the cured calls (`mkdir`, `symlink`, `link`) have no test on a real kernel: a `fixed` variant that leaves out `rename` would give one.
- **aafcbfb0.** No assertion, limit, load or seed changes, and failures are still collected. But the old script was not wrong by any promise (it only failed to do what its `nice` meant), and the real fault tests now meet less starvation, so it is a somewhat gentler run and is no fix for anything that failed under the old one.

K24's two tests of `stat` now demand that again. The other gaps stand.
Nobody else has judged one more change. Two orders of N84's new script went from `fixed` to `open`, when the part of the fix that they tested was undone in 9e0df2fa.

## Cases that measured the host's disk
A whole run and repeats of the new cases shared one disk, which was busy for nine tenths of the time. The verdicts are at the end of this page.

| Case | What happened | Change | Without its bug's fix |
|---|---|---|---|
| `deleting_hangs_after_a_restart_on_full_disks.py` | It called `rm -r` of 3,000 files hung after 30 s, once. That usually took 6 to 22 s, and the next `rm` worked, so it was probably only slow. | Each name must go within 20 s. The whole has only the runner's limit, so a crawl that failed before can now pass. | On 0.2.0 it shows, twice of twice. |
| `deleting_hangs_on_disks_that_others_filled.py` | It had the same mistake, with 45 s. | The same, with 30 s. | The same. |
| `deep_working_directories.py`, `deep_move.py` | One ran out of its 400 s, and the other took 380. Each `mkdir` of their chains waits for about four Raft rounds in turn, each with a sync. | The chain is made in parts, side by side, and then joined. Depths, sleepers, watched times and verdicts are the same. The sleepers now start in a finished chain. | Before 369a7e6e both show: a hold of 8.9 s, and a move of 16.6 s. |
| `cut_corrupts_an_unsynced_sqlite_database.py` | It never failed, but took 197 and 224 s of its 400. | Its twelve cuts are two cases of six. | Not run again. |

Side by side on crowded cores, the two deep cases took 185 and 113 s, against 246 and 173 before. Of that, 70 and 60 s are the watch.
Joining the parts one after another gained less, since the node looks up again all that a move carries: 80 parts cost 158,000 lookups.

`scripts/test` now syncs the build before the first suite. What that gains was not measured.
`node_runs_on_through_a_restore.py last_save` has gone from `open` to `race`. It was absent in three tries of eight, which would fail one build in twenty. Its race was not forced.

These were left as they are, with their times in that run: `sqlite_killed_writer.py` 130 s of its own 150, after which it is tried again; `unattended_stores.py many_look_during_a_pause` 84 of 170; `many_working_directories.py` 248 of 400.

## The computing suites took a full share of the cores
`scripts/test` ran them under `nice`, which counts only within a Linux session, and each case's nodes have sessions of their own. They now have one with the least share (aafcbfb0). What that gains was not measured.
The cases were also run apart from CI, on eight cores. At ten at once, all 635 kept their marks. At eighteen, `deep_working_directories.py` and `sqlite_killed_writer.py` ran out of time. With its disks in memory, the first was only a fifth quicker.

## The drills saw every process of the host
Nodes and guards search all the processes that they can see. Each case of `lab/bugs` has a namespace of its own, but the drills had none, so they saw the cases' processes too.
Some of those make such searches slow on purpose, to show open bugs (S7). A drill beside them could meet what is left of [N139](bugs/N139-closed-lock-outlasts-a-restart.md), and its guards could trace another test's programs.
The suite `check` now runs under `lab/bugs/apart`. Its faults, load, limits and rules are the same, and it still shares the cores and the disk. A crowded `/proc` is now the business of N139's own cases.
That may also be why two clusters once stood still beside `writes_beyond_a_share.py`, but it was not shown.

`start_during_a_long_search.py` demanded that a lock with no holder be kept until a search has ended. Since N139 there is no search if the old mount has ended, so the script now keeps that mount in use. Its assertions are the same.

The verdicts are at the end of this page.

## Tests that changed with the rules for new names, lost locks and times
A marked file now gets no free name until an `fsync` has reported it ([why](new-names.md)), and a lost lock stops only its holders ([why](lock-holders.md)).

| Test | Change | Verdict |
|---|---|---|
| `a_file_whose_writer_has_just_gone_replaces_no_other_but_can_be_moved`, and its twin for dropped writes | Renamed. They also demand that a `rename` to a free name and a `link` fail before the report. | Stricter. |
| `a_new_name_or_path_for_such_a_file_is_not_refused…` | Now `such_a_file_gets_a_new_path_at_once_and_a_new_name_only_after_a_report`. | Stricter. |
| `it_is_kept_if_others_have_only_read…`, `old_stores_land_on_no_save…`, `a_writer_with_a_sick_link…`, `but_it_is_refused_on_a_machine_where…` | An `fsync` that must fail comes before their `rename` of a marked file. | As strict. They had relied on N128. |
| `random.rs`, and `failures.rs` in `lab/check` | The excuse for an absent writer's file now covers free names and links, as it did for the former mount. | As strict as for the former default mount, and P7 demands the error. |
| `move_that_copies.py`, `trial_mount_publishes_a_part.py`, `handoffs` in `aimed.py`, and the dead writer's scenario in `contract.py` | The directory must move, and the file must be refused a new name. | As strict, for the changed rule on directories. |
| `a_lost_lock_stops_the_changes_of_its_user_and_of_nobody_else` | Now `…its_holder_and_no_other_job_of_its_user`. The sibling must keep its frame and go on, and the holder's reads must fail. | Stricter. It no longer holds the sibling's changes to fail, which was the bug. |
| `build_during_a_cut.py` | It could not be set up, since a first write needs a token. The job now writes once before the cut. | As strict. |
| `morning_after.py` | The dead machine's log is rotated only after `sync`, and its directory must move. | As strict, for the changed rule on directories. |
| `half_a_frame.py`, `lost_lock_with_rival.py`, `rename_after_a_crash.py` | They have their forms for 0b44131a's default mount again, which demand that a free name is refused. | As strict as they were. |
| `make_beside_a_save.py tar` | Every read now has the writer save, after `tar` has taken the old times. So its first run may warn that the file has changed. The second must still succeed and have the save. To save at the `open` would end the warning, and was not tried. | **Looser.** The old test was right: the write comes before `tar`, and a local disk gives no warning. Its strict form has since been kept as an open case, of N211. |

## Tests of mappings and lapses
[limits-of-mappings.md](limits-of-mappings.md) has the reasons.

| Test | Change | Verdict |
|---|---|---|
| `stores_are_kept_unless_their_page_has_changed` | It is now `…their_bytes_have_changed`. A save to the next byte keeps the store, and one to the same byte drops it. | Stricter. |
| `pages_behind_many_unanswered_fills_and_dirty_pages_are_not_stale` | It demanded `EIO` for stores beside a save to other bytes. It now demands those stores, and the new bytes from that file's copy too. | Stricter. |
| The three scenarios of dirty pages in `stores.py` | Brought back, without a pause of 0.5 s for the guard. | As strict as they were. |
| The cases of `getcwd`, paths in `/proc`, `FIONREAD` and a new owner on an absent node | `what_linux_gives_unasked_is_old_at_worst_and_comes_right_by_itself` replaces them, for a pause, a cut and a crash. Each answer must be the old or the new one, and become the new with no other call. | As strict, for the changed rule. A node that is away with its keeper is no longer tried. |
| `an_unwritten_store_does_not_undo`, `live_stores_beside_one_that_goes`, `written_pages.py`, `stores_undo_saves.py`, `held_copies.py`, `hold_limits.py` and `late_stores` of `aimed.py` | They went on allowing an error for an absent machine's stores, which is now right only without a copy of the page. | Looser than on the former mount, and [mostly put back](#what-was-still-looser-at-edfbd391). |
| The cases of L41, W4, W5 and W15 that show their bug | Marked as limits. No script has changed. | Accepted. None was `fixed`, and [their arguments hold](limits-checked.md), W15's in part. |

## Tests that changed when writes to other bytes were kept
These made a loss by having another node write *beside* an absentee's write, which now loses nothing ([why](overtaken-writes.md)).

| Test | Change | Verdict |
|---|---|---|
| `kill_writer` in `lost_writes.rs`, and `a_program_mends_no_loss_of_writes_that_came_after_its_open` | The two writes now share a byte. No assertion has changed. | As strict. They had relied on N86. |
| `an_absentees_appends_follow_those_of_others_but_no_other_change` | It is now `…follow_the_writes_of_others_but_no_truncation`. An append follows a write at the end, as in 0b44131a's manual, and a truncation drops it. | Stricter. The old one demanded N86. |

## Tests that changed with level 8
| Test | Change | Verdict |
|---|---|---|
| `a_restore_can_begin_before_every_node_has_been_upgraded` | Deleted. It held a path for clusters of level 6, which this program cannot join. | Accepted: deleted machinery. |
| `builds_talk_only_if_they_mean_the_same_by_a_level_that_both_speak` | It compared pairs of made-up builds. The check now knows its own build, so the table has nine peers, with 0b44131a among them. | As strict. It tries one direction only, since the other is 0b44131a's own code. |
| The four tests of `datagram/tests.rs` | The same assertions, for each pair of levels. | Stricter. |
| `both-mounts-write`, and the form `dropped` of `late_writes.py` | Deleted. [mixed-versions.md](mixed-versions.md) names what replaces them. | Accepted. Neither they nor their replacements run in `make test`. |
| The checker's own tests | The checker has lost the former default mount's rules, which no run used any more. A crash no longer stands for an unmount, an absence excuses no short copy, and the assertions about that mount have gone. | Stricter for crashes and short copies. **Looser** for N86: see [below](#verdicts-on-the-changes-since-0b44131a). |
| `packaging/test` | It has lost the default mount's branches, and a look at the reserve guard's tracers. Every assertion for this mount stays. | As strict. |

## A move to a free name, with both mounts
The drill with both mounts failed once in about 200 runs, for an `EIO` from a `rename` with `RENAME_NOREPLACE` on the default mount. A paused node with the new mount had the scene open `O_RDWR`, and had read it.
That marks the file (B9), and the default mount is documented to refuse any `rename` of a marked file. The checker knew only the new mount's rule, which refuses a move over another file.
It now also excuses this one, if the mover has the default mount and the absent holder the new one. The record of that run passes with it. The verdicts are at the end of this page.

## Verdicts on the changes since 80e61eec
A model that wrote none of them judged them by reading. Nothing in the last column has been done.

| Change | Old test wrong? | New one | To be as strict |
|---|---|---|---|
| Two `deleting_hangs_*` | Partly: slow was called hung. But that the failure was only slowness is not shown, and one of the two never failed. | **Looser.** The total goes from 30/45 s to the runner's 400, so a crawl or repeated stalls pass. One stall is held tighter (20/30 s). | Also bound the total, by the old limit or a multiple of an equal `rm -r` before the disks are filled. |
| N134 `open` to `race` | Yes: it showed in 5 of 8. | **Looser:** one try, and no outcome but a crash fails. | Force the race, or repeat inside the script, and keep `open`. |
| Drills under `apart` | Partly: other tests were an uncontrolled load. But the failure was a real bug, and is partly open. | **Looser** in surroundings; same rules. N139's cases cover one form, with no guards' searches. | A drill with a crowd of its own, marked N139. |
| `deep_working_directories.py` | No, only slow. | Same verdicts, shown to catch the old bug. Slightly looser: no `mkdir` beside the sleepers, during which a lost lease counted. | Make a directory at some levels as sleepers start. |
| `deep_move.py` | No, only slow. | As strict. | Nothing. (In both, a failed `make_chain` prints nothing and is tried again: print and fail.) |
| SQLite cuts, 12 to 2 x 6 | No. | Same rounds and assertions. Marginally looser: twice the time, and no cluster meets over six cuts. | Run both halves without N21's fix. |
| `start_during_a_long_search.py` | Yes, since N139: it demanded a needless wait. | As strict. | Nothing. |
| `two_ring_reads_in_a_batch.py` | No. | Old form unchanged; one more case. | The plain form passes but is `race`, so guards nothing. Mark it `fixed` where the kernel asks for no rest. |
| N136 in `steps.rs` | No; the bug is fixed. | Stricter: same body, no mark, three more tests. | Nothing. |
| `lab/kernel/src`, `isolate.py`, `run`, `archive.py`, `sync -f`, `on-new-mount` | No. | Same: refactoring, logs, or new cases only. | Nothing. |
| `tokens.rs`, `snapshots.rs` | No. | Only additions. | Nothing. |
| 5f9278d2, the checker | Yes, given the default mount's rule for marked files that the commit cites. | Looser by one narrow excuse: default mover, absent new-mount holder, open and read. Two negative cases are tested. Acceptable; the needless `EIO` remains bug B9. | Add the fourth pairing (`vec![0]`: false). |

One later change was looser: N54's script went from `fixed` to a `race` of [N154](bugs/N154-a-link-beside-an-open-holds-up-saves.md). It is `fixed` again.

## Tests of losses and restores that changed with their fixes
| Test | Change | Verdict |
|---|---|---|
| `accepting_gives_up_no_file_of_a_machine_that_is_off_though_reads_no_longer_wait_for_it` | It demanded K25 itself. As `accepting_gives_up_no_file_of_a_machine_that_has_been_off_for_over_an_hour`, it waits the same 4,500 s, and demands `unavailable` where it did `lost`. | As strict. The old one was wrong. |
| `restore_kills_a_running_program.py linked` | It accepts a refusal, if the file is unchanged and both names are restored once they have been deleted. The program must still live. | Accepted. It was open, and asks less than it did of the restore, but as much of the program and the bytes. |
| `restore_trips_a_quota.py` | It stops waiting for a refusal once the restore has ended, and then also demands status 0 and the old bytes. | Stricter. It would miss a refusal that ends before the restore does, but a copy's `fsync` still stands for 300 s. |
| `restore_in_place_overwrites_a_save.py told`, `restore_destroys_a_save_that_its_undo_lacks.py`, `roots_restore_hands_a_user_anothers_secret.py` | They act while a restore has its spare name. With no copy to save, that lasts 0.1 s and not 0.5 to 0.8, so `strace` now holds the restore there for 2 s. No assertion has changed. | Stricter: the race is now forced. |
| `recoveries_at_once_get_two_regions.py` | Its case for the deleted mount is gone. It also demands that a local disk shows the same. | As strict. |

## The checks of ab550be8
`.ci/run` passed once on a clean clone. The drill with both mounts then passed 120 runs of 120, a drill of kills and pauses on the default mount 60 of 60, and N47's script 18 of 18.
An independent record of 128,951 calls under 88 faults showed no silent loss. It had 26 torn reads that fit N147, and nine errors of `fsync` or unlocking that were not traced.

## The rule for handles, and the order of writes
| Test | Change | Verdict |
|---|---|---|
| `known/long_read.py`, `one_read_of_up_to_1020_kib_sees_one_version` | They held a rule that has changed on purpose. [order-of-writes.md](order-of-writes.md) names what replaces each. | As strict, for the changed rule. Nothing holds a direct read of over 1,020 KiB to one version any more. |
| `a_read_shows_one_version` in `steps.rs` | Its mark is now `limit`, under the same changed rule. | Accepted: the changed rule. |
| `a_file_is_busy_while_it_is_written_...` in `fs/tests` | The client no longer says whether a file is busy. The same steps now look at whether the reader has been refused its token. | As strict. |
| `two_ring_reads_in_a_batch.py`, both forms | From `race` to `fixed`. | Stricter. |

## Limits of the write path
| Test | Change | Verdict |
|---|---|---|
| The open cases of L8, W3, W18, S8 and B17 | Their mark is now `limit`. Their scripts are the same. [limits-of-writes.md](limits-of-writes.md) has the arguments. | **Looser** than it says: three of W3's and two of W18's were `fixed` on the former default mount. They are [limits](limits-checked.md) of a mount that traces nothing. S8's argument fails. |

## Two histories
[A node that meets another history](two-histories.md) now waits where it exited, and needs an operator where it chose by itself.

| Test | Change | Verdict |
|---|---|---|
| `a_machine_that_missed_a_restore_in_which_the_map_stayed_the_same_stops_and_keeps_its_disk` (now `…waits_and…`), and three of `so_it_does_if_…` in `later_backups.rs` | They demanded that the node exits at its start. Now it must not, must not start either, must keep its metadata, and must give its reason. | Stricter. |
| `its_history_is_kept_if_all_are_stopped_and_it_starts_first` | It also runs `--keep`, and looks for all 50 names. | Stricter. |
| `a_council_that_was_given_up_while_it_ran_undoes_no_later_save` | The operator's word is given on the machines that were cut off, since they have later commits. Its assertions are the same. | As strict, for the rule that only an operator chooses. |
| The simulator's `--disaster` | Its operator gives that word too. 120 seeds passed without it. | Accepted, for that rule. It would now miss a machine that asks for the word needlessly. |
| `the_guide_keeps_either_history_after_any_later_disks_have_turned_up` | It also demands that no node keeps ending. | Stricter. |
| `node_runs_on_through_a_restore.py` | The fifth node must wait, and `--keep` must bring back every save. `undone` no longer demands that all mount with no command. The restored nodes make one save, so that they have gone on. | Stricter for the saves. `undone` was open, and now allows a command although all five have one history again. |
| `a_snapshot_of_the_last_half_second_waits_however_long_for_the_nodes_that_can_tell` | It is a limit, no longer a race, and tries three seeds in place of one. | The same: neither mark can fail. |
| `early_snapshots.py`, both cases | They were marked as races of L18, and are now `fixed`. | Stricter. |
| The check of leases after every event, in `simulated/studio.rs` | It judged each lease by the map with the highest version, even if a council of old disks had written that. Allotments let such a council outrun the real one, and two tests of `early_backups.rs` failed. Each lease is now judged by the newest map that has not been rolled back from its holder's. A first form, which left such leases unjudged, was found to be looser than needed. | The old one was wrong. The new one is as strict. |

## Waits for the inode's lock
| Test | Change | Verdict |
|---|---|---|
| The stand-in kernel of `fs/tests` | It now also holds `finish_append` back for a write that stands still, as the real one does, since a commit no longer asks for a pause. Its tests are unchanged. | As strict. It does what `vfs` does, which the model of Linux tests. |
| The tests of N140, K24 and K52 in `steps.rs`; the scripts of N154 and N155 | Their marks have gone, or are now `fixed`. The tests are unchanged. | Stricter. |

## Verdicts on the changes since 0b44131a
A model that wrote none of them judged the tables above, and those below, by reading the difference in the tests up to b8ca4325. Nothing was run.
The measure is what the former default mount was held to, since that is what users had. Many tests had a branch for each mount, and kept the trial mount's without being listed.

### Changes that were not listed
| Test | Change | Verdict |
|---|---|---|
| `users.py`, `become_its_user` in `lab/check`, and `storm.py` | A lock's holder and the strangers beside it had one user, and now have two. | **Looser.** Those cases would pass if a lost lock stopped its whole user again. Give them one user. Only `contract.py` and `jobs.rs` hold that rule now. |
| `overtaken.rs` in `lab/check`, and `saves` in `lab/differential` | An absent node's save may fail if another has written anywhere in the file. | **Looser.** That is N86. Demand a shared cell, unless a node of level 7 takes part. |
| `locks.py`, for a lost lock | The holder's read through a new descriptor need no longer fail. | Looser, and since put back. |
| `half_a_frame.py`, `lost_lock_with_rival.py`, `rename_after_a_crash.py`, `morning_after.py` | They stopped demanding that a free name is refused. | Looser, and since put back. |
| `data.py`, `unattended_stores.py`, `written_pages.py`, `stores_undo_saves.py`, `held_copies.py`, `hold_limits.py`, `late_stores` in `aimed.py` | An absent node's stores may fail beside a save of other bytes. | **Looser.** That is N86 too. Such stores are kept again, so these can be tightened. |
| `UNSEEN_WRITES` in `appends.py` | AIO may give `EAGAIN` too. | Looser, and since put back. |
| `killed_waiters.py`, three cases | From `fixed` to `limit`. | Accepted behind an `fsync`. **Looser** behind a buffered write, for which [a cure is left](limits-checked.md). |
| `lapses.py` | A copy may give `EPERM`, and a load `SIGBUS`, at a file's old end. | Looser, by the limit K51. Neither may give a false end. |
| `jobs.py` and `gale.py` | A write may end, or be seen to end, at its first page. | Looser, as Linux splits it. The manual says so. |
| `stopped_mount_point.py` | It no longer looks for mounts that pile up, or for a bare directory after `umount`. | Slightly looser. The first look would still apply. |
| `lab/bugs/run` | A case that is expected to fail, and crashes, has a stale mark where it failed the build. | Looser, and since put back. |
| `lab/bugs/run`, `scripts/test` and the drills' seeds | One try, three stages, and all suites on this mount. | Stricter. |
| The planted bugs | 30 of 115 went with their code. | **Looser.** Nothing now shows that the checks would catch an ignored `O_DSYNC`, an unlock that saves nothing, a forgotten loss, or a lost lock that stops nobody. Plant those in `fs`. |
| The test of ranks in `slow_files.rs` | A rank may be filled to its end, where half was kept free. | Accepted. The allowance is now in each file's own time, and is a half where it was a whole. |
| `lab/kernel/src`, `lab/world` and `lab/sim` | New stops, faults and counts. | As strict. No rule of the model was weakened. |
| `lab/bugs/run`, and the mark `[load]` | Twenty cases run at once, and those that starve a thread run last. | The same scripts and limits, in quieter surroundings. |
| `old_path_on_an_absent_node.py` | From `open` to `limit`. | Accepted: a changed rule. |
| 62 cases, from `open` or `race` to `fixed` | | Stricter. |

### The tests that went with the former mount
[one-mount.md](one-mount.md) lists them.

| Tests | Verdict |
|---|---|
| Those of tracing, the guards and the search for holders | Accepted: deleted machinery. |
| Those of `getcwd`, `FIONREAD`, a new owner, and one version for each read | Accepted: two of the changed rules. `contract.py` is as strict for the new ones. |
| `rename_elsewhere.py` | Accepted: a killed program's writes are now kept, so it cannot be set up. `rename_after_a_crash.py` has a mark that outlasts a restart. |
| `listed_before_it_works.py` | It tested no guard. A mount that is listed may now fail its calls, which is a weaker promise. |
| The three scenarios of dirty pages in `stores.py` | Looser, and since put back. |
| The three tests of both mounts, and four cases that now need the release | **Looser.** `make test` no longer runs any of what managers do for the former mount. |
| The deleted client's own tests | 154 of their 319 names are in no other suite. They were not judged one by one. Those of N86 and of lost locks hold rules that remain, and should be carried over. |

### What docs/semantics.md promises less
These are beside the three rules that changed on purpose.

| At 0b44131a | Now |
|---|---|
| One `read` saw one version, however long. | With `O_DIRECT` too, only up to 1,020 KiB. |
| A `write` showed elsewhere whole. | Its first page can show without the rest. |
| An absence dropped only stores whose own bytes had changed, and failed no descriptor for good. | Beyond 64 MiB of pages, or after a restart, any change to their page drops them. Their descriptors fail for good, and their mappings give `SIGBUS`. Stores beside unsaved appends are dropped too. |
| Dropped writes took their own programs' later writes with them. | They take the whole machine's later writes to that file. |
| The first append after an absence had the right position. | It is a guess (W3). |
| Copies and loads waited at a file's old end. | They can give `EPERM` or `SIGBUS` (K51, K52). |
| An append through io_uring was told from its ring, and holes worked for every caller. | `EAGAIN` (W18) and `EOPNOTSUPP` (L33). |
| A write that failed had done nothing, and one that had been seen stayed in sight. | A failed one can have been seen. One whose thread stands still can vanish for a while, from `read` too (N177). |
| A program behind another's `fsync` or `write` could be killed within seconds. | It cannot (N181). |
| The node repeated a local disk's direct read into a mapping whose pages were written back. | That input can be lost, in silence after an absence or a resize (L13). |
| The holder of a lost lock got `SIGBUS` for what had changed, and its neighbours could not write the locked file. | Its mappings show what they have read, and they may write. |
| An unlock saved what the holder's descendants had changed. | It saves by user, so not a descendant that runs as a third. The page does not say so. |
| Scheduled history never made a save fail (P14). | Its reserve can. |
| No call waited over 5 s for a dead machine (P17). | A save in place can, behind [about 7 GiB of its open files](sweep-times.md). The sentence is unchanged. |

Lost with no replacement: that a write is saved if another thread has closed its descriptor, that a clean stop answers the changes which it has begun, that each open descriptor is told of a loss for itself, and that a file with stores shows a block to `tar --sparse`.

## Held writes, where write-only handles are cached
A save waits for another machine's cached write that stands still. Tests that hold such a write until the save has returned therefore hang on a kernel that fails [the trial of io_uring](cached-or-direct.md). That was seen on nodes to which io_uring was refused.

| Test | Change | Verdict |
|---|---|---|
| `overtaken_ring_append.py`, `ring_write_beside_its_twin.py`, `nor_on_a_save_that_overtakes_it_by_any_time`, and half of `overtaken_write_with_flags.py` | They are skipped, and say so, if a write through `O_WRONLY` is seen to leave a page. Elsewhere they are the same. | **Looser.** The program under test decides the skip, so a mount that caches such handles by mistake passes. A case's skip is not listed either. Skip only if the node's log says that its trial failed. |
| `UNSEEN_WRITES` in `appends.py` | AIO is no longer excused, as on the former mount. | As strict as it was. |
| `writes_beyond_a_share.py full_disk paused` | From `limit` back to `open`. | Stricter. |

## Copies of a part
| Test | Change | Verdict |
|---|---|---|
| `copies_that_still_publish_a_part.py` | It was `open` at 0b44131a, and then `fixed` by a guess that [failed other calls](new-names.md). Four of its ways stay `fixed`, and two are a case of their own, which is `open`. | Accepted. The case is the same, only split, and none of its ways was held at 0b44131a. |
| `nor_does_it_give_a_part_a_free_name_until_that_is_accepted` | Its copy to a temporary name is gone. That way is open again, and the `roundabout` case expects it to fail. | **Looser** than for an hour, and accepted: the test is newer than 0b44131a, the rule that it held was wrong, and W19 has a row and a failing case. |

## What was still looser at edfbd391
A model that wrote none of the product went through the rows above that were unjudged or looser. It put each assertion back and ran it. Those that it kept passed twenty times of twenty.

| Test | What was done | Verdict |
|---|---|---|
| `written_pages.py through_a_pause`, `stores_undo_saves.py`, `held_copies.py`, `hold_limits.py` | An absent node's `close` and copies must succeed again beside a save of other bytes. | As strict as on the former mount. |
| `live_stores_beside_one_that_exits` | Put back, it failed every time. The other machine *stores* to the page there, and that counts as a change of all of it. With a `write` in its place the store is kept. | The excuse hid N370, which is [a limit](limits-checked.md#a-third-reading) and has its own case. `live_stores_beside_a_write` is new, and demands the store. |
| `an_unwritten_store_does_not_undo…` in `data.py` | Nothing. The save overwrites the stored bytes, so `EIO` is what the manual says. | As strict. |
| `stopped_mount_point.py` | It looks for mounts that pile up again. | As strict, for what is left of the mechanism. |
| The two scenarios of a holder's children in `holders.py` | The stranger has the holder's user again. | As strict as on the former mount. |
| `unseen_orphan.py` and `strangers_to_a_lost_lock.py process` | With one user they fail: their stranger gets `EIO`. The other 20 cases that use `users.py` passed so, once. | **Looser,** and left so. The manual counts a program that cannot be told from the holders as one, if it has their user. |
| `killed_waiters.py`, behind a buffered write | Nothing. [Its cure is none](limits-checked.md#a-third-reading). | Accepted as a limit. |

Still looser, and not mended: the users of `lab/check` and `storm.py`; the excuse for an absent node's save in `lab/check` and `lab/differential`; `late_stores` in `aimed.py`; the skip that the mount decides; and the planted bugs that went with the former client.

### Three tests whose names have gone
| At 0b44131a | Now | Verdict |
|---|---|---|
| `a_file_whose_writer_has_dropped_writes_replaces_no_other_but_can_be_moved` | `nor_does_one_whose_writer_has_dropped_writes` | Stricter. It has the same seed and every assertion, and also demands that a free name and a link are refused before the report. |
| `a_new_name_or_path_for_such_a_file_is_not_refused_and_its_mark_goes_with_it` | `such_a_file_gets_a_new_path_at_once_and_a_new_name_only_after_a_report` | As strict, for the changed rule. The old one demanded that a part gets a free name, against P7. The directory must still move at once, and none of the three files may replace another. |
| `every_case_keeps_to_its_mark` | `fixed_cases_pass` and `other_cases_keep_to_their_marks` | Every case is in one of the two. Stricter for a `fixed` case, which has one try. An `open` case that passes now fails only the long tests, and is listed as stale; that guards no promise. |

### The promises that were reworded
| | Change | Verdict |
|---|---|---|
| P5 | One version for each `read` now takes `O_DIRECT`. The order of writes is spelt out. | Accepted: the first of the changed rules. The second part is stronger. |
| P7 | A link's target. | The same. |
| P14 | History within its reserve can make a save fail. | **Weaker,** and neither a changed rule of the mount nor a limit. It follows from [the reserve](history-reserve.md), since no disk can both keep history and give all its room to saves. Accepted, because `df` counts that room as used, so P22 stands, and the changelog gives `reserve 0%` for the former promise. |
| P16 | It names `EAGAIN` through io_uring, and a killed program that waits behind a live one. | No weaker. The text of 0b44131a had both, below its table, and both are [checked limits](limits-checked.md). "One exception" leaves out the open bug H12. |
| P18 | Open files outlive their node, where they gave errors. | Stronger. "No old bytes" is unchanged. |

## A real `.snapshot`
| Test | Change | Verdict |
|---|---|---|
| `forged_snapshot_is_found_afterwards.py` | It followed a step by hand, which is gone. The history must now show with no step, for a directory and a link, and what was stored must be within reach. | Stricter. It has three forms for one, and still tries to make another. |

## A slow disk beneath waiting writes
`writes_beyond_a_share.py` has one more case, `slow_disk paused`, which allows 1,000 MiB as the unpaused forms do. Its other forms are unchanged.

### Tests that changed with K13
| Test | Change | Verdict |
|---|---|---|
| `two_futures_of_one_shard_share_no_inode_number_whatever_is_drawn`, an expected failure | Replaced by `nothing_of_one_future_of_a_shard_means_an_inode_of_another_whatever_is_drawn` and `generations.rs`. With the same draws the numbers still coincide, and no name may lead to the other future's inode. | As strict, for what users are promised. The numbers were only a means. |
| `a_cold_start_takes_no_garbage_for_live_data` | With another history, the cleaner took too much garbage in seed 19, before any fault, and the test's own precondition failed. It now takes the first four seeds that meet that precondition. No other check has changed. | Accepted in part. The four seeds were picked since they showed a double count, and nobody has shown that today's do. |

## An open beside a lost lock (N373)
| Test | Change | Verdict |
|---|---|---|
| `excuses` in `lab/check` | Since N212's fix, a lost lock's holder cannot open a changed file for reading. The workers that take locks are one process, so two drills of two had `EIO` from such an open. Those two opens are now excused just as the calls under the lock are: on the victim, until shortly after its fault. | **Looser** by two calls, as the manual's new rule demands. Its author had judged the other changes; the author of that rule agreed to it. |

## The model's errands at the end of a test
`lab/kernel` panicked if anybody polled an errand whose task had gone. That also happened while a finished test's world was dropped (seed 202 of `machines_that_resize_one_file_with_no_lock_fail_no_call`).
It now panics only for an errand that was killed with its node, which is what the check is for. Verdict: as strict. A killed errand still panics, and any other that is lost now hangs its test.

## A test that changed with the fix of N211
| Test | Change | Verdict |
|---|---|---|
| `build_from_an_emptied_file.py` | It needed a reader that is shown an empty file after another machine's `write`, and then demanded a later date. An `open` now has the writer save, so that cannot be set up. It demands the new size in all 20 tries instead. | Stricter. What it allowed with a later date is now ruled out. |

## A mapping on a full cluster
| Test | Change | Verdict |
|---|---|---|
| `claims_no_room_for_stores` in `lab/check` | In the drill that fills its disks, stores found no room when another machine needed their file, and were dropped once that had saved it. That is N441. A mapping can say `ENOSPC` only as `SIGBUS`, which the checker blamed. That, or `ENOSPC` from a read of the same descriptor, now counts as a refusal: only if that very mapping had unsaved stores, another node had some too, and the cluster was over 90% full. | **Looser,** and accepted only as the excuse of an open bug. The drill was right: the manual promises to keep such stores while the file is open, and these were to other bytes than the save's. The excuse is narrow, and nothing that was confirmed is lost. |

## Tests that changed with the history's reserve
`filling_the_disks_cuts_the_history_down_to_its_reserve_and_no_further` made each file half a percent of `df`'s size, which now leaves the reserve out. It makes them half a percent of that size with the reserve, which is as many bytes as before. Its bounds are the same.
The simulator's measure of how full a cluster is, which excuses `ENOSPC`, now leaves the empty part of the reserve out of the room, as `df` does.
`nor_while_a_healthy_one_is_drained_and_taken_back` now waits 2 s after each round's saves, and up to 5 s more for their late fragments, before it drains and watches. It had failed in one seed of seven on such a fragment ([N770](bugs/N770-N771-two-tests-passed-by-luck.md)). The verdicts on all three are [below](#verdicts-on-the-changes-since-40c8c4e3).

## Links beside edits
| Test | Change | Verdict |
|---|---|---|
| `links_hold_up_no_machine_that_edits_the_file` | Its edits truncate beside dirty pages, so one seed in 55 meets the limit K52, whose wait is the test's whole 3 s. A round in which a growth was barred now counts without those 3 s, once. Its limit, workload and seeds are as they were. The other cause of its failures was mended in the client ([inode-lock.md](inode-lock.md#why-that-test-failed-on-one-seed-in-35)). | **Looser,** since a barred round may take 6 s, and accepted as the excuse of a checked limit. The old test demanded less than that limit's own wait, and other rounds keep 3 s. It would have missed bars that became common, so a program may now meet one in only one round. |

## A seed of another version
| Test | Change | Verdict |
|---|---|---|
| `a_seed_of_another_version`, and `a_peer_of_another_version_is_named_as_such` in the same way | Its seed claims version 99, and not 9, which this program now speaks. | As strict, by a model that did not write it. It still demands a harmless failure that names a version which this build does not speak. |

## A stranger with the locker's number
| Test | Change | Verdict |
|---|---|---|
| S7, `strangers_to_a_lost_lock.py thread` and `process` | `thread` failed once in `make test`, and then in 37 of 448 runs on an overloaded host, with no `mkdir` refused. One of the node's new threads had got the number that the stranger was to have, and the script took its own swallowed exception for a refusal. Now it loses another lock in that case, before any stranger is asked. That happened 17 times in 199 runs, and all passed. | As strict, by a model that did not write it. It also found that the numbered thread could end early, which is mended. |

## A second form of N442's test
`a_lock_that_is_lost_after_its_close_fails_only_descriptors_that_were_open_under_it` keeps its two forms as they were. It also runs both with the new descriptor opened before the cut, and only that catches its planted bug ([honest-ci.md](honest-ci.md#the-planted-bugs-after-the-work-on-speed)).

## Tests that changed for release 0.3.0
A model that wrote none of these changes read each. Only the handshake's test was looser, and it is mended.

| Test | Change | Verdict |
|---|---|---|
| `a_writer_keeps_no_priority_that_a_frozen_node_has_lent_it` | It writes to a file that exists, since a twin's writes need no escort. | As strict. It still fails if no escort comes. |
| `threads_for_many_dirty_files`, `starved_guard` | A mount with twins has two processes for errands. The threads of all are summed against the same 1,500, and all are starved. | As strict. |
| `larkfs_restart_keeps_all_that_programs_hold_and_renews_the_keeper` | The node must end with as many children as it began with, which is one or two. It had to have one. | As strict about a leak. A needless second child from the start would now pass. |
| Two drills, the differential test and `streams` | Some of their nodes ran without twins while those were the default. That was taken out again. | As strict, and now as they were. |
| `kernel/twins.py` | All of its cases are listed, and it has new ones. | Stricter. |
| The model of a twin in `lab/kernel` | It tells a twin's size, and can raise it. | As strict. |
| `readers_before_a_writer.py`, `store_writes_zeroes.py` | Each has a form with twins, which is open. The first kills its programs once it has failed. | As strict. The old forms keep their limits and workloads. |
| N442's test in `locks.rs` | It has two more forms. | Stricter. |
| `upgrades.rs` | It opens the disks of level 8, with a restore under way. | Stricter. |
| `restore_in_place_overwrites_a_save.py` | It reads and writes through two descriptors. One that does both could be mapped, and a restore now refuses such a file ([N739](bugs/N739-J6-a-restore-and-a-save-made-a-mix.md)). Its demands are the same. | As strict. The write and the reads still fall amid a restore in place, which the old form would no longer reach. It still accepts an overtaken restore with a spare copy, which the manual no longer allows; `a_save_waits_for_its_end` holds that. |
| `the_doctor_needs_no_options` in `packaging/test` | The finding about a virtual machine must be a note, and the rest `ok` as before. | As strict. Any warning still fails it. |
| The rest of `packaging/test` | Machines run with and without twins, and go back to the former package across a reboot too. | Stricter. |
| The model of Linux in `lab/kernel` | Before 6.16 a write-back is a copy, which `close`, `fsync`, `fallocate` and direct I/O hold back. No write-back dies with the errand that has caused it. | Stricter, as read. It adds orders of events that old kernels have, and no test lost an assertion or a seed. It was not compared with Linux's source again. |
| `no_mix_of_calls_makes_a_circle` | An old kernel's `O_RDWR` descriptor no longer excuses a long wait. | Stricter. One excuse is gone, and the 5 s, the seeds and the plans are the same. |
| `a_file_whose_writer_has_just_gone_gets_no_new_name_until_an_fsync_has_said_why` | A given time must now leave the mark, and a plain `touch` clear it (N609). | As strict, for a rule that has changed. It demands both the refusal and the success. |
| `no_connection_is_made_with_altered_levels_once_either_end_has_reached_level_8`, and the tests of `dialect.rs` | Level 9 is this build's own, so the next level is 10. A fall to level 8 is tried too. | The tests of `dialect.rs` are stricter: each old row has its like one level up, and level 8 must have its pinned fingerprint. The handshake's test was **looser** by one alteration, which keeps the newest level and changes only the range. That is back, as `[9, 3]`. |
| `linked_names_return.py`, `lost_shards.py` | They choose which nodes stay, so that the council and a shard are sure to be lost. | As strict. As many nodes go, and the demands are the same. Runs in which the root's shard is lost too are no longer drawn by chance. |
| `restored_file_has_a_wrong_count_of_blocks.py` | The snapshot follows the new size's being seen elsewhere, and not 50 ms. | As strict. The bound is the same, and in three runs of three the truncation had yet to return. Neither form demands that. |
| `a_file_with_no_cached_writer_keeps_its_pages`, and the other tests in `remnants.rs` | The first is now `a_file_that_has_had_no_cached_write_keeps_its_pages`. The others' file has had a write before the killed one. None of them was ever released. | Weaker for a file's first write, which has two tests of its own. One is expected to fail ([N811](bugs/N811-N812-N831-N832-N833-a-purge-harmed-bystanders.md)). |
| `the_release_before_is_shown_its_own_level_and_fingerprint` | It is now `an_earlier_release_is_shown_its_own_level_and_fingerprint`, and tries level 8 too. | Stricter, as the tests of `dialect.rs` above. |
| The cases and the model's tests of twins, such as `without_a_hidden_mount_no_vnode_is_taken_for_a_twin` | They went with [their code](twins.md#their-removal). | No replacement is needed. |
| `scripts/on-kernel` | An idle guest's clock follows the host's, where it leapt to its next timer. | As strict. No scenario or limit has changed. |

## Verdicts on the changes since 40c8c4e3
A model that wrote none of the changes read every change to an existing test up to 93cdbb68. These are the ones that have no verdict above.

| Test | Change | Verdict |
|---|---|---|
| `filling_the_disks_cuts_the_history_down_to_its_reserve_and_no_further` | Its files are sized by `df` plus the reserve. | As strict. The files and the bound on what is kept are the same. The bound on free room is 2% of a smaller size. |
| The simulator's measure of how full a cluster is | It leaves the empty part of the reserve out. | **Looser** by at most 4.5% of the disks, from which `ENOSPC` is excused. Accepted: it is still 90% of what `df` shows, as the drills measure it, and that room is no longer offered to saves. |
| `nor_while_a_healthy_one_is_drained_and_taken_back` | It waits 2 to 7 s after each round's saves. | **Looser,** since it no longer watches a drain in those seconds. The old form fails on seed 3. Accepted, because a late fragment is truly missing, and the new form still fails with either half of N172's cure taken out. It passes without N770's cure, which so has no test. |
| `reversions.rs`, `history.rs`, `jobs.rs`, and the tests of `baton.rs`, `lanes.rs` and `escort.rs` | They follow new fields, or share their setup with new tests. | As strict. No assertion changed. |
| The test of a loan's end in `streams.rs` | It has a fourth way to end. | Stricter. |
| The simulated disk | A write of a part of a bad sector fails. | Stricter. |
| `upgrades.rs`, `mixed-versions` and the planted bugs | They gain level 8, an upgrade from 40c8c4e3, and new bugs. The bug of the twins went with them. | Stricter. |
| `next-level.patch` | It no longer raises the oldest level that is spoken. | As strict about the next level's records. No test now builds a release that drops an old level. |
| `lab/bugs/run`, `bugs.rs`, `check.rs`, `kernel_cases.py` and `scripts/test` | Failures name themselves. | As strict. The same outcomes fail. No older case has changed its mark or class, but new fixed ones such as N662, N691, N702 and N810 run only in `make test-long`. |
| The tests in `remnants.rs` | Their file has had a write before the killed one. | **Looser,** as their author says above. They passed for a first write before, so N811 is a step back, and its test is expected to fail. |
| `killed_writes.py`, `crash_tears_berkeley_db.py` | They gain the forms `first` and `together`. | Stricter. The old forms are as they were. |
| `lab/programs/run` | `small_files` needs no installed programs. | As strict. |

**Promises that the manual has narrowed since 40c8c4e3.** Each of these is an exception that the old text did not have. Those to P5, P7, P14 and P16 are now [open bugs](bugs/N813-N814-N815-N816-exceptions-that-fixes-left.md).

| Promise | The new text |
|---|---|
| P5, that one direct read shows one version | Not of a growing file on some kernels, nor if `fcntl` has set the flag. |
| P7, that the mappings of dropped writes give `SIGBUS` | A failed mapping can use pages that others bring in, and its later stores are then saved. |
| P16, that only a lost lock's holders get `EIO` | Any program counts as one while the machine lacks the memory to look at it, and so does one that has the file open behind a stuck `execve`. Root counts as every user, so its killed job's writes can be dropped. |
| A locked file stays in step with its journal | Stores to a mapped journal count only once Linux has written them back. |
| P14, that history beyond the reserve fails no save | No snapshot goes while any shard is silent, and a save waits only 40 s. |
| Deleting on full disks makes room | Not until it has made up for a restore or a raised reserve, nor for small files until their shard's reserve is used up. |
| A save in place on a full cluster usually leaves the old version in the history | Only if that fits the reserve, where it had to fit the rest of the history. |

Other changes refuse more, with a clear error: `touch -d` no longer accepts a marked file, a restore leaves files that may be amid a save or have become more readable, a backup refuses NTFS, FAT and NFSv4, and Berkeley DB must be recovered after a loss.

## A writer's policy is left alone
| Test | Change | Verdict |
|---|---|---|
| `a_writer_keeps_no_priority_that_a_frozen_node_has_lent_it`, and the unit tests in `mount/streams.rs` | They demanded the loan that [N626](bugs/N626-N683-J31-a-loan-spoils-nice.md) has removed. `an_escort_raises_a_thread_of_the_node_and_never_the_writer` demands that the writer has no loan after any call, that the node's thread does become real-time, and that `close` ends that. | As strict about the writer, which now may have no loan at all. **Looser in one respect:** the tests of `streams/escort.rs` went too, and nothing replaced the one of `RLIMIT_RTTIME`, although that limit could kill the node's raised thread. That was N973, which now has a case. The next row replaces this one. |
| `an_escort_raises_a_thread_of_the_node_and_never_the_writer`, and the unit tests of `streams.rs` and the courier | They tested a design that [has gone](escorts.md#a-loan-by-inheritance). Three scenarios still demand the same policy and niceness after every call. They also demand that a loan is made, that no child has it, that it ends when the writer computes or the node is stopped, and that a writer which has stepped back gets none. | As strict about what a writer sees, and the stopped node is back. **Looser otherwise,** since `streams.rs` now has no unit test. Unlike at 5d8b73bc, nothing shows that scattered writes earn no loan, that the reader is not left bound to one core, that another user's writer gets a loan from a node without `CAP_SYS_RESOURCE`, or that a writer which steps back after a loan gets no other. |
| K31, `node_dies_amid_a_loan.py`; W15, `reader_from_before_a_restart.py` | They knew a loan by the reader's policy, which [no longer changes](bugs/N891-a-hurry-undoes-a-change-of-policy.md). They now read its effective priority from `/proc`. K31's reader also computes on the lender's core, so that only the keeper can end the loan. | As strict. `/proc` shows both kinds of loan, and K31's reader can now be freed in only one way. |

## Notices in rounds (N690)
| Test | Change | Verdict |
|---|---|---|
| `a_holder_that_is_behind_with_its_notices_keeps_its_lease` | It appends where it overwrote, since an overwrite no longer earns a notice. Its limits are the same. | As strict. Its lower bound still proves that each save has cost a whole notice. |
| `calls_cost_more_in_a_crowd.py append`, which was open | It passed 6 runs of 6, but with 4.9 to 5.5 recalls against a limit of about 6, and that count depends on the host's speed. `openers_hear_of_every_append.py` forces the case instead, and `crowded_logs.rs` compares crowds of 20 and 200. | As strict. The model holds the same factor of two over a wider range, and counts requests too. 5d8b73bc fails the new script in 3 runs of 3. Only the model now counts the log's entries. |

## A cover beneath the mount, and the last release
| Test | Change | Verdict |
|---|---|---|
| W50, `stopped_mount_point.py` | After a stop, a crash and two starts, the mount point must have exactly two mounts, and not one, since a cover lies beneath the node's (N795). | As strict. The count is still exact, and the other demands are the same. |
| N842, N845, and the `mixed` forms of `full_disks_keep_the_history.py` | Their old nodes are of 40c8c4e3, as their texts say. `mixed-versions` had given them 0b44131a. | As strict for the upgrade that those bugs are about: no step or demand has changed. But they no longer run beside 0b44131a, from which an upgrade is still allowed. |
| The scripts of N843, N854, N607, N663 and N723 | They gain forms and further demands. N843's accepts only two outcomes. | Stricter. Each accepts only outcomes that it accepted before. N843's now hides its program's errors, so any failure of that passes for `EIO`. |

## A count of elections that rested on its seed
| Test | Change | Verdict |
|---|---|---|
| `elections_die_down_although_all_connections_stay_slow` | It allowed six elections with seed 16, and counted seven after N696's fix, which changes what the stores send meanwhile. Seeds 10 to 39 give 2 to 9 with that fix and without it. Their means are 5.3 and 5.2, and nine and five of them are over six. The limit is still six, for the mean of those 30 seeds. With a patience that never doubles, they give 12 to 28, and it fails. | **Looser for one history.** None has a bound now, so one seed could have about 25 elections, as with the planted fault. The old test fails on today's code. It is stricter against a rise in all of them. A bound of 11 on each would close the gap. |

## The other changes since 5d8b73bc
A model that wrote none of them gave the verdicts from "A writer's policy is left alone" to here. It read the whole difference, and added the rows after the first.

| Test | Change | Verdict |
|---|---|---|
| N694, `frames_are_listed.py questions` | It took the mean of the few listings that ended in 6 s, and failed 2 runs of 50 on four cores that two suites were using too. The cause was not found; the likeliest is one listing that lacked a core and [gave its lulls up](lulls.md). It now waits for the renders, and holds the median of 13 listings to the same bound. 5d8b73bc fails 9 runs of 9. The model's tests bound every listing. | **Looser.** Six listings of 13 may now ask any number of times. What failed was the product asking that often, for a cause that was not traced, and the model's listings do not lack a core. |
| N693 and N695, `save_in_place_is_sliced.py` | The mean of a save's tokens had to be at most three. Now the median of seven saves must be at most two. Readers come five times as often, and a save pauses 16 times. | **Looser for a few saves:** three of seven may be sliced without bound. It is stricter for the usual one. 5d8b73bc fails 9 runs of 9, with 17 to 60 tokens. Each of 63 saves took one after the fix, so the bound on the mean could come back. |
| N812, `strangers_kill_loses_direct_input.py written` | It runs for 15 s, and not 45, and must now pass. | **Looser for a rare loss,** with a third of the rounds. 5d8b73bc fails it in 3 runs of 3, by round 42. `kill_beside_pinned_pages.py` forces that race, and fails there every time too. |
| The fs tests' kernel | A look at a thread can be delayed, and reads the thread when it is first polled. | As strict. The delay is zero unless a test sets it. |
| The model's random tests; the simulated world; `lab/sim/shrunk/bounds` | Two seeds in eight are run again with tokens withheld. Messages can cost time, which is off by default. Four more bounds are shrunk. | Stricter. Every former run is still made. |
| `killed_writes.py`, `copy_of_a_hidden_page.py`, `direct_read_beside_another_machines_saves.py`, `strangers_kill_drops_plain_stores.py` | The first three gain forms, and the last takes its killer from `strangers.py`. | As strict. The former forms have the same steps and times. |
| `lab/rig/core.py` | A node counts as answering although a cover is listed, since one always is. | As strict. A node's cover refuses the `stat` that must still succeed. |

## Tests that were written after 5d8b73bc, and then changed
The same model judged these, by reading, and added the rows after the second.

| Test | Change | Verdict |
|---|---|---|
| `readers_wait_for_an_emptied_file_to_be_whole` | A save that sets its size first has a test of its own, which allows a second token and half-written reads, since N962's fix undid that part. | **Looser,** since the product now does less. It also allows five recalls for each reader, and not four, and no longer bounds the save's time or a reader's wait. The test is newer than 5d8b73bc. |
| `no_reader_passes_a_writer_that_waits_for_a_slow_crowd` | Its holders are paused too. With delays alone it passed without its fix. | As strict. It demands the same bytes, and the pauses force the wait that the delays left to chance. |
| `a_writer_does_not_wait_for_a_slow_fill` | It has gone with the behaviour that caused N953. Its successor demands that such a read gets the whole old scene. | Stricter about bytes. **Looser about time:** it had bounded the writer's wait, and its successor does not. |
| `a_notice_leaves_nothing_to_ask`; `followers_interrupt_the_appenders_together` | With K52's fix, 40 notices may lead to nine questions, and not to none. Twenty followers may leave a third of the appends that two leave, and not half. | **Looser,** both. Their commit gives no reason. |
| `offer_twice_the_best`, in `overload.rs` | The best rate is a mean, and not the best second. The first four seconds of overload no longer count, and the backlog has 5 s of slack, and not 2. | **Looser** than the draft for a design that was rejected. A burst overstates the best rate, so that part is sound. |
| `lock_crowds.rs` | A turn has 25 ms, and not 28. Its requests and recalls are held to those of a small crowd, and not to a fixed budget. | As strict about growth with the crowd. A cost that rose in both crowds would show only in the time. |

## An append that stalls (J18)
`an_append_that_stalls_for_too_long_does_not_succeed_in_two_parts` and the open `an_append_that_stalls_for_too_long_is_whole` made the same run. They are now one test, `an_append_that_stalls_for_long_is_whole`, which demands what both did, and must pass. Its verdict is [below](#verdicts-on-the-changes-since-41b98ee4).

## An eviction by the host
| Test | Change | Verdict |
|---|---|---|
| N168, `scrub_reads_only_memory.py` | If the cached store has lost its pages, and so has a file that no node uses, the two passes are measured again ([N861](bugs/N860-N861-two-cases-that-failed-once.md)). Its bounds are the same, and it still fails if only the store's pages go. | As strict, by a model that did not write it. A repeat needs the loss of pages that no node can have touched. |

## The emulated clock raced while the guest waited for a file
At 8a9487c8, `so_it_is_on_linux_6_12` failed in a whole run: `larkfs keygen` gave "no answer in 120s". Nothing had hung. The guest powered down at 273 s of its own clock, in a suite that took 172 s.

With `-icount sleep=off`, QEMU moves an idle guest's clock straight to its next timer. A guest that waits for the host to read a file over 9p is idle too, so its clock races for as long as the host takes. `keygen` is the first to read the program, which has 206 MB.
Twelve guests on a busy host had counted 9 to 187 s when their command began, all but 2 s of it idle. Entropy was the wrong guess: the guest gathers it during `keygen`, in under 1 s.

To force it, a library preloaded into QEMU delayed one read of the program by 1 s.

| | `sleep=off` | `sleep=on`, chosen |
|---|---|---|
| `keygen` alone with the first read delayed, by the guest's clock | 2,500 s | 1.9 s |
| Both tests with the first read delayed, probably inside `exec`, before the limit begins | Pass | Pass |
| Both tests with the eighth read delayed | Fail, with the same message | Pass |
| A whole test, by the guest's clock | 204 and 399 s | 23 to 24 s |
| The same, by the host's | 95 s | 114 to 120 s |

With `sleep=on` the two tests passed 28 runs of 28, six of them with three guests to a core, and the long one on 6.12 passed once. No limit or scenario changed, and the verdict is in the table above: as strict.
A busy guest still counts instructions. But a host that stalls an idle guest for longer than a lease can now let that lapse, as in every test on a real cluster. The load of 500 in [sigbus.md](sigbus.md) was not tried.

`elections_die_down_although_all_connections_stay_slow` has since gained the bound of 11 for each seed that its verdict proposes. Its limit on the mean is unchanged.

`a_change_that_waits_for_long_is_sent_once` demanded the endless wait that made [N982](bugs/N980-N981-N982-N983-finds-beside-the-crowds.md). It now allows exactly one copy, in a wait in which a copy every 6 s would make two. Its verdict is [below](#verdicts-on-the-changes-since-41b98ee4).

L18's case `copy_waits` failed once in `make test`. It had `forget` run for two stopped nodes as soon as status said `degraded`, and ignored the refusal for the second, which still counted as up 3 s later. It now waits until each is forgotten, and demands the same afterwards. Why the second was so late is not traced. Its verdict is [below](#verdicts-on-the-changes-since-41b98ee4).

Three tests of stores to mappings have changed. Their verdicts are [below](#verdicts-on-the-changes-since-41b98ee4).
- `both_have_the_page` demanded that the later of two stores wins, in both orders, and was marked as a limit. `stores_to_the_same_bytes.py` replaces it, and demands that the file holds the last store that was confirmed. So it allows an error, which the old one did not.
- `open_beside_a_storer.py` keeps its program within 256 pages of what is saved, and stops opening at half of the file, and not three quarters. It still shows [N629](bugs/N629-an-open-waits-beside-a-storer.md) without the fix, in two runs of three.
- K52's test in `turns.rs` stores after the other machine's `open`, since it had stopped showing its bug.

`the_doctor_needs_no_options` in `packaging/test` failed on every virtual machine, since the doctor has a note for those. It now allows that one subject with that one grade, and nothing else.

`gale_check.py` excused every look that went backwards by a mapping, a copy or `getcwd`, and `gale.py` did not count what such a look had seen. Both excuses are gone. A run of 228,576 calls with six faults then had no such look. A pause of 0.3 s at the right moment does show one, which is N1001.

## Verdicts on the changes since 41b98ee4
An independent review, by a model that wrote none of them, read the whole difference and the two changes before it that had no verdict. It ran nothing.

### Changes that were listed
| Test | Change | Verdict |
|---|---|---|
| `a_change_that_waits_for_long_is_sent_again_only_once` | The manager must get exactly one copy, and not none. The disks take 13 s, and not 7, which the note above had left out. | **Looser by one copy,** since the product now sends it. The old demand was the cause of N982. The count is still exact, and the longer wait is what tells one copy from a copy every 6 s. |
| L18, `copy_waits` | Each `forget` is repeated for up to 90 s, and must succeed. Before, each ran once and its status was ignored. | As strict about L18, whose demands come afterwards and are the same. **Looser about time:** a node that never started may count as up for 90 s. The repeats hide the delay of 3 s, which is still untraced. |
| J18, `an_append_that_stalls_for_long_is_whole` | Two tests of one run are one. | Stricter. The shared function still refuses a torn record that has succeeded, and the call must now succeed too. |
| N84, `both_have_the_page` | `stores_to_the_same_bytes.py` replaces it. Either `msync` may fail, but not both, and the file must hold the last confirmed store whole. | **Looser in what it demands:** the later store may lose, with any error. With `killed`, a killed job's store may win over a live one's. Stricter as a gate, since the old one was a limit that could always fail. No silent loss passes. |
| N629, `open_beside_a_storer.py` | Its program stays within 256 pages of what is saved. Opens stop at half of the file, and not three quarters. It is now marked `fixed`. | **Looser,** in its load and in its bound: an `open` may now outlast half of the program's run, and not a quarter. It catches the old fault in two runs of three. The old load is what real programs do, and is now in no test, while N1081 has none. It should come back as N1081's case. The model's new test does force the cause that was fixed. |
| K52, `a_mapping_reaches_a_truncation_that_was_made_beside_dirty_pages` | It stores after the other machine's opens. | Stricter. The demand is the same, and the page is now dirty at the truncation, as its name says. |
| `the_doctor_needs_no_options` | It allows a note on the subject `machine`. | **Looser by that note,** and soundly: the old test was wrong on a virtual machine. The doctor has only that one finding on the subject. It would now pass on a physical machine too. |
| `gale.py`, `gale_check.py` | Looks by a mapping, a copy or `getcwd` may no longer go backwards. | Stricter. No excuse was added. |

### Changes that were not listed
| Test | Change | Verdict |
|---|---|---|
| N974, `store_saves_part_of_a_killed_write.py` | It waits until the write is in the pages, and then kills, where it had slept. It judges three kills, and not ten, or one if 20 tries give no more. It gains `queued` and `sent`, and loses `control`. | Stricter about N974: the same two outcomes are allowed, and each kill is forced. **Looser beside it:** a write that has waited before it reached the pages is no longer judged, and there are fewer kills. |
| J2, `input_into_dropped_pages.py`, which is newer than 41b98ee4 | A silent loss passes if `mount_recoveries_total` has risen meanwhile. | **Looser.** A lapse is L13, which has its own open case. But the run then gives 0, and not 2, so it counts as clean. The program under test decides, and that meter also rises when a growth is barred with no lapse. Such a run should give 2. |
| W49, `syncfs_then_a_crash.py` | Seven forms replace one. The other nodes are paused for 3 s, where its own was cut off for 10. It overwrites, where it had lengthened the file. | Stricter: it was a limit, and a call that succeeds must still have saved all. The scenario keeps the lengthening writes. `store` passes if the call fails, so it does not show that a `syncfs` saves stores. A cut is no longer tried. |
| `all_lines_together_have_a_bound` | It queues looks at calls, and not touches. | As strict about the sum. The next test holds errands on files to their new, lower bound. |
| `a_witness_is_not_held_to_the_write_back_of_its_successor` | It asks which page has changed, and not which have checksums. | As strict. The first two pages would be found before the third. |
| The model of Linux | It keeps witnesses, follows write-backs as Linux does, and has 16 threads for a file's raises. | Stricter. Each can make an older test fail, and none excuses anything. |
| The same | It tells the node exactly which threads hold a page, writes replies at once, and sends no descriptor. | As strict for the older tests. **Kinder than Linux** for the new ones: it cannot show what the search for W15's readers misses. |
| `crowded_sweeps.py`, `children_hold_up_a_later_save.py`, `restart_loses_a_lock.py` | Each gains a form. | Stricter. The former forms have the same steps and bounds. |
| `dependents.rs`, `jobs.rs` and the kernel of the fs tests; `guesses.rs`; two tests in the manager's `tokens.rs` | They follow changed types and signatures. | As strict. No step or demand has changed. |
| `thousands.rs`, `kills.rs` and `crash_with_unsaved_files.py`, which are newer than 41b98ee4 | They share their steps, and gain tests. A job's second write goes to another byte. | As strict. No bound has changed. |
| N793, `restore_misses_wider_rights.py` | It gains four forms, and its two are marked `fixed`. | Stricter. Those two have the same steps and demand. |
| `requests.rs` | Two tests share their steps with new, open ones. | As strict. The bound of seven crashes and the spoilt bytes are the same. |
| `a_save_waits_for_a_slow_store_that_it_cannot_go_round`, which is newer than 41b98ee4 | It was rewritten twice. Two stores are now off, where the draft filled the disks. | As strict in its demand. **Looser than the draft in its reach:** no test has the wait on full disks, which the manual names. |
| `a_machine_that_is_rolled_back_with_its_memory_does_not_vote`, also newer | Deleted, since it passed without its fix. | No loss of strictness. But nothing shows the harm of such a vote, and why it passed is not known. |
| The simulated world | It can suspend a machine and roll it back. | As strict. No older test does so. |

### Marks
| Marks | Change | Verdict |
|---|---|---|
| L8, L13, three cases and a scenario of W3, K52, N177, N314, W5, W37 | From `limit` to `open`. | Stricter, a little: each is now expected to show its bug, and has a row among the known issues. Only K52's steps have changed. |
| W49's scenario, N813, five cases of N627 | From `limit` or `open` to `fixed`. | Stricter. They are unchanged, and must pass. |
| N631, N660, N661, N664, N666, N668, N669, N700 | From `open` to `fixed`. | Stricter, with the same steps and bounds. Those whose counts are recorded have had five clean runs, where CONTRIBUTING.md asks for 50, and `make test` runs none of them. N669's pause has passed only with its processes held to 8,000 threads. |

W49's script and scenario are again as they were at 41b98ee4, and are marked `open`, since their fix was taken out. So is `an_old_byte_among_them_is_not_lost_in_silence`, for L33. J31's new scenario follows its allowance, which went from an eighth to a half: it allows 2.85 s of 5, where the bug took 3.45. Nobody else has judged these.
