# N176: after one fault, saves on crowded disks waited for over 5 s

Found by `larkfs-lab sim --lone-fault 8`: 12 of 1,000 seeds at `0b44131a`, and 1 at `200c5ebe`.

## Cause
We logged every look for room in the long saves. The disks were 104 to 128% full by the users' limit, since a node was away, and had 1 to 3% of garbage. Such a save should be refused after 2.2 s.
But the fix of [N4](N4-cold-start-erases-all-history.md) made a save wait whenever the count of garbage is not whole. After a fault, shards fail over, move when the node is given up, and move again when it returns.
So the count was seldom whole for eight seconds, and the saves waited until the node came back.

## Fix
While the count is not whole, the last whole one stands already. A save now goes by that, unless it is 15 s old or this node has never heard one, as after a cold start (`may_garbage_be_hidden` in `log/space.rs`).

A first form also waited if the node had deleted something since that count. Busy nodes always have, and 7 of 100 cramped seeds still failed.
