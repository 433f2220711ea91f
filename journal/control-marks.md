# Control packets are marked, so that they can pass queued reads

## The problem
What a node has asked to read waits at its port of the switch. A round to a manager crosses such a port up to three times, and a save has three rounds ([saves.md](saves.md)).

## The mark
Datagrams and control connections are marked DSCP AF22, which also has the bit by which Linux's own queues go. It gains nothing unless the switch honours it.
The rig's `--priority` models one that does. It uses `pfifo_fast`, since our kernel has no `prio`. That also changes the queue's length, so compare both builds with it.

In a prototype with a write-back cache, such a mark took the save p99 from 98-100 ms to 91-92, and raised throughput by 8%.

With [escorts](escorts.md), at `scripts/bench-saves calm --seconds 5`, three runs each in turn. Both rows are marked, so they differ in the switch, and its queue's length too.

| | Save p50, ms | p99 | p99 in large calls | Pack p99, s | Read, MB/s |
|---|---|---|---|---|---|
| A switch that ignores the mark | 82, 82, 84 | 114, 119, 114 | 92, 92, 89 | 2.9, 2.6, 2.7 | 1,246, 1,296, 1,308 |
| One that honours it | 81, 80, 81 | 122, 113, 114 | 86, 81, 89 | 2.4, 2.5, 2.6 | 1,438, 1,399, 1,365 |

So reading gains 4 to 15%, and the median save 2 ms. The p99 does not move, since small calls still set it.

A leader gives way when its lease's round trips lag. Behind such a switch, a link that is merely full no longer makes them lag, and no longer delays that leader's commits either.
