# N613 and N654: a node on XFS exceeds its capacity

Found by independent tests of the core and of the operator's tools, at `40c8c4e3`.

The file of fragments grew by writes at its end, and XFS allocates ahead of those, by up to the file's size. The node then took those blocks for another program's.

A batch now sets the file's size before it writes. A node of 160 MiB took 264 MiB before, and takes 151. It costs one `fstat` for each batch, and one `ftruncate` for each that grows the file, under the same `fsync`. That was not timed.

`storage/xfs_exceeds_the_capacity.py` shows it.
