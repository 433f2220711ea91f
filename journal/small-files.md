# Small files

A scene has thousands of layers of a few hundred bytes, behind search paths full of misses. Almost none of the time goes
to bytes. It goes to round trips: to a manager, and between the kernel and the node.

```
scripts/bench-small-files --rig RIG --systems larkfs,moosefs creates tree
scripts/bench-small-files --nodes 96 --link 200mbit frames "frames --size 100KB" "frames --size 4KiB"
```
Clusters have 12 nodes with uncapped links unless it says otherwise, on one disk. Every file is read back and checked.
A range is over three runs, with the systems in turn.

## Walking a tree
Files of up to 4 KiB live in their inode, a listing brings its inodes along, and a walk lists subdirectories ahead of
itself (`client/metadata/predict.rs`). So a cold walk asks about once for each directory, and a repeat asks nothing.

5,000 files in 250 directories, at 84be50d, on 8 cores of a very busy host. The three figures are three runs.

| seconds | larkfs | MooseFS | ratio |
| --- | --- | --- | --- |
| cold walk and read | 3.98, 2.36, 1.97 | 20.4, 14.1, 14.0 | 5.1, 6.0, 7.1 |
| again | 1.16, 1.24, 0.82 | 7.18, 2.33, 5.59 | 6.2, 1.9, 6.8 |
| cold, by name and behind two misses each | 5.76, 5.64, 3.03 | 25.4, 11.9, 21.0 | 4.4, 2.1, 6.9 |
| again | 2.99, 2.62, 1.91 | 10.8, 3.70, 13.9 | 3.6, 1.4, 7.3 |

A busy host flatters us, since MooseFS waits for more wake-ups. On a quiet 32-core machine (`703f7be`, two runs) the cold walk took 1.11 and 1.13 s
against MooseFS's 4.2 and 5.1, and the cold search 1.86 and 1.81 against 6.6 and 8.5. Before the polling below, the walk took 1.6 to 2.4 s on a quiet 8-core machine.
One later pair of runs there, when the machine under it was losing time to others, gave 7.3 s without polling and 10.4 s with it.

In those runs the walking node sent 1,136 to 1,258 TCP segments in the cold walk, and 8, 2 and 0 in the repeat. In the repeated search it
sent 283, 0 and 26, and then 332, 4 and 2 in as long a time with nobody using it: it is a manager and a store too. Counting the client's own
calls to managers instead (`bench tree --counter`, with `larkfs meters`; five nodes, one run) gave 259 for the cold walk, 574 for the cold
search, and none for either repeat. The cold search has since come to ask twice as often ([metadata.md](metadata.md)).

### What is left is the kernel
At first the repeat took nearly as long as the cold walk (1.6 to 1.9 s against 1.8 to 2.2 s), with nothing on the network. A
trace shows four requests that the caller waits for in each file: open, two reads and the flush. Each cost about 80 µs,
nearly all of it in waking two idle cores.

| Option | |
| --- | --- |
| `FOPEN_NOFLUSH` on read-only opens | Saves one of the four. But the flush is how we hear that a `close` has released `fcntl` locks. Not built. |
| Read through the page cache | Gives torn reads (page-cache.md). |
| Poll for the next request, yielding the core | Written, and dropped unmeasured: on a busy machine a yield can lose the core for milliseconds. |
| **Poll for 100 µs, for as long as that catches requests** | Chosen (`fuse/readers.rs`). |

One open, two reads and a close, in µs: the median of 15 batches of 500, with the builds side by side and in turn, on 8 cores of a
busy host.

| | sleeping (6f0f55a) | first try | kept (84be50d) |
| --- | --- | --- | --- |
| cores otherwise idle, or running idle-priority work | 607 | 157 | 157 |
| the node's processor time for that | 171 | 138 | 141 |
| a busy loop on every core | 125 | 152 | 129 |

I expected polling to cost processor time. It saves some, because sleeping and being woken cost more. On full cores the caller
tends to share our core, where polling only delays it. The first try did not notice, because it counted a request that was already
queued as a catch.

### What the kernel's timeouts are worth
Without them the mount would be simpler, and exact even across a sleep (mount.md). A quiet 8-core machine, data in memory:

