# N824: a backup parted a file with many names

Found by an independent test of backups.

**How it showed.** A file had over 9,286 names. At the seventh backup its generations had more links than ext4 allows, so the last names got a copy of their own, and the status was 0.

**Cause.** Each name was shared with the generation before by itself, and any failure was taken for "copy it".

**Fix.** All names of such a file are decided together. If its shared copy takes no more links, those that have been made are removed, and it is copied once. A link that fails for another reason is named as a failure.

**Cost.** Every name of a file with several is kept in memory until the end, where only the unshared ones were.

**Test.** The case `backup_parts_a_file_with_many_names.py`.
