# L19: Nodes that were written off while they ran undid later saves

**Found by** the first audit of the code, in its part on the council and the boot. The journal or the guides had already admitted a part of it.

## How it showed
Three replicas of a shard were behind a dead switch, and an operator named them with `--gone`. When the switch returned, a save that had been made since was gone, and status said `ok`.

## The cause
The three were still a majority of the old voters. They learned the survivors' term from a refusal, elected one of themselves above it, and installed their state on the survivors.
"A written-off voter never votes again" held only for a node that had restarted.

## The fix
Every message now names its sender's era and incarnation (`host/src/rpc/fence.rs`). A node drops whatever comes from one that was written off, replies included, and tells the
sender, which restarts and sets its metadata aside. The check is below all services, because a written-off manager could also answer reads and have fragments deleted.

The map lists the written-off nodes apart from its members, since they leave those within seconds. A survivor goes on without its majority only once that list is in its own
file `map`, so it still shuts them out after a restart.

## The tests
`machines_that_were_written_off_while_they_ran_undo_no_later_save` in `lost_data.rs`, and `a_council_that_was_given_up_while_it_ran_undoes_no_later_save` in `refounding.rs`.

## The cost (reasoned)
Three bytes in each message, or fourteen after the council has been founded anew. A shard's recovery waits for one write of the map: up to half a second, or 6 s among 600 nodes.
Formats: `life` in the envelope, `Kind::LifeIsOver`, `Refusal::OtherLife`, and `written_off` in the map and the council's state.

## Review
The fence was read, and run between two rival eras, which did not hear each other ([L18](L18-the-council-is-gone.md#review)). Nothing else was found. One suspicion was not run: survivors skip only 1,024 terms, and a later
founding takes the log with the highest term, so written-off replicas that had held more elections than that could win it.
