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
| A journal's unseen writes could fall behind its locked database. | Nobody who holds a lock passes a gate, and a new lock has every twin rest. |
| A file longer than the buffer fell to the slow path. | Its writer waits for room at the gate instead. |

## What failed
- **Setting the setuid bit in the gate's answer.** Shutting the gate voids that very answer, and the write would then go into a cache that nobody empties. An errand's `fchmod` sets it.
- **The model chose between cache and request under the twin's lock,** so the wait for a write that has passed the gate seemed needless. Linux chooses before it.
- **A cut at `close`, and no more.** The commit could not give the token back. **Retiring at `close`** did, but cost every shell's redirection its twin. Hence the rest, after which the gate can open again.
- **A gate that stayed open until the deadline.** A quota was enforced late. It is open for 20 ms.
- **A rest at `close` came before the unlock.** A killed program's `close` is answered at once, its successor can get the same number as a lock's owner, and the late unlock then took the successor's lock (`dead_process_unlocks.py`, one try of five). A lock now waits for such a `close`.
- **A commit took the last cut within sixteen batches,** and was then ended by its count of pieces, between two cuts. That count now chooses the cut.
- **Retiring twins during a stop** hung it. A rest waits for the inode's lock by an errand's `chown`, and a stopping node leaves every change to its successor.
- **An errand's open waited for the last errand's file to leave passthrough.** That was behind a lock that only the successor could free, and the stop hung once in about twenty. Such an open now fails.
- **The keeper dropped the `RELEASE` of an errand's file during a lapse,** so the node waited for ever to see it, in one pause of twenty. The keeper now passes it on.
- **The errands had both the hidden device and the twins open.** With the node and the keeper dead, their exit waited for a twin's times to be sent, on a connection that only they kept alive. The device is now with a second process.

## Whole pages, in no order
The kernel says neither which bytes of a page were written nor when. That gave three exceptions, which are now cured.

| Id | What happened | The cure | Rejected |
|---|---|---|---|
| N381 | An absent machine's dirty page counted as written whole. So another machine's save of other bytes in it had the writes dropped, with `EIO`. | A spell begins with no page, so the client sees the fill of each that is written in part, and keeps a copy. The rest was zero. When a commit is refused, it asks which ranges were saved, and leaves out those in which its pages only repeat the earlier bytes (`fs/files/earlier.rs`). | Letting the later save win in the manager is simpler and keeps the order, but a real overlap would go unreported. Leaving out the unchanged start of the last page, built first, cured only files that grow. |
| N382 | A cut of over 2,048 pieces was committed in steps, and a crash or an absence could fall between them. | The gate is open for 20 ms, and the pieces are counted before it opens again. Each takes a call, so a cut has a few thousand at most. A manager takes up to 65,536 in one commit. | Filling the gaps has no bound in a sparse file. A limit on dirty pages makes writers sleep for whole ticks. |
| N383 | A file that was renamed while open kept its mark for up to a second. If its machine was then paused, a further `rename` gave `EIO`. A drill found it. | Every save begins with a rest. The cut under the twin's own lock has gone. | |

Dropping the pages made a rare case common: a write that had passed the gate needed a fill just as the lease ended, and was given `EINTR`. We had expected a deadlock if it were served, but `read_pages` waits for no verdict.

## What they cost
The quiet host again, three runs each. `04969db8`, which has [escorts](escorts.md), against the same with these cures and twins on. Times are in ms.

| | Without | With |
|---|---|---|
| The peak through a silent death (`silent`, 16 s): p99 | 130, 122, 138 | **99, 107, 96** |
| Its slowest save | 151, 654, 160 | 552, 485, 461 |
| 50 MB alone, in calls of 4 KiB | 324, 315, 325 | **90, 91, 85** |
| 4 to 13 KB over the old file, patched | 324, 301, 313 | **78, 80, 80** |
| 1 MiB | 78, 72, 76 | 76, 80, 82 |
| 1,000 new files of 4 KiB, write-only, on three nodes | 2,234, 2,290, 2,508 | 3,143, 3,351, 3,099 |
| The same with `O_RDWR` | 2,735, 3,095, 3,013 | 3,448, 3,838, 3,546 |
| The same over old files | 2,436, 2,807, 2,422 | 3,134, 3,506, 3,298 |
| 5,000 writes of 4 KiB after a reader has opened the file | 170, 135, 161 | 837, 865, 769 |
| The same after an `ftruncate` | 167, 152, 147 | 995, 941, 902 |
| The same, each after an `lseek` to the end | 479, 451, 461 | 1,508, 1,511, 1,327 |

We had guessed that a retired twin would be three times as slow, and it is five to six times.

## What keeps them off
| With twins on | Outcome |
|---|---|
| Before the three cures: 522 fixed cases | Two failed, and passed once mended. |
| Three seeds of the differential test; fifteen groups of scenarios; one drill | The drill found N383. |
| After them: all of `kernel/twins.py`, twenty times; four new seeds of the differential test, with pauses; that drill | All passed. |
| Nine further groups of scenarios | One failed: `a_writer_keeps_no_priority_that_a_frozen_node_has_lent_it` waits for an escort, and a twin's writes send no request. It needs a file without a twin. |

N381's real case gives `EIO` without its cure. The real case of scattered writes passes without N382's, since a pause seldom falls between two commits. So a test in the model counts them instead, but has not been run without the cure.
In the model only write-only handles get a twin, and the visible inode's pages stand for a retired one's.

| Step | How |
|---|---|
| 1. Check with twins on | With `LARKFS_EXPERIMENTAL_TWINS=1`: list all of `kernel/twins.py` in `lab/bugs/cases`, which has only the cases without pauses; `make test`, whose `operations/` cases and other drills have never met a twin; the long differential test; both planted bugs; an upgrade; the independent recorder. |
| 2. Measure the longest commit | No manager has been timed on a cut of tens of thousands of pieces. |
| 3. Make a retired twin's writes cheaper | Each asks at the gate, has Linux try to clear the setuid bit, and has `/proc` read twice. Give the gate a timeout once the twin writes through, answer that `SETATTR` in the reading thread, and look at the descriptor only where `place` would look at the call. |
| 4. Retire less often | A reader on the same machine shares the twin's pages, and could do with a rest. So could a truncation or an allocation by the twin's own handle. |
| 5. Make small files cheaper | Each pays about 0.8 ms for four errands and their requests. Make the twin while the manager is asked, and begin to stream only at the second look at the gate. |
| 6. Answer an `lseek` to the end without sending the pages | The kernel goes by its own size anyway. |
| 7. Turn them on | `are_wanted` in `machine/mount/src/twins.rs`. |

These are smaller, and known from the code alone.
- One huge `write` overdraws the buffer by its whole length, since no cut can come within it.
- An append by `fcntl` or `RWF_APPEND` during a spell is a write in place, as far as an absence is concerned.
- A page that is mapped is not evicted, and so still counts as written whole.
- Lowering a retired twin's size needs its lock, which the rules for cuts do not reckon with.
- The limit on dirty pages, by which the keeper can hide every anchor, does not cover the hidden mount.
- Before Linux 6.16 a write-back counts as done before it is answered, so those kernels get no twins.
