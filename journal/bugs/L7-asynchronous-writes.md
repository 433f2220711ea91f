# L7: an asynchronous write truncated others' saves, or was stored shuffled

**Found by** the first audit of the code, in its parts on writes and locks, and on the mount and the kernel.

**How it showed.** A write through AIO failed with `ENOSPC`, and 4 MiB that another machine had saved to the file were gone. And with no fault at all, an append of
8 MiB through AIO or io_uring was stored with its megabytes out of order.

**Cause.** When an asynchronous write past the kernel's end of a file fails, `fuse_direct_IO` calls `fuse_do_truncate` with the kernel's own size. That request has the same
fields as `ftruncate`'s, and the size may be old. No `WRITE` need come first: a bad buffer fails the call too, so a note of failed writes would not be enough.
Secondly, with `ASYNC_DIO` the kernel sent all parts of a write at once, and four threads raced to append them.

**Fix.** A truncation through a descriptor is carried out only if its caller is seen to be in `ftruncate`, or, for io_uring and core dumps, in `notify_change`
(`fuse/calls/placement.rs`). The kernel ignores the refusal of its own. A node that may not look at the caller refuses the first truncation after a failed write, if that is to a size
which the kernel could have. `ASYNC_DIO` is no longer offered, so the parts of a write arrive in order.

**Tests.** In `lab/posix/scenarios/appends.py`, through both AIO and io_uring: `a_long_asynchronous_append_keeps_its_order`, `a_failed_asynchronous_write_truncates_nothing` and
`nor_does_it_undo_a_truncation`. All three fail at `d214d2e`. `a_program_may_truncate_after_a_failed_write` shows that the refusal goes no further. The scripts are under L7 in `lab/bugs/cases`.

**Cost** (reasoned). `io_submit` waits for each request, so AIO has a depth of one for each thread. No format changes.

**Left.** On a node that cannot see its callers, a write that fails without a request, as with a bad buffer, could still truncate to an old size. [L27](L27-unseen-appends-overwrite.md) has the cure.

## Review
The code was read against each way in which a truncation with a handle can arrive, and the scenarios and scripts were run again, with AIO's flags now being read. Nothing was found.
