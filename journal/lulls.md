# Browsers of a busy directory hold no tokens

## The problem
Machines list and `stat` a directory in which hundreds of others publish and remove frames ([N694](bugs/N694-listing-a-busy-directory.md)). The limit for a listing is a few round trips, and its own time in the kernel. The limit for a frame is no recall at all.

One fact decides the design. Before `stat dir/name`, Linux checks the rights to `dir`, by the very request that a `stat dir` sends. So the node needs the directory's exact times once for each name.
An exact answer needs either a round trip of the reader's, or a writer that waits. With a token, the writer waits for the slowest holder.

## Options
| Option | Verdict |
|---|---|
| Tell the two requests apart by the caller's kernel stack, and bring tokens on the names with each page. | A prototype took 113 questions to 26. It needs the name of a function in Linux, and each `unlink` still waits for the slowest browser. Not taken. |
| Tell them apart by the path in the caller's memory. | A symbolic link or a bind mount can lead to the directory under any name, so it is a guess. Not built. |
| Have Linux keep the rights and expire the times. | Its `inval_mask` could say so, since a check of rights heeds only the mode and the owners. But every notice and change that reaches a directory sets all of that mask, or only `atime` or `ctime`, and any answer clears it. A `statx` for `mtime` would be answered from the cache. Not possible. |
| `READDIRPLUS`. | It fills names and attributes in, but the directory is still checked for each name. And its timeouts begin when the caller takes the answer in ([S2](bugs/S2-kernel-timeouts.md)). No gain. |
| Withhold the directory's tokens, and nothing else. | The writers are free, but a listing takes a round trip for each name: 0.6 s for 300 names at 2 ms, and 12,000 questions a second for that fleet. |
| **The manager holds changes back for a moment that ends by the clock.** | Built. |

## The design
A directory is *hot* after eight changes by other machines, until there has been none for 3 s. If it has two dozen files of its own shard, a listing then gets the names and no tokens.
- The program's first name is asked for alone. If it only looks at that, the node asks for a **glance**: the rest of the names, with their attributes and the directory's. A bare `ls`, or a look at one file, thus holds nobody up.
- The manager lets the changes in its log end, reads the glance, and holds further ones back for a **lull**. The browser asks for as long as it expects to need, up to 0.2 s, and counts that from when it asked. It tells the kernel nothing that could outlast a call.
- Browsers share a lull. Once one has held a change up, the writers have twice as long before the next.
- A program that opens or changes what it finds, that jumps between pages, or that is too slow for six lulls in a row, gets tokens on the files for 5 s. It never gets the directory's Times or Listing.
- A glance also ends with the lease or the manager's term, as a token does. So a new manager need not know of lulls.

## Wrong turns
- A browser that still had its names from a quiet time sent no lookups, so it never asked for a glance, and paid a round trip for each name's check of the directory. Those checks now count too.
- At first a browser that had wasted two lulls went back to the old way altogether. One run of the case in 27 then stopped all renders in three pauses running: a pause and a busy host had each cost it a lull, and it was given Times.
- A lull was at most 0.1 s, until small machines proved several times slower than the host on which it was chosen.
- On starved cores, a single listing of 200 names now and then asks 40 to 70 times, and one run's mean was 129. That was not traced. Doubling the lull after each setback made no difference that could be seen.

## What each part gains
These are from the model of Linux, with a round trip of 2 ms. 40 renders each publish and remove a frame about once a second, and ten browsers take 150 µs for each of 300 names. Times are the median and the p99, in simulated ms.

| | A listing | Its questions | Publishing | A frame's questions | Its recalls |
|---|---|---|---|---|---|
| Before | 864; 931 | 347 | 28; 32 | 4.6 | 8.6 |
| No tokens, and no lulls | 2,000; 2,000 | 943 | 28; 31 | 4.6 | 0 |
| With lulls | 70; 224 | 6 | 28; **132** | 4.6 | 0 |
| And each lookup brings the directory's times | 64; 253 | 6 | 23; **134** | 2.6 | 0 |
| 5,000 names: before | 10,000; 11,000 | 5,542 | 28; 49 | 4.6 | 4.5 |
| After | 3,000; 3,000 | 16 | 23; **248** | 2.6 | 0 |
| 200 renders, 25 browsers, 1,200 names: before | 6,000; 7,000 | 2,471 | 31; 44 | 5.5 | 13 |
| After | 605; 1,000 | 12 | 27; **246** | 3.4 | 0 |

