# Open lists: keeping for a dead node only what it had open

## The problem
A deleted file stays readable for a node that has it open, through an absence of ten minutes. A dead node cannot be asked what it has
open, so its managers must know beforehand. They knew only for files that were young, large and born in the manager's own term
([room.md](room.md)). For every other file, the dead node counted as an opener. So on disks that were 85% full, replacing old files or small
ones gave `ENOSPC` for ten minutes. So did replacing any file of a shard that the dead node had managed. That is the usual case, because a
directory starts on the node that made it.

## Options
| Option | Verdict |
|---|---|
| Open at once, and tell the manager afterwards | A node that is cut off can go on opening files until its lease lapses. It would lose those, so the promise narrows. |
| One Raft entry for each open | Exact, but 400 render nodes would write a log at the peak. Not built. |
| Send the open files with each lease renewal | An open would have to wait for the council, which must not be on the data path. |
| Give each node a witness, which keeps its open files in memory | It does not depend on who manages a shard. But a change of witness needs its own fencing, and each delete would still go to every node. |
| Lists at the manager, with a budget, saved only for the nodes that a new manager could not ask | Chosen. |

Two observations make the last one cheap.
1. **A list need not be exact. It must be small beside the free space.** So a node keeps its right to open files without a call until its list
   in a shard passes a budget: a sixteenth of the free space, divided among the shards. In a studio with 6 TB free and 2,400 shards, that is
   150 MB for each node and shard. Beyond it an open costs one round trip, and the manager takes the list back to what is really open. Below
   40% full there is no budget.
2. **A new manager can ask every node that is alive.** Only two lists cannot be rebuilt after one death: that of a node which is down already,
   and that of the old manager's own node. The first is saved once, when the node goes down. The second is kept up to date in the log, and only
   while the shard is too large to be kept whole. A create adds its file in the entry that it writes anyway.

The rule that keeps a saved list safe is that it is never shorter than the truth. Any answer that would make it so first extends or deletes it.
So a list that an earlier manager saved needs no term or expiry.

The same lists say whom to ask about a deleted file. An orphan that one node has claimed is put only to that node from then on, so the files
that are kept for a dead node cost no messages. They used to go to the whole roll each second.

## The lists were not enough
With exact lists, the simulated test (`churn.rs`) passed at 85% on twelve nodes and failed at 90%, and at 85% on eight. Both leave the nodes that
are up 97 to 98% full. We found three causes, in this order.

| Cause | Change | Cases that passed, of the eight tightest |
|---|---|---|
| The cluster's sum of space included the dead node's last report, which still counted fragments that had been deleted since. | Only nodes that are up count. | |
| Stripes went round the dead node by growing narrower, which took 7% more room just when there was none. | With under 8% free, a stripe includes the member that is down at once. | 1 |
| A deleted file takes a second or two to come free. A cluster at 98% looked full for that time, so saves had no hope and failed after 2 s. | Stores report what they have lately freed, and saves may borrow that much from the reserve. | 7 |

The eighth case did not fit: 38 files, three that the dead node held and four being written, on five disks that hold 42.

We first thought of letting every waiting save borrow from the reserve. [room.md](room.md) had rejected that, because a full cluster would crawl through its
reserve before it failed. Recent deletes tell the two cases apart, and need no knowledge of which files are on their way out.

## The limit of 5 s
One `ENOSPC` used to excuse every save in a run. Now only a save that is itself refused is excused. By that rule, in the first 160 seeds of
`sim --cramped --lone-fault 8`, most of which offer more than the disks hold:

| | Seeds with a successful save over 5 s |
|---|---|
| Open lists and borrowing; a waiting save is fully urgent after 2.5 s | at least 13 |
| Fully urgent after 1.5 s, so that a failover and a wait for room fit in 5 s | 2 |
| With metadata counted; a save waits for the cleaner only if the garbage would make room for it too | 4 |
| A save's patience counts from the start of its wait, and not from when the data stopped fitting | 2 |

Each row has other histories, so the last three do not differ by more than chance. A larger sweep of the last row failed 3 seeds of 640. Those that we traced took 5.0 to 6.2 s,
on clusters that were refusing other saves at the time. Each was a wait for room followed by a wait for the dead node's lease, or one call that saves twice.

## On real processes
Twelve nodes of 192 MiB, in memory, on a host whose load was about 200. All files are in one directory, and the victim has listed and opened every one. Four other nodes then replace each
file twice, by rename. The new code was a debug build, so its times are upper bounds. One run each.

| Case | Saves that failed | Slowest |
|---|---|---|
| Before: 88% full, files of 2 MiB, the manager is killed | 1,378 of 1,480 | |
| The same, now | 0 of 1,462 | 1.8 s |
| 88%, a reader is paused, and given up on after 12 s; its open file is readable afterwards | 0 of 1,462 | 2.0 s |
| 85%, files of 200 KiB, the manager is killed, and given up on after 12 s | 0 of 14,520 | 2.1 s |

The readers' opens cost no replicated write, which `churn.rs` also holds. Those on the manager's own node cost one each, since this shard held the whole cluster's data.
An open and a first read took 3.2 ms there, and 1.8 ms on another node. We have not measured the peak on crowded disks again.

The drills wait for "ok" again after a node has gone for good. The drill of twelve nodes with `--keep 500 --file-kib 4096` gets there on disks of 64 MiB. On its former 48 MiB it cannot,
because it keeps about 490 MiB, and twelve such disks now offer users 456.

## What is left
- Below 40% full nothing is cut down. A cluster that goes from there to nearly full within the ten minutes can still be held up by a dead node's files.
- If a node and a shard's manager die within a few seconds of each other, the node's list is lost, and all the older files of that shard are kept.
- Directories are on no list. A removed directory is put to the whole roll once, and its inode is kept for any node that is away.
- An open on the manager's own node costs a replicated write if the shard is large and the file is beyond the budget.
