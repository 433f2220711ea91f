# N626 and N683: `nice(5)` after small writes leaves a job at -5

Found by three independent checks of 40c8c4e3: of a studio's programs, of the mount and of the design. **It is open.**

**How it shows.** An ordinary user's job writes some lines to its log, and at once calls `nice(5)`. It stays at -5 for good, in 9 to 20 tries of 20. `SCHED_BATCH` is refused with `EPERM`. By reasoning, a user can raise any number of threads so.

**Cause.** The node lends a thread that writes in small calls nice -10, with `SCHED_RESET_ON_FORK` (`mount/streams.rs`). `nice` adds to the lent value, and `end_loan` leaves alone any value but the one that it lent. A user may not clear the flag, which gives the `EPERM`.

**Proposed cure.** Lend nothing that a program can see. Short of that, take a changed niceness as relative to -10 when the loan ends, and clear the flag, which leaves the `EPERM`. Both are only reasoned.

**Test.** The case `small_writes_spoil_nice.py`.
