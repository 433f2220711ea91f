# B5: saves take over 5 s on full disks

This is still open.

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
