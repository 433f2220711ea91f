# S2 and W11: the kernel's timeouts rested on a user's thread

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
ordinary priority, until it has taken the answer in (`fuse/hurry.rs`). That has not been tried against a user who throttles a control group of his own, and does not help against real-time programs.

**Left open.** The other half of W11, nodes that are not root, is untouched.

## Review
- **A user could keep the loan.** The node took it back only from a thread that still had the very priority that was lent. Any thread may lower its own, so one step down kept a nice value of -19 for good.
  Now any gain is taken back (`a_thread_cannot_keep_a_part_of_the_loan`). A node that is killed during a loan still leaves it.
- Control groups were not tried. A nice value counts only within its own group, so a user who may give one of his groups a tiny weight can probably still hold up other machines' appends to a file that he may change.
- A `stat` 300 names deep took 97 ms, and then 23 ms, on a very busy host.
- No timeout is left in the code, except in the guard's hidden directory.
