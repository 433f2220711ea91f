# The cache: who sends a hot block, and how much is asked for at once

## The problem
At the peak two nodes in three load the same packs, and one in four fills its uplink with saves. Of every 12 nodes, 9 must
send what 8 receive. So nobody has much more than one copy's worth of uplink to give, and a quarter of all fragments sit
behind links that cannot be used. Saves also take a fifth of each reader's downlink, so a pack cannot beat about 1.33 times
its wire time.

All figures are from real nodes with capped links unless marked. Three numbers are three runs, taken in turn with the other
side's. `$LARKFS` points the scripts at another commit's build.

## Referrals against hashed homes, and against following one reader
- **Referrals by chunk** (633bbc9; 5247465 earlier). The holder names an earlier reader of that chunk, or tells the reader to use parity.
- **Hashed homes** (375ff42). Each chunk has four homes, named by a hash, which fetch it and serve everybody else.
- **Following** (449cfca, measured at cc541ed, its last commit). Readers of a segment queue up, and each takes all of it from the one before.

The first measurements were not kept, so these are new: a quiet 8-core VM, disks in memory, 200 Mbit/s.
`scripts/bench-peak --seconds 20` (24 nodes), and `scripts/bench-reads crowd --readers 24 --runs 1` (36 nodes).

| | hashed, 375ff42 | referrals, 633bbc9 | following, cc541ed | referrals, 5247465 |
|---|---|---|---|---|
| peak, MB/s | 177, 174, 172 | 384, 393, 395 | 377, 372, 377 | 396, 397, 396 |
| pack p99 / wire | 5.98, 6.29, 6.16 | 1.68, 1.59, 1.63 | 1.84, 1.89, 1.81 | 1.59, 1.58, 1.55 |
| save p99 / wire | 1.34, 1.33, 1.37 | 1.38, 1.34, 1.24 | 1.31, 1.26, 1.22 | 1.32, 1.26, 1.24 |
| crowd's slowest / one alone | 1.34, 1.33, 1.33 | 1.21, 1.23, 1.21 | 1.24, 1.34, 1.31 | 1.26, 1.24, 1.22 |
| the same, a holder dead | 1.45, 1.38, 1.63 | 1.26, 1.22, 1.24 | 1.54, 1.58, 1.54 | 1.33, 1.26, 1.30 |
| the same, one 1 MiB file | 2.46, 2.51, 2.27 | 1.83, 1.79, 2.47 | 1.91, 2.00, 2.23 | 1.92, 1.82, 1.81 |

Hashing is nearly as good for a crowd on an idle cluster, and four times worse at the peak. The likely reason (not traced):
a hash does not know who is saving, so a quarter of the homes have no uplink, and the window fills with chunks that wait for
them. A referral names only readers. Homes that step aside when busy would do better; that was not built.

Following one reader lost by less, and most when something was slow or dead: with one source there is nowhere to steer.

## Long runs again: rosters (c90070f, kept)
Referrals by chunk cost three small messages for each 64 KiB. At 192 nodes on one host CPU is the limit, and the control
thread alone was a quarter of it. Readers also talked to every node: dealing nodes into neighbourhoods (a278934) narrowed
the peers, but each chunk still began at its holder.

Now a reader signs one **roster** for a segment, just before its turn in the window, and is told of four earlier readers. Each
chunk goes to the one with the least outstanding. Referrals by chunk remain for a segment's first readers, for parity and for small reads.

`scripts/bench-peak --seconds 20` on 8 cores of a busy host, disks in memory. The right side has the window of the next section
too, and a few small changes elsewhere.

| | referrals only, e378c89 | rosters, 8fa9390 |
|---|---|---|
| MB/s | 384, 396, 395 | 394, 398, 394 |
| pack p99 / wire | 1.66, 1.57, 1.58 | 1.57, 1.55, 1.57 |
| save p99 / wire | 1.29, 1.25, 1.24 | 1.17, 1.12, 1.20 |
| CPU seconds a GB | 16.2, 12.3, 13.1 | 10.9, 10.6, 13.0 |

Packs are no quicker: the links were already nine tenths full. The gain is in CPU, though the host's noise is as large, and in saves.
I hoped for far fewer connections too, and did not get them: in a crowd on 96 nodes a reader still had about 220 sockets, against 240.
The neighbourhoods turned out to do nothing, and have gone. The rule below of no slack holds only for small crowds ([growth.md](growth.md)).

What failed on the way. These ran in a throwaway copy of the simulator with token-bucket links, which was within 4% of real
clusters on throughput. It is not in the repository, so take them as directions. The figure is the slowest of 64 readers against one alone.

| How sources are handed out | |
|---|---|
| By a guess of when each is free again, as for chunks | 1.9 |
| The same, but only readers who have the whole segment, so that nobody waits | 2.3 |
| Each signer gives five shares and takes four, for slack | 1.4 |
| Each gives exactly the four that it takes; fixed turns among them | 1.29 |
| The same, to the least outstanding (kept) | 1.26 |
| Referrals by chunk | 1.37 |

