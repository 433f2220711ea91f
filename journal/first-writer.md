# A directory is managed by the node that made it

## The problem
At 1 Gbit/s the slowest 1% of 5 MB saves took 89 ms, where wire time is 50 and the aim was 75. We stamped every step of every save, in all
24 nodes, on one clock. The data was not the cause. The three rounds to the manager were.

| Mean ms, disks in memory | create | to the first byte | sending | to the last receipt | commit | rename | all |
|---|---|---|---|---|---|---|---|
| All saves (half have no rename) | 5.2 | 3.7 | 44.5 | 6.6 | 5.6 | 5.5 | 69.4 |
| The slowest 4% | 8.7 | 5.1 | 46.2 | 7.2 | 8.9 | 9.0 | 86.5 |

A round is four trips: to the manager, to its followers, and back twice. Each waits in its sender's queue and at its receiver's switch port.
The followers are the quickest two of four, so they matter little. The manager is the same node every time, and two nodes in three are loading packs.

## Options
Each was a switch in one running peak of 24 nodes, except the last, which is a run of its own. Disks were in memory, on 24 cores of a busy host.
The two halves of the table are two builds.

| | Save p50, ms | p99 | Slowest reader, MB/s |
|---|---|---|---|
| As it was | 66.6 | 84.1 | 83 |
| The pacer looks twice as often, so that senders' queues are a third shorter | 64.7 | 82.9 | 82 |
| A manager halves its read window for 100 ms after a commit | 64.0 | 79.7 | **65** |
| **The writer is the manager** | 58.4 | 72.3 | |
| As it was, later | 65.0 | 83.8 | 87 |
| The pacer looks twice as often | 65.5 | 83.6 | 91 |
| A manager halves its read window for 8 ms after any change | 63.8 | 82.0 | 83 |
| ... for 4 ms | 65.1 | 85.1 | 90 |

A shorter window buys the writer less than it takes from the reader. These were not built:
- **Managers on nodes that are not loading.** In one run a create took 8.2 to 9.1 ms with a reader for manager, 7.5 with another writer, and 6.2
  with an idle node: a writer's queue is nearly as bad as a reader's port. Every render wave would also move hundreds of shards, and drop their tokens.
- **A file in its writer's shard.** The commit would be local, but the create and the rename would span two shards.
- **Fewer rounds.** Each is there for a promise (`saves.md`).

## Chosen
`mkdir` asks for a shard that its own node leads (`client/changes/first_writer.rs`), as xFS did for files. A round is then two trips, and takes 2.4 to 2.9 ms
instead of 5.0 to 5.7. In the slowest saves it takes 3 to 4 instead of 8 to 9.

The danger is a node that makes everybody's directories, and so becomes the server that we do not have. A node therefore keeps one directory of a
burst, and waits a second longer after each that it keeps. Our first rule kept only the top of a `mkdir -p`, where nobody works. Now the
first child of a kept directory is kept too.

**It helps only those who make their own directories.** The benchmark's writers always have. Where a pipeline makes them, saves are much as before:
`--shared-setup` measures that, and `docs/benchmarks.md` gives both. Runs with a fault always use it, or no writer would need the victim.
The council may also move the shard later, for balance, and then the gain is gone.

The stamps and switches were throwaway code. The benchmark itself prints the mean time of each call, in all saves and in the slowest.
