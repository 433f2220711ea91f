# N668: a restart gives 0, and has lost another user's lock

Found by an independent test of load and size, at 40c8c4e3. **It is open.**

**How it shows.** A job has unsaved stores in 4,500 small mapped files. `larkfs restart` gives 0, another user's lock has gone to a waiter, and its holder gets `EIO`. It showed in 4 runs of 5 on two or three cores, and not in one run on six.

**Cause.** The node loses its lease 3 s into its saving, and reserves its locks only after the saving (`larkfs/node.rs`). Why the lease is lost has not been traced. It was also lost with unsaved writes to 2,000 files.

**Proposed cure.** Reserve the locks before saving, and do not give 0 after a lost lock. That is only reasoned.

**Test.** The case `restart_loses_a_lock.py`. It was rewritten from the script that found the bug, and has not been run in this form, since it needs a host to itself.
