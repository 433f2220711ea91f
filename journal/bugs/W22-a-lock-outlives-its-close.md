# W22: a lock outlived the `close` that gave it up

**Found by** the differential test, once its allowances had been narrowed (T3).

**How it showed.** The differential test used to repeat any refused lock call for 10 s after a `close`. With that allowance narrowed to its sentence, which spoke of `flock` alone, seeds 60028 and 60033 failed:
an open-file-description lock was still in another machine's way 3 ms after its `close` had returned. On a very busy host, 17 of 100 immediate tries were refused, for each kind of lock.

**Cause.** Such a lock belongs to an open file, which several descriptors and mappings may share. `close` waits for a `FLUSH`, but that does not say whether the descriptor was the last.
Only `RELEASE` does, and Linux queues it without waiting for an answer.

**Fix.** The holder's node cannot make `close` wait, so the other caller waits instead. Before a call that does not wait is refused, or `F_GETLK` names a lock, each node that is in the way is asked to finish its closes (`client/locks/closes.rs`).
That node waits until its kernel's queue has been empty, and each thread that reads it has handed over what it had (`fuse/intake.rs`). It answers once the handles that were released have given up their locks. The call is then made again.

**Tests.** `outside/lock_outlives_its_close.py`, which needs a race to fail, and `a_lock_that_has_gone_with_its_handle_refuses_nobody_while_its_holders_files_are_saved` in the client's `holders.rs`, which does not.

**Cost** (reasoned). A refusal takes three more round trips, and up to 2 s if the holder's node has just fallen silent. A call that does not wait for locks does wait while a holder that has closed its lock saves its files. Formats: the request `FinishCloses`.

## What is left
| Form | |
|---|---|
| The kernel holds a `RELEASE` back while 128 background requests are under way (`flush_bg_queue`), or its queue is never empty for a second | Not tried. The node could also wait until it has answered enough of those. |
| The holder's node does not answer | Forced. Nobody else can know whether it has closed the file, and to wait for its lease would hold up every true refusal as well. Such a lock goes when the lease ends. |

## Review
On five real nodes of a very busy host, a refusal took 14 ms. With 32 programs on four machines polling without rest, it took 0.1 s, also while 24 more kept the holder's kernel busy.
The holder's own saves then ran at two fifths of their rate, on cores shared with the pollers, and it kept its lease. With the holder's node stopped, the first refusal took 0.4 s, and the later ones 25 ms at most.
`outside/lock_closed_on_a_silent_node.py` shows the form with a silent node, and is expected to fail.
