# N170: a node cannot restart on a full btrfs disk

## Cause
A start on a full disk [only overwrites](H6-nodes-that-do-not-start.md), and btrfs needs room for that. The ballast hides it for a while: the first script, which had failed three runs of four, passed six of six on another day.
With the ballast spent, as a job that keeps writing would have it, the write of the database's header gave `ENOSPC`.

## Fix
Each file that the node makes on btrfs gets the attribute `C`, so that it is overwritten in place. That also ends btrfs's own checksums and compression for it. The node checks every block itself, but a mirror of btrfs can no longer mend one.
To set it on the directory was weighed, but that is the operator's.

## What is left is a limit
- btrfs copies a block that one of its snapshots has, whatever the attribute.
- It takes the attribute only for an empty file. To copy the files of an older directory needs as much room again, so `larkfs doctor` says to drain the node instead.
- With `mkfs.btrfs --mixed`, data can take the room of btrfs's own metadata. Then even the truncation of the ballast gave `ENOSPC`.

## Test
`storage/full_btrfs_keeps_a_node_down.py`. With `snapshot`, it shows the first limit.
