# H11: a silent guard stalled other nodes, and its threads had no bound

**Found by** the first audit of the code, in its part on the mount and the kernel, and by the first outside check of the promises. The journal or the guides had already admitted a part of it.

**How it showed.** With only the guard of one node stopped, another node's save to a file that was mapped there waited 24 s. And during a pause of a node with 2,000 dirty files, its guard had 4,020 threads.

**Cause.** The node replaced a guard only when its socket closed. It went on renewing its lease, so the others waited until they took it for deaf.
A guard that had died was replaced only at the next order, and a node that is cut off gives none; nor was the new guard told the deadline.
The guard left two threads waiting for each file whose last page was dirty.

**Fix.**
- The node pings its guard five times a second. It kills one that has not answered at four looks in a row while asleep or stopped, or at twenty while blocked (`guard/pulse.rs`).
  One that is only waiting for a core is left alone. Looks are counted, and not time, since the whole machine may have stood still.
- The next guard is started at once, and told the files and the last deadline.
- The survey now says whether a last page is dirty, so no thread waits to find out. Dirty pages take at most 1,024 threads, and the files beyond that share one.
  A lapse's other notices take 256, and the hold 128. What else can stick is one notice for each fill that a program is waiting for.

**Tests.** `record/paused_guard.py`, where the save now takes 1.2 s. `kernel/absent_guard.py guard_is_lost_on_a_node_that_is_cut_off` and `guard_is_stopped_while_it_holds_programs`, and `kernel/held_copies.py threads_for_many_dirty_files`.

**Cost** (reasoned). Five wake-ups a second in each process, once a guard has been started. A guard cannot be kept in a debugger. No format changes.

**Limit.** A guard that is lost in the last second before its deadline, or while its node is paused, is a case of [W4](W4-pages-with-no-guard.md).

## Review
**The threads still had no bound after a lapse.** On an overloaded host, `many_files.py` counted 617. Under a new lease the node has the owner of each open file renewed, 16 at a time, and gives each up after a second.
But the guard's question is answered only once that file's pages have been dropped, which was queued behind 2,000 others. So 16 more threads were left waiting each second.
The node now waits for the pages before it asks, and has at most 64 such questions open (`Copies::renew_owner`). So an owner can be renewed late while 64 others wait.
With the guard on one core beside 30 busy processes of a higher priority, the count had passed 200 after 12 s. Now it stays under 100.

**A busy guard could be killed.** That starved guard never was, but one was twice in a minute of truncations and stores with no fault. Its cause was not traced. By the code, the guard's first thread can sleep on a lock
that a busy thread holds, and so pass for silent. A guard with any thread at work now gets twenty looks (the unit test in `guard/pulse.rs`). That run was not repeated.
A successor is told the deadline, and the reserve acts if that comes late. But the holds of a killed guard for a sleep or a truncation end with it.
