# Telling a starved machine from a sick link

## The problem
With 1,000 nodes on 32 cores, the test of links quarantined healthy nodes, and one run never recovered ([quiet-host-stalls.md](quiet-host-stalls.md)).
The same happens on a small scale. Sixty nodes of a development build on one core never finished forming a cluster: in 200 s they logged 109 findings of
stalled connections, 6 of hung disks, and 4 quarantines. In the simulator, `--nodes 3 --stragglers 3000 --seed 3116105` cost a healthy node its lock.

There were three separate faults.
1. **The test compared unlike things.** Pings were answered by an urgent thread, and the test's message by an ordinary one, at both ends. On a full machine the
   first takes milliseconds and the second takes seconds, which is exactly what a firewall looks like.
2. **A verdict rested on one connection for each witness.** Whatever held up an earlier message on that connection held up the test. That was the seed's cause.
3. **The test fed the overload.** A slow test sent 400 pings a second as urgent work, however slow the answers were, and began again 250 ms after it ended.

## Options
| Option | Verdict |
|---|---|
| Wait in each round for the local thread that serves connections. | It says nothing of the witness's thread, and under a general overload all witnesses are starved too. Not built. |
| Make that thread urgent. | Tried earlier, and it cost leases ([scale.md](scale.md)). |
| Read `TCP_INFO` of the existing connection, and blame the link only for retransmissions. | The evidence is right, but a starved thread has to write the message first, and owns the socket. A machine that is both busy and sick would be found late. Not built. |
| Send large datagrams. | It finds a wrong MTU, but not a firewall that blocks TCP. Not built. |
| **Open a new connection, write 10 KiB, and ask the kernel whether they were acknowledged.** | Chosen. The peer's kernel accepts and acknowledges without any thread of the peer's. The witness is asked by datagram to do the same in the other direction. A new connection is opened every fifth round until one passes. |

The test no longer shows that a node's own threads move messages. That is deliberate: such a node is slow, and its callers already go round it.

Loss has a similar trap. A starved process lets its socket overflow, and the pings that are dropped there look like a bad cable. So each answer to a ping carries the
kernel's count of drops on that socket, and a witness has no opinion if its count or the tester's own has moved.

The test of disks had the first fault too, since fragments are written by ordinary threads. A look at a stuck lane is now followed by an empty job for an ordinary thread,
and the next look waits for that job.

A manager whose read of metadata had waited 3 s gave up its shards unless its peers' *syncs* were slow too. Where all reads were slow, shards went round and round.
It now first asks its witnesses to wait for their own reads, and stays unless one answers within a second. The test of that had passed only while no read happened to take 3 s.
Its failure also showed that a new manager opened its table under the node's lock, which can read the disk. The job that fetches the rows now does that.

## At 1,000 nodes
Six runs of `scripts/scale --nodes 1000 --cache 16MiB deaths` with the new test of links quarantined no node, none collapsed, and the checker found no violation. Three of them still failed, because healthy
nodes lost their leases to stalls of whole processes. [connection-cost.md](connection-cost.md) has their figures. The doubling of patience below came after those runs.

With eight real nodes, the longest call on another node was 2.4 s with large packets lost, 3.0 s with 30% loss and 3.0 s with no TCP. With the council's leader as the victim it was 3.5, 1.9 and 1.6 s.

A later run took **5.67 s** with large packets lost, on a node that had been cut off until 2.6 s before. It took 3.3 s to find its sickness. The gap after a clean test was four times that test's length,
and a test that spans the end of a cut is long. The pace of the rounds, below, makes that rule needless, so it is gone. A simulated test shows the delay and its cure; that the real run took this path is an inference.

## The test must not add to an overload
With only the kernel's connections, the sixty nodes logged no finding at all, but the threads for datagrams still took 77% of the core. So a round of pings now lasts
twice as long as the fastest ping took, and doubles while nothing is answered. Every other interval of the test is a number of rounds. On a quiet network nothing changes;
on that core a node sent 5 pings a second.

## Nor must elections
Those sixty nodes still did not finish forming, and at times thirty did not either. Their logs showed 40 elections a second. Elections and probes travel as urgent datagrams, and took
four fifths of the core, so the threads for connections got 1% of it. Each new leader then heard no answer to its ordinary mail for 3 s, and stepped down. Once begun, that needed no other load.

A node whose patience with a live peer runs out repeatedly now doubles it, up to 24 s, until it has been calm for 40 s (`replica/patience.rs`). The first two waits are 3 s as before, so one bad peer costs no
more than it did. A leader also probes a follower that has answered probes only every sixth beat. Sending a stalled leader's mail by datagram was the alternative, but it would add to the urgent work that is the cause.

| | Fixed patience | Doubling |
|---|---|---|
| Elections in 90 s, simulated, with one busy shard and every connection held up by 2.4 s each way | 22 | 3 |
| Seconds to form 30 nodes on one core, which 60 spinning programs share for the first 15; 20; 20 s | 44; 37; 12 | 20; 26; 20 |

The second row is from a development build on a host that was busy with other work, and is rough. In the run of 12 s the storm never began. Sixty nodes on one core were not tried again.

## Nor must the reaction
A node that finds its link sick hands over its leaderships and takes no new lease, without waiting for the council. Stalled connections can no longer be an effect of load,
so that stays. But a congested network does lose packets on every path. The chair therefore says in each renewal whether sickness is widespread, by the same bound that limits
quarantines. While it is, a node that only loses packets carries on as a healthy one, and tests its link as seldom.
