# A late fragment goes to a member that the stripe left out

**This has not been timed on real nodes.**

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

## Left to do
Time it with `scripts/bench-saves silent calm large`, also with `--disk 3 1000`, and count the false alarms. Run the simulated suites of `node`, `fs` and `kernel`, whose histories it shifts, and `formats`. Update the architecture and the changelog.
