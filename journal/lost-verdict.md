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

## Three runs at 1,000 nodes
That disk was filled by the nodes' ballast, which is a sixteenth of `--capacity`. With `--capacity 192MiB` the step fits a machine of 32 cores, 64 GiB of memory and 32 GiB of disk. Raise `kernel.pid_max` and `fs.fanotify.max_user_groups` first. These ran at 4f3068ff.

| Run | Calls checked | Verdict | Longest call of the peak | Healthy nodes lost leases (B7) |
|---|---|---|---|---|
| 1 | 202,407 | Every promise held | 91 s | Yes |
| 2 | 199,270 | **469 violations,** in two files | 19 s | Yes |
| 3 | 192,619 | Every promise held | 18 s | No |

The second is N505, a bug of twins, which did not exist at `9907609d`. Only its verdict was kept, but a file's digest is the exclusive or of its words' digests. So we could search for the range that explains the difference.
In all three digests of one file it was the last page of a write, which a hole should have cleared. That led to `hide_hole`, and to a case that needs no fault: 186 holes of 200 kept old bytes with a twin, and none without.
The other file's verdict lacks its early edits, and was not decoded. It too ends with a hole beside a reader. The step has not been repeated since that fix.
