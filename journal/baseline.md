# The baseline: the first whole version

Commit `5b3609d`, "Journal: the transport". It is the first at which every part had a body: council, managers, log,
store, repair, cache, client and mount. It has no cleaner. Later versions are measured against it.

Measured with 24 nodes, each in a network namespace behind a `tbf` link (burst 128 kB, queue 20 ms, both ways),
`--capacity 2GiB --cache 256MiB`, encryption and real fsyncs on, all on one ext4 disk of a 32-core host. The host was
busy with compilers throughout (load 56 to 77). Every run had no error and no wrong byte.

```
larkfs-lab bench peak --link 200mbit --save-size 8MB --pack-size 64MB MOUNT...
larkfs-lab bench peak --link 1gbit --seconds 8 MOUNT...
```

| Link | Save p50 | p99 | max | p99 / wire | Pack p50 | p99 | p99 / wire | MB/s (read + saved) |
|---|---|---|---|---|---|---|---|---|
| 200 Mbit/s, 30 s | 0.468 s | 1.226 | 1.677 | 3.06 | 4.48 s | 6.71 | 2.62 | 222 + 96 |
| | 0.452 | 0.556 | 0.576 | 1.39 | 4.31 | 5.65 | 2.21 | 233 + 104 |
| | 0.458 | 0.581 | 0.598 | 1.45 | 4.31 | 6.23 | 2.43 | 235 + 103 |
| 1 Gbit/s, 8 s | 0.083 | 0.131 | 0.149 | 2.63 | 2.39 | 2.97 | 1.86 | 1,272 + 344 |

The run at 1 Gbit/s is short because, with no cleaner, 30 s of it would not have fitted the disk. In the first run the
slow saves all fell in a few seconds in which every writer stalled together, and write-ahead syncs took up to half a
second: most likely the shared disk.

Five nodes on loopback, one run: 0 stale reads in 1,000 rounds; one client wrote 1 GB with fsync at 444 MB/s, and
another read it cold at 693 MB/s.
