# N128: The trial mount gives a partial file a new name

Found by an independent test of the two mounts in one cluster, at `817a21cf`. 0.2.0 has it too.

## How it showed
A machine crashed amid three saves. On the trial mount, a `rename` to a free name, a `link` and a move of the directory all succeeded, and other machines read the parts.

## Cause
That mount was designed to refuse only a `rename` that replaces a file (`Manager::drain_for_name`), so that a dead machine's log can be rotated. [W19](W19-half-a-file-under-a-new-name.md) says why the default mount gave that up.

## Test
`lab/bugs/scripts/newmount/trial_mount_publishes_a_part.py`

## State
Fixed for the file itself. Its directory can be moved, on purpose ([new-names.md](../new-names.md)).
