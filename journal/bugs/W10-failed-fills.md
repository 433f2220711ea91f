# W10: `SIGBUS` or `EINTR` when an append raced with a truncation

**Found by** somebody whom the records do not name. It was a known bug already, and the first outside check of the promises showed it.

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

## Review
On a host with a load of 1,000, `append_races_truncation.py` once had a `sendfile` with wrong bytes. The same load on ten files, with real-time programs that took the users' cores for up to 0.9 or 1.8 s at random,
gave zeroes in 25 copies during 4,100 appends. A trace of the node showed two causes. Neither is the repetition.

1. **A caller that had waited 200 ms for a page was taken to have finished**, unless a fill was unanswered. But a page stays locked after its answer, until the thread that asked for it gets a core.
   The caller then cleared contents that had been appended meanwhile, or raised the size over a padded page. This is older than the fixes above. A caller that is seen to wait for a page now never counts as finished.
   The exception is a writer beside a held fill past its end, which [H1](H1-an-append-waits-for-a-fill.md) needs: `record/append_hangs.py` hung without it.
   Since the wait may be in a later call, the guard tries the inode's lock to find out. Test: `kernel/starved_page_holder.py`, which gave 2,192 zeroes in its first round before.
2. **A renewal forgot a write that had begun while the guard was asking.** It found the kernel's size small, a fill was padded on the strength of that, and the write then raised the size.
   The fix of [W2](W2-old-pages-and-sizes-on-a-healthy-node.md) made such renewals common. The write's end is now allowed for again afterwards (`Copies::allow_extension`).
   Until then, this hit two copies during about 7,000 appends. No test shows it at will.

By reading, a third: when the wait for such a caller was given up after a second, the pages that it could still clear were left in place. They are now dropped before a notice or a write raises the size.
With all three cures, none of 456,000 copies during 5,600 appends was wrong under that load.

A `read` into a mapping of such a page gave `EFAULT`, since no reading call was repeated. Reads of regular files now are (`and_a_read_into_a_mapping_does_not_fail_either` in `resizes.py`).
Those of sockets and devices are not, for they may have thrown their bytes away.

A traced program's `SIGBUS` is now among the known issues (`record/traced_load_races_truncation.py`, which did not show it in its one run).
Reading `guard/repetition.rs` found no way to carry out a call twice or to swallow a signal: a real fault only comes again. Two suspicions were not run.
A thread that is caught for a read ahead of one page may be in another call by then, such as `epoll_wait`, which then returns `EINTR`. And a hold that begins just then misses that thread.

## A mapping as the buffer of a call: open
[The fourth check of the promises](../promise-checks.md) wrote 6,000 bytes from such a mapping to a local file, on a healthy node, and the `write` returned 4,096. `outside/write_from_a_mapping.py` shows that within a few hundred writes,
also at 93debf7. The call has done part of its work when the fill fails, so it has no error that the guard could turn into a restart.
That cause was read and not traced, and no fix has been tried. `tangle.py` also got `EFAULT` from a `pread` into such a mapping, in 2 of 513 sets, before the guard restarted that call too.

## What is left
The fill must fail, as "Is the failure of that fill forced?" shows: waiting is for ever, and an answer would give `sendfile` zeroes. What is left is who sees the failure.
- *A program that is being debugged, and a worker of io_uring.* Linux forces this. No error number makes it ask again, a thread can have only one tracer, and such a worker never returns to where a tracer could restart it.
- *A read from a socket.* Forced too, since the bytes may have been thrown away when the copy failed.
- *Calls of 32-bit programs and on other processors, and a `write` that ends early.* The guard could restart or finish these. That has not been tried. Each gives an error or a short count, and no wrong byte.
