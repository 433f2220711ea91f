# What the fixes since 0.2.0 cost together

`200c5ebe` and `96f12141` took turns, three times each, at `scripts/compare measure larkfs --rounds 1 --suites peak,programs`, on a machine of 32 cores that ran nothing else.
Its host was shared, so the first row says how long its cores waited for the host's in each run.

| | 0.2.0 | With the fixes |
|---|---|---|
| Cores' waits for the host, s | 4, 318, 123 | 132, 379, 390 |
| The peak: save p99, ms | 229, 300, 227 | 230, 429, 428 |
| The peak: the median save, ms | 98, 135, 103 | 102, 175, 197 |
| The peak: processor time for a GB, s | 14.8, 13.9, 12.4 | 12.7, 15.1, 15.2 |
| Saving 300 MB of tiled textures, s | 7.6, 8.7, 8.1 | 8.9, 10.3, 11.7 |
| Saving a scene of 300 layers, s | 4.5, 7.6, 5.0 | 6.0, 5.7, 6.6 |
| `cp -a` of 1,700 small files, s | 37, 37, 40 | 39, 43, 38 |
| Python's imports, warm, s | 0.53, 0.70, 0.58 | 0.61, 0.68, 0.75 |
| 20,000 deep calls of `stat`, cold, s | 15.1, 14.6, 14.7 | 21.7, 20.5, 19.1 |

The median of save p99 rose from 229 to 428 ms. But the two slow runs are those whose cores waited longest, and the two runs with like waits gave 227 and 230 ms.
So this neither shows a cost at the peak nor rules one out. A deep `stat` and the tiled textures were slower in every run, by about 40% and 25%. Which fix costs that was not traced.

## After the losses were closed
`scripts/bench-saves killed-writer silent lone` ran three times in turn with `0b44131a`, on its trial mount, and with `df6a1148`. The machine had 32 cores, but waited for its host: 23, 89 and 187 s in the older program's runs, and 5, 532 and 294 s in the newer's. So only the first pair was quiet.

| In ms | `0b44131a` | `df6a1148` | Target |
|---|---|---|---|
| p99 of 5 MB saves at the peak, with a writer killed | 197, 195, 236 | 178, 527, 361 | 90 |
| Their median | 109, 110, 104 | 117, 228, 155 | |
| p99 through a silent death | 171, 237, 325 | 189, 350, 290 | 130 |
| Their median | 103, 108, 138 | 119, 129, 121 | |
| One 50 MB save in calls of 4 KiB, at 10 Gbit/s | 516, 645, 601 | 635, 820, 858 | 80 |
| In calls of 1 MiB | 78, 87, 75 | 80, 90, 79 | |

Nothing has been gained. In the quiet pair, the median at the peak is 7 to 16% worse, and small calls are 23% worse. That has not been traced, and MooseFS was not run.
