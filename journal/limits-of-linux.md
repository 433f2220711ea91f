# Limits of Linux that concern names, locks and `sync`

## The problem
These rows had stood among the known issues for several rounds, each with failed cures. A row that can never close hides those that can.
A review argued that each is forced by Linux. A second model checked each argument against the source of 6.1 and 6.12, and looked for a cure that the review had missed. Nothing was run but the existing tests.

| Id | What the source shows | Cures that were considered |
|---|---|---|
| W49 | `fuse_sync_fs` (fs/fuse/inode.c) returns 0 unless `fc->sync_fs` is set, and in 6.1 and 6.12 only `virtio_fs.c` sets it. | [syncfs.md](syncfs.md) built or probed three. Each makes every `sync` on the machine wait for a frozen node, or serves only some kernels. Saving each write before its answer would cure it, at the price of a round trip and a disk's sync for each call. The mount already asks for `FUSE_HAS_SYNCFS`, which later kernels have. |
| W12 | `fuse_dir_operations` (fs/fuse/dir.c) has no `flock` and no `lock`, so fs/locks.c keeps the lock in its own kernel. | No request is sent, so there is nothing to wait in or to refuse. |
| W41 | `fuse_dentry_revalidate` calls a name invalid for every answer but the same inode, `EINTR` or `ENOMEM`. `d_invalidate` (fs/dcache.c) then detaches all mounts below that entry, wherever it has been moved meanwhile. | The same inode is a false answer, which [was tried and overwrote a save](bugs/W41-a-move-unmounts-what-is-below.md). The two errors reach the program, and would fail a `stat` on every machine that meets a move, to spare the few that have a mount there. |
| N26 | `do_loopback` (fs/namespace.c) only walks the path and takes a reference, so the server sees a lookup like any other. | Keeping every replaced file until the kernel forgets it keeps its room for as long as any machine has its name cached. The program gets an error, and no wrong bytes. |
| W25 | `truncate_inode_partial_folio` (mm/truncate.c) clears the page's tail in place, whoever else has a reference to it. | ext4 does the same. The mount sweeps that page first, which is better than a local disk, but a store can bring it back. |
| S2 | `invalidate_inode_pages2_range` takes `folio_lock`, which has no timeout and lends no priority. | The node lends a nice value, which counts only within a control group. The save could only go on without the page dropped, which is a wrong answer. |

## The choice
Each is now under its own heading in docs/limits.md, and its test has the mark `limit`. The test still runs, so that a kernel which lifts the limit is noticed.

## A wrong guess
W12 also named a failing read of one's own appends on a full cluster. That is K53, which is no limit of Linux, and keeps its row.
