# N134: a node that runs on through a restore gives up its last save

Found by an independent test of the third fix of [N102](N102-a-disk-that-missed-a-restore-was-erased.md). 0.2.0 has it too.

## How it shows
An idle cluster is copied. One node saves a file and is paused at once, and the others go back to their copies. It returns and takes a lease, and the file is gone with no operator.
It stops as it should if it was off, had rested for 2 s, or had saved 50 files.

## Cause
By reading: `council/missed_restore.rs` needs later stamps of a majority. Stamps come only with Raft's mail, so a follower may have just the leader's.
A node that starts is saved by its replicas' check for another history. Why that does not stop a running one was not traced.

## Fix
The replica itself now refuses the dismissal or the snapshot: see [timelines.md](../timelines.md). The tests are `a_node_that_runs_on_through_a_restore_keeps_its_only_later_save`
and `operations/node_runs_on_through_a_restore.py last_save`.
