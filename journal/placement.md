# Placement: an explicit map, changed a step at a time

## A table, not a hash
Consistent hashing would need no table, but it moves duties the moment membership changes, and cannot say "this slot is
still being filled from that node". The table is small (4,000 shards and 1,334 groups at 1,000 nodes) and travels as
deltas. Placement is a pure function from a map to its next step, so tests run it to its end on any shape of cluster.

## One node stays out of every group
With groups as wide as a small cluster, a lost node's slots have no heir, and a cluster of up to 12 nodes could never
return to full redundancy without rewriting every stripe. So a group has min(12, N - 1) slots, and 3 at three nodes. By
arithmetic that costs 3x instead of 2x the user's bytes at four nodes, 2x instead of 1.67x at five, 1.29x instead of 1.25x
at ten, and nothing from eleven. A second loss in a small cluster has no heir, and does mean rewriting
([room.md](room.md)).

## Zones against shares
"No two in one zone" alone puts the only node of its zone into every set. The aims are therefore ordered: nobody over 1.5
times their share; then zones; then even loads. A move must serve one aim and harm no earlier one, which is also why it ends.

## Where new nodes get their slots
An empty cluster should move little, so new groups go to the least loaded nodes, which are the new ones. A cluster with
data must give new nodes their share of the *old* groups. The first attempt spread the new groups over all nodes and let
balancing do the rest. Its tests failed both ways: after doubling 24 nodes, the new half held 126 of the 384 old slots
(33%), because balancing counts an empty slot like a full one; and a single join moved up to 24 slots for a share of 16.
Balancing the old groups first, and adding groups only once that is done, is simpler and passes both.

## Crowds
Placing nodes one by one moves about 15 slots and 16 replicas for each. So growth waits until joins have paused (0.4 s, and
4 ms more for each member; 30 s at most), and new shards are founded directly on their final replicas. Growing from 3
nodes to 1,000 at once moves under 50 slots and 200 replicas, which a test holds. Replacing lost nodes never waits for this.

## When not to replace
A node is waited for five minutes. Where a group has exactly two members down, or a shard two replicas, one of them is
replaced after 5 s, except in the first minutes after a restart of the chair, which may have been a cold start. With more than a
third of the nodes down nobody is declared lost: that is an outage, and the rest could not hold their data.
A shard without a quorum keeps its replicas in the map, since clients must still find those who have its state.
