# W17: what a hold does to ordinary programs

The guard traces programs while their node is away ([L14](L14-dirty-pages-of-a-paused-node.md)). This was found in the review of that.

## `EINTR` without a handler: fixed, but for a moment at a hold's end
**How it showed.** During a hold, two of four threads that waited in `epoll_wait` got `EINTR`. Their process had only been sent `SIGWINCH`, which it ignored.

**Cause.** Linux discards an ignored signal, but not for a traced process, and wakes one of its threads. If another thread then takes the signal, the first passes through no stop at which the tracer repeats calls.

**Fix.** A thread whose call ends with `EINTR` is made to stop once more, where the kernel looks for signals, and the call is repeated from there (`hold/tracer.rs`). A signal with a handler still interrupts it.
If the hold ends between the waking and that stop, the program still gets `EINTR` (reasoned). So it does in 32-bit programs, and on processors other than x86-64.

**Tests.** `kernel/hold_limits.py waits_are_not_interrupted` fails without the fix. `handlers_still_interrupt` also shows that a setuid program which is run during a hold gets its rights.

**Cost** (reasoned). One more `ptrace` request at each stop. A call that is repeated waits for its whole timeout again. No format changes.

## Short writes in programs that only work in the mount: mostly fixed
**How it showed.** After the fix of [W13](W13-old-paths.md), every program whose working directory was in the mount had a waiting `write` cut short at every lapse: 65,536 bytes of 1 MiB.

**Cause.** The tracer stopped each thread once, to make it report its calls. Linux ends such a write at any stop.

**Fix.** While a tracer's programs are held only for their paths, it attaches without a stop, and looks at each thread's call every 2 ms (`hold/spared.rs`). A thread is not stopped while it sleeps in a write or send to a pipe, socket or terminal,
or in a receive with `MSG_WAITALL`. `/proc` does not show the call of a running thread, so that is stopped once it has run for 2 ms without a sleep, or 100 ms if it has been seen in such a call. All are stopped at once if a file of theirs is exposed.

**Tests.** In `kernel/old_paths.py`, all six calls of `long_calls` ended short without the fix, and so did `busy_writer`. `path_after_a_long_write` shows that the thread is held afterwards.
`busy_writer` is marked as a race, since the rule for running threads is a guess.

**Cost** (reasoned). A `getcwd` straight after such a call can give an old path (W13). A hold for paths begins a few milliseconds later in a running thread, and a move waits up to 250 ms for one that gets no core. No format changes.

**What is left.** A signal that the program ignores still ends the write, since it is traced (`long_write_amid_signals`). So can a stop that meets a thread which is copying or has just entered the call.
Beyond 64 programs, tracers are shared, and a program is stopped with one that has an exposed file. No test shows that.

## Review
Of the sparing of threads. **It gave old paths to a program that was waiting for a core.** Such a thread never ran for 2 ms, so it was never stopped, and it called `getcwd` as soon as it got one (`kernel/old_paths.py starved_program`).
A thread that has not been seen in a long call is now stopped at once if its kernel stack shows that it is in no write, send or receive. One that is starved inside such a call is still spared (W13, `starved_in_a_write`), and so is any on a node without root.

Only read: a tracer stops all its spared threads before it reports a hold for a file as done, and a signal or a fork ends the sparing as it should.
A thread other than the first that leaves a long call and runs `exec` within 2 ms can be missed, since its number changes.

## Short writes in programs that use files, and debuggers: open
These are stopped at once. A thread that was passed over could reach old bytes as soon as it left its call.

`long_write`: a `write` of 1 MiB that was waiting at a full pipe returned 65,536 when the hold began. A thread can be made to report its calls only by stopping it once, and Linux ends such a write at any stop, as at Ctrl-Z or before a sleep.
The tracer could make the rest of the call for it. But it would have to change the arguments and later put them back, and a guard that died in between would leave the program with wrong ones. That was not built.

`new_debugger`: a thread has only one tracer, so attaching to a held program gives `EPERM`.

The hold stays, since without it these programs could be given old bytes.
