# N631: a directory of a snapshot gave `ESTALE` after a large listing

Found by an independent test with a studio's programs, at 40c8c4e3.

**How it showed.** Somebody looks at over 100,000 directories of history, which is 820 in each snapshot of the default schedule. Six of ten shells on that machine then got `ESTALE` in the snapshot's directories in which they worked.

**Cause.** `history/browser.rs` evicted ids that the kernel still had. They were hashes, and could not be resolved again.

**Fix.** An id is now the last 20 bits of its inode, and 43 bits of a hash of the rest, the snapshot and the directory whose `.snapshot` it is in. One entry of 80 bytes stands for such a family of a million inodes, and stays while the kernel has any of them. The attributes are only a cache.

Two other cures were considered, and not built. An entry for each id until its `FORGET` would grow with the kernel's caches, to gigabytes. To have the kernel drop idle names needs `FUSE_NOTIFY_PRUNE`, from Linux 6.18, since the older notice detaches a working directory too.

**Cost.** A call on an inode whose attributes have been evicted asks its manager once. An id from before a restart passes for another family's with a chance of one in 2^43 for each family in the table, where it was one in 2^63 for each inode.

**Tests.** `an_id_lasts_until_it_is_forgotten_however_many_follow`, and the case `snapshot_directory_goes_stale.py`, with five clean runs.
