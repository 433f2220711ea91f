# The changes to saves, measured together

## The problem
[Escorts](escorts.md), [late fragments](late-fragments.md), [onlookers](onlookers.md), [residents](residents.md) and [twins](twins.md) were timed on different commits, some on shortened peaks. No run had set them all beside the last release and a peer, through a silent death.

## Method
One virtual machine with 32 EPYC cores and Linux 6.18 ran nothing else. All four columns used `scripts/bench-saves` of `42c71fc9`, with its rows unchanged. They took turns three times, in the order of the columns. Every byte was checked, and no run failed.

| Column | How |
|---|---|
| `0b44131a` | `--program`, with `LARKFS_NEW_MOUNT=true`, so the switch of mounts counts as no gain |
| MooseFS | `--system moosefs` |
| `42c71fc9` | Its defaults |
| With twins | The same, with `LARKFS_EXPERIMENTAL_TWINS=1` |

The cores waited for their host for 5, 33 and 15 s in all during the first two columns' turns, and for 98, 59 and 29 s during the last two's. Cells have the three runs in order, and times are in ms.

## `silent`: an idle node is cut off at the peak
| | `0b44131a` | MooseFS | `42c71fc9` | With twins |
|---|---|---|---|---|
| Save p50 | 111, 107, 108 | 161, 161, 160 | 89, 90, 88 | 81, 80, 79 |
| **Save p99** (target 130) | 178, 220, 185 | 398, 386, 404 | 127, 130, 129 | 101, 97, 99 |
| The slowest save | 542, 407, 439 | 28,402, 11,025, 1,022 | 161, 168, 157 | 115, 106, 107 |
| The most added to an artist's slowest (target 75) | 389, 247, 284 | 28,131, 10,691, 18 | 32, 31, 25 | 28, 15, 19 |
| Pack p99 | 2,727, 3,006, 2,850 | 19,294, 18,995, 19,548 | 2,972, 2,650, 3,009 | 2,960, 2,797, 2,760 |
| Read, MB/s | 1,500, 1,425, 1,477 | 575, 557, 565 | 1,372, 1,405, 1,400 | 1,378, 1,405, 1,401 |
| Saved, MB/s | 258, 262, 265 | 163, 162, 174 | 326, 323, 327 | 363, 367, 371 |
| Processor seconds a GB | 10.9, 10.3, 10.5 | 14.2, 14.1, 14.4 | 10.4, 10.3, 10.1 | 10.1, 9.9, 10.4 |
| A small save as a stranger dies: median | 274, 26, 25 | 29, 19, 21 | 31, 39, 55 | 47, 36, 36 |
| The slowest | 300, 52, 274 | 65, 40, 9,695 | 50, 48, 61 | 81, 79, 88 |
| As a lister dies: median | 1,696, 1,925, 1,954 | 22, 23, 14 | 34, 37, 55 | 47, 46, 39 |
| The slowest | 1,707, 1,942, 1,977 | 45, 44, 9,694 | 47, 49, 65 | 84, 96, 61 |
| As a reader dies: median | 1,675, 1,901, 1,925 | 24, 30, 21 | 41, 47, 43 | 46, 33, 36 |
| The slowest | 1,676, 1,903, 1,931 | 9,906, 9,975, 50 | 52, 52, 63 | 88, 92, 88 |
| As the manager dies: median | 1,713, 1,952, 1,981 | 17, 23, 22 | **1,815**, 481, 554 | 551, 551, 491 |
| The slowest | 1,732, 1,956, 2,000 | 35, 45, 49 | **1,821**, 509, 573 | 617, 604, 537 |

MooseFS's master is on a node that never dies here, so its "manager" is only the node that made the directory.

## `lone`: 50 MB at 10 Gbit/s
Each figure is the median of five saves.

| Calls | `0b44131a` | MooseFS | `42c71fc9` | With twins |
|---|---|---|---|---|
| **4 KiB** (target 80) | 567, 562, 502 | 919, 964, 1,023 | 406, 327, 332 | 96, 89, 89 |
| 8 KiB | 413, 378, 383 | 533, 569, 587 | 246, 217, 225 | 85, 87, 85 |
| 4 to 13 KB, patched | 578, 597, 637 | 726, 781, 745 | 375, 322, 301 | 88, 84, 77 |
| 1 MiB | 84, 81, 79 | 160, 156, 179 | 84, 83, 83 | 91, 78, 86 |

## `killed-writer`: an artist's node is killed at the peak
Only `42c71fc9` with its defaults ran this row.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Save p50, **p99** (target 90), and the slowest | 89, **129**, 151 | 88, **127**, 157 | 85, **120**, 142 |
| The most added to an artist's slowest | 32 | 23 | 16 |
| Pack p99 | 3,066 | 2,724 | 2,579 |
| Read and saved, MB/s | 1,413 + 270 | 1,418 + 274 | 1,470 + 284 |
| Processor seconds a GB | 10.2 | 10.1 | 10.0 |
| A small save as a stranger dies: median (slowest) | 59 (69) | 41 (72) | 29 (32) |
| As a lister dies | 59 (67) | 44 (62) | 32 (38) |
| As a reader dies | 50 (69) | 44 (65) | 31 (37) |
| As the manager dies | **1,975 (1,981)** | 98 (117) | **1,994 (2,004)** |

## What it shows
- From `0b44131a`, the p99 through a silent death fell by about a third, and is a third of MooseFS's. It meets its target with no margin. Saves took their gain from reads, which fell by 5%. Packs and processor time did not move beyond their ranges.
- Of the 48 saves in the slowest hundredths of `silent`, 47 spent most of their time in `write`. With twins none did: `chmod` and `close`, which wait for the commit, are next.
- Even with twins, the lone save misses its target of 80 ms.

## What is left
- **A dead manager still cost a whole lease in three of the nine runs of `42c71fc9`,** and in each the median was as slow as the slowest. We had expected about 540 ms in all, as in [residents.md](residents.md), which also lists the cases that still wait. Which of them this is, or whether a later commit brought it, was not traced.
- No artist's own saves met an election in these runs, but that is no rule. In three shorter runs of `silent` with `04969db8`, the death added at most 43, **542** and 33 ms. A dead manager cost 486, 579 and 556 ms there.
- `large`, `lone-busy` and slow disks were not run, and nor was `killed-writer` for the other three columns.
