# Names, listings and marks on the new mount

These are the new mount's failures with names and rights, each with its cause. Figures are from Linux 7.3 and a development build, on four cores of a busy host.

## Moves that wait for each other
Ten programs on five nodes moved one directory back and forth, and the scenario was silent for 200 s. It looked like a deadlock, but two samples of the kernel's stacks showed that it was moving.
A mover keeps its directory's lock until every other kernel has followed, and following needs that lock. Nodes gave way only to their own moves *between* directories, so each move within one waited out the recall's 2 s.
A `rename` that had found a directory on the move also waited a second for it, with the lock in its hand.

Now any `rename` or `rmdir` of a directory counts, and a node gives way at once if it has moved that very directory on. The scenario takes 10 to 13 s, in five runs. The two changes were not measured apart.

That uncovered a race which the slowness had hidden. A program that moved a directory twice could get a double, because of its own lookup before the first move, and its `getcwd` was then old for 20 ms.
The kernel cannot move a directory during a `rename` of it, so a lookup from before a move that the kernel is known to have made belongs to an earlier call.

### What is left of W13
If two machines each move a directory in which the other works, each `rename` holds the lock that the other's kernel needs. Both are committed by then, so one must return before the other's `getcwd` is right.

| Option | Verdict |
|---|---|
| Never give way | This is what the hang above was: both wait 2 s, and one still returns first. |
| Hold the first program after its locks have gone | Linux sends no request after that point of a `rename`. The old mount held `getcwd` by tracing. |
| Answer the committed `rename` with `ESTALE`, and hold Linux's retry | The retry must then be told false names. If anybody has looked the new name up meanwhile, the kernel takes the directory for its own victim, and marks it dead. Not built. |
| One turn for the whole cluster, taken before any kernel lock | Every move of a directory would wait for any dead mover, for a window of a millisecond or two. Not built. |
| **Give way after 100 ms** | Kept. The old mount does the same, and `/proc/PID/cwd` is old there for the same moment. |

### A move that nobody announced
The differential test's seed 142203 gave an old `getcwd` with no fault and no race, in one replay of four. A node had moved its directory into another shard, whose manager had never shown it that directory, and so did not tell it of the next move.
The mover now looks the new name up before it returns. My first test of this passed without the cure, since a shard announces its first move to everybody.

### W41
Every true answer to a lookup of a moved directory's old name detaches what is mounted below it. The node could say that the directory is still there, and fail the walk's next request with `ESTALE`.
But a `LOOKUP` does not say whether the kernel is checking a name that it has, or asking for one that it lacks, and in the second case that answer moves the directory back. This was reasoned, and not built.

## The first `rename` after a restart
The stress gave `ESTALE` from a plain `rename` in about one round of five, just after that node had restarted. I first suspected that doubles had used up a file's aliases, but 480 renames with no restart gave no error.
A restarted node does not know where the kernel has its directories, so it took each one on a `rename`'s path for moved, and gave a double. The kernel then dropped the true one, and `getcwd` there gave `ENOENT`, which a scenario now shows.
That the `ESTALE` has the same cause is inferred. Such a directory is now followed first, which mostly just confirms its place.

In 41 further rounds that error came only once, from a directory's own move after a restart. By the source, a restarted node could give out the number of a double that the kernel still had under another parent,
and the kernel cannot move that inside a `rename`. Such numbers are now passed over. No test shows this, so it is not known to be the cause.

## A listing outlives its node
An offset stands for a name, in a table that died with the process, so the next `readdir` gave `EINVAL`.

| Option | Verdict |
|---|---|
| Count the entries again | It skips or repeats names if the directory has changed, as it has under `rm -r`. |
| Put a hash of the name in the offset | Names are kept in their own order, so a deleted one's place cannot be found. |
| Note every name of the last reply | Hundreds of notes for each open directory, which any user could multiply. |
| **Note the last name of each reply** | Built. glibc and Go take each reply whole. A program with a buffer under 4 KiB, or one that seeks back, still gets `EINVAL` after a restart. |

## `ENOENT` from `link`
After an `unlink` the kernel subtracts one from its own count of links, and refuses to link a file that has none. The node showed it one too many beforehand, but another machine's `chmod` could start an errand that showed the true count in between.
Every errand now adds the removals that are under way. The scenario passed five times of five.

### Old rights amid links
On a busy host the same scenario then kept a user out once in 800 tries. As a test of the model of Linux it failed on 24 seeds of 40, and also let the user *in*.

