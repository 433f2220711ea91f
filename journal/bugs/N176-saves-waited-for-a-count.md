# N176: after one fault, saves on crowded disks waited for over 5 s

Found by `larkfs-lab sim --lone-fault 8`: 12 of 1,000 seeds at `0b44131a`, and 1 at `200c5ebe`.

## Cause
We logged every look for room in the long saves. The disks were 104 to 128% full by the users' limit, since a node was away, and had 1 to 3% of garbage. Such a save should be refused after 2.2 s.
But the fix of [N4](N4-cold-start-erases-all-history.md) made a save wait whenever the count of garbage is not whole. After a fault, shards fail over, move when the node is given up, and move again when it returns.
So the count was seldom whole for eight seconds, and the saves waited until the node came back.

## Fix
While the count is not whole, the last whole one stands already. A save now goes by that, unless it is 15 s old or this node has never heard one, as after a cold start (`may_garbage_be_hidden` in `log/space.rs`).

Test: `a_save_on_full_disks_waits_for_the_count_of_garbage_only_if_the_last_one_is_old`.

`sim --lone-fault 8 --cramped --seed 625848400 --runs 100` covers about 500 seeds. Each row is one run, and other changes lie between them, so the histories differ.

| | Seeds that failed | Spared calls over 3 s | Over 4 s | Refused room |
|---|---|---|---|---|
| `0b44131a`, stopped after 300 s | 8 | | | |
| A first form, which also waited if the node had deleted something since that count. Busy nodes always have. | 7 | 60 | 27 | 1,229 |
| The fix | 2 | 28 | 7 | 1,299 |

## What is left
That is about 4 in 1,000 seeds, and so not yet shown to be as good as `200c5ebe`. In 625848411 and 625848688, one call is several saves that each wait for room, for 2 to 4.5 s. The first begins five seconds before its fault.
That is [B5](B5-long-saves-on-full-disks.md), which stays open.

## A larger search, at edfbd391
`sim --lone-fault 8 --cramped --seed 1150000000 --runs 450` covers about 3,000 seeds, and 8 failed, with saves of 5.1 to 5.7 s. That is 2.7 in 1,000.

We read all eight. The count of garbage is not logged, but each has the same form. One segment of 120 to 800 KB waited 3.3 to 5.1 s, and looked for room 47 to 70 times. Meanwhile short segments, of the same node too, found room within a second, and a few saves were refused.
Each began in the last 3.2 s of its fault. After 0.6 s all who wait are equals, so room that comes free in scraps goes to whoever needs least. That is the first form in [B5](B5-long-saves-on-full-disks.md), on disks of 8 MiB or so.

The cure that is left to try is for stores to keep room for the save that has waited longest. It stays open, and now has a row.

## Another seed of the same search
625851297 with `--stragglers 8000` had a rename that was unanswered for 19 s, until the power was cut. It fails only with the client that has since been deleted. Other calls on that node took 3 to 7 s each, behind messages that were held up for up to 8 s,
and this one needs several in a row. We did not trace it further.
