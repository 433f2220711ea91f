# N664: a removed working directory gives `ESTALE`, if a `find` has passed

Found by an independent test of load and size, at 40c8c4e3. **It is open.**

**How it shows.** With no fault, a `find` has passed 120,000 files, and another machine removes a job's working directory. It should stay, empty. It gave `ESTALE` in 3 runs of 3.

**Cause.** `keeps_removed` (`vfs/recalls.rs`) goes by the table of vnodes, which drops its oldest beyond 100,000.

**Proposed cure.** Ask the kernel whether it has a vnode that the table lacks. That is only reasoned.

**Test.** The case `removed_directory_after_a_find.py`.
