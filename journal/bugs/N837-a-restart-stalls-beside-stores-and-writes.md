# N837: a restart holds calls for 10 s beside jobs that both store and write

Found by an independent test of the fixes to mappings. 40c8c4e3 has it too.

**How it shows.** Six jobs each store to a mapping and `pwrite` to the same file, through `O_RDWR`. In one `larkfs restart` of 3 to 15, on Linux 7.3, calls on that machine wait 10 s instead of under one. So do those of SQLite and LMDB beside the jobs. No data was lost. Once, just after a pause, the node then logged that other machines may take its locks while it restarts. Other machines' waits were not measured.

Stores alone, writes alone, and stores with truncations passed 15 restarts each.

**Cause.** A circle of waits in the *new* process, which a trace showed. A `write` that ends with a page may have a rest, so a save waits until its call has ended. The node learns that from an errand's `fsync`, which Linux sends only after the file's write-backs. But if a mapping may have no descriptor left, a write-back is answered only after its save. The circle ended when the write was given up as stalled, after 10 s.
A restart makes every mapping count as such, and writes its pages back at once. But a `close` of any copy of the descriptor does as well, so it takes no restart.

**Wrong guess.** That the old process ran into `CHANGE_TIME_MAX`, which is 10 s too. Its log showed that it had stopped in 0.6 s.

**Fix.** A save that has waited 250 ms for a call, beside an unanswered write-back of that file, goes ahead apart from the rest. The token is kept, and the call is not cut short, as for a rest that waits for memory (`vfs/writes/pieces.rs`).

**Not chosen.** Answering the write-back before its save, which would let `munmap` and `exit` return with stores unsaved. Going ahead at once, which would show the first piece of any split write beside stores.

**Cost.** The circle still costs 250 ms. If a writer really stands still for that long between two pieces, beside a write-back of the same file, other machines can see its first piece alone until the rest is saved. That took 10 s before.

**Test.** `write_back_beside_a_piece.py` forces the order, and stalled before. `lab/bugs/searches/restarts_beside_stores_and_writes.py` has the first case.
