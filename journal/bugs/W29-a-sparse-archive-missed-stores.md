# W29: `tar --sparse` archived zeroes for a file with unsaved stores

**Found by** a tester of the clients.

**How it showed.** With no fault, a program sized a new file, stored to its mapping, and went on running. On the same machine `read` gave the stored bytes, but `tar --sparse` archived only zeroes, and exited with 0.

**Cause.** `st_blocks` counted saved and buffered bytes, but not the dirty pages that the kernel still had. GNU `tar` takes a file with no blocks for one hole, and does not read it.

**Fix.** A file that is not empty, and may have such pages, has at least one block (`fuse/calls/records.rs`). Programs then go by `SEEK_DATA` or `read`, which collect the stores first.
That gives the file new times, as POSIX allows up to the next `msync`. So `tar` can warn that the file has changed, and exit with 1, although its archive is right.

**Test.** `programs/sparse_archive_of_stores.py` fails without the fix. **Cost.** A file that is all hole shows 512 bytes in `du` while it is mapped and open for writing. No format changes.

**Review.** A tester made 120 sparse archives of files of 1 byte to 4 MiB, each with one unsaved store, with the descriptor open or closed, and through three short pauses of nodes. Every archive was right.
