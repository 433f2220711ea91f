# N700: a reader's children hold up a later save

Found by an independent reading of the design, at 40c8c4e3. **It is open.**

**How it shows.** A program with 1,000 children read a file of 512 MiB and closed it, on two cores. Later a machine died that had never opened the file. A save of one byte of it then took 11.5 s, against 0.02 s without the children, and 0.5 s at 0b44131a. By reasoning it can reach five minutes.

**Cause.** Every descendant of a file's reader counts as a mapping, even after `exec` (`vfs/forks.rs`, `mount/linux/families.rs`). The time that a sweep of those would take stays in the inode for good (`shard/contents.rs`).

**Proposed cure.** Leave out children that have run `exec`, and let the time end when no holder is left. That is only reasoned.

**Test.** The case `children_hold_up_a_later_save.py`.
