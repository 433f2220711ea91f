# L13: zeroes were saved after a `read` into a mapping, and over an append

**Found by** the first audit of the code, in its part on the mount and the kernel, and by the first outside check of the promises.

**How it showed.** Workers read one file into mappings of another, and dozens of pages stayed zero although every call succeeded. And a machine that stored to a file's last page saved zeroes over another machine's append.

**Cause.** Every `read` is direct I/O, so the kernel pins the buffer's pages and then waits. Dropping pages ignores pins, and each `mmap` drops them all, so the answer was copied into pages of no file.
In the second case a page was filled with contents past the kernel's size. Writing it back cleared those, the size was raised, and the next write-back sent the zeroes.

**Fix.**
1. While any file of the node may have stores, each read's buffer is looked up in `/proc` (`fuse/mapped_buffers.rs`). What lies in a shared mapping of the mount is also written to that file, before the answer.
   This covers `read`, `pread`, `readv`, `preadv`, `preadv2` and `io_submit`, also of 32-bit programs on x86.
2. A page that is filled while its file is growing is dropped before the size is raised. And wherever the kernel may have cleared a page, a zero is not taken for a store (`Original::cleared_from`).

**Tests.** `every_kind_of_read_fills_a_mapping_whose_pages_are_being_dropped` in `stores.py`, `what_the_kernel_has_cleared_is_not_taken_for_stores`, and the scripts under L13 in `lab/bugs/cases`.

**Cost.** While a file that is open for reading and writing has been mapped, every read on that node starts a thread and reads up to three files of `/proc`. In one run of a development build,
on a host with four times as much load as cores, a small read then took 2.1 ms against 18 µs. It has not been timed on a quiet host. A read into a mapping drops that file's pages. No format changes.

**Reads through io_uring.** Their buffers are looked for in the process's rings (`fuse/mapped_buffers/rings.rs`). An entry is certain if its thread is still submitting it, and no other in that ring could be taken for it.
Any other read is never written to a file. It gets `EAGAIN`, at which io_uring makes it again, if a page that may be its buffer has been written back since it can have been pinned (`fuse/calls/pinned_pages.rs`).
A write-back that crosses its answer fetches its pages again by `NOTIFY_RETRIEVE`. If no entry shows the buffer, all of the process's mappings count.
`kernel/ring_read_into_mapping.py` holds a read with its pages pinned while an `mmap` drops them. Each look also reads the rings, up to 8 MiB. No format changes.

**Direct reads of a local disk.** A pinned page is written back before it is dropped. If a process that reads the file has a local file open with `O_DIRECT`, the node looks for a thread of it that is in a `read` into that page.
It then reads those bytes itself, through a copy of that descriptor, and saves them in place of the page's (`fuse/calls/foreign_reads.rs`, `fuse/mapped_buffers/foreign.rs`). It also fetches the page again, for a read that has just ended.
`kernel/local_read_into_mapping.py` fails in all its five shapes without this, and `read_into_mapping.py from_a_local_disk` passed ten times of ten with it. That case keeps its mark, since a busy host can reach the limit of 5 s below.
Dropping 16 MiB of dirty pages took 7.2 s against 0.3 s for a process with such a descriptor and two busy threads, and 0.4 s against 0.3 s for one without (a development build, on a busy host). No format changes.

**Left open.** Direct I/O whose buffer the node cannot see. That is chiefly an asynchronous `O_DIRECT` read of another file system (`kernel/local_read_into_mapping.py through_aio`), which outlasts the call that shows its buffer.
A source with no disk of its own is left alone, since any user can serve one that never answers. The node also gives up on a look or a drop that has lasted 5 s. On older kernels, where reading a process's mappings takes their lock, an `mmap` by another thread of the reader may cause that.
It does not search again at once after finding no direct descriptor.
It is also a read through io_uring whose entry or table of parts has been overwritten while the ring seems to show another buffer, and any read on a node that may not look at its callers.

These further cures were worked through, by reading the kernel. None was built.
- *Not dropping pinned pages.* The node's own drops could spare them. But `fuse_file_mmap` in `fs/fuse/file.c` drops all of a file's pages at every `mmap` of a descriptor with direct I/O, and sends no request that could be refused.
  `invalidate_complete_folio2` in `mm/truncate.c` does not look at pins. Without direct I/O, `read` would come from the page cache. Updating pages in place, by `NOTIFY_STORE`, would likewise replace only the node's own drops.
- *Failing the write-back.* A pinned page is dirty, so the node does get it before the drop. But the answer's error only reaches `mapping_set_error`, and `fuse_launder_folio` lets the drop go on.
- *Holding the write-back until the pin has gone,* and then fetching the page by `NOTIFY_RETRIEVE`. Nothing shows a page's pins: `/proc/kpageflags` has no such flag, `/proc/kpagecount` counts mappings, and `VmPin` counts only
  pins that a driver accounts for. The counters in `/proc/vmstat` are for the whole machine. And the reader may be waiting, with half of its buffer pinned, for the lock on its mappings that the `mmap` holds.
