# H34: a file hung on one machine amid appends, truncations and fills

**Found by** a tester of the fix for H23, with `lab/outside/aimed.py 9102 35 readers`. It is open.

## How it showed
Programs on one node appended to a file, truncated it, and read it by `read`, `sendfile` and mappings, while another node truncated it too. Nodes were paused, stopped and cut off.
In two runs, that node's calls on that file had not ended when the check gave up, 60 s and 25 s after the last fault. The programs of other files and nodes ended, and no read was wrong.
The second time the disks were in memory, status said `ok`, and the node had lost its lease in a pause of 5 s, which it shared with one other node.

The kernel's stacks were alike both times. A fill of one page (`fuse_do_readfolio`) had no answer. An append was waiting for a page in `invalidate_inode_pages2_range`, where it holds the inode's lock. An `open` and a `truncate` were waiting for attributes.
The guard's stacks were taken the second time. Three of its threads were dropping pages and waiting for one, and two were in `fsync`, as after a lapse (`guard/appenders.rs`).

## The cause
It is not known. One guess is that the fill waits for the file's deflation after the lapse (`calls/fills.rs`), and that the deflation waits in `follow_size` for a notice of growth, which waits for the append or for that page.

It is not known whether the fix for H23 has a part in it. With that fix, 2 of 17 runs hung, and without it none of 17, which is too few to tell. Runs that were cut to 14 s did not hang: 10 with the fix, and 20 without.

## Attempts
No fix was tried. Pausing only the file's node eight times, among three nodes, did not show it in four runs. Nor did some twenty pauses of nodes in pairs, in seven runs. Five of those eleven runs had the fix for H23.

## Test
No test shows it reliably. The command above does now and then.

In one of the runs without the fix for H23, `lseek` gave an inflated size once, on a node that had been paused and was then stopped cleanly. That was not repeated or traced.
