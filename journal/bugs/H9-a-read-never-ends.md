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

## A second cause: the cleaner
**Found by** `make test`, in which `known/busy_read.py` ran out of its 60 s now and then on a busy host. That was first put down to a lack of processor time, which was wrong.

The scan did end. But the cleaner begins to move a table's segments when they are 20 s old, and a scan does not correct for its moves. So one of the plan's segments had gone before it was fetched,
and the read began again, to be overtaken again. The script reads after 10 s, so only a slow host let the cleaner in. When it was made to wait 60 s first, four runs of four hung.

A read whose fetch has failed once now fetches the bytes of each answer of its next scan at once, and keeps them. It asks again about any that have gone (`Fetching` in `client/src/reader.rs`).
With the wait of 60 s, five runs of five then ended in 8 to 15 s, in a development build on a busy host. `a_read_ends_while_the_cleaner_keeps_moving_a_table_that_is_rewritten` fails without the fix. The script and its limit are unchanged.

That second scan takes longer, by its fetches, and saves to the file wait for its turns. It holds a copy of the read's bytes. Neither was measured.

## What is still open
A new manager knows nothing of a scan, which then begins again. So a read does not end while its file keeps changing and the shard changes its manager more often than a scan takes.
That was seen at a host load of over 600. `a_slow_read_of_a_busy_file_ends_although_its_manager_keeps_changing` shows it.

To shorten the scan, a turn was lengthened for as long as its reader kept asking. On a starved host the read then took from 25 to over 60 s, against 34 to 60 s, and saves waited longer, so that was not kept.

## Tries to break the fix for the cleaner
A tester had two real nodes rewrite a table of 1,000 KiB while the cleaner ran, and three others read it, with links down to 4 Mbit/s. Each read had to show exactly a prefix of each writer's writes, and all that had been saved before it.
All 440 reads did, 145 of them amid pauses, cuts and kills. Only 22 fetches failed, so the new path ran about that often. The longest read took 38 s, and the longest save 5.2 s, both beside the slowest links.

With every copy of a part of such a table damaged, the read gave `EIO` after 3.7 s. With that part's stores paused, it waited and ended 1.5 s after their return, and no save took over 0.6 s. Each ran once. No truncation or punch was tried.

## On the new mount: only `O_DIRECT` needs one version
The new mount lets an ordinary `read` show parts of two writes that it overlaps, as ext4 does. Its scan therefore asks only for what it has not seen yet (`Versions::Several` in `fs/src/reader.rs`).
It needs no corrections and no turn, so it holds no save back, and loses nothing at a failover. The case is the open test's: 85,000 extents, a round trip of 300 ms, and a manager that stalls for 3 s of every 7.

| Option | Result |
|---|---|
| End a part of the read at each change, fetch it, and begin the next. | Not ended after 140 s. It wastes a window and waits for a fetch each time. |
| Go on through the ordinary windows, whatever their versions. | Not ended after 140 s. A window has 256 extents, and was taken for four times that. |
| **Scan without corrections.** | Ended within 96 s. An answer has 2,048 extents. |
| Let the manager give one long answer. | Not built. It would be 3 MB here, encoded in one step and sent within one call's time limit. |
| Let the holder of the write token rewrite a fragmented range as one extent. | Not built. It would cure `O_DIRECT` too and let the scans go, but makes a small save read and store a megabyte, and must leave holes as they are. |

`one_that_may_show_several_versions_does` is the test. H9 stays open on the old mount, and on the new one for `O_DIRECT` and for filling the kernel's pages.
