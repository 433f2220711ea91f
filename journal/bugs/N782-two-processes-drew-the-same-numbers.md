# N782: Two processes drew the same random numbers

Found by one run of `reading_back_finds_a_change_that_has_left_size_and_time_alone`, at `40c8c4e3` with fixes of the import.

## How it showed
One of two nodes that started together ended with "cannot serve the mount: Address already in use".

## Cause
The only address that a mount takes is its keeper's, whose name has 64 random bits. `fastrand` seeds each thread with the time since the boot and the thread's number, which is the same for all main threads. So two processes that first draw at the same reading of the clock draw the same numbers ever after.
That is inferred, since the names were not logged. The same generator seeds all of a node's own choices, and names a backup's snapshots.

## Fix
`main` seeds it from the kernel. The program draws from it on no other thread.

## Test
`operations/processes_that_start_at_one_instant.py` stops that clock for two backups. Without the fix, the second drops the first one's snapshot.
