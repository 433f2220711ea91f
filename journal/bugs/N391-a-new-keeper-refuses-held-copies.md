# N391: a new keeper refuses the copies that the old one held

**Open.** It was seen once in `many_files.py`, on a host with a load of 300.

**Cause.** During a lapse the keeper holds each `sendfile` at the bar. A node replaces a keeper that is 500 ms late, since it cannot tell late from frozen. The new one knows neither which calls are held nor their files, and so refuses them all (`Bar::start`).
To allow them could end a copy at the file's old size.

**Test.** `kernel/copy_held_by_a_late_keeper.py` stops the keeper for a second, once it holds the call.

**The hang that followed** was probably the scenario's own. Its failure had left files open, and the next scenario closed them while it kept their node paused. That was not forced.

**A cure,** not built: the keeper notes each held call's descriptor, file and kind in the shared memory, and its successor judges them anew. That changes the layout which open files rely on to survive an upgrade, or needs a new kind of note.
