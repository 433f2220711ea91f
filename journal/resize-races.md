# Page fills that failed while a file was being resized

**Problem.** A drill saw `sendfile` fail with `EINTR` on a healthy node, once in three million calls. We thought that rare, but only because Python repeats
such a call by itself, so that no scenario had noticed. With raw calls (`resizes.py`), one node that resized a file while another truncated it made
dozens of copies fail in three seconds, and mappings of bytes that existed throughout got `SIGBUS`.

## Why a fill fails
A fill is the kernel's request for a page. The page stays locked until it is answered. After a write or a resize has been answered, its caller locks the
file's pages in turn, so it can wait for a fill. If that fill finds the file shorter than the kernel is about to believe, there are three answers:

| Answer | Result |
|---|---|
| Wait until the kernel has the true size | For ever. During a resize the kernel ignores every smaller size, from an answer or from a short read, and after a write the caller raises the size again |
| Give the bytes that exist | The kernel pads the page, and `sendfile` passes those zeroes on as contents |
| Fail | Harmless for read-ahead. But the reader then asks for that one page again, racing the caller for its lock, and a second failure reaches the program |

No error number makes the kernel try again, and only the inode's lock, which the caller holds, ends a resize. So once this state has arisen Linux leaves
only the choice between a failure and zeroes. The cure has to keep it from arising.

## Three causes
1. **The state had not arisen at all.** The fill read the file, a local write then extended it, and the fill judged the blocked writer against the end that it
   had found earlier. The drill's files have one writer each, so this is the only cause that fits its record (reasoned; we could not provoke it). A fill now reads the file again before each look at the caller.
2. **Another node truncated the file between the local change and the end of its call.** A change that is made during such a call now takes a hold on
   the file's size at the manager, and gives it back when the call has left the kernel (`size_holds.rs`). Truncations wait for that, for two seconds at most.
   Only files that are open for reading pay, with one message that no caller waits for.
3. **Every held fill of the file failed**, and not only the one that the writer was waiting for. The others now wait.

Failed calls in three seconds of each kind of resize, against two senders and one mapping. One run each, on a very busy host, before the third cure:

| This node | Before: copies, loads | After |
|---|---|---|
| Writes with `RWF_DSYNC` | 22, 31 | 0, 0 |
| `ftruncate` | 3, 12 | 0, 0 |
| `fallocate`; `copy_file_range` | 0, 1 each | 0, 0 |
| Appends | 1, 0 | 1, 1 |
| `FALLOC_FL_ZERO_RANGE` | 39, 60 | 6, 7 |

The scenario then still failed once in ten runs on two cores. The record of one truncation was closed only after its answer had been written, by when the next could
have begun, and so that one was taken for finished and gave its hold back too early. Two failures in 30 s became none in 85 s.

## What remains
An append takes its offset from the kernel's size before the node hears of the call. Zeroing a range, or a copy that ends short, freezes that size at the same
moment. If another node's truncation is already under way, the call leaves the kernel with a size beyond the end, and no hold can come early enough.

## Options that we did not take
| Option | Why not |
|---|---|
| A token that is recalled, like the others | The holder cannot tell whether its present call has been committed or is queued behind the recall, so two truncations would wait for each other or one would starve |
| Answer a truncation with the kernel's own size, so that the caller touches no page | The position of the next append would be wrong, with no race at all |
| Make the local change again, so that it comes last | It would be applied twice, and could cut off what was written in between |
| Pad the page if a mapping asks, since a mapping may see zeroes there | A `sendfile` that reaches the same page would copy them. A silent wrong copy is worse than a signal |
| Before each truncation, have every reading node's guard take the inode's lock, and keep it until the kernel has the new size | It would close the remaining race. But every save with `O_TRUNC` would wait for two more rounds to all readers, and two nodes that truncate at once each hold the lock that the other needs |
