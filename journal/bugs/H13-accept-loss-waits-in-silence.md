# H13: `accept-loss` could wait without end, and without a word

**Found by** the first audit of the code, in its part on operations.

## How it showed
With machines down, the command printed nothing for minutes.

## The cause
Its steps wait for shards, for nodes to restart and for a verdict, and it printed only at the end. Two of its loops began again whenever another loss was found, and had no bound.

## The fix
Every step that takes over 5 s says on stderr what it is doing, with the concerns of status, which name the machines that are down. Accepting ends after ten minutes, unless the cluster works
and is still mending names. The files are named at most four times, and then the command fails and says why.

## The test
`the_command_says_what_it_waits_for_while_machines_are_down` in `machine/larkfs/tests/operations/loss.rs`. No test reaches the two bounds.

## The cost
None.

## Review
In `operations/restores_and_gone_machines.py` on 3, 4 and 12 real nodes, every run of the command ended by itself, and one that took over 5 s said what it waited for. The two bounds were only read.
The wait for the comparison of names has no bound while the cluster works, but it too says so every 5 s.
