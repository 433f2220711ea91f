# N972: a halt still bars files that were made after the crash

Found by an independent test of the fix to [N854](N854-N855-N796-N797-N880-whom-a-halt-reaches.md), of which it is a remainder. **It is open.**

## How it showed
A launcher kept its pid file locked, and a crash dropped its heartbeat there. Its children then got `EIO` when they overwrote, renamed, removed or changed the mode of a file that another machine had made since.
After a clean `larkfs restart`, so they did for files that they had made themselves. It shows every time. Such a file is too new to be a journal, so N880 does not cover it.

## Cause
`NewerFiles::firsts` learns only from this node's own creations in each shard, and is not among the notes that outlive a restart. By the code, the loss of any other locked file clears it too.

## What might cure it
Keep `firsts` as notes. Learn each shard's next number, or compare the file's birth with the loss. Neither has been tried, for lack of time.

## Test
`programs/halt_bars_newer_files.py`, also with `restart`. Both are expected to fail.
