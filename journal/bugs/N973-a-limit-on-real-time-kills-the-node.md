# N973: small writes killed a node that had an `RLIMIT_RTTIME` of zero

Found by an independent test of the mount.

**How it showed.** Linux killed the node within 0.2 s of a run of small writes, in three runs of three. Limits of 5 and 200 ms did no harm.

**Cause.** The node looked at a writer's limit before [a loan](../escorts.md), and never at its own. One tick in a real-time thread then exceeded it.

**Fix.** Before a process of ours makes a thread real-time, it lifts its limit (`mount/linux/policy.rs`). If it may not, and the limit is under 100 ms, it does without, as in a container that forbids real time.

**Left.** A limit that somebody lowers later, while such a thread exists.

**Test.** `programs/small_writes_kill_a_limited_node.py`.
