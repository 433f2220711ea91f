# H13: `accept-loss` could wait without end, and without a word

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
