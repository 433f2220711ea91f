# N713: a disk quota ended the node

**Found by** an independent test of bad disks and networks.

**How it showed.** Once its ballast was spent, `EDQUOT` from a write to the metadata log made the node exit with 74. `ENOSPC` only made it wait.

**Cause.** The log tested for `StorageFull` itself. Every other writer asks `disk::is_full`, which knows quotas too.

**Fix.** So does the log now. It costs nothing.

**Test.** `lab/bugs/run N713` injects the error with strace. No real quota has been tried.
