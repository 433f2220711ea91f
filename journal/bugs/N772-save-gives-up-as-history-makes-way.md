# N772: a save gives up just as the history makes way

Found by one run of `history/killed_restore_makes_saves_fail.py`, on a host with a load over 500. The save got `ENOSPC` in the second in which the snapshots were dropped.

A save waits while room is reported to be coming, and for 0.6 s more. Twice the history's room is in no report: from the end of a restore's hold until the shards have counted its bytes as unpinned, and from their trimming until the stores have deleted them. On slow machines either takes longer.

A save now waits for 10 s after a hold has ended or the history has shrunk. On a cluster that stays full, `ENOSPC` then comes that much later.

`nor_does_it_if_the_disks_are_slow` slows the disks as the hold ends, and fails without the fix. That the real run had this cause is only inferred from its log.
