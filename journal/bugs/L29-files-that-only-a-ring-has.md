# L29: a program that had a file only in an io_uring exited before its writes were saved

**Found by** whoever ran the original reproductions again, and tried shapes near them. The records give no other role.

**How it showed.** A program registered a file in an io_uring, closed its descriptor, overwrote some bytes and exited with 0. Another node then read the old bytes, and a crash in the next second would have lost the new ones.
So it was with a file that the ring had opened without a descriptor.

**Cause.** A program waits for its saves in the `FLUSH` that each `close` of a descriptor sends ([L3](L3-exit-did-not-wait.md)). When a ring lets go of a file, Linux sends only a `RELEASE`, for which nobody waits.

**Fix.** A write through io_uring is saved before it completes, unless its handle is sure to have a `close` to come (`fuse/calls/unconfirmed.rs`). That is so if it was opened with a descriptor, and has not been flushed since.
Kernel threads, such as those of a loop device, are left out: they stand for no program that could exit, and ask for `fsync` themselves.

**Test.** `writes/registered_files.py` shows both ways without the fix.

**Cost** (reasoned). Each such write takes a commit, as writes through io_uring at the end of a file already do. So it does after any `close` of a copy of the descriptor, as by a child. Each open for writing reads `/proc` once more. No format changes.

## Review
**Found:** a `close` could overtake a write through io_uring that had been left to it, as while the write waited for its manager. The program then waited for its write, and exited with 0 and with that write unsaved.
Such a write now looks again once it is in the buffer, and is saved if the `close` has come meanwhile. `writes/closed_amid_a_ring_write.py` fails without that. It costs one commit for such a write, and no format changes.
