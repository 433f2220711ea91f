# Several stores are always off

## The problem
Any two stores may be off. But with hundreds, 1% or 2% are off at some moments, and sets that overlap at random then nearly always include one that lacks three.
The targets are for two odds: that some data is unreadable, and that some shard has no majority.

## The odds
In percent, from 40,000 draws each, with sets drawn by the council's own `Spread` (`placement/odds.rs`). They are for stores that go off at once. A *peer* shares a set with a given node, at 2,000 stores.
A group counts as failed when it lacks more slots than its stripes have parity, which is so once it holds many stripes.

| Shards | Peers | 12 of 600 off | 20 of 2,000 | 40 of 2,000 |
|---|---|---|---|---|
| *Target* | | *2* | *1* | *10* |
| Five voters, 20 sets a node (before) | 51 | 12.7 | 6.4 | 43 |
| 4 sets a node | 11 | 2.7 | 1.3 | 10.6 |
| 3 | 9 | 2.0 | 0.9 | 8.1 |
| **2 (built)** | 7 | **1.5** | **0.7** | **5.5** |
| 1 | 4 | 0.8 | 0.3 | 2.9 |
| Any five of a cell of 6 | 5 | 1.3 | 0.5 | 4.6 |
| Of 7 | 6 | 1.8 | 0.8 | 6.7 |
| Of 10 | 9 | 4.3 | 1.8 | 15 |
| Of 24 | 23 | 24 | 12 | 65 |
| Seven voters, scattered | 101 | 0.7 | 0.2 | 3.5 |

| Groups | Disk | Peers | 12 of 600 | 20 of 2,000 | 40 of 2,000 |
|---|---|---|---|---|---|
| **8+2 in 12 slots, 16 groups a node (today)** | 1.25 | 116 | **56** | **33** | **96** |
| 4 different sets a node | | 33 | 21 | 11 | 59 |
| 2 | | 21 | 12 | 5.6 | 38 |
| 1 | | 11 | 6.2 | 2.8 | 22 |
| 1, with no spare slots | | 9 | 4.3 | 1.8 | 15 |
| Within cells of 24 | | 23 | 24 | 12 | 65 |
| 12+3 in 16 slots, 16 a node | 1.25 | 146 | 8.1 | 2.2 | 32 |
| 2 a node | | 29 | 1.1 | 0.3 | 5.2 |
| 12+4 in 16 slots, 16 a node | 1.33 | 146 | 0.3 | 0.04 | 1.7 |
| 64 a node | | 444 | 1.2 | 0.2 | 6.8 |
| 16+4 in 22 slots, 16 a node | 1.25 | 208 | 1.2 | 0.2 | 6.9 |
| 29 a node, as if today's groups were widened | | 350 | 2.2 | 0.4 | 12 |
| 16+4 in 24 slots, 16 a node | 1.25 | 230 | 1.8 | 0.2 | 9.6 |
| Within cells of 48 | | 47 | 1.9 | 0.3 | 9.3 |

**The wrong guess was cells.** Within a cell, nearly every three nodes share some set. So cells of 24 make shards *worse* than no cells, and only those of seven or fewer meet the target. What counts is the number of different triples.
And four parities need no cells at all.

## Shards: crews
| Option | |
|---|---|
| Seven voters | One line, and the best odds. But every change costs seven writes and syncs where it costs five, for ever. Rejected |
| Cells of six or seven | The same odds as crews. But the map must record cells, split and merge them, and keep zones and disk sizes even in each. A lost node's 20 replicas have one or two heirs in any case. Rejected |
| Crews that are found by comparing sets | No fixed numbering, but a shard that is half-way between two crews must remember where it is going |
| **Ten shards in a row follow the first** | Chosen. Only those *pilots* are placed, by the code that placed every shard, so zones and disk sizes work as before. The map has no new record |

It applies from 400 shards, which is 100 stores, and from level 8, since an older chair would scatter them again. Shards are never removed, so no cluster goes back and forth.

**What it costs.**
- Gathering moves 10,935 of 12,020 replicas at 601 stores, in 17 rounds. At 104 simulated stores with small shards it took 11 s. It was not measured with large shards, or under load.
- A lost node's 20 replicas go to two heirs, where they went to twenty, so they are copied up to ten times more slowly (reasoned). A shard that lacks one replica still does without another.
- A node has one to three crews, so up to 1.5 times the mean of replicas, where it had 1.3. None manages over seven shards. Up to three newcomers wait for the next crew.
- When three of a crew are off, ten shards wait and not one. The expected share of files that wait is the same.
- The 1/N promise is untouched: a dead manager's four shards still go to different nodes, in over 95% of cases. Saves still need three syncs of five. A node has 7 Raft peers where it had 51; what that saves was not timed.

