# N441: stores that find no room are dropped once another machine has changed their file

**Open.** The drill that fills its disks found it ([checking.md](../checking.md)). Nothing confirmed is lost, and the program is told.

**Cause.** A recall that finds no room strands the stores. They stay so until something on their machine reads or writes the file, which must show them on top of the other machine's change, and so needs their verdict.
They are then overtaken, and only a commit can tell whether they overlap that change. A commit needs room, and `save_overtaken` waits for none, since the read is waiting. So it fences the file.

**Wrong guess.** That the other machine's change is enough, or an `fsync` after it. A first test had only those, and the stores were saved once there was room.

**Test.** `stores_that_found_no_room_outlast_a_change_of_other_bytes`.

**A cure,** not built: ask the manager which bytes the others have saved (`Query::Overwritten`), and answer reads from the merged bytes without a commit. To make the read wait for room instead could hang it for hours.
