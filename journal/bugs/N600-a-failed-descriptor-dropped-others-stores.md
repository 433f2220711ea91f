# N600: one failed descriptor had other jobs' stores dropped

**Who found it.** An independent record of clients' requests, checked against the promises. It had about 17 such silent losses.

**How it showed.** After a crash, an idle program keeps its failed `O_RDWR` descriptor. New jobs of another user map the file, store and exit with 0. Their stores are dropped, for as long as a reader has the file open too. Without a reader it cost one job.

**Cause.** Linux does not say who has stored. So the node dropped every write-back while any handle that could have made it had failed, and only had an `open` wait three seconds for such handles to go. [writes.md](../writes.md#lost-writes) admits that as an error, but `exit` and `munmap` can report none.

**Fix.** What makes a write-back dangerous is its page, which may show writes that were dropped, and not the handle. So write-backs are dropped only until the fence has swept the pages and collected them. An `open` with `O_RDWR` waits for that, with no time limit. A restarted node sweeps again for each failed handle, in case its predecessor had not finished.

Later stores are saved if any healthy handle could have made them, with two exceptions that stay as they were:
- One of the handles, failed or not, belongs to the holder of a lost lock. [That is a limit](../../docs/limits.md#other-programs-can-count-as-holders-of-a-lost-lock), and it still costs a new job its stores with no error at `exit`.
- The file is a database's shared memory.

**Cost.** A program that has been told of its loss can store to a page that a healthy one has brought in, and that store is now saved. So it would be on a local disk after a failed `fsync`. Its own `msync` still fails.

| Option | Why not |
|---|---|
| Retire the vnode although it has readers. | They would fail, or miss this machine's writes through the new vnode. |
| Refuse the `open`. | One idle program would keep every writer on its machine from the file, even those that map nothing. So would a program that opens the file again before it closes the old descriptor. |
| Go by the handle that a write-back names. | That is the one that was mapped last, whoever has stored. |

**Tests.** `failed_mappers.rs` in `lab/kernel`, and `record/stores_beside_a_failed_descriptor.py`. No test shows the need for the sweep after a restart.
