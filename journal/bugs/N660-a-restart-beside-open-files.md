# N660: a restart beside 10,000 open files stalls the machine

Found by an independent test of load and size, at 40c8c4e3. **It is open.**

**How it shows.** A job has 10,000 files open for reading, and its node is restarted, or killed and started. In 7 runs of 7 the machine stood still for over 80 s. The node lost its lease nine or ten times and took up to 1 GB, and another user's lock went to a waiter. With 500 files a restart takes 0.5 s.

**Cause.** `may_await_others` (`vfs/writes/pauses.rs`) copies and scans all open files, and each waiting file calls it every 20 ms. It had 95% of the new node's samples, under the node's lock. That each lost lease starts the work again is only reasoned.

**Proposed cure.** Keep a count of the fills that are stuck, and bound the settlings that are under way. That is only reasoned.

**Tests.** The two cases of `restart_beside_open_files.py`. In one run of each with a debug build, the crash showed it and the restart did not. The case has since been given back the original's wait of 6 s before the restart, and has not been run at full size with it.
