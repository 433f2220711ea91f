# T3: the differential test allowed more than the documents do

**Found by** the first audit of the code, which compared each allowance with its sentence in the guides.

## How it showed
Three limits of time were wider than their sentences: 2 s for "a second", and 5 s and 10 s for "a moment". Several other allowances left out more calls than their sentences cover. No run of ten million calls had passed.

## The cause
The limits were counted from the wrong instants, and padded to make up for it. A change was dated by the oracle, although the mount's call may wait for seconds, and a node's return by its `SIGCONT`.

## The fix
Each limit now runs from when its cause had ended until the call in question began, so a slow test does not use it up. A lookup beside the run tells when a resumed node is back (`absence.rs`).
[docs/semantics.md](../../docs/semantics.md) now says that a moment is less than a second.

| Allowance | Before | Now |
|---|---|---|
| `DirectoryTimes` | Any size and times, on any node, for 2 s after a change | Only a size and times that the directory had together, and that another node replaced under a second ago. None from before a name that the node has seen (`directories.rs`) |
| `LockReleasedByClose` | 10 s, on any node, for any kind of lock | A moment, on other nodes, for a kind of lock that the closed one can meet. Longer only while a node is away |
| `NewOwnerAfterPause` | Any `EPERM` through a descriptor, for 5 s after a pause | Only on a file that was given away during the absence, until a moment after it |
| `WorkingDirectoryAfterPause` | A former path, for 5 s after a pause | Gone, since the guard now makes `getcwd` wait (W4) |
| `LocksOfPausedNode` | All locks were released before a pause | They are kept, and must come back (L10). Only a call that they are in the way of is put off |
| `WriterIsAway` | The calls were left out, until 5 s after a pause | They are made, and repeated while they give `EIO`, until a moment after the node is back. An `fsync` through a descriptor that has written must succeed at once |
| `AppendPosition` | No appender's position was used on a node that had ever been paused | It is put right only after an append that may have missed another node's resize |
| `RemovedInode` | No change was tried through an `O_PATH` descriptor of a removed file | Every call is made |
| `DirectoryLocks` | Directories were locked on one node only | On all, unless another node may hold a lock in the way |
| `UnsavedStores` | `msync` came before every `munmap` and exit | Only before a `munmap` whose descriptor is still open |
| `UnsavedWrites` | After two nodes had written, `ctime` could be that of either | Only `mtime` can |

Where the test cannot know a fact, it still gives the mount the benefit of the doubt. It takes every descriptor for writing on an absent node for a listed writer, although one that has been idle for five seconds and has no pages is not.
It does not demand that the `fsync` of a lock's holder succeed meanwhile. And it knows which kinds of lock a program may hold, but not their ranges.

## What that uncovered
| Seeds | What differed | Outcome |
|---|---|---|
| 60015, 60025 | `fsync` and `rename` gave `EIO` for a file that a paused node had made with `O_RDONLY` | Fixed ([B9](B9-refusals-where-nothing-was-lost.md)) |
| 60028, 60033 | An open-file-description lock outlived its `close` | Open ([W22](W22-a-lock-outlives-its-close.md)) |
| 60026 | A store of the bytes that were there already left `mtime` alone | Fixed ([W23](W23-a-store-that-changes-nothing.md)) |
| 60039 | `link` through an `O_PATH` descriptor of a long removed file gave `EPERM`, where the oracle gave `ENOENT` | Now documented and allowed for. By our reading, it is Linux's name for the documented `ESTALE` |
| 70013 | A lock was free 1 s after its paused holder's node was back, on a very busy host | The test's own error: no sentence says how soon a lock comes back. It now waits for a lock call of the holder, which waits for that. Four replays then passed, with waits of 1.1 to 2.6 s. What took so long was not traced |

The old seed 40369 led to [another fix](T4-a-change-time-went-back.md).

## The runs
All were on four cores of a very busy host, with Linux 7.3, and all but the third were stopped before their last seed. The calls and pauses are those of the seeds that passed.

| Code | First seed, and calls a seed | Seeds that passed | Calls | Pauses | Seeds that failed |
|---|---|---|---|---|---|
| 7cc8c47, with the old allowances | 50000; 5,000 | 96 | 507,620 | 319 | None |
| 8affb1b, with the `ctime` fix and a draft of the new allowances | 60000; 25,000 | 28 | 709,610 | 115 | The first six above |
| 4f1bffd, with both fixes and a later draft | 61000; 3,000 | 60 | 197,520 | 397 | None |
| c3e67e3 | 70000; 25,000 | 38 | 964,719 | 221 | 70013 |
| ba0770a | 80000; 25,000 | 65 | 1,648,055 | 401 | 80042, by an error of the test that is mended ([checking.md](../checking.md)) |

## The run that passed
At 90cc7d9, one run made 10,152,608 calls under 2,446 pauses, and every answer matched. It took an hour on eight cores of a shared host, with a release build without link-time optimisation:

    larkfs-lab differential --seed 80000 --runs 400 --calls 25000 --jobs 32

That long run was not repeated after the later fixes. At a1ce3a1, 492,312 calls under 92 pauses all matched.
All five planted bugs that this test must catch were still caught at ba0770a.

## Review
The verdicts are in [checking.md](../checking.md). The documents had said that a lock is asked for again only once the node's old pages are gone. Nothing in the code waits for those, so that sentence was corrected, and the waits of seed 70013 stay unexplained.
A file that was made with `O_RDONLY | O_CREAT` was locked, truncated, mapped, written through a second descriptor and from another node, and read 20 s after that node had removed it. All of that worked.

## Earlier tries at ten million calls
None of these passed. Each was `--seed 80000 --calls 25000`, on a host that was doing much else.

| Code | Seeds that passed | How it ended |
|---|---|---|
| 39f5a78 | 190 | Seed 80142 failed: a store of zeroes onto zeroes left the file's times alone. That is W23, which has since been fixed. The run was stopped. |
| 032eceb | 192, with 4.87 million calls | Within one half minute, 27 seeds failed with a call that got no answer. The host's load was near 3,900, and the nodes that we looked at could not reach their councils. |
| 0a89ce7 | None | Sixty clusters were started beside `make test` and the outside checker. The host's load stayed over 5,000 for twenty minutes, until they were killed. |

We take the last two for overload. It has not been ruled out that nodes and their guards, once their leases lapse on a crowded host, make the overload worse.

## A name that the node had not seen
Seed 90026 at 1f07574 failed because a directory's times lagged by 0.15 s behind a name that the node was taken to have seen. Its only call on that name was a `utimensat` that keeps both times.
Linux returns from such a call before it looks at the path (`fs/utimes.c`), so the node never saw the name. The test no longer counts that call as a sight of one.
