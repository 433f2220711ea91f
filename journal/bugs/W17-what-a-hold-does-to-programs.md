# W17: what a hold does to ordinary programs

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
The four that had one thread and no handler made 2,700 calls, of which 7 were short. Those are put down to a signal at the end of a hold, which was not traced.

**Cost** (reasoned). One more `ptrace` request for each call of a held program. A program stays traced for as long as its `write` waits. If the guard is killed in that time, Linux kills the program too (`PTRACE_O_EXITKILL`).
Otherwise it would be told of the last part alone, and would write the first part twice. The first fix also worked on other processors, and this one does not. No format changes.

## What is left
- **A debugger cannot attach** (`new_debugger`). Forced while there is a hold: `ptrace_attach` gives `EPERM` for a thread that has a tracer. It is a clear error, and without the hold the program would get wrong answers.
- **An ignored signal just as the tracing ends.** `sig_ignored` queues it if the thread is traced when it is sent, and the thread may take it when it no longer is. No request detaches only if nothing is queued, so the moment can be shortened but not closed.
- **A node that dies.** Its guard must end before the service can start the next node, so a write that is still waiting a second later is short.
- **32-bit programs, other processors, `sendfile` to a socket, `sendmmsg`, and `recvmsg` with control data.** Not tried.
