# N131: A user of the default mount forges `.snapshot`

Found by an independent test of the two mounts in one cluster, at `817a21cf`. 0.2.0 has it too.

## How it showed
A user who may write to a directory made a real `.snapshot` in it through the default mount. A trial machine showed that in place of the history.

## Cause
A real name hides the history, and only the trial mount refuses to make one ([N46](N46-rename-forges-a-snapshot.md)).

## Options
Only a node of 0b44131a can still make the name, and no change to this program can stop a manager of that commit from taking it. We had thought the bug would go with the last such node, but the directory stays.

| Option | Verdict |
|---|---|
| A step in the changelog, which finds each one | It was the state for a while. A forged history shows until somebody has walked the whole tree. |
| Let the history win | The stored files are out of reach. |
| Show it under another name, and store it as it is | Every path by which a name reaches the kernel must translate, for ever: lookups, listings, notices, errands and the keeper's notes. So must `restore` and `backup`. |
| **Rename it when a lookup or a listing meets it** | Chosen (`vfs/reserved.rs`). Afterwards it is an ordinary name. |

The new name has the inode's number, so that all nodes choose the same. It sorts before the old one, so a listing has it once.
If the rename is refused, a lookup fails rather than show a directory or a link. A plain file is shown, since it cannot pass for the history, and one that may lack writes must be touched before it can be renamed.

## Cost
A look can change a directory's time, once. A job on a machine that is not yet upgraded loses that path as soon as an upgraded one looks.

## Tests
`newmount/default_mount_forges_a_snapshot.py` and `upgrade/forged_snapshot_is_found_afterwards.py`.
