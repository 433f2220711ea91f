# N668: a restart gave 0, and had lost another user's lock

Found by an independent test of load and size, at 40c8c4e3.

**How it showed.** A job has unsaved stores in 4,500 small mapped files. `larkfs restart` gave 0, another user's lock had gone to a waiter, and its holder got `EIO`. It showed in 4 runs of 5 on two or three cores, and not in one run on six.

**Cause.** The node lost its lease 3 s into its saving, which began work for every file at once ([N669](N669-many-mappings-hang-a-machine.md)). It reserved its locks only after the saving. The command asked about writes, and not about locks.

**Fix.**
- The saving is bounded.
- The locks are reserved before both savings, that of the check and that of the stop. The reservation is renewed every 2 s, and the council's ten seconds now count from the last petition. The new process renews it for as long as it keeps getting locks back.
- The command compares the old process's count of lost locks before and after, waits until the new one has none in doubt, and adds that one's count. It gives 2 if any was lost.

A level 8 node does not tell its count. The command then goes by whether the new process has inherited a lost lock, which may have been lost long before. A level 8 council does not start its ten seconds again, so there a reservation can be missing for up to 2 s.

**Cost.** Two more changes of the map for each restart, and a petition every 2 s. The command gives 3 if a lock is still in doubt after a minute.

**Tests.** `a_node_keeps_its_locks_if_it_loses_its_lease_late_in_the_saving_before_a_restart`. The case `restart_loses_a_lock.py` has had five clean runs. With `stalled` it stops the old process for longer than a reservation lasts, and demands status 2.
