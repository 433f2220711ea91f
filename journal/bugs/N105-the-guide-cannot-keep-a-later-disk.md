# N105: the guide's steps to keep Tuesday's history were a dead end

Found by an independent test of the fix of [K2](K2-a-later-disk-gave-up-its-saves.md). 0.2.0 has it too.

## Cause
If the map did not change between Monday and Tuesday, no lineage shows a fork. So the restored council never yields, and Tuesday's node stops at each start. Its disk is unharmed.

## Test
`its_history_is_kept_if_all_are_stopped_and_it_starts_first`

## Fix
To the nodes, those steps are a cold start beside a later disk, after which the restored cluster must come back by itself. So it takes a word from the operator, which is [`accept-loss --keep`](../two-histories.md).
