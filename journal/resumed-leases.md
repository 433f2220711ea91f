# A lock is not taken under a lease that is about to end

## The problem
Seats renew a lease without asking the chair. So after a pause of about one term, this can happen: the seats tell the chair that the lease has run out; the node
resumes, and they renew it; the chair's decision to end it is committed. The node has a valid lease for up to a term, and then loses it. Tokens and writes
survive that, but a lock does not. The differential test met this once. In the simulator it is met within a few pauses if a commit takes 50 ms.

## Options
| Option | Verdict |
|---|---|
| A seat that has said that a lease ran out stops renewing it. | It must be released from that if the majority disagreed. A timer leaves the race open on slow disks, and without one a lease can be neither renewed nor ended. Not built. |
| The chair takes back its first step if the lease was renewed meanwhile. | Recalls rely on that step being final ([expired-leases.md](expired-leases.md)). Not built. |
| A node gives up its lease after every lapse. | A short pause, or a hiccup of the council, would cost every lock. Not built. |
| **After a lapse, the next lock asks the chair to confirm the lease.** | Built. |

The chair discards the testimony that it asked for earlier, refuses complaints about that node for one term, and answers after a commit, which proves that it is still the chair.
If the lease is already ending, the lock is taken again under the next lease. The question comes after the lock is granted, so that a pause during the call is covered too.

Nothing else waits for this, and a node whose lease has not lapsed never asks. The test is in `protocol/node/tests/simulated/leases.rs`.
