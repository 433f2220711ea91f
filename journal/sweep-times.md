# How long a sweep takes, and who waits for it

## The problem
The keeper of an absent node must drop a file's pages before another machine may write to it ([keeper.md](keeper.md)). Nobody can ask that machine how far it has got, so each file's time is predicted, and its writers wait for that long. An independent test found the prediction both too short and too long.

| Id | What happened |
|---|---|
| N160 | 96 jobs mapped the same 896 MiB on one core. They loaded old bytes 0.9 s after another machine's `fsync`. |
| N163 | A save in place waited 45 s, for as long as an unrelated machine kept rebooting cleanly. After the death of a machine with three packs of 2 GiB it waited 9.9 s. |

## What a sweep costs
Milliseconds from the deadline to the end of the sweep, in three runs each. The build is a debug one, on Linux 7.3, in a virtual machine whose 32 cores had a load of 100 to 200. On a quieter day the second row took 170.

| Pages | Cores | Before | Real-time class alone | That, and sharing a file |
|---|---|---|---|---|
| 1 GiB, only read | 1 | 191, 186, 187 | | |
| 1 GiB, mapped once | 3 | 308, 393, 335 | | 183, 290, 195 |
| The same | 2 | | | 274, 282, 212 |
| The same | 1 | 445, 459, 514 | | 378, 372, 410 |
| The same beside 8 busy loops | 1 | 553, 461, 524 | 450, 449, 495 | |
| The same beside 48 | 1 | 671, 776, 623 | 427, 413, 332 | 540, 524, 484 |
| 1 GiB, mapped 24 times | 3 | | | 317, 366, 410 |
| 14 files of 64 MiB, mapped 48 times | 1 | 1,239, 1,352, 1,212 | 1,276, 1,334, 490 | |
| The same | 3 | 469, 415, 473 | | |

So a GiB costs about 430 ms of one core, and 20 ms more for each mapping. Mappings divide well among cores. Removal gains only a factor of two. The 490 is probably false, since a real-time sweep can keep the measuring program from its core.

## Making it end in time
| Change | By itself | Verdict |
|---|---|---|
| Sweep in the real-time class | It makes no sweep shorter on an idle core, and so does nothing for many mappings. Beside 40 busy programs of the keeper's own niceness, 256 MiB showed an old byte before, and none after. | Chosen. Niceness counts only within a control group, so under systemd a render's group would take half of the time or more. |
| Count a mapping for each handle | `many_handles` showed an old byte before. | Chosen. An `open` is answered only once the longer time is known to the manager. |
| Count the readers' descendants too | `many_forks` showed an old byte before. A child that inherits a mapping sends no request. | Chosen (`vfs/forks.rs`). The node looks every 0.5 to 2 s, and only while its sweep would take 5 ms. |
| Read each process's `maps`, which is exact | | Rejected. The reader holds that process's memory, and so would itself cause L41. `statm` and `status` do too. |
| Go by `PageTables` in `/proc/meminfo` | | Rejected. It names no file, and a desktop's sparse tables alone would pass for half a second. |
| Let all threads share one file | See the table. | Chosen. I had taken the four threads for four on each file. A file had one, and on one core the others took three quarters of the time for *later* ranks. |

The real-time class has a price. With four cores or fewer the sweep can take them all, so a node that was merely late is likelier to lose its lease if it has gigabytes open. Larger machines keep one core free. After its sweep the keeper is ordinary again, since spooling is work that any program can make.

## The order
Ranks doubled, the time was doubled for safety, and the manager rounded up to a power of two. Three packs, which take 1 to 3 s, were thus given 8 s. A file that found the early ranks full went behind everything.

| Option | Verdict |
|---|---|
| Always the smallest first | A scene would be put behind every smaller texture that is opened later, and each new file would move many others, with a call for each. |
| Packs leave the first three seconds free | Every pack's own save would wait for over 5 s, even with nothing else open. |
| Limit the pages that a node may have | Renders need them. |
| **Files of 256 MiB and more give way to smaller ones; others keep their places** | Chosen. The node announces the pack's later time first. A scene's time then depends on no pack at all. |

Ranks now grow by half, and the manager rounds to 50 ms. On two cores or more, 6 GiB that are mapped once are given 2.3 s.

## Whom a writer waits for
| Change | Why |
|---|---|
| The map records the lease that a node has given back (level 8). | Such a node has emptied its caches. A node whose sweep has not ended within its 5 s used to give its lease back all the same; it now lets it run out. |
| A node that rejoins counts for nothing. | Its earlier lease had been counted a second time. |
| Once a writer waits, only the loss of one of that file's holders lengthens the wait. | Readers are let in meanwhile, so one of them can be lost too. After that the writer keeps its turn, and no further reader comes. |
| The shard records when all sweeps have ended (level 8). | A new manager knows nothing of earlier losses, so each reboot of a store had made its shards' writers wait anew. It costs one entry for each death, in shards that have slow files. |

Keeping each holder's own time was rejected: nodes would have to announce again to each new manager, and under each new token. So a file's time is still the longest that any node has ever announced.

## The result
The tester's own scripts, in one run each on three cores.

| | Before | After |
|---|---|---|
| A save beside clean reboots, with 6 GiB once open | 44.6, 46.0, 45.9 s | 0.2 s |
| A save after the death of a machine with those 6 GiB open | 5.1, 6.0 s | 2.9 s |
| 96 jobs on one core: old loads | 184, 175 | None. The saves took 1.9 to 4.2 s. |

The second script starts its clock only once the dead machine's job has ended, so from the death itself that save takes about 4.5 s.

## What is left
- **The time is a prediction** (K10). `filemap_fault` and `filemap_map_pages` give a program any page that is in the cache, and ask nobody. A machine that is 1.5 times slower than this loaded one can overrun, and so can one whose container forbids the real-time class.
  So can hundreds of mappings that are not counted: those forked in the last seconds or after the thread that opened the file has ended, or made by one process through one descriptor.
- **A file behind more than about 7 GiB of files under 256 MiB, all still open on the dead machine, waits for over 5 s,** and so does the fourth pack. The pages must go in some order.
- Until the cluster has level 8, a clean stop still counts as a loss.

## Tests
`kernel/crowded_sweeps.py`, whose three cases all fail on 0b44131a; `sweep_times.rs` in the client's tests; and those of `vfs/slow_files.rs`.
The case with busy programs is not kept, since it starves whatever else runs on its core.
