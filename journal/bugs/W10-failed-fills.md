# W10: `SIGBUS` or `EINTR` when an append raced with a truncation

**How it showed.** One machine appended to a file while another cut it back to 6,000 bytes. With short pauses, 5 of 3,953 loads of byte 5,999 got `SIGBUS`. Zeroing ranges made loads and copies fail within seconds.

**Cause.** The appender's kernel goes by the old size, and will raise its size past the true end. First it waits for the last page, whose fill cannot be answered without showing zeroes ([resize-races.md](../resize-races.md)).

**Is the failure of that fill forced?** Yes. A newer patch to Linux seemed to raise the size first, which would have let the guard lower it again and the fill be answered.
We tried that with a small FUSE server that holds a fill and then answers a write. On Linux 7.3 the writer waited in `invalidate_inode_pages2_range` under `fuse_dio_update_attr`, and the size had not yet been raised.
But the program need not see the failure.

**Fix.**
1. A truncation now lowers the size in other machines' kernels before it returns ([W2](W2-old-pages-and-sizes-on-a-healthy-node.md)). So only a true race is left.
2. Before it fails a fill that a program waits for, the node has the guard catch that thread with `ptrace`. The guard discards the `SIGBUS`, or has the kernel restart the call (`guard/repetition.rs`). The writer gets the page meanwhile.

**Tests.** `record/append_races_truncation.py`, and three scenarios of `resizes.py`. Of those, `and_amid_zeroed_ranges` failed in four runs of four before, and also with only the first part of the fix. The others show the race only now and then.

**What is left.** A thread that is traced already gets the error. So do calls through io_uring, in 32-bit programs and on processors other than x86-64. A `sendfile` that has sent some bytes returns their number, as its manual allows.

**Cost** (reasoned). One trip to the guard for each such fill. No format changes.
