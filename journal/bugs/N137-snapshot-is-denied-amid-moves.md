# N137: a file in `.snapshot` is refused while today's is moved

Found by a whole run of the tests at `9b1de6be`, in `snapshots_keep_their_promises_while_nodes_are_killed_and_paused`. The fix of [K27](K27-history-outlives-a-users-rights.md) caused it.

## How it showed
Root got `EACCES` twice as it read a snapshot on the new mount.

## Cause
A reader needs a way to one of the file's present names, if those have changed. The file could be deleted between the look at it and the search for its names, and no name counted as no way.
The script below shows that. That the failed run had this cause is inferred: we found no other way to refuse root there.

**Wrong guess.** A file that kept moving into new directories gave no error in 2,000 reads.

## Fix
No way is sought for a caller who may search every directory. For others, a refusal is judged again if the file's names have changed meanwhile (`history/src/rights.rs`).

## Test
`newmount/snapshot_is_denied_amid_moves.py`, for root and for a user. Both failed without the fix.

## Moves during the walk
It was feared that across shards a name goes before its inode changes. But each question about the present first waits for its shard's intents (`Manager::catch_up`), so the second look sees the change.
A *directory* that moved during the walk could still lead it through one that had become private since. A refusal now counts only if two walks agree. The test is in `history/src/rights.rs`.

## The test that found it
It failed in two whole runs of two, and in one run of six by itself. With the fix it passed 46 runs of 46.
