# Reading cold metadata without holding the lock

## The problem
A manager read its shard straight from the database, under the node's lock. Nearly every read hit a cache, but one that did not
stopped the node's probes and leases for as long as the disk took. Two more costs had no bound that mattered. A scan stepped over
every deletion that no checkpoint had saved yet, which may be 32 MiB of log. And a new manager's first read indexed all of those
unsaved writes at once.

## Options
| Option | |
|---|---|
| Renew leases and answer probes on a thread of their own | The node would look alive while it answered no recall, and its other shards would still wait. |
| Run every plan in a job | Two thread switches for each change, and plans would have to be checked against those made meanwhile. |
| Read with `RWF_NOWAIT`, and retry in a job if the page is cold | The smallest change, and my first choice. But redb takes any failed read for a broken disk, and fails everything after it. |
| Make every read of a record `async`, or fallible | Plans would no longer be atomic, or every line of the shard would carry a `?`. |
| **Cache whole ranges of rows, and run the reader again after a miss** | Chosen. |

Plans could already run several times, so they had no side effects. Answers were changed to be the same: they collect their facts
first, and grant tokens afterwards. A key outside the cached ranges reads as absent and is noted. The reader carries on, so that one
job fetches all that it lacks, and its result is thrown away. The cache holds the current rows and not the saved ones, so it has no
deletions to step over, and the unsaved writes are indexed by the job.

The cache takes at most 16 MiB for a node, and only leaders have one. A small shard is fetched whole by its first read. After that,
ordinary work on it never waits for a job: in a run of twelve real nodes that each made about 3,900 changes, the nodes with only small
shards made one fetch for each term. The price is paid in a shard that is larger than the cache, where a record in the kernel's cache now
takes a job. With 90,000 small files in one shard, a lookup of a random file took 2.5 jobs in a row, and the save of a new file 1.1.
An inode's other records have since been fetched together with the inode, which saves one of those rounds.

In the simulator, with metadata reads that take 3 s, a cold lookup now waits alone. No lease lapses and no shard moves.

## What went wrong
- Merging a file of a million extents took about seven fetches for each step, because each read began again with a small read-ahead.
  A scan that runs off the end of a block now gets the largest at once.
- At first a reader held the table's turn while it fetched. The cleaner keeps its jobs in a set of futures that it does not poll while
  it takes a survey. A job that held the turn then waited for the survey, which waited for the turn, and so did every cold read of that
  shard. The ordinary seeds never met it, since their shards fit in the cache. The run with tiny bounds did, in one seed of 300. Fetching
  is now done by a task of its own, which serves the oldest reader first and waits for nobody.

## Left as it is
A member of the council still reads the council's own table directly when it starts, and just after it has received a snapshot.
