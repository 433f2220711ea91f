# N1042 and N1043: an open file keeps the quota of its former directory

Found by an independent test of quotas and upgrades. 40c8c4e3 has both. They are open.

**How it showed.** Another machine moved an open file out of a full tree, and its writer got `EDQUOT` for good. Moved into that tree, a file grew without limit (N1042). So did one whose descriptor a node had inherited from 40c8c4e3 (N1043).

**Cause.** `check_quota_above` goes by the directory in which that machine last saw the file. A file's inode names no directory, and its openers hear nothing of a `rename`.

**Options, of which none is built.**
| Option | Why not |
|---|---|
| Give no `EDQUOT` once the remembered name leads elsewhere. | Any rename inside the tree would then free a runaway job. |
| Ask the manager for a directory of the file. | It has no index from a file to its names, and those may be in any shard. |
| Tell a file's listed writers of its new directory, or keep its last one in its inode. | That would cure N1042, and takes a new record. |

**Test.** `history/moved_file_keeps_its_quota.py` is expected to fail. N1043 has no case of its own.
