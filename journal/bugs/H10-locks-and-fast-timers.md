# H10: with a fast timer, a free lock was never granted

**Found by** the first audit of the code, in its part on writes and locks.

## How it showed
A program with a signal every millisecond did not get twenty free locks in 20 s, and `cat` of the file then waited too (`writes/lock_with_timer.py`).

## The cause
Any signal ended a `SETLKW` at once. The attempt went on, took the lock and gave it up, and each restart queued another. Every `close` of the file waited for that queue.

## The fix
A signal ends the call at once only while another owner's lock is in the way, as on a local disk. An attempt whose caller has gone is skipped. A `close` joins the queue only if its
own owner holds a lock or is trying to.

## The test
The script, which now takes its twenty locks at a signal every 0.2 ms.

## Cost
While the cluster is out of reach, a handled signal ends a call for a lock after ten seconds, as it does other calls, and no longer at once.

## Review
The order of attempts, interruptions and `close` was read for a lock that is left behind by a caller that has gone. None was found. No new shape was run.
