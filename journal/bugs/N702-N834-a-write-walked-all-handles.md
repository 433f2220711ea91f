# N702, N834: each cached write walked all open handles

N702 was found by an independent reading of the design, at 40c8c4e3. N834 was found by an independent test of the fix to [N500](N500-N601-N677-bytes-of-writes-that-never-arrived.md), which had brought it.

**How they showed.** Beside 20,000 descriptors of other files, a write of 4 KiB through `O_RDWR` took 234 and 256 µs in two runs, against 25 µs without them (N702). With 32,000 files open so, one killed program stalled its node for 11 and 15 s (N834).

**Cause.** To learn what handles a file has, `vfs/handles.rs` walked all of the machine's. A write did that once, and a missing request once for each open file.

**Fix.** The handles are also kept by file. Beside 10,000 descriptors a write then took 16 µs, and 15 µs without them, as the quickest of 200 in a debug build.

**What is left.** A missing request still looks at each file that is open for cached writes, once. N834's run with 32,000 files was not repeated. By reading, each lock lists all open files too, and so does a recall that is stuck, which is [N660](N660-a-restart-beside-open-files.md).

**Test.** The case `open_files_slow_a_save.py`. It compares times, so it runs alone, in `make test-long`.
