# N970: a container lost the mount for good when the keeper was killed

Found by an independent test of the [cover beneath the mount](N734-N795-J10-an-unmounted-mount-point-stayed-bare.md). One form is still open.

## How it showed
A container had bound the mount point as `rslave`. Node and keeper were killed, and the node started again. The host's mount worked, and the container got `ENOTCONN` for good.
For a node that is run by hand, this came with the cover. With the package, which always had one, `40c8c4e3` has it too.

## Cause
A container gets only what is mounted on top of the mount that it has bound. `mount_point::clear` detached all former mounts but the lowest.
That used to be the node's first mount. Now it was the cover, which the container never had.

## Fix
The lowest mount of larkfs stays too, with its connection ended, and each new one goes on top of it.

## What stays open
A container that has bound a later mount still loses it when that mount's keeper is killed, as in `40c8c4e3`.
Keeping every dead mount would cure that. It was not built: a service that kills node and keeper together and fails at each start would pile up mounts without end, each with its cached inodes.
Linux does not say whether a mount has slaves in other namespaces, short of reading the mount table of every process.

## Cost
After a keeper's death there are three mounts on the directory, and never more. The dead one keeps its cached inodes until Linux needs the memory.

## Tests
`operations/container_outlives_a_keeper.py` kills two keepers in turn, and counts the mounts. With `late` it shows the open form.
