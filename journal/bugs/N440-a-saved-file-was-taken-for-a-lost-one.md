# N440: after a crash, a saved file was taken for a lost one

**How it showed.** Once in CI, in the drill `three-down`. An `fsync` gave `EIO` half a second after its node was back, though the file had no unsaved write. The file was then marked for good, so no machine could `rename` it.

**Wrong guesses.** That the descriptor was of a dead mount: the drill spares the keeper. That more load would bring it out: 24 such faults under nothing but sparse edits showed nothing.
It takes an idle descriptor, since a call that is under way fails with an excuse, and its worker starts afresh.

**Cause.** A node's new process *adopts* the mark that the last one had on a file whose writes were all saved. Any other word about that mark has the manager take it for a crashed writer's. There were two ways for such a word to come first.
1. The adoption goes through the file's committer, but the report of an `fsync` and the word of an `open` go round it. While the shard has no manager, each looks for one by itself, and the later one pauses less.
2. The note says that a file is marked only once the manager has answered. A process that died before the answer left a mark that nobody adopted.

**Fix.** Whatever judges a file's marks waits for the adoption. And every file whose writes were all saved has its mark adopted, whatever the note says, and then set or cleared.
That hides no true loss, since an `open` for writing has already turned any older mark of its node into one.

Two faults were found by reading, and went with that rule. No test forces them.
- A mark that was being cleared at the crash was believed to be still there, so later stores went unmarked.
- A mark was adopted although writes had been lost, if only readers still had the file open.

| Option | Why not |
|---|---|
| Note the mark before it is sent. | Four calls can set one, and a mark that is being cleared needs the second call all the same. |
| Have the manager's adoption always leave a mark. | It saves a call, but a manager of level 7 would not do it. |

**Cost.** At a restart, two changes for each file that is open for writing, where there was one or none.

**Tests.** `lab/kernel/tests/kernel/adoptions.rs` has three, which all failed before. On six real nodes, 40 threads kept calling `fsync` on saved files while their node and two others were killed three times.
They got 11 errors before the fix, the first of them 0.64 s after a restart, and none after it.
