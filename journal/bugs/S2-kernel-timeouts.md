# S2 and W11: the kernel's timeouts rested on a user's thread

**Found by** the first audit of the code, in its part on security. The guides had already admitted the 50 ms of W11.

**How it showed.** A user who let a listing stall read files in a directory that had been given mode 700 two seconds before. A thread that got no core after a `stat` held up another machine's
saves for 20 s, and cost its own machine the lease. And after a short sleep, or a late answer, names and attributes were stale for 50 ms (W11).

**Cause.** The kernel takes only a duration, which starts when the caller takes the answer in. So a recall had either to wait for a user's thread, or to guess that it had finished.

**Fix.** No name or attribute has a timeout, so a recall has nothing to take back from the kernel. Gone with them are the table of grants, the gate, the guard's watchdog, the two rules
against half-applied answers, the client's lending of names and attributes, and `READDIRPLUS`, which could no longer spare a lookup.
The kernel still keeps ACLs, but `fuse_perm_getattr` forgets them before each check of a permission.

**Tests.** `no_name_or_attribute_ever_has_a_timeout` in `torn.py`, and `stalled_listing.py` and `starved_stat.py` in `lab/bugs`. The planted bug is `kernel-keeps-rights`.
[checking.md](../checking.md#changes-to-tests-since-d214d2e) lists the tests that had to change.

**Cost.** Medians of three runs of each in turn, with development builds on three nodes. The host was very busy, with a load of about 90 on 32 cores, so these are rough.
The later build also has the cure for [L8](L8-append-flags.md), which is what the last row pays for.

| | With timeouts | Without |
|---|---|---|
| `stat`, six names deep | 4, 4, 4 µs | 459, 192, 404 µs |
| A walk that calls `lstat` on 300 files, seven names deep | 5, 4, 6 ms | 69, 138, 80 ms |
| Saving 4 KiB and renaming it into place | 10, 15, 10 ms | 9, 11, 12 ms |
| The same with 10 MiB, in calls of 1 MiB | 94, 88, 64 ms | 70, 77, 79 ms |
| The same, in calls of 4 KiB | 121, 93, 129 ms | 122, 161, 182 ms |

Each name in a path costs two requests to the node, and none to another machine. No format changes.

**A second wait.** The answer to a change sets the kernel's size whenever its caller next runs. So a notice of growth must wait for a thread that has just changed the same file, or the kernel
would go back to the smaller size. A user who starved that thread held up another machine's append for 8.9 s (`security/starved_change.py`). After 250 ms the node now lends the thread the highest
ordinary priority, until it has taken the answer in (`fuse/hurry.rs`). For control groups, see [below](#a-starved-reader).

**Left open.** The other half of W11, nodes that are not root, is untouched.

## Review
- **A user could keep the loan.** The node took it back only from a thread that still had the very priority that was lent. Any thread may lower its own, so one step down kept a nice value of -19 for good.
  Now any gain is taken back (`a_thread_cannot_keep_a_part_of_the_loan`). A node that is killed during a loan still leaves it.
- Control groups were not tried. A nice value counts only within its own group, so a user who may give one of his groups a tiny weight can probably still hold up other machines' appends to a file that he may change.
- A `stat` 300 names deep took 97 ms, and then 23 ms, on a very busy host.
- No timeout is left in the code, except in the guard's hidden directory.

## A starved reader
**How it showed.** A user mapped a log, gave his session or control group the least weight or a small quota, and kept its core busy. Another machine's append waited until his programs were killed, 5 and 8 s later.

**Cause.** Before a file grows, the guard waits for its runnable readers ([W15](W15-zeroes-during-a-clean-stop.md)), and a nice value counts only within a group.
Also, a drop waits for a page's lock, which stays with the thread that asked for the page until that gets a core. Nothing hurried that thread at all.

**Fix.**
- A reader whose kernel stack shows that it has no page is not waited for (`guard/drain.rs`). Linux 7.3 enforces a quota only on the way back to the program, so that covers quotas there.
- A thread that the loan has not helped after 100 ms is made real-time for half a millisecond, ten times a second at most (`hurry.rs`). That goes for callers that change the file too.
- While a drop takes over 500 ms, the file's readers are hurried (`Pages::keep_readers_running`).

**Tests.** `security/starved_reader.py`: `computing` and `faulting` both failed before, and the append now takes 0.3 and 0.9 s. By hand, with a quota of 1 ms in each second, it takes 0.3 s in both.

**What is left.** With `CONFIG_RT_GROUP_SCHED`, Linux refuses the push in a control group that has no real-time share, and a reader with a locked page still stalls the append (`faulting in_control_group`).
By reasoning, so can a user who has real-time programs, or who crowds his thread out of the file's 64 known readers. The whole cure would be to hold the file's users and answer the recall, as is done for a truncation. It was not tried.

**Cost** (reasoned). A node or guard that is stopped or killed during a push leaves the thread real-time. No format changes.

## Review of the loan
- **A thread could keep the loan,** nice -20 or real-time, by calling `exec`: it then has its process's number, and the node gave back to the old one. The node now follows it (`a_thread_cannot_keep_the_loan_by_calling_exec`).
- **It could keep nice -19** by lowering itself while one wait hurried it, so that a second took that for its own (`nor_by_lowering_it_between_two_waits`). A thread that has the loan's flag is now given back nice 0 at best,
  also if it had that flag and a better value by right. One that was nicer than 0 can still reach 0 in this way.
- Both were found by reading and shown in unit tests with the nice value, not with a push on real nodes. A child inherits nothing, since only a privileged thread can clear `SCHED_FLAG_RESET_ON_FORK`.
- A second reviewer read these two fixes, and ran nothing new. If a hurried thread merely ends while its process's first thread has that flag by right, the first thread can be given the ended one's own priority. No loan is kept by that.

## What is left
- **A reader that cannot be pushed,** in a control group with no real-time share or behind real-time programs. The cure that is named above has still not been tried.
- **A loan whose lender is killed.** `security/starved_reader.py faulting guard_is_killed` shows it. The next guard could give it back, if loans were written in the register. That was not tried. No user can kill a guard.
