# Keeping the bytes that a node has pinned

## The problem
In `saves_beside_endless_stores`, nodes logged "writes to the file could not be saved" in most runs, with no fault. The case passed, since it kills its storers and checks only the saves.
A backtrace showed `DataLost` from `PinnedPages::read` (N310). A node that cannot drop its dirty pages before another machine's parting commit pins the file's extents, and later compares each page with those bytes ([dirty-pages.md](dirty-pages.md)).
But a pin was only a copy of the map. Once the other machine had replaced a whole segment, that was deleted within 100 ms. The next write-back from it fenced the file, and all of that machine's unsaved stores were dropped, with `EIO`.
A hole's pin had the same flaw. One failed fetch, as during a cut, also counted as a loss.

No test had seen it, because a node still has small files in its memory. The forced one needs a file that is twice as large as the cache (`lab/kernel/tests/kernel/partings.rs`).

## Options
Only the last was built.

| Option | Verdict |
|---|---|
| Copy the bytes when they are pinned | Nothing says which pages remain, so it could be the whole mapping, and a parting commit would wait for all of it. |
| Delete dead segments later | A timer, and full disks need that room at once. |
| Have the reaper recall the pages first | It waits for a drop, that for a save, and on a full cluster the save for the reaper. One pin would also hold up the whole shard. |
| Say so in the answer to the recall | The cleaner can move a segment between the look and that answer, and a hole has no recall. |
| **Tell the manager first, and have it ask** | Nobody waits, and only the pinned segments stay. It costs two round trips for each pin. |

A node sends `Query::Pin`, and only then looks the extents up. Before the reaper or a store's sweep deletes anything, the manager asks those nodes which of the segments they need.
A new manager hears of them in its roll call. A pin ends when its pages have gone.

## What is left
- It needs level 8, so the loss remains while a machine still runs 0b44131a.
- A pin ends with its node's lease. If the node is away just then, and the segment is replaced too, its stores fail with `EIO`, as if their bytes had been overtaken.

## Wrong guess
That the last handle had been released before its write-back was taken, since each report came as the storers were killed. That is merely when their last pages are written back.
