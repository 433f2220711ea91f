# What no restore can promise

Five rows were said to be limits. Each argument was checked here against the code and its test, by a model that had not written it. Each test stays, marked as a limit.

## Machines that are rolled back together (L18)
**The argument:** they have the same disks, and hear the same silence, as after a power cut, when they must answer.

It holds. Three ways out were looked for.
- *A counter outside the disk,* in a TPM or the firmware, would tell a volume's snapshot. A virtual machine's is rolled back with it, and the nodes of one host share it.
- *A clock* shows only that time has passed, as it has after a power cut.
- *Waiting for every machine* breaks the promise that two may be missing, and gives the old answer all the same if all were rolled back.

What could be cured has been: the later disks [give up nothing](timelines.md) when they return, and a founder's early disk [shows no empty tree](two-histories.md).
The same goes for the one replica that is rolled back by half a second while the two others that had the entry are away.

## A clone (L21)
**The argument:** it has every id and byte of a machine that is off. It holds: whatever the clone sends, the real machine would send after a restore, and that must start.
`what_only_the_real_disks_hold_outlives_clones_that_took_their_places` shows that the real disks lose nothing meanwhile.

## Three spares (L21)
**The argument:** three disks are taken away at once, which is one more than parity covers. It holds, since an empty disk at the old mount point is just what a new image has, and that must get duties.
[The cure that was tried](bugs/L21-stand-ins-clones-and-mount-points.md#what-is-left) crowds the data of a studio that gives its machines new images. Nothing is erased, and the data returns with the spares.

## Names that only lost disks had (K8)
**The argument:** the disks that are left are the same whatever the file was called. It holds for names: they are only in a shard's log, and a fragment's address has a lease and a counter.
Those fragments could show that *some* file was saved, but not a small one, which lives in its inode. It takes the loss of three replicas of five.

## Copies that are taken in turn (K1)
**The argument:** the loss is reported, and `larkfs backup` is the backup. That alone would not make it a limit. What does is that a node cannot see that it is being copied,
so to cover every round it could never free a place from which bytes have moved. A bounded cure [was built, and deleted](no-copies-in-turn.md). The running cluster loses nothing.
