# N200: a replaced keeper took a call at the bar

**How it showed.** An independent test read a file that never changed, while its node was restarted 25 times. A plain `read` gave `EPERM` 7 to 15 times, and 6 to 9 times at 0b44131a.

**Wrong guesses.** That the new keeper had refused what the old one was holding: it never denied anything, and the errors came 230 ms before it started. That the open of the event's file had failed: no read of the group gave an error.

**Cause.** The node's trace had an `OPEN` from a thread that it did not know, which was never answered. That was the keeper from before the *previous* restart. A replaced keeper sleeps until its old deadline, for up to two seconds, and its thread at the bar went on taking events.
It then ended in the middle of one, and `fanotify_read` denies a call whose file it could not open. So it took a second absence soon after a restart.

**Fix.** That thread takes no event once another has its place.

**Left.** The keeper of 0b44131a lacks this, for two seconds after the upgrade.

**Test.** `newmount/restart_refuses_a_read.py`. With added logging, it showed the bug in five runs of five before the fix.
