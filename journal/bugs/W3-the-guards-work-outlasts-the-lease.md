# W3: the guard's work outlasted the lease

**Found by** the first audit of the code, in its part on the mount and the kernel. The journal or the guides had already admitted a part of it.

**How it showed.** On a paused node, a mapping of 10 GiB gave old bytes for 0.8 s after another node's `fsync`. A `sendfile` stopped at the old end of a file whose last page was dirty.
With 1,000 such files, so did that of a clean file, for 9.5 s.

**Cause.** The guard has 300 ms, and nothing bounds its work. A file with a dirty last page cannot be inflated at all, and the clean files waited behind those.

**Fix.** The guard begins by declaring every file *exposed*, and takes each out as it becomes safe: for mappings when its pages are gone or locked, and for copies when they are gone and it is inflated (`guard/hold.rs`).
If any is left after 50 ms, the programs that use it are held as for [L14](L14-dirty-pages-of-a-paused-node.md). So what must fit in the lease is the search for programs, and not the work on pages.
The same is done when the node has died. Clean files no longer wait for dirty ones.

**Tests.** `kernel/paused_mappings.py`: `large`, `dirty_last_page` and `many_dirty_files`. The planted bug `programs-not-held` takes the hold out.
By hand, a mapping of 10 GiB gave `SIGBUS`, and no old byte, after its node had been killed and restarted at once.

**Cost** (reasoned). At a lapse that takes over 50 ms, programs that have the slow files mapped stand still until the pages are gone. Most would have waited for a page anyway. No format changes.

## An appender's position near 2^63
**How it showed.** On a paused node, an append left its descriptor at the inflated size. It took a descriptor that had got `O_APPEND` from `fcntl`, the flag `RWF_APPEND`, or more than about 256 open logs.

**Cause.** The guard keeps appenders from an inflated size by holding the inode's lock. It can do that only for the files that it knows to have appenders, at one thread each. Other appends were put in the right place, and succeeded.

**Fix.** No write at the inflated end succeeds any longer. It waits until the kernel has the true size, and is failed with `EINTR`. The guard catches the thread and has the kernel restart the call, as for [W10](W10-failed-fills.md).
Locking every file that is open for reading and writing would have made `fsync` and `ftruncate` wait where they cannot be killed, and would still have needed a bound.

**Tests.** `kernel/appends.py`: `position_after_fcntl` and `positions_of_many_logs`. `record/stale_on_absent_node.py pause_node append_position`. In `lapses.py`, `so_do_appends_that_the_node_could_not_foresee` makes raw calls, and so would see `EINTR`.

**Cost** (reasoned). Such an append waits for a node that is cut off, where it used to be buffered. A thread that cannot be traced gets `EINTR`, with nothing written. Linux checks `ulimit -f` before it asks the node, so that limit still refuses such an append. No format changes.

## Review
Two exceptions in docs/semantics.md were wrong answers, and have now been shown. A record that ended at 1,020 left its descriptor at 20, because another machine had appended while the node was paused.
And one byte was refused with `EFBIG` under a limit of 1 GiB.

The first is partly cured. A descriptor's first `write` that appends under a new lease is checked against the file's size, and is made again if it went by an old one (`calls/positions.rs`).
That includes one that has waited for the node to return, as the first after an `fsync` does. It costs one question for each such descriptor and lease (reasoned).
Test: `position_after_an_append_during_a_pause` in `kernel/appends.py`, which failed before.

Later that check was extended to `writev` and `pwritev2`, and to a synchronous append that comes before the node has a lease again. Its save would wait for that lease anyway.
`position_after_a_writev_during_a_pause` and `position_of_a_synchronous_append_during_a_pause` fail without this.

## Review of the pages
The three cases were run again on a busy host, and passed. The bound is now the search for programs, whose limits are under [L14](L14-dirty-pages-of-a-paused-node.md).

## What is left
The kernel sets the position to its own size of the file plus the count in the reply (`fuse_direct_io`), and a reply has no field for an offset. So a position is right only if the append lands where the kernel placed it, or is made again.
- **Another machine resizes the file before the append is saved** (`position_after_an_append_that_overtakes_a_buffered_one`), or did while this node was away and the append is buffered before its return. This is not forced, and no cure was tried.
  Every append would have to be saved before it returns, on the condition that the file ends there, and be repeated by `ptrace` if it does not. Each line of each log would then wait for a save, and for a node that is away.
  A busy log could starve one of its machines, and a program that cannot be traced would get `EINTR`.
- **Appends through io_uring and from 32-bit programs, and later parts of a long one,** cannot be made again by the guard ([W18](W18-ring-appends-are-refused.md)). The only other answer is an error or a short count for an append that could be carried out.
- **`ulimit -f`** (`size_limit_in_a_pause`). `generic_write_check_limits` refuses the append before any request is sent, and `fcntl` and `RWF_APPEND` send none that would warn the node. Any size that is large enough to make copies ask can be over a limit.
  Only the inode's lock could stop it, on every file that is open for reading and writing, at a thread each and with waits that cannot be killed. That was not built.
- **`lseek`** reads the kernel's size some time after the node's answer, and nothing bounds that time for a thread without a core. The guard must inflate the file within the lease, or copies would stop at an old end. No cure was tried.

## The position is open again
Refusing an overtaken append was [built and measured](../limits-of-writes.md#refusing-overtaken-appends-was-built-and-is-worse-l8-w3). It failed a third of the lines of a quiet shared log, and was removed.