My wrong guess was that sources which are surely ready are the best. There are too few, so each sends several copies, and
everybody behind them slows. A guess by time fails alike: once a crowd is slow, sources look free before they are, and get a second
copy to send. Only strict bookkeeping held. Slack hurts for the same reason.

Tried and dropped for no gain that could be told from noise: preferring a reader's last sources, and guessing the next file from
the first of a directory. Chunks of 128 KiB on slow links halve the messages again, but saved only some 3% of CPU and made packs
slower. Without `hearsay` packs were a few percent slower, so it stays.

## The window
All that a reader has asked for can reach its switch port at once, and a save's packets wait behind it. With one hop instead of two,
the same window made a longer queue, and packets were dropped. So amid saves the window now follows the queue itself: the
quickest of six flights has waited for no source, but has crossed the reader's own port. The window moves between 0.5 and 1.25 times
its usual size. A limit of 1.75 made packs about 4% quicker at 1 Gbit/s; the effect on saves was lost in the noise, so it was not taken.

With no saves coming in, the window is left alone. Otherwise slow disks at the holders would pass for a queue.

A flight is late after five times the median. Sources often wait for their own copy, and parity then came on top of it for
nearly 1% of chunks. They now get twice as long, which also doubles the wait for one that has died, and the time counts only once a later flight has landed.

## Crowds that stood still for zeros
At 96 nodes and 50 Mbit/s a read sometimes took 1.2 to 3.5 s, with or without a fault. I logged every slow flight. The worst stall of each of two runs began with the same one:
the padding at the end of a segment's last data fragment. Nobody reads it, but a rebuild of that row needs it. It counted as data, so it joined the back of the
reader's line, and was then asked of a source that did the same. Everyone behind that reader waited until it counted as late. This is the deadlock of
[growth.md](growth.md) by another road. Padding is known to be zeros, so now it is never fetched.

The 3.5 s itself was not traced; it has not come back. What is left, up to about 1 s on such links, is in the one case that I looked at a single late chunk, gone round only after twice the patience.

## Where the targets stand
At 8fa9390, on 8 or 16 cores of a busy host, disks in memory unless said. The peak on a quiet host, beside the peers, is in `saves.md`.

| | target | measured | `scripts/` |
|---|---|---|---|
| Pack p99 / wire, 200 Mbit/s, on disk (a01ad27) | 2, aim 1.5 | 1.65, 1.61, 1.68 | `bench-peak --seconds 30` |
| The same, 1 Gbit/s | 2, aim 1.5 | 1.77, 1.78, 1.66 | `bench-peak --link 1gbit --save-size 5MB --pack-size 200MB --seconds 15` |
| 64 readers on 96 nodes, slowest / alone | 1.5 | 1.26, 1.29, 1.29 | `bench-reads crowd --runs 1` |
| The same, a holder cut off | 2 | 1.23, 1.31, 1.31 | |
| The same, one 1 MiB file | 6 | 3.4, 3.2, 3.6 | |
| Cold tile p99, ms | MooseFS: 11.6, 11.4, 11.7 | 6.1, 6.6, 6.5 | `bench-reads tiles` |
| Bytes received / asked for, some tiles warm | MooseFS: 0.82 | 0.80 | |
| Three caches re-read from memory (one run) | 90% | 94% | `bench-reads memory --link 1gbit` |
| The same, storing nodes with 1 MiB (one run) | 90% | 99% | |
| Hot data fetched again after a scan (one run) | little | 5% | `bench-reads scan --link 1gbit` |
| Overwriting a texture that 64 hold (10 rounds) | +100 ms | +14 ms median, +25 slowest | `bench-reads republish` |
| Cached reads / bare FUSE, worst of six cases | 70% | 83%, 78%, 81% | `bench-reread` |
| 400 readers of one block, 600 nodes (112191b, one run) | a few queries; 10 sends | 2 queries and 2 fetches each; 4 sends | `scale`, step `block` |

While the host was busier, earlier builds with rosters gave up to 1.48 for the crowd and 4.3 for the 1 MiB file. Cached reads were 66 to 77% at
worst until a hit got a path of its own, which skips all that waiting needs.

## Growth
[growth.md](growth.md) has the later work: crowds of hundreds, what a GB costs, and what the slowest loads wait for.

## Known and left
- With only uplinks capped, pack p99 is worse than with both directions capped ([cache-memory.md](cache-memory.md)). A studio that mixes link speeds may meet this.
- A reader's own fragments are neither kept nor lent out while it reads, so 1/N of a re-read comes from its own disk. Below ten nodes that misses the 90%.
- Until a cache has had to drop something, it promises its copies for 10 s. At 1 Gbit/s about 1.5% of chunks then miss, and cost a second request.
- If referred copies are always gone, the holder sends every copy itself: 400 of 400 in the test.
- A roster is kept by one node. If that node is down, the segment spreads by referrals alone.
