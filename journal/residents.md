# A save need not wait for a dead manager's lease

## The problem
A new manager changes nothing until every lease on the roll has heard of it or ended, since the old one may still be answering them. The old manager's own node, its *resident*, is nearly always on that roll:
every walk and every render touches some directory of its shards. And it is the one member that is sure to be silent. So each save in a dead manager's shards waited for a lease, 1,806 ms in the model of Linux.

## Options
| Option | Verdict |
|---|---|
| Skip the resident once the manager is silent | That trusts a guess. A manager that is only cut off goes on giving its own programs old names. |
| A short lease for the resident's tokens, renewed by the quorum | Idle groups send nothing, by design, and the keeper ends the kernel's caches by the node's one deadline. Not built. |
| Record what the resident *uses*, as [onlookers.md](onlookers.md) had proposed | A directory starts on its maker, so the resident is the shard's busiest client. Each new token of an artist's own saves would cost an entry. To fall back on "everything" while it is busy would undo the cure just then. Not built. |
| **Record what it does *not* use, in other nodes' entries** | Built (`manager/residents.rs`, level 8). It adds no round to any change, and nothing to the resident's work in its own directories. |

## The rule
When another node changes a file or a directory on which the resident has no token, that entry also records a *disclaimer*. For a directory it covers the names and times, but for up to 16 names that the resident holds, such as those of subdirectories.
- The resident is told of a disclaimed inode only after an entry has been committed, which a deposed manager cannot do. If the answer brings a token, that entry retracts the disclaimer. So it is for an inode that seems not to exist, which may be a successor's.
- A successor that has heard from the rest of the roll goes ahead with a change if all that it makes false is disclaimed, or was numbered in the new term. Locks, directories' moves and the reaper still wait for the whole roll. So do transactions across shards, but for their coordinator's own part.
- Disclaimers hold for one term. Any later manager retracts them all before it first answers that node, so no third manager can go by them wrongly. A shard that may have forgotten entries uses none.

## What it gains and costs
In the model of Linux, with five nodes and a silent victim that had made the directory, the save takes **577 simulated ms, where it took 1,806.** It is the same if the victim also kept listing the directory. Withholding from onlookers alone left it at 1,806.
On real nodes at the peak it takes 516 to 548 ms, where it took 1,728 to 1,947 ([the runs](onlookers.md)). In each such run, all managers together confirmed 206 to 242 answers to their residents.

The costs are counted, and not timed:
- Another node's first change to an inode writes one more small row. A shard keeps 4,096, and deletes the oldest 256 in one entry.
- The resident's first look at such an inode takes a round of Raft, and so does each look at a directory whose tokens it is refused. While its shard has no majority, those looks wait. What it has needed is not disclaimed again for 30 s.

## What is left
- **The target of 300 ms is missed.** What remains is finding the manager silent. By the constants, a client complains at its second probe, after 140 ms. The replicas then need 350 ms of their own, and the election and the client's next try take the rest.
  To give up on a leader after one missed probe would come to about 350 ms, since the client's own call lasts that long. It would also depose any manager that stalls for 140 ms. That was not tried.
  Replicas that all probed at once on a complaint would save about 100 ms, by the same constants. To reach 300, the client must also complain sooner and be told of the successor, and a manager could then stall for only 230 ms, where it now may for 420.
- A file that the resident has read since its last save still waits for the lease. To give back its tokens records no disclaimer.
- The first change to a directory in a manager's term, and a second death on the roll, wait as before.
- No forced test has two failovers in a row. The simulator's random faults are all that check the third rule.

One test failed on the way. The new rows shifted the history of `so_can_those_whose_appends_the_kernel_splits` onto a bug that 2 seeds of 24 showed without them (N320), which has since been fixed.
