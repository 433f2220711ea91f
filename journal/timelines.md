# A replica gives up a committed entry only to a history that has it

## The problem
After a restore, one disk may have saves that the rest have forgotten. A replica noticed that only if a leader's entries contradicted its own. A dismissal or a snapshot erased them unseen.
Two special mechanisms stood in front of that: the *points* from which each disk has gone on ([K2](bugs/K2-a-later-disk-gave-up-its-saves.md)), and a *lookout* in each running node ([N102](bugs/N102-a-disk-that-missed-a-restore-was-erased.md)).
Both count how many peers have gone back from stamps that a disk has seen, so both leaked. The map keeps 16 points, and a follower that had heard only its leader stayed below the threshold ([N134](bugs/N134-last-save-before-a-restore-is-lost.md), in 7 runs of 7 on five real nodes).

## The rule
A group can forget a commit only through an election by replicas that have just started. Such an election now **leaps** over a random 2^21 to 2^28 terms, and the group's **timeline** has the last entry before each leap.
A committed entry is of another history exactly if a leap has passed over it. That is checked:

| When | By |
|---|---|
| A node starts | Those who greet it or vouch for it, in every round. It need not wait for a council. |
| It is about to set its disk aside | Also the present replicas of its shards, which may long have moved |
| A snapshot or a dismissal arrives | The replica, since both carry the timeline |
| `aside.*` is to be deleted | A replica that has itself followed a leader. If it is kept, status says so. |

The sweep spares all fragments from before the last cold start until each of the node's replicas has followed a leader, and `aside.*` has been judged.
A leap is followed by another trial vote, so that no candidate is more than one term ahead of a majority, which [the fence](old-disks.md) relies on.
A group that goes on with a minority skips 2^38 terms, which is no leap: an operator has given those disks up by name. A [founding](two-histories.md) is one.

| Option | |
|---|---|
| Keep all points, and lower the threshold to one | 2 MB a year in the map, and one disk that lost its last half second would stop the sound ones. Rejected |
| A chain of hashes over the log | It proves nothing about entries that have been trimmed, and those were the open cases. Rejected |
| Remember where every term began | Two futures of one disk use the same terms, and the list grows with each election. Rejected |
| A fixed leap | The same backups can be restored twice. Rejected |
| **A random leap** | Chosen |

## The wrong guess: that the points and the lookout could go
The trial of this rule deleted both. They stay, for two reasons.
- A cluster of level 7 has no timelines, and nor has a restore of its backups.
- **A follower often does not know that its last entry is committed.** It hears that with the next message, and saves it with the next entry or checkpoint, up to 20 s later. No timeline can tell such an entry from one that was on its way at a power cut,
  which must be dropped with no operator. The points can, since the disk has more frames than the one that its node went on from. `a_disk_waits_although_it_does_not_know_that_its_only_later_save_was_committed` has that case, and fails without them.

So no test had to be loosened. The trial had let a node that returns early go on, because it had no lookout.

## A heartbeat's commit (N166)
The library commits on a heartbeat without comparing terms, because it assumes that a follower never forgets. A disk that went back to before its tail was replaced applied that tail.
Now a heartbeat commits only an entry of the leader's own term. Otherwise a replica on probation says that it lacks entries, and any other waits for the next append, which names a term.

## What is left
A last entry that is not known to be committed, on a machine that was not restored itself and has seen too few stamps. The disk then looks as after a power cut. That is a part of [the limit](restore-limits.md).

## The cost (reasoned)
- One more trial vote and one more sync for each shard after a cold start, and one more round trip in each start.
- About 15 bytes for each shard and cold start, for good, in each checkpoint of that shard, each chunk of a snapshot and each dismissal. That is 5 KB a year where all machines are off at night. Terms take four or five bytes in place of one or two.
- Formats, at level 8: `timeline` in `Head`, `Step::Install`, `Chunk` and `Letter::Dismiss`; `AskDescent`; `Report.keeps_other_history`.

## Tests
`two_histories.rs` and `so_it_does_if_its_own_machine_has_missed_those` in `protocol/node`; `a_disk_that_gets_back_entries_which_were_replaced_applies_none_of_them`;
`operations/node_runs_on_through_a_restore.py` on real nodes. The planted bug is `elections-do-not-leap`.
