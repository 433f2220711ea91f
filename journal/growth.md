# Growth: why twice the nodes gave less than twice the bytes

## The problem
The peak at 100 Mbit/s should stay within 90% of linear from 12 nodes to 192. At `d868a7d` it was 96, 93, 91 and 86%. We blamed
the host's processors. That was one cause of three, and it hid the worst.

`scripts/explain-peak --nodes N` prints how full the readers' links are, and each thread's processor time and wake-ups. Throughput here is
**for each dozen nodes**, so linear growth keeps it level. Unless it says otherwise a figure is one run of 15 or 20 s on a quiet VM of 32 cores,
on disk. Options were switched by throwaway settings in one build; to repeat one, change the constant. Such VMs differ by a third in CPU for
each GB, and a VM's first large run is always its worst. So options at 24 and 48 nodes ran side by side, three at a time.

| At `34c0d84` | 12 nodes | 48 | 96 | 192, twice |
|---|---|---|---|---|
| MB/s a dozen | 101.4 | 95.4 | 93.1 | 49.2, 66.5 |
| The median reader's link in use | 93% | 91% | 90% | 47%, 65% |
| CPU seconds a GB | 12.8 | 13.6 | 15.6 | 25.6, 19.9 |
| Cores idle | 25 | 24 | 18 | 8, 7 |

## 1. Arithmetic: the links were already full
At 96 nodes the readers' links were nearly as full as at 12. But at 12 nodes a twelfth of what a node reads is on its own disk, so a perfect
system would show 94% of linear. No tuning of reads could give slack.

Saves took a fifth of each reader's link, while five sixths of every other node's stood empty. So a store now says in each reply whether its node
is loading files, and writers prefer those that are not (`log/place.rs`). A larger cluster has more groups to choose from, and gains more.

| MB/s a dozen; save p99 / wire | Blind | Steered (`cf6ad4f`, kept) | Steered by each reader's share of saves too |
|---|---|---|---|
| 12 nodes, 100 Mbit/s | 103.6; 1.29 | 104.9; 1.31 | |
| 48 nodes, 100 Mbit/s | 91.2; 1.35 | 95.4; 1.30 | 92.7; 1.38 |
| 24 nodes, 200 Mbit/s | 196.5; 1.20 | 210.9; 1.17 | 206.4; 1.19 |
| 24 nodes, 1 Gbit/s, in turn | 958; 1.83 | 994; 1.76 | |

It has two costs. Disks fill unevenly during a peak. Fill is on the same scale, so the steering stops once the others are fuller than the readers by
about 14 points at half full, or 2 at 87%: it absorbs a peak, and gains nothing on nodes that never stop reading. And what is saved during a peak lies more on
writers, who serve it slowly while they go on saving. We did not measure that.

## 2. A crowd was one chain
One run at 192 nodes had ten cores idle, and its first pack took 12 s. All 128 readers load that one at the same instant.

Each signer of a roster gave four shares and took four. So a roster never had more than the ten spare shares that its first four signers left, and
these were always with the latest signers. Nobody had a choice. The neighbourhoods that were meant to keep chains short had no effect at all, and
a crowd of 128 was one chain. Far down it, the wait for the first chunk looked like lateness. Readers asked for parity, gave up on their sources,
insisted at the holders and were referred to strangers. Each of those steps opened connections, which made everything later still.

The simulator showed the same once it was given 30 ms for a first contact, and 2 ms of jitter. That change is not in the repository, so take these as
directions. They are of 128 readers and 48 writers, and a pack of 16 files.

| | First file, s | Pack p99 / wire | Late chunks | Connections a node |
|---|---|---|---|---|
| As it was | 1.40 | 2.71 | 5.7% | 119 |
| No rosters, only referrals | 0.88 | 2.78 | 6.7% | 197 |
| Extra shares alone | 1.35 | 2.64 | 5.1% | 82 |
| Extra shares, and waiting for the roster, with the old time limits | 3.13 | 3.62 | 6.6% | 56 |
| Waiting for the roster, and patience, with no extra shares | 1.85 | 2.92 | 0.2% | 47 |
| All three (`0c7dfda`, kept) | 0.92 | 2.16 | 0.1% | 53 |
| The same with eight sources | 1.05 | 2.25 | 0.6% | 73 |

From the third row on, readers sign by datagram; that alone took the connections from 130 to 82. In the third and fourth, every reader gave a fifth share. No one change
helped much by itself:
- **The chain widens.** Every second reader who follows closely gives a fifth share. A crowd of 400 is then under 40 deep.
- **A load's first chunks wait for the roster's answer.** Before, a whole crowd spent that round trip asking the holders.
- **A chunk from a source is late only once it has been overtaken.** While all sources are waiting, parity cannot help.

The patience uncovered a deadlock that lateness had been breaking. Parity for a declined chunk joined the back of a reader's line, behind flights that
waited for a peer, who waited for that chunk. One simulated pack took 2.9 times wire time. Such parity now goes first (`a85d2de`), and any flight counts as
late in the end.

The fifth shares cost a crowd on an idle cluster, whose uplinks are all full. For 64 readers the slowest against one alone went from 1.21 to 1.28 (four runs) to
1.27 to 1.65 (seven runs, median 1.30, two over the target of 1.5), on a busy host.

