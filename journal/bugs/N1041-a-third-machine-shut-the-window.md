# N1041: calls that waited for a slow machine held up their node's other calls

Found by an independent test of [a manager's bounds](../a-managers-bounds.md), which made it. It was in no release.

**How it showed.** A machine with a link of 5 Mbit/s had unsaved writes in 30 files, and programs on a second machine read those. There, a read of a file that only sound machines used took 10.7 s.

**Cause.** [N982's cure](N980-N981-N982-N983-finds-beside-the-crowds.md) sends a request anew after 6 s in hand, and that counted as a failure. Fifteen of them took the window from 768 calls to 12, which the waiting calls then filled. So a wait for a third machine passed for the manager's overload.

**Fix.** A manager that finds the time to say "I have that call" is not what the call waits for. The call then gives its place back, and neither its copy nor its late answer narrows the window. Silence and refusals still do.

**Cost.** A call that has been in hand for 4 s is bounded only by its manager's memory. The simulator's overloaded managers level off as before.

**Test.** `calls_that_wait_for_a_slow_writer_hold_up_no_other_file`, in which a read took 7.3 s before.
