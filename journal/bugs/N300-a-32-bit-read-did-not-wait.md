# N300: a 32-bit program's `read` was taken for an `lseek`

**Known from the code.** After a drop of pages, a `read` waits at its gate for a write that has the inode's lock. An `lseek` sends the same request with that lock in hand, and must not wait.
The node tells them apart by the number of the call. It took any thread with a stack in the lowest 4 GiB for a 32-bit one, whose numbers it did not know, and let that go on.

**Fix.** The five 32-bit calls that read are now known (`mount/linux/callers.rs`). No rule concerns the 64-bit calls that have those numbers, so it does not matter which kind the program is.
A thread whose code is above 4 GiB is no longer taken for a 32-bit one, whatever its stack.

**Passed over.** A whole table of 32-bit calls. `/proc` does not say which table a thread has used, and most numbers mean something else in the other.
For that reason a 64-bit program with both its stack and its code in the lowest 4 GiB still counts as unseen.

**Test.** `a_32_bit_programs_read_is_told_from_its_lseek`. The wait itself is in `lab/kernel`'s `order.rs`. No real 32-bit program has been made to meet the race.
