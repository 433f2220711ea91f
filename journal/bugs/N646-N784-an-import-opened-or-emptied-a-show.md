# N646 and N784: An import opened a closed show, or emptied its copy

N646 was found by an independent test of imports at `40c8c4e3`. The manual had admitted N784 (J8).

## How it showed
- **N646.** Any user could read a show of mode 750 until one particular part of the import had run.
- **N784.** The nightly `--delete` removed the whole copy, with status 0, if the old server had failed to mount.

## Cause
`DEST` was made with mode 755, and only one part set each directory's rights, while all filled it. Also, `chown` came before `chmod`, so a new group had the old group's rights in between.
A bare mount point is an empty directory like any other.

## Fix
`DEST` is made with mode 700. Every part sets a directory's rights before it lists or fills it. If the owner, group or ACL is to change, the inode is first closed to all but its owner.

`--delete` is refused if the source is empty, or if `/etc/fstab` lists a mount above or in it that is absent, provided that `DEST` has something to lose there. `--even-if-empty` lifts that.
A directory that has become empty during the run is named, and its copy is left.

**Not chosen:** refusing every directory that has become empty. That is daily use on a server.

## Cost
Users of `DEST` may be refused for a moment while an inode's owner or ACL changes.

## What is left
A mount below the top that `/etc/fstab` does not list cannot be told from a directory that was emptied. A copy that is older than a `chmod` in the source keeps its rights until the import gets to it.

## Tests
`operations/import_opens_nothing.py` and `import_of_a_server_that_is_not_mounted.py` fail without the fix, in both their forms.
