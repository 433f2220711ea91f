# N1152: truncations hung for good after a crash

**Who found it.** An independent test of files in random states through faults. It did not show at 41b98ee4 or 40c8c4e3. The faulty code is older, and the commit that exposed it is unknown.

**How it showed.** A program truncated files that it had open with `O_RDWR` while its node was down, and another machine had written them. If the managers' first answers were slow, 33 of 80 calls never returned.
Recovery then never ended, and so held up copies of other files too.

**Cause.** `reach_saves_first` polled the raising of the size for 20 ms, and then awaited `has_page` without polling it. The raising could be inside `Client::peek`, and so own the one question about that inode.
`has_page` opens the file, which sends a `GETATTR`. A new node does not know the vnode's kind, so that peeked too, and waited for the question that nobody was polling.

**Fix** (`vfs/writes/holes.rs`). The raising goes on beside the look, and whichever ends first decides. `make_ready` in `vfs/attributes.rs` had the same shape round `system_call`, and has the same cure. No hang was seen there, and it has no test.

**Cost.** No new call or message. It was not timed.

**Tests.** `kernel/truncation_across_a_crash.py`. It left 33 of 80 calls waiting without the fix, and none in 6 runs with it. The random test, which had hung in 4 of 6 runs, was clean in 3.
