# Leases: who decides that a node is dead, and how fast

A dead node's lease sets the stall after a death: managers cannot change what it holds tokens on, and its shards are not
re-elected unprompted, until the lease has ended. Ending a healthy node's lease is the opposite failure: it drops all its
tokens and may lose its locks. The safety rules were given (a majority of the seats grants; two committed steps; a
restarted seat has just granted everything; a change of seats waits out the old ones). What follows is what they left open.
Everything here is reasoned, except in the last two sections.

## When the first step is taken
- *Early, after about 1.2 s of silence,* so that the second step can follow the moment the grants run out. It saves one
  commit, a few milliseconds, and turns every pause of 1.2 to 2 s from a lapse into a loss. Rejected.
- **When a majority's grants have already run out.** For a dead node the second step then follows at once.

The chair's own silence is no evidence: a node cut off from the chair alone still has a majority. So the chair only
suspects, and asks the seats how long their grants have left. No clock of the chair's is used in either step.

## A node that can send but not hear
Its renewals arrive, so the seats would grant for ever, while it has no valid lease and keeps its duties.
- *The holder says how long its lease has been lapsed, and the chair ends it after 2 s of that.* Grants go on until the
  first step, so the end comes two terms after the cut: about 4.4 s.
- **A holder asks for a grant only if a majority has answered it within the last second;** otherwise it asks only for an
  answer, and asks for the grant as soon as it has one. Grants stop 1 s after the cut. The seats need no second kind of
  state, and the same rule ends a node that reaches only a minority. It costs a resumed node one more round trip.

## A hiccup of the council, against the death of its chair
Both show as "a new chair, and leases that have run out". The first must end nothing; the second must end the old chair's
lease without delay. A grace period for each new chair would have added 6 s to the stall in the worst case that we care about.
Instead each seat is a holder too, and knows from its own renewals whether a majority of the seats has been answering
without a gap. Only such a *steady* seat's testimony can start an ending. The chair's death leaves the other four steady.
The seats also notice from their renewals that no answer has come from a chair for 0.7 s, and start the election then, so it
is over before the lease runs out.

## A restarted seat
"It has just granted everything" covers its old grants, but not its old promises: it may have testified that it had stopped
granting a lease, and come back with a map in which that lease is live. With two seats that never heard, that is a majority.
So a seat grants nothing until its map has reached the epoch of its own new lease, which was committed after the restart. It
may testify at once, which a cold start with a changed address needs.

## A restarted node does not wait for its old lease
Whoever enrols from the address of the last lease has outlived its holder, so the new lease begins in one commit. A request
names the epoch that it replaces, or one that was delayed past its process's death would end its successor's lease. From
another address the two steps are taken, because the old holder may be a running copy of the same disk; whichever of the
two loses stops with a clear message.

## Telling everybody
Answers to renewals carry the map's version, and the deltas if they fit in the datagram, so small changes need no
connection. That alone would add up to 400 ms to each death, so the chair also sends the latest deltas to every node when a
lease ends: N datagrams for each death, paced when many stop together.

## A lease that waits for no connection
Renewals have always gone by datagram. But three things that a lease depends on did not, and on a full link or machine a connection can stall for
longer than a term. Each has a test in `node/tests/simulated/leases.rs` that failed before.

| What waited for a connection | Now |
|---|---|
| A new node began to renew only once it had fetched its first map. | It renews with the seats in its address book, which it has from its first greeting. |
| Only the map named new seats, so a node that could not fetch it renewed with the old ones. | An answer that cannot carry the missing deltas carries the seats and their addresses. |
| The word that a lease had begun. It sat behind other nodes' maps, most likely in TCP's retries. | A call to the chair that is slow is also made by datagram (`Rpc::call_urgently`). |

| Leases lost in founding, at 100 Mbit/s | 600 nodes | 1,000 nodes |
|---|---|---|
| Before | 9 | 138 |
| With the first two (24 shared cores) | | 12 |
| With all three | 0 | 0, 0 |

Each figure is one run. The founder still sends most of the first maps itself, so founding 1,000 nodes on such links takes 50 to 60 s.

## A holder that is slow, against one that is deaf
A manager has the lease of a holder ended if it answers no recall. At 1,000 nodes that struck healthy nodes.

My first guess was the old one: a starved thread of control messages. So a slow recall now goes by datagram too. That is needed, and has its test.
But with it, managers still accused a node in 4 of 12 peaks. In the two cases whose logs I saw whole, it was alive and had not been short of datagrams.

The fault was in the asking. Each copy of a recall was given one second, and a late answer was thrown away. Some recalls start their work in
the kernel anew with each copy, so a holder that needed over a second each time could never answer. (That is by reading; I did not catch which recall it was.)
Now the first copy is given 15 s, for as long as the holder answers probes.

| The holder | Its lease is ended after | Before |
|---|---|---|
| renews, but answers no probe, and no seat can reach it | about 4 s | the same |
| answers probes, and its kernel never forgets | about 22 s | about 10 s |

Ten peaks at 1,000 nodes then had no accusation. But a holder that is truly stuck now holds up a change for longer. That costs time, where a wrong accusation cost a program its locks.
