# W37: `sendfile` and `copy_file_range` can end before a line that their program has just appended

**Found by** a tester of the clients.

This is still open. Nothing that is saved is harmed.

**How it showed.** With no fault, programs on two machines appended to one log with `O_APPEND`. After each line, a program copied the log's tail until the call gave 0. The copy was a true prefix, but ended before or within that line,
in 14 of 1,999 copies by `sendfile` and 3 of 1,954 by `copy_file_range`. That never happened with `read`, or with all programs on one machine.

**Cause** (read in the code, not traced). Both calls stop at the size that the kernel has, and never ask. After a buffered append, that size is this machine's guess. The first fill or copy commits the append, which lands behind the other machine's.
The kernel is then told the new size in the background, so the next call can still find the old one. A fill also leaves out appends that have no place yet once a drop is waiting for it, and such a short fill lowers the kernel's size.

**Test.** `kernel/copy_misses_its_own_append.py` is expected to fail. It is marked as a race.

## What is left
- *`copy_file_range`: tried, and not kept.* The node was made to wait for the source's notices and drops before it answers a copy. None of 6,099 copies then lacked its line.
  But that proves little: without the change, 9 of 707 did on a busy host, and none of 1,820 just after that trial. And the kernel holds the target's lock during this wait, while a notice of growth takes the source's lock and may wait for callers that resize it.
  It was not shown that a copy within one file, or two crossed copies, cannot stall on that.
- *`sendfile`: not tried.* A fill cannot simply wait for the whole notice, since that may drop pages, and so wait for the fill. And a page that is cached needs no fill at all.
- *Saving each append before its `write` returns: not tried.* The size could then be right from the start, but every line of a log would take a commit.

## Unsaved appends now count in the kernel's size
**Fix.** A notice of another machine's growth now adds this machine's unsaved appends, since they will land behind it (`client/session/size_notices.rs`).
And an append that the kernel had placed by an older size is answered only once the kernel has the true one, if the file is open for reading.
A notice can count an append twice while its commit is unanswered. A fill or an `lseek` finds that out, as after a truncation; `FIONREAD` does not.

**Test.** `kernel/copy_after_an_overtaken_append.py`, which ran only on the new mount. On 0.2.0 its copy is empty.

**Cost** (reasoned). One question and one notice for an append that has been overtaken. A log with one machine pays nothing.

**State.** `copy_misses_its_own_append.py` then missed no line in three runs, of about 2,100 copies. But 0.2.0 missed only 1 of 951 on that host, so this does not show that no form is left, and the row stays.

## Its test hung on the mount that stayed
The node's own `fchownat`, which shows the kernel a new time, still counted as a possible resizer after it had ended. So the next size waited for the inode's lock, which the test's stalled append had, and the other machine's save waited for that size.
An errand that has ended now resizes nothing (`until_taken` in `vfs/settling.rs`). `a_stalled_direct_append_holds_up_no_other_machines` in `lab/kernel` fails without that.

## Appends that may go on
The size was raised in the background whenever a further piece might follow. `lab/kernel/tests/kernel/overtaken.rs` sends the append's last byte just after it has returned, and three of its tests failed.

| The append | Cure |
|---|---|
| Direct, and long or unseen | The size rises before each piece is answered. A direct piece leaves no strays, and the next is known by where it aims. A lapse ends that wait, since the bar then holds copies. |
| Cached, and it ends with a page | The call's length is read from `/proc`. The kernel keeps its old size until the call ends, so a piece is the last if it ends at their sum. |

**Wrong guess:** that a copy of the whole file would show it. Its first fill settles the size, so those tests passed without the cure. Only a copy that begins past the kernel's size asks nothing.

**What is left is a limit.** It is a cached append that ends with a page, and whose length no register or argument shows. In `fuse_perform_write` of Linux 6.12, `fuse_fill_write_pages` ends a piece at the first page that is not up to date, or after `max_pages`, and
`fuse_write_args_fill` sends only that piece's place and length. After the last answer come only `fuse_write_update_attr` and the unlock, so nothing can hold the caller. `filemap_splice_read` and `generic_copy_file_checks` then go by `i_size`.

| What the node could do with such a piece | Harm |
|---|---|
| Raise the size | If a piece follows, Linux copies it into the pages at the old end, unasked, where every reader takes it for the other machine's bytes. |
| Set the bar | It holds every copy on the machine, gives `EPERM` to the first `copy_file_range`, and has fills of the last page refused, all with no fault. |
| Refuse it with `EAGAIN` | A log with `O_APPEND` would lose a line with no fault, since few programs repeat a write to a file. |
| **Raise it once the lock has passed** | Kept. A copy in that moment is a true prefix. |
