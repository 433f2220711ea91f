# N702: each cached write walks all open handles

Found by an independent reading of the design, at 40c8c4e3. **It is open.**

**How it shows.** Beside 20,000 descriptors of other files, a write of 4 KiB through `O_RDWR` took 234 and 256 µs in two runs, against 25 µs without them, and 40 µs at 0b44131a.

**Cause.** Each such write walks all of the machine's handles, under the node's lock (`vfs/writes.rs`, `vfs/handles.rs`). By reading, each lock lists all open files too, and so does a recall that is stuck, which is [N660](N660-a-restart-beside-open-files.md).

**Proposed cure.** Count each file's handles by kind, in `FilePages`. That is only reasoned.

**Test.** The case `open_files_slow_a_save.py`.
