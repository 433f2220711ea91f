# W17: what a hold does to ordinary programs

The guard traces programs while their node is away ([L14](L14-dirty-pages-of-a-paused-node.md)). This was found in the review of that.

## `EINTR` without a handler: fixed, but for a moment at a hold's end
**How it showed.** During a hold, two of four threads that waited in `epoll_wait` got `EINTR`. Their process had only been sent `SIGWINCH`, which it ignored.

**Cause.** Linux discards an ignored signal, but not for a traced process, and wakes one of its threads. If another thread then takes the signal, the first passes through no stop at which the tracer repeats calls.

**Fix.** A thread whose call ends with `EINTR` is made to stop once more, where the kernel looks for signals, and the call is repeated from there (`hold/tracer.rs`). A signal with a handler still interrupts it.
If the hold ends between the waking and that stop, the program still gets `EINTR` (reasoned). So it does in 32-bit programs, and on processors other than x86-64.

**Tests.** `kernel/hold_limits.py waits_are_not_interrupted` fails without the fix. `handlers_still_interrupt` also shows that a setuid program which is run during a hold gets its rights.

**Cost** (reasoned). One more `ptrace` request at each stop. A call that is repeated waits for its whole timeout again. No format changes.

## Short writes, and debuggers: open
`long_write`: a `write` of 1 MiB that was waiting at a full pipe returned 65,536 when the hold began. A thread can be made to report its calls only by stopping it once, and Linux ends such a write at any stop, as at Ctrl-Z or before a sleep.
The tracer could make the rest of the call for it. But it would have to change the arguments and later put them back, and a guard that died in between would leave the program with wrong ones. That was not built.

`new_debugger`: a thread has only one tracer, so attaching to a held program gives `EPERM`.

The hold stays, since without it these programs could be given old bytes.
