# N837: a restart holds calls for 10 s beside jobs that both store and write

Found by an independent test of the fixes to mappings. **It is open,** and no fix has been tried. 40c8c4e3 has it too.

**How it shows.** Six jobs each store to a mapping and `pwrite` to the same file, through `O_RDWR`. In one `larkfs restart` of 3 to 15, on Linux 7.3, calls on that machine wait 10 s instead of under one. So do those of SQLite and LMDB beside the jobs. No data was lost. Once, just after a pause, the node then logged that other machines may take its locks while it restarts. Other machines' waits were not measured.

Stores alone, writes alone, and stores with truncations passed 15 restarts each.

**Cause.** It has not been traced. The wait equals `CHANGE_TIME_MAX`, so `prepare_for_stop` probably runs into its limit. At least one `pwrite` was unanswered in each stall that was looked at.

**Test.** No test shows it, since nothing forces the race yet. `lab/bugs/searches/restarts_beside_stores_and_writes.py` aims at it, and can miss it.
