# L14: a paused node's dirty pages stayed readable and writable

**How it showed.** Three seconds after another machine's `fsync`, seven of eight loads gave the old byte. A store of the value that the page still showed was confirmed by `msync`, and vanished.

**Cause.** A dirty page cannot be dropped until the node has taken it. One thread of the guard dropped them all, and stuck at the first. The others were unmapped, but a fault mapped them again without asking.

**Fix.**
1. A notice that waits for the node keeps its page locked, and a fault waits for that lock. So the guard sends one notice for each dirty page, on up to 1,024 threads (`guard/dirty.rs`).
2. For the files that do not fit, it stops every process that has them in `/proc/PID/maps`, with `ptrace`, until their pages have gone (`guard/hold.rs`).

Stopping alone would be one mechanism and not two. But it freezes a whole program for one store, also the threads that never touch the page, and it is refused without root or under a debugger.

**Tests.** The last three scenarios of `stores.py` in `lab/posix`, and the scripts under L14 in `lab/bugs/cases`.

**Cost** (reasoned). Up to about 1,100 more threads in the guard while its node is away. A program with over 4 MiB of unwritten stores stands still from a lapse until they are written, and its `epoll_wait` may return `EINTR`. No format changes.

**Left open.**
- `sendfile` and `splice` take a page without its lock, so they still give a dirty page's old bytes. `kernel/paused_mappings.py copy_of_a_dirty_page` shows it. Stopping every process that has such a file open would cure that. It has not been tried.
- Beyond the 1,024 pages, a program that cannot be traced is not stopped.
- All of this must be done in the 300 ms before the lease ends, like the rest of the guard's work (W3).

## Review
A held program that kept starting threads and processes went on unharmed, got the signal that was sent meanwhile, and kept its stores, also when the guard was killed during the hold (`kernel/held_programs.py`).
A held program that was killed undid a later save; that is cured under [L12](L12-stores-left-behind.md). A program under a debugger was not tried.
The kernel's source agrees that a notice keeps a dirty page locked until it is written (`fuse_launder_folio`). `sendfile` is still open, and its cure is still untried.
