# N607: a lost lock's holder read the next holder's extended attributes

Found by an independent record of clients' requests, at 40c8c4e3.

**How it showed.** A lock's holder was paused, and another machine took the lock and set an extended attribute. The former holder's `stat` gave `EIO`, but `getxattr` gave it the new value, in every run.

**Cause.** Reading and listing extended attributes did not check the holder's sight, as other reads do.

**Fix.** Both check it afterwards, by the same stamp as `stat`, also if the attribute is absent.
Linux reads ACLs and `security.*` by itself in walks, writes and `execve`, and the holder must be able to run. So those names are checked only if the caller is in `getxattr`.

**Cost.** None while no lock is lost or in doubt. A holder's `getxattr` can also give `EIO` if its walk reads the ACL of a directory that has changed, since the node cannot tell that from the read that was asked for.

**Test.** `lost_holder_sees_new_attributes.py` reads and lists, and reads a file that has not changed. It does not try ACLs.
