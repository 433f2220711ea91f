# H11: a silent guard stalled other nodes, and its threads had no bound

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
