# N843: a restore misses a save whose node is away

**This is open.** Found by an independent test of the fix of [N739](N739-J6-a-restore-and-a-save-made-a-mix.md). At `40c8c4e3` it needed no fault.

## How it shows
A program has emptied a scene and saved half, and its node is paused for 3 s. A restore gives 0, and the program's next write, `fsync` and `close` succeed.
The scene is old, new, old, with no mark. If the program had made the file anew, its confirmed second half is in no name and no snapshot.

## Cause
Only the saver's node knows that the descriptor is still open. `Manager::is_being_saved` takes a node without a lease for one that is not saving, but the descriptor survives the absence.
The check of a returning node's writes (`writer/overtaken.rs`) does not apply, since the first half was saved before, and the second is written afterwards.

## Cures that were weighed
None has been built, for lack of time to test it.

| Cure | What stands in the way |
|---|---|
| Refuse while a node that may have seen the file is away | A manager assumes that an absent node has seen everything, unless it has fetched its list. One machine that is switched off would then block every restore. |
| Refuse a file that an absent node wrote last | An `fsync` takes the node off the list of writers, so this needs a new record. It would also refuse the commonest restore, after the saver's machine has died. |
| Fail a returning node's descriptors that are amid a save, if the file was restored meanwhile | This looks right. But each such descriptor's next write must wait for that check. The inode's `emptyings` does not tell a restore from another machine's truncation, and a swap of names changes neither. So it needs a record of level 9, or it fails programs that go on today. |

## Test
`history/restore_amid_an_absent_save.py` shows both forms, and is expected to fail.
