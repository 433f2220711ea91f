# L18: Once most of the council's disks were gone, so was every file

## How it showed
Two machines of four, or three seats of twelve, got new images. Nearly all fragments and most shards were whole, but no node got a lease again, and `accept-loss` refused.
A cluster that was put back from backups of different ages ended the same way. In the simulator, a flipped bit lay unseen in a third seat while two others were emptied.

## The cause
Only shards could go on with a minority, and only a working council could order that. Only the seats had the map on their disks. And the scrub of metadata first slept for hours,
so a node that restarted more often never ran it.

## The fix
`accept-loss` now founds the council anew (`council/src/refounding`). The node that is asked finds all the others, stops their replicas, and takes the latest map and the longest
log of each shard, also from what was set aside. Every node sets its metadata aside and restarts, and each shard begins again with one voter. The first scrub comes within ten minutes.

| Option | |
|---|---|
| The surviving seats drop the others, as a shard's survivors do | It needs a survivor that is current. After a restore there is none, and the replicas do not agree on who the voters are. Rejected |
| The same, and a second way for backups | Two mechanisms for the rarest event. Rejected |
| **A new era, with a restart of every node** | No lease, token, lock or term outlives it, so there is little to reason about. Chosen |

- It refuses while any node that answers has a lease or hears most of the seats. The exception is a shard that backups have left with no copy that a working council can use.
- It refuses until every member with duties has answered, is up with an empty disk, or is named with `--gone`.
- Versions, and so the epochs of leases and the addresses of segments, leap by a random multiple of 2^32. The same backups may be restored twice, and a fixed leap would repeat. Node numbers leap likewise.
- Shards of different ages may leave a name without its inode. No user could remove such a name, so `accept-loss --yes` names it and removes it.

## What went wrong
- I first counted a chair's answer as a council that can be heard. An idle chair does not notice that its majority is gone, so the command refused for ever.
- A node that had missed its charter was vouched for by seats that had no map yet, was shut out, and restarted without end. A greeting now names its era.
- A random search showed that copies can form a council by themselves, and then wait for ever for a voter that has set its metadata aside. That now counts as a reason to found anew.

## What stays open
Each has a test that may fail, or is expected to. The first was cured in part by the review below; the other two were not attempted.
- A file that the cleaner rewrote between two backups can be lost, and is named. It packs small files 20 s after they are saved, and on twelve real nodes that cost all 36 of them.
  If the rewrite falls in the middle of the backups, each stripe is on fewer than eight of its ten disks, and nothing can get it back afterwards.
- A file that was moved between two shards, after the copy of one and before that of the other, has both names or neither. With neither, its inode is still there, and a cure would
  search every shard for inodes without names. With both, deleting one deletes the file.
- A shard of which no disk has a copy is not founded again, because that would be final, and a disk may yet turn up. The rest of the tree works, but status never becomes `ok`.

## The tests
`protocol/node/tests/simulated/refounding.rs`, on 3, 4, 5 and 12 nodes: new images, backups of any ages, the same backups twice, all five seats gone, a council that was only
cut off, and a power cut at any moment of the founding. Its random test has passed 120 seeds, and runs 16. `a_node_scrubs_its_metadata_within_minutes_of_its_start`.
On real nodes: `known/council_gone.py`, and `operations/backups_and_new_images.py` on 3, 4 and 12.

## The cost (reasoned)
- The founding restarts every node, so open files fail and unsaved writes are lost, as in a crash. Each node needs room for a second copy of the shards that it brings.
- For the first seconds a shard has one voter. Afterwards an epoch takes about eight bytes in place of two, in every record that names a segment.
- Formats: `era` in the identity, `Greeting` and `Admitted`; `AskHoldings`, `AskLatestMap`, `Charter` and `RemoveName`; the file `charter`; `council` in the command's JSON.

## Review
Tried in the simulator: two commands at once, one on each side of a dead switch, and stopped machines copied in turn while 120 small files were due to be packed. All three broke something.
Refounding on full disks and under busy mounts was only read.

- **Two commands at once made two clusters.** Each handed out its own charter, and a node took whichever came last. Now each run is an `Attempt`: a node answers none that is earlier than the last
  that froze it, and takes one charter, from that one. Test: `two_operators_at_once_found_one_council`. Formats: `AskHoldings` and `Charter`.
- **A round of backups lost files that had not changed:** 9 of 120 on five nodes. The cleaner now rests for ten minutes after any node with duties is stopped, so the guide's round sees no rewrite.
  Test: `files_from_before_a_round_of_backups_are_not_moved_during_it`. Formats: `was_stopped` in `Dossier` and `Admitted`.
  - A first version also rested after a crash, and however full the disks were. Saves were then refused at 85%, so it rests only after a stop, and up to 80%: `overwrites_go_on_while_nodes_are_stopped_in_turn`.
  - The cost (reasoned): where machines are stopped all day, small files stay as three copies, and partly dead segments stay, until there is a pause or the disks are 80% full.
  - Copies of running nodes, and rounds with longer pauses, are not covered. A cure for those must write a new stripe long before it is used, and keep the old one long afterwards. It has not been tried.
- **Open: a command on each side of a dead switch leaves two clusters** that ignore each other after it is mended. Each operator has named the other's machines as gone, and both sides hold saves.
  No cure was tried. Stopping one side by the eras' random numbers could stop 598 machines for the sake of two.

## Second review
- **Four commands at once on seven simulated nodes,** in 24 seeds, always ended in one council, and the cluster recovered. But in five seeds the commands left nodes down, and running it again found nothing to do.
  That lasted for about two minutes, which is how long a node stays frozen, and a later run then succeeded. The cause was not traced.
- On real nodes, 120 files and directories that were made between three restarts of all had 120 inode numbers. A full cluster restarted, and could be read and emptied.
- Removed files gave their room back in 3 s while the cleaner rested.
