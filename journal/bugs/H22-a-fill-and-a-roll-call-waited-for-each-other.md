# H22: a page fill and a new manager's roll call waited for each other

**Found by** the checker of the promises, in a storm of partitions. It suspected the second form from the code, and a simulated test then showed it.

## How it showed
A manager went silent while a node was reading one of its files through a mapping, and that node took a lock whose earlier holder had once crashed.
Every change in the shard then waited for 25 s, and once all calls for 71 s. The healthy reader lost its lease. Status said `ok` meanwhile. No data was lost.

## The cause
A new manager changes nothing until each node has answered its roll call. A node answers once its kernel has dropped the old term's pages, and the kernel drops no page that is being filled.
Reads do not wait for the roll call, but a fill could wait for two things that did. Only the end of the reader's lease broke the circle.

- **A strike-off.** The holder of a lock has each shard strike off the leases that the lock has displaced before it asks that shard anything ([L9](L9-locks-released-before-saving.md)). That was committed like any change, with a receipt.
- **An inherited intent** on the file, such as that of a `link` from another shard. If the old manager had died between committing it and answering, its coordinator repeated the prepare, and kept the intent undecided while that waited.

## The fix
- A strike-off no longer waits for the roll call (`manager/submit.rs`). It makes no token false and can be repeated, so it needs no receipt.
  It protects what it did before: it is answered only once it is committed in the present term and all earlier entries are applied. So a displaced holder's commit has either landed before the next read, or never will.
- Until the roll has been called, a prepare whose transaction has an intent in the shard already is told to start again (`manager/participant.rs`). Its coordinator then gives up that attempt, and the intent is aborted.

## Tests
The two tests of the client's `roll_calls.rs`, whose simulated kernel now keeps a page until its fill is answered. Without the fix, a save takes 50 s in the first and 24 s in the second.
The checker's script for real mounts is not in the repository, since it judges by the clock and by a lease, which a busy host can upset.

## Cost
Reasoned, not measured: a prepare that arrives during a roll call reads the shard's intents. No format changes.

## Tries to break the fix
A tester who did not write it found nothing, on real mounts. `storm split` with seed 70035 had no violation. Its longest waits were 20 s for a call and 29 s for a lock, both amid shifting partitions.
In 14 pauses by the checker's scripts, no save took over 2.2 s and the reader kept its lease.
In 32 turns a lock's holder was cut off as it saved, and the file's manager was paused as the lock passed on. Each such holder got `EIO`, nothing changed under the next holder, and no count was lost.
Whether a commit was still in the network in each turn was not traced. About 19,000 renames and links, mostly across shards, went on amid 94 pauses of that manager. Each left exactly one name, and `fsck` was clean.
