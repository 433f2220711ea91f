# N971: a restore missed a save that had begun under the last release

Found by an independent test of the fix of [N843](N843-N792-a-restore-missed-an-absent-save.md).

## How it showed
A program saved half of a scene under `40c8c4e3`, and all nodes were upgraded. Its node was paused during a restore, which gave 0.
The rest of the save succeeded too, and the scene was old, new, old. All 14 ways of saving that were tried showed it.

## Cause
That release leaves no `Note::Saving`, so its successor knew of no save, and never looked for a restore.

## Fix
Every writable descriptor that is inherited from that release is taken to be amid a save that began at version 0. No restore is on record below level 9, so any record is later than the descriptor.
Such a descriptor is known by its lack of a `Note::Opener`. That note used to be left out where the opener's thread is unknown, and is now always written.

## What was rejected
Both were only reasoned.

| Cure | What stood in the way |
|---|---|
| The same for every inherited descriptor, of any release | After a plain restart, a descriptor of any file that had ever been restored would give `EIO`. |
| Go by the cluster's level | The level can rise before the last node to be upgraded has first looked at it. |

## Cost
A descriptor from before the upgrade that only appends, or has never written, also gives `EIO` if its file is restored while its node is away. While the node is present, such a restore was refused already.
After each absence, each such file costs one request. A writable descriptor whose opener is unknown has one more note.

## Tests
`history/restore_amid_an_inherited_save.py` runs beside the last release. With `bystander` it checks that a descriptor which was opened after a restore survives two restarts.
