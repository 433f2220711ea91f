# N705: renames waited for programs that had exited

Found by an independent study of the tests that fail now and then.

**How it showed.** Programs on three machines moved directories and exited. With no fault, a `rename` then waited up to 18 s, in steps of 3 s. That used up most of the margin of N53's case.

**Cause.** A mover that has been sent back has the turn of the whole tree. If its second try fails inside the kernel, the node learns that only by seeing its thread outside `rename`. A thread that has gone cannot be seen, and a zombie looks like a worker of io_uring. Both counted as still renaming, for 3 s.

**Fix.** The wait also ends when the thread has ended, by its `status`, which never waits.
Having `system_call` say so was the first idea. But its other callers rely on "unknown" for a request whose submitter has exited, as with AIO.

**Cost.** One more look every 100 ms, while a second try is awaited.

**Tests.** `a_mover_that_has_exited_keeps_no_turn` in the model of Linux, and the case `rename_waits_for_an_exited_mover.py`, which showed 6 s in its first round before. In 25 rounds of the study's own script, no call now took over 5 s, where one round in five did.
