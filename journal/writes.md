# Writes, stores and locks on the new mount

The old mount gave every handle direct I/O, kept a copy of each mapped page, and read programs' memory to learn what a request had left out.
The new one lets the kernel cache, and leaves programs alone. This entry says how its pages are kept true through changes (`protocol/vfs/src/writes.rs`), and what that cannot do.

## Sweep after a change, not before
A cached write is in the pages before the node hears of it. A direct write, a punch or a misplaced append makes them false.

| Option | Verdict |
|---|---|
| Drop the pages, hold all fills, get the token, apply, and start again if the token has gone. The prototype did this. | It needs a loop, and a hold on the whole file during a commit. Not built. |
| Apply, and then sweep before answering. Until then, ignore those bytes in write-backs. | Chosen. The call has not returned, so old bytes are still a right answer. |

A write makes no sweep unless the kernel may have a page in its range. That is known from one range for each file, so a plain save makes none.

## Telling stores from old bytes
A written-back page is compared with what the client would read, so no copy is kept. Under the Write token even that is left out.

**Wrong guess: that what the client would read is what the page held.** Six programs on three machines wrote, stored and punched in shared pages, on the model of the kernel. The first seed lost a write.
Another machine's parting commit had changed the file before this machine's pages had gone, so their old bytes passed for stores. The prototype had a whole copy of each file, and could not show this.
The checker on real nodes then found the other half: a mapping showed an old byte 28 ms after another machine's `close`.

So a parting commit waits for the other machines' sweeps. At first those answered their write-backs at once meanwhile, which let exits go early. [dirty-pages.md](dirty-pages.md) has what replaced that.

The model also found a hang. A file's last handle went during a sweep, and the file was opened again. The sweep belonged to the old record, and so could not go round the new one's fill.

A write-back never fails. If one does, Linux leaves out the next `FLUSH`, and the program's locks stay.

## Exits
`munmap` and `exit` wait for write-backs only from Linux 6.16. Once a descriptor of a handle has been closed, no further `FLUSH` may come, so its write-backs are answered only when they are saved.
On older kernels nothing waits, and a reader of a busy file recalls no writer. So the node tells the manager that the handle *lingers*, and an open elsewhere first has its stores saved.
That costs two messages for each `O_RDWR` file that has pages, of which the first goes beside the closing commit. `rename`, `link` and unlocks drain by `sync_file_range` and a request through the kernel's queue, which take no lock.

## Appends
Linux splits a cached write after a first page that it lacks, and a direct one after 256 pages of memory. A request does not say that it is a piece.

| Option | Verdict |
|---|---|
| Hold a piece back until the inode's lock shows that its call has ended. | Every `stat`, read, save and unlock would have to wait for it. Not built. |
| Let commits end only at such proven places. | A writer that waits for room has the lock, so it would deadlock. Not built. |
| An append that may be split takes the Write token, which goes only between two calls. | Chosen. Plain `O_WRONLY` appends still share a token. |

A direct append of 256 bytes or more costs one look at its thread's `syscall`, to count its parts. Before that, 12 of 53,038 records of 300 parts were torn, and afterwards none of 8,218.
A recall first waited only 250 ms for a call to end. The model tore a record whose first piece was waiting for a sweep, so it now waits up to 4 s for a call that is known to need no other machine.
**A synchronous append could be read in part, with no fault.** The outside check saw it once. A write that aims at the true end is not asked for its flags, so `RWF_APPEND` passed for a plain write, and `O_DSYNC` committed each piece by itself.
A forced test then saw dozens of half records in 30 appends. Now the pieces of a synchronous append are left to the `FSYNC` that follows them.
At first that held for any write at the end. But pieces whose `FSYNC` finds no room stay in the buffer and may land later, so a write that its `syscall` shows to be plain is still saved piece by piece, and can give a short count. Such an append still counts as a plain write in a lapse, and fails if it is overtaken.

An asynchronous append of that length is always taken to have further pieces. So the node no longer raises `fs.fuse.max_pages_limit` for its mount, as the old one did: at the kernel's own limit, none of 1,200 lines of 400 parts was torn (W9).

`RWF_APPEND` is not passed on either. It matters only if a write aims at a size that the kernel has had and that is now false. One build lost 3 of 353 appends through io_uring, and had two faults.
Its list of such sizes left out those that writes gave *during* a resizing. And it took io_uring to write only from its workers, where 7.3 also does so inside `io_uring_enter`. That also let the kernel's own truncation after a failed write cut off a save.
Only calls that are known to write or truncate are trusted now. The flags of AIO and io_uring are in the program's memory, so such a write gives `EAGAIN`, unless it falls into a hole that another machine has made during the call.
That exception is for programs on many machines that write their own parts of one file.

The split also hid the end of a commit in SQLite's log, which is known by its length, and a confirmed commit was lost with its lock. The pieces are now joined first.

## Lost writes
Giving every fenced file a new vnode would have failed SQLite for good after one lost lock, and every reader with it. So only a vnode that has been stored to, and has no read-only handle, is retired.
A handle whose writes were lost can no longer read: the stress test saw one read its old bytes after a crash. A lost lock's holder can, except that a user of SQLite's WAL mode or of LMDB cannot read a file that has changed.
Such a reader makes no other call that could fail, and showed rows from outside its snapshot. Nor may another program on its machine fill those pages for it.

