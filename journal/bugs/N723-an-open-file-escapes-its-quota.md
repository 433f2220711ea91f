# N723: after a restart, an open file escaped its quota

Found by an independent record of clients' requests.

**How it showed.** A file was open for writing during `larkfs restart`, and nobody on that machine looked its name up afterwards. It reached 12 times its quota and was still growing. A file that was made with `O_TMPFILE` needed no restart.

**Cause.** `check_quota_above` went by the vnode's last place, and allowed the write if there was none. A restart restores only the places of directories, and a file with no name has none.

**Fix.** A file that is open for writing keeps its directory, which follows its place and has a note. The check goes by that where there is no place.

**Cost.** One note for each such file.

**Not tried.** A file that is opened by `open_by_handle_at`, which takes root, and has never been looked up on that machine. By reading, it still has no directory.

**Test.** `open_file_escapes_its_quota.py`, in both forms. The first script for `O_TMPFILE` failed with the fix too, since a file with no name is not counted, and its tree never went over the limit.
