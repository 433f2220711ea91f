# N731, N733, N735, N790, N791: a restore showed old contents to new readers, and changed a newer name

The first three were found by an independent test of the operator's tools. N790 and N791 were found by reading the code for the same mistake, and then shown on real nodes.

## How they showed
- **N731.** A file of mode 660 was redacted and opened to 664. A colleague's restore brought the secret back under 664, with status 0.
- **N733.** Root's restore of such a file with two names set the mode after the contents. Killed in between, it left the secret public. Not killed, it still showed it to whoever had the file open.
- **N735.** A scene was published by a hard link, and given another owner and mode. Restoring the work's directory changed the published name too.
- **N790.** A directory had been opened from 770 to 775. A colleague's restore could not close it, said so, and revived its files of mode 664 all the same.
- **N791.** A file went from one group, with mode 600, to another with 660. A restore that was killed between its `chown` and its `chmod` left the first group with rights that it had never had.

## Cause
The choice between a copy and a restore in place asked about rights only for a file with one name whose owner could be kept, and about newer names only if the contents differed.
Attributes that the user could not set were skipped in silence.

## Fix
- **Old contents never go into an inode that may have more readers than it had** (`Version::may_show_more_than`). The manager checks that in the reversion's first change, so no `chmod` can come between.
  The file is copied, whatever its names. If a copy would take it from its owner, it is named and left.
- Nothing is restored into a directory of which that is true, unless its rights have been put back.
- After a restore in place the owner, group, mode and extended attributes are read back, and the file is named if any differs.
- A file with a newer name is copied even if only its attributes differ. That takes its owner or root.
- Before a group or an ACL is put back, the mode is narrowed to what both versions allow.

## What was rejected
The report proposed to narrow the rights first and then restore in place. That does not stop a stranger who has the file open already.

## Cost
- Nobody's groups are known, so another group, ACL or owner counts as wider unless the file was public or is now private. Such a file needs room and quota for a copy, and its names outside the restored tree keep today's contents.
- A colleague gets status 2 where he got 0, and so does an owner whose file has an attribute that only root may set, if it has been opened to more users.
- A linked file whose attributes differ costs a copy if it has a newer name, and a search of all names if its names have changed without growing in number ([N78](N78-restore-overwrites-a-newer-link.md)).

## What is left
Rights that were widened and narrowed again leave no trace, so a descriptor from that time reads the old contents, as it would any later save. The directories above the restored path are not compared. Both were [N793](N793-N1123-a-restore-missed-wider-rights.md), which the first two of these cures have since fixed. They were left at first for their cost:
- To refuse if a directory above may show more than it did. A restore cannot put those rights back, so adding one artist to a show's ACL would block every restore in that show.
- To copy a file whose rights have changed at all since the snapshot. One `chmod` would then part a log or a lock from its programs, which was [N110](N110-a-restore-strands-a-lock-and-its-saves.md).
- To refuse such a file while any machine has it open. That covers only the descriptor, and only if a machine that is away counts too.

A restore in place reaches all the names that the file had, in or out of the tree, since they are one file.

## Tests
In `lab/bugs/scripts/history`: `restore_shows_old_contents_to_nobody_new.py` in four forms, `restore_names_rights_that_stay_wrong.py` and `restore_leaves_a_newer_names_attributes.py`. Each fails without the fix.
