# N734, J10: after `umount`, the mount point stayed bare

Found by an independent test of the operator's tools. J10 was its known, narrower form.

## How it showed
Root unmounted the file system under a running node, which then ended. Until the next start the directory listed as empty, and saves landed on the local disk.

## Cause
[W50](W50-a-stopped-mount-seemed-empty.md)'s fix left a cover there. That call went with the former default mount, and its test had only a stop and a crash.

## Fix
The node covers the directory as soon as it notices, before it stops. It does not if a dead mount or a cover is on top already.

## Cost
To have an ordinary directory after that takes a second `umount`.

## What is left
The directory is bare until the node has noticed, which takes as long as it is frozen. There is no such gap where a cover lies beneath the mount, as it does with the package, and once a node has started over this cover.
Always putting one there was rejected, since every script that removes a stopped node's mount would need two calls. The gap is the open bug N795, which `unmounted_under_a_paused_node.py` shows.

## Test
`lab/bugs/scripts/operations/unmounted_mount_point.py` fails without the fix.
