# L28: with no fault, a killed job's writes landed on its second run

**How it showed.** On links of 1 Gbit/s, a job wrote 100 MiB and was killed. Once it had ended, another node saved the same file. A second later the file held the killed job's bytes, in three runs of three.
Stores to a mapping did the same.

**Cause.** The cure for [L5](L5-killed-jobs-come-back.md) drops a killed program's writes only when its node's lease ends. But the program was let go after 250 ms, and its writes were then saved for as long as the lease lasted:
a second or more on a busy link, or hours while their shard had no majority.

**Fix** (`client/writer/killed.rs`). A killed program now waits in its `close` for as long as its writes are being saved. It must stay killable, so it is let go once the lease has lapsed, or none of the file's commits has succeeded for 5 s.
What it leaves then is *forsaken*. Such writes are committed only if the file still has the version that their node last saw (`Write::ExpectVersion`), and are otherwise dropped and recorded, as in L5. A commit that was sent without that
condition is withdrawn, and so is one for a synchronous write or `fallocate` in which the program was killed. Forsaken stores that have been overtaken go by the rules for [late stores](L23-killed-programs-stores.md).

A scheduler kills a job's whole group of processes, and waits only for the first, which may be a shell that ends at once. So before a file is truncated, or gets a new writer, its manager also has the other listed writers
save or forsake what killed programs have left (`manager/killed_writers.rs`).

Dropping all that is left was tried first. It loses writes that harm nobody, as when the council is away for a few seconds, and a database's writer that is killed under its lock needs them all.

**Tests.** `writes/killed_on_a_slow_link.py` shows all five of its ways without the fix. `killed.rs` in `protocol/client` has a shard that loses its majority while the writer keeps its lease, and fails without the condition.

**Cost** (reasoned). A killed program with unsaved writes takes as long to end as one that exits. On a machine that is cut off it takes up to 2 s, and for a shard that is down up to 5 s, where it took 250 ms.
After such a standstill, any other change to the file costs the killed program its writes, even a `chmod` or an append to a shared log. A truncation or a first write waits one more round trip if other nodes are listed as the file's writers, and up to 2 s if one of them has just died.
**Format.** Wire: `Write::ExpectVersion` and `SaveAbandoned`.

## What is left
A commit that had been sent before the standstill can still arrive late, under the same lease, as any call of a killed program can. Only waiting for its answer would rule that out, and then the program could not be killed.
A killed child that has yet to end is not waited for by a node that is listed already, nor by one that writes in place beside over four other writers. It is then one more of the file's concurrent writers.
