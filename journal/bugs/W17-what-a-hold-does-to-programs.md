# W17: what a hold does to ordinary programs

**Found by** a reviewer of the fix for L14.

The guard traces programs while their node is away ([L14](L14-dirty-pages-of-a-paused-node.md)). This was found in the review of that.

## `EINTR` without a handler: fixed, but for a moment at a hold's end
**How it showed.** During a hold, two of four threads that waited in `epoll_wait` got `EINTR`. Their process had only been sent `SIGWINCH`, which it ignored.

**Cause.** Linux discards an ignored signal, but not for a traced process, and wakes one of its threads. If another thread then takes the signal, the first passes through no stop at which the tracer repeats calls.

**Fix.** A thread whose call ends with `EINTR` is made to stop once more, where the kernel looks for signals, and the call is repeated from there (`hold/tracer.rs`). A signal with a handler still interrupts it.
If the hold ends between the waking and that stop, the program still gets `EINTR` (reasoned). So it does in 32-bit programs, and on processors other than x86-64.

**Tests.** `kernel/hold_limits.py waits_are_not_interrupted` fails without the fix. `handlers_still_interrupt` also shows that a setuid program which is run during a hold gets its rights.

**Cost** (reasoned). One more `ptrace` request at each stop. A call that is repeated waits for its whole timeout again. No format changes.

## Short writes: fixed on x86-64
**How it showed.** A `write` of 1 MiB that was waiting at a full pipe returned 65,536 when a hold began. After the fix of [W13](W13-old-paths.md), that befell every program whose working directory was in the mount, at every lapse.

**Cause.** A thread reports its calls only after it has been stopped once, and Linux ends such a write at any stop. While the thread is traced, so does any signal, even one that it ignores.

**A first fix, since removed.** The tracer put off the stop of a thread that `/proc` showed in such a call. That was a guess for a running thread, did nothing about signals or for programs with a file open, and let a `getcwd` through.

**Fix.** The thread is stopped at once, and then made to call again for the bytes that are left. When that ends it gets its own registers back, with the whole count (`hold/long_calls.rs`).
That covers `write`, `writev`, `send` and `sendmsg` to a pipe, a terminal or a stream socket that blocks, and `recv` with `MSG_WAITALL`. A signal with a handler still ends the call, and so does job control.
The thread makes the call itself, since a socket's reader would otherwise be given the guard's credentials.

Only the tracer knows the program's own registers, so it stays until the call has ended, also after the hold. A guard whose node has died stays for one second, and then gives back the count so far.

**Tests.** In `kernel/old_paths.py`: `long_calls`, `busy_writer`, `long_write_amid_signals`, `write_outlasts_the_hold`, and three for a handler, a killed guard and a killed node. `kernel/hold_limits.py long_write`.
By hand, twelve writers to pipes, terminals and both kinds of socket went through about 75 holds, with an ignored signal every 30 ms. All ran to their end, and no reader reported a wrong byte.
The four that had one thread and no handler made 2,700 calls, of which 7 were short. The review below found two causes.

**Cost** (reasoned). One more `ptrace` request for each call of a held program. A program stays traced for as long as its `write` waits. If the guard is killed in that time, Linux kills the program too (`PTRACE_O_EXITKILL`).
Otherwise it would be told of the last part alone, and would write the first part twice. The first fix also worked on other processors, and this one does not. No format changes.

## Review
Of the finishing of writes, and of the tracing of programs that have another user's file open. Four faults were found and fixed. Each test is in `kernel/old_paths.py`, and fails without its fix.
- **The end of a hold cut the next call short,** with no signal at all (`let_go_at_a_call`). `__ptrace_unlink` wakes a stopped thread by `ptrace_signal_wake_up`, which marks it as having a signal.
  If it had stopped at the beginning of a call, that call did not wait. A running thread is now stopped before its tracer ends, and one that is at the beginning of a call is set back to just before it (`hold/release.rs`).
- **`SIGTERM` and Ctrl-C did not end a program that waited in `getcwd` or `fchmod`,** for as long as its node was away (`waiting_programs_can_be_ended`). Waiting threads were judged again only when a search reported them,
  and these holds have no search. They are now judged twice a second.
- **A write whose reader had gone was tried again without end,** if the program ignores `SIGPIPE` (`reader_leaves_during_a_write`). The signal's stop passed for another cut. A call whose rest has failed is now left alone.
- **A `seccomp` filter killed the program** for the `sendto` that was to finish its `sendmsg` (`filter_forbids_the_rest`). Under a filter, a call is now finished only by another of the same kind.

These cost one more `ptrace` request for each call of a held program (reasoned). Under a filter, `writev`, `sendmsg` and `recvmsg` can be short again. No format changes.

The writers above were run again through about 40 holds on a loaded host. With no signals, five receives were short before the first of these fixes, and no call after it.
With the ignored signals, 4 of 4,400 writes were still short, which is put down to a signal as the tracing ends. No byte was wrong.

A clean stop of the node during such a write left the program alive, with the right count. A program with another user's file open was let go 0.2 s after its node came back or died.
Programs with several threads that keep starting others have short writes with no hold at all, since Linux does not discard a `SIGCHLD` that is blocked.

Only read: a send or receive with a timeout can wait for longer than that, since its rest has the whole timeout again. If a connection breaks during the rest of a receive, the program is given the error and not the first bytes.

