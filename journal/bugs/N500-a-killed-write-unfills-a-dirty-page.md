# N500: a killed `write` lets a fill overwrite a dirty page

**Open before Linux 7.3.** The cure below, for kernels before 6.16, is commit `854fa82d`, and the next commit takes it out again. It was finished an hour before release 0.3.0, and only its author had tried it.
It comes into play for every file that is open with `O_RDWR` through a lapse or a restart, breaks write leases, and fences a file on the strength of what `/proc` says of an errand. A mistake there would cost more databases than the bug does.
To go on, revert that next commit, and have somebody else run the drills and the databases' scenarios on 6.1 and 6.12.

**How it showed.** By reading, in the search for [N430](N430-a-store-was-not-saved.md). It is not that bug's cause, which was seen on 7.3 and had no killed writer.

**Cause.** When a cached write fails, `fuse_send_write_pages` marks its pages as unfilled, even if they are dirty. The next reader has Linux ask for such a page, and our answer overwrote its stores.
The page was then written back with no change, so `msync` succeeded. A node sweeps a write's pages before it refuses it, but a killed write fails in three other ways, which the last table lists.
The killed program's exit writes the page back as it closes the file, so a reader on that machine must come before that.

## The cure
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

## Results
`lab/bugs/searches/store_beside_a_killed_write.py` forces each form under `scripts/on-kernel`.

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

The model's tests are in `lab/kernel/tests/kernel/unfilled.rs`. Before step 4, that whole suite also passed with every file always in doubt.

## What is left
- **Linux 6.16 to about 7.2.** The cure goes by `copies_write_backs`, the nearest ability that the mount knows. But the marking was removed only by a patch of July 2026, "fuse: don't clear folio uptodate on writethrough errors". We have no such kernel to try. Without that condition in `may_overwrite_stores` they should be covered too, and later kernels would pay the errand for nothing.
- **A write lease.** The errand cannot open such a file, so the fill goes ahead. Its try also breaks the lease. This is by reading.
- **The reader fails.** It takes the page's lock again before the errand wakes, so it is refused many times, up to 78 on one core, and each leaves an errand asleep meanwhile. A `read` that is repeated gets the page, but a load is tried only twice, and got `SIGBUS` in every run. That page also cannot be read for as long as its fill takes over 250 ms.
- **The fence is wider than it need be.** In the model's test the recall waits for the dirty page, and without the fence both machines' bytes are saved. We have not shown that for every sweep.

**Wrong guesses.** About 75 rounds on 7.3 showed nothing, and we took the window for too short. A trace then showed that no fill came at all: that kernel goes on reading the page.
Stopping the errands by a signal does not hold them, since their node wakes them.
We first wrote that `lab/kernel` does not model the marking. It did, but it had no killed writer.
