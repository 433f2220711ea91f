# Twins: small writes without a request

**State: built, and off.** `LARKFS_EXPERIMENTAL_TWINS=1` turns them on when a mount is made. [What keeps them off](#what-keeps-them-off) is at the end.

## The problem
Real programs save in calls of 4 to 13 KB, and each is a round trip of about 50 µs ([write-behind.md](write-behind.md)). So 50 MB took 640 ms where the wire needs 50, and those saves were the slowest 1% of the peak.
Only the kernel's write-back cache takes a write without a request. It is a setting of a whole mount, and with it the kernel ignores every size that it is told. So a new file is passed through to a *twin* on a second, hidden mount that has it.

## What Linux allows
From `fs/fuse` of 6.12.

| Fact | Where | So |
|---|---|---|
| While one open file of an inode is passed through, all must be, to the same file. | `fuse_file_io_open` | A second opener cannot be given the ordinary path. Nor can an errand. |
| `FOPEN_DIRECT_IO` overrides that for reads, writes and `splice`, but not for `mmap`. | `fuse_file_mmap` | Some mapping can always reach the twin's pages. |
| A mapping keeps only the twin's file open. | `backing_file_mmap` | A handle must end with the twin's `RELEASE`, not the visible one. |
| A write that is passed through has the visible inode's lock, and raises its size. | `fuse_passthrough_write_iter` | That lock says when no write is under way. |
| With the write-back cache, a write first asks for expired attributes, before the twin's lock. | `fuse_cache_write_iter` | They are a gate for writes. |
| A write to a setuid file goes through, if whoever registered the file lacks `CAP_FSETID`. | The same | A handle can leave the cache, although it cannot leave the twin. |
| Only the answer to a truncation lowers such an inode's size. | `fuse_get_cache_mask` | That takes an errand, and the twin's lock. |
| The twin's file keeps the flags that it was opened with. | `backing_file_open` | `O_APPEND` from `fcntl` must be read from `/proc`. |

## The designs
Times are medians of five saves of 50 MB on twelve nodes, all on four cores of a busy host, in ms. Without twins they were 119 to 132, 339 to 364, 575 to 635, and 570 to 592.

| Design | 1 MiB | 8 KiB | 4 KiB, `O_RDWR` | 4 to 13 KB, `O_RDWR` and `O_TRUNC` | Verdict |
|---|---|---|---|---|---|
| A prototype: any handle that creates or empties, kept coherent in the cache for good | | | | | As fast as the last. It gave a wrong size beside another writer, zeroes in a mapping, and old bytes on a frozen node. |
| Only a new file's write-only handle, until its first `close`. The twin is a mere buffer. | 146, 143 | 121, 123 | 573, 693 | 614, 703 | It leaves the slowest saves, and so the p99, as they were. And it is not simpler: a second opener's mapping needs all that `O_RDWR` needs. `> file` in a shell closes a copy of the descriptor first, and so lost its twin. |
| The same, and a second opener gets another vnode | | | | | Not built. An open through `/proc/self/fd` or `/dev/stdout` finds the old inode all the same. |
| Give a retired twin a huge size, and refuse fills past the true end | | | | | Not built. No size would need copying, but an append would aim at the huge one, and `make` sets `O_APPEND` on its output. |
| **The twin has all of the vnode's pages. Once retired, its requests are served as the visible inode's.** | 128 | 137 | 143 | 114 | Chosen. The rules for fills, stores, sweeps and cached writes apply unchanged, and only the size needs rules of its own. |

For the keeper we weighed a second set of slots and a second sweep. Instead **the two devices are read as one.** A twin's node id has an alias that no vnode has, and the kernel itself writes that into the slot.
So the spool, the spoiling of fills, the anchors and a restart all work for twins with about forty lines. The hidden device is read first, so that no later request overtakes its own.

## The gain
A quiet host of 32 cores, alternately, three runs each, every byte checked. It is the twin alone: `f64ff356` against the same with twins on.

| ms | The wire | Without | With | Target |
|---|---|---|---|---|
| The peak with no death (`bench-saves calm`, 10 s): p99 | 50 | 217, 176, 172 | **89, 91, 93** | 90 |
| Its p50 | | 128, 114, 108 | 76, 76, 76 | |
| Its pack p99 | | 2,603, 2,696, 2,763 | 2,837, 2,893, 2,766 | |
| Its MB/s, read and saved | | 1,440+232, 1,454+260, 1,450+276 | 1,359+388, 1,342+387, 1,372+386 | |
| Its processor seconds a GB | | 10.6, 10.3, 10.3 | 9.1, 9.1, 9.1 | |
| 50 MB alone (`lone`), in calls of 4 KiB | 50 | 658, 646, 640 | **80, 81, 91** | 80 |
| 8 KiB | | 442, 400, 412 | 76, 80, 83 | |
| 4 to 13 KB over the old file, patched | | 771, 641, 640 | 78, 77, 81 | |
| 1 MiB | | 82, 75, 84 | 80, 80, 76 | |

The size of a call no longer matters. The artists save again as soon as they can, so faster saves take some of the links from the packs.

## The rules
`vfs/twins.rs` has them. These ended the losses that the first build had.

| Loss | Rule |
|---|---|
| A restart failed the writer. | The hidden mount belongs to the connection. Twins and their handles have notes. A stop retires all twins first, and a successor retires those that it inherits. |
| A second opener's mapping showed old bytes, and its stores counted as whole pages. | Any other open retires the twin. Whatever drops, evicts or looks at a vnode's pages does so in the twin. Write-backs outside a spell are stores. |
| `RWF_APPEND` aimed at the twin's own size. | A retired twin's size is changed before the visible one, so the rules for appends hold for both. |
| A write that went through had the node's rights, and a cached one the time of its write-back. | The first goes by the handle's opener. The second bears the twin's own `mtime`, plus one tick. |
| A file's last page counted as written again each time that it grew. | Its start is left out if it is as it was last sent. |
| Scattered writes were committed out of order. | A spell ends after 256 pieces. That is no bound: see below. |
| A journal's unseen writes could fall behind its locked database. | Nobody who holds a lock passes a gate, and a new lock has every twin rest. |
| A file longer than the buffer fell to the slow path. | Its writer waits for room at the gate instead. |

## What failed
- **Setting the setuid bit in the gate's answer.** Shutting the gate voids that very answer, and the write would then go into a cache that nobody empties. An errand's `fchmod` sets it.
- **The model chose between cache and request under the twin's lock,** so the wait for a write that has passed the gate seemed needless. Linux chooses before it.
- **A cut at `close`, and no more.** The commit could not give the token back. **Retiring at `close`** did, but cost every shell's redirection its twin. Hence the rest, after which the gate can open again.
- **A gate that stayed open until the deadline.** A quota was enforced late. It is open for 100 ms.
- **A rest at `close` came before the unlock.** A killed program's `close` is answered at once, its successor can get the same number as a lock's owner, and the late unlock then took the successor's lock (`dead_process_unlocks.py`, one try of five). A lock now waits for such a `close`.
- **A commit took the last cut within sixteen batches,** and was then ended by its count of pieces, between two cuts. That count now chooses the cut.
- **Retiring twins during a stop** hung it. A rest waits for the inode's lock by an errand's `chown`, and a stopping node leaves every change to its successor.
- **An errand's open waited for the last errand's file to leave passthrough.** That was behind a lock that only the successor could free, and the stop hung once in about twenty. Such an open now fails.
- **The keeper dropped the `RELEASE` of an errand's file during a lapse,** so the node waited for ever to see it, in one pause of twenty. The keeper now passes it on.
- **The errands had both the hidden device and the twins open.** With the node and the keeper dead, their exit waited for a twin's times to be sent, on a connection that only they kept alive. The device is now with a second process.

## What keeps them off
Both exceptions come from the same fact: the kernel hands over whole pages, and says neither which bytes were written nor when.

| Id | What happens | The cure, not built |
|---|---|---|
| N381 | An absent machine's dirty page counts as written whole. So another machine's save of other bytes in it has the writes dropped, with `EIO`. | Ask the manager which ranges were saved, and leave those out where the page equals its earlier bytes. These are zeroes for a new page. For a saved one, evict the twin's pages at each rest, and keep a copy of each fill. Letting the later save win without a comparison is simpler and keeps the order, but would no longer report a real overlap. |
| N382 | A cut of over 2,048 pieces is committed in steps, and a crash or an absence can fall between them. | Gather the pages each time that the gate is opened again, and open it for 20 ms. Each piece takes a call, so a cut then has a few thousand. Let a manager take such a commit whole at level 8. Filling the gaps instead has no bound in a sparse file. |

These are smaller, and known from the code alone.
- A write that needs a dropped page just as the lease ends gives `EINTR`.
- One huge `write` overdraws the buffer by its whole length, since no cut can come within it.
- An append by `fcntl` or `RWF_APPEND` during a spell is a write in place, as far as an absence is concerned.
- Lowering a retired twin's size needs its lock, which the rules for cuts do not reckon with. The model has no such lock: there the visible inode's pages stand for a retired twin's, and only write-only handles get one.
- The limit on dirty pages, by which the keeper can hide every anchor, does not cover the hidden mount.
- Before Linux 6.16 a write-back counts as done before it is answered, so those kernels get no twins.
