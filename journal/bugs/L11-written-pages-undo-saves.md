# L11: a page that was written back undid other saves

**Found by** the first audit of the code, in its part on the mount and the kernel, and by the first outside check of the promises. Three of its forms were known bugs already.

**How it showed.** One machine stored to a shared mapping, and another saved other bytes of the same page. In nine different ways the old bytes came back over that save,
with no fault, and also with `msync` after every store. `copy_file_range` threw away stores to the rest of its pages.

**Cause.** A dirty page was written whole unless the node had already heard of a change. But pages are recalled only after another node's commit, so no node can know
that its page is still current at its own commit. Originals were also forgotten at a truncation, and not kept beyond 64 MiB. After a copy, the kernel discards the target's pages, dirty or not.

**Fix.**
1. Only the bytes that differ from a page's original count as stored (`client/files/stores.rs`). A page with no original is never written: its stores are recorded as lost.
2. A few runs are committed as they are. More are laid over the committed bytes and written whole, with `Write::Expect`, which makes the manager refuse the commit if the range has other
   extents by then (`client/writer/stores.rs`). The condition is on the range and not on the file's version, so machines that fill different parts of one array never conflict.
   A page that others keep changing is written as its runs, so nobody starves.
3. Every page that could become dirty has an original. At 64 MiB their pages are dropped, and at 96 MiB fills wait for that (`fuse/pages/originals.rs`).
   The originals of the last such drop are kept too, because before Linux 6.16 a page's copy can arrive after the page has gone. So the bound is 192 MiB.
4. `copy_file_range` into a file that is open for reading and writing gets `EOPNOTSUPP`, so that the kernel copies by `write`.

**Tests.** `stores.rs` in `protocol/client/tests`, `stores.py` in `lab/posix`, and the scripts under L11 in `lab/bugs/cases`, which fail at `d214d2e`.

**Cost.** `Write` and `Refusal` each have a new case, which changes the wire format. 256 MiB of integers took 6.3 s to store and save, in one run of a development build on an overloaded host;
the release build of `d214d2e` had taken 1.1 s. The rest is reasoned. A file's batches of stores are saved one after another, and dense pages are read before they are written.
A program that goes through more than 64 MiB of a file that is open for writing has its pages filled again from the node's cache, also if it only reads them.

**What remains.** A store of the value that a byte already has cannot be seen. It counts as having come before any other machine's save to that byte.

## Review
No way was found to write a byte that nobody had stored. `choose_stretches` and the originals were read, and not attacked beyond their tests.
While one machine stored to each page of 1 GiB and another kept saving to that file, the node's memory stayed under 200 MiB. SQLite's WAL mode now fails on a second machine, with "locking protocol".
One suspicion was not run. A drop may take the buffer past its bound, so repeated drops could make it grow while nothing can be committed.
