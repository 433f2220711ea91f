# N1044: a machine that appended to a log and followed it hung

Found by an independent test of crowds on real nodes. 40c8c4e3 has it too. It takes no fault.

**How it showed.** Twelve machines appended to one log and synced each line, and every third also read it. On such a machine both calls stood still, with a lock on another file, and so did all who wanted that lock.

**Tracing.** A build that logged each waiting fill's line showed one in `settle_size`, with the kernel 16 bytes short. The errands' stacks showed 16 on each stuck machine in `fuse_notify`, waiting for a page. The tester's guess, and our first, was the bar. That was only an effect.

**Cause.** A notice raises the kernel's size, and then waits for the last page's lock. While the fill of that page waits for its token behind the appenders, each growth leaves one such thread. A file has 16.
The 17th notice stood in line, and the fill, which now had its token, waited for it. That wait ends after a minute, and the next settling began it anew.

**Fix.** With all 16 waiting, a raise fails at once. The fill then goes on as after any failed raise, which frees the page and the threads.

**Not built.** A notice that locks no page: Linux raises the size only for one with a length. More threads would only move the limit.

**Cost.** Until that fill is answered, other machines' saves wait for this kernel's size, as they did.

**Tests.** The model of Linux had no bound on those threads, and so could not show it. It has the mount's now. `a_fill_that_has_waited_through_many_growths_is_answered` then stood still without the fix.
On real nodes with two cores, 3 of 6 runs of about 80 s hung before, and none of 4 after.
