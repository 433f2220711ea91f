# Twins: small writes without a request

**State: removed.** They halved the saves' p99, but an hour's [second look](#a-second-look) found fourteen bugs, and those had not begun to thin out. [Their removal](#their-removal) is at the end. The rest describes them as they last were.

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
`vfs/twins.rs` and the files beside it have them. These ended the losses that the first build had.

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

### Making them cheaper
Three nodes on four cores of a busy host, a debug build, one run each, in ms. So only the large differences count.

| | Without twins | With | With both cures |
|---|---|---|---|
| 500 new files of 4 KiB, and the same over them | 3,716, 4,218 | 5,211, 6,229 | 3,410, 3,946 |
| 5,000 writes of 4 KiB after `ftruncate`: write-only, and `O_RDWR` | 171, 217 | 961, 1,081 | 128, 111 |
| The same after `fallocate` | 171, 221 | 970, 1,063 | 117, 108 |
| The same after `ftruncate`, in calls of 5,000 bytes | 156, 241 | 1,148, 1,079 | **484, 404** |
| 5,000 writes after a reader has opened the file | 164, 208 | 1,052, 1,069 | **901, 1,066** |
| 60,000 writes of one byte, two pages apart | 3,220 to 4,060 | | **10,080 to 11,480** |

- **Small files get none, after a while** (`twins/runs.rs`). Nothing at the `open` says how long a file will be. So a thread that has made 32 small files in quick succession gets no twin until it pauses or makes a large one. We did not make the errands cheaper, since that could only have halved the cost. A script that starts a process for each file still pays it.
- **A growth is a rest, and no retirement.** The twin's size is raised first, as a retired one's is. A write that ends within a page then needs a fill, which is why odd lengths stay slower. Our first try helped only write-only handles: a file that may be mapped has its size raised before the answer, by the path that retires.
- **The longest commit is short.** In the last row no cut had over 2,047 pieces, and a `chmod` beside the file took at most 44 ms, against 49 without twins. That row is slow because each byte is saved as a page.

## A second look
With twins on, 597 of 599 fixed cases passed, and the other two only counted processes. That said little, since most cases open files that exist, and so meet no twin. Meanwhile `open`, `mmap`, a store and `fsync` lost data every time.
We had listed six points as "smaller, and known from the code alone". Three of them broke a promise at the first try, and a stress of the twin's lock showed nothing.

Most of these are one family: **what Linux does to the visible inode around a request, it does not do to the twin.** It writes back, clears and locks the wrong inode. Each cure has a case in `lab/bugs` that fails without it.

| Id | What happened | The cure |
|---|---|---|
| N460 | `fsync` and `close` did not save stores to a retired twin, and a direct `read` missed them. | Each has the twin's pages sent first. |
| N505 | A fill hid a new hole, for its caller to clear. Nobody did, so the old bytes stayed. The check at 1,000 nodes found it. | From the last sweep on, a twin's hole is not hidden. |
| N462 | `MADV_REMOVE` has only the twin's lock, and passed for having the other. The rest ended ahead of a write, which was lost. | It retires the twin first, and gives `EINTR` if a write is waiting behind it. An `msync` outside a spell retires it too. |
| N463 | Another machine emptied the file and saved the same size. The twin was cut, the visible inode's answer was voided, and `read` gave nothing. | Whoever finds the visible size raises the twin to it. |
| N481 | A reader that opened the file between `OPEN` and its `O_TRUNC` gave the twin the old size. | A truncation waits for the retirement, and a twin that has been emptied copies no size. |
| N461 | The hidden mount had no limit on dirty pages, so the keeper could not hide every anchor. 29 of 48 mappings showed old bytes. | It has Linux's usual limit while a retired twin may be mapped, and half of the [tight one](dirty-pages.md). |
| N464 | An `O_APPEND` from `fcntl` went unseen. Another machine's append during an absence then had this one's dropped, with `EIO`. | The gate looks at the descriptor, and retires the twin. |
| N465 | A mapped page was not evicted, and counted as written whole, with the same effect. | A twin is retired if a page outlasts its eviction, or is filled between spells. |
| N466 | In a spell, stores pass for writes, so an exit did not save them. | The gate stays shut once a handle that can be mapped has seen a `close`. |
| N470 | A date that `fstat` had shown went back, since it was worked out anew from two clocks. | It comes from the twin's `mtime` alone. |

One huge `write` cannot be refused or cut. So the gate retires the twin for one of over 64 MiB, and opens only while 2 GiB are free, or a quarter of a small cluster. No test shows the second rule.

## What keeps them off
They were to be on only if they brought no new loss, wrong answer or exception to a promise. These are the bugs that were shown on real mounts, by when they were found. The search was ended by the decision, and not by a lack of finds.

| Minutes of looking | Found | |
|---|---|---|
| To 20 | 4 | N505, N464, N465, N466 |
| To 30 | 3 | N460, N461, N481 |
| To 40 | 3 | N470, N462, N463 |
| To 50 | 4 | N471, N472, N473, N484, which are all open |

| Id | What happens | What is known |
|---|---|---|
| N473 | The twin's machine stores to a mapping, and another machine's confirmed append is overwritten with zeroes. | It shows within a second. Not traced. |
| N471 | Other machines keep cutting and appending, and a reader through a retired twin gets zeroes at the end. | One way was found by reading and closed: the visible size fell while the twin's did not. It still showed in 2 of 7 runs of `record/store_writes_zeroes.py`, changed so that the reader's machine has made the files and keeps them open. A twin's cut cannot be voided as the visible inode's can, and nothing withdraws its late notices, so look there. |
| N472 | After a crash, loads from a mapping of a file with lost writes wait for a minute behind a stuck cut. | Not traced. |
| N484 | As a small cluster fills beside a pause or a restart, `close` gives `ENOSPC` for writes that had been accepted. | 2 runs of 4, and none of 2 without twins. The rule about free room did not prevent it. |

The rest follow from the design. The gate is the only place to look at a call, and it stays open for 20 ms. Linux says nothing of the calls that pass meanwhile.

| What | How it is known | A way out |
|---|---|---|
| N467: an append within 20 ms of a write and an `fcntl` counts as a write in place. An absence can then cost it, with `EIO`. | `kernel/append_past_a_twins_gate.py` shows it. | None. Linux tells nobody of `F_SETFL`. |
| N468: a write of up to 2 GiB within 20 ms of a small one is buffered whole, as that of `numpy.save` is. The node takes that much memory, and a reader elsewhere waits for all of it. | From the code. | Cut within a write that is seen to lengthen the file, and make its write-backs wait for room. |
| N467 too: io_uring and 32-bit programs hide an `O_APPEND` from `fcntl`, even once the twin is retired. Beside another appender they get `EAGAIN` or `EINTR`. | From the code. | Look through all of the caller's descriptors. |
| N469: `msync` and `MADV_REMOVE` still pass for having the visible inode's lock, beside a hole or a truncation by another thread. | From the code. No harm has been seen. | Give `InodeLock` a second kind of holder. |
| A retired twin's writes take five times as long, as those of a log that `tail -f` has opened. Each is three requests. | The table above. | Open the gate for longer once it writes through. Readers share it, so that needs all the rules for timeouts. |
| Saves in place from another machine, beside busy readers of a retired twin, take three times as long. | 92 rounds in 25 s against 269, once. Not traced. | |
| **A retired twin is a second implementation of the plain path, and the model does not have it.** There the visible inode's pages stand for a retired twin's, and only write-only handles get one. | Fourteen bugs in an hour, none of which the model had shown. | Give the model a second inode with pages, size and lock of its own, and run all of its tests on retired twins. |

Before Linux 6.16 a write-back counts as done before it is answered, so those kernels get no twins.

## Their removal
A documented switch that can lose data is a bug, whatever its default. Seventeen bugs were found at one try, and seven stayed open: N467 to N469, N471 to N473 and N484. They went with the code, as did N381 to N383.
Twins also need Linux 6.16, which Debian 12, Debian 13 and Rocky 9 lack, and 36 other files of the most fragile part named them.

| Option | Verdict |
|---|---|
| Keep them off, and cure the seven | The family had not thinned out, and the model cannot find its members. Each other fix to the mount would have had to be right for both paths. |
| Give them only to programs that have saved a large file in small calls before | It makes them cheaper, and no safer. It is also one more guess about programs. |
| **Remove them** | Chosen. |

**What that gives up.** With 600 nodes on 200 machines, they took the p99 of saves from 3.7 s to 1.5. On one host, 50 MB in calls of 4 KiB took 90 ms with them, and 320 without. Nothing changes for those who had them off.

**Where the code is.** 61563540 to 65c3fc83 built them, and 40c8c4e3 has them as they were released. 64d30497 to c7290856 cure N381 to N383. 0fdf21e2 has those cures and the ten of the table above, with their cases, and is the commit to start from.

**What a safe version would need.**
- A model of Linux with a second inode that has pages, a size and a lock of its own, and with retired twins. The model had found none of the fourteen.
- One record of a file's size. Twins added a third copy to the largest family of bugs.
- A way to hear of `F_SETFL`, and to refuse or cut one huge `write`. Linux has neither, so N467 and N468 follow from the design.
- All the suites run with a twin for every `open`, as in [twins-checked.md](twins-checked.md), and a search that ends for lack of finds.

**A mount that has them.** Nobody can serve its hidden half any more. So `larkfs restart` refuses, and leaves the old node running, and a start makes a new mount, as it does for any other layout that it does not know.
The sign is `FUSE_PASSTHROUGH` among the mount's features. The variable would not do, since it counted only when the mount was made.