- *Reporting the loss at `msync`, `fsync` and `close`.* All that the node sees is a dirty page that has not changed. Every store of an equal value makes one, so programs that clear a mapping would fail. A pinned page with an earlier store does not even look so.
- *Keeping each page that is written back,* by splicing its request into a pipe, to compare it later. That would see the late bytes. But nothing says when a page may be let go, so it is either unbounded or a timer.
  It would still make the loss far rarer, and is the one cure that is left to try.

## Review
AIO and 32-bit programs are now covered (`fuse/mapped_buffers/calls.rs`). `so_do_reads_through_aio_and_those_of_32_bit_programs` in `stores.py` fails without that.

The cost was measured again, on a host with ten times as much load as cores: a median of 1.8 ms against 15 µs. No cheaper test was found that is sound.
The node could remember that a thread had no such mapping until the next fill, since `mmap` drops the pages. But another process can fill a page while that `mmap` is still under way, and thread numbers are used again.

## Second review
The first cure for io_uring wrote a read's bytes to every buffer in its submission that fitted, and refused a worker's read if several did. It was worse than the bug (`kernel/ring_reads_confused.py`).
- **It damaged files with no drop and no fault.** Four registered files were read into one mapping by one submission. Every call succeeded, and three of the four parts were wrong.
- **Plain reads got `EOPNOTSUPP`,** also into ordinary memory, because of an old entry in any ring of the process.

The cure for direct reads of a local disk was added in this review, and the third review tried to break it.

The first cure for io_uring was replaced by the one above, which needs neither a ring's counters nor the order or size of its slots. A forged ring can make the node write only to what its process has mapped for writing (read, not run).
The new cure also covers reads whose entry is gone: `read_into_mapping.py workers_of_a_ring` had 993 pages of zeroes, and has none. Under those constant drops, 5 of its 128 reads got `EAGAIN`.
Of 300 reads into ordinary memory beside a thread that stored and saved without a break, none did. A refused read waits 5 to 200 ms, and so may the file's write-backs.

Read in copies of Linux's source: `fuse_file_mmap` drops all pages at each `mmap` with direct I/O, and `invalidate_complete_folio2` (now `folio_unmap_invalidate`) ignores references.
`__io_read` passes `EAGAIN` on for a file that can be polled, and `io_wq_submit_work` then tries once more.

## Third review
- **The cure for direct reads saved wrong bytes.** A program that got `SIGSTOP` during a direct `read` stopped as the call returned, and `/proc` still showed that call. The position had moved on,
  so a write-back took the source's next bytes: 4,096 pages of 4,096 were wrong. A stopped thread is now left out (`kernel/direct_readers.py stopped_after_its_read`). Tracers and freezers count too, but were not run.
- **Its search could hang the node** ([S7](S7-a-look-at-an-epoll-hung-the-node.md)). An `exec` with dirty pages and a direct descriptor did not.
- Only read: the node writes to no program's memory, only to pages of a file that the reader has mapped shared and writable, and reads through the program's own descriptor. No fault was found in `pinned_pages.rs`.

## Fourth review
- **The cure for direct reads saved wrong bytes again.** Of two threads that `read` through one descriptor, the second waits for the position. A write-back of its buffer took the first one's bytes,
  and they stayed when its own read met the source's end. A thread that sleeps in `fdget_pos` is now left out, and one is judged only once `/proc` names where it sleeps (`kernel/direct_readers.py behind_another_read`, which fails without that).
  On a kernel without `CONFIG_KALLSYMS` no such name is shown, so the look lasts until the read ends, or 5 s (reasoned). No format changes.
- Only read: a block device has no lock on its position. If two threads `read` one through the same descriptor, the node can take its bytes from another place than the kernel does. Neither thread knows where it reads, either.

## Direct readers that the search missed
**How it showed.** A direct read of a local disk lost its bytes if its process had over 1,024 descriptors, was none of the file's 64 latest readers, had inherited its mapping and filled no page, or had just gone on from one source to the next.

**Cause.** The search for direct descriptors stopped at those limits, and took what it had not seen for absent.

**Fix.** Both limits are gone. The node keeps every live process that has opened a writable file for reading or had a page of it filled, and searches all the descriptors of those and of their forks.
A search that has worked for 250 ms is given up, and each of those processes then counts as a direct reader, though their forks do not. A process that has been found once counts until it ends or the file is closed.

**Test.** All four shapes of `kernel/hidden_direct_readers.py` fail without this.

**Cost.** Each `open` for reading of a file that is open for reading and writing, and each new thread that has a page of it filled, reads a file of `/proc` once or twice. In a development build on a busy host,
200 calls of `msync` took 0.7 s against 0.4 s in a process with 15,000 descriptors, and no longer in one with few. Dropping 16 MiB of dirty pages took no longer, except for a direct reader that used to be missed. No format changes.

