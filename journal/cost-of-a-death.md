# What a death costs the saves that do not need the victim, and a shorter lease

The targets were that a save which needs nothing of the victim loses at most 200 ms in the worst of ten runs, and that one which needs it waits 1 s, not 2. **Neither is reached.**
All figures are from development builds on a host at a load of 100 to 200 on 32 cores, and are rough.

## The wait of 2.2 s
[failover.md](failover.md) left it untraced. Six runs of `scripts/bench-peak --plain --probe --fault cut --nodes 36 --link 40mbit --save-size 2MB --pack-size 16MB`, with `LARKFS_LOG=debug`, show it once:
a create in a shard that the victim did not manage took 2.19 s, where the other five runs had 0.13 to 0.22 s.

That shard had been passed from one healthy node to another just as the victim was cut off. A shard moves by choice only once everybody on its roll has answered, but the new manager must then call
the roll again. A node that dies between the two keeps the shard waiting for its lease. Each run had 25 to 40 moves. Managers give shards away when their links lag, as every reader's does at the peak.

| Option | Verdict |
|---|---|
| **A manager that has given a shard away takes it back only once its link has been quick for 10 s.** | Built. It used to take it back after 30 s, and then give it away again. In the simulator, a manager behind a slow link now causes no further move in 100 s. So a long peak has fewer moves to meet a death, but its first 30 s have as many as before. |
| The old manager recalls all tokens, stops answering, and vouches for that in its last entry. The new one then calls no roll. | This closes the gap. But the roll call also renews the tokens of mapped and open files, and it is what makes reads safe without a quorum, so `lab/model` would have to cover it first. Not built. |
| Idle nodes are asked to leave the roll before a move. | It uses what exists, and leaves only nodes that are using the shard at that moment. But a move of a top directory's shard would cost hundreds of commits and connections, where it now costs datagrams. Not built. |

## A lease of one second
`5ef2b54` has it, and the next commit takes it out. (`7c4347c` is a first try that does not build.) The mount's times had to be halved with it.

The failovers are `scripts/bench-peak --plain --probe --fault cut --nodes 12 --link 100mbit`. The busy machines are `scripts/scale --nodes 48 peak` on four cores, which 64 spinning programs shared. The two builds ran in turn.

| Three runs each | 2 s (kept) | 1 s |
|---|---|---|
| Slowest create in the victim's shards, s | 2.23, 2.42, 2.42 | 1.28, 1.73, 1.15 |
| Busy machines: leases lapsed or lost | 0, 0, 0 | 0, 0, 0 |
| ... the slowest renewal was under, ms | 262, 65, 262 | 262, 65, 524 |
| ... renewals answered by all seats, thousands | 38, 30, 39 | 73, 68, 73 |

So the shorter lease gains nearly a second, and machines that merely render did not lose it in these short runs. It was still not kept.
- A lease of 1 s is lost after a stall of 0.8 s, and one renewal here took over 0.26 s. At 1,000 nodes, one run had 763 renewals of over half a second, and healthy nodes still lose the lease of 2 s now and then
  ([connection-cost.md](connection-cost.md)). A lost lease costs a program its locks, and a death costs one or two saves a second more.
- The kernel's pages must be dropped before a lease lapses. The time for that falls from 300 ms to 150, and so does the amount of mapped data for which that promise holds.
- A seat's work doubles, from 8% of a core at 1,000 nodes.
