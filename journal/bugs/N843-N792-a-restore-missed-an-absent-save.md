# N843, N792: a restore missed a save whose node was away, or of the last release

N843 was found by an independent test of the fix of [N739](N739-J6-a-restore-and-a-save-made-a-mix.md). N792 was known from that fix, and has now been shown on real nodes.

## How they showed
A program had emptied a scene and saved half, and its node was paused for 3 s, or crashed. A restore gave 0, and the program's next write, `fsync` and `close` succeeded.
The scene was old, new, old, with no mark. If the program had made the file anew, its confirmed second half was in no name and no snapshot. Beside a node of `40c8c4e3` it took no fault.

## Cause
Only the saver's node knows that the descriptor is still open. `Manager::is_being_saved` took a node without a lease for one that is not saving, but the descriptor survives the absence.
The check of a returning node's writes (`writer/overtaken.rs`) does not apply, since the first half was saved before, and the second is written afterwards. Level 8 has no way to ask at all.

## Fix
- **A restore leaves a record.** A reversion, and a swap of names, note the file's version as `restored_at`.
- **A node keeps the version at which each open save began** (`files/open_save.rs`), also in a note for its successor. Under a new lease it commits nothing to that file until it has compared the two. If the restore is later, the file is fenced.
  The look is a step of the file's committer, so no call walks the open files, and a file that is never written again costs nothing. An `open` for writing waits for it, so that a job which is run again does not fail with the old descriptor.
- **A saver that returns amid a restore** has been neither asked nor told. Its look makes a reversion give way that has not taken its first step. A swap writes its record first, and then asks again, as it did before.
- **Below level 9** the restoring node asks every member whether it has the file open at all, by a request that each release answers. If one has, does not answer or is away, the file is named and left.

## What was rejected
| Cure | What stood in the way |
|---|---|
| Refuse while a node that may have seen the file is away | One machine that is switched off would block every restore. That is accepted only during an upgrade. |
| Refuse a file that an absent node wrote last | It would refuse the commonest restore, after the saver's machine has died. |
| Go by the inode's `emptyings`, with no new record | It does not tell a restore from another machine's truncation, and a swap leaves it as it is. |
| Compare a new attribute at each grant of a token | Truncations and overtaken writes are committed without one. |
| Have the look wait for a reversion that is under way | The reversion may be recalling that node's token, which waits for the commit that waits for the look. |
| Write the record when the restore asks | Anybody who can reach a file may ask, and could then fail another user's absent job. |

## Cost
- After each absence, one more request for each file whose save goes on. Each such file has one more note.
- Each file that a restore displaces costs one more replicated write.
- If a swap is taken back because a save began in its last moment, the record stays. That save fails if its node is then away before it ends.
- During an upgrade, each overwritten or displaced file costs one request to every machine (two for a swap). A reader is enough to have it refused, and so is any machine that is away. Deleted files come back as before.
  A restore that is run on a machine which still has the old release has the old release's bug.

## Tests
`history/restore_amid_an_absent_save.py` has a pause and a crash, in place and anew, and three forms beside the last release. All seven showed the bug without the fix.
The simulator's `reversions.rs` has both kinds of restore, a saver that returns before the first step, and two that must not fail: an appender, and a new save beside the failed descriptor.
