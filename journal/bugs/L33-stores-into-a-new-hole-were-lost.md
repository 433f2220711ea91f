# L33: stores into a hole that the mapping already showed were lost

**Found by** a tester of the fixes for mappings.

**How it showed.** One program punched or zeroed a range. Another on the same machine saw the zeroes in its shared mapping, and stored there. With no fault and no delay, 25 to 60% of those stores were lost, although `msync` succeeded. A local disk lost none.

**Cause.** The node commits the hole, drops the file's pages and serves new fills, all before its answer. After the answer, `fuse_file_fallocate` clears or discards the pages of the range, whatever they hold by then.
Local file systems keep faults out meanwhile. FUSE does so only for DAX.

**Fix** (`fuse/copies/gaps.rs`, `fuse/guard/pardon.rs`). The kernel skips that work if the answer is an error. So the guard first catches the caller with `ptrace`, the node answers `EIO`, and the guard changes the call's result to success before the program runs again.
The node has already dropped the older pages, and raised the size if the call does so. No fill waits or fails. This is done if the file has had pages or may be mapped for writing.
The same loss behind a lengthening is cured by the fix of [L32](L32-a-lengthening-cleared-its-new-last-page.md).

**Tried, and undone.**
- *Catching the caller only once the file has had a page.* That would spare programs that never map their files. But stores into a file's first hole were lost in 5 rounds of 40.
- *Holding that first hole's fills until the caller has finished.* The caller waits for their pages, so they must fail and be repeated, and then it meets them again. The call stalled, and stores were still lost in 14 rounds of 120.

**Test.** `kernel/stores_into_new_holes.py`, which lost 16 to 203 stores at each place of a hole before. `in_new_files` is the case of the first hole, and `amid_signals` checks that no signal lets the error through.

**Cost.** Each such call takes a trip to the guard and a stop of its thread. With a store before each, a punch took 6 ms where it took 3 ms, on a busy host. No format changes. By the code:
- It raises no `inotify` event, since the kernel takes it to have failed.
- If the guard is killed between the catch and the stop, the program gets `EIO` for a hole that has been made.
- No other tracer can take the thread in that moment, so a hold that begins just then misses it, as it does a repetition ([W10](W10-failed-fills.md)).

## What is left
A caller that the guard cannot catch gets a plain answer, and the loss remains. A thread has only one tracer, a worker of io_uring or of a loop device never returns to a program, and the guard changes only the registers of x86-64.
`MADV_REMOVE` can make several holes in one call, and an error would end it after the first. `by_madvise` shows that form. Holding the fills instead is the second attempt above, and what gave [H19](H19-a-punch-waited-for-fills.md) its stalls.
By the code, the loss also remains if a file is first opened for reading and writing after the answer, and is mapped and stored to before the caller has finished.

## Review
A reviewer made some 30,000 holes on real nodes: from eight threads, from 60 programs at once, amid queued signals, job control, kills and `exec`, under `seccomp` and `strace`, and through pauses of the node.
Wherever the mapping was checked, it showed the hole at once and kept the stores beside it. No signal was lost, and sizes, times and `st_blocks` were right. The `EIO` of a lost lock still reached the program, and no call that succeeded before a kill of the node or guard lacked its hole.

The fix stays, since the old bug lost data in silence. But it has two costs that were seen only with it:
- With twelve programs that did nothing but punch, twelve kills of the guard gave 35 false `EIO`s, and twelve pauses of it gave 41.
- Linux does not discard an ignored signal for a traced thread, and wakes another thread for it, as in [W17](W17-what-a-hold-does-to-programs.md). With no fault, that thread's `epoll_wait` gave `EINTR` in three runs of three, and its `write` to a full pipe was short in two of two.
  `kernel/ignored_signal_during_a_punch.py` shows the first. No cure was tried. It would take tracing all the program's threads, as a hold does.

## On today's mount: an old byte among new stores
An audit of the limits called the rest of L33 a bug, and proposed to refuse every hole while its file may be mapped. **It is narrower now, and still open.**

**How it showed.** In the model, a hole's caller has cleared its first page, and is held up at another. A program sees the zeroes and stores there, and the page is written back. Each stored byte that equalled the old one was lost, although `fsync` succeeded. With random data that is one byte in 256.

**Cause.** The node cannot see how far a caller that is asleep has come. It took every such page for one that had yet to be cleared, and so passed over its old bytes.

**Fix** (`is_in_doubt` in `vfs/writes/holes.rs`). If that page's part of the hole has changed, and still has an old byte that is not zero, either reading could be wrong. The stores are then dropped, with `EIO`.

**Cost.** A program that stores into the end of a hole while it is being made, and has that page written back in those milliseconds, gets that error even if the page had not been cleared. Nobody else is concerned.

**What is left.** If every old byte has been stored again, the page equals one that has not been cleared and has a store beside the hole, which races with nobody.

| Cure, not built | Why not |
|---|---|
| `EOPNOTSUPP` while the file may be mapped | That is any file that is open with `O_RDWR`, so disk images and databases could make no hole at all. |
| Look at the page again once the caller has finished | Most write-backs come from a drop, and the page has then gone. |
| Hold the write-back until the caller finishes or is seen to wait for it | It may be waiting for another page, whose fill waits for this write-back. |

**Tests.** The last three of `lab/kernel/tests/kernel/holes.rs`, of which the last is expected to fail.

## That error was taken out again (N1153)
An independent test made the same hole twice, with one thread and no fault, and stored a record's header there in between. It got `EIO` by the fourth hole, and lost its stores.
By reading, the second call passes for the first, since the same thread sleeps in a call with the same arguments. That takes only plain use, and L33 takes a narrow race, so the old bug is the lesser. Both of its tests are now expected to fail.
A cure must tell the two calls apart, as by putting the node's own `touch` in line for the inode's lock before the answer.
