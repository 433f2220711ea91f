# N1060, N1062: calls whose cost grows with another job's files

Found by counting the cost of a bystander's calls beside 200 and 2,000 files (`lab/kernel/tests/kernel/thousands.rs`). **Both are open.** Neither was made by the fixes that the counting was for, and neither holds the node's lock for long.

## N1060: an unlock asks about every file that may be mapped
An unlock saves all stores on the machine, and Linux does not say which files have any. So each file that is open with `O_RDWR` and has had pages costs two errands and three requests.
Beside 1,500 such files a lock and its unlock took 170 ms, in a debug build. Unlocks that come together share that. But a program that closes its own locked files one by one makes a round every few closes: 200 errands for each of 200 files, and 790 for each of 2,000.

These cures were thought through, and none was built.

| Cure | Why not |
|---|---|
| One `syncfs` in place of all | Recent kernels only wake the flusher, and none waits for a write-back that another thread has begun but not sent ([syncfs.md](../syncfs.md)). A store could be missed. |
| Evict the unused pages of a file that has been asked about in vain, and leave it out until its next fill | It empties caches that programs use, proves that no page is left only from Linux 6.5, and does nothing for files that are mapped. |
| Keep the errands' descriptors open while rounds keep coming, and ask about all in one errand | It should be a hundred times cheaper, and is the one to try. It would still grow with the files. |

## N1062: each call walks all lost locks
While a job keeps locks that are lost or halted, every other program's call is judged against each of them, several times (`fs/session/lock_users.rs`). Beside 2,000, ten saves a second took 40% of a core, in a debug build.
The verdict could be kept for each thread until those locks change. That was not built.

**Tests.** `a_lock_costs_no_more_beside_ten_times_the_files_that_may_be_mapped` and `a_save_costs_no_more_beside_ten_times_the_lost_locks`, which are expected to fail.
