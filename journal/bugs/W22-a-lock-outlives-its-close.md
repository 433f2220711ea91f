# W22: a lock outlives the `close` that gives it up

**How it showed.** The differential test used to repeat any refused lock call for 10 s after a `close`. With that allowance narrowed to its sentence, which spoke of `flock` alone, seeds 60028 and 60033 failed:
an open-file-description lock was still in another machine's way 3 ms after its `close` had returned. On a very busy host, 17 of 100 immediate tries were refused, for each kind of lock.

**Cause.** Such a lock belongs to an open file, which several descriptors and mappings may share. `close` waits for a `FLUSH`, but that does not say whether the descriptor was the last.
Only `RELEASE` does, and Linux queues it without waiting for an answer.

**Why it is open.** The holder's node cannot make `close` wait. The other machine could wait instead: before it refuses a lock, it would ask the holder's node to work off every `RELEASE` that its kernel has queued.
That takes a new request, and a way to know that the queue is empty. It would also make a call that must not wait depend on a machine that may be away. It has not been tried.

**What it costs a program.** A call that waits for the lock gets it, and no lock is ever held twice. Only one that does not wait can be refused needlessly. An explicit unlock has no such delay.

**Test.** `outside/lock_outlives_its_close.py`, which depends on a race.
