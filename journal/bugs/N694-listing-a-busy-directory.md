# N694: listing a busy directory is slow, and holds its writers up

Found by an independent run of 600 nodes with uneven traffic, at 40c8c4e3. **It is open.**

**How it shows.** 100 machines listed and `stat`ed directories of about 300 frames every 5 s. A listing took 3.7 s at the median and 46 s at worst, and the p99 of publishing a frame went from 2.1 s to 8.8. In one directory, 158 frames stood still until a browser's lease had ended.

**Causes.**
1. A listing asks once or twice for every name, one after the other: 273 questions for 200 names, against 3 in a quiet directory. Each `stat dir/name` makes the kernel check `dir`, which the node takes for a `stat` of the directory, so it asks for its times (`vfs/attributes.rs`). And a page of under 256 names brings no tokens for them (`manager/ask.rs`).
2. Those questions count as bursts, which earn the browser the directory's Times and Listing. Every change must then recall them, so one slow browser stops every writer.

**Proposed cure.** A prototype had two parts, and was not committed. With *walks*, a `GETATTR` that the thread's kernel stack shows to be a check of rights needs no times. With *names*, a page of a busy directory brings its names' tokens. Each figure is of one run on real nodes.

| 200 names | 40c8c4e3 | Walks | Names | Both |
|---|---|---|---|---|
| Questions for a listing | 113 | 59 | 84 | 26 |
| A browser's pauses of 0.8 s that stopped all renders, of 20 | 12 | 1 | 12 | 0 |
| A listing among 20 browsers, with a round trip of 2.5 ms, s | 1.06 | | | 0.17 |

Walks need `/proc/PID/stack` and the name of a function in Linux, and the model of Linux does not cover them. An `unlink` must still wait for the slowest machine that has seen the file.

**What failed, and a lead.** A third part withheld Times and Listing for 2 s after each change. It gained little, and failed four tests of speed. It also made `walks_see_no_old_name` fail, with seed 7 and no other of 308: a `stat` showed a file that had been replaced before the call began, while its directory was being moved.
Withholding a token should always be safe, so the cause may be in the product as it is. **That has not been traced.**

**Tests.** The two cases of `frames_are_listed.py`.
