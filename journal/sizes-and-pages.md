# Copies that stopped short, and zeroes that nobody wrote

**Problem.** `sendfile`, `splice`, `copy_file_range` and mappings go by the kernel's size of a file, and ask nobody. On a stopped or cut-off node they
ended at the old size, with success. And with no fault at all they could show the zeroes that pad a last page. Both were documented gaps, and the second
was thought rare. It was not: `zeroes.py` got thousands of calls with zeroes in two seconds. Figures are from Linux 7.3, on a very busy host.

## A node that hears no recall
| Option | |
|---|---|
| Refuse fills for `sendfile` | It breaks web servers, and at the old end the kernel asks for no fill |
| Raise the size by one byte at a lapse | A copy that starts past the old end, or a mapping, still fails |
| Abort the connection | It drops no page, and ends every program |
| **Raise it enormously, and lower it again afterwards** | Chosen (`lapses.rs`) |

[mount.md](mount.md) rejected this because only a short read could lower the size again. Since then the guard has learnt to make the kernel keep an
answer, and a short fill waits for that. The guard inflates files in silence. It reads all its orders before it acts, so the node can tell from its own
clock whether it may have. Answers that would undo the inflation, or show it to `lseek`, are written before the guard's deadline or made again.

The price is paid by appenders. The kernel takes an append's offset from the inflated size. We recognise that offset and place the bytes at the end, but
the descriptor's position is then near 2^63, and `ulimit -f` refuses the write. The guard could prevent that by holding the inode's lock, but it cannot
reach an inode while the node is stopped. Leaving such files alone would have let copies of them stop short. The guard now opens them beforehand
([guard-handles.md](guard-handles.md)).

A dirty last page cannot be dropped without the node. Inflating its file would show the padding even if nobody had changed the file, so that file waits.

## Zeroes
We first made one change: a short fill no longer gives way by showing its padding. Drops go round the held fill, which reads its bytes again afterwards.
Then we ran appends, truncations, `utime` and `stat` from three nodes against three senders, and traced each failure. Every one was a new way:

| The kernel | So |
|---|---|
| Clears the rest of the new last page when it takes a smaller size, while a pipe may hold that page | An answer that disagrees with the cached pages is voided until they are dropped (`pages.rs`) |
| Does that clearing *after* it has set the size, with no lock, and may wait in between for a fill that by then holds new bytes | Nothing raises the size until that caller has finished (`pages/trims.rs`) |
| Raises the size after a `write` only once it has dropped the written pages, so a writer that is blocked has not finished | A fill waits for that writer, or fails if the writer waits for the fill (`copies/extensions.rs`) |
| Clears the last page from *its own* old size when `SETATTR` or `fallocate` extends a file (newer kernels) | No fill brings bytes past the kernel's size, and the answer to a change waits for notices of growth. A fill that finds bytes in that gap waits for the caller (`copies/gaps.rs`) |
| Lets `sendfile` keep a padded page while it sleeps on the next one | A fill past a padded page is answered at once |
| Reads the size a few instructions after it has found the page | Before a padded page's file grows, its readers must each have slept or run (`guard/drain.rs`) |

Calls with zeroes in 8 to 20 s of that load: 6,303 after the first change, then 698, 2,642, 7,708, 1 and 0. The load varied, and one bad page is seen by
thousands of calls, so only the last figure means much.

Our wrong turns:
- We let a fill cut back a notice of growth that had become too large. That was needless once the notice no longer waited for its page.
- We took a guard thread in state `D` to be waiting for a page. A new thread is also in that state while it gets its memory.
- We removed the guard's shortcut to attributes (`peek`), and had to put it back: growth waits for a caller, that for a fill, and the fill for the guard.
- We removed the drop that used to follow each notice of growth. A slow notice could then land after a later truncation, unknown to the ledger, and
  `overtaken.py` failed (19 of 6,445 turns). The ledger now doubts the size after such a notice (0 of 6,624).
- We used to give the answer to a truncation the size of the last notice. If that notice was obsolete, the kernel waited for a fill that could not be answered.

- We did all that on a crowded host. Eight quiet cores then showed a hang and four more ways to zeroes, each about once in a few thousand changes:
  - A truncation waited for a dirty page after its own change had been made, while the kernel would not write that page until it was answered.
  - The answer to `utime` raised the size ahead of the notice.
  - The client took its own append to have raised the kernel's size, though the kernel counts from the size at the start of the call.
  - The answer to a truncation took a later size, over a padded page that was still being dropped (reasoned, after one failure that we did not trace).
  - A fill waited for a truncation, that for a caller, and the caller for the fill, until the one-second limit let the size rise.
- Long storms found two more, each once in some thousands of rounds. A mapping of a file at rest failed, probably because its fill took a former writer for
  one that was waiting for it; the cause is reasoned. And a truncation whose answer took over a second always missed its deadline, and was made again for ever.

## What it costs
Three runs each in turn, five nodes on eight quiet cores, a development build. Medians in ms:

| | Before | After |
|---|---|---|
| A save of 10 MB in 8 KiB calls | 80, 79, 69 | 84, 75, 67 |
| A save of 8 KiB | 5.4, 5.7, 5.4 | 6.5, 5.5, 6.1 |
| Opening and reading it on another node | 0.37, 0.41, 0.39 | 0.41, 0.41, 0.37 |
| Mapping 10 MB and touching every page | 11, 13, 12 | 14, 14, 14 |
| An append and `fsync`, while another node sends the file without pause | 2.9, 3.1, 3.3 | **5.7, 6.2, 6.0** |

The last row is the drain. In `storm.py`, where nine programs resize one mapped file at once, the longest call is now 0.5 to 1.5 s. Those waits come in
steps of 250 ms, which is how long the node waits for a dirty page during a truncation.

