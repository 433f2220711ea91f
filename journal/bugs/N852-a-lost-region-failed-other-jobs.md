# N852: a lost region of Berkeley DB failed all jobs of its user

**Found by** an independent test of N725's fix. The last release has it too.

**How it showed.** A machine was paused with an environment open, and another machine opened that. An unrelated job of the same user, with no lock, then lost an accepted write, and could change no file until the database's program had ended.

**Cause.** The node itself takes a region's lock, with 0 as its process. A lock with an unknown taker counts for every program of its user. N725's fix had put in the thread that opened the region, but only to judge dropped writes.

**Fix.** `Holding::takers` names that thread wherever a lock's takers are asked for. Two rules keep a holder from being spared:
- A thread's number need not be its process's, which is what a program's ancestors are known by. So that thread is always looked at, and its process and all descendants count.
- A region is opened only to be mapped, so any program of that user that has it mapped counts, whoever has the descriptor.

**What was not done.** To put in the thread alone would have spared the child of a program whose second thread had opened the region, if that child had closed the descriptor.

**Cost.** While a region's lock is lost or in doubt, a look at a program also looks at the opening thread, and reads the mappings of that user's program. That has not been timed.

**Left.** If the opening thread has ended while its program goes on, nothing tells the holders from the others, and all that user's programs still count. So it is for any mapped file whose lock's taker has ended.

**Tests.** `so_it_is_with_the_lock_of_a_region` among the client's tests, and `lab/bugs/run N852`. In both a second thread opens the region, and the holder must still be stopped.
