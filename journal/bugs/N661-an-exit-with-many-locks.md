# N661: an exit with 1,500 locks stalled the machine

Found by an independent test of load and size, at 40c8c4e3.

**How it showed.** With no fault, a job exits with locked files that it has opened with `O_RDWR` and read.

| Files | Other users of the machine waited | The node took | They wait now | It takes now |
|---|---|---|---|---|
| 1,500 | 18 to 47 s | 1.9 to 2.5 GB | 0.2 s | 77 MiB |
| 12,000, which were only locked | 10 to 124 s, with up to four lost leases, and a lost lock | | 0.6 s | 199 MiB |

The new figures are of one run of a debug build on a busy host.

**Cause.** Every unlock listed all open files, and joined a future for each that may be mapped. All N unlocks ran at once, so the work and the memory grew with N².

**Fix.** `OpenFiles` keeps the sets of the files that are mapped, locked and written. Unlocks share each step of saving (`fs/locks/saves.rs`), and each judges the failures for itself. A user's releases go to the managers 256 at a time.
The same walk was in each lock (`await_true_sizes`), in an `fsync` with no writes (`holds_any_lock`), and in each write that does not carry on from the last, for files that were only marked.

**Cost.** Four unlocks at once have a round each, as before. A fifth waits until one of those has ended, and then for its own.

**What remains** is [N1060](N1060-N1062-calls-that-grow-with-a-job.md): one round still asks the kernel about every file that may be mapped.

**Tests.** `an_exit_costs_no_more_for_each_of_ten_times_the_locks`, and the tests of a bystander's save and lock beside it. The two cases of `exit_with_many_locks.py` have had five clean runs each.
