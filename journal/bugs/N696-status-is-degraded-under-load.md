# N696: status says `degraded` under plain load

Found by an independent run of 600 nodes with uneven traffic, at 40c8c4e3. **A rare form is still open.**

**How it showed.** With every node up, status reported reduced redundancy for much of the run. On 20 nodes with busy links of 20 to 200 Mbit/s, it did so in 28% to 53% of its answers. Overloaded cores alone gave 2% at most.

**Was it false?** That came first, since to stop counting a true shortage would break P15. In eight traced runs with some 10,000 stripes, no save was confirmed with fewer than ten fragments on ten disks.
`Log::spread` has one way to confirm a stripe with a fragment on no disk, for a store that it cannot go round (K7). The new meter `log_stripes_saved_short` counts those, and stayed at 0 in every run of the case. That way still counts at once, before the save returns.

**Cause.** One count on any node makes the cluster `degraded`, and three places counted what they could not judge:
- The stores of a stripe ask each other 5 s after their own fragment has come (`repair/neighbours.rs`). A save that was not yet confirmed counted, and so did a question that got no answer in 2 s. That was 32 of 38 reports.
- A keeper counted its own sound copy, and then raised a reminder for all ten fragments (`repair/strays.rs`).
- The writer counted a kept fragment after 2 s, and had it rebuilt if it had no memory to go on sending it (`log/spread.rs`).

**Fix.** Only the writer knows whether a save is confirmed and who keeps what, so while its lease lasts, it alone counts.

| The late fragment | Who counts it, and from when |
|---|---|
| Is on no disk (K7) | The writer, at once, as before. |
| Is kept, and the keeper's lease ends | The writer, at once. The keeper may come back with an empty disk. |
| Its writer's lease ends | The two neighbours, at once, as before. They now go on watching until they have seen it. |
| Is kept, and a store of its group is down | The keeper, as before. |
| Has not arrived after 25 s | The keeper, and the neighbours if the segment is in a file. |
| Is of a save that is under way | Nobody, however long that takes. |

The case went from 49 false answers of 128 to none of 126, and none of 127. Four fragments were rebuilt needlessly before, and none now.

**What is left.** Of 50 runs on four overloaded cores, 44 had no such answer, two had one or two, and four showed the bug, in 41 to 92 of about 124. In all four, nodes had taken their full links for bad paths, which is a false `degraded` of its own, and gone round them.
With all 20 nodes on one core, one run of two showed it, with no stripe saved short, none left to repair by its writer, and one fragment rebuilt. So the verdict is still false there.
The likely cause was not traced: a keeper hands its copy in as background traffic, which a full link starves, and after 25 s it counts. The next thing to try is to count a kept copy only once its store has refused it, and to have the neighbours ask the keepers before they count.
So the case stays `open`, although it passes nine times in ten.

**Cost.** A fragment that its keeper cannot hand in is rebuilt after 25 to 35 s instead of about 5. It is on a disk meanwhile. A keeper that restarts counts its copies again until they are handed in, as before.

**Not taken.** The prototype let neighbours give up waiting after five looks, which a save over a slow link outlasts, and left a kept fragment to its keeper even if that died.
To ask all possible keepers would need no timer. But an answer that is late under load must then count as missing, which is the bug again.

**Tests.** The last five of `late_fragments.rs`, which include the deaths of the writer, the keeper and both; K7's test in `saves.rs`; and the case `status_is_degraded_under_load.py`.
