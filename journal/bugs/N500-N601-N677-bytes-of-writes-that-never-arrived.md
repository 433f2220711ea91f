# N500, N601, N677: the bytes of a write that never arrived stayed in the pages

N500 was found by reading, in the search for [N430](N430-a-store-was-not-saved.md), and shown by an independent test of the mount at `40c8c4e3`, which also found N677. N601 was found by an independent record of clients' requests.

## How they showed
| Id | Linux | What happened |
|---|---|---|
| N500 | 6.1, 6.12 | A job was killed in `write`. Seconds later another program stored to that page, a `read` wiped the store out, and `msync` succeeded. |
| N601 | 7.3 | One machine went on reading the killed job's bytes, which no other had. Or they passed for direct input, and the file was fenced. |
| N677 | 7.3 | A write that a stopped node's keeper had refused showed in a mapping, and was saved with the next store. |

## Cause
A cached write is in the pages before its request is sent. A node sweeps them before it refuses the write. But Linux takes a request back if its caller is killed before anybody has read it, and the keeper refused writes with no sweep.
Before 7.3, `fuse_send_write_pages` also marks a failed write's pages as unfilled, and leaves them mapped. The next reader has such a page filled, even if it is dirty. A short answer does the same, and larkfs never gives one.

## Fix
1. **A missing request is noticed** by the gap in Linux's numbers, at the next request (`mount/numbers.rs`). The keeper's answers and a restart leave gaps too.
2. **Every open file that has had a cached write is then purged** of its pages (`vfs/writes/remnants.rs`). At first every file that could have had one was, which [harmed bystanders](N811-N812-N831-N832-N833-a-purge-harmed-bystanders.md). So is one whose killed write the node gives up. Reads and closes wait for that. A dirty page is written back, so that the killed write takes effect there.
3. **Until then, a fill of one page is vetted.** An errand calls `sync_file_range` on that page, which returns at once unless it is dirty. Only then is the fill answered, or may a sweep go round it. If the errand sleeps on the page's lock, the fill is refused.
4. **The purge holds the answers to write-backs for up to 40 ms.** A drop unmaps all pages first, so a busy storer would ask for its own dirty page, and be refused. Now it waits in `page_mkwrite`, and finds the page clean.
5. **A page that a sweep has gone round keeps a drop waiting.** The next write to a part of an unfilled page keeps it locked, and does not fill it. If such a page is dirty and outlasts a recall, the file is fenced.
6. **The keeper drops a write's pages before it refuses it** (`keeper/remnants.rs`). If a write-back has its bytes, the next node takes that for lost. It also unmaps the page of a waiting fill.

| Other cure | Why not |
|---|---|
| Purge only files whose capabilities Linux has asked for, as it does before a first write | Built, and N500's script failed on both kernels. A killed thread's question is taken back too, and Linux takes the error for "none" and goes on to write. |
| Tell those cases by two missing requests | The unseen question also spares the next writer its own, so one would do after that. |
| Purge when a killed program closes the file | A thread that `execve` kills closes nothing. And every file would stay in doubt for good, as in the first cure. |
| Give `O_RDWR` a direct handle | Linux 6.1 cannot map one, and its reads would not be cached. |
| Answer the fill with the page's own bytes | Debian's kernels no longer hand an unfilled page to `FUSE_NOTIFY_RETRIEVE`. |

## Cost
Any program that is killed with a request in the queue, on any file, makes its machine drop the pages of all open files that have had a cached write. Those are writes through `O_RDWR`, and on some kernels through `O_WRONLY`. A purge that finds stores opens its file, which breaks a write lease (N483).
A warm scan of 64 MiB through `O_RDWR` took 15 ms, and 211 ms after such a kill, in one run on a busy host, before files that had only been read were spared. Through `O_RDONLY` it took 10 ms both times. A file is purged at most every 20 ms, and 32 files at once.
Plain use, with creations and removals, left no gap on 6.1, 6.12 or 7.3, and then nothing is paid. No format changes.

## A hang that the fix brought
On 6.12 a refused `sendfile` was repeated, and took the page's lock again before the purge's own `sync_file_range`, which had found it dirty. The page was clean by then, so its fill waited for the purge, and the purge for that errand.
The first cure had met the same, as its step 4 says. No sweep or drain now waits for such an errand beside a fill while pages are in doubt. The model's locks are fair, so only `killed_writes.py copy` shows it.

## What is left
- **N751.** A reader that passes no gate can get to a dirty, unfilled page before the purge does. `sendfile` then gives `EINTR`, and a load `SIGBUS`, since Linux tries only twice and the reader takes the lock again first. The only other answer to that fill loses the stores.
  With two busy storers on the killed writer's page, and a kill every 35 ms, a storer died in 2 of 60 kills on 6.1, 1 of 60 on 6.12, and none of 200 on 7.3. No store was lost.
