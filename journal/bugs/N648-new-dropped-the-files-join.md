# N648: `new` by a variable dropped the file's `join`

Found by an independent test of the operator's commands, at `40c8c4e3`.

## How it showed
A machine had `LARKFS_NEW=true`, `join` in the shared file, and a new disk. It founded a second cluster, and mounted an empty tree.

## Cause
The rule was left from when the two options excluded each other, and the later one had to win.

## Fix
The file's `join` stays. The other half of the rule stays too: a `join` by variable or flag drops the file's `new`, which can only keep a node from founding.

## Cost
With `--new`, a first machine whose file has `join` waits for those machines, as it does with `new = true`.

## Test
`operations/new_by_a_variable_keeps_the_files_join.py` fails without the fix.
