# The recovery guide as numbered steps

## The problem
What to do in a disaster was spread over five sections of the operations guide, as conditions and exceptions in the order in which they had been found. An operator has only a verdict to start from.
So [the guide](../docs/recovery.md) now has one list of steps for each, and `operations/recovery_guide.py` follows them on seven real nodes. Its operator knows which machines are dead, and otherwise only what the commands print.

## What the runs showed
Each cluster had 28 files of 700 kB. A run must end in `ok` and a clean `fsck`, and every file that was not named must read right.

| Harm | Outcome |
|---|---|
| One machine dead; a full cluster | Nothing lost |
| Three dead; three wiped | The lost files were named, and the rest were right |
| Five dead | No file had enough fragments. `ok` again once two machines had been added |
| Only five backups of different ages, one empty machine and one dead | All 28 back. Four files that were saved between the backups were named as lost |
| Two histories, keeping the earlier; keeping the later | All files of that history back |

Following the text corrected it in four places.
- Backups from one stop start by themselves only if none is missing. Six copies of seven waited for the seventh, since a copy needs a witness.
- A node of the other history stops itself, and `accept-loss` then waits for it. systemd would have started it again, but the steps did not say to.
- With five of seven dead, one new machine was not enough for `ok`, although status says "add one".
- If the root's shard and a directory's both have no copy, nothing is left by which to name that directory. Four files were gone in that way, which is an inference from the counts.

The steps for `forming` and for swapped disks, and those for two sides of a switch, were not followed again. `second_founder.py`, `swapped_seats.py` and `restores_and_gone_machines.py` cover those cases.

## The four files that vanished
Whatever a lost shard had lies below some name that leads into it from a shard that is left. That name is listed as `dangling`, and stands for all below it. The root directory is the one that no name leads to.
So if its shard has no copy, a directory in it whose shard has none either is on no disk at all, and the command went on as if its list were whole. With five of seven dead, one shard in 21 has no copy.

The drill had then been made to excuse any missing file once any shard began again empty, which in `most_dead` is always. Now the command says that the root's names are lost, and what to compare (`root_missing`).
The drill excuses only whole directories of `/`, and only after those words. To keep the root's names in the map, which every node has, would name them; but every `mkdir` in `/` would then be a commit of the council, for a case in which a backup has the list anyway.

## Rough edges that are left
- A copy that waits for a witness logs that once for each shard.
- Status said "files whose loss was accepted are still there" after they had been deleted. By the code, they are kept for ten minutes for the dead machines.

## Followed again, on the new mount
The guide had grown to 2,500 words, half of them explanation. That half is now [a page of its own](../docs/recovery-details.md). All eight harms above were run again, and so were both sides of a switch.
`operations/recovery_without_loss.py` follows the steps that had been left out. Each ended in `ok` with all 28 files right, in one run:

| Harm | Steps |
|---|---|
| Three machines boot without their disks, which then return, before or after `accept-loss --yes` | `lost`, 1 and 7 |
| Three disks move to other machines | `unavailable`, 1 |
| The first machine founds a second cluster | `forming`, 2 |
| A pinned snapshot has the file that filled the cluster | `full`, 2 |
| A copy starts while two machines are gone | No answer, 3, and `degraded` |
| Three machines go back from spare disks together | Swapped disks, with the retiring |

The steps changed in five places. `full` did not mention pinned snapshots. A disk that turns up late must run beside its machine's new node, and not in its place. `unavailable` lacked the restored machine that is both up and down.
The other two are in [two histories](bugs/L34-a-later-backup-stopped-a-restored-cluster.md#review-of-the-leap).

Those seven drills and the eight harms were then run on the old mount too, at `c2f0987e`, and all passed.
