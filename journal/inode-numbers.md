# Inode numbers that fit a float

## The problem
An inode's id is `shard << 48 | serial`, and was given out as `st_ino`. From shard 32 on that passes 2^53, so JavaScript rounds neighbours to one value.
`npm pack` and node-tar then took different files for links to one: 12 of 24 archives were wrong, with status 0.

## Options
| Option | Verdict |
|---|---|
| A table of small numbers on each machine. | They would differ between machines and restarts. |
| A hash of 53 bits. | 500 million files would have about fourteen collisions. |
| Smaller ids for new inodes. | Old files keep the bug, and an id names its shard in every key. |
| **The same bits in another order: 14 of the shard above 38 of the serial.** | Chosen. Nothing stored changes, and the number is unique whatever happens. The target has 8,000 shards. |

## The wrong guess
38 bits looked ample for 62,500 files in a shard. But a shard skips serials whenever its manager has restarted, in case all its disks have gone back in time, and the skip was 2^28 plus a random 2^32.
So the serial passed 2^38 after 114 restarts, which is months on a workstation. After 910 it would have reached the bits that the new mount uses for aliases.

Skipping only when a majority has restarted was considered. It needs proof that some replica has run without a break, and saves nothing in a studio that switches off at night.
The skip is now 2^23 plus a random 2^26, which lasts for 6,500 restarts: nine years at two a day.

**The price** is reasoned. Numbers can be used twice if a shard is restored to before its last 8 million creations, where it took 268 million. Two futures of one shard that each make 10,000 files overlap once in 3,400 restores, where it was once in 215,000.
Either matters only if another shard is restored to a later time and names such a file.
A shard that has passed 2^38, as one may have under ea180212, gives its new files numbers above 2^53. They are still unique. Past 2^40 it skips no more.

## A ceiling in the map (K13)
From level 8 on, chance no longer decides that. The map has an *allotment* for each shard, and nothing is numbered beyond its end (`manager/serials.rs`).
A manager whose term has [leapt](timelines.md) since the allotment was made, or whose shard is below its start, has the council commit a new one above it before it changes anything. Half way through, it asks for more.
A founding adds 2^28, since its map may lack the last allotments.

| Option | |
|---|---|
| Ask the council at each restart of a manager | Every planned restart and many failovers would wait for a chair. The leap is the proof that was missing above: without one, nothing can have been forgotten |
| One ceiling for all shards | Any three machines that restart together would use up every shard's numbers. Rejected |
| Drop the random draw | Two futures whose councils have both gone back would then *always* take the same numbers, where now they do so once in 3,400. Rejected |
| A generation in each inode and each name | It cures that case too. See below |

What the ceiling leaves takes two councils: all machines were restored, both histories had a cold start and then made files in one shard, and an operator has mixed their shards with `--keep`. No word can pass between the two, so only chance parts them.

**The cost** (reasoned): one edit of the map for each shard at a cold start, which its first change waits for, and one for each 4 million creations. About 16 bytes of the map for each shard.
A shard that makes 4 million files while the council commits nothing gives `ENOSPC`. Allotments shrink as skips do, down to 65,536, so the exact numbers last for some 30,000 cold starts. A shard that has one no longer skips at an ordinary restart.
Formats, at level 8: `ClusterMap.allotments`, the council's key `a`, and `Petition::Allot`. The test is `a_shard_that_is_restored_numbers_its_inodes_above_all_that_it_has_forgotten`.

**A shard could get past its allotment, and stay there** (N390, seed 3905167). A restarted manager skipped by itself, beyond the end of the allotment that the council had. By the code, only one whose map lacks that allotment does so, as a map from its disk may.
Only a birth made a manager ask for more, and none could happen, so each create in that shard gave `ENOSPC`. Now a change that lacks a serial has the manager ask, and waits up to 5 s for the answer.
Asking after every skip would also do, but would cost an edit of the map for each shard at each restart.

## A generation (the rest of K13)
Two such futures may still use one number, so a name must say more than the number. From level 8, an inode has a *generation*, and each of its names has the same. It is the low 32 bits of the term in which the inode was numbered.
Both futures have leapt, so they share no term; that is what [timelines](timelines.md) rest on already, and it needs no new draw. A name whose generation is not its inode's is dangling: a lookup gives `ESTALE`, snapshots do not show it,
the comparison of names does not count it, and `accept-loss` reports and removes it. An inode also has the generation of its last directory, or a nameless file could be put back into a stranger.

| Option | |
|---|---|
| Give up a shard of which only the other history has a copy | With `--keep` and one later disk, that is most shards, with all their earlier files. Rejected |
| At the founding, cut every name that crosses histories and is numbered after the fork | No record would grow. But no map keeps the ceilings of the fork, and where the maps are of one line, nothing says when it was. Rejected |
| Give up only shards whose allotments overlap | One in four do. Smaller allotments would need a list of all since the fork. Rejected |
| Ten more random bits in the number | The mount's aliases use them, and one recovery in three million is still a chance |
| Generations, checked only by the mender | Until it has finished, a lookup gives the wrong file, and snapshots always would |
| **Generations, checked wherever a name is followed** | Chosen |

**Wrong guess.** It had been left because it "changes every record", which sounded like a conversion. A field of level 8 needs none, and names are followed in only three places: the client's lookup, `History`, and the operator's checks.

**The cost** (reasoned): up to 5 bytes in each new name, and 10 in each new inode. A lookup or listing in a snapshot asks once more for names whose inodes are in other shards.
Names that were made before level 8 have no generation, and are trusted as before. Two futures get the same generation about once in 2^28, so with the same number too about once in 10^12 such recoveries.

**Tests.** `generations.rs` has two real futures. No draw can be chosen there, so it gives the first's name the second's number itself. It fails with all generations zero. It does not reach the mender's check of the last directory.
`nothing_of_one_future_of_a_shard_means_an_inode_of_another_whatever_is_drawn` replaces `two_futures_of_one_shard_share_no_inode_number_whatever_is_drawn`, which demanded what nothing can give.

## What broke
The old mount had relied on `st_ino` being the node id, wherever it reads `/proc`. One such place was missed, in the guard of a dead node, and three cases of W4 caught it.
