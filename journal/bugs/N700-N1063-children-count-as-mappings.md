# N700, N1063: a reader's children held up a later save

Found by an independent reading of the design, at 40c8c4e3. N700 is fixed. **N1063, which is the rest of it, is open.**

**How it showed.** A program with 1,000 children read a file of 512 MiB and closed it, on two cores. Later a machine died that had never opened the file. A save of one byte of it then took 11.5 s, against 0.02 s without the children, and 0.5 s at 0b44131a. By reasoning it can reach five minutes.

**Cause.** Every descendant of a file's reader counts as a mapping, even after `exec` (`vfs/forks.rs`, `mount/linux/families.rs`). The time that a sweep of those would take stays in the inode for good (`shard/contents.rs`).
A manager had the first writer after any death wait that long, since the dead lease's tokens had left its table by then.

**Fix.** As a lost lease's tokens leave the table, the manager notes their files (`manager/absentees.rs`), and only the writers of those wait. That replaces the watches of files that a writer had already waited for.
A loss from before the roll has been called still counts for every file, and so do all once 100,000 files have been noted.

**Cost.** Up to 100,000 entries of about 40 bytes for each shard. A machine that only had the file open now starts a writer's wait again if it dies, where it had to have pages.

**What remains (N1063).** If the dead machine had the file, or the shard has a new manager, the wait is as long as the worst reader has ever needed.
A process's `stat` says whether it has run `exec`, but reading that holds its memory, as `maps` does ([sweep-times.md](../sweep-times.md)). And such a child can still map a descriptor that it has inherited.
The time could be lowered whenever a writer has recalled all holders. But each node remembers what it has announced, so that needs a change of the protocol. It was not built.

**Tests.** `no_save_waits_for_a_dead_machine_that_never_had_the_file` and `a_holder_is_waited_for_after_its_tokens_have_left_the_table`. The case `children_hold_up_a_later_save.py` has had five clean runs, and shows N1063 with `reader`.
