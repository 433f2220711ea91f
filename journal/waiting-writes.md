# Where the bytes of waiting writes go

## The problem
A `WRITE` comes out of the kernel with its bytes, up to 1 MiB for each thread, and the node cannot leave it there: the kernel has one queue, and all other requests would wait behind it.
So while the cluster is out of reach, a user's threads fill the node's memory ([S8](bugs/S8-waiting-writes-took-memory.md)). The old mount dropped the bytes, and later read them from the program again, which the new one may not do.
It refused writes beyond 512 MiB instead. Of 800 threads, 0, 18 and 50 got `ENOMEM` or a short count in three runs, and 1,300 threads took the node to as much as 965 MiB.

## Options
| Option | Verdict |
|---|---|
| A larger share. | It only moves the error, and a node is a guest on its machine. |
| Keep the bytes in the memory that is shared with the keeper. | The node's resident size would not show them, so the test would pass, but the machine would lose as much memory. |
| Drop them, and have the kernel send the request again by `NOTIFY_RESEND`. | By Linux's source, that sends every unanswered request again, under new numbers. Rocky 9's kernel is older than the notice. Not built. |
| Splice the request into a pipe. | By the source, that copies the pages of a direct write anyway. Not built. |
| Put them on a local disk. | Chosen. It also serves `sendfile`, AIO, io_uring and 32-bit programs, which the old mount refused. |

## How it works
A user's share is now 128 MiB (`vfs/writes/shares.rs`). A write beyond it waits for its turn, and is **spilled** meanwhile to a file with no name in `/var/tmp`, with a checksum. In a lapse the keeper does the same (`keeper/spiller.rs`).
- **Only the bytes wait.** The request reaches the rules at once and in its order, since a sweep must know which page it has locked.
- **No thread that reads requests waits for that disk.** A write whose turn comes before it has been spilled goes on from memory. So a disk that is full or hung gives the former bound of 512 MiB, and the former error.
- **The file is not in the data directory,** because the keeper outlives its node and would keep that disk from being unmounted. It has no bound of its own, since any user can fill `/var/tmp` anyway.

## Results
| Case | Before | After |
|---|---|---|
| 800 threads, with the cluster out of reach | Up to 50 are refused. | None is, and the node has 258 to 281 MiB. |
| 1,300 threads | 695 to 965 MiB, and `ENOMEM` | 359 MiB, and no error |
| 800 threads that append, on a node that is paused | All beyond 256 are refused, by the code. | None is. The node and the shared memory have 74 MiB. |
| 800 threads, and `/var/tmp` is full | | 53 to 113 are refused, or 416 on a paused node, and each file has just what its call has reported. |

A write within its share costs one more allocation, if it is over 16 KiB.

**Wrong guess: that any write on a paused node reaches the keeper.** The first form of that case passed even with a full disk, since only its 200 appends had sent their bytes. A cached write first waits for another request.

## What is left
A write is still refused if its user has 384 MiB more that the local disk has not taken. If `/var/tmp` is a `tmpfs`, spilled bytes take memory up to that file system's size.
