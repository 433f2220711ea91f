# L27: appends of programs that the node cannot see overwrite each other

**Found by** the fifth outside check of the promises.

**How it showed.** In [the fifth check of the promises](../promise-checks.md), `hail unprivileged` (seed 41036, at 20216bc) left a damaged record in a log. Two nodes that ran with `--risk-wrong-answers`, and without `CAP_SYS_PTRACE`,
had appended with `RWF_APPEND` through io_uring within 20 ms of each other. Both appends were reported as saved. `pwritev2` does the same, and no fault is needed.

**Cause** (read in the code). The kernel does not pass that flag on, so the node reads it from `/proc` (`fuse/src/calls/placement.rs`). A write whose flags are out of sight for another reason (`SystemCall::Other`)
is saved at once if it is at the end of the file, and only into a hole. One whose thread may not be looked at (`SystemCall::Hidden`) gets no such care, and is buffered as a write in place.

**Fix.** Both now get the same care. A hidden write at a place that the kernel may have taken for the end of the file is saved before it returns, and only into a hole. One past the end is saved at once too,
and neither is ever answered early (`fuse/readers.rs`). If the place is taken, nothing is written, the kernel is given the true size, and the call fails. A second try is then right whether or not it appends.
The error is `EINTR`, and not `EAGAIN` as for io_uring, since the call is most likely a plain `write`. Python, Rust, Go, SQLite and coreutils repeat that by themselves. The guard cannot, since it may not trace the program.

The check needs the kernel's size of the file, and the ledger used to forget that after 8,192 other files. It now keeps it while the file is open for writing (`fuse/copies/ledger.rs`).
That closes the same gap for io_uring on nodes with all privileges, which [L8](L8-append-flags.md)'s review had noted.

**Tests.** `outside/unseen_appends.py` lost 166 of 552 records without the fix, and none with it. `outside/unseen_writes.py` needs no race, and also checks that plain writes of two machines that take turns never fail.
`the_size_of_a_file_that_is_open_for_writing_is_not_crowded_out` covers the ledger. `hail unprivileged` showed no loss with the seeds 41036, 41041, 41043 and 44001. It reports the `EINTR` of about one append in forty through io_uring.

**Cost.** Only for programs that the node may not trace, which includes all of an ordinary user's where Yama's `ptrace_scope` is 1.
- Each write that extends a file waits for a save. With the node denied `/proc/PID/syscall` and run by an ordinary user, the scenarios `data`, `streams`, `appends`, `corners`, `programs` and `databases` all passed.
  On an overloaded host, those that stream small writes took up to 19 times as long, git and the databases up to 1.3 times, and `rsync` no longer.
  The demo passed too, but a save of 2 MB in calls of 4 KiB took 23 s. So `larkfs-lab bench` now lets its user's processes trace it (`PR_SET_PTRACER`). That was not run on a kernel that has Yama.
- A write at the end of a file gives `EINTR` if another machine saves to that very place at the same time, or resized the file or wrote there while this node was away. C's `stdio` does not repeat it, and reports an error.

No format changes.

## The kernel's own truncation
**How it showed.** [L7](L7-asynchronous-writes.md) had left a second loss on such a node. An asynchronous write that failed on a bad buffer, or by a kill, made the kernel truncate the file to its own old size, and another machine's save was cut off.

**Cause.** That request equals `ftruncate`'s, and a hidden one was refused only after a write that the node itself had failed.

**Fix.** A hidden truncation to a size that the kernel may have had now never shortens the file (`check_unseen_truncation`). If the file has just that size, only its times are set. If it is longer, the kernel is given the true size
and the call gets `EINTR`. The kernel ignores that for its own truncation, and a program's second try is to another size than the kernel's.

**Test.** `outside/unseen_truncations.py` fails without this. **Cost** (reasoned). Such an `ftruncate` asks for the file's size, and gives `EINTR` once if another machine has just lengthened the file.

**Zeroes.** The same truncation could also lengthen a file that another machine had shortened unheard, and cut off what a third save had put beyond the old size just then. It now gets `EINTR` in that case too.
To refuse it is not enough, since the kernel takes no smaller size while a truncation is under way, and a program that repeats a true `ftruncate` at once might be refused for ever.
So the guard first queues for the inode's lock, and the size is lowered while it has that (`lower_size_after_truncation`). The second try is then to another size than the kernel's.

**Tests.** `outside/unseen_lengthening.py` fails without this. `outside/unseen_resizes.py` checks that a program's own truncations need one try, and get through after a pause. There they took two.

**Cost.** An `ftruncate` to the old size gives `EINTR` if another machine has just shortened the file, or did while this node was away. Of 200 calls by which two such nodes emptied and lengthened one file, one had to be repeated. No format changes.

## What is left
The flags are still unknown to such a node, so `RWF_NOAPPEND` can append, and `RWF_APPEND` can land in a hole that another machine has left at the old end. Those are the wrong answers that the option names.
They are the two forms of [L8](L8-append-flags.md), and are forced for the same reason. `proc_pid_syscall` in `fs/proc/base.c` shows a call only to whoever may trace its thread.

## Review
Ordinary programs ran on two such nodes at once, with calls that were not repeated after `EINTR`. No call looped, and no byte was wrong.
- **No errors:** `pwrite` to alternate stripes or separate halves of one growing file, `dd` to separate parts, `cp` onto one name, `>>`, SQLite with a truncated journal, files that are truncated and rewritten under a lock, and a write after a pause.
- **New errors:** two machines that run `echo`, `seq` or `awk` with `>` onto one name, in a loop and with no lock, had 39 of 360 commands fail with `EINTR`. Two that lengthen one file by `ftruncate` had 2 of 156 calls fail.
  With no race, the first write to a log without `O_APPEND` failed after another machine had emptied it. That has since been fixed ([W18](W18-ring-appends-are-refused.md)).

Each of those writes equals an append that would damage a save, and the node may not look at its caller. So the error is the safe side, and the fix was kept. Nodes with all privileges are not affected.

Failed writes through AIO and io_uring were tried with four kinds of descriptor, on files that had grown or shrunk, and those through AIO also during a pause. None cut anything off. Two added zeroes, which has since been fixed.
Of 150 calls of `ftruncate` beside another machine's busy appender, 29 had to be repeated once, and none twice.
