# N167: status says `lost` for minutes after the data is back

## Cause
A manager reviews its records of losses at pauses that double up to five minutes, and a node that comes or goes ends a pause. But it noted who was up only after the review and a sleep of half a second, and so missed a return in between.

## Fix
It notes the members before it asks the stores (`cleaner/losses.rs`).

## Test
`a_loss_is_over_at_once_if_its_disks_return_while_it_is_being_reviewed`
