# W49: `sync` and `syncfs` succeed and save nothing

**Found by** a review of the mounts. It was taken for a limit, until an audit of the limits showed that it had been a choice.

**How it shows.** A program writes, calls `syncfs`, and its node is killed. The writes are gone (`writes/syncfs_then_a_crash.py`).

**Cause.** Linux sends `SYNCFS` to a mount of type `fuse` only if `FUSE_HAS_SYNCFS` has been agreed, which came after 7.3. [syncfs.md](../syncfs.md) has the other ways in that were tried.

**It is open.** A cure was built as the commit "Save everything for sync and syncfs": the node keeps a hidden inode dirty, and saves before it lets the flusher write that. [syncfs.md](../syncfs.md#a-dirty-inode) has the design. Its seven cases passed 50 runs each.
An independent test then found these, and "Take the saving of sync and syncfs out" removes it.

| Id | What happened | Likely cause |
|---|---|---|
| N1171 | With a file open for writing and nothing to save, a second `syncfs` or `sync` never returned, and could not be killed. That was so on all three kernels, with no fault. | The holder arms its two files again without end, and dirties the page that is being flushed. |
| N1170 | After an outage of 22 s, `syncfs` gave 0 and saved nothing for a minute. | An arming had timed out, and paused. |
| N1172 | So it did just after a crashed node's restart. | The old holder's exit cleans the newly armed file. |

Stores to mappings were also 1.4 to 1.7 times slower. A machine whose `sync` hangs in plain use is worse than the bug. Every one of our own cases had written before its call, which is why none met N1171.

**Tests.** `writes/syncfs_then_a_crash.py` and the scenario `syncfs_saves_what_has_been_written` are expected to fail.

**Fix, for later kernels.** The default mount now asks for that feature, and saves all its writes and stores for the request, as the new one does.
`a_sync_saves_the_writes_and_stores_to_every_open_file` tests the client's part. No kernel at hand sends the request, so the mount's part has not run.

## What was not kept
- **A `fuseblk` mount** gets the request on 7.3. But its type is `fuseblk.larkfs`, which breaks the `PRUNEFS` line that 0.2.0 prescribes, and `umount -l` then waits for a frozen node. It was not built for this mount.
- **Saving each write before its answer** works on every kernel, but not for stores to mappings. It is the path that `O_DSYNC` takes, so that was timed, on four nodes that shared four busy cores.

| Writes | Buffered | Each saved |
|---|---|---|
| Of 4 KiB, in three runs | 20 to 36 MB/s | 0.52 to 0.60 MB/s |
| Of 1 MiB | 57 to 85 MB/s | 80 to 91 MB/s |

It was not made the default, since every program that writes in small pieces would be 30 to 60 times slower, for a call that few make.

It was then built, in the commit "Try saving each write before its answer, and holding syncfs at a locked page", and removed in the next. A debug build that had the same change to `write` behind a switch passed the test, and was timed alternately:

| Writes, with their `close` | Buffered | Each saved |
|---|---|---|
| 500 of 100 bytes | 0.08, 0.04 and 0.14 s | 2.7, 2.7 and 2.4 s |
| 500 of 4 KiB | 0.09, 0.13 and 0.07 s | 3.5, 3.4 and 2.8 s |
| 40 of 1 MiB | 0.26, 0.29 and 0.29 s | 0.46, 0.44 and 0.43 s |

It also breaks the manual's rule that `write` only buffers, since each one waits out a cut.