- The gap shows only at the next request. Any `read`, `close` or exit sends one. After a kill by another thread's `execve`, on a mount that is otherwise idle, a mapping shows the bytes until then.
- A killed write to several pages can take effect in the dirty ones alone.
- A request that Linux has no memory for gets no number. That was only read.
- Linux 6.16 to 7.2 should be covered, and were not tried.

## Tests
`lab/kernel/tests/kernel/remnants.rs`, and the scripts under these ids in `lab/bugs/cases`. `make test-long` runs N500's on 6.1 and 6.12.
Steps 2, 3 and the first half of 5 were each left out once, and a test failed. No test shows a need for step 4, for the fence of step 5, or for the last two sentences of step 6, which are reasoned.

## The first cure
It was written an hour before `40c8c4e3`, and taken out again. It had steps 1 and 3 and no purge, so the page stayed unfilled until somebody read it, and that reader was always refused.

### Its steps
1. **Know that a request has failed** (`mount/gaps.rs`). Linux numbers requests as it queues them, so one that it takes back, or that the keeper answers, leaves a gap. A failed `WRITE`, a lapse and a restart count too. Each file that is open with `O_RDWR` at that time is in doubt until no such handle is left.
2. **Ask whether the page is dirty** (`vfs/writes/unfilled.rs`). Before a fill of one page of such a file, an errand calls `sync_file_range` on that page. For a clean page that returns at once. For a dirty one it sleeps on the lock that the fill holds, and `/proc` shows that. No timeout decides. It needs all three flags, since Linux skips a write-back that nobody waits for when the connection is busy.
3. **Refuse that fill** with `EINTR`. The errand then gets the page, and its stores are saved. If a sweep or a lapse has met the fill, another machine may have changed the page, so the file is fenced instead.
4. **Do not wait long with a page that has been refused.** Until it has been filled again, its fills give `EINTR` after 250 ms. We built the cure without this, and the reader then hung in the second form, in more than half of 12 runs. The page had been written back, but the reader took its lock again before a sweep's errand that had found it dirty. That fill waited for the sweep. With this step no reader hung in 6 runs. The model's locks are fair, so only the script shows it.

| Other cure | Why not |
|---|---|
| Sweep before a killed write is answered | Nobody answers the write that Linux takes back. |
| `cachestat` in step 2 | Linux 6.1 lacks it, and one way serves both. |
| Answer the fill with the page's own bytes, from `FUSE_NOTIFY_RETRIEVE` | The page stays mapped for writing, so a store between the two would be lost. Only a refusal leaves a page alone. |
| Leave step 1 out | Every fill of one page of a database would pay for an errand. |

### Its results
A script, which was last in commit 40c8c4e3 as `store_beside_a_killed_write.py`, forced each form under `scripts/on-kernel`.

| Who fails the write | Linux | Before | After |
|---|---|---|---|
| Linux, since the node has not read it | 6.1, 6.12 | Lost on both | Saved on both |
| The node, with its errands frozen | 6.12 | Lost | `msync` gives `EIO` |
| The same | 6.1 | Not reached in 4 runs | Not reached |
| The keeper, in a lapse | 6.1 | Lost | `msync` gives `EIO` |
| The same | 6.12 | Lost in 5 runs of 7. In the other two the reader and `msync` hung, once seen with errands asleep on the fill's page. | `msync` gives `EIO` in 6 of 6 |

Random reads of 4 KiB through `O_RDWR`, from the node's cache, on the emulated 6.12, whose clock counts instructions. Each figure is the range of three passes, in µs a read.

| | Before | After |
|---|---|---|
| No request has failed | 508-533 | 518-522 |
| After `FORGET`s | 505-508 | 512-530 |
| After a killed request | 516-523 | 620-634 |
| Opened again | 524-529 | 504-520 |

Before step 4, that whole suite also passed with every file always in doubt.

### What it left
- **Linux 6.16 to about 7.2.** The cure goes by `copies_write_backs`, the nearest ability that the mount knows. But the marking was removed only by a patch of July 2026, "fuse: don't clear folio uptodate on writethrough errors". We have no such kernel to try. Without that condition in `may_overwrite_stores` they should be covered too, and later kernels would pay the errand for nothing.
- **A write lease.** The errand cannot open such a file, so the fill goes ahead. Its try also breaks the lease. This is by reading.
- **The reader fails.** It takes the page's lock again before the errand wakes, so it is refused many times, up to 78 on one core, and each leaves an errand asleep meanwhile. A `read` that is repeated gets the page, but a load is tried only twice, and got `SIGBUS` in every run. That page also cannot be read for as long as its fill takes over 250 ms.
- **The fence is wider than it need be.** In the model's test the recall waits for the dirty page, and without the fence both machines' bytes are saved. We have not shown that for every sweep.

**Wrong guesses.** About 75 rounds on 7.3 showed nothing, and we took the window for too short. A trace then showed that no fill came at all: that kernel goes on reading the page.
Stopping the errands by a signal does not hold them, since their node wakes them.
We first wrote that `lab/kernel` does not model the marking. It did, but it had no killed writer.