**A file that had readers too was fenced again and again.** After the drill `kill-all`, one was fenced eight times in 2.6 s. Its vnode is not retired, and a store is refused while any failed handle could have made it.
So two programs that opened it again in turn kept failing each other.

| Option | Verdict |
|---|---|
| Retire it anyway, and let its readers go on. | They would miss this machine's writes through the new vnode. Not built. |
| Accept stores beside a failed handle. | A program that has been told that its writes are lost could still change the file. Not built. |
| Have an open with `O_RDWR` wait for the failed mappers to go, for up to 3 s. | Chosen. `programs_that_open_a_file_again_after_a_loss_do_not_fail_each_other` failed before, and passed five times of five. |

A program that kept its failed handle for longer still made others' stores fail, and `exit` could not say so. So the second option has since [replaced that wait](bugs/N600-a-failed-descriptor-dropped-others-stores.md).

## Killed writers, and too many writers
The drill `kill-callers` left a killed program alive on a node that was cut off, once in 29 rounds. I guessed at another program's call, but the inode's lock was held by the node's own `fsync`, for a recall that could not end. That pause now ends at a lapse, when no write gets a token anyway.

A write that is refused for its user's share waited for the sweep of its pages, and kept its bytes meanwhile. With 1,300 writers the node grew to 1,055 MiB, where 1,000 are allowed. It is now answered at once.
That gave 797 to 879 on idle cores, but 1,016 to 1,108 beside another cluster, so it has no proven gain. The node also takes the keeper's spool at once, on top of its own share.
Halving the spool's bound gave 695, 936 and 965 under load. Both measures went when such writes came to be [spilled to a disk](waiting-writes.md).

## Restarts
The client writes down its locks, its failed handles, and for each written file whether anything is unsaved (`fs/notes.rs`). A successor sets those up as under the old lease, and the rules for a lapse do the rest.
A writable handle with no note fails, so a full table is safe. The kernel's handle is the client's own number, which removed the reopening of files.

## Speed
Median milliseconds of three runs, and the worst, on three nodes that shared four cores. The mounts took turns, in a build with debug checks, and another node checked every file.
The host had a load of 150 in the first round and 400 in the second, so only the ratios mean much.

| Save | Old | New, `O_WRONLY` direct | Old | New, as it stands on 7.3 |
|---|---|---|---|---|
| 50 MB, `O_WRONLY`, 1 MiB calls | 143 (166) | 132 (138) | 218 (266) | 275 (387) |
| 8 KiB calls | 188 (277) | 263 (333) | 285 (425) | 444 (472) |
| 2 to 13 KB, unaligned | 292 (336) | 314 (418) | 351 (576) | 563 (744) |
| 50 MB, `O_RDWR`, 1 MiB calls | 140 (174) | 135 (173) | 287 (335) | 280 (298) |
| 8 KiB calls | 212 (291) | 290 (353) | 377 (501) | 438 (500) |
| 2 to 13 KB, unaligned | 267 (268) | 479 (556) | 352 (377) | 669 (698) |
| 10 MB of 8 KiB appends | 136 (166) | 101 (107) | 159 (171) | 128 (132) |
| A 4 KiB file, `O_WRONLY` | 3.5 (4.9) | 3.3 (3.8) | 4.3 (5.0) | 4.1 (4.6) |
| `O_RDWR` | 4.0 (4.4) | 4.9 (5.7) | 4.0 (4.1) | 5.1 (5.4) |

So small writes were slower than on the old mount. [new-mount-at-the-peak.md](new-mount-at-the-peak.md) has their profile and cure. An unaligned cached write is still two requests.

**L51 costs speed.** With direct I/O, recent kernels do not advance the position after a write through io_uring, so each overwrites the last. No request shows that, so on those kernels `O_WRONLY` handles are cached too, unless they append.
They are known by the setting `fs.fuse.max_pages_limit`. That is a stand-in: the source of 6.12 is right and 7.3 is wrong, but the release between them was not found. A test on the node's own mount would be better.
Reads of a busy file are still direct, and so still have the bug.

## What is left
| | Why |
|---|---|
| `syncfs` saves only where Linux offers `FUSE_HAS_SYNCFS`. The 7.3 that was tested does not, so that path has not run. | A `fuseblk` mount gets the request from 6.18, but needs a block device and changes the mount's type. Keeping a hidden page dirty would work only from 6.16. It would also keep the mount busy. Older kernels wait only for a dirty inode, and the one way to that in 6.12's source is to lower the size in the middle of a direct write, which could report no error. |
| An append that is begun while its node is away, with no lock, leaves the position at the kernel's old size (W3). | Linux sets it before it asks. [old-sizes.md](old-sizes.md) has what was tried. |
| A killed program waits behind a live one's call on a node that is away (H12). | It waits for the inode's lock, where no request is sent, and `fsync` has that lock until it is answered. The old mount found such programs in `/proc`, failed the live call, and repeated it by tracing. Without that, the live program would get the error. |
| A writer got `EIO` just after its node's restart, once (stress, seed 16113012). | Not traced. Its file was probably the one that was fenced 69 ms after the node began to serve, which is later than a restart's own fence. It was not fenced again. 85 restarts under appends through old and new descriptors did not repeat it. |
| Databases are still known by their locks, and LMDB's waiters can sleep for ever after a crash (L10, L37). | See [databases-and-lost-locks.md](databases-and-lost-locks.md). |
