# W18: appends through io_uring are refused amid another machine's

**How it showed.** In [the fourth check of the promises](../promise-checks.md), about one in twenty appends through io_uring with `RWF_APPEND` gave `EAGAIN`, on healthy nodes that shared a log. Two machines that append without pause
had 137 of 400 refused, at 555469e and at 93debf7. D45 says that calls wait and do not fail. No refused append landed, and appends with `O_APPEND` were never refused.

**Cause.** It is the price of [L8](L8-append-flags.md). The kernel does not pass the flag on, and the ring's entry may have been used again, so the node cannot be sure that the write is an append.
It commits the write only where both readings agree, and refuses it if the file has grown.

**Open.** Every cure that was found would trade this error for a write in the wrong place. These steps are from Linux's source, and were not tried:
1. Two kernels can both place an append at the same end before either node hears of it, since `fuse_direct_write_iter` sends no request before `generic_write_checks`. So one of the two must go elsewhere, or fail.
2. That request equals, in every bit, a plain write that was aimed at the end of the file ([L8](L8-append-flags.md)). Such a write must not go elsewhere.
3. The kernel cannot be made to place it again. A write that extends its file is waited for by its worker (`io->blocking` in `fuse_direct_IO`). `io_rw_should_reissue` repeats nothing that ends in a worker,
   and `io_wq_submit_work` takes `EAGAIN` for final. Both make an exception only for polled rings, which a FUSE file cannot use. Nor can the guard trace a worker, as it does a thread whose call it repeats.
4. Only the ring can tell the two apart, and a program may overwrite an entry once it has been submitted. The node could move the write if the ring has an append of the very same bytes, and no other write to that file.
   That would be right for nearly every program. But it would misplace a plain write whose entry has been reused to append those bytes, and would still refuse an append whose entry has gone. A clear error is better than that guess.

Undoing L8's cure would be worse, since those appends then overwrote each other's saves.

**Test.** `outside/ring_appends_are_refused.py`. The `EINTR` that the same check found after a pause is fixed, and is in L8's entry.