When a browser went silent, the p99 of an `unlink` was over 1 s, and is now 7 ms. On ten real nodes of a busy host, with no round trip and in one run each, a listing's questions fell from 138 to 9, and a frame's recalls from 1 to none.

**The cost is in bold.** Where all is healthy and fast, the slowest frames now wait for a lull, where they waited for one round trip. On those real nodes their p99 went from 31 ms to 114.
A ceaseless writer loses up to a third of its time to ceaseless browsers. A virtual machine whose clocks stop in a lull believes its glance for the rest of that (W5).

## At full size it first gained nothing
On 600 nodes, at `b605d911`, the best listings of 800 names took 0.14 s, but the median took 7.9 s and the p99 43 (6.2 and 43 before). Publishing had a p99 of 4.2 s, against 1.45 without browsers. That was 4.8 s in the busiest directory, and at most 1.3 s in the six others.
A listing took 13 lulls, and two in five gave up and took tokens.

Those machines carry only some thousands of packets a second. Each glance sent twice the names that a whole lull could use, 100 KB for that directory, to dozens of browsers at once. So it came late, little of it was used, and it was sent again.
The model shows much the same once the manager's link has 15 Mbit/s. It has 800 names, 40 renders, 35 browsers and a round trip of 10 ms. Times are in seconds, of one run each.

| Link, and time for each name | Glances | A listing | Its lulls | Gave up | Publishing |
|---|---|---|---|---|---|
| 15 Mbit/s, 150 µs | Twice a whole lull's names | 8.6; 41 | 10 | 67 | 0.65; 6.4 |
| | **As many as the time left after transit allows, halved at each setback** | 1.6; 7.0 | 6 | 0 | 0.29; 0.98 |
| | The same, and a strict end to each lull | 1.9; 6.6 | 6 | 5 | 0.29; 0.92 |
| 15 Mbit/s, 700 µs | Twice a whole lull's names | 24; 41 | 35 | 87 | 0.48; 6.1 |
| | **As many as there is time for** | 2.2; 6.6 | 8 | 0 | 0.18; 0.78 |
| | With a strict end | 3.8; 11 | 14 | 23 | 0.16; 0.74 |
| 30 Mbit/s, 700 µs | None, as before | 15; 17 | | | 0.09; 1.8 |
| | **As many as there is time for** | 2.7; 3.8 | 6 | 0 | 0.09; 0.33 |
| 10 Mbit/s, 150 µs | **As many as there is time for** | 5.4; 19 | 15 | 16 | 0.69; 2.4 |

The strict end is the commit "Bound a lull from when its directory is quiet, and trim late pages", which the next one removes. Never giving up for lateness changed nothing.
Such a shard also changed managers for lag about every ten seconds, and each new one gave tokens until it had seen eight changes. It now goes by the directory's `mtime` at first. That was tested, and not timed.

## A directory of four scenes
Showing it takes 18 questions if all four have lately been saved, and 10 if one has: one for the directory's times at each name, and two for each withheld file. With the times in each lookup, that is 15 and 9.
A glance takes it to three or fewer, and its lull is about as long as one recall. That is the commit "Show a small watched directory by a glance too". The next one removes it, since such a lull holds an artist's save up, and the peak was not timed with it.

## Publishing without browsers
In the model, 200 renders in one directory cause no recall, and a silent render delays no other. So the p99 of 1.5 to 2.1 s at full size is not one of tokens, and saves by `rename` had the same p99 in that phase.
A frame and its removal cost four entries in the log. The meters show one further cost, which was not followed up: each removed frame was announced to 190 nodes on average, to ask whether they had it open.

## What is left
- **The targets of 0.3 s and 2 s are not met where the manager's link is thin (N930).** Each listing still takes 130 bytes a name from one machine, so seven a second of 800 names need 6 Mbit/s, in bursts. Sending only what has changed since a browser's last glance would cut that. It was not built.
- Browsers have a third of the time. So a listing that needs more than one lull takes three times its own time.
- Files that were made in another directory and moved in are mostly in another shard. No glance covers them, and a directory of those, or of subdirectories, is listed as before.
- A browser keeps the tokens that it got while the directory was quiet, or after it gave up. Removing such a file still waits for it.

With the smaller pages, a second run of 600 nodes [still showed no gain](where-the-time-goes.md#crowds), so the model of a slow link had not found the cause.
