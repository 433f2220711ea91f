# N1003: a restart gave `SIGBUS` to the reader of a growing file

**Who found it.** An independent test of restarts. 40c8c4e3 has it too.

**How it showed.** Two machines lengthened a file, one of them through `O_WRONLY` without `O_APPEND`. A program there mapped as much as `fstat` gave. One `larkfs restart` killed 6 of 72 such readers.

**Cause.** Such a handle is direct only if the node has found that io_uring advances its position, and the new node could not tell what the old one had found. So it took the handle for cached.
The size could then rise only under the inode's lock, and until it had, the old last page was not filled. The writer had that lock, and was waiting for that fill.

**Fix** (`vfs/handles.rs`). One note says from which handle on all were opened by a node that had found so. Each node passes it on, unless it finds otherwise itself.
A note for each handle would have done too, but costs every `open` a cell.

**Cost.** One note in all. 40c8c4e3 leaves none, so its handles still count as cached for as long as they are open. A writer that really is cached can still meet W52.

**Tests.** `a_direct_handle_is_still_known_for_one_after_a_restart` in `lab/kernel` stops the writer at each step, and fails without the fix. `kernel/restart_beside_a_direct_writer.py` showed it in its second round, and was clean in 5 runs.
