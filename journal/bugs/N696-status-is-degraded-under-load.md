# N696: status says `degraded` under plain load

Found by an independent run of 600 nodes with uneven traffic, at 40c8c4e3. **It is open.**

**How it shows.** With every node up, status reported reduced redundancy for much of the run. On 20 nodes with busy links of 20 to 200 Mbit/s, it does so in 28% to 53% of its answers. Overloaded cores alone gave 2% at most.

The verdict is almost surely false. In eight traced runs with some 10,000 stripes, no save was confirmed with fewer than ten fragments on ten disks. A late fragment was always on the disk of a node that kept it, and its own store had it within 2.1 s, but for ten that were left to repair. The records of the 600 nodes cannot tell a false report from a true one.

**Cause.** One count on any node makes the cluster `degraded` (`council/health.rs`), and these are counted:
- Fragments of saves that are not yet confirmed, 5 s after their first (`repair/neighbours.rs`). That was 32 of 38 reports.
- A sound copy that another node keeps, which then raises a reminder for all ten fragments (`repair/strays.rs`).
- Each of those several times, for up to 9 s: as a reminder, a handover, a suspect and a debt.

**Proposed cure.** A kept copy does not count, and neighbours look again for up to 25 s while the writer lives. In a prototype, which was not committed, that took the false answers from 36 of 130 to none. No fault was tested. A meter of the stripes that are saved short would let the next large run tell true from false.

**Test.** The case `status_is_degraded_under_load.py`.
