# N84, L28: of two machines' stores to one byte, one was lost in silence

**Who found it.** An independent audit of the manual's limits. It was what [N84](N84-earlier-write-lands-on-a-later-save.md) and [L28](L28-a-killed-job-landed-on-its-second-run.md) had left, and had been called a limit.

**How it showed.** Two machines have a page, and store `one` and then `two` over `old`. Both `msync`s succeed, and the file holds `tne`. The first store may be that of a job which is then killed.

**Cause.** Linux does not say when a program stores, so both orders give the same requests. One machine's page is saved by a parting commit, and the other laid its changed bytes over that. The argument showed that the stores have no order, and not that the loss had to be silent.

**Fix.** A buffered page now keeps the old values of its stored bytes. Another machine can get in between only by a parting commit, and this one is told of each. After that, a merge looks for a stored byte that has a third value in the file.
That page's stores are left out, each descriptor that could have stored gets `EIO` once, and the file is marked, which is all that a program without a descriptor can be told (`fs/writer/stores.rs`).
No page can be filled between the other's commit and this one's, so no mapping goes on showing the dropped bytes.

| Weighed | Why not |
|---|---|
| One owner for the pages that can be stored to | It was built. Readers through `O_RDWR` got 30 to 10,000 times slower, and a mere reader set off L13. |
| Leave out only the bytes that collide | An integer that shares some bytes with its old value would become a mixture, and the confirmed one would be damaged. |
| Fence the file, as after an absence | A race on one counter would cost every job on that machine all its unsaved stores, and `SIGBUS`. |
| Let the machine that has called `msync` win | The other's commit comes first, and its `munmap` may have returned. The caller would have to hold back its answer to the recall, for a time, and each collision would still fail somebody. |
| Compare at every merge | A machine's own hole or truncation also changes the bytes beneath its stores. |

**Cost.**
- Programs that race get an error where one of them used to win. Usually that is the one that calls `msync` first, since its recall has the other's page saved. So a later store with `msync`, which used to beat an earlier unsaved one, now fails. So may the second run of a killed job, if both machines have the page before that job has ended.
- Other jobs on that machine that have the file open with `O_RDWR` get the error too, since Linux does not say who has stored. They lose only stores to that page.
- A page that is buffered without the Write token takes 12 KiB for 8, and one more copy. It was charged 32 already. There is no new message or wait.

**What is left** is a part of the limit N370. A store that leaves a byte as it was sends the same page as one to any other byte, and stores to different bytes must all be kept.

**Tests.** `collisions.rs` in `lab/kernel`, of which three fail without the fix, and two hold that different bytes, equal values and saving in turn give no error. `writes/stores_to_the_same_bytes.py`, also with `killed`.
