# N212: a lost lock's child stored through a stranger's descriptor

**Who found it.** An independent audit of the manual's limits. It had been [called a limit](../lock-holders.md#what-linux-hides-n212), with no test.

**How it showed.** A stranger sends a file's descriptor to the child of a lock's holder, which maps it. The lock is lost, and its next holder saves the file. Once the stranger has read that save, the child stores over it, with no error.

**Cause.** A write-back names no process, so stores were judged by the openers of the file's handles, and by the lock's taker and its ancestors. Nobody looked downwards.

**Fix** (`fs/session/borrowers.rs`). While a lock is lost or in doubt, the descendants of its taker and opener are looked into before each batch of stores is merged. One look serves all files, and counts only if it has begun after the stores.
If one of them has the file open for reading and writing, or mapped for storing, its stores are dropped as a holder's are. Two more steps close the gaps:
- A child that has unmapped the file is in its `close` when the stores are saved. So the caller of each `close` and `fsync` is judged too.
- One that has closed the descriptor long ago can store and exit, and then has no memory to look at. So there is one look as the lock is lost, and what it finds lasts for as long as that lock and the handle do.

The earlier objection to reading `maps` was that it can wait for a stranger's `munmap`, or let a stranger's exit go early. Only holders are read here, and their stores are dropped anyway.

| Weighed | Why not |
|---|---|
| While a lock is lost, drop the stores to any file that has changed since | A file's stamp does not say who has changed it, so each job's second `msync` would fail. A daemon can keep a lost lock for days. |
| The same, for other machines' changes alone | Jobs that fill their own parts of one array would still fail. Nothing tells of a change from before the file was opened here. |
| Have the manager check the stored bytes, as after an absence | It records saves only while this node is listed as a writer. |

**Cost** (reasoned). Nothing while all locks are sound. Otherwise each batch of stores waits for one reading of the holders' `fd` and `maps`, and a `close` or `fsync` through `O_RDWR` by another thread than the opener for one look at its caller.
A holder that is stuck in `munmap` or `execve` makes that 2 s, and delays the verdict on a lost lock as long. If it is still stuck once the lock is lost, its user's stores are dropped, with an error.

**What is left** is N1080, which `orphan_unmaps` shows. A holder that descends from neither taker nor opener, such as an orphan, is found only by its `close` or `fsync` after the absence. If it has closed the stranger's descriptor before, and Linux writes its page back unasked, the store is saved. Finding it would take a search of every process's descriptors for the lock's, which was not tried.

**Tests.** `outside/borrowed_mapping.py`, whose four ways all show without the fix, and whose `bystander` must keep its store. Three tests in `jobs.rs` of the client.
