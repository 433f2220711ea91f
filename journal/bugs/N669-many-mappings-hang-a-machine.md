# N669: stores in 7,000 mapped files and a pause hung the machine

Found by an independent test of load and size, at 40c8c4e3.

**How it showed.** A job has unsaved stores in 7,000 small files that it has mapped and closed. After a pause of 4 s, the machine hung for all its users in 3 runs of 3, while status said `ok`. It still did after 125 s.
A clean stop had not ended after 150 s in 2 runs of 2 on three cores, and ended on six.

**Cause.** A stop and a new lease dropped all files' pages at once. 4,096 errands then waited for pages under write-back, which was the bound on all errands. The answer to such a write-back needs a further errand, the `catch_up` of `save_stores`.

**Fix.** Drops and collections go 64 at a time ([thousands-of-files.md](../thousands-of-files.md)). Errands that can wait for a page or an inode's lock may take only 3,072 of the threads, and at most 16 catch up at once.
A stop no longer collects the stores of files whose pages it has just dropped. That was done while the mount was suspended, where requests pass the keeper and show gaps, and each gap walks all files with a writer. With 2,400 files it had held other users' saves for 4.8 s, which is now 0.6 s.

**A bug that the fix made.** A file's mark is renewed only once its old pages have gone, and until then the manager takes it for a loss. With drops in a line, an `fsync` on the same machine gave `EIO` in the model's test. It now waits for the renewal, and takes the drop out of its line.
Other machines see such a file as [B9](B9-refusals-where-nothing-was-lost.md) describes until its turn has come.

**What remains.** While the node is away, its keeper hides each such file's last dirty page with three threads, up to 12,288. That is as designed ([dirty-pages.md](../dirty-pages.md)).

**Tests.** The pause and the restart in `thousands.rs`, which allow 500 errands at once, and `drops_that_wait_for_write_backs_leave_room_for_prompt_errands`. Of `many_mappings_hang_a_node.py`, the stop has had five clean runs. So has the pause, with all its processes held to 8,000 threads, so that the keeper was refused some. Another user then waited 5 to 7.6 s, of which 4 s were the pause.
