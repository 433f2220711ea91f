# N813, N814, N815, N816: exceptions that four fixes have left

Found by an independent reading of the manual's changes since 40c8c4e3 ([its verdicts](../checking.md#verdicts-on-the-changes-since-40c8c4e3)). **They are open.**

Each fix had written what it does not cure into the manual, as a limit. But the promises stand as they were, so these are bugs. None has been reproduced, and no further cure has been tried.

| Id | Promise | What breaks it | Left by |
|---|---|---|---|
| N813 | P5 | A direct read of a growing file through a cached handle | [N482](N482-direct-read-of-a-growing-file.md) |
| N814 | P7 | A failed mapping uses the pages that others bring in | [N600](N600-a-failed-descriptor-dropped-others-stores.md) |
| N815 | P16 | A program that cannot be looked at counts as a lost lock's holder | [N625](N625-N684-a-look-waits-for-an-execve.md) |
| N816 | P14 | A silent shard keeps all snapshots, and a shard's reserve takes in small deletions | [N610](N610-N611-N612-N614-N615-N650-N651-J7-full-disks-erase-the-history.md) |
