# K27: history outlives a user's rights

Found by a review of the manual, at `200c5ebe`.

## How it showed
After a `chmod` or a move, a former reader could read the file in `.snapshot`, and restore it once it had been deleted.

## Test
`lab/bugs/scripts/history/history_outlives_a_users_rights.py`

## Cause
`.snapshot` knew only the rights of its time, and `restore` today's only for what still existed.

## Fix
Both ask for an inode's latest rights: today's, or those in the last snapshot that has it, which is found by bisection. The way to it is checked again only if its names have changed. The walk up the directories is now written once.

That missed a right which was taken away just before the deletion, and forgot one once the snapshots that saw it had been thinned out. So a deletion now files the inode's last rights and directory as an old record (level 7), if the oldest snapshot has other ones.

## What is left is a limit
A directory that is made and deleted between two snapshots leaves no record, so a move into it counts as a plain deletion (`unseen young`). To refuse such files would keep users from undoing `mkdir old; mv * old; rm -r old`.
To record such directories would add history for every temporary one. Nor can a deleted secret be told from a file that was deleted by mistake.

An independent test found that a file with two names is missed too, if no snapshot sees its move (`unseen linked`). Only the directory of its last name is recorded, which is the same as if both names had just been deleted. To go by that would keep a user from restoring any file that also had a name in a closed directory.

The argument is that the user could read those very bytes when the snapshot was taken, and could have copied them. It was made in one review, and checked in another. Every read and revival first passes the snapshot's own rights (`history/guest.rs`), so the latest rights only ever take away.
The two cases now also write to the files after the move, and demand that he gets none of that. ZFS goes by a snapshot's own rights alone ([9028](https://github.com/openzfs/zfs/issues/9028), [3963](https://github.com/openzfs/zfs/issues/3963)), which some of its users call a fault.
So this is a choice between two harms, and not something that no system could do.

## Cost
The kernel keeps no name in `.snapshot`, so each step of a path asks a manager. A user's restore asks about seven more questions for each deleted file. A deletion reads one more row, and may add two. None of this was timed.
