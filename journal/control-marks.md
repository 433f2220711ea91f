# Control packets are marked, so that they can pass queued reads

**This code has been compiled, but neither its test nor the rig's `--priority` has run.** In a prototype, such a mark took the save p99 from 98-100 ms to 91-92, and raised throughput by 8%.

The mark is DSCP AF22, which also has the bit by which Linux's own queues go. It gains nothing unless the switch honours it.
The rig's `--priority` uses `pfifo_fast`, since our kernel has no `prio`. That also changes the queue's length, so compare both builds with it.

Left to do: time it, check that the tests of a sick or lagging link still work with marked pings, and tell operators of the mark.
