# N820, N821, N822, N823: an import misjudged its source

Found by an independent test of the fixes to [N643](N643-N652-N732-N781-an-import-trusted-the-order-of-times.md) and [N784](N646-N784-an-import-opened-or-emptied-a-show.md). Each showed in every run.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| N820 | A volume below the source was away while it was copied, and back for the last walk. Its copy was empty, and the status 0. | The last walk compared the source with the first, and not with what was copied. | Each directory that is entered must be as the first walk saw it. |
| N821 | A file that was rewritten with its size and time kept was "left unchanged", on a volume that keeps no change times. | One name with fine times, on any volume, vouched for all. | Each volume is judged by itself. On FUSE, only a name whose two times differ vouches for it. |
| N822 | One stalled `write` spanned a whole import, which copied half of it and noted that as right. | Linux sets the times as a `write` begins, and a `read` does not wait for it. | `lseek(SEEK_DATA)` comes before every file's first read. It takes the inode's lock on ext4 and tmpfs. |
| N823 | With `--delete`, a source that was a bind mount of a directory inside the destination was removed. | The guard compared paths, which do not see through mounts. | It also compares places within the file system, for each mount at or below the source. |

**Cost.** Two more calls for each file that is read, which were not timed. A FUSE volume on which no name's two times differ is compared whole at each run. A directory that changes during an import is named as changed sooner, where the last walk did that before.

**What is left.** N822 is cured only where `SEEK_DATA` waits for a `write`. Over NFS it does not wait for a program on the server itself, and XFS and btrfs were not tried. The write must last from the first walk until the file is read. `--verify` finds it afterwards.
A lease would tell of any local writer, but it breaks or is refused on most servers.

**Wrong guesses.** We first asked for two different times on every volume. A freshly written tree has none, so it was compared at each run, and `a_further_run_opens_no_file_that_is_unchanged` failed.
N822's case first hung with the fix, since it let the write go on only after the import had ended.

**Tests.** The cases under these ids in `lab/bugs/cases`.
