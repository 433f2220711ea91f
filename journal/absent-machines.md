# Many machines off at once: futile repair, seats, and what status says

All real-time figures are from a busy host, and are rough.

## Repair that could not succeed
With a quarter of 48 nodes off, repair took 61% of every link without end, and restored nothing. An audit counted each silent node as a possible source, so it read
seven fragments of eight, failed, and began again three seconds later.

The listing already says how many fragments are within reach. A segment with too few is now *blocked*: it stays in the slot's debt, and nothing is read.
That alone was not enough. A reminder from a neighbour starts a rebuild with no listing (13 MB for 20 segments, in a test), and the listings themselves
are megabytes each in a real studio. So reminders consult the map first, and a blocked audit waits until one of the group's nodes comes or goes.

With 8 of 32 nodes off and links of 12.5 MB/s, the cluster rebuilt the 139 MB that it could. It then sent 0.3 MB/s in all, against 0.2 with all nodes up.

## Seats in a rolling reboot
A vacated seat went to the node that had been up longest, which is in the last wave. The table gives the share of waves that take three of the five seats, in a model with
six waves and 400 rounds. Five seats drawn afresh for each wave would give 1.8% at 24 nodes, and 3.3% at 120.

| A vacated seat goes to | 24 nodes, new order each round | 24, same order | 120, new order | 120, same order |
|---|---|---|---|---|
| the earliest to start (before) | 29% | 100% | 31% | 100% |
| a node drawn by lot | 9% | 13% | 14% | 20% |
| the latest to start | 2.8% | 20% | 4.6% | 20% |
| the latest to start that is a tenth of the order away from the other seats (chosen) | 2.9% | 0% | 5.4% | 0% |

We built the lot first, sure that it would give the odds of chance. It does not: a seat leaves a machine only when that machine's wave comes, so the waves still to come keep
collecting seats. Of six waves of four among 24 real nodes, three had lost the council. Now none did. Only asking the council before a reboot could rule it out.

## Status
- It said "36 of 36 up" with 12 off, because it left out every node that had been given up on. It now leaves out only those that nothing depends on, and lists them apart.
- It said `ok` while `df` showed 100%, on every node that was not itself being refused. `full` now also follows the figure that `df` shows.
- It said "healthy" while a replica never caught up, because the map was in order. Each Raft leader now reports a replica that is up but lacks an entry three seconds after its commit.
- It said `settling` for ever when a shard had no manager though the map showed a majority. After five seconds that is `unavailable`.