### Review of the step back
Two programs of three threads each went through 43 holds, while they counted their calls on an `eventfd`, waited in `getcwd` and `sendfile`, and were sent queued signals. Of over nine million calls none was made twice or left out, and all 69,474 signals arrived.

**The killing of a program with its guard is kept, since the old bug was worse.** That took only one lapse or sleep, and a program that ignores the count lost part of its output with no sign. This takes a hold, a write that is still waiting, and a guard that fails in that time, and the program's parent is told.
Two small cures were weighed, and not tried. To spare a silent guard for as long as a write waits would bring back [H11](H11-a-silent-guard.md), perhaps for hours. To leave it alive beside its successor would let it wake and act on a deadline that has been replaced.

## A program died with its guard: fixed
**How it showed.** A program was waiting in a `write` that a hold had cut short. The node replaced its guard for not answering, and Linux killed the program with it. The finishing of writes had caused this, as described above.

**Cause.** While the thread slept in the rest of its call, only the tracer knew its registers and the count so far. `PTRACE_O_EXITKILL` kept it from returning without them.

**Fix** (`hold/way_back.rs`). The thread now has all that it needs. The tracer puts those values on its stack, below the red zone, and has it make the call from 40 bytes of code that add the count, restore the registers and jump back.
That code lies at the end of the process's own copy of the vDSO's last page, beyond the image. One `PTRACE_SETREGS` sends the thread there, so the guard may die at any instruction.
A tracer that lives takes the thread back as before. If there is no room, the call is left short. No program is killed any longer, and a plain `write` even ends with its whole count.

**Tests.** In `kernel/old_paths.py`: `guard_falls_silent_during_a_write`, `guard_is_killed_during_a_write` and `calls_outlive_their_guard`. All three fail without the fix.
The last checks the registers, the carry flag and the red zone after calls that end whole, by a handler, by a reader that leaves and by a reset.
By hand, eight writers to pipes and sockets went through 21 kills of their guard, amid signals with and without a handler. All lived, and each of their 12,500 counts agreed with the bytes that were read.

**Cost** (reasoned). Five small reads in `/proc` and nine requests of `ptrace` for each rest, and one private page in a process that has had a call finished. A backtrace of such a thread ends in the vDSO.
A `seccomp` filter that judges calls by their address sees another one. After the guard's death, a handler with `SA_RESTART` does not end a rest that has yet to move a byte. No format changes.

## Review of the way back
A reviewer took 16 programs through two holds in the middle of a write, and then again with the guard killed after each hold. Among them were a static program, one of another user, one under a `seccomp` filter, one under `PR_SET_MDWE` and one at a terminal.
Others wrote from a handler on an alternate stack, or had a handler that used `siglongjmp`, `fork` or `backtrace`, or a second thread that called `fork`, `exec`, `setgid` or `pthread_cancel`. None crashed, and every count agreed with the bytes that were read.
A Go program had 48 such writes at different depths of its small stacks, and collected garbage meanwhile. The deepest caller of `syscall.Syscall` had 912 bytes of stack left, and the way back takes 200.
Shadow stacks and two mounts were only reasoned about: the code has no `call` or `ret`, and every guard stores the same bytes.

## What is left
- **Unwinding after the guard has died.** The 40 bytes have no table for it. So `pthread_cancel` of a thread that is still in the rest of its call ends it without its destructors. With a live guard they are run. Not tried.
- **Several guards that die during one call** (reasoned). Each takes another 200 bytes of the stack if the call has moved bytes since the last, and three or four could overrun the stack of a goroutine. Not tried.
- **A call of several parts whose guard is killed.** The thread finishes the part that it is in, and returns that count, which is right but short. A loop over the parts would need more code in the program. Not tried.
- **A kernel whose vDSO has no room,** or a program with none. The call is not finished, and is short.
- **A debugger cannot attach** (`new_debugger`). Forced while there is a hold: `ptrace_attach` gives `EPERM` for a thread that has a tracer. It is a clear error, and without the hold the program would get wrong answers.
- **An ignored signal just as the tracing ends.** `sig_ignored` queues it if the thread is traced when it is sent, and the thread may take it when it no longer is. This is not forced: the tracer could let each thread go only between two calls. It would have to cut every waiting call short in order to get there. Not tried.
- **A call that begins in the microseconds in which its tracer ends,** or at any hold's end under a `seccomp` filter, which would see the step back as a call. Not tried.
- **A node that dies.** Its guard must end before the service can start the next node, so a write that is still waiting a second later is short.
- **32-bit programs, other processors, `sendfile` to a socket, `sendmmsg`, and `recvmsg` with control data.** Not tried.
- **The first process of a container, fixed** (`programs/first_process_of_a_container.py`, found by a tester of the clients). It was held in `getcwd` while its node was paused, was sent `SIGHUP`, and got `ENOSYS`. With no signal, or one before the pause, the call worked.
  The tracer took a signal with no handler for fatal, and skipped the call so that the program could die (`judge` in `hold/tracer.rs`). But Linux discards such a signal for the first process of a namespace, which runs on.
  `has_fatal_signal` now counts only `SIGKILL` for such a process. The script fails without that. No cost is known.
  A tester held such processes in `getcwd`, in loads from a mapping, and in an `open` that waited for a majority, with one thread or four. `SIGTERM` with no handler gave no error and no old bytes, a handler ran after the hold, and `SIGKILL` ended each one.
