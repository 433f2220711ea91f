# N604: A restore met its own change

Found by an independent record of clients' calls, at `40c8c4e3`.

## How it showed
A file had got another mode, and two others had been replaced by links to it. `restore` left those two as "changed since the restore began", with status 2.

## Cause
A name is replaced only if its file is as the undo snapshot has it. The restore had itself just given that file its old mode, under its first name.

## Fix
The restore remembers the files whose attributes it sets, and compares only their contents with the undo snapshot. Such a file keeps its first name, so nothing is lost with another.

**Not chosen:** accepting a file that equals the restored version. That needs no memory, but a question that is under way can be answered between the `chown` and the `chmod`.

## Test
`history/restore_meets_its_own_change.py` fails without the fix.
