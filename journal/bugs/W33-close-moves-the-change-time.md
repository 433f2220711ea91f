# W33: `close` moves a file's change time

**Found by** a tester of the clients.

**How it showed.** With no fault, and on one machine, `git diff-index` named one to four files of a fresh clone of 1,000, in four clones of four. `git apply --index` then refused to patch them. `git status` repairs the index.

**Cause.** Git notes a file's times by `fstat`, before it closes the file. While writes are buffered, the change time that is shown is that of the last `write`. The commit then stores the time at which it is sent. Git notices if a second has begun in between.

**Test.** `programs/change_time_at_close.py` is expected to fail.

## What is left
*Not tried.* These cures were weighed by reading, and none was built.
- To store the time of the `write` would let an incremental backup on another machine miss the save in silence, as `make` does in [W30](W30-a-save-is-dated-before-it-was-seen.md). That is worse than a file that seems changed.
- To do so only if no other machine has looked at the file needs a record of looks. The tokens are none, since a busy file's are withheld, and a new manager has none.
- A `stat` could save the file's writes first, and each commit could bear its own time, as in NFS. That would cure both bugs. But Linux's checks of permissions look just like a `stat`, so many calls would begin to wait for saves.