**Review.** Another machine's save waited up to 0.95 s against 0.3 s for 8 MiB of dirty pages of a program with 31 processes and 500 descriptors in each. The search held up the node's other calls for 0.2 s against 0.02 s.
With 10,000 descriptors in one process the figures were a little lower, and with 100 threads nothing changed. No call failed, and the fix was kept.

## Entries of a ring that misled
**How it showed.** A read through io_uring lost its bytes if its entry had been used again for a read into other pages of the mapping, or for a read in parts of earlier bytes of the same file.

**Cause.** Only the pages that the ring showed were watched. And an entry for a read in parts counted as the request's although its parts ended before that.

**Fix.** If any read in the rings goes into a shared mapping, or none has parts that reach the request, all of the process's mappings count. Of the reads that cannot be the request's, the first 256 are looked at.

**Test.** Both shapes of `kernel/ring_read_whose_entry_misleads.py` fail without this.

**Cost** (reasoned). A program that reads into a mapping through io_uring has a read made again after a write-back of any of its mappings. Before Linux 6.13, a read in parts gives `EAGAIN` instead. No format changes.

**Review.** Beside a thread that stored to one mapping and saved it with no break, reads into another mapping took 50 to 110 ms each, against 2 ms. Reads into ordinary memory were about as fast as before. None failed, and the fix was kept.

## What is left
- *An asynchronous direct read of another file system, or a direct read of one with no disk.* Linux forces this. It drops pinned pages at every `mmap`, asks nobody, and shows the pin to nobody (see "Left open").
  Waiting does not help, since nothing says when the read has ended. Nor does keeping the dropped page in a pipe, the one cure that was left: the program hears of its read's end first, and its next load finds a new page without the bytes.
  Refusing does not help either, since pinning a page that is present sends no request. Only refusing every shared mapping for writing would.
- *A look or a drop that takes over 5 s.* Tried, and failed. The look can wait for an `mmap` that is waiting for this very write-back, so it must end, and a slow drop holds up a recall. Failing the write-back does not stop the drop.
  So a loss was reported whenever the node had stopped looking at a direct reader and a page came back unchanged. A program that had an idle direct descriptor and cleared 64 MiB of a mapping then got `EIO` from `msync`,
  because another machine saved one byte. It had read nothing.
- *A first direct descriptor that is opened just after a search has found none.* Tried, and failed. Linux tells nobody of that `open`, so the node would have to search at every write-back. With that, another machine's save waited 2.3 s against 0.4 s
  for 16 MiB of any program's dirty pages. With 900 descriptors it waited 5.4 s, so the drop reached the limit above, and the node stopped looking altogether.
- *A fork that fills no page, and has changed its name or lost its parent.* Not tried. It would take a search of all the machine's processes at each write-back, which is slower still. The same goes for a process that was sent the descriptor.
- *A read through io_uring whose entry now shows the same bytes going to ordinary memory* (`kernel/ring_read_whose_entry_misleads.py into_ordinary_memory`). Tried, and failed. The kernel's copy of the entry cannot be read,
  so all of a process's mappings were made to count for every read whose entry is not certain. That cured the case. But 400 reads into ordinary memory took 8.2 s against 0.8 s beside a thread that stored and saved,
  and on busy cores one of 400 gave `EAGAIN`. Before Linux 6.13, every such read in parts that follows a write-back would (reasoned).

## Writes by another process
**Found by** a tester of the clients. This is still open.

**How it showed.** With no fault, and on one machine, a program filled its child's shared mapping by `process_vm_writev`, as MPI can. That call, `msync` and `fsync` all succeeded, and zeroes were saved.
Beside a program that mapped the file again and again, up to 7.5 MiB of 8 MiB were lost, in four tries of four. With nobody else using the file, 216 to 376 KiB of 160 MiB were, in three tries of four.
Nothing was lost with 8 MiB alone, with plain stores, or on a local disk.

**Cause** (read in the code, not traced). The call pins up to 1,024 pages, and only then copies. A drop in between removes them from the file. It comes from any `mmap`, or from the node itself once its machine has over 64 MiB of writable mapped pages.
The same should befall any driver that pins its buffer, such as those of tapes and cameras. None was run.

**Test.** `kernel/mapping_filled_by_another_process.py` is expected to fail. It is marked as a race. The form with 160 MiB is its `large`, which is not among the cases.

**No cure was built.** These were weighed by reading.
- *Finding the call, and copying its bytes as for a direct read.* The caller need not have the file open or mapped, and pinning a page that is present sends no request. So every write-back would have to search all the machine's threads.
  A smaller search at every write-back has already failed for being too slow (see "What is left").
- *Sparing pinned pages when the node makes room.* Nothing shows a pin. Keeping more than 64 MiB would only move the limit, and would not help against an `mmap`.
