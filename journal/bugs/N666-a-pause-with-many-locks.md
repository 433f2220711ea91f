# N666: after a pause with 5,000 locks, saves wait for a minute

Found by an independent test of load and size, at 40c8c4e3. **It is open.**

**How it shows.** A job holds 5,000 locks that nobody contests, and its node is paused for 4 s. That user's saves then waited 71 to 88 s, and another user's 48 to 52 s, while status said `ok`. 2,000 locks cost 7 s.

**Cause.** For each lock that is in doubt, `fs/session/lineages.rs` has an errand `statx` every descriptor of its taker, which makes N² calls. That other users' looks queue behind those is only reasoned.

**Proposed cure.** One look for each process, for all its files. That is only reasoned.

**Test.** The case `pause_with_many_locks.py`.
