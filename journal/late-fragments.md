# A late fragment goes to a member that the stripe left out

## The problem
When a machine that only stored went silent, the slowest `close` took 116 to 431 ms longer. A writer with a fragment of its own waited 250 ms and more for the last one, and then sent the whole segment again.

## Options
| Option | Verdict |
|---|---|
| Give the stripe up sooner | Reasoned. Up to 32 MiB go again, which is 300 ms at 1 Gbit/s, and a false alarm costs as much. |
| Return with nine fragments | The save would survive one loss fewer. |
| Change the stripe's layout | The layout is part of each fragment's address and checksums. |
| **Send that fragment to one of the group's two other members** | Chosen. It is the writer's own keeping, on another disk. All ten are on different disks, and nobody need be thought dead. |

The copy is a stray, so after two more losses a read may wait until a census or repair has found it. It takes level 8, and a group with a member to spare.

## When
In the simulator at 1 Gbit/s, we first waited 10 ms and all the time that the later half of the stripe took. A death then added 83 ms to six segments of 8 MiB.
With half of that time it adds under 75 ms to saves of 64 KB, 5 MiB and 48 MiB, whichever store dies (`late_fragments.rs`). 100 seeds passed, in which 551 fragments went elsewhere.

## On real nodes
`scripts/bench-saves silent` ran three times in turn on a quiet machine of 32 cores, with `4048c2be` and with this change. That build also had [onlookers](onlookers.md) and [residents](residents.md), which do not bear on a store's death, and lacked the three additions below.

| In ms | Before | After |
|---|---|---|
| Added to each of six artists' slowest save, first run | -25, -10, -5, 150, 153, 231 | -15, 11, 14, 15, 20, **135** |
| Second run | 144, 186, 201, 231, 238, 248 | -13, -13, 2, 12, 14, 32 |
| Third run | -9, 148, 221, 223, 231, 247 | -42, 9, 11, 17, 20, **457** |
| The slowest small save of a stranger to the victim | 316, 307, 283 | 72, 45, 39 |
| Save p99 | 250, 208, 174 | 224, 161, 178 |
| Stripes that were sent again | 17, 18, 21 | 0, 0, 0 |
| Fragments that went elsewhere | | 58, 69, 48 |

Sixteen of the eighteen meet the target of 75 ms. The save with 135 spent its time in `write`, in a run whose cores waited for their host. That with 457 waited in a commit for about the time of an election, so the victim had most likely managed its directory.
Of each run's slowest hundredth, only one or two saves now begin near the death, where three to six did. The rest spend their time in small calls of `write`, so that is what the p99 of 130 ms waits for.

## What a review added
| Fault of the first form | Cure | Simulated, before and after |
|---|---|---|
| A store that was found silent, or whose process had ended, before the other nine had answered still had the whole stripe sent again. Large saves and slow links meet that. | Its fragment is treated as late. | With two segments of 8 MiB at 100 Mbit/s, a stripe was given up, and now none is. |
| For the 350 ms until the store counted as silent, every save chose it again and paid the wait. | A store with a put outstanding costs more when a stripe is placed. | Six saves in a row sent 6 copies, and now 1. |
| Under overload, machines answer unevenly, and copies only add to the load. Twelve nodes on four busy cores sent 40 copies with 570 MB of saves and no death. | The least wait doubles after each copy that its store has beaten, up to 160 ms, and falls by a 32nd with each timely stripe. | With one store in turn 25 ms behind the rest, 200 saves sent 83 copies, and now 10. |

With these, [three peaks in which an artist died](onlookers.md) sent 13, 21 and 20 copies, of which 2, 9 and 4 were needless, and the death added at most 36 ms to any artist.
A copy is one fragment, so it can never add more than a tenth to a stripe's bytes. A dead store beats no copy, and so does not lengthen the wait.

## What is left
A stripe that has two late stores, or no fit member to spare, waits as before. So it is in a cluster of ten stores or fewer, for all but short segments.
