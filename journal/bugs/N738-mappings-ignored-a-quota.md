# N738: a quota never stopped a job that lengthens its file and stores to a mapping

Found by an independent test of the operator's tools.

## How it showed
12 s after the node had begun to refuse, `ftruncate` and stores added 32 MiB to a tree with a limit of 1 MiB. On an idle node, a `write` passed that late too.

## Cause
Only `open`, the creating calls and `write` looked at the quota. The ten seconds of grace began when one of those first looked, and not when the map changed.

## Fix
After the grace, a truncation or an `fallocate` that lengthens the file gives `EDQUOT`. A task notes each change of the map, so the grace begins on time.

## Cost
While no quota is exceeded, those calls compare one version number. Each change of the map wakes one more task, which goes through the quotas.

## What is left
Stores within a file's length are still saved, so a job that has sized a sparse file beforehand can fill it. The only way to refuse a store is `SIGBUS`, and Linux asks for a page in the same way for a load. That is the open bug N794, which `stores_fill_a_sparse_file.py` shows.

## Test
`lab/bugs/scripts/history/lengthening_heeds_a_quota.py` fails without the fix.
