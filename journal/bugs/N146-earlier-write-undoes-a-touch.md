# N146: An earlier write undoes another machine's `touch`

Found by an independent test with real programs, at `80e61eec`.

## How it showed
A `write` had returned on one machine. Another set the file's modification time. The write's commit then replaced that time with its own, with no fault. No byte is lost.
0.2.0 and the trial mount do the same.

## Cause
A change of times first saves only its own node's writes. The manager has the other writers save only before a change of size.

## Fix
The client has the other writers save first, before it takes its own turn ([write-tokens.md](../write-tokens.md#times-w30-w33)). A `touch` so waits for the lease of a writer that has just died.

## Test
`an_earlier_write_undoes_no_time_that_another_node_has_set` in the client's `times.rs`.
