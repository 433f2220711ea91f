# K25: status says `lost` while a machine that has the bytes is only off

Found by a reading of the manual against the known issues.

## How it shows
Two fragments of a stripe are gone, and the machine with a third has been off for an hour. Status says `lost`, and reads give `EIO`. All returns with the machine.

## Fix
The hour is gone. Data is `unavailable`, and reads wait, until each machine that may have a part of it has returned or been named as gone. The census and `accept-loss` now go by one rule, `may_depend_on_absent_node`.

Nothing tells that machine from one that has burnt, so any time limit is wrong for one of the two. The limit had been chosen because lost data is promised to give `EIO`. But a wait is a true answer and `lost` is not, and the brief lets reads block.
`accept-loss` already refused to act on that verdict ([L46](L46-files-were-given-up-while-their-machine-was-off.md)), so an operator was needed anyway.

## Cost
A machine that died long ago and was never forgotten makes a real loss in its groups wait for an operator. Status names it. A group with 64 former holders waits for every machine that is off.

## Test
`a_file_is_not_called_lost_while_the_machine_that_has_it_is_only_off` was expected to fail, and passes.
