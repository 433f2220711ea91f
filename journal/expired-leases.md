# A recall need not wait for the commit that ends a lease

**Problem.** With every sync taking 0.75 to 2.25 s, a manager is killed and another node makes a file. That must take under eight mean syncs,
or 12 s. The test tried six seeds. Of 400, three failed: 137, 181 and 284. [failover-under-load.md](failover-under-load.md) had recorded such a miss and left it.

**Cause.** The three seeds' logs show nothing wrong, only bad luck. The path was the lease's 2 s and then three commits in a row: the lease is
ending, the lease has ended, and the change itself. A commit takes up to two syncs, because its entry must wait for the sync that is under way. On these disks
the other groups' elections keep one under way all the time. So the bound was 2 + 3 × 4.5 s, and a tail over 12 s was certain. No tuning of the order
could remove it; a commit had to leave the path.

| Option | Verdict |
|---|---|
| Two syncs of the log in flight at once | It would win in the simulator, whose disks are infinitely parallel, and not on a disk that is really slow. Not built. |
| Commit the first step early, after 1.2 s of silence | It turns a short pause into a lost lease ([leases.md](leases.md)). Not built. |
| Seats pledge in memory to stop granting, so that one commit does | A new mechanism, with its own recovery when the chair dies. Not built. |
| **Announce the expiry before the second commit** | Built. |

**Why it is safe.** When the chair takes the second step, the first is committed, and a majority of the seats have said that they know of it and
that their grants have run out. From then on the holder cannot rely on the lease, whatever happens to the chair: no entry makes an ending lease live
again, a restarted seat grants nothing by an old map, and any later council comes after the first step in the log. The second commit only records this.
So the chair sends it out at once, as a hint that is always true. If the datagram is lost, the commit brings the same news.

Only recalls use the hint. Releasing locks, fencing a writer and rebuilding still follow the committed map.

| Seconds until the file is made | Median | 90% | 99% | Worst | Over 12 s |
|---|---|---|---|---|---|
| Before, 400 seeds | 8.4 | 9.5 | 11.7 | 12.6 | 3 |
| After, 3,000 seeds | 6.8 | 7.7 | 8.7 | 9.8 | 0 |

The path through the council is now at most 2 + 2 × 4.5 = 11 s. The shard's own path (a vote, its first entry and the change) could still add up to more,
but only if nearly every sync on it were the slowest possible. A timer went too: the manager used to delay striking an ended lease off its roll by a
millisecond, so that the waiting changes reached the log first. They now have a whole commit's start.
