# H34: a file hung on one machine amid appends, truncations and fills

**Found by** a tester of the fix for H23, with `lab/outside/aimed.py 9102 35 readers`.

## How it showed
Programs on one node appended to a file, truncated it, and read it by `read`, `sendfile` and mappings, while another node truncated it too. Nodes were paused, stopped and cut off.
In two runs, that node's calls on that file had not ended when the check gave up, 60 s and 25 s after the last fault. The programs of other files and nodes ended, and no read was wrong.
The second time the disks were in memory, status said `ok`, and the node had lost its lease in a pause of 5 s, which it shared with one other node.

The kernel's stacks were alike both times. A fill of one page (`fuse_do_readfolio`) had no answer. An append was waiting for a page in `invalidate_inode_pages2_range`, where it holds the inode's lock. An `open` and a `truncate` were waiting for attributes.
The guard's stacks were taken the second time. Three of its threads were dropping pages and waiting for one, and two were in `fsync`, as after a lapse (`guard/appenders.rs`).

## The cause
A temporary build listed every wait in a hung node. No wait was stuck. Two fills of one file were each going round a loop in `copies/fills.rs`.

1. A write that lengthened the file had been answered just before the pause, and its writer had not been seen to finish. Its next write was waiting for a page, which the kernel does before it sends the request.
2. The lease lapsed, the file was inflated, and another machine truncated it. So the first write now ended past the file's end.
3. The page that the writer waited for belonged to a read ahead, which lay past that write too. This fill had the guard ask for the true size, and the node voided each answer, because the write might still raise the size.
   The fill looked only for a write that ends past its own pages. So it saw no deadlock, and asked again for ever.
4. One such fill alone does no harm, because a writer that stays blocked for 200 ms is then taken to be in its next call. But a second fill, of the last page, kept that time from counting.
   That fill did see a deadlock, and was failed and repeated without end. This was no help, for the writer was not waiting for its page.

The fix for H23 has no part in it. Programs from before that fix hang in the same way, both under the random load and in the test below.
The first guess, that the deflation was waiting for a notice of growth, was wrong. The deflation had ended.

## The fix
A fill whose answers are ignored during any unfinished write now looks at the writer too. If that is blocked 100 times in a row, the fill is failed, as for the other deadlocks with a writer.
That frees its pages, and its reader asks again. No fill is answered sooner than before, and no size is trusted sooner.

It takes so many looks in order that the 200 ms above come first where they can, and so no fill is failed that used to be answered promptly.

## Tests
`kernel/fill_past_a_write.py` makes these four steps with `pwrite` and `sendfile`. Without the fix, it hung in 7 runs of 8. The simulator has no page locks, so it cannot show this.

Under a random load, 16 or 20 files each had an appender and a `sendfile` reader on a node that was paused three or six times for 4 s, and a truncater on another node.
That hung in 4 runs of 7 without the fix, with the same stacks as above, and in none of 12 with it, at 20 files and six pauses.
The first two hangs were not traced themselves. They are taken for this one by their stacks. With the fix, their command passed nine times of nine.

## Cost
In this case, the file's calls end 2 to 7 s after the node is back. The fill that is failed is mostly a read ahead, which no program notices. Any other must be repeated by the guard, like every fill that gives way. No format changes.

## Review
A reviewer who did not write the fix varied its test on three real nodes, with optimised programs, and found no new bug.
- The readers used `sendfile`, `splice`, loads from a mapping, or a `write` from one, with and without reads ahead. In 16 tries the other machine truncated the file, and in 16 it lengthened it.
  No call hung, and every read inside the file gave all its bytes, and the right ones. A read past the end gave nothing, `SIGBUS` or `EFAULT`, as on a local disk. Both machines then read the same file.
- Fills were counted in eight of the tries with a truncation. In seven, 120 to 327 were failed, and no program saw that. The calls ended up to 10 s after the node was back, on a very busy host.
- Eight more tries had readers that were being debugged. In four, the reader of the last page got `SIGBUS` or `EFAULT`, which is W10. Programs from before the fix gave that `SIGBUS` too, and hung in their second try. The slowest of the eight took 12 s.
- Not tried: io_uring, 32-bit programs, and a node without root.

## Not explained
In one of the runs without the fix for H23, `lseek` gave an inflated size once, on a node that had been paused and was then stopped cleanly. That was not repeated or traced.
