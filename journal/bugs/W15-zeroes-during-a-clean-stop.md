# W15: `sendfile` gave zeroes during a clean stop

**Found by** the third outside check of the promises.

**How it showed.** One machine appended to a file and sent it, another truncated it, and the first one's node was stopped. In the first stop, a copy of 12,288 bytes succeeded with 1,036 zeroes that nobody had written.

**Cause.** A stop begins by taking the mount off its directory, and the guard reached inodes through that directory. So it could no longer lower the kernel's size of a file.
A fill that found the end of the file was then answered all the same, in the hope that the kernel would take the end from it. The kernel does not if a write has touched the inode meanwhile, and the padding passed for contents.

**Fix.** The guard's way into the mount no longer depends on the directory ([W8](W8-detached-mounts.md)). Where it still fails, as on a node that is not root, the fill fails with `EIO`.

**Tests.** `outside/zeroes_at_a_stop.py`: zeroes in the first stop before, and none in 33 stops after.

**Cost** (reasoned). On a node that is not root, such a copy fails a moment before the stop would have failed it anyway. No format changes.

## Other ways to zeroes
Before a file grows, the node waits for the threads that may still hold its padded page, or may still clear its end ([sizes-and-pages.md](../sizes-and-pages.md)).

**A thread that gets no core** was given up after a second. It is now lent the highest ordinary priority after 250 ms, and waited for (`guard/drain.rs`, `Pages::await_trims`).
At a lapse it is lent that priority after 25 ms, and still given up after 100, because the files must be inflated before the lease ends.
No test fails without this: the window is a few instructions wide, and no scenario has ever hit it. `security/starved_change.py` checks that the wait stays short.
The cost is that a thread which a control group or a real-time program starves now delays other machines' appends to that file for as long as it starves.

**A sender that is related to no known reader** is still not waited for. Linux tells the node nothing of a `sendfile` that finds its pages, so the only way to find that thread is to look at the whole machine before each append.
Reading the state of 10,000 threads took 0.7 s, where the append takes 6 ms. Looking for the descriptor instead can deadlock: that look waits for an `exec`, whose closing of the file waits for the drop. Neither was built.

## Review
The unbounded wait let a user stall other machines. [S2](S2-kernel-timeouts.md#a-starved-reader) has the cure, and what is left.
The unrelated sender is not cured. It now has a test, `kernel/unrelated_sender.py`, which showed nothing in some 400 rounds: that kernel ran with `preempt=none`, so no thread lost its core at that place.
A look at every thread before each append would cure it, and was not built. Two other ways to zeroes were found and cured: see [W10](W10-failed-fills.md#review).

## What is left
- *The unrelated sender.* `filemap_splice_read` takes a reference to the page and then reads the size, with no lock and no request. So the node can neither refuse that call nor hear of it.
  Filling the padding first is impossible too, since `NOTIFY_STORE` raises the size before it copies. Only a look at every thread of the machine before each append is left, at 0.7 s for 10,000 threads. It has not been tried.
- *A sender that gets no core at a lapse.* The size must be raised before the lease ends, or other copies would stop short, so that wait cannot be longer.

## Every holder is now waited for
An audit of the limits found that the two timers were kept only for availability: a pipe can hold a page for ever, and looks just like a stalled reader. But a reader that has taken the page and not yet the size does not sleep in between, so it *wants a core*, and a pipe does not.

**Fix.** After a padded page has been dropped from under somebody, the node looks at the state of every thread. Of those that want a core and get none for 20 ms, it keeps the ones whose process has the file open. It lends them priority, and the size rises only once each has slept or run (`mount/linux/runners.rs`).
There is no limit on that wait. The search runs beside the 100 ms that were there already, and one search serves all files whose pages were dropped before it began. It reads `status`, `schedstat` and `fdinfo`, and not `stat`, which can wait for an `execve`.

Waiting for every stalled thread, whatever it has open, would be simpler. But one throttled container would then stop all logs. Searching descriptors first costs more, since renderers have thousands.

**Cost.** Growing a file whose last page is mapped elsewhere took 123 ms before and 148 ms after. Beside 2,000 more threads it took 127 and 151 ms. That is a release build against a development build, on a busy host. With many more threads the search outlasts the 100 ms. A growth whose last page can be evicted pays nothing.

**What is left** is in [the manual](../../docs/limits.md#a-stalled-reader-that-larkfs-cannot-find-can-get-zeroes).

**Tests.** `a_follower_that_stands_still_for_long_gets_no_zeroes` in `lab/kernel` failed before. The model is told who holds a page, so the search itself has only the unit tests in its file. `unrelated_sender.py` shows nothing on a kernel that does not preempt its own code, with the fix or without.
