# N1070, N1071: what a failed write does to a page with stores

Both were found by reading, during the fix to [N974](N974-a-store-saves-part-of-a-killed-write.md), and shown in the model of Linux. An independent test then showed N1071 on real nodes, and on 40c8c4e3: by a kill in an absence (N1131), and by a quota (N1132). **They are open.**

A cached write is copied over whatever its pages hold. If one is dirty, it must be written back, with or without those bytes.

| Id | The write | What the node does | What is wrong |
|---|---|---|---|
| N1070 | Linux takes it back from a killed caller, or the keeper gives it up. | It knows nothing of the write, so the bytes pass for stores. | The clean pages are dropped, so only a part is saved. |
| N1071 | The node refuses it. | It passes over those bytes. | A store that they had overwritten is lost, and `msync` succeeds. |

For a killed write in hand, N974's fix avoids both by taking all of it as stores. That is not open to a write that is refused, which must never take effect, nor after the Map token has gone.

| Cure, not built | Why not |
|---|---|
| N1070: take every page that differs as stores | Linux has evicted the unmapped ones by then, and before 7.3 none of them can be read. The write could also land on a save that has followed the kill. |
| N1071: fence the file whenever a failed write has met a write-back | Nothing says which bytes had been stored to. One `EDQUOT` or `ENOSPC` would drop all stores to a file with a header that is both mapped and written, which the manual says are kept. |

## Tests
One each in `lab/kernel/tests/kernel/remnants.rs` and `kills.rs`, which are expected to fail.

The model's test of N1071 began to pass with N1130's fix, and has lost its mark. An independent test of that fix showed the bug by a quota, and `writes/refused_write_undoes_a_store.py` is that case.
