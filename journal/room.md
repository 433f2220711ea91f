# Room on full disks: lend the last of it, and never give it

A cluster in steady use is always nearly full, since the cleaner leaves garbage until it needs the room. At 85% live the disks are 94 to
96% used. A lost node's slot is another 6% of a disk. So "no room to rebuild in" is the usual case, not a corner.

## Seven patches
On the simulator's cramped disks (8 MiB, five to nine nodes), 10 seeds of 1,500 never became fully redundant again. We cured one cause at a time.

| What happened | Patch | Now |
|---|---|---|
| A disk with much to rebuild looked the emptiest, so writers filled it first. | What it *owes* counts as used. | Kept, but see "Saves during a repair" |
| One node had no room, and no stripe's worth of others could take a copy. | The council moves one of its slots to any node with room. | Only to a node with fewer slots |
| The council slept, because a report of no room is not a change of the map. | It looks every 2 s. | Kept |
| Copies came out narrower than their victims, and ate the reserve. | A copy may not take more room than it frees. | Kept |
| A save was confirmed although a disk had refused its fragment as full. | That stripe is placed again. | Kept, but see "Three nodes" |
| Deleted files kept their space for ten minutes from the *delete*, for a node long dead. | The minutes run from its death. | Kept |
| Repair took the last of the reserve, and the garbage could never be collected. | Three kinds of put with a limit each; a test of whether repair "can finish"; 15 s for the cleaner's turn. | Deleted |

After all seven, about one cramped seed in 4,000 to 15,000 still stuck. We read two.
- **Seed 2086242 at `d4aea34`.** Five disks were 92% full, and no node was gone. One had been filled to the brim, and a copy that would have
  fitted on the other four was refused, most likely because every group included the full one.
- **Seed 72416 at `ca4b684`.** Moves that relieved a node and moves that evened out the slots undid each other.

The first shows the real fault. A reserve was something that upkeep could *use up*. A copy frees more than it takes in all, but not on each disk.

## The rule
**Nothing stays above the settled limit** (`store/limits.rs`), which is a quarter of the reserve short of the brim. A put names the
segments that it replaces. It may go above that limit only on a disk that holds at least as much of them. That room comes back when they
die, or when the copy is swept as an orphan. The store checks this itself, so old news at the writer cannot break it.

It follows that any segment can always be rewritten on its own disks. So garbage can always be collected. And a node that lacks room can move a
fragment's worth to any node that has some, since the rest of the stripe only borrows. Each such move lets it pay a part of its debt, so they end.

That left one way of making room, which is to rewrite a segment (`cleaner/relieve.rs`), and a division of labour:
**the council evens out slots, and nodes even out bytes.** Every slot that the council moves of its own accord goes to a node that has
fewer for its size. So its moves cannot chase each other, and in the end some group leaves each node out.

**Where this is no proof.** The lent room must hold one fragment. It is 3 MiB or more from disks of 96 MiB, and 8 MiB, the longest fragment
there is, from 1.3 GiB. On the simulator's disks it is 256 KiB, so there the rule covers only the shorter segments, and the seeds have to show the rest.
Something else that fills a disk, or metadata that grows, can take the lent room too.

Seed 7510215 of `sim --nodes 3 --stragglers 3000` met that gap. Three full disks held a damaged fragment of 1 MiB, and mending it meant writing a second copy before
the first was erased. Nothing could be moved, so the damage stayed. Erasing the damaged copy first would have made room, but a crash in between would lose its good blocks.
So a disk with no room for a second copy now writes over the first. That is safe through a power cut, because the new bytes differ from the old only where those are damaged.

| Option | Why not |
|---|---|
| Admit only what fits without one node | That is 92.5% at 24 nodes, but 80% at six, where users are promised 92%. At 600 the reserve is already fifteen nodes' worth. |
| Have the council count bytes | A slot is 6% of a disk, and in steady use no disk has that much free. It also takes room on two nodes while it moves. |
| Shorter segments on tiny disks, to make the proof whole | A write is never split between segments, and it would serve only disks that nobody has. |

**The price.** Repair stops at 98.4% of a disk, not 99%. A small cluster that is fuller than (N - 1)/N still stays degraded after a loss, and says so.