Where the kernel waits for a fill that cannot be answered safely, the fill fails with `EINTR`. The kernel tries a failed read-ahead again by itself.
[resize-races.md](resize-races.md) has since removed most of those cases.

The scenario that starves a sender passes without the drain too, so the need for it is reasoned. The drain follows the processes that have opened the file or asked for a page, and their descendants. Looking at every thread of the machine would be exact,
but costs tens of milliseconds for each append. It gives up after a second, or any user could stall other machines with a thread that never runs.
Linux 6.12.124 has the real cure, which this 7.3 lacks: `splice` from a direct-I/O file leaves the page cache alone.

## Thousands of open files
All of the above was tested with a few dozen files. An independent check then mapped 5,000 small files, as a render does with its textures, and paused the
node once for 5 s. The node never recovered: its lease was ended 78 times in ten minutes, and its guard had 5,195 threads at raised priority. The work of
recovery delayed the next renewal, and the lapse that followed began the same work again. We read the causes from the code, and did not measure them apart:

| For every file at once | Now |
|---|---|
| The node had its pages dropped and its size raised, each on a new thread of the guard | 32 notices at a time |
| The client asked its manager for its size, again under each new lease | 64 at a time, and only for the latest lease |
| The mount deflated it | 16 at a time. A file that a call is waiting for goes at once |
| Whenever one drop ended, every waiter searched all the drops of its shard | An index by file |
| At the lapse, the guard started one thread to drop it and another to inflate it | One thread serves many files, and hands the rest on if it blocks (`guard/batch.rs`) |

A fixed pool of threads would have been simpler, but can deadlock: a notice may wait for a page, and that page for a later notice. So a notice gives up its
place after 250 ms, and keeps its thread. A longer recovery also makes it likelier that a deflation spans a second lapse, so a deflation no longer ends a
lapse that is newer than itself.

One run each, six nodes on eight cores of a busy host, a development build:

| Mapped files | Copies were answered, after the resume | Most threads seen in the guard |
|---|---|---|
| 1,000, before | 14.9 s | 549 |
| 1,000, after | 0.5 s | 228 |
| 5,000, after | 1.2 s | 258 |

The scenario is `many_files.py`. The guard's work at a lapse is still linear in the number of files, and has to fit between its deadline and the end of the
lease. We have not looked for the number at which it no longer does.

**A gap that remained.** Going round a fill leaves a thread stuck at each level of the split and at each page of the fill, and the guard stops splitting at 256
threads. With 4 programs waiting for fills on a paused node all was well. With 30 the splitting never ended, no file with pages was inflated, and a copy of
an unrelated file stopped short. The guard now inflates each file as soon as that file's own pages are gone. The files that have such fills were cured later
([guard-handles.md](guard-handles.md)).

## A reader that was taken for a caller that clears pages
The same check saw every read of one growing file hang on a node that had been paused twice. We first blamed the guard's threads, but the hang outlived that cure.
It was rare until we added programs that call `fstat` and then `mmap`, so we traced a fill that was stuck, and found a circle of three waits:

1. A program that has been given a new size may still have to clear pages, so no larger size is given until it has moved on. A thread that waits for a page counted as not having moved on.
2. This thread had moved on, and was waiting inside `mmap` for a page that was being filled.
3. After the second lapse the file was inflated, so that fill was waiting for the kernel to take the true size, which had grown meanwhile.

The node now reads the thread's kernel stack, and a thread that is reading or mapping pages has moved on. Four clusters each took about 21 pauses, with the same seeds before and after:

| | Clusters in which calls hung | Slowest call |
|---|---|---|
| Before | 3 of 4: one for 28 s, and two until their programs were killed | Unbounded |
| After | 0 of 4 | 3.4 to 3.8 s, which includes the pause |

That cure needed root and the kernel's function names, and left a rarer circle. It has been replaced: see [overtaken-trims.md](overtaken-trims.md).

## A node that is not root
Its guard cannot open an inode by number, so it had none of this. [kernel-copies.md](kernel-copies.md) rejected a secret name, which would take the top
directory's lock and would move directories. A secret *directory*, which the kernel keeps and which holds only files, has neither fault
(`calls/by_number.rs`). Its name is longer than any real one. The rights of directories remain a gap on such a node.

## What Linux does not allow
**Node and guard both killed.** Notices need a descriptor of the connection, and the last one has gone. We killed both under two programs that had a page
mapped, and tried as root to make `sendfile` stop returning that page:

| Tried | Result |
|---|---|
| Opening the file again through `/proc` | `ENOTCONN` |
| `POSIX_FADV_DONTNEED`, `MADV_PAGEOUT` | The page stays, because it is mapped |
| `umount -fl` | The page stays |
| A new `mmap` of the program's own descriptor | The page goes |

A restarted node could do the last by taking descriptors out of other processes, but a mapping needs no descriptor, and seconds would have passed by then.

**Both frozen, or the machine asleep** (reasoned). A load from a mapped page runs no kernel code, and pages have no timeout, so only a running process can
take them away. On waking, programs and the guard are thawed together. Dropping the pages before sleep does not help unless refills wait, and a thread that
waits for FUSE cannot be frozen, so the machine would refuse to sleep.

**Killing a program inside `mmap`.** Its stack is `fuse_file_mmap`, `invalidate_inode_pages2_range`, `folio_wait_bit_common`, and it was still there 3 s after
`SIGKILL`. Only ending the other program's fill frees the page. If we fail that fill, the other program asks again at once and locks the page again; after
the third failure it gets `SIGBUS`. We will not crash a render in order to kill something else. The wait belongs to direct-I/O handles only, so it will go
for files that are read through the page cache.
