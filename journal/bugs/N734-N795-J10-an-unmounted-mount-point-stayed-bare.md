# N734, N795, J10: after `umount`, the mount point stayed bare

Found by an independent test of the operator's tools. J10 was its known, narrower form.

## How it showed
Root unmounted the file system under a running node, which then ended. Until the next start the directory listed as empty, and saves landed on the local disk.

## Cause
[W50](W50-a-stopped-mount-seemed-empty.md)'s fix left a cover there. That call went with the former default mount, and its test had only a stop and a crash.

## Fix
The node covers the directory as soon as it notices, before it stops. It does not if a dead mount or a cover is on top already.

That left the directory bare until the node had noticed, which takes as long as it is frozen (N795). So a node that runs as root now also puts a cover beneath its first mount, as the package does, and as a later mount has always had.
A node that is refused at its start takes that cover away again.

## What was rejected
- The keeper could cover the directory while the node is frozen. That shortens the gap, and does not close it.
- A fanotify mark on the hidden directory would go with the node. But it is asked only after a file has been made, and never for `mkdir`.
- The keeper could remove the cover after a stopped node's `umount`, so that one call stays enough. It would race with whoever calls twice.

## Cost
To have an ordinary directory again always takes a second `umount`, or `larkfs protect-mount-point --undo`. The mount table lists the mount point twice.

## Tests
`unmounted_mount_point.py` and `unmounted_under_a_paused_node.py`, in `lab/bugs/scripts/operations`, each fail without their fix.
