# Packs: where the reader's link stood idle

## The problem
Packs took 2.1 to 2.5 times wire time in the realistic peak on 24 nodes, 2.4 on separate machines with a round trip of 2 ms, and 2.5 in the
simulator on 96 nodes. We expected one cause. They are three different things, and we mended only a part of the first.

The cache's own tests leave out the client, so they know neither directories nor small calls. `peak.rs` in `protocol/client` now runs the peak on whole
simulated nodes, with uneven files, mixed calls and real saves. Simulated figures below are one seed each, and are multiples of wire time.

## 1. Files that are read in no order
The client guessed the next files only while each file was read from its start to its end. A texture cache reads a file in short runs at random places, so
each such file ended the sequence, and the next two were read with nothing ahead of them. The client also looked only 16 MiB ahead, which is about one file.
A program that makes small calls is slower than the link for a while, and the link then stood idle.

Now a file counts as wanted whole once an eighth of it has been read in any order, provided that another file of its directory was read whole. That wastes at most
what ordinary read-ahead may. The client looks 64 MiB ahead, and the cache's memory bounds that as before.

| Simulated, mixed calls | Before | After |
|---|---|---|
| One reader, 1 Gbit/s, 2 ms | 1.34 | 1.02 |
| The peak on 24 nodes at 1 Gbit/s: median, p99 | 1.27, 1.41 | 1.17, 1.34 |
| The same at 200 Mbit/s, where the link is the limit anyway | 1.31, 1.54 | 1.32, 1.57 |

On real nodes the gain is small, and **the target of 1.5 is still missed.** These are alternate runs on a quiet machine, of a prototype that fetched a file whole only if it had
been guessed. The first pair was disturbed by the machine's host. A reader there spends about 150 µs on each small call, which by itself is more than the pack's wire time.

| `scripts/bench-peak --fault none --fault-at 3 --link 1gbit --save-size 5MB --pack-size 200MB --seconds 8 --pack-budget 1.6GB` | Before | After |
|---|---|---|
| MB/s | 1,090, 1,383, 1,421 | 1,374, 1,518, 1,476 |
| Pack p99 / wire, which is within the noise | 2.46, 1.85, 1.90 | 2.28, 1.70, 1.99 |
| Save p99 / wire | 7.3, 5.0, 5.0 | 5.6, 5.0, 5.2 |

| Rejected | Why |
|---|---|
| Fetch any file whole after an eighth, with no precedent in its directory. | By arithmetic, a renderer that samples popular textures would receive twice what it asks for, against 0.8 today. |
| Guess the next file from the first. | It lists every directory in which one large file is read. A render would then hold the listing of each artist's directory, and every save would have to recall it. |

**Looking 64 MiB ahead has a price.** We compared it with 16 MiB on `99b21a6`, in turn, on 24 real nodes at 1 Gbit/s with 256 MiB of cache. Other tests were using a part of the host.

| | 64 MiB: pack p99 over wire time; MB/s | 16 MiB |
|---|---|---|
| The default peak | 2.10, 2.55, 2.05; 1,518, 1,236, 1,512 | 2.82, 2.89, 2.40; 1,305, 1,293, 1,543 |
| `--plain`, in calls of 1 MiB | 2.14, 2.29; 1,690, 1,678 | 1.73, 1.98; 1,830, 1,776 |

So it helps real programs' calls and hurts large ones, by about a fifth each. We kept it, because the default peak is the main job. Why it hurts was not traced.

A wrong turn: our first harness let the readers publish the packs. A node does not list a directory for ten seconds after it has changed that directory, so most
readers guessed nothing, and the figures happened to look like the real ones.

## 2. The round trip is not the cause
With 2 ms the simulated peak gives 1.5 to 1.6. Twelve real nodes at 200 Mbit/s with `scripts/bench-peak --wire 2 0` gave 1.52 and 1.50 on a busy host.
The window is at least 192 KiB, and 2 ms of that link is 50 kB. So the 2.4 on separate machines has another cause, which we have not found. We suspected lost packets,
and `--wire 2 0.2` did give 3.0. But a control with next to no loss gave 2.9: on a busy host that measures the model, which cuts up every packet.

## 3. A crowd on a short pack (missed)
`nor_with_four_times_as_many_nodes` was deleted in 5247465 while it was failing, and nothing recorded that. It is back unchanged, but marked as expected to fail (T5), because it
still fails: 2.54 against a limit of 2.0. A second test holds the same peak to 2.6, and its saves to 2.0.
Its slowest loads are all of the first pack, which 64 readers begin at one instant. That pack is four files of 4 MB, and the
test reads nothing ahead across files. So the time to fill the chain of readers is a third of the whole, and a save that lands on any reader holds up all behind it.

We replaced the chain by trees, as in SplitStream. A segment was cut into four lanes. Each reader passed on one lane to five others, which makes 64 readers five levels deep
instead of about twenty.

| The slowest of 384 loads | |
|---|---|
| The chain (kept) | 2.54 |
| Lanes, strictly | 2.66 |
| Lanes, with a busy source gone round | 2.48 |
| The same with eight lanes | 2.53 |
| The same with four lanes and chunks of 32 KiB | 2.18 |
| Each reader fetches first the lane that it passes on | 2.22 to 2.36 |
| The same, with twice the window, and holders that never decline | 2.01 to 2.15 |

Our wrong guess was that depth is the whole problem. If readers may draw only on earlier readers, a shallow tree needs its inner nodes to send more than one copy. With a holder's
duties on top, the busiest reader sent 1.6 copies, and the crowd moved at its pace. That price is paid for every byte, while the chain's depth is paid once, so for packs of 2 GB
the trees would be worse. They also slowed the median load from 1.42 to about 1.55, since a reader that is bound to its lanes cannot steer. The prototype was not kept.

With whole nodes and a pack of 64 MB, the same crowd of 64 takes 1.60 in the median and 1.70 at worst.
The limit is also close to the floor. An unlucky reader in that test receives 16 MB of saves during its load of 16 MB, which is 2.0 by itself.

## Other settings that we tried
The simulated peak on 24 nodes, at 200 Mbit/s and 2 ms. None was kept.

| | Pack median, p99 | Save p99 |
|---|---|---|
| As it is | 1.32, 1.57 | 1.21 |
| The window never shrinks amid saves | 1.23, 1.50 | 1.24 |
| Twice the window | 1.24, 1.48 | 1.24 |
| The window may grow to twice its size | 1.33, 1.60 | 1.21 |
| Rosters are signed much earlier | 1.36, 1.56 | 1.19 |
| No reader gives a fifth share | 1.31, 1.54 | 1.21 |
