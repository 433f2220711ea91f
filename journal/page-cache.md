# Direct I/O against the kernel's page cache

Under direct I/O every `read` is a round trip to the node, however small. The page cache answers a re-read in about a
microsecond, and the guard already makes pages safe for `mmap`. So why not use it for every reader?

## The two sides
- **Direct** (ec68bb7, kept): every file is opened for direct I/O.
- **Cached** (307c106): read-only opens use the page cache, with 4 MiB of read-ahead. A `read` checks the 50 ms
  attribute timeout, and attributes are withheld until pages from an earlier lease are gone.

## Measured
A quiet 32-core VM, the two commits in turn, three runs each. Ranges are over the runs.

| | direct | cached |
| --- | --- | --- |
| re-read, 4 KiB calls, one reader (MB/s) | 46 to 58 | 2,807 to 3,217 |
| re-read, 64 KiB calls | 571 to 664 | 8,785 to 9,424 |
| re-read, 1 MiB calls | 2,154 to 2,552 | 1,889 to 2,324 |
| cold read of 1 GB, uncapped (MB/s) | 387, 1,097, 1,099 | 844 to 1,039 |
| overwriting 32 MB that 23 nodes hold open, p50 (ms) | 37 to 49 | 67 to 71 |
| the peak, 24 nodes at 1 Gbit/s for 8 s: save p99 (ms) | 99 to 123 | 109 to 132 |
| pack load p99 (s) | 2.68 to 3.45 | 2.67 to 3.16 |
| the host's CPU for that run, publishing included (s) | 155 to 177 | 189 to 194 |

The 387 came from a run in which the VM waited 72 s for its host's cores, against 3 to 18 s in the others.

`larkfs-lab check --faults pause,suspend --rounds 4` on the cached side found **14 violations** in 33,843 calls: eight
reads with torn records, two that showed a later write without an earlier one, three that missed saved data, and one
in the namespace, which has nothing to do with pages.

## Why direct I/O stays
I expected the danger to be a paused node, and built for that. But the checker's complaints are of another kind (my reading
of them; I did not trace each). One `read` from the page cache is put together from pages filled at different times, and
while a commit's pages are being dropped some are old and some new. The kernel also cuts it at a size that it fetched separately. A direct
read sees one version of the file. Dropping the pages *before* the commit would cure that, but then fills must wait for
the commit, and a drop waits for fills.

Even if it were right, it would do nothing for the peak, whose reads are large and cold. It costs CPU, a second copy of
every pack in memory, and a round of recalls in each overwrite of a shared file.

What we give up is a factor of 55 on tiny re-reads. `st_blksize` is 128 KiB, so buffered readers make few calls, and a program
that wants the page cache gets it with `mmap`.
