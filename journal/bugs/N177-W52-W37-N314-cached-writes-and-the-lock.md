# N177, W52, W37, N314: what a cached write shows before the node has it

These stood among the limits. An audit of that page showed that their arguments prove only that a cure has a price, so they are known issues again. **All four are open.** [order-of-writes.md](../order-of-writes.md) and [W37's entry](W37-a-copy-missed-its-own-append.md) have their causes.

## N177: the cure that was tried
A write is in the pages, its thread stands still before its request, and those pages are dropped: in a lapse, or by a recall that has done without the lock after 250 ms. A fault then gets the old bytes.

The commit "Refuse a fill that may lack a dropped write" had each fill after such a drop wait until the inode's lock had passed, and refused it after 250 ms. So no timer went on without the lock. The next commit removed it.

| In the model of Linux | Without it | With it |
|---|---|---|
| The write stands still through a lapse, and a mapping has seen it | Old bytes after new ones | `SIGBUS` |
| A program loads one byte during a lapse, and another then writes other bytes of that page. Nothing stands still. | Both succeed | `SIGBUS` |

In the second row the writer has the lock, and waits for the fill's page. The node sees the same in both: one fill, and a lock that does not pass. That row is plain use, as by LMDB's first page or any mapped header, and takes only an absence. So the cure is worse than the bug.
`a_load_and_a_write_of_one_page_both_outlast_a_lapse` now guards that row.

| Not built | Why not |
|---|---|
| Wait as above, and then serve the fill | It would end the bug for short stalls, and add 250 ms to the second row. It is one more timer that goes on with its work undone. |
| Have the recall's timer fail the write | Its bytes have been seen by then, so they still go back. |
| Have it give up the lease | A lapse drops the same pages. |
| Find the lock's holder, and see where it sleeps | Linux does not name it, so each such fill would search `/proc`. **This alone could tell the two rows apart.** |

## W52, W37, N314
Nothing was built. The audit proposed to refuse asynchronous appends through the pages. Before Linux 6.6 that is every append by io_uring to a log that is open with `O_RDWR`, which races with nobody.
To refuse only those that are overtaken would cost a record in each program that does not repeat its call, where a copy now ends early for a moment, as a true prefix.
For W37's copies, the keeper's bar could be set before such a piece is answered. That would hold every copy on the machine, and does nothing for mappings.