**What failed.** With the old slack of 20%, a node that had lost a crew for lagging got it back in the next round, since one crew against three is uneven. The slack for crews is 60%.

## Groups: not built
No way of drawing 8+2 meets the target, and those that come nearest break other aims. With one or two sets a node, 11 or 21 peers serve all reads round a dead store. Each of those takes eight fragments, so each peer's load rises by 73% or 38%,
where it now rises by 7% (reasoned). They also feed the whole rebuild, and nine tenths of all data would have to move first. 12+3 needs the same few sets.

So it must be four parities, in groups that are scattered as now. All of this is reasoned:

| | 8+2 | 16+4 in 22 slots | 12+4 in 16 slots |
|---|---|---|---|
| Bytes that a save sends, and disk | 1.25 | 1.25 | 1.33 |
| Messages and syncs for 8 MiB | 10 | 20, of which two may be left behind | 16, likewise |
| A segment under 128 KiB | 3 copies | 5 | 5 |
| A tile of a dead store, and a rebuilt byte | 8 reads | 16 | 12 |
| Each peer's extra load round a dead store | 7% | 8% | 8%, or 3% with 64 groups a node |
| Heirs of a lost store within the target | 16 | 16 to 22 | Up to 64 |
| Slots that a writer can leave out at full width | 2 | 2 | 0 |
| `Layout` | | Needs a mask of 32 bits | Keeps its 16 bits |

- **Written directly, or encoded again later?** Saves go to every group, so every group always has young stripes. If those are 8+2, the odds that *some* data waits stay those of today, and it is the data that people are using. Encoding again also doubles what is written. So: directly, with the cleaner rewriting old segments.
- **Small segments need four parities too,** or one of them in a group of 22 fails with any three of its own holders, and a group has many.
- **16+4 suits availability alone. 12+4 also gives a rebuild four times the heirs,** for 7% more disk, and needs no wider `Layout`. But with no spare slot, a writer cannot go round a full disk at full width. Build 12+4 first, and measure that at 90% full.
- **What it takes:** a parity count in `Layout`; two more rows in `stripe/parity.rs` that keep every square submatrix invertible, which powers of two do not; and a floor of parity for each group in the map, which rises once every shard has rewritten its old segments there.
  Until it rises, status, turns and zones must go by two. `PARITY_FRAGMENTS` is used in 21 files.

## Planning after a loss
It holds the chair's lock. Medians of nine, on one core of a busy host, with the worst in brackets (`time_of_planning_after_a_loss`):

| 2,000 nodes, ms | Before | Cheaper lookups | And crews |
|---|---|---|---|
| Shards | 114 (116) | 4.9 (5.2) | 3.8 (4.1) |
| Groups | 15 (15) | 1.9 (2.3) | 2.1 (2.4) |
| Seats, absences and reports, unchanged | 5.0 | 4.6 | 4.6 |
| All, at 5,000 nodes | 528 | 42 | 23, and 31 in a second run |

Each shard listed all members that are too small for it, and each place in each set cost several lookups in trees. Now one candidate is tested, sets whose nodes are all at work are passed over, and the lookups are hashed.
These were changed together; an earlier trial of the first alone gave 60 to 75 ms for shards and groups. The plans were the same, bit for bit, on four clusters with zones, unlike disks, a loss and a drain.
An incremental plan, or another thread, is not needed at 2,000 nodes. At 5,000 the round is over 20 ms, and the seats' choice, which sorts all members five times, is next. The commit that follows a plan is not in these figures.

## Status
It gave the number of machines that may fail only when it was `ok`. Now the chair gives it whenever it would also trust the map to grant a [turn](turns.md). A report does not say which fragments are missing, so during a rebuild only a zero is known.
The format, at level 8: `Health.failures_tolerated`.

## Begun: the code of 12+4
`Layout::wide` and the coder's four Cauchy rows exist, and a test rebuilds every loss of four fragments at every width. No writer makes such a stripe yet. Still to do, in order:
1. The self-test of the processor, and the places in `cache` and `store/census.rs` that assume two parities.
2. Groups of 16 slots, and writers that use them from 100 stores on, with room reckoned at their cost.
3. The cleaner's rewriting of old segments, and each group's floor of parity.

`cargo run --release -p larkfs-stripe --example speed` times both codes. It has not been run.
