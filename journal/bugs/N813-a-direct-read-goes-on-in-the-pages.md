# N813: a direct read goes on in the pages

**Found by** an independent reading of the manual, as what [N482](N482-direct-read-of-a-growing-file.md) had left.

**How it showed.** With `O_DIRECT` set by `fcntl`, or before Linux 6.6, 65 of 2,794 reads of a growing file had the start of one version and the end of a later one.

**Cause.** The handle is cached. After a short answer, `generic_file_read_iter` compares the position with the size as it is by then, and takes the rest from the pages. The size can rise while the node fetches the bytes, or between the answer and that comparison.

**Fix.** A short read of that kind is made again if the file has grown meanwhile (`read_past_pages` in `vfs/files.rs`). Its thread is then noted, and the size does not rise until that thread has run (`vfs/padding.rs`).
We had written that nothing tells when Linux has compared. But it does not sleep between the two steps, so a thread that is seen asleep after its answer has been written, or that has had 100 µs of a core, is past them (`mount/linux/runners.rs`). That is a new look at `/proc`, at two files that take no lock.

| Option | Verdict |
|---|---|
| Hold the size for 100 ms, as for a padded page | Ten growths a second beside one polling reader, and a timer that ends in success. |
| Wait for the thread's next request | A reader that makes none would hold the file for ever. |

**Cost.** One errand for each growth that follows such a read. A read, an append elsewhere and its `fsync` took 6.1 ms before and 6.9 ms after (a release build against a development build, on a busy host). A reader that never gets a core holds up the file's growth.

**Tests.** `short_reads.rs` in `lab/kernel`: `a_read_that_stands_still_has_one_version` failed before. The test of slow bytes was not seen to fail. `direct_read_beside_another_machines_saves.py fcntl` runs it on real nodes.
