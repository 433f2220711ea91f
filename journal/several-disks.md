# Several disks in one machine

## The problem
A workstation often has a small fast disk and one or two large ones. `--data` takes one directory. With LVM, one failed disk costs a rebuild of the whole node, and the metadata's log waits for the slowest.

**This is a design. Nothing of it is built or measured.** It changes how the council notices lost fragments, and half of that would lose data silently.
Until then, a second `--data` is refused with advice. So is `--data /a,/b`, which was taken for the name of one new directory, on the wrong disk.

## Options
| Option | Verdict |
|---|---|
| A node for each disk | No new code in the store. But a stripe could have several fragments on one machine, unless placement had a level below the zone, and members, leases and caches would multiply. |
| Disks in the map, with slots of their own | The council could drain and balance them. But every type that names a holder would change, and the map would grow with the disks. |
| **One store with a file on each disk** | Preferred. Nothing outside the node names a disk. |

## The design
- **A volume is today's store file,** with its own index, free space and queue of batches, so that a slow disk holds up only its own syncs. A lookup asks each index. A put goes to the roomiest volume whose queue is short.
  A fragment that is there already goes to the same volume, and one that is found twice at a start loses a copy.
- **The first directory is the home.** It has the identity, the map and the metadata. The first start takes the disk with the quickest sync, as `larkfs doctor` times it. Losing it loses the node, as today.
- **The home lists the volumes,** each by a random id that is also in its label, with the node's id and incarnation. A disk is listed before it gets a fragment. A volume of another node is refused.
- **Each volume has a history.** The council tells an old disk by one number for each node, its last batch. It would keep one for each volume, and treat a volume that is missing or behind as it does a store that is behind: the node's groups are verified and mended.
  A sum would not do, since one disk's progress would hide another's return from a backup.
- **A disk that fails** is closed, and its index dropped, *after* the report has been changed to say so. The self-test must then blame the volume and not the node. Its capacity goes, so the node may be overfull, and gives up slots as it does today.
- **A disk that comes back** may have fragments that were deleted meanwhile. Addresses are never used twice, so those are only garbage.
- **To drain a disk,** copy each fragment to another volume, sync, and then erase it. A directory that is left out of the options before it is empty counts as failed.

## What must be tested
A power cut after each step of adding and of draining; one volume from a backup; two volumes swapped between machines; a disk that is not mounted at the start; a disk that hangs; and the loss of one volume on each of three nodes.
The simulator's machine has one disk, so that must change first.
