# N700: a reader's children hold up a later save

Found by an independent reading of the design, at 40c8c4e3. **It is open.**

**How it shows.** A program with 1,000 children read a file of 512 MiB and closed it, on two cores. Later a machine died that had never opened the file. A save of one byte of it then took 11.5 s, against 0.02 s without the children, and 0.5 s at 0b44131a. By reasoning it can reach five minutes.

**Cause.** Every descendant of a file's reader counts as a mapping, even after `exec` (`vfs/forks.rs`, `mount/linux/families.rs`). The time that a sweep of those would take stays in the inode for good (`shard/contents.rs`).

**Proposed cure.** Leave out children that have run `exec`, and let the time end when no holder is left. That is only reasoned.

A later reading found no safe way to do the first. A process's `stat` says whether it has run `exec`, but reading that holds its memory, as `maps` does ([sweep-times.md](../sweep-times.md)). And such a child can still map a descriptor that it has inherited.
The manager could spare the saves of files that the dead machine never had, by watching a file from when it is first called slow (`manager/absentees.rs`). That would end with its term, and leave the wait for a machine that had the file. Neither was built.

**Test.** The case `children_hold_up_a_later_save.py`.
