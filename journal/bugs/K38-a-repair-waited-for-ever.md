# K38: a repair waited for ever

Found by a reading of the journal and the manual for what they admit but did not list, at `200c5ebe`. It was a part of T4.

## How it showed
A repair waited for ever while status said `degraded`, not `full`: 1 run in 100. Seed 772075 "was not looked into".

The evidence: `and_after_a_retirement_and_the_loss_of_the_council`; `bugs/L34*`.

## Cause
Status said `full` only if the live data exceeded the users' room in all. But a stripe needs three disks, so a repair can wait for ever beside two that have room. That is [B4](B4-repair-never-ended.md).

## Fix
A node reports when a repair that lacks room has restored nothing for a minute, and status then says `full`. Test: `status_says_full_once_a_repair_has_got_no_room_for_a_minute`.

`sim --disaster --retire --seed 772000 --runs 120`, which includes 772075, then had no failure. The review had asked for 1,000 seeds. That run was stopped after 330 s, with none. [A later one](../ten-thousand-seeds.md) of 1,000 had one repair that waited, and status said `full`.
