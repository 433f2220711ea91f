# Which handles are cached, and which are direct

## The problem
The mount chose at each `open`, by who else had the file open and whether it was busy. A reader of a file that another machine was writing was direct, so that it recalled no writer and met no padding.
But a direct `read` pins its buffer. If that is a shared mapping whose pages are dropped meanwhile, the bytes go into pages that no longer belong to the file.
With no fault and only ordinary calls, `kernel/read_into_a_trimmed_mapping.py` lost pages in 7 tries of 30 (N159). An open handle cannot change its kind, so no later evidence helps.

## Options
These ran at `0b44131a` on Linux 7.3, each behind a switch.

| Rule | Result | Verdict |
|---|---|---|
| As it was | N159. | Removed |
| Every writable handle is direct | Six fixed cases of L13 lost data with no fault, since `fuse_file_mmap` drops all pages of a direct handle. Before Linux 6.6 it cannot be mapped at all. Warm reads through `O_RDWR` took 118 to 202 ms, against 9 to 11. | Rejected |
| Every read-only handle is cached | No page lost in 45 tries. A save of 20 MB beside a follower elsewhere took 134 to 394 ms, against 119 to 173. | Adopted |
| Every write-only handle is direct | 10 MB in uneven small calls took 86 to 104 ms, against 146 to 164. Nothing is in the pages before the node has been asked, so there are no strays and no pieces at a page's edge. | Adopted, if the trial below allows |

So the flags alone decide (`is_direct` in `vfs/handles.rs`). `O_RDWR` with `O_APPEND` stays direct, since a cached append shows at the kernel's end wherever it lands.
The client no longer asks whether a file is busy. Managers still say so, for the nodes of level 7.

## The trial of the kernel
On some builds, io_uring does not advance a direct handle's position, so each write lands on the one before ([L51](bugs/L51-ring-calls-at-the-position.md)). The mount had guessed that from a setting which came with Linux 6.13.
The guess is wrong for `7.3.0-fc-v892`, which has the setting and not the fault, and a distribution may bring the fault to an older number.

Each node now makes one such write as it starts, to a FUSE file that it serves itself and attaches nowhere (`mount/positions.rs`). If the position is wrong, or the trial cannot be made, only `O_WRONLY` with `O_APPEND` is direct.
No kernel with the fault was at hand, so that branch has run only in the model, and on nodes to which io_uring was refused. Debian's 6.1 and 6.12 advance the position.

| Where to try it | Verdict |
|---|---|
| On the real mount | It needs a file, a cluster that takes writes, and an answer for the opens that come first. |
| On a local file with `O_DIRECT` | That is another path in the kernel. |
| **On a mount of its own** | Chosen. Its thread has its own table of descriptors. Otherwise a node that was killed just then would keep the connection open by the very thread that waits for it. |

The first version gave `ENOSYS` for `GETATTR`, so the trial always failed, and the mount fell back in silence. Only a timing that was too good showed it. A unit test now demands that the trial gets as far as a position.

A restarted node cannot know what the trial told its predecessor, so it takes the write-only handles that it inherits for cached.

## What the rule costs
**A follower on the writer's own machine.** Linux drops the last page for a direct write, whoever holds it. The size may then rise only after the 100 ms of [padding](holes-and-padding.md).
Beside a program that read the end every 10 ms, 39 of 40 appends took that long. Before, such a follower was direct if it came second.

| Idea | Verdict |
|---|---|
| Skip the grace once the known readers are asleep | A thread that only calls `sendfile` is not known, so wrong zeroes would be likelier. |
| Hold the fill until the next write | The write waits for that page's lock. |
| **Evict the page soon after its fill** | Chosen (`vfs/writes/followers.rs`). It needs a pause: a page that has gone is proof only if no direct write can have taken it. |

A write that comes within about a millisecond of the fill still waits, and so does each beside a reader that maps the page or reads it twice.

**Followers elsewhere.** Once all were cached, a recorded run had 102 waits of over 5 s on a shared log, the longest 31 s, against none before. That was N161. With [its cure](inode-lock.md), the same seed had none, and the longest was 2.3 s.

**Memory that cannot be pinned** gives `EFAULT` through any direct handle ([B17](bugs/B17-buffers-that-cannot-be-pinned.md)). Plain reads no longer do, and plain writes through `O_WRONLY` do, as on the mount that went.

## Tests
`lab/kernel/tests/kernel/handles.rs`, `kernel/read_into_a_trimmed_mapping.py` and `writes/ring_at_the_position.py`.
