# K31: a thread keeps a lent priority

Found by a reading of the journal and the manual for what they admit but did not list, at `200c5ebe`.

## How it showed
A user's thread keeps a lent priority, perhaps real-time, if node or guard is killed just then. S2's row omits it.

The evidence: `starved_reader.py faulting guard_is_killed`.

## Fix
The thread and its own policy are noted in the memory that the node shares with its keeper, before the loan is made (`mount/linux/hurry.rs`). The keeper ends a noted loan on each of its rounds in a lapse, and so does the next node as it starts.
The note is cleared only once a loan has been ended, since the process of the errands can outlive its node by a moment. It takes a spare field, so the layout stays.

## Test
`security/node_dies_amid_a_loan.py`. The loan lasts 200 µs, so the killer shares the lender's core at a higher priority. Without the fix, the reader kept real-time priority in three runs of three.

## Left
A node and its keeper that are killed together within those 200 µs.
