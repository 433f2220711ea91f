# H9: A read never ended amid small writes

**Found by** the first audit of the code, which tried a condition that [busy-reads.md](../busy-reads.md) had stated and the promise had left out.

## How it showed
Four programs updated records of 8 bytes in one table, and saved after each 2,000. A read of the table's 1,000 KiB on a fifth machine was still waiting after 60 s.

## The cause
A scan's answer first corrects what the reader has, and carries about a thousand corrections ([busy-reads.md](../busy-reads.md)). One save brought more, so each answer set the reader back.

## The fix
A scan that has gone on for a second gets a turn, in which changes to that file's contents wait (`manager/src/scan_turns.rs`). The turn ends with the scan, after a second with no question
from the reader, or after two seconds. Both limits double for a reader that did not finish, so a slow link gets its time in the end.
All the waiting changes go ahead when a turn ends, and no turn begins for a second, so readers cannot starve writers.

A first version gave the turn only after three setbacks, and forgot a scan after a second of silence. It passed in the simulator, but the real case still showed in 3 of 9 runs on an overloaded host.
Each question there waited up to half a second behind saves, so a scan took ten seconds to meet its first setback, and a change of manager began it again.

Serving the scan from a picture of the shard would hold up nobody. But its extents could be cleaned away before they were read, and the picture would pin the database for as long as a reader chose.

## The tests
`reads_and_saves_both_end_while_a_table_is_rewritten_in_thousands_of_places` fails without the fix. It also kills a reader in its turn. `known/busy_read.py` is the case that first showed it.

## The cost
Saves to such a file wait for the scan. That is 1.1 to 1.7 s in that case on a quiet host, and was up to 4 s at a time in a development build on an overloaded one. Behind a very slow reader they can wait up to a minute. Other files are not affected.

## Review
**Found:** the manager took a user's killed reads for one slow reader, and doubled its turn each time. With a read killed every third of a second, saves on another machine waited 4 s within the first 16,
and by the rule above that goes on to a minute. A scan now runs to its end whatever becomes of its caller, and a node has at most 256 (`client/src/reader.rs`).
`reads_that_are_given_up_hold_saves_back_no_longer_than_others_do` fails without that.

## On a starved host
`known/busy_read.py` once ran out of its 60 s, in a `make test` beside other work, at a load of 400. It takes 3 to 13 s on one or two cores of its own. With two cores shared among 8 or 16 busy loops, it ran out in two runs of two, and no lease was lost.
By the code, a scan that needs over 16 s of such a host first wastes turns of 2, 4, 8 and 16 s. To lengthen a turn while its reader keeps asking would spare those, and was not tried. The test and its limit are unchanged.
