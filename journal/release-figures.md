# The figures of release 0.3.0, beside the last release

## The problem
[The benchmarks](../docs/benchmarks.md) had figures of three builds, and the peak with 50 MB saves had never been run. They now show one build. This entry has each run, and the comparison that the manual leaves out.

## Method
`scripts/compare measure` ran `8ebaeafa`, `0b44131a` with `LARKFS_NEW_MOUNT=true`, and MooseFS, three times each. The records are in [docs/results](../docs/results/compare.jsonl) and [earlier-figures](earlier-figures/compare-0b44131a.jsonl). No run had an error or a wrong byte.
**The systems did not take turns.** Each had a fresh virtual machine of 32 cores, within an hour and a half, and the host had other tenants. So take only large differences from this table. [saves-together.md](saves-together.md) has quieter runs in turn, of an earlier build.

| Seconds for which the cores waited for their host, in each of the three rounds | The peaks | The other runs |
|---|---|---|
| `0b44131a` | 157, 318, 329, in 153 to 187 s | 3, 5, 5 |
| `8ebaeafa`, with the runs with twins | **1,256**, 13, 300, in 199 to 255 s | 1, 3, **93** |
| MooseFS, whose stream is counted with its peaks | 3, 125, 54, in 159 to 195 s | 79, 44, 23 |

We have these only for whole rounds. By the throughput, the third round's 300 s fell on the run with twins. No run was repeated or left out.

## Each run, in order
| | Unit | `0b44131a` | `8ebaeafa` | With twins | MooseFS |
|---|---|---|---|---|---|
| **The peak, as a store goes silent: save p99** | ms | 317, 463, 324 | 396, 119, 126 | 184, 101, 191 | 393, 570, 418 |
| Its median save | ms | 101, 132, 144 | 174, 83, 88 | 123, 81, 119 | 149, 176, 169 |
| Its slowest save | ms | 456, 623, 470 | 461, 164, 163 | 209, 120, 229 | 601, 782, 749 |
| The peak, as an artist's node is killed: save p99 | ms | 163, 311, 249 | 276, 118, 114 |  | 478, 598, 565 |
| The large peak: save p99 | ms | 1231, 1169, 1306 | 1317, 676, 725 |  | 1875, 1926, 2547 |
| One 50 MB save, in calls of 4 KiB | ms | 522, 511, 575 | 427, 349, 384 | 90, 93, 98 | 1045, 1093, 971 |
| In calls of 8 KiB | ms | 361, 372, 388 | 270, 215, 267 | 80, 86, 87 | 574, 631, 589 |
| In calls of 4 to 13 KB, with headers patched | ms | 613, 595, 549 | 411, 324, 349 | 80, 83, 85 | 768, 817, 769 |
| In calls of 1 MiB | ms | 78, 86, 85 | 88, 78, 80 | 83, 79, 89 | 166, 179, 157 |
| In calls of 4 KiB, while every core is busy | ms | 687, 575, 740 | 409, 463, 551 |  | 1397, 1181, 1637 |
| The most that the death adds to an artist's slowest save | ms | 256, 204, 248 | 220, 50, 43 | 12, 28, 8 | 45, 80, 52 |
| A small save, if the dead node had nothing to do with it | ms | 25, 39, 57 | 101, 38, 31 | 77, 45, 71 | 42, 28, 69 |
| If it had listed the directory | ms | 1935, 1755, 1850 | 104, 41, 31 | 71, 43, 72 | 24, 41, 61 |
| If it had read the scene | ms | 1911, 1720, 1817 | 105, 39, 33 | 77, 47, 78 | 15, 27, 71 |
| If it managed the directory | ms | 1957, 1782, 1887 | 542, 400, 403 | 465, 457, 487 | 45, 21, 73 |
| The slowest of all those small saves | ms | 1964, 1792, 1898 | 547, 426, 430 | 493, 517, 492 | 9727, 9752, 9759 |
| If a killed artist's node managed the directory | ms | 2008, 1906, 1683 | 219, 137, 73 |  | 53, 51, 63 |
| The peak, as a store goes silent: pack p99 | s | 3.42, 3.93, 3.17 | 5.6, 2.96, 2.68 | 4.55, 2.67, 4.79 | 19.47, 14.45, 18.85 |
| All its nodes together | MB/s | 1631, 1396, 1393 | 862, 1756, 1759 | 1143, 1762, 1140 | 739, 702, 782 |
| Its processor time for a GB | s | 10.3, 10.4, 10.7 | 12.9, 10.3, 10.7 | 11.1, 10.4, 11.4 | 14, 14.7, 13.7 |
| The peak, as an artist's node is killed: pack p99 | s | 2.78, 3.61, 2.98 | 3.95, 2.92, 2.84 |  | 6.03, 5.8, 6.95 |
| All its nodes together | MB/s | 1717, 1514, 1533 | 1132, 1740, 1759 |  | 1087, 1024, 1052 |
| One stream with no cap: reading | MB/s | 1423, 1668, 1293 | 2004, 1881, 2014 |  | 756, 639, 669 |
| Its processor time for a GB | s | 2.87, 2.58, 3.22 | 2.5, 2.6, 2.57 |  | 3.88, 4.48, 4.11 |
| One stream with no cap: writing | MB/s | 1064, 1054, 960 | 1097, 1055, 1096 |  | 610, 581, 621 |
| Its processor time for a GB | s | 3.41, 3.32, 3.66 | 3.3, 3.54, 3.34 |  | 9.52, 10.23, 9.38 |
| A scene of 1,500 tiny layers, p99 | ms | 1704, 1730, 1846 | 1580, 1748, 3708 |  | 5748, 4412, 2976 |
| A name that is not there, p99 | ms | 0.43, 0.5, 0.47 | 0.36, 0.48, 1.53 |  | 1.96, 1.29, 0.65 |
| A texture's `open`, p99 | ms | 2.18, 2.62, 2.17 | 1.68, 1.95, 4.28 |  | 2.61, 1.1, 0.91 |
| A cold tile, p99 | ms | 5.12, 5.37, 5.71 | 4.68, 4.95, 6.19 |  | 2.63, 1.25, 0.98 |
| `cp -a` of 1,700 small files | s |  | 27, 27, 38 |  | 8.72, 8.94, 8.19 |
| Reading them on another machine | s |  | 4.03, 4.46, 7.16 |  | 8.95, 7.09, 6.74 |
| `rm -rf` of them | s |  | 13.77, 13.17, 16.96 |  | 4, 3.37, 2.67 |
| `ls -l` of 5,000 frames, cold | ms | 443, 520, 386 | 441, 378, 659 |  | 223, 280, 207 |
| The same after one new frame | ms | 328, 368, 356 | 66, 64, 84 |  | 184, 248, 180 |
| Showing an artist's directory at the peak, median | ms | 36, 64, 63 | 139, 45, 57 | 118, 70, 110 | 2.7, 3.8, 3.1 |

