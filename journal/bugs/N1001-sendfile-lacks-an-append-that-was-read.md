# N1001: `sendfile` ends before an append that another machine has read (open)

**Who found it.** An independent test of the order of reads. 40c8c4e3 has it too.

**How it shows.** One machine appends with `O_DSYNC`, while the node of a second, which has the log open, stands still for less than a lease. A third reads the record. A later `sendfile` on the second gives 0 at that offset. The append has not returned yet, so this breaks P5 and not P3.

**Cause** (read). A save is applied, and its size is then announced. After 30 ms it gives up its turn at the file (`await_in_turn` in `manager/submit.rs`), since a kernel may need a page before it can take a size. Readers then get the new version. `sendfile` asks nobody.

**Cures.** None has been built.
- To keep the turn longer brings that circle back, and only moves the limit.
- Readers could wait for the round, and only those pass whose own notice is overdue. That leaves the bug for two slow nodes at once. A writer that keeps its token commits outside any turn, so the wait belongs with the reader's grant. It would have to last through paced rounds, and hold writers off meanwhile, or the reader of a busy log would starve.
- Readers could be given the file only up to the size that all have been told. A `read` on the writer's machine sees a buffered append before any of this, so the others' `sendfile` lacks that too.

**Test.** `kernel/sendfile_lacks_a_read_append.py`, marked `open`.
