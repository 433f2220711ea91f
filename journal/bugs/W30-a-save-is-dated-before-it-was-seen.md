# W30: a save is dated before other machines could see it

**Found by** a tester of the clients.

**How it showed.** With no fault, a program wrote a scene in place, and closed it a moment later. In between, `make` on another machine rightly read the old bytes. Every later `make` then took its result for up to date.

**Cause.** A commit carries the time of its last `write`, and that can be a second earlier, or more during a fault. The change time is that of the commit, so an incremental `tar` does find the file.

**Test.** `programs/make_beside_a_save.py make` is expected to fail. With `tar` it passes.

## What is left
*Not tried.* The manager could date a commit itself whenever another machine has looked at the file. The modification time would then change with no write, between a writer's `fstat` and its `close`.
A local disk never does that, and the differential test forbids it, so that cure needs more than a new date.

The new mount has since [dated each save by its commit](../write-tokens.md#times-w30-w33), unless a `stat` has shown its time. What is left is the 20 ms for which such a time waits.
No delay could make that nothing, since a time is chosen before its commit recalls the readers. Only a `stat` that saves first would, and that entry says what it costs.
