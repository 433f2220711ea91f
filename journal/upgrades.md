# Opening the disks of older releases

## The problem
Disks of 7234451 (format 1) and d214d2e (format 3) were refused, and the advice was to copy 40 TB out and back. Those of ea180212 (format 4) are [read where they lie](pinned-formats.md),
but thirteen other layouts carry the same number.

Comparing the three commits showed that fragments, log frames and the database's pages had never changed in a way that matters. Only the identity and ten kinds of replicated record had.

## Options
| Option | Verdict |
|---|---|
| Read all three formats in place. | Their values carry no mark, so a table would have to remember which of its rows are old. Their layouts would stay in every crate for good. |
| Take each shard's longest log and found the cluster anew, as `accept-loss` does. | It needs all disks at once, and gives up whatever a machine that is away has. |
| Convert through Raft, by a leader that rewrites each row. | The leader must read old rows, and a crash leaves a mixed table. |
| **Each node converts its own database, before it starts.** | Chosen. The conversion is a function of a group's rows, so replicas that agreed before agree after. Terms, votes, indexes and stamps stay, and so every promise that the disk has made. |

## What took care
- **Entries that are not applied may not be committed,** so they are converted as entries. Three changes since format 1 need the rows around them: a segment's count of pieces, a hole whose key now has its end, and a flag that moved from one record to another.
  Each entry is therefore converted against the old rows as they were just before and after it. Applied entries cannot be, and are left out. A replica that was behind them gets a snapshot.
- **Receipts are dropped.** Their enums were renumbered twice, and they serve only processes that have ended.
- **One step counts.** The copy is written and synced under another name. Then the identity is replaced, which shuts out the old program, and then the copy is renamed. Before that step the old files are byte for byte as they were. After it, any start finishes the renaming.
- **The log files are not touched.** New ones would have new birth times, and the disk would be taken for a backup. The copy's checkpoint makes their frames dead, and their header's old number is accepted.
- **redb writes to a file that it opens.** To leave a refused disk untouched, it gets one whose writes stay in memory.
- **The first version of the levels stamped a format 4 disk as soon as it had read the identity.** That would have shut the only build that could read it out of a disk with one of the other thirteen layouts.
  Now every record is decoded first. All 35 disks of the seven recorded layouts are refused: 5 by the identity, 15 by the saved map and 15 by a council record. A node without a seat may have nothing that tells, and is then read rightly.
- **A damaged database is not converted,** and is kept as `raft.db.damaged`. The node keeps its fragments, and fetches the rest.

## The tests
`lab/formats/examples/record` compiles unchanged in all three commits. Each recorded five disks after a clean stop, and five after a power cut amid transactions, with what that program itself said of every name.
A test checks that the recordings hold each kind of a shard's record; the first ones lacked four. Three took a crash amid a save, or a cut at the right moment. Open lists, which are a node's number and an inode's in every format, are still missing: squeezing the disks did not make a manager save one.
The recordings of 7234451 are from before the recorder had the node that dies early and the cut amid a move of the cleaner's.
Deflate needed 711 kB for one recording and xz 145 kB, because the five replicas lie further apart than deflate's window. Smaller files then halved that.
The power is cut after each single write, sync and rename of a conversion.

## On real nodes
Each old program filled six nodes with 2,000 files, which were then killed (7234451, ea180212) or stopped (d214d2e). Five were started under the new one, and served after 2.4 to 2.8 s. The sixth followed later.
Every file's bytes, mode, size and time were as before on an early node and on the late one, and `fsck` said "all safe". Each ran once, in a development build.
With 30,000 files of 7234451, or 29 MiB of database on a node, they served after 4.0 s. Nothing larger has been tried.

## An attempt to break it
Somebody who had not written the converter harmed one or two of the five recorded disks of each format, and started the cluster in the simulator. The harms were a flipped bit, a zeroed page, a truncation or a removal of any file;
one file from before the conversion among converted ones, and the reverse; and a cut of power in the conversion, followed by a flipped bit.
Each of 624 trials gave every name, byte and attribute, on the harmed nodes too if they started. Where all started and no fragment was harmed, two sound nodes were then killed. A directory of mixed formats was refused and left as it was,
and one with no sound identity was refused, as at any other time. The trials took a third of a second each and found nothing, so they were not kept as a test.

## Release 0.2 on real nodes
Five nodes of ea180212 stored 340 names, with links, ACLs, extended attributes and holes. They were then stopped, and in a second run killed. Under `c2f0987e` every name, attribute and checksum was the same, also with two nodes down, and `fsck` was clean.
