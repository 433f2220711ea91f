# N739, J6: a restore and a save made a mix, and nobody was told

N739 was found by an independent test of the operator's tools, which also reproduced the known J6.

## How they showed
- **N739.** A program had emptied a scene and written half. A restore gave 0, and the program's rest, `fsync` and `close` succeeded. The scene was old, new, old, and no snapshot had the new version whole.
  If the program had made the file anew, the restore swapped the name, and the rest went to a file that had none. That form was found while fixing the first.
- **J6.** A restore in place was killed, and another machine saved one byte. Of 16 MiB, 13.9 MB stayed unrestored, with no mark.

## Cause
The restore knew a save only as a commit since its undo snapshot. It did not see one that had begun earlier and was pausing.
Between its steps it held nothing, so any writer could overtake it. It then counted on the command to say so.

## Fix
A restore and a save exclude each other.
- **A reversion has the file's turn from its first step to its last,** as one truncation has (`manager/reversion.rs`). Nobody gets a token meanwhile, so a save lands on the restored file, and no reader sees a step.
  A new manager grants no writer a token while the shard has an unfinished reversion of the file.
- **Neither a reversion nor a swap of names begins while the file is being saved** (`Manager::is_being_saved`). The file is named, with status 2. The swap asks again afterwards, and swaps back.
  A file is being saved if a live node is listed as its writer, or answers `HasOpenSave`: it has made, cut or overwritten the file, and a descriptor there can still write it.
- The default mount of level 7 asks for no token, and so can still overtake a reversion. That now marks the file, unless it has been emptied since.

## What was tried, and wrong guesses
- **The list of writers alone,** as the report proposed, passed in the simulator and failed on real nodes. The script starts the restore as its child, whose `exec` closes a copy of the descriptor, and that takes the node off the list. So does any `fsync`.
  Renderers do both. Only the node knows that the descriptor is still open, hence the new request.
- **Only marking the file** (J6) was rejected: the next program that opens and writes a marked file takes the mark away, so two saves would have hidden the mix again.
- **Making commits wait** for the reversion was rejected by reasoning: its next step recalls the writer's token, and that recall waits for the commit.
- **Refusing every file that is open for writing** would have undone [N110](N110-a-restore-strands-a-lock-and-its-saves.md) for logs and locks. A file that is only appended to is still restored in place, once its appends pause for a second.

## Cost
- A file that a program has overwritten and still has open is refused until that closes it, even if it is idle. So is one that is open `O_RDWR` and has pages, since it may be mapped. That includes the database of a running program.
- Each refusal takes 2 s, in which a `close` that has returned can reach the node. That limit only ever turns into a refusal.
- Each overwritten or displaced file costs one request (two for a swap) to each node that has seen it, as a `chown` does. A dead one delays the first by its lease.
- Readers and writers wait for the whole reversion, which is one change for each 128 extents.
- `HasOpenSave` and the question `IsBeingSaved` are level 9. Below that, a reversion goes by the list of writers, and a swap by nothing.

## What is left
A program that closes the file between the parts of its save, or has opened it and not yet changed it, is not seen to be saving. One whose node has no lease was missed too, and so were most below level 9. Those were [N843 and N792](N843-N792-a-restore-missed-an-absent-save.md).

## Tests
`history/restore_amid_a_save.py`, in both forms, and `history/killed_restore_and_a_save.py` fail on real nodes without the fix.
The simulator's `reversions.rs` has a save amid a reversion, with and without the manager's death, and a reversion amid a save. The shard's tests have the mark.
No test shows that a new manager must hold writers back: with that wait taken out, the simulated reversion still got its turn first.

In one run of the neighbouring cases, at a load of over 500, `killed_restore_makes_saves_fail.py` ([N73](N73-killed-restore-makes-saves-fail.md)) got `ENOSPC` 4 s after the disks had filled, just as the snapshots were dropped.
It then passed 12 runs of 12, as it did without this fix. The cause was not found.
