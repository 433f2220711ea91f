# N391: a new keeper refuses the copies that the old one held

It was seen once in `many_files.py`, on a host with a load of 300.

**Cause.** During a lapse the keeper holds each `sendfile` at the bar. A node replaces a keeper that is 500 ms late, since it cannot tell late from frozen. The new one knows neither which calls are held nor their files, and so refuses them all (`Bar::start`).
To allow them could end a copy at the file's old size.

**Test.** `kernel/copy_held_by_a_late_keeper.py` stops the keeper for a second, once it holds the call.

**The hang that followed** was probably the scenario's own. Its failure had left files open, and the next scenario closed them while it kept their node paused. That was not forced.

**Fix** (`keeper/bar/legacy.rs`). The successor need not know their files. It waits until the node has caught up with all of them, and then lets the calls go. Meanwhile it keeps the old descriptors' numbers taken, since an answer names only a number.
Only a `copy_file_range` can still be wrong by then. So each keeper sets a bit in the shared memory for each call that is none. A call with no bit is refused if any open file has grown during the lapse. That also holds for a call that a keeper of 40c8c4e3 was holding, and for any beyond the first thousand.

**Not chosen.** Noting each call's thread, so that the successor could find its file. Only the node may write notes, and the spare fields have room for a few dozen calls.

**Cost.** Such a call waits for all open files, and not just for its own. The new keeper holds a thousand descriptors meanwhile. The bits are in fields that were spare, so open files survive an upgrade as before.