| `larkfs-lab sim --cramped`, with only the faults that leave something to rebuild | Seeds | Never redundant again |
|---|---|---|
| `d4aea34`, `--faults GoneForGood,EmptyDisk,OldDisk,FullDisk,Kill` | 3,000 | 2 |
| The rule as first built (`604e4db`), with `TwoDown` as well | 6,000 | 0 |
| With all that follows (`9704d94`) | 3,000 | 0 |

With each seed's own faults, 30,000 cramped seeds were clean at `7194311`, which has the rule as first built. [checking.md](checking.md) has the last sweep.
We also wrote a direct test, which fills disks to 91 or 94% and loses a node. The old code passed all 960 runs of it too, so it proves no
gain. It does fail if nothing is lent, and is kept for that.

Two more seeds (9003733 and 3048001 at `c3c2bb3`) had nothing to do with room. A store's sync failed, and the node halted before it could erase that batch. At its
next start the fragment read back well, from the kernel's memory, and was counted. A power cut took it, and the cluster had said "ok" a parity short.
A start now writes the last batch again before it syncs (`e2d6f08`). With only that change, both seeds meet the same faults and pass.

The last sweep found one more (2041365 at `6d85f61`). A segment was two fragments short, and the node with a third had been given up. Its heir could not
rebuild that one, called the slot filled, and told a reader that it had nothing. The reader called the file lost, two seconds before the node came back with it.
First we called no file lost while a node was away (`2b3f2a8`). But a returning node that took over ten seconds to hand the fragment in still caused the error,
and `fsck` said "lost" for the same wrong reason. Now both ask *every* store what it has of the segment (`store/census.rs`), and then ask the manager whether the file still points to it.
We thought of having a node report that it has strays. But a report is always a little old, and one stray anywhere would hold up every verdict.

Waiting for the hand-in was not enough either (seed 2073645 at `344a5a1`). Two nodes came back to each other's slots, each with a copy for which the other had no room,
and a read waited for ever. So a reader now takes a fragment from whoever the census has found to have it (`cache/strays.rs`).

## A group that has no heir
Groups have one node fewer than a small cluster, so the first loss finds heirs and the second does not. That left clusters of up to 13 nodes
degraded for ever. Now the council gives such a slot to *nobody*. One of the group's nodes audits it as an heir with no room at all would, so every
segment that uses it is rewritten, narrower if need be. It needed no new mechanism. The slot stays vacant until a node joins or returns. Groups go down to three.

We thought of retiring whole groups instead. But in a small cluster all groups are hit at once, and there would be none to write to.

## Saves during a repair
**The problem.** We cut a node off at the peak with the disks 85% live. When it was given up, saves stopped for 40 s, and then failed.

Sixteen of 23 disks suddenly owed 6%, and had 1% free. Owed room counted as used, so no save fitted until the cleaner had made room for the whole rebuild.

| `scripts/bench-space cut --capacity 512MiB`, one run each | Slowest save | Failed |
|---|---|---|
| Owed room is never for users | 41 s | yes |
| It is, while the garbage covers the debt | 33 s | no |
| And repair takes turns with users | 1.8 s | no |

The second row was a surprise. Repair may fill a disk further than users may. It outran the cleaner, whose reads were queueing behind its own, and
held the disks above the users' limit. So on a disk that is full for users it now takes one byte for every four of theirs, or else
waits for the cleaner (`repair/turns.rs`). A segment with no parity left does not wait.

Two later runs with `--cache 256MiB` (at `c3c2bb3` and `fbd67de`, in memory) had no error. The slowest save took 1.4 and 0.9 s, and the longest call, a
read, 3.9 and 3.7 s. Status was "ok" 10 and 8 s after the peak's end. With caches of one pack, a read took 5.1 s in the run of the third row.

## Three nodes, and a disk that others have filled
A group of three can leave nobody out. So when something else filled one disk, the other two got `ENOSPC`, though they would have saved had that node been dead.

The stripe is now saved as if the node were down. Its fragment counts as missing, so status is not "ok", and is rebuilt once there is room. We were wary of this, because a
save confirmed past a full disk had once left a cluster degraded for ever. So it is allowed only where the disk is *smaller than configured*, and the other two are not
(or, [since B2](bugs/B2-three-nodes-ran-out-of-room.md), are much larger).
A disk that is full of our own data, or a second that others fill, still means `ENOSPC`.

