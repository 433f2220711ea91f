# Leases: who decides that a node is dead, and how fast

A dead node's lease sets the stall after a death: managers cannot change what it holds tokens on, and its shards are not
re-elected unprompted, until the lease has ended. Ending a healthy node's lease is the opposite failure: it drops all its
tokens and may lose its locks. The safety rules were given (a majority of the seats grants; two committed steps; a
restarted seat has just granted everything; a change of seats waits out the old ones). What follows is what they left open.
Everything here is reasoned, except under "Measured".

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
