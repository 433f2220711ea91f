# W9: a short `writev` append was interleaved, and a `rename` through io_uring had two winners

**Found by** the first audit of the code, in its parts on the mount and the kernel, and on writes and locks.

**How it showed.** Two machines appended lines of 4,000 bytes, each with one `writev` of 400 parts, and most lines were mixed. Of 2,000 jobs that three machines claimed by `rename` through io_uring, 39 had two winners.

**Cause.** A request holds 256 pages, and each part takes at least one, so the kernel sent such a line as two appends. And the node knew a `rename` only by the number of its system call, which a worker of io_uring does not show.

**Fix.** For an append with enough parts to be split, the node reads the whole record from its caller's memory, and appends it for the first request (`fuse/calls/long_vectors.rs`). Holding the first request's bytes back
would have been simpler, but the kernel would report them as written if the last request then failed. A `rename` is now also recognised by the caller's kernel stack.

**Tests.** `an_append_of_many_parts_stays_whole` in `appends.py`, which fails at `d214d2e`, and the scripts under W9 in `lab/bugs/cases`.

**Cost** (reasoned). An append of over 64 parts may start a thread. One user has at most 16 of those. No format changes.

**Appends whose parts the node cannot find.** Those of io_uring, of a 32-bit program, and of an `io_submit` with other writes could still be split. Since Linux 6.13, root can raise the limit of 256 pages (`fs.fuse.max_pages_limit`),
and a mount keeps the value that it was made with. So the node raises it to 2,048 for the moment of its mount, and puts it back (`fuse/page_limit.rs`). One request then holds any write of up to 1 MiB whose parts touch no more pages than that,
whoever makes it. `max_read` keeps reads at 1 MiB. `writes/async_vectors_torn.py` with `ring_write` or `aio_batch` fails without this. A node that is killed during its mount leaves the limit raised, which does no harm.

**Left open.** Where the limit cannot be raised, the node logs a warning, and those three kinds can be split. `fuse_direct_io` in `fs/fuse/file.c` sends the parts one after another, and a request carries neither the length
of its call nor the number of its pages. So the node could only refuse every such append of 256 bytes or more. `writes/async_vectors_torn.py ring_write old_kernel` shows it.

## Review
The remainder had no test and no known issue, and now has both: through io_uring, 178 of 200 lines were mixed. An `io_submit` of one write is now cured too, since the node reads its control block (`writes/async_vectors_torn.py aio_write`).
The bookkeeping of the later requests was read, and no way to lose or repeat a part was found. Reasoned, and not run: if a limit on file sizes cuts such an append short, the node still appends the whole record.

## Second review
The limit was first 2,304, which no write of 1 MiB can exceed. But `fuse_direct_io` lists as many pages as the limit allows for each request of a long read, and `fuse_folios_alloc` gets that list from `kzalloc`, at 16 bytes a page.
That made 36 KiB, and Linux lets an allocation of over 32 KiB fail when memory is fragmented. So a plain `read` of over 8 MiB could have given `ENOMEM`. Both functions were read, and the failure was not provoked.
The limit is now 2,048. To exceed it, an append needs over 890 parts, nearly all of which cross the edge of a page. That is in the known issue.
`fuse_conn_init` copies the limit, as the fix assumes. Nodes that mount at once take turns by a lock, and a read-only `/proc/sys` is the case `old_kernel`.

## What is left
Each form needs a call that the kernel splits: before Linux 6.13, or with parts that touch over 2,048 pages.
- **A synchronous append through io_uring** is forced. Each part must be saved before it is answered, since it may be the last, and the next is sent only after that answer. So waiting does not help, and refusing would have to refuse whole appends too.
  The ring's table of parts may be used again as soon as it has been submitted, so to append what it points to could save bytes that were never written.
- **One that is not synchronous** could be kept in the buffer until somebody is seen to hold the inode's lock. That was not tried. Every recall and every full buffer would then wait for the guard and for the program.
- **A 32-bit program's `writev`, and one of several appends in an `io_submit`,** are not forced. The first needs a narrower table to be read, and the second needs the node to follow the call from request to request. Neither was tried.

## With one mount
The reading of a caller's parts and the raised limit have gone with the old mount. The pieces are kept together as in [N156](N156-a-direct-append-was-split.md), on every kernel.
