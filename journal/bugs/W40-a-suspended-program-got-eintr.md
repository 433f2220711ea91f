# W40: a program that was suspended while it waited got `EINTR`

**Found by** a tester of the clients.

**How it showed.** Programs had waited for over ten seconds for a cluster whose majority was paused. They were suspended and resumed, as by Ctrl-Z and `bg`. `cat` and `ls` then said "Interrupted system call",
and the shell's `[ -e file ]` said that a saved file was absent. None of them had a handler for those signals.

**Cause.** A wait of over ten seconds was ended for any signal that was pending and not blocked, although only one that the program handles is meant to end it.

**Fix.** The signal must now have a handler, or be one that ends the process (`may_have_signal` in `fuse/src/caller.rs`).

**Test.** `programs/suspended_while_waiting.py` fails without the fix.

**Cost.** A waiting program is suspended only once its call has ended, as it always was in the first ten seconds. It can still be killed.

**Tries to break the fix.** On real nodes, a tester sent 19 combinations of signals to programs, with and without threads, that had waited for 12 s. No program without a handler got `EINTR`, where two did before the fix.
Each handled signal still ended the wait, and `SIGKILL`, `SIGQUIT` and a real-time signal still ended the program during the outage. So did `SIGTERM` after Ctrl-Z and `bg`.

**Review.** A container's first process that was sent `SIGTERM` after waiting for twelve seconds, and had no handler, got no `EINTR` either. For runs of the script on busy cores, see [the checks of tests](../checking.md).
