# N151: A restore in place shows zeroes that neither version has

Found by an independent test of the operator's tools, at `80e61eec`. The code is that of [N5](N5-restore-destroys-a-save-that-its-undo-lacks.md)'s fix. 0.2.0's restore showed zeroes too.

## How it showed
With no fault, a reader on another machine got old bytes, 2,047 zeroes, and then today's bytes. A crash of the restoring node left the file so.

## Cause
Each step takes a page of 128 extents. It cut today's extents up to the page's end, but the old extent that lay across that end came back only with a later page.
The first step also gave a shorter file its old size, so that its tail was zeroes.

## Fix
A step brings back the part of that extent below the page's end, and the file grows only as far as the steps have got.

## Test
`each_step_of_a_reversion_leaves_old_bytes_and_then_todays`, in the shard's tests, fails without the fix. The script that found it, `history/restore_in_place_shows_zeroes.py`, is a case.

## Cost
Reasoned: each step reads on to the next old extent, through the records of at most 8 MiB of the file, and can split it.

## A crash between two steps
That left the old bytes up to some point and today's after it, with no mark, if the node both ran the command and managed the file. From level 8, each step but the last leaves a row (`Reversion`), and a new manager finishes what it finds, with the caller's rights.
If a later step is refused although nobody has written the file, as when the snapshot has been dropped, the file is marked as one that lacks writes.

A mark between all steps was rejected: it would give `EIO` to everybody who renames its directory during a restore that meets no fault. One change for the whole file would hold the node's lock for too long.
The cost is one more row in each step of a file of over 128 pieces, and one scan for each term. Both tests in `reversions.rs` fail without the row.

A save could still overtake it, until [J6](N739-J6-a-restore-and-a-save-made-a-mix.md) was fixed. Modes and extended attributes are set by the command, and so are not finished.
