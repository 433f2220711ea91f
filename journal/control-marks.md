# Control packets are marked, so that they can pass queued reads

## The problem
What a node has asked to read waits at its port of the switch. A round to a manager crosses such a port up to three times, and a save has three rounds ([saves.md](saves.md)).

## The mark
Datagrams and control connections are marked DSCP AF22, which also has the bit by which Linux's own queues go. It gains nothing unless the switch honours it.
The rig's `--priority` models one that does. It uses `pfifo_fast`, since our kernel has no `prio`. That also changes the queue's length, so compare both builds with it.

In a prototype with a write-back cache, such a mark took the save p99 from 98-100 ms to 91-92, and raised throughput by 8%.

A leader gives way when its lease's round trips lag. Behind such a switch, a link that is merely full no longer makes them lag, and no longer delays that leader's commits either.
