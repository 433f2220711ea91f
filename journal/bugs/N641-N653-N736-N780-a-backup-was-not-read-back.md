# N641, N653, N736 and N780: A backup believed its destination

N641 and N653 were found by an independent test of backups at `40c8c4e3`, N736 by a later one, and N780 while they were fixed.

## How it showed
Each gave status 0, and later generations linked to the wrong file.
- **N641.** The destination was a second cluster, whose node crashed. A file in the backup was empty.
- **N653.** On NTFS, every file belonged to root and was open to all.
- **N736.** Of `Salaries` and `salaries`, a disk that ignores case kept one.
- **N780.** A file of the year 1601, as some archives give, had 1901 on ext4.

## Cause
The file was dropped, and with it the error of `close`, by which a network file system reports a failed save. No change of owner, mode, ACL or time was read back.
Two more gaps were only read: Linux does not pass `syncfs` on to a FUSE server, and reports no error from before its descriptor was opened, if somebody else has been told of it.

## Fix
- `Source::create` checks `close`, and then the size. That covers restores too, and the import checks its own `close`.
- Owner, mode, ACLs, attributes and time of each copy and directory are read back. What differs is named, with status 2, and tried again by the next run.
- Each run first tries the destination with one file (`backup/trial.rs`), before it takes a snapshot or recycles a generation. Only this can find a disk that ignores case or Unicode's forms.
- On FUSE each copy is synced by itself. `syncfs` uses one descriptor, from before the first write.
- A generation's epoch has a new name in `state.json`. So no release builds on, or resumes, a generation of the other kind. The first new generation lists every path as changed, which empties the older ones when they are recycled.

**A file whose time alone is wrong stays in the backup.** To leave it out, as for other failures, would cost a user his only copy for a date. An interrupted run forgets its failures, so the time is also checked of each file that a run finds in place.

**Not chosen:** refusing a disk without ACLs only once a file has one. The backups would fail on the day that somebody sets one, and not on the day that the operator is watching. Extended attributes are not part of the trial, since NFSv3 lacks them and says so for each file.

## Cost
- The first backup after the upgrade copies everything.
- A destination with no POSIX ACLs, such as NFSv4, or with coarse times, is refused even if no file needs them.
- Reading back takes two more `stat`s and one `listxattr` for each copy. A first backup of 10,000 files of 2 kB into memory took 1.67 to 1.93 s, against 1.42 to 1.67. Those are three runs each, in turn, on four shared cores, and the new command was a debug build and the old one not.

## Tests
`history/backup_reads_its_copies_back.py` (`crash`, `close`, `owner`, `time`), `backup_refuses_a_disk_that_forgets.py` and `backup_builds_on_none_that_was_not_read_back.py` all fail without the fix.
The first version of `crash` held the backup after its `pwrite`, and passed without the fix: the `fstat` that follows gave `EIO`. It must be held after that.
No real NFS server was tried, since the kernel here has no NFS. `bindfs` stands in for a disk without ACLs.