That state can last for days, and a store remembers only 16,384 missing fragments. It would have said "ok" with the rest missing, until its next routine audit. Now an overflow starts one.

## Files kept for a node that is away
**The problem.** A deleted file keeps its space for ten minutes if an absent node might have it open. In a drill, churn filled the disks within 20 s of a death.

Files made after the node's lease ended were already exempt, and so were young files that it had never been told of. But it had *listed* the directory. A listing brings
inodes, and a node that holds an inode opens the file without a word. So it really could have had any of them open. No bound can be sharper while every open is free.

| Option | Verdict |
|---|---|
| Free them when the disks fill | It breaks the promise to the absent node, which may only be paused. |
| Keep only what it held tokens for | A listing gives tokens. |
| Tell the manager of every open | Exact, but a renderer opens the same textures all day, on 400 nodes. |
| Ask first only where it matters, and take that right back (chosen) | `manager/openers.rs` |

It matters for files that are large, young, and known to few nodes, on disks over half full. Churn is made of those, and old or popular textures are not.
The manager already listed who had been told of each young file. Now only an open puts a node on that list, and each second the manager asks those on it whether they still
have the file open. "No" is a promise to ask before the next open. Whenever the list is lost or too long, everything is kept, as before.

| `scripts/bench-space browser --fill 0.85 --capacity 256MiB --turnovers 2 --link 1gbit`: a node runs `ls -lR` on the churn, and is killed | `ENOSPC` after this many turnovers |
|---|---|
| `d4b1c6ac` (two runs) | 0.11, 0.12 |
| Listings put nobody on the list, and nodes are asked about what they were told since the disks became crowded | 0.23 |
| And about what they were told before | 0.26 |
| Nor do lookups put a node on it | 0.37 |
| Nor do they keep a node on it (three runs) | Never |

Our simulated test passed from the second row on. On real mounts a busy directory's listing is never cached, so `ls -l` looks up every name, again and again.

**The price** is one more round trip to open such a file, and one call a second from a shard to each node that has one open.

**What is left.** The lists are in the manager's memory. A shard whose manager has changed keeps all its earlier files, and so do those that the dead node managed: 1/N of them,
but perhaps the very one with the churn. Curing that would take a Raft entry for each open. So the drills still accept "full" after a loss.
(That was later cured without one: see [open-lists.md](open-lists.md).)

## The long calls on full disks
The drills showed calls of 18 to 32 s "when a node was paused". The pause had nothing to do with it. That workload offers more than the disks hold. Nearly all
the long calls were saves, in and out of the faults alike, that waited and then got `ENOSPC`. A save waited for 6 s if nothing promised room, and for up to
40 s if half a percent of the disks was garbage, which it nearly always is.

Now it waits 2 s, which covers a delete, unless 1.5% is garbage. The 6 s had been for a new manager to report its garbage; the council
now keeps its old figure until all shards are in. A save that does wait for the cleaner may aim a little higher on the disks the longer it has
waited. So freed room goes to the oldest first, with no queue, and short saves cannot starve a long one.

| Longest call on a spared node, s: `larkfs-lab check --rounds 4 --capacity 32MiB --keep 450 --may-fill`, four kinds of fault | Kill | Pause | Cut | Disk filled |
|---|---|---|---|---|
| `d4aea34` | 9.8 | 15.1 | 21.1 | 18.5 |
| With a wait of 2.5 s | 5.8 | 4.6 | 4.8 | 3.4 |
| With 2 s (`c3c2bb3`) | 2.7 | 5.5 | 5.2 | 4.8 |

Each is one run, and counts an open, its writes and the close as one call. Between the faults one took 7.0 s. The simulator agreed that the 5 s were not held:
`sim --cramped --lone-fault 8` failed 33 seeds of 80, and at `d4b1c6ac` still 8 of 240, with saves of 5 to 8 s that then succeeded.

