# B5: saves take over 5 s on full disks

This is still open, but rarer. [Three more causes](#three-more-causes) are cured.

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

That is a modest gain, and part of it may be chance. **The bug is still open:** 27202804 fails both before and after.

## Review of the later fixes
Each of their tests fails without its fix. Twelve simulated nodes that were 80% full were overwritten while every disk was slow, so that no read could gain by being rebuilt.
At 0.5 s for each access the stores read 416 MiB, against 77 MiB without `fetch_urgently`, and the saves took 89 s against 86. At 0.1 s nothing differed.
One of 760 further seeds, with mixed options, showed what is left: `sim --seed 42000061 --lone-fault 8` had a save of 5.4 s on cramped disks.
