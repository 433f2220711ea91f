# N890: a `stat` shows a size within an append

Seen once by an independent check: a size of 24,576, during one `RWF_APPEND` that took a file from 22,581 bytes to 26,677. Its record does not say which machine looked. **What we can reproduce is no bug.**

One program appended 4,096 bytes at a time for four seconds, from within a page, while others called `stat`.

| The appender's descriptor | Who looks | Sizes within a call |
|---|---|---|
| On a local ext4 disk | The same machine | 567,192 of 1,085,703 |
| `O_RDWR` | The same machine | 1,237 of 2,813 |
| `O_RDWR` | Another machine | 0 of 10,608 |
| `O_WRONLY` | The same machine, and another | 0 of 5,246, and 0 of 13,791 |

**Cause.** Linux sends a cached write that begins within a page as two requests, and a `stat` takes no lock. Between the two, the node truly has the first piece. A local disk raises its size page by page in the same way, and no promise says otherwise.

**Not changed.** Holding such a `stat` until the call has ended would let a stalled writer stop every listing of its directory. One request for the whole call [cannot be had](../escorts.md#what-is-left-of-a-write).

If the sighting was on another machine, it is one of the cases that [N682](N682-an-append-from-absent-pages-is-torn.md) has left: a batch that fills between two pieces, full disks, or a stop.
