# N1000: a job that ends while its node is down fails another's locked file (open)

**Who found it.** An independent record of calls amid crashes. In 40c8c4e3 the holder's write succeeds, and only its unlock fails.

**How it shows.** One job has a lock, and nothing unsaved. Another, of the same user or root, has an unsaved write to another file. The node crashes, and the second job ends before the next node starts. The first then gets `EIO` for its write and its unlock. Nothing of its own is lost.

**Cause** (read, and borne out by the control, in which the second job lives). `judge_loss` in `fs/session/dependents.rs` looks at the authors of lost writes only after the crash. One that has ended may have been a child that wrote the holder's journal, so it counts for all locks of its user.
That guess is what keeps a database from going on without its journal ([N720](N720-N722-N724-N725-what-follows-dropped-writes.md)).

**Cures.** None has been built.
- To note only the author's parent is cheap, but unsafe. The author may itself have had the lock's descriptor, as an orphan or through a socket. Its database would then go on without the journal, which is worse than this error.
- To note a full look before the first buffered write is exact. It costs each new writer an errand through all descriptors of all its ancestors, whenever its user holds any lock. A lock that is taken later needs another look.
- The keeper could look when the node dies, or at the `FLUSH` of a program that is exiting. That costs nothing until a crash, and seems the best. But the keeper writes no notes yet, and looks at no descriptors.

**Test.** `programs/ended_stranger_fails_a_lock.py`, marked `open`.
