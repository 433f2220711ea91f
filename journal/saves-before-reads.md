# Saves go ahead of reads on full processors

## The problem
Readers ask for more as soon as they have their bytes, so they take all the processor time that they can get. On the link a save has precedence. On the processors it had none,
and [long chunks](long-chunks.md) made that worse: they gave readers 5 to 15% more, and saves took 14 to 18% longer. At 600 nodes the thread for control messages waited for a processor five times as long as it ran.

A save passes through the mount's thread, a thread for parity, the sender, the store's receiver, its thread for the disk, and three threads for control messages.
Parity also shared one queue with the copying of every long read to its program.

## How it was measured
Twelve uncapped nodes had four cores of a very busy host, with their stores on tmpfs. Eight loaded packs by `larkfs-lab bench peak`, and three saved 50 MB to a temporary name and renamed it.
**Separate runs differed by a quarter, which hid every effect.** So one running cluster changed its settings every two seconds, in a random order, and each was compared with the code before long chunks in the same round.
The errors are standard errors over 6 to 14 rounds. The switches are in the commit "Try priorities for each of a node's threads, and fixed chunks and windows, behind switches".

## The options
| Calls of 1 MiB; before, a save took 569 ms | A save's mean | Its p90, ms (817 before) | Read |
|---|---|---|---|
| Long chunks alone | +14 ± 10% | 888 | +15 ± 9% |
| **And nice -5 for parity, fragment writes, the sender while it has saves, and the mount while it takes writes** (kept) | **-25 ± 13%** | 632 | -1 ± 6% |
| The same, with slices of 0.3 ms | -22 ± 9% | 578 | +11 ± 9% |
| That, and nice -5 for the two threads that receive | -37 ± 14% | 539 | +9 ± 8% |
| That, and those two send no bulk bytes themselves | -31 ± 11% | 659 | +17 ± 5% |
| The last without the short slices | -41 ± 9% | 423 | +14 ± 5% |

In another set, the lanes and the sender without the mount gave -8 ± 10%, and with it -28 ± 11%.

| 20 MB in calls of 8 KiB; before, 895 ms | A save's mean | Its p90, ms (1,571 before) | Read |
|---|---|---|---|
| Long chunks alone | -3 ± 13% | 1,446 | +4 ± 4% |
| Nice -5 for all but the mount | -28 ± 14% | 1,140 | +10 ± 4% |
| Nice -5 for all, the receivers too | -60 ± 12% | 521 | +9 ± 4% |

Neither the short slices nor the ban on sending showed a gain, so both were left out.

**Wrong guess: that saves only need to go first, and not to get more.** Short slices with no change of nice value would have taken nothing from anybody. They gave +15 ± 11%, which is no gain.

**The receivers are left ordinary, although favouring them gave the best saves.** They cannot know what a connection will bring, so they would be favoured for reads too. With that, 120 nodes on four cores collapsed in one peak of two:
2,419 lapses, 1,483 elections, and a call of 103 s. The other had no lapse, and nor had two peaks with no favour. The host's own load rose during the first, so that is no proof. But nice -10 for the control thread [did the same](scale.md) before.
The commit "Let saves go ahead of reads on full processors" has that design.

A connection of its own for saves would tell the receivers, but costs a handshake with each store, and a new level. It was not built.
Lowering the priority of reads was not tried: on a machine that renders on every core, it would starve that machine's own reads.

## What it costs, and where it does nothing
The figures from here on were taken with the receivers favoured too.

- Storing other machines' saves now outranks the user's programs, three to one.
- **Between control groups, or sessions under `autogroup`, a nice value means nothing.** With each node in a session of its own, and all programs in one more, saves took 14 ± 6% and 27 ± 8% *longer* than before long chunks, and reads gained 8 and 16%.
  The time went to `write`, where the saving program waits among eight readers that now get more. A window of two chunks in place of three gave +8 ± 5% and +9 ± 5%, which we could not tell from that.
- Behind a tunnel, below, saves neither gained nor lost: -3 ± 10% and +2 ± 8%.

## Chunks and windows behind a tunnel
The studio's machines have 2 ms between them, and pay for each packet in a tunnel. To imitate that, 18 nodes in sessions of their own had links of 2 Gbit/s through `scripts/long-wire.c`, with a round trip of 1 ms. Saves had 25 MB, and all rows but the first have the favoured threads.

| Chunk and window, KiB | Requests a MB | s a GB (8.5 before) | Read | A save's mean |
|---|---|---|---|---|
| Before long chunks | 11.7 | | | |
| Chosen by the link | 5.0 | -13 ± 15% | +23 ± 22% | -3 ± 10% |
| 256 and 512 | 4.8 | -8 ± 15% | +5 ± 27% | +15 ± 12% |
| 512 and 1,024 | 4.8 | -8 ± 13% | +26 ± 19% | +35 ± 10% |
| 1,024 and 2,048 | 5.0 | -13 ± 9% | +68 ± 15% | +85 ± 16% |

A tunnel is one queue, which no priority of ours passes. So there whatever a wider window gives to readers, it takes from saves.
