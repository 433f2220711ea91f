# H6: a node did not start from a live backup, on a full disk, or with a bad sector

**Found by** the first audit of the code, in its part on the council and the boot, and by the first outside check of the promises.

## A backup that was read while its node ran
**How it showed.** The node aborted inside redb at every start.

**Cause.** The header of `raft.db` was from one checkpoint, and later runs of pages from another. Each page matched its own checksum, so redb followed old pointers into pages that had been used again.

**Fix.** A database is verified from its root, page by page, before its first use if its files are a copy, and also if an operator has vouched for them by removing `origin`. One that fails is damaged, so it is set aside and fetched anew.
Each start also leaves `raft.check` until it has finished, so a start that dies is followed by a thorough one.

**Tests.** `a_copy_of_the_database_with_pages_of_two_checkpoints_is_whole_or_is_damage` splices every pair of eight checkpoints. `a_start_that_dies_in_the_database_is_followed_by_a_check_of_every_page`
and `a_backup_that_was_read_while_its_node_ran_catches_up` cover the rest.

## A disk that something else has filled
**Cause.** Each start made a checkpoint, because after a failed sync the log that it has read may be in the kernel's cache alone. A checkpoint needs new pages.

**Fix.** With no room, the start writes the log over itself and syncs it, which needs none, and the log goes on where it ended. The node is then as it was before its restart: it works until the log needs to grow, and checkpoints once there is room.
If the log lies in both its files, the next checkpoint holds back new frames until it is durable. The socket for commands is made later if its name does not fit.

A reserve file was rejected. No size is enough for every checkpoint, it is spent by the first restart, and whatever fills the disk can take it.

**Tests.** `a_node_whose_disk_something_else_has_filled_starts_again`, `a_cluster_whose_disks_are_all_filled_by_something_else_outlives_power_cuts`, `a_store_that_starts_on_a_full_disk_keeps_every_write` and `operations/filled_disk.py`.

**Not covered.** A file system that copies on write, such as btrfs, may refuse even an overwrite ([N170](N170-a-full-btrfs-disk-keeps-a-node-down.md)). A directory that is old or damaged needs room for new metadata. Both starts fail with the disk's error, and systemd tries again.

## A bad sector in the identity
**Cause.** Both copies of the record lay in one block, and were fetched by one read.

**Fix.** Each fills whole blocks of its own, and is read by itself. The scrub writes the file anew. An unreadable `origin` now counts as the sign of a copy, where it failed the start; no test shows that.

**Tests.** `a_node_with_a_bad_sector_in_its_identity_starts_again` and `and_so_does_one_with_a_bad_sector_in_any_other_small_file`.

## Cost
Reasoned, not measured: the first start from a copy, and one after a start that was cut short, read all the metadata. Every start makes and removes one empty file. The format of `identity` changes: its records are padded to 4 KiB.

## Review
An `identity` that had lost its end was refused, even with its first record whole, since the records were looked for in the halves of the file. The first is now found by its own length.
Test: `any_one_flipped_bit_is_survived_and_so_is_a_truncation_that_leaves_one_record`. A file that is cut within that record still needs an operator, as a missing one does.

80 seeds of `sim --faults FullDisk,TornPowerLoss,PowerLoss,Blackout,DiskErrors` passed, from 915000. A log that goes on without a checkpoint reuses the number and place of a torn frame.
By reading, that is safe: each sector carries the checksum of its whole frame, so sectors of the two cannot pass for one. The unreadable `origin` was read, and is still not tested.
