# Only an operator chooses between two histories

## The problem
A node that met another history did one of three things. It exited, and under systemd did so for ever, answering no command meanwhile. It waited, but `accept-loss` could not use its disk
([N105](bugs/N105-the-guide-cannot-keep-a-later-disk.md), [N135](bugs/N135-stopped-node-shuts-out-later-disks.md)). Or it chose by itself, and gave up its saves to a trial of the backups ([K4](bugs/K4-a-machine-joins-a-trial-of-the-backups.md)).

## Waiting
Every such node now waits in its boot, with a *plight* that its log and `larkfs status` show (`council/impasse.rs`). A running node gets there by starting its own program again.

| Option | |
|---|---|
| It freezes its replicas, and runs on | Its store would go on sweeping, and its mount would show the other history. Rejected |
| It restarts, and finds the reason again | Enough where the lineages tell. But a replica may have learnt it from a leader that no start asks, and would restart for ever |
| **For that case it leaves a note, which holds for one start** | Chosen. A note that stayed would outlast the operator's mending |

**A node that ended at every start.** With the trial of [timelines](timelines.md) alone, seed 7 of the mixed histories had one, in the lineage's code. That seed's history has changed since, and none of seeds 0 to 175 now shows it.
By reading, one state does that: a real chair has overwritten the node's replica of a restored council, its saved map is still of the fork, and no peer that is up has a map that shows the fork.
It started its replicas, loaded the council's map, and stopped. A start now compares the two first. `a_node_whose_own_disk_shows_that_it_was_rolled_back_waits_and_does_not_keep_ending` builds such a disk.

## Choosing
`accept-loss --keep NODE` founds the council anew from that node's history (`refounding/choice.rs`): the nodes whose maps are of one line with its own, and that have the same plight.
The others' copies are the last resort, although a leap has given them the higher terms. Without `--keep`, a node that waits with a later disk takes no part, as before, and the command names it.

To rank each copy by the timelines would be exact, but a cluster of level 7 has none, and an answer would have to carry them all.

## A disk that missed a founding (K4)
A trial cannot be told from a real restore, so the disk waits in both. The founding is a leap from the end of the log that it took, so a disk with no later commit still joins by itself.
One with later commits joins when `accept-loss --yes` is run on its machine. That is safe because a founding skips the numbers of nodes too.
The same is not offered to a disk of a fork, whose number the restored cluster may have given to another.

The cost is one command for each late disk that has later commits. A machine that was only cut off usually has some, since its side's shards have held elections.
A machine with no later commit, such as a cache, still joins a trial that its `join` names. It loses nothing.

## `--new` in a boot script
- **With an empty disk,** the node listens for 0.8 s. A cluster keeps calling at a missing member's address, and any such message makes the node join it.
- **With `--join` too,** which used to be refused, it founds a cluster only once every one of those has said that it has none. A time limit would have founded a second cluster after a power cut. Among several with `--new`, the lowest address founds.
- **With a disk from before the others joined,** it showed an empty tree. A node that has restarted now gives an error while it has no shards. To wait for a second member instead would hang the mount of anybody who tries one node.

Nothing can tell an empty disk with only `--new`, while all the others are off. The cost is 0.8 s, once. The simulator's founder does not listen, which has kept its seeds' histories.

## Tests
`two_histories.rs`, `founding.rs`, `later_backups.rs`, `a_machine_that_a_copy_has_given_up_waits_for_its_own_cluster` and `a_founders_early_disk_gives_no_old_answer_though_it_still_has_the_option_new` in `protocol/node`.
On real nodes, `node_runs_on_through_a_restore.py`, `late_disk_after_a_founding.py`, `new_is_left_in_a_boot_script.py` and `one_boot_script_with_new_and_join.py`.
Formats, at level 8: `Held.plight`, `AskPlight` and `WouldFound`, and the file `other-history`.
