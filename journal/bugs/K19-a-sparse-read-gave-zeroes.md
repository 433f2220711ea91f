# K19: a sparse read gave zeroes

Found by a reading of the journal and the manual for what they admit but did not list, at `200c5ebe`. It was a part of T4.

## How it showed
A sparse read gave zeroes for data; a `ctime` went back 2 s.

The evidence: `differential.md`, seeds 40173 and 40369.

## State
Closed by a search. Both likely causes had been removed, and each has a directed test: `what_one_seek_has_called_data_the_next_does_not_call_a_hole` and `a_save_that_was_held_up_does_not_turn_the_change_time_back`.
But nothing had shown that they give these symptoms on real nodes, or that nothing else does.

`lab/bugs/searches/sparse_reads_and_change_times_amid_pauses.py` aims at both, on three nodes, of which one or two keep being paused for 0.3 to 3 s.

| Build | Runs | Pauses | Sparse reads | Seeks that waited a second | Change times | Found |
|---|---|---|---|---|---|---|
| With both fixes taken out | 3, of 60 s | 81 | 2,326 | 11 | 9,649 | Both, in every run. The reads went wrong on all three nodes. |
| As it is | 13, of 3,210 s in all | 1,403 | 80,252 | 838 | 109,149 | Neither |

In three of those runs, two of the three threads that watch the time ended early, on the `EIO` that a link gets while a writer is away. The search now goes on after that.
It makes no stores to mappings, and kills no node. The traces of the two seeds were not kept, so that these were their causes is still an inference.

The seeds no longer give the same calls. With `--calls 20000 --pause-rate 10 --longest-idle 5`, 40173 matched in every answer, and a second run on a busy host did not end in its 300 s.
40369 stopped early twice, at other faults: an `EIO` from the truncation of a deleted file, which a replay no longer gave after `942b4730`, and then `EACCES` in place of `EEXIST` from a rename. Neither was traced.
