# N841: a refused restore took rights away

Found by an independent test of the fix of [N791](N731-N733-N735-N790-N791-a-restore-and-rights.md), which had caused it. No release had it.

## How it showed
An owner restored a tree whose group had changed, and she was no longer in the old one. The restore said that it could not set the owner, and gave 2.
But the modes had gone from 2770 to 2750 and from 660 to 600, so today's team was locked out, with rights that neither version had.

## Cause
The mode is narrowed before the group or the ACL changes. Any refusal after that left it narrow. Reading showed a second way there: an extended attribute that only root may set.

## Fix
`change_attributes` in `restore/mounted.rs` narrows nothing unless the user may make the `chown`. If a later step is refused, it still sets the old group, ACL and mode, and names the file.
To go back to today's rights instead was rejected, since the old ACL would for a moment stand for today's group.

## Cost
One `getgroups` for each file whose mode is narrowed. A user other than root who has `CAP_CHOWN` is refused such a file like any other user.
A restore that is killed between the steps still leaves the narrow mode, until it is run again.

## Test
`history/refused_restore_leaves_whole_rights.py`, in both forms.
