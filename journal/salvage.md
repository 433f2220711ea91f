# Reading a store that was set aside

## The problem
A reading of what larkfs assumes of redb found three faults (N169).
- redb assumes only that a byte is written whole. larkfs assumed that a sector is. One sector that a power cut garbles rightly has a node's metadata set aside. But `accept-loss` then left that store out, although it may be a shard's last copy.
  A power cut hits all machines at once, and those are often of one make.
- redb repairs a file as it opens it. So each census of the disks wrote to the stores that were set aside, which were said to be left as they are.
- `pages.rs` rests on how one version of redb reads and writes. Any other access counted as damage, so a build with another version would have had every node set its metadata aside.

## The choice
A store that was set aside is opened through `Unwritten`, which keeps all writes in memory. redb is pinned, and an unknown access only stops the node from starting.
If the store is damaged, it is read again without the sector that is garbled or unreadable (`storage/mending.rs`). A power cut can garble only what is being written, and three things are written in place:

| Garbled | What is used | What is lost |
|---|---|---|
| A frame of the log, or the log's header | The checkpoint, and the frames before it | That frame and any later ones. A sector of 4 KiB can have the last eight. |
| A sector of the pages' checksums | The pages, which redb's own check then vouches for | Nothing |
| The database's header | A spare, which each checkpoint writes to `raft.header` | Nothing, unless a large snapshot has arrived since |

| Other options | |
|---|---|
| The spare beside the header, in its page | Most disks write all 4 KiB at once. Rejected |
| The spare in the log | Each checkpoint would log something, and so call for the next. Rejected |
| Ignore all the pages' checksums | redb may panic on a page that has rotted. So a sector of them is made anew only if it matches none of its pages |
| Go on behind a garbled frame | It may have replaced entries, so what follows need not be any state that the replica has had. Rejected |
| Let the node itself start from a mended store | It may lack a promise. Setting it aside costs nothing while the others have copies. Rejected |

A page that has rotted still leaves the whole store out. That is a failed disk, and no power cut does it.

## The cost (reasoned)
One more write and sync in each checkpoint, which no commit waits for, and one more file of 512 bytes. An older release ignores it.

## Tests
`replica/tests/groups/salvage.rs`, and `an_access_that_redb_is_not_known_to_make_is_no_damage`.
