# N375: a `read` ended short as its node died

**Found by** [a check under faults](../promise-checks.md#after-the-last-cures), once. A `read` from 21,280 of 46,552 bytes ended at 32,768, 25 ms after its node had been struck. The records are gone.

**Cause.** That recorder kills a node with its keeper, and forces the unmount, before it kills the machine's programs. Linux then fails every request. `filemap_read` ends with `already_read ? already_read : error`, and `sendfile` likewise.
So a call that has copied its cached pages, and is waiting for the next, returns a short count. `kernel/read_as_the_mount_dies.py` forces that, with the same 32,768.

**It is a limit.** No process of ours is left to answer, and no answer could turn copied bytes into an error. Only direct reads would avoid it, at [seven times the time](../cached-or-direct.md), and those end short between two requests too.

**It is no false end.** Linux lowers its size only for a reply that is short and has no error (`fuse_short_read`), which a dead connection never gives. The script's second case checks that the next call fails.
The recorder took one short count for the file's end, which POSIX does not allow.
