# N981, N1002 and N1100: an unsaved append is read at a guessed place

**Found by** an independent check of the promises, [once](N980-N981-N982-N983-finds-beside-the-crowds.md). A later independent test of shared logs repeated it at will, as N1002. N1100 is what the fix leaves.

**How it showed.** A follower got its own machine's record. That node went away before the save, another machine appended, and the record landed behind that one. So the follower missed one record, and had the other twice.

**Cause.** An append has no place until it is committed, so a read commits it first. But it painted those that came during that commit. And a cached append is in the pages, where it is read with no request at all. Nobody had seen that second form, which needs no race.

**Wrong guesses.** Four forms of the forced test passed without the fix, one of them over 192 timings. A short append goes into the commit itself, and the next one's look at the size probably waits for that commit. It slips in only while a *segment* is being stored. The one sighting was at offset 17,886, just past the 16 KiB below which no segment is needed.

**Fix.** While a read of the file is under way, an append is saved before it is accepted, so no read can see it unplaced (`File::begin_read`). A cached append is saved before it returns if another handle can read, and an `open` that can read saves the earlier ones (`place_appends` in `vfs/writes/appends.rs`).

| Option | Verdict |
|---|---|
| End the read before the append | Linux takes a short fill for the end of the file. |
| Commit and plan again | A busy appender would keep the read from ever ending. |
| Drop an append that has been shown, if it would move | A pause would then cost every followed log its last records. |

**Cost,** in 2 s of appends of 100 bytes. It is a release build against a development build, on a host with a load of 300.

| | Before | After |
|---|---|---|
| Direct | 73,548 | 60,229 |
| Direct, with a follower | 65 | 209 |
| Cached | 20,020 | 19,553 |
| Cached, with a follower | 3,229 | 174 |

The last row is a commit for each append. It applies to `O_RDWR` with `O_APPEND` before Linux 6.6, also if the other descriptor is only a second such appender.

**What is left.** A cached append that is read back through its own handle is N1100. Curing that takes a commit for every such append, even a lone program's.
By reading, these can still be shown unplaced too: a cached append whose length cannot be seen, as through io_uring; those before a piece that waits for its rest; and those that a full cluster cannot save.

**Tests.** The first three of `followers.rs` in `lab/kernel` failed before, and the fourth is N1100's. `followers_of_shared_logs.py paused` runs it on real nodes, where it shows only in some runs.
