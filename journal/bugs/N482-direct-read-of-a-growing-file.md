# N482: a read with `O_DIRECT` showed two versions of a growing file

## The problem
P5 promises that one such read sees one version. An independent recorder found a later write without an earlier one in half of its tries, with no fault, and in 0b44131a's trial mount too.
The node's answer was right, but short, since it ended at the file's end. On a cached handle Linux serves `O_DIRECT` through `generic_file_read_iter`, which then compares the position with the size *as it is by then*, and takes the rest from the pages. Our tests had only read files of a fixed size.

## The options
| Option | Verdict |
|---|---|
| Hold the size back while a short read is under way | Nothing tells the node when Linux has compared it. |
| Fail the second part | It needs no request if its pages are cached. |
| **Give a handle that is opened with `O_DIRECT` direct I/O** | Chosen. Linux then returns our count as it is. Mixed reads fell from 8 of 57 to 0 of 93. |

The reasons for cached handles do not apply to such a program: its buffers were pinned anyway. Mapping the handle now drops the file's pages, for which appenders' handles already had a rule.
The flag is not in the notes that a restart hands over, since those are a released layout. So a successor supposes that any handle that it inherits may drop pages.

An independent record of clients' requests met the same bug in 40c8c4e3, beside another machine's saves, as N603. Its case is `direct_read_beside_another_machines_saves.py`, in which 134 of 5,075 reads were mixed with that release.

## What is left
Linux fixes the kind of a handle at `open`. So the promise does not hold for a growing file if `O_DIRECT` was added by `fcntl`. Nor does it where a direct handle could not be mapped (before Linux 6.6), or where io_uring does not advance its position (L51).
That became [N813](N813-a-direct-read-goes-on-in-the-pages.md), which is fixed.
