# The checker's lost verdict at 1,000 nodes

**Problem.** In one peak at 1,000 nodes, at `9907609d`, `larkfs-lab check` failed, and nobody knows what it said ([scale.md](scale.md)).
`scripts/scale` printed only the last line of a verdict, and a later run deleted the records to make room for its own.

**What is kept now.** `larkfs-lab check` and `check judge` write a file `verdict` beside the records, with the command line, the faults and every
violation. `scripts/scale` gives each run a directory of its own, with its output, the nodes' logs, the records and the verdict, and removes it only
if nothing failed. `make test` copies the output of a failing run aside. A simulated history needs no keeping, since its seed and commit replay it.

**What it could have been.**

| Guess | For and against |
|---|---|
| The race over the kernel's copy of an inode ([kernel-copies.md](kernel-copies.md)) | That build had the race and its checker looked for it. The cure, `fde71098`, came seven minutes later. |
| A recorder was on one of the two healthy nodes that lost their leases, and its lost lock counted as an error | The script excuses only the two nodes that it kills. But 8 of the 998 others record, so the odds are about 2%. |
| Something that only 1,000 nodes bring out | 21 later runs passed. It cannot be ruled out. |

The checker uses ten mounts however large the cluster is, so the first guess needs starved processors and not a thousand nodes. That made it cheap to try:
the same step on 24 nodes, held to four cores of a busy host, with each build's own checker.

| Build | Runs that failed | Violations |
|---|---|---|
| `9907609d` | 5 of 5 | `Permissions` in all five, once or twice each; the seven that were printed were on files that other calls were using. `Copies` in two, once and 275 times; those that were printed followed a truncation elsewhere |
| `717ec9e0` | 0 of 5 | none in a million calls |

No lease was lost in any of them. Both symptoms are those of the race. So that build fails this step by itself for that reason, and the lost verdict was
very probably the same. It is not proof: a run can fail for two reasons.

**To repeat the real conditions,** on an otherwise idle machine of 32 cores, as root, with the directory on its disk:

    cargo build --release --workspace && scripts/scale --nodes 1000 --cache 16MiB --dir /var/tmp/scale deaths

Two later tries of that command did not get a cluster. With 46 GB free, the disk was full at the 875th node. With 75 GB, the lab panicked as it started a thread; probably 1,000 nodes and their keepers need more than Linux's default of 32,768 process ids.