## What it shows
- **In the round in which the host took a seventh of the cores' time, the p99 of saves was three times as long, and the throughput half.** It was also the machine's first, on fresh memory. The peak on one host is bound by its processors, and no figure of it should be read without the host's wait.
- All of `0b44131a`'s peaks were somewhat disturbed. Its quiet p99 through a silent death was [178 to 220 ms](saves-together.md), so the gain is about a third, and not the three fifths that these medians suggest.
- A dead lister or reader no longer costs a lease, and a silent manager costs 0.4 s in place of 1.9. **One small save still took 1.8 s,** after a writer was killed in the disturbed round. We did not trace it.
- The peak with 50 MB saves gains the most, from 1.2 s to 0.7, and still misses 625 ms.
- One stream reads 1.9 to 2.0 GB/s, against 1.3 to 1.7. It misses 2.5, which [a tuned run on tmpfs](long-chunks.md) nearly reached.
- Packs, processor time, scenes and tiles have not moved, but for the listing after one new frame.

## What stands in the way
| Obstacle | The measurement |
|---|---|
| Small calls of `write`, while [twins](twins.md) are off | 349 to 427 ms against 90 to 98 for one save |
| Processor time is three times its target, by a count that includes the benchmark and the virtual links. [Chunks are not the cause.](chunks-on-real-machines.md) | 10 s a GB against 3.5 |
| A cold tile is four times as slow as MooseFS's. Not traced. | 4.7 to 6.2 ms against 1.0 to 2.6 |

Warm reads, mappings and real programs were not measured again, and have left the manual. [Their last records](earlier-figures/compare-760a9c11.jsonl) are of `760a9c11`.
