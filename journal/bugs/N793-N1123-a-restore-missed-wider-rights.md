# N793, N1123: a restore showed old contents through a directory above, or an old descriptor

**Found by** reading the code after [N731](N731-N733-N735-N790-N791-a-restore-and-rights.md), and shown on real nodes.

## How it showed
A secret was taken out of a file, and a directory far above was then opened. A restore brought the secret back for all to read. So it did for a user who had opened the file while its own mode was wider for a time.

## Cause
A restore compared only the rights of what it restored, and only those of the snapshot with today's.

## Fix
- **The way to the restored path is compared too** (`History::compare_ways`). Each directory above it that kept anybody out needs one today that shows no more. The old way goes by inodes, so a move out of a closed directory counts.
  Otherwise the path is named and nothing is restored, unless only its owner had any right to it. The node judges that, since a user may not ask about directories that are no longer on the way.
- **A file whose rights have changed twice counts as wider,** unless it was public (`Version::may_have_shown_more_than`). It is copied, so an old descriptor keeps the redacted file.
- A `chmod`, `chown` or ACL that changes nothing no longer raises `rights_version`. Otherwise `cp -p`, or a restore itself, would count as such changes.

The earlier entry had weighed both rules, and left them for their cost.

## Cost
- Once an artist has been added to a closed show's ACL, nothing below it is restored from an earlier snapshot. Restore the show's directory itself, put its rights back, or copy from `.snapshot`.
- A file that was not public, and whose rights were changed and changed back, is parted from its locks and its names outside the tree, as one with other rights already was. A colleague who cannot keep its owner must delete it first.
- One question for each directory above the path, once for each restore. The request `IsWayWider` is new, so the command needs its own machine's node to be of this version.

## What is left (N1123)
A *directory* that was opened and closed again, with a descriptor from that time to a public file below it. To count that too would refuse every restore below it for good, since its count of changes never falls.

## Tests
`history/restore_misses_wider_rights.py`: plain, `moved`, `deleted` and `descriptor` fail without the fix. `control` demands a restore in place, and `reclosed` is expected to fail.
