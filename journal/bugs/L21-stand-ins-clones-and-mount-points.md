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

## What remains
- Machines that lose their disks one at a time, with no entry in `/etc/fstab`, send exactly what re-imaged machines send, and those must get duties. Nothing is erased: if three go back at once, status names
  the hidden directories, and their data returns when those are started ([stand-ins](../stand-ins.md)).
- A copy that starts on the same machine, or on one with the same id, cannot be told from a restored backup.
