# How large a fragment is, and when a segment is mirrored

Both sides of each choice were built and run. All runs had 24 nodes (12 for the stream), no error and no wrong byte.

## Fragments of 1 MiB or of 256 KiB
A segment is sealed, encoded and only then sent. With 8 MiB segments a 5 MB save sends nothing until its `fsync`, so the link
idles for the 3 ms of the writes and the 1.7 ms of the encoding. Smaller segments overlap these with the wire. But each
segment is an extent and a record in five replicas, a cell in ten stores, and ten puts.

The other side is `cbcac08`, with segments of 2 MiB. It was measured as that change to `752ab5c`, alternately, on disk.

| | 1 MiB | 256 KiB |
|---|---|---|
| 1 Gbit/s, 5 MB: save p50, ms | 78, 71, 83 | 66, 70, 69 |
| save p99, ms | 102, 87, 106 | 82, 87, 87 |
| pack p99, s | 2.80, 2.51, 2.68 | 2.50, 2.43, 2.50 |
| Uncapped, 50 MB: save p99, ms | 340, 307, 335 | 313, 387, 302 |
| One client's write, MB/s | 945, 1,348, 1,035 | 1,154, 1,081, 1,141 |
| its cold read, MB/s | 960, 1,094, 889 | 1,087, 817, 894 |
| Segments in 200 TB (worked out) | 24 million | 95 million |
| Cells in the stores, at 128 bytes | 31 GB | 122 GB |

```
scripts/bench-peak --link 1gbit --save-size 5MB --pack-size 200MB --seconds 10 --pack-budget 1.6GB
scripts/bench-peak --link uncapped --save-size 50MB --pack-size 2GB --pack-budget 6GB --capacity 4GiB --seconds 6
scripts/bench-peers RIG larkfs --stream --nodes 12
```

The machine had neighbours, and the first and third runs of 1 MiB suffered from them most. The calmest runs differ by 5 ms, which is
the idle time above. Large saves and streams do not differ: they overlap anyway.

**Chosen: neither alone.** Only a save's *first* segment is cut at 2 MiB (`ba533e1`). Switched every 3 s in one running peak, the
mean save took 78.7 ms with a first segment of 8 MiB, 74.0 with 2 MiB and 72.9 with 1 MiB. That is the whole gain of small fragments,
for one more segment a file. We did not take 1 MiB, because a file just over the first segment has a short, mirrored tail: the worst
size then takes 1.44 times its bytes on disk, against 1.35 with 2 MiB (worked out).

Larger fragments were not tried. They would lengthen the idle time and the memory of a rebuild, and 24 million segments is no burden.

## Mirroring
A short segment on ten nodes waits for the ninth quickest of them, and every reader needs eight. Mirrored, it waits for the
second of three, and takes three times its size.

| Rule | Commit | 48 KB | 200 KB | 500 KB |
|---|---|---|---|---|
| No fragment under 64 KiB: mirrored below 128 KiB, then wider by steps | kept | 1+2 | 3+2 | 7+2 |
| Mirrored below 256 KiB, else 8+2 (the starting design) | `a1b033f` | 1+2 | 1+2 | 8+2 |
| No fragment under 4 KiB: mirrored below 8 KiB | `ba9a52e` | 8+2 | 8+2 | 8+2 |

Saves of each size at the peak, at 200 Mbit/s, with the disks in memory. The three rules were switches in one build. Median of each run, in ms:

| Rule | 48 KB | 200 KB | 500 KB | On disk for 48 KB, 200 KB | Puts for 48 KB |
|---|---|---|---|---|---|
| By steps | 10, 12, 12 | 18, 21, 30 | 39, 44, 46 | 3.3 and 1.8 times | 3 |
| Below 256 KiB | 12, 17, 19 | 24, 28, 30 | 37, 43, 43 | 3.3 and 3.1 | 3 |
| Below 8 KiB | 15, 18, 24 | 19, 22, 23 | 39, 40 (two runs) | 2.6 and 1.6 | 10 |

```
scripts/bench-peak --seconds 6 --save-size 200KB --rest 0.1 --pack-budget 250MB
```

The p99 was 41 to 99 ms under every rule. It does not follow the rule, or much the size.
The first two rules are the same at 48 KB, so that column shows the noise too: about 5 ms. The disk figures are worked out.

**Chosen: by steps.** The times hardly tell the rules apart. At 200 KB a mirror is no quicker and takes 70% more space. At 48 KB a
full stripe saves only a fifth of the space, since each fragment is rounded up to 4 KiB and has its checksums, and it costs ten syncs
and eight requests to read. The cleaner repacks narrow stripes that live long.
