# L21: saves went to hidden directories, to clones, and under a mount point

**Found by** the first audit of the code, in its part on the council and the boot. The journal or the guides had already admitted a part of it.

## Stand-ins that start from a hidden directory
Three machines that had begun on their system disks booted without their later data disks. The old directories got duties at once, and what was saved to them vanished when the
disks were back. The chair took the node with the lower number for the real disk. It now takes the one that has been in the map for longer without a break
(`member_since` in the council's dossier, which is a change of format). The check of `/etc/fstab` now also applies to a directory that has files.

Tests: `machines_that_boot_together_from_directories_that_their_disks_had_hidden_lose_nothing`, and `a_directory_with_files_below_a_disk_that_is_not_mounted`.

Cost: real disks that come back three at a time, after they have left the map, look the same as hidden directories. They too get no duties until `accept-loss --yes`, or until the other directories run elsewhere.

## A clone while the real machine is off
The cluster cannot tell that from a disk that was carried to another machine. So the node notes the machine's id in the file `machine`, and refuses to start under another id,
with status 78, until an operator removes the note (`node/home.rs`). The firmware's id is preferred, because machines of one image may share `/etc/machine-id`,
and a machine that boots from the network may draw a new one each time.

Test: `a_clone_on_another_machine_is_refused_while_the_real_node_is_off`. Cost: one more step when a disk or a backup moves to another machine.

## A mount point that holds files
It cannot be marked immutable, and was covered only when the service started. `larkfs-mount-point.service` now covers it before any ordinary service starts, also while the node's service is disabled.
The check is in `packaging/test`.

## Review
The tests of `/etc/fstab` and of the clone fail on the program from before the fix, and so do the two new tests of `bad_input.rs` below. Four gaps were closed.
- **A copy on the same machine** took the place of its stopped original. The note now has the directory's path, and a copy is refused while that path still has the same note.
  Test: `a_copy_on_the_same_machine_is_refused_while_the_real_node_is_off`.
- **Machines of one image with no firmware id, or with the same one,** were taken for each other. And **one with no firmware id and a new system id at each boot** was refused at each boot.
  The note now has the permanent addresses of the network cards too. Test: `machines_are_told_apart_by_the_best_ids_that_they_have`, which judges the rule and reads no real hardware.
  Cost: replacing all of a machine's cards needs the same step as a new mainboard.
- **A data disk that `/etc/fstab` does not list** was not missed. The cluster cannot tell that from a new image, but the machine can, since a new image wipes its system disk too. A node lists the disk that it runs on
  beside its configuration file, and checks that list as it checks `/etc/fstab`. Test: `a_disk_that_is_not_in_fstab_is_missed_once_the_node_has_run_on_it`. Cost: one more step when a machine gives up its data disk for good.

`larkfs-mount-point.service` was read and not run. It had no time limit, though the whole boot waits for it. It now has 30 s.

## Machines that miss their disks one at a time
With no configuration file and no entry in `/etc/fstab`, each was taken for a new image. Its old node left the map after the rebuild, so any number could get duties, and all were hidden when the disks came back.

The machine does know something that a new image lacks: its directory is on a file system higher up than before. Each node now tells the council the path of its directory and the depth of its mount point (`council/lodging.rs`).
A stand-in that lives beneath its old disk's mount point keeps the old node in the map, and so counts towards the limit of two for as long as it lives. Among fewer than five machines the limit is one.
That needs no file on the machine, so it also holds for machines that boot from the network.

Tests: `machines_that_miss_their_disks_one_at_a_time_can_go_back_to_them_together`, `machines_that_miss_their_disks_get_duties_only_as_far_as_all_can_go_back_at_once` and `operations/missed_disks.py`.
Cost: a third machine that gives up its data disk, or gets an image with fewer partitions, has no duties until `accept-loss --yes`. Nor has a new image while two such machines run. `Enrol` and the council's dossier have a new field.

## Containers whose hosts miss their disks
A container's volume has the same mount point whether or not its host has mounted the data disk, so each such node was taken for a new image. Three that went back to their disks together cost 9 files of 12.
But the kernel also says which directory of its file system is bound there, and that lies deeper when it is on the host's system disk. A node now tells the council that depth too, and a stand-in that is bound from deeper down counts as one that lives beneath its old disk.

Test: `operations/containers_miss_disks.py`. Cost: a third container that gets an empty volume from a deeper directory than before has no duties until `accept-loss --yes`. `Lodging` has a new field.

## What is left
- **An empty disk at the same mount point** is a new image in all that any program can see, and must get duties. Taking three of those out at once is the loss of three disks. Nothing is erased: status says `lost` and names them, and their data returns
  when they are started ([stand-ins](../stand-ins.md)). Test: `what_was_saved_to_stand_ins_that_are_abandoned_together_returns_with_their_directories`.
  `machines_that_get_empty_disks_one_at_a_time_can_go_back_to_their_old_ones_together` is expected to fail.
  - **A cure was tried, and failed.** Every stand-in was counted until an operator gives up its old disk, as those beneath a mount point are (`unmounted` in `chair/stand_ins.rs` took all pairs). The open test then passed.
    But `every_machine_can_get_a_new_image_in_its_turn` failed: the cluster did not come back to `ok`, since the stand-ins beyond the limit get no duties. A studio that gives its machines new images one by one with nobody watching
    would have its data crowded onto ever fewer machines. That would turn a rare loss, which is reported and can be undone, into a common danger, so it was not kept.
  - The way back that the guide gives has been followed on 3, 4 and 12 real nodes, and `operations/swapped_seats.py` follows it on three. Its [one failure in 25 runs](../checking.md#the-guides-procedures-for-backups-and-accept-loss) was traced to a run that mixed two builds.
- **A clone with all the same ids** (forced). A copy of the files under another host name is now refused too. What is left is a copy with the same files on a machine that shows the same ids. It reads and sends exactly what the real machine would after a restore, or with a new address,
  and the real one is off and says nothing. Any rule that refused the one would refuse the other, and sound disks must start at any address. A new host name alone cannot count, since DHCP and containers hand those out.
  Nor does waiting help. The clone would wait for a word from the real machine, and the real machine, after any reboot, for a word from a clone that does not exist.
  `a_clone_with_the_same_machine_id_does_not_replace_a_machine_that_is_off` shows the case. `what_only_the_real_disks_hold_outlives_clones_that_took_their_places` shows its bound: two such clones cost nothing, three make status say `lost`,
  and every file reads right once the real disks are back and, after three, `accept-loss` has been run.

## A copy that never votes: tried, and worse
The plan was that a directory which is known to be a copy should never vote again. In full, that keeps a cluster from starting after all its directories have been moved or restored ([L34](L34-a-later-backup-stopped-a-restored-cluster.md)).
So we built the mildest form: a copy sets its metadata aside only if it hears a node that has a lease, so that the cluster seems to work without it.

Three of twelve machines, none with a seat, then had their directories moved to another file system at once. Seven shards lost their majority, and status said `unavailable` until an operator would run `accept-loss`.
Without the rule, all is `ok` by itself (`copies_that_lack_nothing_vote_again_so_three_directories_can_be_moved_at_once`). A disk cannot tell that it is not the only copy, so the rule was not kept.

It would not have helped against a clone either, which does not know that it is one. What holds instead is that a copy votes only once it has been shown to lack nothing.
A copy from before its node's last start is always found old, since stamps now leap. One from its last half second waits for a witness without limit. And its fragments count only once they have been read ([L35](L35-a-torn-backup-was-believed.md)).

## Second review
One node with a configuration file was started again and again under a made-up `/sys/class`. It started with its card renamed, added to, bonded or missing, and with its directory renamed or reached by a symbolic link or a bind mount.
It was refused, with status 78, when its only card with a permanent address was another one. That is the cost named above, but it also falls on a laptop that moves between docks (`docs/operations.md` has the step to take).

## Third review
The test of machines that miss their disks had been changed from empty disks to unmounted ones. Its first shape still ends in `lost`, so it is back as an open test, and in the README.
By reading, that shape includes a node in a container whose host lacks its disk, since the container's mount point is then the same. That has [since been cured](#containers-whose-hosts-miss-their-disks).

The limit on stand-ins does not hold up ordinary work. `every_machine_can_get_a_new_image_in_its_turn` gives all of 3, 4, 5 and 12 machines a new image, with their own names and with one name.
`operations/images_and_moves.py` does so on real nodes. Whether a cluster counts as small now goes by its machines, and not by its nodes, which a stand-in adds to.

**A cost that was met:** where the host name follows the address, a backup that is restored at a new address is refused until the file `machine` is removed. It was kept. That start shows just what a clone on another machine of the same image would.

## Review of the cure for containers
By reading only. It compares depths, so a host whose data disk and system disk hold the volume equally deep is still taken for a new image, as is a volume that is a file system of its own. Those are the case of an empty disk, above.
