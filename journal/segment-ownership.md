# A segment belongs to one shard, and a group is wider than a stripe

Both change the starting design. Both come from arithmetic done before any code, so the figures here are derived, not measured.

## One shard for each segment
**The problem.** In the starting design a segment may hold bytes of any files. So it needs a summary, a keeper that collects
hints of what has died, and the committed word of *several* managers before it is freed.

**What we noticed.** `close` saves, a flush never extends an old segment, and large files get segments of their own. So a segment
that a user writes nearly always holds one file's bytes anyway. Only the cleaner mixes files, and it can choose which.

**Chosen.** A segment's address names the one shard that may point to it. That shard counts its live bytes exactly, in the same
entry that moves the pointers, and keeps a way back from each live piece to its file.
- No summaries, hints or keepers. A deleted file's segments are known to be dead in the entry that deletes it.
- The fence is one watermark for each writer node in one shard.
- A move is a compare-and-swap by construction: it repoints whatever still points at the old address.

**The price.** Two more records for each extent. Small files of different shards are never packed together. And no one node sees all
candidates for cleaning, so shards must agree on how hard to clean by way of the cluster's free space.

## Twelve slots for ten fragments
**The problem.** With groups exactly one stripe wide, a dead node leaves every group that it is in without a spare parity. At 24
nodes that is 10/24 of all groups. Writers must either use them, and be one slow node from a stall, or avoid them, and pile onto
the rest.

**Chosen.** A segment records which slots it uses. A writer leaves out two of twelve, so it can go round a member that is dead, slow
or full at no cost in parity. The same mask gives 1+2 for short segments, and lets a group made in a three-node cluster be widened in
place, so there are no obsolete groups to drain.

## Sixteen groups a node, not four
With four, one slot is a quarter of a node's data: 21% of a disk that is 85% full. No survivor, with 15% free, could take it over, so
repair could not finish at the fill that we promise to run at. With sixteen, a slot is 5%.

That costs copysets. At 600 nodes, the chance that three nodes lost at the same moment share a group rises from about 0.08% (240 groups
of 10) to about 0.5% (800 groups of 12). In return a lost node is rebuilt by sixteen nodes instead of four, which shortens the time in
which further losses matter.
