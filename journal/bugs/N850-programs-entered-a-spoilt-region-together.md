# N850: programs that started together all entered a spoilt region

**Found by** an independent test of N725's fix.

**How it showed.** After N725's crash, four programs opened the environment of Berkeley DB at once, as a farm's retried jobs do. They read 64 old values of 300, and their checkpoint made that final. One program alone was refused.

**Cause.** A region's mark of lost writes was read only by its first program, which was taken to be one that found no other lock on it. But the lock is taken before the mark is read. So each newcomer took the others for programs that had passed.

**Fix.** A region's lock records that its program has been admitted. The mark is skipped only beside such a lock that has not been lost. A region that is spoilt between a newcomer's lock and its admission is refused too.

**What was not done.** A flag on the file, cleared with its last lock, would be kept alive by the locks of newcomers, and by lost ones.
To read the mark at every open is simpler, but costs each a call to the manager while the region is known to be sound.

**Cost.** Programs that come together each make one call to the manager. Admissions are not noted for a restart, so the first newcomer after one reads the mark, even if earlier programs are still in. Neither has been timed.

**Tests.** `programs_that_come_together_are_all_refused_a_spoilt_region` among the client's tests, in which all four got in before, and `lab/bugs/run N850`.