### Where that time went
We had believed that the last garbage ran out during those waits. A trace of each disk's room, and of each manager's choices, showed four other things.
1. **The cleaner was idle.** In seed 1191 a quarter of the disks was garbage, and it copied a few KiB a second. Managers hold back for the cluster's best victim, and the best were scraps with
   240 live bytes. The bar fell by only 40% each time that the news went round. Now, in a dire shortage, a manager reports the score down to which it must go to win 2 MiB, or an eighth of all garbage.
2. **Short saves starved long ones.** Waiting let a save go a sixth of the reserve higher, which on small disks is less than its fragment. Now it is 60%, within 2.5 s. That is still below
   the settled limit, so the rule holds. Time counts if there is garbage, or if `df` shows room.
3. **Saves waited for garbage that was already owed.** Garbage now promises room only beyond what the disks have borrowed from the reserve.
4. **A dead node's room was out of reach.** With one of five down, a save needed all the other four, or else was mirrored at three times its size. After a second's wait, a stripe may now
   include one member that is down, as a mirror always could. It still survives one further loss, and the last fragment is rebuilt with the rest of that node's.

The table is of the first 160 of those seeds, with some 125,000 saves on spared nodes. Most of the runs are offered more than they can hold. The simulator's rule excuses
the saves of those, but we counted them all, with a patch that we did not keep.

| | Saves over 5 s | Longest | `ENOSPC` | Saved, GB | Copied, GB |
|---|---|---|---|---|---|
| `d4b1c6ac` | 124 | 11.9 s | 8,125 | 9.8 | 7.7 |
| 1, at any pressure | 64 | 10.4 s | 8,264 | 10.0 | 9.2 |
| No bar at all | 63 | 8.3 s | 8,955 | 10.0 | 10.1 |
| 2 | 70 | 14.1 s | 8,292 | 9.7 | 7.3 |
| 1 and 2 | 30 | 7.8 s | 8,274 | 10.0 | 8.9 |
| 1, 2 and 3 | 9 | 6.9 s | 8,374 | 10.1 | 9.0 |
| The same, with 1 only in a dire shortage | 15 | 7.2 s | 8,201 | 10.0 | 8.4 |
| And 4, with the shorter lists of openers too (`4211b67f`) | 3 | 6.7 s | 6,707 | 10.3 | 9.0 |

At any pressure, the first change made real churn at 87% write 1.17 bytes for each new one, beside 1.12 for the old code. The limit is 1.2, so we confined it to a dire shortage.
Letting all waiting count, even with no hope, gave fewer `ENOSPC`. But it only hands the reserve to users, and a full cluster would crawl through it before it failed.

By the simulator's own rule, 2 seeds of 640 still failed before the fourth change, and none of 320 after it.

**What is left.** The next 160 seeds had 17 saves over 5 s, so the last row is a lucky one. In that shortened form of the runs, one save took 5.05 s where nobody got `ENOSPC`.
The long saves that we traced were of data that hardly fits on the nodes that are up. They succeed when the absent node returns, or when somebody deletes.
We could fail them sooner, but a late save is better than `ENOSPC`.

### What these changes cost
By `scripts/bench-space`, in memory, on eight cores of a busy host, in turn with `d4b1c6ac`. The new code is `be955bc4`, which lacks the fourth change. Both were built without LTO.

| 24 nodes at 1 Gbit/s, unless it says otherwise | Old | New |
|---|---|---|
| `churn` at 87%, 512 MiB, 1.5 turnovers: MB/s | 362, 351, 340 | 355, 354, 347 |
| ... written per new byte | 1.12, 1.10, 1.07 | 1.11, 1.15, 1.08 |
| ... save p99, s | 0.40, 0.30, 0.25 | 0.26, 0.25, 0.24 |
| `overwrite` at 85%, 384 MiB: MB/s; written per new byte; longest fsync | 139; 3.21; 4.3 s | 137; 3.19; 2.2 s |
| `fill`, 512 MiB; and 8 nodes of 256 MiB | 95.4%; 88.5% | 95.8%; 92.9% |
| `cut` at the peak, 200 Mbit/s: longest call, s | 3.9 | **5.7**, 3.7 |
| ... slowest save, s | 0.9 | 1.2, 0.8 |

The call of 5.7 s came with the host's load above 100, and was not traced. It was not a save. The other two runs of `cut` were side by side.
