# N661: an exit with 1,500 locks stalls the machine

Found by an independent test of load and size, at 40c8c4e3. **It is open.**

**How it shows.** With no fault, a job exits with locked files that it has opened with `O_RDWR` and read.

| Files | Other users of the machine wait | The node takes |
|---|---|---|
| 500 | 5 s | 0.5 GB |
| 1,500 | 18 to 47 s | 1.9 to 2.5 GB |
| 12,000, which were only locked | 10 to 124 s, with up to four lost leases, and a lost lock | |

**Cause.** Every unlock lists all open files, and joins a future for each that may be mapped (`fs/locks.rs`). All N unlocks run at once (`fs/locks/closes.rs`), so the work and the memory grow with N².

**Proposed cure.** Let unlocks share one round of saving, and keep a set of the mapped files. That is only reasoned.

**Tests.** The two cases of `exit_with_many_locks.py`.
