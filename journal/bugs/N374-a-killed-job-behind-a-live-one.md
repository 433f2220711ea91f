# N374: a killed job that waited behind a live one landed on a later save

**Found by** [a check under faults](../promise-checks.md#after-the-last-cures), once. Its records were gone before anybody traced it.

## What the record can have been
A job began a save 44 ms into its node's silence, and was killed there. Another machine saved the file, and after the node's return the file had the job's version.

A job that is killed in its `open` never writes, so no late request can give its *whole* version. But that recorder lets a child make a quarter of such saves, and kills only the parent.
The child lives, and its save then rightly ends last. That fits every figure of the record, but is no proof.

So every way of saving was tried on the code of that day: by `write`, `sendfile`, stores and `fallocate`, through both kinds of handle, to old files and new ones, with the silence beginning at each of five steps, by a pause, a cut and a crash.
None of 231 killed jobs changed the later save. All twelve whose child was left alive showed the symptom.

## The loss that was there
Reading how a kill is noticed showed a gap. The mount looks at a caller when it takes a request from the keeper, when Linux reports a signal, and every 250 ms. A request that comes straight from the kernel began at once.
That is harmless if the request is as young as its call. But no signal ends a wait for an inode's lock (N181). A killed job behind a live program's call gets the lock only when the node is back, and sends its request then.
Linux takes the request back for `SIGKILL` if the node has not read it yet, and for `SIGXCPU` or `SIGQUIT` not even then. Its report of the signal follows the request, which is too late.

`writes/killed_behind_a_live_call.py` forces that. 14 of its 36 saves were harmed. The former mount had had [the same bug](N95-a-signalled-job-overwrote-a-save.md), and its cure went with it.

## Options
| Option | Verdict |
|---|---|
| Look at every caller as its request arrives | It made a small append take 130 µs for 75 on the former mount. And a request that then waits is still left to a race between the report and the new lease. |
| Look only for a while after a lapse | Nothing bounds when the request comes. |
| Look at each thread once under each lease | Built first, and never committed. It keeps the promise about leases, but the live call can also wait under one lease while another machine saves. |
| **Look in the step in which a change is sent. For a buffered write, once for each grant of the file's token.** | Chosen (`fs/session/kills.rs`). No other machine can replace a byte while that token is held. |

**Cost** (reasoned). One read of `/proc` beside each change that takes a commit anyway, and one for each thread's first write under a token.

**Tests.** That script. `kills.rs` in the client's tests has eight calls, each arriving during an absence, after one and with none. The planted bug is `writers-are-looked-at-once`.
