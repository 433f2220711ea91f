# The lab: 1,000 capped links on one host, and a benchmark that outlasts a hung mount

## A router, not a bridge
**Problem.** Each node needs its own capped link that can be cut silently, at up to 1,000 nodes.

**Options** (reasoned; only the last was built).
- One bridge. It holds at most 1,023 ports and floods every ARP question to all of them. The host has one neighbour
  table for all namespaces: nodes that all talk would need a million entries, against a default limit of 1,024.
- A bridge with static neighbours: no flooding, but still a million entries to install.
- A router namespace. Each node has a default route and one permanent neighbour: 2,000 entries in all, no ARP, and no
  host setting changed. A cut is an nftables rule on addresses, so one-way and partial cuts cost nothing more.

**Measured** (32 cores, one run, a shell script standing in for `larkfs`, so this is the lab's own cost): `up` of 1,000
nodes with links took 16.2 s, and `down` 1.7 s. Throughput through the router was not compared with a bridge's.

## A hung mount must not hang the report
**Problem.** A call that a paused FUSE daemon has taken cannot always be interrupted, so its process may be unable to exit.
A child started while files are open closes its copies, which flushes them and can block as well.

**Chosen.** The workload runs in a child process, and the parent prints the report and leaves. Clients log into shared
memory, so a pending call is reported with its time so far. The fault's shell starts before any file is open.

**Measured** (one run): MooseFS, 12 nodes at 200 Mbit/s, a writer paused at second 4 of 15. The command returned while
the victim's fsync was still stuck (15.5 s), and showed that another node's fsync had waited 12.9 s.

## What the peak counts
- A pack counts only if it is new to its reader. So only mounts that will not read publish packs, and each reader takes
  each pack once. Fast readers can exhaust `--pack-budget`; that flatters saves, so the report says when it happened.
- A scene's bytes are made before its timer starts. A pack is checked inside its timer, as it is read: reading and
  checking a file in the local page cache ran at 2.4 GB/s on one thread (one run, development profile, a busy host).
- A victim may fail or hang after the fault. Its wrong bytes, its errors before the fault and its lost saves fail the run.
