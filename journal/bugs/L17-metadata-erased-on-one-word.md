# L17: Nodes erased their metadata on one peer's word

**Found by** the first audit of the code, in its parts on operations, and on the council and the boot. The journal or the guides had already admitted a part of it.

## How it showed
- Five machines were put back from backups that had been taken seconds apart. Three erased what had been restored, and the cluster never started again.
- After a power cut, old snapshots that held most of the seats of their time came up first, and formed a council. It told each sound node that it was no member, and those erased themselves.

## The cause
A node that was told that its disk was old deleted its Raft files at once, with no word that anybody else still had what they held. And it believed any
map with a high enough version, although a council that has been rolled back gives out the same versions again.

## The fix
- **Old or damaged metadata is renamed** to `aside.N.*`. It is deleted once the chair has said, three times in a row, that every shard has a working majority
  without it, and never during a recovery. `accept-loss` can go on from it ([L18](L18-the-council-is-gone.md)).
- **A map has a lineage.** Each chair marks the versions that it writes as its reign, and every node keeps its latest map in the file `map`. Two maps that give one
  version to different reigns have forked. Neither side then believes or admits the other, and the side whose reign began later stops. Ignoring it is not
  enough, because its replicas have the same names as the sound ones.
- A disk that has run in a fork with shards is left as it is, and waits for an operator: it may hold the only copy of what was saved there.
- A fork gives out leases again before anybody can tell. So each process starts its segment counter at random, and no address is used twice even then.
- A whole cluster that is put back from copies can start by itself, with shards of different ages. A manager on a copied disk therefore skips inode numbers, as one does after a loss.

We first meant to draw an id for each change of seats. That misses three seats that are rolled back with no such change in between, while every cold start has a new chair.

## What cannot be cured
Old snapshots of most seats answer from their old state until a node with a later disk is up. Nothing that is running has a trace of the later state, and waiting for
every machine would keep the cluster from starting after a power cut. Where both reigns begin at the same version, the wall clocks decide which side stops; a wrong choice deletes nothing.

## The tests
In `protocol/node/tests/simulated/old_disks.rs`: the three that end in `make_nobody_erase_theirs`, and `old_metadata_is_kept_until_every_shard_works_without_it`.
`refounding.rs` restores several disks at once. On real nodes: `operations/restored_backups.py` and `operations/backups_and_new_images.py`.

## The cost (reasoned)
- One more commit of the council for each new chair. Each node rewrites `map` after a change, at most every half second, or every 6 s among 600. A hello that asks the way carries up to 5 KiB.
- Four more bytes for each segment that a record names.
- What is set aside takes disk beyond `capacity` until the node has caught up.
- One sound disk stops a cluster that has been running on rolled-back seats, however long it has.
- Formats: `lineage` in the map, the council's state and `Hello`; `Greeting.kinship`; `Enrol.mark`; `AreShardsSafe`; the files `map` and `aside.*`.

## Review
- **No false fork** came of 40 seeds with 40 random power cuts, partitions and restarts each, on 3, 4 and 7 nodes: `power_cuts_and_changes_of_chair_are_never_taken_for_a_fork` keeps 12. Ties under wrong clocks were not tried.
- **Snapshots of different ages gave out an inode number twice,** so an old name led to somebody else's new directory. Nothing tells such a start from a power cut. So a node that has restarted now skips numbers the first time
  that it manages each shard. The skip is random, because a snapshot can forget a skip too. It costs one commit at that moment. Test: `no_inode_number_is_used_twice_after_snapshots_of_different_ages`.
- **One machine that has missed a restore from snapshots stops all the others,** and both remedies in the log gave up whatever had been saved since. Switching that machine off keeps it. The log, `accept-loss` and the guide now say so.
  Test: `a_restored_cluster_keeps_its_saves_once_a_machine_with_a_later_disk_is_off_again`.
- The guide's restore did not mention the file `machine`, and now does.
