# N131: A user of the default mount forges `.snapshot`

Found by an independent test of the two mounts in one cluster, at `817a21cf`. 0.2.0 has it too.

## How it showed
A user who may write to a directory made a real `.snapshot` in it through the default mount. A trial machine showed that in place of the history.

## Cause
A real name hides the history, and only the trial mount refuses to make one ([N46](N46-rename-forges-a-snapshot.md)).

## Test
`lab/bugs/scripts/newmount/default_mount_forges_a_snapshot.py` is expected to fail.

## State
Open. Two cures were weighed, and neither was built. To refuse the name at the manager would fail copies of other systems' trees on the default mount, which 0.2.0 takes. To let the history win would hide saved files from trial machines.

That mount has since been deleted, so only a node of 0b44131a can make the name, and no change to this program can stop a manager of that commit from taking it. We had thought the bug would go with the last such node.
But the directory stays, and goes on hiding the history. The changelog therefore has a step that finds each one, since `find` lists only real ones. `upgrade/forged_snapshot_is_found_afterwards.py` follows it.
