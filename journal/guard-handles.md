# The guard holds files open

**Outcome: kept.** The guard opens each file that has pages or appenders while the node still runs. That cured two wrong answers on a stopped node.

## The problems
An independent check of the promises found both ([checking.md](checking.md)).

1. **Old pages behind a fill.** A notice that drops pages sticks at the first page that is being filled, and a stopped node answers no fill. The guard went round such pages
   by splitting the range, which left one thread stuck at each page of each fill. With 30 programs waiting it ran out of threads, and mappings showed data that was seven saves old.
   The same splitting began whenever a notice took over 2 ms, so a busy host set it off with no fill at all. A test once counted 402 threads against its limit of 400.
2. **Appends went by the inflated size** ([sizes-and-pages.md](sizes-and-pages.md)). The position was then near 2^63, and `ulimit -f` ended the program.

Both have one cause: the guard could only send notices. It could not look at a file or lock it, because opening a file needs an answer from the node.

## Finding the pages
Only the last row was built. The others were reasoned from the kernel's source.

| Option | Why not |
|---|---|
| Allow more threads | One fill of 4 MiB is 1,024 pages, and so 1,024 threads. |
| The guard reads the stopped node's requests, to see where the fills are | It would have to pass all other requests on to the node and write the replies. It would still miss those that the node had just read. |
| The node lists the ranges that it has filled | A page can be evicted and asked for again while the node is stopped, and every `mmap` of a direct handle evicts them all. |
| `POSIX_FADV_DONTNEED`, which never waits | It skips pages that are mapped. |
| **`mincore` for the pages that have contents, and `cachestat` for the dirty ones** | Chosen (`guard/survey.rs`). Neither waits for a page. |

Our first plan was to map the files in the guard itself. But FUSE writes a file's dirty pages back when any mapping of it is removed, even a read-only one, with the process's address space locked.
A guard that waited there could start no thread. If it were killed after its node, it would never exit, and the mount would hang. So a short-lived third process makes the mappings.
It is started only at a lapse in which some notice really is blocked. For the same reason the guard's descriptors are opened with `FOPEN_NOFLUSH`.

The kernel shows a file's pages only to its owner or root without asking the node. So the splitting remains for other files, after all the surveyed ones are done.

## Appenders
The kernel reads its size under the inode's lock, and asks nobody. So there are only three choices for a file that is open for both reading and appending.

| Option | Cost |
|---|---|
| Do not inflate it | A copy stops short. |
| Inflate it by a little | The position is wrong by a little, which is harder to notice and no more right. |
| **Hold the lock while it is inflated** | Chosen. Appends wait for the node, where they used to be buffered. |

The guard takes the lock by calling `fsync`, which the node answers once the size is right again. That is not enough by itself. A program that appends in a loop usually holds the lock
when the node stops, and takes it again before the guard wakes. So its reply waits too (`calls/appends.rs`).

A thread that waits for an inode's lock cannot be killed. The node therefore lets the lock go when it sees such a thread dying, and the file's other appenders may then see the inflated size once.

The node hears of `O_APPEND` at `open` and with each `write`. An independent check found the gap between: a descriptor that gets the flag from `fcntl`, and makes its first append during
a lapse. Closing it means locking every file that is open for both reading and writing, at one blocked thread each. We left it, and `RWF_APPEND` with it.

We first opened the descriptor in the background, as for pages. A test that cut the node off straight after `open` then found the guard without it, so `open` and the first `write` now wait for it.

## Results
| Scenario | Before | After |
|---|---|---|
| 60 files with a fill waiting, and a mapping with 600 dirty pages (`many_files.py`) | All 61 copies gave old bytes | None |
| Three appenders with a limit on file sizes, through a pause (`lapses.py`) | Failed | All positions are right |

`FIONREAD` and `statx` with `AT_STATX_DONT_SYNC` take no lock and ask nobody, so nothing can make them wait. [semantics.md](../docs/semantics.md) lists them.
