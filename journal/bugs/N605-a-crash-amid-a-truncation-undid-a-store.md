# N605: a crash amid a truncation undid another machine's store

**Who found it.** An independent record of clients' requests, checked against the promises.

**How it showed.** Two machines store to different bytes of one page. One calls `ftruncate`, and its node is killed. The other's `msync` succeeds, and a third machine reads its store. Once the node is back, that store is gone: in 11 and 16 of 60 files. This is [N430](N430-a-store-was-not-saved.md)'s symptom.

**Cause.** Linux writes no page back during a truncation. So the dirty page outlasts the other machine's parting commit, and the node pins the file's old bytes to compare it with later.
The truncation then raised the *basis*, which says what version the dirty pages rest on, past that commit. The next process has the basis and no pin. It counts the whole page as stored to, and the manager finds no save since the basis.

**Fix.** While pages are being dropped, the note for the next process keeps the basis that they had when the drop began. The manager then finds the other machine's store, and refuses the page.

The same mistake was in two other places.
- **A pause did it too,** in the model of Linux, although the real record had not shown that. After a lapse the node went by the page's copy, which it had forgotten, and counted the whole page. It now goes by the pin, if that was taken before the lapse. Both machines keep their stores.
- **A second truncation** under a token that the first had got raised the basis of pages from an earlier lease. That was only read, and no test shows it.

**Cost.** A node that crashes during a recall, after a commit that changed the same page, gives `EIO` for that page's unsaved stores. That is so even if the commit was its own.

| Option | Why not |
|---|---|
| Lower the noted basis also if there are unsaved writes, as the first trial did. | The next process then saves no page anyway. It reports their loss with that basis, and the manager ignores a loss from before an emptying. |
| Lower the basis after a lapse as well. | It would refuse stores that the pin can still tell apart. |
| One machine at a time has pages that can be stored to. | A trial ended this bug, made NumPy 30 to 10,000 times slower, and lost direct input beside a mere reader. |

**Tests.** `a_crash_amid_a_truncation_undoes_no_other_machines_store` and `nor_does_a_pause` in `lab/kernel` stop the truncation at each step. `record/crash_amid_a_truncation.py` has real nodes.
