# W18: appends through io_uring are refused amid another machine's

**How it showed.** In [the fourth check of the promises](../promise-checks.md), about one in twenty appends through io_uring with `RWF_APPEND` gave `EAGAIN`, on healthy nodes that shared a log. Two machines that append without pause
had 137 of 400 refused, at 555469e and at 93debf7. D45 says that calls wait and do not fail. No refused append landed, and appends with `O_APPEND` were never refused.

**Cause.** It is the price of [L8](L8-append-flags.md). The kernel does not pass the flag on, and the ring's entry may have been used again, so the node cannot be sure that the write is an append.
It commits the write only where both readings agree, and refuses it if the file has grown.

**Open.** No fix has been tried. Repeating the write at the new end would move a plain write whose entry had been overwritten.

**Test.** `outside/ring_appends_are_refused.py`. The `EINTR` that the same check found after a pause is fixed, and is in L8's entry.
