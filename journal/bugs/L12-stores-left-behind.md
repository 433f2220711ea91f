# L12: unlocking, renaming and exiting left stores behind

**How it showed.** A mapped counter under a lock reached 50 after 100 turns. A file that was filled through a mapping and renamed into place held zeroes on other machines.
So did one whose program closed its descriptor, filled the mapping and exited with status 0.

**Cause.** Those calls committed the node's buffer, while the stores were still in the kernel's pages. `munmap` and `exit` do write the pages, but that only buffered them, and no `FLUSH` follows.

**Fix.**
1. An unlock, a downgrade, `rename` (of a directory too), `link`, a change of the modification time and a clean stop first drop the pages that may hold stores (`Writer::collect_stores`).
   An unlock does so for every file that its holder may have mapped, after it has saved the holder's writes.
2. Once a descriptor of a handle that could map the file has been closed, a write-back is answered only when it is saved (`fuse/calls/stores.rs`). A page cannot be dropped meanwhile, and two machines could wait
   for each other in that way. So when a drop begins, the write-back waits only until its commit has been sent, and for half a second at most (three after a lapse).

**Tests.** The first six scenarios of `stores.py` in `lab/posix`, and the scripts under L12 in `lab/bugs/cases`.

**Cost** (reasoned). After each unlock, the pages of the node's writable mappings are filled again. Write-backs of a file whose descriptor has been closed take a commit each, and a program that exits with such a mapping
on a node that is cut off waits, and cannot be killed. No format changes.

**What remains.** `exit` sends no request for a mapping: `fuse_vma_close` only waits for dirty pages, and `RELEASE` is sent in the background. If a drop has just taken the last dirty page, there is nothing to hold.
Those stores are committed as soon as the drop ends, which can be a few milliseconds after the exit. Before Linux 6.16 neither `munmap` nor a drop waits for a page that is already being written (read in the source, not run).
