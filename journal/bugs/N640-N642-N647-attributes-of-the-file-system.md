# N640, N642 and N647: A file system's own attributes were copied as the file's

Found by an independent test of backups and imports on real XFS and btrfs, at `40c8c4e3`. The project's tests had used only ext4.

## How it showed
- **N640.** From the first recycled generation on, a backup on XFS lost the ACL of each directory above a change, with status 0. Its mask became the group's rights. `--verify` gave 2 for every ACL there.
- **N642.** After an import from XFS, a backup on XFS had each ACL as on the day of the import.
- **N647.** An import from btrfs planted `btrfs.compression` on small files, which no backup could then take, and failed for large ones.

## Cause
Both commands took whatever `listxattr` named for the file's own. XFS shows root each ACL a second time, as `trusted.SGI_ACL_FILE` or `_DEFAULT`. The backup removed that as a stray, which removes the ACL, or set an old one after the real one.
It would likewise have tried to remove `system.nfs4_acl`, or the compression that a btrfs directory passes on.

## Fix
One function, `is_portable` in `tree.rs`, says which names are copied, compared or removed, by backup, restore and import, on both sides: the two ACLs, and `user.`, `trusted.` and `security.` without SELinux's label and XFS's two.
What earlier imports have planted stays in the cluster, and is passed over. The next backup [builds on no earlier one](N641-N653-N736-N780-a-backup-was-not-read-back.md).

**Not chosen:** removing the planted names at the next import. Clusters that never import again would still need the rule, and the mount cannot have made them, so nothing else needs cleaning.

## Cost
A source's attributes in other namespaces are left out with status 0, as the manual says.

## Tests
`history/copies_on_each_file_system.py` imports from, backs up to and imports back from ext4, XFS, btrfs and a second cluster, and compares with `find`, `md5sum`, `getfacl` and `getfattr`. Without the fix it fails on XFS and btrfs.
It keeps two generations, to be short. It was also run once on each with the default seven, for nine nights.