| Change | Seeds that fail |
|---|---|
| My first guess: a late errand of `unlink` brings old rights. Every errand now carries the newest that the node knows. | 21 of 40 |
| The answer to `LINK` could bring another machine's new rights, and the node counted them as installed before its caller had taken them in. They now count as unknown, so the next caller settles them. | 0 of 100, with the first change |

A `chmod` here still counts at once, which saves an errand for each file of a `cp -a`. So while one is taking its answer in, another caller can miss a change that another machine has made during that same call. No test shows it.

## When a file is marked (B9, B18)
A store to a mapping sends no request, so a file that may be mapped for writing must be marked. It used to be marked from an `O_RDWR` open until 5 ms after the release.
Seeds 46 and 7009 were a node that went within those 5 ms, after its `close` had returned. In 46 that node's own `rename` was then refused, since it was sent again under a new lease before the mark had been renewed.

A store needs a page as well as a handle. So a file is now marked only while the kernel may have both.

| Change | What it cures by itself |
|---|---|
| The mark comes with the first page, from a fill, a write or an earlier open. | A file that was merely open, such as a lock file. Such an open also saves a commit. |
| A `close` or a new name drops the pages of a file that has only been written. | A temporary file from `mkstemp`: its last commit clears the mark, as for `O_WRONLY`. The next open would have dropped those pages anyway. |
| A refused `rename` is made again if the lease has changed meanwhile. | A node's own `rename` of a mapped file, across a lapse. |

My first guess was that the `close` would be enough. Of 300 new seeds, six still failed: their file was renamed while open, and held.

What is left is a file that a dead machine had open `O_RDWR` *and had read*. Linux says nothing of `mmap` on a cached handle, and a page that `read` has filled can be mapped and stored to unseen.

| Option | Verdict |
|---|---|
| Direct I/O for such handles, as on the old mount, so that every page is a mapping's | Tried. Warm 8 KiB reads fell from 2,750 to 4,300 MB/s to 200 to 320, and two scenarios of reads into mappings failed. It also needs Linux 6.6. |
| Count only the fills of page faults | A store to a page that `read` had filled could then be lost and published, in silence. |
| Drop such pages after a few seconds | Reads from the cache are unseen too, so busy files would lose their pages again and again, and the window would only be shorter. Not built. |
| **Keep the mark** | The harm is one clear error after a machine's death, and `touch` mends it. |

Of the next 400 seeds one failed, for that same reason. The checker now allows for it, and 400 more were clean.

The other five failures among the first 300 were the checker's. Linux sends a cached write that begins inside a page in two pieces, so the first can show alone until the write is saved, or stay after `ENOSPC` or a crash.

## Second uses
These are the requests that a program waits for in its second run. Python imports 144 modules, and USD opens 301 layers.

| | Python: `LOOKUP`, `GETATTR` | USD: `LOOKUP`, `GETATTR` |
|---|---|---|
| Before | 302, 398 | 60, 353 |
| An open for reading counts towards a loan | 198, 349 | 96, 376 |

Each file also costs `OPEN` and `FLUSH`, and Python adds an `IOCTL`. The log of requests showed names that had been lent, and were looked up all the same. Programs look at a name twice in a row, and the answer to the second look, which has no
timeout, was taken in after the errand's. So a name is now lent 10 ms later.

With both changes, `lab/programs/run` gave these times for a second run, over those of a local disk, against a target of 1.2. They are rough: a development build, with three nodes and the program on four cores of a very busy host.

| Program | Three runs |
|---|---|
| A texture cache of 200 MB | 0.97, 0.95, 1.06 |
| A USD scene of 300 layers | 1.14, **1.34**, 1.09 |
| Python's imports | **1.47, 1.78, 1.80** |
| A deep `stat` from Python, in µs | 3.4, 3.5, 3.0 |

| Not done | Why |
|---|---|
| `FOPEN_NOFLUSH` | Closing any descriptor of a file must release the program's `fcntl` locks, and only `FLUSH` says so. |
| A timeout for the attributes in a `LOOKUP` | If the kernel has just evicted the inode, a recall's notice finds nothing to void. |
| Attributes that last a minute while a file is closed | An open would have to end them, and the first `read` would ask instead. |

## Handles, exchanges and overlays
A vnode is the inode number, which is never used again, so a handle needed only answers to the lookups of `.` and `..`. Errands also open by handle, and rely on that failing when the kernel lacks the vnode, so they are told that it is absent.

`RENAME_EXCHANGE` and `RENAME_WHITEOUT` differ from a plain `rename` only in what they leave under the old name, so they are one field of that change. An exchange checks both directories for loops while it holds the tree once,
and refuses if either file may lack writes. With those two, overlayfs accepted larkfs as its upper layer at the first try.
