# N723: after a restart, an open file escapes its quota

Found by an independent record of clients' requests. **It is open.**

**How it shows.** A file is open for writing during `larkfs restart`, and nobody on that machine looks its name up afterwards. It reached 12 times its quota and was still growing. Without the restart, writes gave `EDQUOT` after 11 s.

**Cause.** By reading, `check_quota_above` (`vfs/quotas.rs`) goes by the vnode's last place, and allows the write if there is none. `Vfs::inherit` restores only the places of directories. Files that are opened by handle or by `O_TMPFILE` seem to have no place either, which has not been tried.

**Proposed cure.** Note the directory with the handle, and go by that where the vnode has no place. That is only reasoned.

**Test.** The case `open_file_escapes_its_quota.py`.
