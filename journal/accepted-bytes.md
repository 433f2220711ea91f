# Bytes that `write` has accepted have room

## The problem
`write` buffered while the node's own dirty bytes fitted beside a margin of 2%, by a sum that is a second or two old. But 150 writers may buffer 18.75 GiB between them, and the margin is at most 16 GiB.
So `write` succeeded and the save failed. Programs that never call `fsync` do not hear of that, and SQLite with `synchronous=OFF` was corrupted ([N21](bugs/N21-cut-corrupts-an-unsynced-sqlite-database.md)).

An append that the kernel may have split was never checked at all, since its pieces must be saved together.

## The rule
1. **A node accepts only its share:** a quarter of what is free beyond the margin, divided by the number of leases. Beyond that, `write` saves before it returns, which empties the buffer. Nor does it accept more than that share of the room that exists now, without any garbage ([N371](bugs/N371-writes-accepted-on-garbage.md)).
2. **It goes by the newer of two figures.** Each answer to a put says how full that store is (`log/glimpse.rs`). Small disks fill faster than the council can add them up.
3. **Accepted bytes have a claim** (`Log::save_accepted`). Once the room that they expected has gone, or they have waited 1.5 s, they borrow at once, and up to all that a store takes from users.
   Other saves stop at nine tenths of that. In the end they also take a stripe of any width.
4. **The first piece of an append waits for room** as its save would, and is then accepted.

Stores to a mapping get no claim. Nothing has admitted them, so one program could take all that is kept for the others.

## What is certain, and what is not
The last tenth is 0.17% of the capacity, and more on disks of under 480 MiB. The studio's 50 TB of disks have 83 GB of it, and 150 full buffers take 25 GB with their parity. So there the rule holds even if all of those machines are cut off while others fill the cluster.
On small disks it holds only because a node saves its share about as fast as the others take the rest. The manual says so.

Metadata is not covered. A commit can still find its shard full, and the node saves each write by itself only after the first such refusal. That is a part of the limit K60.

## What was tried
The test is `accepted_bytes.rs`: every node appends until it is refused, and then calls `fsync`. Each row is one run.

| Share of an even split | Cluster | Nodes whose `fsync` failed |
|---|---|---|
| The former rule | 13 stores of 32 MiB; and the cluster of the last row | 12 of 12; nearly all |
| All | 13 stores of 32 MiB, three seeds | 0 |
| All | 151 stores of 16 MiB | 69 |
| A third | The same | 5 |
| A quarter (chosen) | The same | 0 |
| A quarter | 13 stores of 96 MiB and 138 caches, three seeds | 0 |

An even split fails because the first nodes to finish accept a share of what is left, of which the slower ones have already been promised most. Disks of 16 MiB are a poor test, since their whole reserve holds two fragments, so the last row is the one that was kept.

| Option | Verdict |
|---|---|
| Buffer only what the reserve can cover | Certain on any disks. But a node with 1 GiB would buffer 17 MiB on an empty cluster. |
| Multiply what a node has *saved* in the last two seconds by the leases too | Reasoned only. A lone fast writer on a small, empty cluster would save each write by itself. |
| Forbid other saves to borrow when the latest puts show full disks | Built, and removed. No test needed it, and a save beside a store that is down was then refused sooner. |
| Let accepted bytes always borrow at once | Reasoned only. In steady use the disks are full of garbage, so they would use up their own tenth, and starve writes with `O_SYNC`. |
| Reservations at the stores or the council | Exact, but a round trip before the first write, and a reservation must outlive its holder's absence. |

## Cost
Reasoned, and not timed. A node has its whole 128 MiB once 512 MiB are free for each lease, which is 300 GiB among 600 machines. With less, it waits for one commit after each share.
Five stores of 1 GiB allow 121 MiB. `write` counts the leases, beside the pass over the members that it made already.
