# L21: saves went to hidden directories, to clones, and under a mount point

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

## What remains
- A node with no configuration file has no place of its own outside its data directory. If its disk is not in `/etc/fstab` either, it sends exactly what a re-imaged machine sends, and that must get duties. Nothing is erased:
  if three go back at once, status names the hidden directories, and their data returns when those are started ([stand-ins](../stand-ins.md)).
  Test: `machines_that_miss_their_disks_one_at_a_time_can_go_back_to_them_together`.
- A clone on a machine that has all the same ids, or none, cannot be told from a restored backup. Test: `a_clone_with_the_same_machine_id_does_not_replace_a_machine_that_is_off`.

## Second review
One node with a configuration file was started again and again under a made-up `/sys/class`. It started with its card renamed, added to, bonded or missing, and with its directory renamed or reached by a symbolic link or a bind mount.
It was refused, with status 78, when its only card with a permanent address was another one. That is the cost named above, but it also falls on a laptop that moves between docks (`docs/operations.md` has the step to take).
