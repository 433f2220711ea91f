# L44: killing one program dropped a live program's stores

**Found by** a tester of the clients.

**How it showed.** Two machines painted into one mapped image of 8 MB, while short jobs that mapped it too were killed on the first. There was no other fault.
Twice in 45 s, the live painter on that machine got `EIO` from `msync`, and its stores to over 1,400 of 2,000 pages were gone. More often, `msync` took over 5 s.

**Cause.** If a killed program's `close` took over 250 ms, the node treated all buffered stores to the file as that program's leavings ([L28](L28-a-killed-job-landed-on-its-second-run.md)), even when the `close` had then succeeded.
Those could only be a live program's newer stores. Another machine's next save then made them count as outdated.

**Fix.** A `close` that succeeds leaves nothing behind, however long it took (`answer_flush` in `fuse/src/calls.rs`).

**Test.** `programs/killed_beside_a_painter.py` gave `EIO` in three runs of three without the fix, and in none of three with it. The tester's load, run once more, had no error and no `msync` over 2 s.
The case is marked `race` under L23, and so does not fail the build if this bug comes back. On a starved host saving can stand still for five seconds, and the same `EIO` is then that open bug.
So the fix has no test that can fail the build.

**Cost.** None is known.

**Tries to break the fix.** On five real nodes, a tester killed jobs while their node was paused or cut off, or a majority was paused, for 0.7 to 7 s. They had been writing or storing, some were in `close` or `fsync`, and some had a live mapper beside them.
Once each had ended, another machine saved its file again in place. In eleven of twelve shapes, nothing landed on any of 946 such saves.
In the twelfth, one thread closed the descriptor while another was writing, and the write sometimes landed. That also happened without this fix, and is [L49](L49-a-write-outlasted-its-close.md).