| | a3321ae: 50 ms, assuming a prompt caller | 6f0f55a: 50 ms, assuming nothing | 6f0f55a with no timeouts |
| --- | --- | --- | --- |
| cold walk (s) | 1.68, 2.19, 1.81 | 1.59, 2.38, 2.06 | 8.32, 9.61, 8.27 |
| cold search (s) | 3.42, 3.94, 4.26 | 3.10, 4.30, 3.79 | 11.6, 15.0, 11.7 |
| `bench fresh`: saving 4 KiB that another node has open, p50 (ms) | 0.59, 1.11, 0.76 | 1.36, 2.10, 1.39 | 1.55, 1.91, 1.54 |
| `bench republish`: overwriting what 11 nodes have open, p50 (ms) | 3.9, 5.4, 5.2 | 6.5, 8.7, 6.6 | 6.0, 8.0, 7.0 |

So following each reply costs nothing that shows, and doing without timeouts would cost a factor of four, and lose to MooseFS.
The last two rows are the price of following growth: one more round of recalls in a save of a file that is open elsewhere.

## Durable creates
A create is two Raft entries, one for the name and one for the bytes, and each is on three disks before its answer. The
first cannot wait for the second, because a name must be durable and visible when `open` returns (client-writes.md).

Creates of 4 KiB a second, with `fsync`, each client in its own directory. A quiet 32-core machine, the systems one after another; three runs on each, but one on Ceph.
"Now" is just after `01a0193`.

| clients | larkfs at `d4aea34` | larkfs now | MooseFS | Ceph |
| --- | --- | --- | --- | --- |
| 1 | 330 to 359 | 364 to 406 | 295 to 344 | 117 |
| 4 | 853 to 934 | 1,030 to 1,050 | 980 to 1,150 | 352 |
| 12 | 1,730 to 1,930 | 2,320 to 2,350 | 2,570 to 2,880 | 795 |

One client is ahead of both. Ceph was once measured at 512, which we do not reach, and which it did not reach here. Gluster was not run.

**Twelve get six times as much, not 12, and are behind MooseFS,** whose chunkservers make no syncs. We thought that the one shared disk was the whole
reason. It is not: with the disks in memory one client makes 673 a second and twelve make 4,545, which is 6.8 times. One client has twelve idle nodes to itself, and
twelve keep each of them busy as a follower of the others. That load on a node is the same in a cluster of any size; [metadata.md](metadata.md) has the growth from there on.

| One create, from one client | |
| --- | --- |
| requests that the caller waits for | 6: the directory's attributes, lookup, create, write, fsync, flush |
| questions to a manager | 0.02: the listing is held |
| Raft rounds, messages, syncs | 2, 20, 10 |
| time | 2.3 ms, of which the two syncs in a row are 1.0; the rest is mostly some twenty threads being woken in turn |

Neither round can go without breaking a promise. A third of the syncs and messages can, and that was no quicker (metadata.md).

## One directory for all
96 nodes at 200 Mbit/s save 20 frames each, back to back. The same machine and commit:

| frame | p99 in separate directories (ms) | p99 in one (ms) | ratio |
| --- | --- | --- | --- |
| 1 MB | 216 to 264 | 156 to 177 | 0.59 to 0.82 |
| 100 kB | 97 to 134 | 64 to 86 | 0.55 to 0.85 |
| 4 KiB | 66 to 75 | 123 to 127 | 1.68 to 1.90 |

One directory does well because nothing in it is locked: changes follow each other into Raft, and share its syncs. That sharing is
probably why it even wins here, where all nodes have one disk. No writer holds the listing, so none is recalled.

At 4 KiB the target of 2 is only just met, and the median is four times as long (92 ms against 23). Those bytes are in the inode, so
they cross the manager's link four more times, and 96 such files need 63 ms of it. A writer that sees a crowd could put them in
segments instead. That was drafted and not kept: it is a guess about the directory in the write path, it makes every later read of such
a file cost a fetch, and at 10 Gbit/s the 63 ms are 1.3.

## A million names
Five nodes made 1,000,000 empty files in one directory in 1,055 s, and one of them listed it in 5.4 s (a3321ae, 8 cores, one
run). The kernel locks a directory for each create, so a node makes one at a time however many threads it has.

## The long runs
`make test-long` passed as a whole just before 84be50d, with the first try at polling. It was one run of 46 minutes with its
build, on 8 shared cores, with data in memory.

| | |
| --- | --- |
| fsx, 8 files of 125,000 operations on one mount | 1,334 s |
| a million names | 2,345 s, listed in 3.3 s |
| Blender with a node killed | the same picture |
| dbench on three nodes | no error |
| the short scenarios, pjdfstest and the programs, through 42 kills and pauses | all pass |
