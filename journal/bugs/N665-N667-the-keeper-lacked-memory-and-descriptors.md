# N665, N667: the keeper lacked memory and descriptors

Both were found by an independent test under stress, at `40c8c4e3`.

## N665: node and keeper stood still when memory was short
**How it showed.** A render took all but 18 MiB of a machine. A program there that had called `mlockall` loaded old bytes for seconds after another machine's `fsync`.

**Cause.** Linux evicted the code of both processes, so the lease ended and nobody swept.

**Fix.** A keeper that has `CAP_IPC_LOCK` locks all of its code in, and its other memory as it is used (`keeper/residence.rs`). The node runs the same file, so its code stays too.
`mlockall` alone would not do. With `MCL_ONFAULT` it leaves out the code of a lapse, which may never have run. Without, it would fill 300 MB of shared memory.

**Cost.** About 33 MiB of each machine cannot be evicted. The node's own data can still be swapped out, which may cost it its lease, and no right answer. The units got no `MemoryMin`, which needs the same in their slice.

**Test.** `keeper_stays_in_memory.py` looks at the keeper's mappings. It does not starve the machine, since the outcome would then depend on the host's disk.

## N667: calls at the bar gave `EPERM`
**How it showed.** With over 1,000 copies waiting for a paused node, further ones and plain reads gave `EPERM`.

**Cause.** Each held call takes a descriptor, and Linux denies one whose event cannot be read. The keeper had systemd's soft limit of 1,024.

**Fix.** It raises that to the hard limit, which is 524,288 under systemd. It notes its highest descriptor in a spare field of the shared memory, so that a keeper which replaces it answers all those calls.

**Cost.** Two system calls for each held call. The layout's version stays. Beyond the hard limit, or with no thread to be had, a call is still refused.

**Test.** `copies_beyond_the_keepers_limit.py`. None has a keeper replaced with over 1,024 calls held.
