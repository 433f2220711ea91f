# L14: a paused node's dirty pages stayed readable and writable

**Found by** the first audit of the code, in its part on the mount and the kernel.

**How it showed.** Three seconds after another machine's `fsync`, seven of eight loads gave the old byte. A store of the value that the page still showed was confirmed by `msync`, and vanished.
When that was cured, `sendfile` and `splice` still gave the old bytes.

**Cause.** A dirty page cannot be dropped until the node has taken it. One thread of the guard dropped them all, and stuck at the first. The others were unmapped, but a fault mapped them again without asking.
And `filemap_get_pages`, which `sendfile` uses, takes a page that is up to date without its lock.

**Fix.**
1. A notice that waits for the node keeps its page locked, and a fault waits for that lock. So the guard sends one notice for each dirty page, on up to 1,024 threads (`guard/dirty.rs`).
2. For the files that do not fit, it stops every process that has them mapped, with `ptrace`, until their pages have gone (`guard/hold.rs`).
3. Every process that has a file with dirty pages *open* is traced from one system call to the next. A thread waits only when it begins `sendfile`, `splice`, `copy_file_range` or `ioctl` on that file,
   sends its descriptor away, or enters io_uring (`hold/copies.rs`). Its new threads and children are traced with it, and so is a process that has descriptors waiting in a socket.
4. A thread can have only one tracer. So a program's debugger is stopped, and the program's threads are sent a harmless signal, which they must report to it (`hold/debugged.rs`).

Stopping everybody would be one mechanism and not three. But it would freeze a whole program, for as long as its node is away, because another has stored to a file that it has open.

A hold must do no harm of its own:
- It ends with the tracing thread, so also when the guard is killed. The node kills a guard that is stopped ([H11](H11-a-silent-guard.md)).
- A job that is stopped stays stopped (`PTRACE_LISTEN`), and its shell hears only what it would have heard anyway.
- A fatal signal does not end a traced process by itself, so the tracer lets one thread go to take it, with its call skipped.
- Any stop makes `epoll_wait` fail with `EINTR`. On x86-64 the tracer has the kernel repeat such a call, with its whole timeout. That missed some: two programs that forked all the time had 148 in 275 holds ([W17](W17-what-a-hold-does-to-programs.md)).
  In that run none of 71,000 signals was lost or doubled, though the guard was killed or stopped eleven times.
- The kernel reports the stop to the node as an interrupt, so a read that had waited ten seconds would have failed. That now takes a real signal (`patience.rs`).

**Tests.** The last three scenarios of `stores.py` in `lab/posix`, and the scripts under L14 in `lab/bugs/cases`. `kernel/held_copies.py` has the roads, and the harms. `gdb` and `strace` were tried by hand.

**Cost.** Up to about 1,200 more threads in the guard while its node is away. A program with over 4 MiB of unwritten stores stands still from a lapse until they are written.
A traced program's system calls took 20 µs each, measured in a development build on a very busy host. No format changes.

**Limits** (see the review for those that were shown).
- The programs must be found in the 250 ms that are left of the lease. That took 0.15 ms for each process of the machine, on the same host. Those that are known to have used the file, and their descendants, come first.
- A thread that two mounts' guards both need is held only for the first. A node without root can hold only its own user's programs, and only where Yama allows that.
- These get past the hold: a descriptor that is taken by `pidfd_getfd`, or sent by a 32-bit program, for up to a second; a file that is only registered in an io_uring;
  a debugged thread that blocks every signal; and the other threads of a process that is waiting in `exec`.

## Review
Of the first two steps: a held program that kept starting threads and processes went on unharmed, got the signal that was sent meanwhile, and kept its stores, also when the guard was killed during the hold (`kernel/held_programs.py`).
A held program that was killed undid a later save; that is cured under [L12](L12-stores-left-behind.md).
The kernel's source agrees that a notice keeps a dirty page locked until it is written (`fuse_launder_folio`).

Of the last two steps, with `kernel/hold_limits.py`. Three roads past the hold gave old bytes, and are **open**:
- `taken_descriptor`: the taker is not traced, and is found only by the next search. Only tracing every process of the machine would be in time.
- `registered_file`: `/proc` gives only the name of such a file. Holding every program that has registered any file would stop all the io_uring work of servers that never use the mount.
- `held_by_another_mount`: it would take one tracer for all the mounts of a machine.

Two were tried and did not show: a hundred processes with 19,500 descriptors each ahead of the program (`long_search`), and a copy beside an `exec` that waits for the node (`beside_an_exec`). Thousands of processes, and 32-bit programs, were not tried.
What a hold does to ordinary programs is in [W17](W17-what-a-hold-does-to-programs.md).

## Another mount's guard took the receiver of a descriptor
**How it showed.** `kernel/held_copies.py sent_descriptor` gave old bytes in one run of `make test`, and then in 27 of 64 runs beside other tests. The receiver's tracer was the guard of another test's cluster.

