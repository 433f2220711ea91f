# W38: `accept-loss` advised deleting files that were sound

**Found by** a tester of the operator's tools.

**How it showed.** Three machines of eight were gone. While `accept-loss --yes` walked the tree, a fourth was restarted, or paused for 3 s. The command listed 242 files as `lost` and 27 as `unavailable`,
and ended with "Delete those files". All 27 could be read a moment later. It showed in four runs of four, and once on a busy host with no fault injected.

**Cause.** The walk calls a file or directory `unavailable` if its holders or its manager do not answer just then. No shard keeps a record of that, and the advice went only by the shards' records.

**Fix.** If any name is listed as `unavailable`, the command sets `files_may_come_back`, says to delete none, and asks to be run again. Files that are known to be lost are still listed as `lost`.
The advice to delete now speaks only of the files that are listed as `lost`, since the same output can also name files that have been mended, and names that have been removed.

**Test.** `no_deleting_is_advised_of_a_list_with_a_file_whose_machines_only_did_not_answer` in `machine/larkfs/src/commands/loss.rs` fails without the fix. The tester's script was run again with a restart and with a pause. Each time, 14 sound files were listed as `unavailable`, and the command said to delete none.

**Cost.** The operator is asked for another run, and so another walk, whenever a machine that some file needed did not answer. No format changes, but `files_may_come_back` can now be set beside files that are `lost`.

## Tries to break the fix
Another tester ran `accept-loss --yes` 27 times after the loss of three of eight or eleven real nodes. In 21 of those runs, one or three others were paused, restarted or cut off from the operator's machine.
No sound file was called `lost`, and each list that came with the advice to delete had exactly the files that could not be read. One run listed 114 sound files as `unavailable`, and asked to be run again.

One run, amid three restarts and after the loss had been accepted, listed no file, ended with "there is no loss to accept" and exited with 0. By reading, its first walk had failed, which an earlier line of the output then says.
That is older than the fix, and was not followed up.
