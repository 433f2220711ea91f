# A peak that makes the calls of real programs

## The problem
The peak wrote and read in calls of 1 MiB, each writer made its own directory, nobody read a scene, and readers could run out of packs. Traces of Blender, USD, OpenImageIO and
ffmpeg show something else: writes of 4 to 13 KB, often through `O_RDWR` with a header patched last; saves by temporary file, `chmod`, `close` and `rename`, with no `fsync`;
texture caches that read 8 KB at a time; and mappings. So the benchmark hid what a studio would notice most.

## What it does now
Each artist saves in four ways in turn (`lab/bench/src/saving.rs`). Each render reads a pack's files in four ways (`reading.rs`), and between packs maps the newest scene of
some artist. Another node makes the directories, and a pack's files are of uneven size. `--plain` gives the earlier shape.

| Question | Choice | Why |
|---|---|---|
| How does a render check a scene that may be replaced at any moment, on another machine? | The first eight bytes of all test data are its seed. | No table has to be shared. Whether the version is fresh is the checker's business, not the benchmark's. |
| What if packs run out? | With `--link`, enough are published. Otherwise readers go round again, and those bytes are counted apart. | Stopping flattered the saves. Counting the second round would flatter a system with a large cache. |
| Who kills a node? | The scripts that own a cluster, by default. | `larkfs-lab bench` runs on anybody's mounts, and must not kill anything unasked. |
| How is a mapping read, if its node may die? | With `process_vm_readv`. | A plain load would end the whole benchmark with `SIGBUS`. |

## What it shows
`7234451` on a quiet machine of 32 cores, built without link-time optimisation: 24 nodes at 1 Gbit/s, 5 MB saves and 200 MB packs, 8 s, no death. Three runs.

| Over wire time | `--plain --shared-setup` | Default |
|---|---|---|
| Save p99 | 1.93, 1.72, 1.75 | **5.80, 5.36, 6.33** |
| Pack p99 | 1.74, 1.54, 1.61 | **2.12, 2.16, 2.54** |
| MB/s | 1,751, 1,924, 1,887 | 1,235, 1,232, 1,138 |

The slowest saves are all those in calls of 4 KiB, whose median is 204 to 238 ms against 65 to 72 in calls of 1 MiB. A call costs about 40 µs on an idle host and 150 µs at the peak.
I had expected to gain from sealing segments sooner, so that the link need not wait for a slow writer. That can save at most 25 ms of the 290, so I did not build it.
[small-calls.md](small-calls.md) has what was tried instead, and [write-behind.md](write-behind.md) what worked.
