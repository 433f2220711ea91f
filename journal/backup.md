# Backups

## The problem
`rsync` through a mount is not of one instant, and walks every file to find the changed ones. The target was 5 s for a hundred changes among a million files, with several generations that are plain trees.

## Generations
| Option | Verdict |
|---|---|
| One mirror, and the replaced files set aside. | Older generations are then no plain trees. |
| Link every file into a new tree, as `rsync --link-dest` does. | Its time follows the number of files. It is what happens until there are `--keep` generations. |
| **Recycle the oldest generation.** | Chosen. Each generation records the paths in which it differs from the one before. Their union is taken out of the oldest tree, and put in again by links to the latest or by copying. Only the latest one's snapshot stays pinned. |

A run first prunes and then fills, with a sync in between. So all that it finds in the tree after an interruption is right, and no file is trusted for its size and time.
Copies get their names only after a sync, in batches, so that also holds after a power cut of the backup's machine. No test cuts that power.

The first version forgot that a move also makes the *old* name stale. Nothing shows that until a generation is recycled, and `--verify` found it in the fourth round of the test.
It also stopped after finishing an interrupted run, so a nightly job would have reported success with the day before's files. An outside check found that.

## Finding a changed file's path
A file does not know its name if it is in its directory's shard. A back record for every name would cost every create a write, and files from earlier releases would have none.
So `changes` has the manager search its shard's names. Shards grow in number with the cluster: 500 million files on 2,000 machines are 62,000 names in each.

## Where it runs
In the command, and not in the node: its memory grows with the changes, and it must write with its user's rights. The node answers bounded requests, 32 at a time, on one connection.
