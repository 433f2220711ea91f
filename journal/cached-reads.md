# Reading quiet files through the page cache

**Outcome: an option that has since been [removed](bugs/W1-cached-reads.md).** The last commit that has it is `d214d2e`. It is fast, but it cannot keep the promise that `read` is never stale on a machine that was frozen.

**Problem.** Texture caches and stdio read about 8 KiB at a time, and under direct I/O each call is a round trip to the node. Every `mmap` of a direct handle also drops
all of the file's pages. [page-cache.md](page-cache.md) tried the page cache and gave it up, because reads were torn. This is the second attempt.

## What tears a read
A cached `read` copies page after page with no lock. If the file changes in between, the read has old pages and then asks for a missing one, which comes in the new version.
So the change has to wait for the read, and the kernel says neither that a read has begun nor that it has ended.

| Option | Verdict |
|---|---|
| Drop the pages after the commit, as for mappings | The first attempt. With the wait removed, `cached.py` sees torn reads within a second |
| Keep the old extent map, and serve fills from it until the reads have ended | No new token. But the cleaner deletes dead segments after 100 ms, and the whole map would have to be fetched for every version |
| Use the inode's token | It is withheld while a file keeps changing, so reads would starve. And `chmod` or a `rename` over the file would wait for readers |
| **A token for the contents, recalled before the commit** | Chosen. Until the node answers, the file has not changed, so nothing else in the mount had to learn about two versions |

The manager grants the token in a fair queue between changes. A node names the token in its answer to a new manager's roll call, so that a failover waits for no reader.

A drain expires the attributes, which makes every new `read` ask. It then searches `/proc` for the processes that have the file open, since a descriptor can be inherited or passed on,
and waits until each thread sleeps outside `filemap_read` or has run for 20 ms. Reading kernel stacks needs root, so other nodes keep direct I/O.

## What we got wrong
- **Readers starved under three writers**, with 1 and 3 turns against 690. We first blamed a recall that overtakes its grant, and made it wait for the grant. That cost the writers
  three quarters of their speed and helped nobody. The recalls were those of *earlier* changes, and the client distrusts every call that a recall meets in flight. Serials now tell them apart: 135 to 138 turns each.
- **A local truncation deadlocked with a read** that had been admitted while the kernel's size was too large. Its fill needed that size lowered, and the kernel refuses that during a truncation.
  A read is now admitted only once the size is right.
- **A change took the next one for itself**, because its handler ends after its answer has been written. Reads then waited for a change that was waiting for them.
- A planted bug that kept old pages across a `close` went unnoticed, because the kernel drops them by itself when the file's time changes. The scenario now holds the time still.

## What direct I/O gives and this cannot
1. **A read that is waiting for a page when the lease ends.** Nobody asks that node before a change, and afterwards the old bytes are gone. The read has old bytes in its buffer, so it can only be torn or end.
   We fail its next page, and Linux then returns what has been copied. A read that has copied nothing is recognised by its arguments in `/proc`, and gets the new version. One page cannot
   hold two versions, so if a second thread wants the very page that such a read is waiting for, one of them fails after a second.
   With the cure removed, all 8 readers of the scenario were torn. Keeping overwritten data for an absent reader, as for deleted files, would end most of these short reads.
2. **A timeout starts when the caller takes the answer in.** If node and guard both freeze just then, and that thread next runs after the lease has ended, reads are served for 50 ms without asking.
   A virtual machine that is paused can do that. `stat` has the same gap. It cannot be zero: the kernel takes only a duration, and never a time at which to stop.
   Giving timeouts only to the guard's own questions would leave just a pause of the whole machine within those microseconds. That has not been built.
3. **Timeouts stand still during sleep.** A hook for systemd stops them first. Without it, the gap needs a machine that sleeps and wakes in under 50 ms of the kernel's own time. The hook has not been tried on a machine that sleeps.
4. **At a lapse the guard raises the file's size**, and waits only 100 ms for a reader that has just found the last page. One that gets no core for that long could copy the page's padding (reasoned).

## Scattered reads
A texture cache takes 32 KiB here and 32 KiB there, so the kernel never reads ahead, and each sample waits for another node. After twelve small fills in 4 MiB, the guard has the kernel read all of it.
That took a cold load of 500 MB from 9.3 s to 3.4 and 3.9 s, on a busy host with a development build. It can fetch up to 85 times what a program has asked for, if that program reads twelve pages of each region and no more.

## Measured
A quiet 32-core machine, a release build, ten nodes on 10 Gbit/s links, three runs of each in turn, in MB/s with every byte checked. MooseFS gave no result there in the time allowed.

| | Direct I/O, cold | `--cached-reads`, cold | Direct I/O, warm | `--cached-reads`, warm |
|---|---|---|---|---|
| 1 MiB calls | 335, 1,008, 1,177 | 841, 1,037, 1,026 | 2,582, 2,712, 2,817 | 2,768, 3,156, 3,432 |
| 8 KiB calls | 180, 205, 205 | 924, 1,032, 1,088 | 225, 250, 273 | 2,479, 2,717, 2,510 |
| A mapping | 558, 600, 669 | 879, 953, 942 | 731, 767, 860 | 2,330, 2,860, 2,518 |
| Tiles | 120, 146, 165 | 500, 502, 541 | 220, 232, 272 | 2,170, 2,628, 2,610 |

The comparison with MooseFS below is rough. The host was very busy, with a load that fell from 229 to 36 during the runs, and larkfs was a development build while MooseFS was not.
The benchmark's own check of every byte also caps the warm rates. Six nodes on 10 Gbit/s links, three runs of each in turn, by `larkfs-lab bench calls` and `lab/programs/run`:

| | Default | `--cached-reads` | MooseFS |
|---|---|---|---|
| 8 KiB calls, cold (MB/s) | 97, 111, 84 | 381, 360, 755 | 510, 480, 583 |
| 8 KiB calls, warm | 212, 107, 310 | 1,187, 1,212, 1,348 | 1,279, 1,348, 1,249 |
| A mapping, cold | 212, 227, 232 | 358, 290, 658 | 443, 380, 491 |
| A mapping, warm | 355, 439, 380 | 1,180, 1,465, 1,280 | 1,431, 1,160, 1,292 |
| Tiles, cold | 73, 77, 95 | 262, 307, 419 | 112, 103, 117 |
| A texture cache on 250 MB, cold (s) | 4.5, 5.0, 5.1 | 2.0, 2.1, 1.8 | 6.0, 5.4, 5.6 |
| The same, warm, over a local disk's time | 2.7, 2.1, 4.6 | 1.3, 2.3, 1.6 | 1.4, 1.1, 1.2 |

Cold reads in sequence beat MooseFS only in the quietest run. The warm texture cache probably pays for one question for each file every 50 ms.
What the option costs the peak has not been measured. The first attempt cost it about a sixth more processor time.

## Memory
The node's own cache is bounded, and a stream only passes through its probation queue, where peers find it. So a pack is held once, by the kernel, and at most `--cache` of it a second time.
