# Taking turns to stop

## The problem
Nothing refused a third stop. Four of 24 machines rebooted at once made calls wait for up to 11 s, and four of twelve stopped every read. The guide said to reboot one at a time,
which at two minutes each takes 20 hours for 600 machines. [absent-machines.md](absent-machines.md) ends its part on seats with "only asking the council before a reboot could rule it out".

## The design
**A yes is a reservation, in the council's replicated state.** A plain question, as in Ceph's `ok-to-stop`, gives two askers the same yes. One that only the chair remembered would be forgotten
when the chair itself reboots, which it does in every round. The turn is a flag in the node's dossier, which its next process clears. Its five minutes run on the chair's clock, and start again with each chair.

**The map decides, once it is true.** Each stripe group, each shard and the council has a margin (`placement/margins.rs`). Nodes that are down, have turns or have missed their renewals use it up.
The map does not show a store that is catching up, so no turn is given while any node reports missing fragments, shards are changing hands, or a store came back under five seconds ago.
We first meant to count only the reporting node as absent. But writers and neighbours report for others, so the report does not say which disk lacks the fragment.
The price is that a long rebuild gives no turns, and each shutdown then waits for its limit.

**A turn may use both parities.** By arithmetic, two of 96 nodes share a group 86% of the time, so keeping one parity in hand would allow waves of only two or three. We did not build that.
The stopped disks are whole, so a further failure costs a wait and no data.

**Nothing moves for a node in its turn.** A group with two slots missing was rebuilt after 5 s, and a seat moved after 30 s. The first moves old data in every wave.
The second makes the printed waves wrong, because a later wave may then hold three seats. Both now wait until `lost-after`.

**Waves** are first fit, zone by zone. A zone that can stop whole always fits the wave of its own number, so there are never more waves than such zones.

**The wait is in the node, before anything stops,** so the machine's mount and its store go on working. A script in `ExecStop` would have left out every other supervisor.
It is off without systemd, because only systemd can be asked for more time, and a node that is killed in its stop is worse than one that stops out of turn.
It ends at once when files already wait for other machines. Otherwise a script that stops 600 nodes one after another would wait two minutes for each.

## Figures
All are from the simulator, under the model of Linux, with the checker's load on every node. A reboot takes 2 to 40 s.

| Run | Reboots | Longest call | Violations, and slots moved |
|---|---|---|---|
| `--routine waves --runs 8` | 50, in 28 waves | under 1 s | none |
| `--routine stampede --runs 8` | 50 | under 1 s | none |
| `--routine waves --nodes 96 --seed 1` | 97, in 13 waves | 0.25 s | none |

The large run first failed: two waits for a range lock had not ended two minutes after the load stopped. Its 194 workers queue for the same few bytes, and each holds them for 1.7 s on average.
The run now waits for as long as calls keep ending, and all of them then did. Its load is far lighter than the peak's, and no real cluster of that size has been rebooted.

Twelve real nodes on four cores of a very busy host went through the drill `reboot-wave` four times, and held every promise in 129,048 calls. The longest call on another node took 3.6 s, against 1.5 s with no fault.
That misses the 2 s, for [two reasons](#why-a-wave-cost-36-s).

With real processes, twelve on one host, eight caches were killed within 20 s. Status said `ok` in all 25 looks of the next five seconds, and all eight 50 MB scenes read right.

## Why a wave cost 3.6 s
**A stop could stall for 4 s,** and so could whoever wanted a file that the node was writing ([restarts.md](restarts.md#a-stall-of-4-s-and-half-a-write)). Before the cure, one of 24 stops took 4.26 s, and the others 0.57 s at most. After it, none of 24 took over 0.57 s.

We expected that to be all, and it was the smaller part. **The cores had no idle time.** Twelve nodes and 24 clients, which all write the same few files, shared four cores. In a run with the debug log, saves took up to 2.1 s before any node had been stopped.
These are the longest calls on a spared node, in alternate runs of four waves:

| Load | Idle | Before the cure | After |
|---|---|---|---|
| Two clients on each node, with pauses of 30 ms | none | 5.83, 5.13 s | 4.18, 3.73 s |
| One, with pauses of 150 ms | 10 to 20% | 1.93, 1.03, 1.26 s | 0.84, 1.20, 1.85 s |

The first row has only two runs of each.

**At a small peak, a wave costs nothing that shows.** Twelve nodes of the packaged program had links of 200 Mbit/s. Six ran `larkfs-lab bench peak` for 40 s, with 2 MB saves and 32 MB packs, and the other six were rebooted in three waves.

| | Longest call | Slowest 1% of saves | Slowest load of a pack |
|---|---|---|---|
| No reboot, one run | 0.28 s | 0.21 s | 1.8 s |
| Waves, three runs | 0.24, 0.22, 0.25 s | 0.22, 0.22, 0.27 s | 2.5, 2.3, 2.2 s |

No call failed. The readers ran out of new packs half way, so the last wave met only saves. The target's 96 real nodes are still untried.
