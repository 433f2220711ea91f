# N813, N814, N815, N816: exceptions that four fixes have left

Found by an independent reading of the manual's changes since 40c8c4e3 ([its verdicts](../checking.md#verdicts-on-the-changes-since-40c8c4e3)). [N813 has since been fixed](N813-a-direct-read-goes-on-in-the-pages.md).

Each fix had written what it does not cure into the manual, as a limit. But the promises stand as they were, so these are bugs. None has been reproduced, and no further cure has been tried.

| Id | Promise | What breaks it | Left by |
|---|---|---|---|
| N813 | P5 | A direct read of a growing file through a cached handle | [N482](N482-direct-read-of-a-growing-file.md) |
| N814 | P7 | A failed mapping uses the pages that others bring in | [N600](N600-a-failed-descriptor-dropped-others-stores.md) |
| N815 | P16 | A program that cannot be looked at counts as a lost lock's holder | [N625](N625-N684-a-look-waits-for-an-execve.md) |
| N816 | P14 | A silent shard keeps all snapshots, and a shard's reserve takes in small deletions | [N610](N610-N611-N612-N614-N615-N650-N651-J7-full-disks-erase-the-history.md) |

## N813 and N814 have since been shown
Both are still open. These cures were weighed, and none was built.

**N813.** With the flag set by `fcntl`, 65 of 2,794 reads mixed two versions (`direct_read_beside_another_machines_saves.py fcntl`). Linux compares the position with the size after our short answer, and tells nobody when it has.
The rule for padded pages would fit: no size rises until 100 ms after such an answer, and the reader is hurried meanwhile. But every save that lengthens the file would then wait that long beside one such reader, and a reader that is stopped would still mix.

**N814.** `failed_mappers.rs` shows it in the model. A page is shared by all mappings of an inode, and Linux maps one that is there without asking. So the failed mapping can be refused only by retiring the vnode, which fails the readers that have it open too. That is worse than the bug.

## N814 has been narrowed
The vnode was retired only at the moment of the loss. So a reader that had long gone still left the failed mapping its pages, and those of every later program. It is now retired as soon as only failed handles are left (`retire_if_spent`).
`nor_one_that_a_reader_has_left_behind` fails without that. It costs a look at one handle for each release of a file that has been stored to.

Two forms remain, for which these cures were weighed and not built:

| Form | Cure | Why not |
|---|---|---|
| A healthy descriptor is still open | Retire the vnode, and serve its readers | Each page that they read is the failed mapping's too: `filemap_map_pages` sends no request, and an open handle cannot be given direct I/O. |
| | Fail those readers | They have lost nothing. The failed program has been told, and sees only saved bytes. |
| Nothing has been stored | Retire the vnode all the same | That would meet every program that has lost a `write` through `O_RDWR`, with no mapping. Where the file is bound into a container, each later `open` would give `ESTALE`. |
