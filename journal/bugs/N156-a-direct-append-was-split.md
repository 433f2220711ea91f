# N156: a direct append was split

**How it showed.** By reading, after [N155](N155-a-stall-tears-an-append.md). Linux splits a direct write after 256 pages of memory, which an append of a few hundred small parts reaches. Only a pause kept another machine's append from the gap, and that ran out after 4 s.
The model of the kernel then showed it for a stall of 5 s. It showed a second cause too: a piece with `O_SYNC` is saved by itself, and an appender's token goes back soon after a save. No recall is needed then, so nothing waited at all.

| Option | Verdict |
|---|---|
| Hold the pieces back in the mount until the last, or until another call has the lock | Not built. No request says that it is the last, and any append of 256 bytes through io_uring may be a piece. So whole appends would be answered while no buffer had them. Reads, unlocks, `close`, a full cluster and a crash would each have to know of that second buffer. A piece with `O_SYNC` could not be held at all. |
| Raise the limit on a request's pages | It takes Linux 6.13 and a change to the host's settings, and leaves some forms ([W9](W9-long-vectors-and-ring-renames.md)). |
| **Treat the piece as the first piece of a cached append** | Chosen. The client's buffer holds it, and a save, a recall or a stop waits for the rest, or for another holder of the lock. |

N155's entry says that the pieces of an asynchronous append come side by side, so that none can be refused. That was the old mount. Without `ASYNC_DIO`, `fuse_direct_io` sends one at a time, and a refusal gives a clean short count.

A piece that has been saved keeps its token until the call is known to have ended (`keep_token_for_rest` in `vfs/writes/pieces.rs`). If the lease is lost meanwhile, the rest is refused.

**Tests.** `a_recall_waits_for_the_rest_of_a_direct_append` and the one after it, in `lab/kernel`. Both failed before, and with `O_SYNC` both still failed after the first half of the fix. `writes/async_vectors_torn.py` and `writes/writev_append_torn.py` have real calls.

**Cost** (reasoned). A synchronous append that may be a piece is followed by one errand.

**Left.** If the node crashes between two pieces of an append with `O_SYNC`, the next process takes the rest for a new append. The outcome of a call during a crash of its node is not promised.
The row also had one plain append that was split in a cluster with both mounts, whose logs were lost. It was not traced.
