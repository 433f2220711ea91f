# N664: a removed working directory gave `ESTALE`, if a `find` had passed

Found by an independent test of load and size, at 40c8c4e3.

**How it showed.** With no fault, a `find` has passed 120,000 files, and another machine removes a job's working directory. It should stay, empty. It gave `ESTALE` in 3 runs of 3.

**Cause.** `keeps_removed` went by the table of vnodes, which drops its oldest beyond 100,000.

**Fix.** If the table has ever dropped an entry, and does not know an orphan's kind, the node asks the kernel whether it has that inode, and whether it is a directory.
To keep whatever the kernel has would have been simpler, but a deleted file would then keep its room for as long as any machine had it cached.

**Cost.** One system call for each such orphan, and one errand for each that the kernel has.

**Test.** The case `removed_directory_after_a_find.py`, with five clean runs.
