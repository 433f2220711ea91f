# K59: a save waits for history to go

Found by a review of the manual and the journal, at `200c5ebe`.

## How it showed
When old records have filled a shard's room for metadata, a save takes 6 s.

## Test
`nor_does_it_hold_one_up`.

## Cause
The manager reports the shortage after a second. The council then drops the snapshots, the shard trims, and its replicas compact their databases.

## State
It went with [the reserve for history](../history-reserve.md): the slowest save now takes 3.7 s, in each of three seeds. The snapshots go in rounds, so we take it that the first room comes back sooner, but did not trace that.
To drop history before the shard is full would spare the wait, but would cost history for shortages that pass by themselves.
