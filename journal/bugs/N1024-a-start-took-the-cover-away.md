# N1024: a start took the cover away from above a read-only directory

Found by an independent test of the mount. 40c8c4e3 has it too.

**How it showed.** A protected mount point held a stray local file. After a stop and one `umount`, it read as an empty file system. Saves were still refused.

**Cause.** Such a directory gets a read-only `tmpfs`, and a cover on top of that. A starting node kept only the lowest of the two.

**Fix.** It keeps all up to the lowest that fails every call. It costs nothing.

**Test.** `operations/cover_over_stray_files_stays.py`.
