# B5: saves take over 5 s on full disks

**Found by** the simulator. The first audit of the code traced it, and showed that it needs no fault.

This is still open, but rarer. [Three more causes](#three-more-causes) are cured, and [four later ones](#four-later-causes).

**How it showed.** In `sim --cramped --lone-fault 8` and `sim --cramped --sick --lone-fault 14`, a save on a healthy node took 5 to 6 s, also before any fault. Behind a hung disk it took up to 13 s.

**Fixed in part.** Each round of deletes waited 5 s for a hung holder, so no room came free anywhere meanwhile. Rounds now overlap ([B3](B3-enospc-beside-free-room.md)), and
`a_slow_disk_keeps_no_room_from_coming_free_on_the_others` shows that. The longest save behind a hung disk in 54 seeds then took 5.7 s.

**What is left.** Two of 80 seeds with a lone fault, and two of 54 with a lone sickness, have a save of 5.3 to 6.3 s. We read those four. In each, the live data took 98% or more of what users may fill,
other saves were being refused, and the cleaner was busy and succeeding. One save is several writes, each of which is saved by itself on so full a cluster, and each waits again.
In one of them, a single segment of 1 MiB waited 5.0 s: it needs room on eight disks at once, and after 0.6 s all who wait are equals, so shorter segments take the room first.

| Option | Verdict |
|---|---|
| Refuse a save after 4 s | It would pass the check, which excuses refused saves. But the data did fit in the end, so it trades this bug for B3. |
| Let stores keep room for the save that has waited longest | Not tried. It should cure the single long wait, but not several waits in a row. |

**Tests.** `no_call_waits_over_five_seconds_for_room` and `nor_behind_a_sick_disk`, which may fail.

## Review
`sim --nodes 4 --seed 2809` had a run of 700 tiny saves that did not end in time. It is this bug, and no hang: the disks were above the users' limit, so each save waited 0.3 s to become senior enough, and the next began anew.

## Three more causes
| Cause | Fix | Test, which fails without it |
|---|---|---|
| The cleaner read from a hung disk for as long as that counted as up, which is ten seconds. All its jobs were soon stuck there, and saves waited for it (`sim --sick --lone-fault 14 --seed 27003495`). A slow disk did the same. This does not depend on the size of the disks. | When saves are about to wait, blocks that are 0.4 s late are also rebuilt from parity (`fetch_urgently` in `repair/fetch.rs`). | `a_hung_disk_among_full_ones_holds_up_no_save_for_five_seconds`, where a save took 8.6 s |
| Each write of a program began its wait as a newcomer, and needed up to 0.6 s to be allowed the room that was there. | A file keeps its seniority for 3 s after it last waited (`Seniority` in `log/space.rs`). | `a_file_that_has_waited_its_turn_for_room_does_not_wait_again_with_each_write` |
| On full disks each copy needs the room that the last one has won. A copy took some 10 ms, and its victims were then kept for 100 ms more. | Deaths gather for only 20 ms when saves are about to wait (`cleaner/reap.rs`). | `on_full_disks_the_room_of_a_dead_segment_comes_free_at_once` |

We took the 18 worst of 121 cramped seeds from 27200000, with `--lone-fault 8`, and counted the calls on spared nodes with a patch that we did not keep. Each row is one run of each seed, and the seeds were chosen by the first row, so that row is too dark.

| Change | `ENOSPC` | Other calls over 2 s | 3 s | 4 s | 5 s |
|---|---|---|---|---|---|
| None | 1,514 | 249 | 60 | 10 | 3 |
| A file keeps its seniority | 1,527 | 141 | 26 | 8 | 0 |
| Deaths gather for 20 ms | 1,194 | 177 | 30 | 3 | 0 |
| Both (kept) | 1,445 | 132 | 24 | 6 | 1 |
| Urgency goes on rising for 2.5 s, so that the oldest go furthest | 1,340 | 252 | 50 | 12 | 2 |
| The same for 3 s, and more slowly at first | 1,344 | 314 | 101 | 21 | 2 |
| A job that found no room pauses for 20 ms, not 200 | 1,760 | 205 | 43 | 9 | 1 |
| Lone victims are preferred | 1,730 | 197 | 33 | 4 | 1 |
| A victim's age is ignored | 1,588 | 208 | 40 | 3 | 0 |

Those of the last five that we combined with the two that were kept added nothing that we could tell from chance. The seniority that was kept counts only waits for room, where the trial counted the whole of each save.

**What is left.** We read four saves that still took 5.1 to 6.4 s. Each was several segments, of which the longest waited 1.8 to 2.5 s. The writers there want more than the cleaner can win.
Only a refusal can bound that wait, and we still think a late save better than a refused one.

**Cost,** by reasoning. While saves are about to wait, a late read of the cleaner pulls in up to eight times its bytes, within the cleaner's share of the link. Dead segments then take up to five times as many rounds of deletes,
and a read that is under way has to ask again a little more often. A file that is written steadily on a full cluster stays ahead of a new one for that one's first 0.6 s. No format changes.

## Pairs of scraps
With those three cured, 2 of 180 new cramped seeds from 27400000 still failed. In 27400316 a save took 7.2 s with no fault.

**Cause.** Jobs shrink when one finds no room. Where the best victims were short, mirrored segments, a job shrank to two of them, whose copy is a mirror too. A full disk lends only what it holds of the victims,
and hardly ever did three disks hold both. So the smallest jobs were those that could not fit, and for four seconds the cleaner tried little else.

**Fix.** A job that needs several victims takes enough for a full stripe (`Survey::job`). Each disk then gets a small fragment, and most get more back.

**Test.** `jobs_shrink_to_a_lone_victim_but_not_to_a_narrow_copy_of_scraps`, which fails without it. It tests the choice of victims, and not a whole cluster. On 37 hard seeds, one run each:

| | `ENOSPC` | Other calls over 2 s | 3 s | 4 s | 5 s | Copied for each byte saved |
|---|---|---|---|---|---|---|
| Before | 2,549 | 227 | 48 | 17 | 2 | 1.38 |
| After | 2,677 | 235 | 29 | 10 | 1 | 1.31 |

That is a modest gain, and part of it may be chance. 27202804 failed both before and after.

## Review of the later fixes
Each of their tests fails without its fix. Twelve simulated nodes that were 80% full were overwritten while every disk was slow, so that no read could gain by being rebuilt.
At 0.5 s for each access the stores read 416 MiB, against 77 MiB without `fetch_urgently`, and the saves took 89 s against 86. At 0.1 s nothing differed.
One of 760 further seeds, with mixed options, showed what is left: `sim --seed 42000061 --lone-fault 8` had a save of 5.4 s on cramped disks.

## Four later causes
We logged every look for room in four long saves. In nearly all of those looks the live data did not fit, so the saves were waiting for deletes, and not for the cleaner. Our earlier account of them was wrong.

| Cause | Fix | Test, which fails without it |
|---|---|---|
| Each segment of a file waited up to 2.5 s for deletes, and nothing bounded their sum (27202804, 42000061, 27014690). | One patience for the whole file. **It was undone**, since it refused data that fitted: see [the review](#review-of-the-later-causes). | None. |
| When one disk refused a stripe, the writer told the others to delete their fragments. But those were not yet written, so they stayed until the sweep, and caused more refusals. On slow disks that were 70% full, no save succeeded for 10 s, and then one got `ENOSPC`. | Each is deleted once its put has been answered (`log/spread.rs`). | `a_stripe_that_one_disk_refuses_keeps_no_room_on_the_others`, `writers_that_compete_for_room_on_slow_disks_are_all_served` |
| A store counted its queue when it refused a put, but not in the room that it showed to writers. So they kept aiming at a slow or hung disk. | It shows what it judges by (`store/serve.rs`). | `a_store_tells_writers_of_the_room_that_its_queue_will_take` |
| A *read* of a segment that the cleaner had moved waited for a hung holder, although all others had said that they had nothing (8500251). This does not need full disks. | Once two holders lack the segment and the rest cannot rebuild it, the reader looks the data up again. It waits only if the file still points there (`Location` in `cache/degraded.rs`). | `a_read_of_data_that_has_moved_does_not_wait_for_a_hung_disk`, where a read took 10 s, and `a_late_holder_is_waited_for_only_if_the_segment_may_still_be_in_use` |

The tables count the calls on spared nodes, with a patch that we did not keep. Each row is one run of each seed. Refusals vary by about 5% with a seed's history alone. They were made before the first fix was undone.

| 29 hard cramped seeds with a lone fault | `ENOSPC` | Other calls over 2 s | 3 s | 4 s | 5 s |
|---|---|---|---|---|---|
| Before, with other histories than chose the seeds | 2,721 | 225 | 36 | 8 | 1 |
| A file's earlier waits count towards a narrower stripe (not kept) | 2,545 | 243 | 45 | 11 | 2 |
| With that, urgency rises for 2.4 s (not kept) | 2,357 | 346 | 66 | 15 | 0 |
| With that, old saves look more often and go further (not kept) | 2,702 | 256 | 33 | 4 | 0 |
| The first and the fourth fix | 2,806 | 179 | 22 | 2 | 0 |
| All four | 2,937 | 170 | 14 | 0 | 0 |

| 120 cramped seeds with a hung disk, from 43000000 | `ENOSPC` | Other calls over 2 s | 3 s | 4 s | 5 s | Seeds failed |
|---|---|---|---|---|---|---|
| Before | | | | | | 12 |
| The first and the fourth fix | 7,593 | 431 | 61 | 23 | 12 | 7 |
| All four | 6,001 | 330 | 35 | 10 | 4 | 3 |

**Cost.** A refused stripe is sent to its end, within the bound on stragglers.
A read of a segment that has lost both its parities asks the manager once more.

## What is left
| Form | Verdict |
|---|---|
| The live data fits, but the writers want room faster than the cleaner can win it. `and_none_of_them_waits_for_five_seconds` shows that on slow disks. | **Forced in general.** At a share u of live data, a byte of room costs about u/(1 - u) bytes of copying, and disks and links have finite speeds. So enough writers must either wait for over 5 s, or be refused although their data fits. We let them wait. That does not show that the present waits are the shortest possible. |
| The live data does not fit, and each segment of a file waits for deletes (27202804, 42000061, 27014690). | **Tried and failed.** See the review below. |
| Beside a hung disk, the cleaner of a small cluster can stand still until that disk is quarantined. In `--sick --lone-fault 14 --seed 43007484`, a save took 9.7 s. One shard's job ended only at the quarantine, so we infer that its copy kept trying stripes with that disk. | **Not tried.** A copy could give up on a node that has let it time out. It must still succeed where all disks are slow. |
| A long read that the kernel sends in parts, and the saving of stores to a mapping, still wait for a hung holder of moved data. | **Not tried.** Looking again could give the long read a second version of the file. |

## Review of the later causes
**One patience for a file gave a false `ENOSPC` with no fault, and has been undone.** A program on a full cluster deleted a frame, appended as much to an archive, and did so again, as `tar --remove-files` does.
Its second to sixth append was refused after 0.2 to 0.5 s, in all six runs in which saving each piece as a file of its own succeeded twenty times.
A delete shows in `df` only a second or two after it has returned, so "no room in `df`" did not mean that the data would not fit. Any bound on the sum of a file's waits leaves its last wait too short for that.
A patience that starts again with each `write` would bound nothing, since the kernel sends long writes in parts. A slow save is better than a refused one, so each segment has its own patience again.
`a_file_may_grow_on_full_disks_by_what_has_just_been_deleted` and `a_file_waits_for_deletes_with_each_segment` show it. The price is that the saves of over 5 s in the first row above can happen again.

In the other six runs the very first append was refused after 2 s, as a file of its own too. We infer that the frame freed less than the disks had been overfilled by, and did not trace it.

**Reads of segments that have lost both parities** were checked by reading only. Such a read fails once, and its next try waits for the late holders, since the file still points there.
`EIO` still takes the manager's word or a census, so the early failure cannot cause one. Nothing was found in the other two fixes, or in B4's use of margins, also by reading only.

## Tests of narrower forms
`nor_does_a_long_read_of_data_that_has_moved` and `nor_does_a_save_of_stores_to_data_that_has_moved` each wait 10 s for a hung holder of moved data, and are expected to fail.
