# W9: a short `writev` append was interleaved, and a `rename` through io_uring had two winners

**How it showed.** Two machines appended lines of 4,000 bytes, each with one `writev` of 400 parts, and most lines were mixed. Of 2,000 jobs that three machines claimed by `rename` through io_uring, 39 had two winners.

**Cause.** A request holds 256 pages, and each part takes at least one, so the kernel sent such a line as two appends. And the node knew a `rename` only by the number of its system call, which a worker of io_uring does not show.

**Fix.** For an append with enough parts to be split, the node reads the whole record from its caller's memory, and appends it for the first request (`fuse/calls/long_vectors.rs`). Holding the first request's bytes back
would have been simpler, but the kernel would report them as written if the last request then failed. A `rename` is now also recognised by the caller's kernel stack.

**Tests.** `an_append_of_many_parts_stays_whole` in `appends.py`, which fails at `d214d2e`, and the scripts under W9 in `lab/bugs/cases`.

**Cost** (reasoned). An append of over 64 parts may start a thread. One user has at most 16 of those. No format changes.

**Left open.** The parts of a 32-bit program's `writev` cannot be found in this way, nor those of an append through io_uring, or in an `io_submit` with other writes. Over 256 pages of those can still be split.
`writes/async_vectors_torn.py ring_write` shows it.

## Review
The remainder had no test and no known issue, and now has both: through io_uring, 178 of 200 lines were mixed. An `io_submit` of one write is now cured too, since the node reads its control block (`writes/async_vectors_torn.py aio_write`).
The bookkeeping of the later requests was read, and no way to lose or repeat a part was found. Reasoned, and not run: if a limit on file sizes cuts such an append short, the node still appends the whole record.