**Cause.** `/proc` does not say which files are waiting in a socket, so every guard that held anybody also traced every process with such descriptors. That included processes in other namespaces, which cannot see its mount.
A thread has only one tracer, so the guard whose file it was came too late.

**Fix.** A guard leaves such a process alone if its mount namespace has a mount of larkfs, but not the guard's own (`sees_only_other_mounts`). One that sees no mount of larkfs at all, as in a sandbox, is still held.
A container's systemd is left alone as the machine's is, since it always has such descriptors, and all that it starts would be traced with it. That had failed `packaging/test`.

**Tests.** In `kernel/held_copies.py`, `sent_beside_another_mount` and `service_manager_of_a_container` fail without the fix.

**Cost** (reasoned). A process that sees only one of a machine's two mounts, and has been sent a descriptor of the other, is held only once it has taken that and the next search has found it. No format changes.

**Left open.** Where a program sees both mounts, the first guard to come still has it (`held_by_another_mount`). Two cures were weighed and not built.
To peek at the waiting descriptors, the guard would have to close its copies, which waits for their file systems. To stop the program by `SIGSTOP` would show in its shell, and would outlast a guard that is killed.

## On a busy machine the guard came too late
**How it showed.** With twelve cases and six busy loops on four cores of a loaded host, `more_programs_than_tracers` gave old bytes to 9 and to 39 of its 100 programs, in two runs of four.

**Cause.** The guard has nice -10. But Linux shares the cores out among sessions first, unless control groups do so, and a nice value counts only within its session. So the guard had no more claim than any terminal or service.

**Fix.** The guard begins a session of its own, and gives that the same nice value (`come_first`). So does the reserve. Linux then no longer continues a stopped guard whose node has ended, so the guard asks for that signal.

**Tests.** `kernel/held_copies.py guard_comes_before_other_sessions` checks the setting, since a test of the timing would fail now and then.
By hand, the old and the new program ran `more_programs_than_tracers` side by side on four cores, with 24 busy sessions. The old one failed twelve times of twelve, and the new one never.

**Cost** (reasoned). While it searches or traces, the guard takes up to nine times as much from other sessions as before. No format changes.
The limit has moved and not gone: the programs must still be held in the 250 ms that are left of the lease.

## Review of the last two changes
**The guard did not survive in a process namespace whose process group was begun outside it,** as under `unshare --pid --fork`. The group's number is 0 there, which `rustix` takes to be impossible.
A development build's guard panicked at each start, and every mapping of a file hung. In a release build the behaviour was undefined. The guard now stays in its node's session there (`kernel/guard_in_a_new_namespace.py`, which fails without that).

By hand, a node on a terminal was given Ctrl-C, Ctrl-\, a hang-up, and a hang-up and then `SIGKILL`. Both guards stayed for as long as it did, and then ended.
Only read: systemd kills by control group, which has not changed, and a node without root or a kernel without automatic groups only fails the one write.

The two new limits now have tests in `kernel/hold_limits.py`: `receiver_sees_only_another_mount` and `starved_guard`. Each showed in every run.

## A file that is only registered in an io_uring: fixed
`/proc` gives the names of a ring's registered files. A program is now held if one of them is below a place where it has the mount, or, on a kernel that gives only the last part of each name, may be a regular file (`hold/search.rs`).
It then waits in `io_uring_enter` while any file is exposed. `kernel/hold_limits.py registered_file` gave old bytes before. It costs a `readlink` for each descriptor that is on no disk (reasoned). No format changes.

## What is left
**`pidfd_getfd`, a program that is held for another mount, and a receiver that sees only another mount: tried, and not kept.** One mechanism would close them all, with no search: a mark of fanotify for `FAN_ACCESS_PERM` on the file system.
Every `sendfile` and `splice` then waits in `rw_verify_area`, whoever makes it, until the group is closed. It was tried from a script on a real mount, and the three cases all gave the new bytes.

But on recent kernels only a file that is opened while such a mark exists is ever checked (`fsnotify_open_perm_and_set_mode`), so a mark must stand all the time. Linux then takes each file for one that a storage manager may fill,
and `exe_file_deny_write_access` does nothing. In the trial, a program that was running from the mount could be opened for writing, where it had given `ETXTBSY`.
A reviewer found both functions as described in Linux's source. That would let any `cp` crash a running tool, for the sake of three rare roads. The node could refuse such opens itself, by counting the handles that are opened for `exec`. That was not tried.

**A guard that gets no core.** Forced, as for a frozen machine ([W4](W4-pages-with-no-guard.md)): a page has no timeout, so some process must run before the lease ends, and none can be sure to.
The other machines cannot wait for it, since they cannot tell it from a dead one. A real-time guard would make the case rarer. That was not tried, since its search and its tracers could then starve the node.
