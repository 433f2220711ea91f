# W35: the guard's own `open` breaks a write lease

**Found by** a tester of the clients.

**How it showed.** With no fault, and on one machine, a program took a write lease with `F_SETLEASE` and then sent the file with `sendfile`. It died of `SIGIO`, though no other program had opened the file. Nothing was lost.

**Cause.** The guard opens each file that has pages or appenders, because it needs a descriptor at a lapse and can get none then (`guard/handles.rs`). Linux breaks a write lease at any `open` that gives a usable descriptor, whoever makes it.

**Test.** `programs/write_lease.py` is expected to fail.

## What is left
*Not tried.* These cures were weighed by reading, and none was built.
- To leave such a file unopened would deprive the guard of what it needs to find old pages and to keep appenders waiting. A wrong answer is worse than a broken lease.
- To open every file at once would make `F_SETLEASE` fail with `EAGAIN`, since a write lease needs the only open. But every `open` would then wait for the guard.
- The guard could borrow the program's own descriptor. But that would keep the program's `flock` and its lease alive after it had closed the file.
