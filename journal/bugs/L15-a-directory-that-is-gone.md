# L15: a node wrote into a disk that was mounted over it, and into files that were deleted

**Found by** the first audit of the code, in its parts on the council and the boot, and on operations.

**How it showed.** The guide said to mount a late data disk and restart the node. The node that ran on the bare directory then overwrote that disk's
identity. And a node whose files had been deleted went on confirming saves, with status `ok`.

**Cause.** The directory was locked by its handle, but files were opened, renamed and removed by path. The kernel writes and syncs a file that has no name without complaint.

**Fix.** Everything goes through the handle, the control socket included (`runtime/directory.rs`). The node keeps open each file that it has opened. A sync succeeds only if the
file's name still leads to it afterwards and it has not shrunk, so nothing is confirmed from a deleted file, not even for a moment. No name is made or changed once any file
is gone. A thread looks at all files and at the directory's own path twice a second, and stops the node with an error (`node/disk_watch.rs`). A disk that gives errors is sick, and not gone.

A directory of another format is now refused before the control socket is made in it.

**Tests.** The unit tests of `directory.rs`; `disks.rs` in `machine/larkfs`; `late_mount.py`, `emptied_directory.py` and `disks_and_retiring.py` in `lab/bugs`.
For the former format: `the_disks_of_the_former_version_are_refused_and_left_untouched` and `a_data_directory_of_the_former_format`.

**Cost.** Reasoned: one `fstatat` for each sync, and a thread. A node now stops, and is restarted, when any file of its own is deleted, also one that it could do without.
If that file is `identity`, the disk counts as lost; before, it was written anew within four hours unless the node restarted first. No format has changed.

**Not noticed.** A single file that is overwritten in place and is as long as before at the next look. That is damage, which checksums and the scrub find.

## Review
**Found and fixed.** A backup that was copied over a running node's files in place (`dd conv=notrunc`) went unnoticed. After three nodes of five, one at a time, status still said `ok`,
and the cluster did not mount again after a clean stop. A node now rewrites a small file, `pulse`, twice a second, and stops if it reads back anything else (`node/pulse.rs`).
Times of change would not do: a backup program or a `chmod` alters those too, and damage to one file is for the scrub to mend. Test: `overwritten_directory.py`, which failed before.
Cost, reasoned: one page for the kernel to write back about twice a minute, and a thread.

On the program from before the fix, the first test of `disks.rs` fails. The second was not reached in the time allowed.

Three refusals could be read as advice to empty a directory that may hold the only copy of something: `IdentityInUse`, `OnlyCopyDamaged`, and that of a directory from another machine.
They now say to give the node a new one. No other message of the node or its commands was found to advise such a step.

## Second review
`pulse` stopped no healthy node. Tried on ext4: `tar`, `cp -a`, `cp -al`, a direct read, dropping its page, `touch -a`, `chmod` and `chown`; a disk frozen for 15 s; a pause of 4 s; and a disk that something else had filled.
A slow disk, and one that fails writes, were only read.
