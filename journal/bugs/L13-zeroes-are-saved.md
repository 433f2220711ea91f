# L13: zeroes were saved after a `read` into a mapping, and over an append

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

**Left open.** Direct I/O whose buffer the node cannot see: an `O_DIRECT` read of another file system, io_uring, or a node that may not look at its callers.
The first sends the node no request at all, and `fuse_file_mmap` drops the pinned pages by itself, so only refusing shared mappings would cure it. `kernel/read_into_mapping.py from_a_local_disk` shows it.

## Review
AIO and 32-bit programs are now covered (`fuse/mapped_buffers/calls.rs`). `so_do_reads_through_aio_and_those_of_32_bit_programs` in `stores.py` fails without that. The requests of io_uring are in no call's arguments.

The cost was measured again, on a host with ten times as much load as cores: a median of 1.8 ms against 15 µs. No cheaper test was found that is sound.
The node could remember that a thread had no such mapping until the next fill, since `mmap` drops the pages. But another process can fill a page while that `mmap` is still under way, and thread numbers are used again.
