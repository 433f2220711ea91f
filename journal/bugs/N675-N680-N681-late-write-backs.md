# N675, N680, N681: write-backs came after the node had stopped waiting for them

**Who found them.** An independent test of the mount on Linux 6.1 and 6.12.

**How they showed.** Each needs no fault, only a job that waits for a core after its `ftruncate` or `close`.
- N675: another machine's confirmed store is undone, in 8 of 8 tries.
- N680: an unlock returns before the stores under that lock are saved, in 7 of 10.
- N681: stores are dropped with `EIO`, in 3 of 5, since the late page differs from its witness.

**Cause.** Before Linux 6.16 a write-back is a copy, and its page is clean and can be dropped as soon as that is in the inode's queue. `fuse_set_nowrite` holds that queue back until its caller has run again.
The node allowed for that only while it had a truncation's request in hand. But `close`, `fsync`, `fallocate` and direct I/O hold the queue too, and send nothing meanwhile.

The project's model of Linux had no copies: a drop waited for the write-back on every kernel. With copies and a caller that stands still, it showed the same loss at a clean stop, after a lapse, and at another machine's `open`. An older test, `stores_outlast_truncations_on_every_machine`, then failed too.

**Fix.** The node asks the kernel whether any copy is left, and has no time limit. [The decision](../collecting-write-backs.md) has the options and the cost.

**Tests.** `write_backs.rs` in `lab/kernel` stops a truncation, a `close` and an `fsync` at each step. The scenarios of `write_backs.py` run on 6.1 and 6.12 in `make test-long`. The model has no witnesses, so only those show N681.
The model first showed N675 only when the machine filled another page before the late copy came. That ends the pin, so the copy is compared with the other machine's save. Which of the two ways the real kernels took was not traced.