## 3. Processor time is wake-ups
A megabyte cost about 190 wake-ups and 190 packets. Encryption and checksums were 3% of the profile, and the benchmark's own checking 2%. The rest was flat: a thread that
wakes among a thousand others finds nothing of its own in the caches. At 1 Gbit/s the same code costs 6 s a GB, because the same wake-up moves more.

| Change | Effect at 100 Mbit/s | |
|---|---|---|
| A store is not probed while its fragment waits for our own link | datagrams 13 → 6 a MB; 0.8 s/GB less | kept (`cf183b3`) |
| A connection is read when its message is whole (`SO_RCVLOWAT`) | the receiver's wake-ups 62 → 34 a MB; 1.3 s/GB less | kept (`72c9c96`) |
| The same, when its record is whole | a third of that gain in wake-ups | dropped |
| The pacer looks at a slow link every 2 ms | its wake-ups 46 → 33 a MB; its queue is 1 ms longer | kept (`3ba2ceb`) |
| Huge pages once the heap is large | 1.4 s/GB less | kept (`66d0b05`) |
| Optimising the program as a whole | 7 to 8% less, in four pairs of four; a build takes 3 minutes, not 1 | kept (`12fa261`) |
| The same, thinly | 1 to 2% less | dropped |
| Chunks of 128 KiB | 1 to 1.5 s/GB less, but three times the lost packets, and save p99 1.41 against 1.30 | dropped |
| Reno for CUBIC | 8% fewer packets, twice the lost ones, no clear gain | dropped |

The pacer's pause and huge pages had been tried before and dropped as worthless (`saves.md`). Each was smaller than the host's noise. Counting wake-ups
showed what seconds could not.

First touch of memory was a sixth of the profile, since the caches are still filling throughout a run of 30 s. A GB of small pages costs 0.75 s, and of huge pages 0.13 s.
But where the VM itself has never touched that memory, huge pages cost 2 to 2.6 s. That is the likely reason why a VM's first run is its worst.

Huge pages halve a cold tile's median (0.8 ms against 1.3 to 1.5) and lengthen its p99 (10.2 and 10.9 ms against 9.2 and 9.9). In turn with `d4aea34` on a busy host,
all the changes together took that p99 from 8.3 to 9.1 ms to 10.3 to 10.9.

## Where it stands
`0d82f7d`, optimised as a whole, on a quiet VM's disk; three rounds of 30 s, by the commands in [docs/benchmarks.md](../docs/benchmarks.md).

| Nodes | MB/s | Of linear | Before | Save p99, s | Pack p99, s (wire: 2.56) | The host's CPU s/GB |
|---|---|---|---|---|---|---|
| 12 | 106, 105, 106 | | | 0.47, 0.50, 0.50 | 3.7, 3.7, 3.7 | |
| 24 | 205, 208, 204 | 97% | 96% | 0.49, 0.48, 0.51 | 4.0, 4.2, 4.6 | |
| 48 | 400, 398, 400 | 94% | 93% | 0.49, 0.48, 0.49 | 4.6, 4.9, 4.4 | |
| 96 | 788, 789, 788 | 93% | 91% | 0.47, 0.48, 0.47 | 4.7, 4.5, 5.7 | 15.1, 13.5, 13.7 |
| 192 | 1,468, 1,504, 1,529 | **87, 89**, 90% | 84 to 87% | 0.60, 0.58, 0.58 | 5.2, 5.0, 4.9 | 16.9, 15.5, 15.4 |

**The 90% is still missed at 192, in two rounds of three.** The VM had 61, 33 and 3 processor seconds stolen during each round's last two runs. On a worse VM, runs of 15 s through the lab's
own router gave only 62 and 79 MB/s a dozen. Pack p99 at 24 to 96 nodes is no better than before, and its worst runs are worse. "Before" was another VM.

In the same build one client reads cold at 1,208, 1,232 and 1,247 MB/s (`scripts/bench-peers RIG larkfs --stream --nodes 12`). A re-read gives only 1,440 to 1,550, so the mount's one copy and the
program's check are most of the time. The slowest of 64 readers takes 1.26 to 1.28 times as long as one alone (`scripts/bench-reads crowd`).

Left to try: replying on the caller's connection, which would halve the handshakes; and asking a source for two chunks in one message.

## What the slowest pack loads wait for
Each load of two runs at 24 nodes and 200 Mbit/s was traced. The median was 1.33 times wire time, which is the floor that saves leave. The slowest were of three kinds.

| | Wire times | The reader's link in use | Why |
|---|---|---|---|
| The first to load a pack, while ten others start on other cold packs | 1.65 to 1.8 | 66 to 83% | Every stripe has about three fragments on writers, and parity replaces only two. A writer gives reads a seventh of its link. |
| Readers in the groups that writers favour | 1.5 to 1.7 | 79 to 90% | Fragments coming in, and the short window that lets them through |
| The first pack, for everybody | 1.5 | | A crowd moves at the pace of whoever is taking most saves |

The first two are the price of saves going first, and each cure that we tried took it from saves or gave nothing:
- **A window that may grow to twice its size** gave about 2% more at 100 Mbit/s. At 1 Gbit/s it made save p99 worse in four pairs of four: 1.71, 1.69, 1.85 and 1.97 times wire
  time, against 1.65, 1.58, 1.62 and 1.72 (a busy host, disks in memory). Dropped.
- **More patience with a holder that is saving** cut late chunks by half or more in the simulator. Over twelve seeds, the slowest pack was no quicker. Dropped.
- A larger share of a writer's link for reads is in `saves.md`.
