# L51: calls through io_uring do not advance the descriptor's position

**How it showed.** `make test` failed at `ea180212` in `writes/async_appends_in_a_pause.py`, which was marked as fixed. Its append at the descriptor's position left that at 4, not 8.

**Wrong guess.** It looked like a race with the guard after the pause, and so like W3. But it failed in 48 runs of 48, always with the same figures, and then with no pause and no append.
Two ring writes of `one ` and `two ` leave a file that says `two `, and two ring reads both give `one `. So this loses data on one healthy machine.

**Cause.** The mount opens files with `FOPEN_DIRECT_IO`. In recent kernels `fuse_direct_read_iter` and `fuse_direct_write_iter` pass every asynchronous call to `fuse_direct_IO`,
where older ones did that only for `O_DIRECT`. That function counts in a copy of the position, and io_uring then stores the unchanged original in the descriptor. A local `O_DIRECT` read does the same here.
Why the case used to pass was not found out. The host may have had another build of the kernel.

**Cure.** None in this mount: a request does not say whether its offset was the position, and no answer sets it. A handle that uses the page cache takes another path through the kernel.
