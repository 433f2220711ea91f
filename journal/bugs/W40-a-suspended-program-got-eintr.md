# W40: a program that was suspended while it waited got `EINTR`

**Found by** a tester of the clients.

**How it showed.** Programs had waited for over ten seconds for a cluster whose majority was paused. They were suspended and resumed, as by Ctrl-Z and `bg`. `cat` and `ls` then said "Interrupted system call",
and the shell's `[ -e file ]` said that a saved file was absent. None of them had a handler for those signals.

**Cause.** A wait of over ten seconds was ended for any signal that was pending and not blocked, although only one that the program handles is meant to end it.

**Fix.** The signal must now have a handler, or be one that ends the process (`may_have_signal` in `fuse/src/caller.rs`).

**Test.** `programs/suspended_while_waiting.py` fails without the fix.

**Cost.** A waiting program is suspended only once its call has ended, as it always was in the first ten seconds. It can still be killed.
