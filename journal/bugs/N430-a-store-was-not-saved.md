# N430: a store was missing straight after its `msync` or `fsync`

**Seen once,** in `jobs.py`, on a host with a load of 240. It is not traced. The build had the cures of N300 to N451, and it has not been seen without them.

**What is known.** Four programs on two machines change different bytes of one page, two by stores and two by `write`. The one that stores on node 1 was told that its byte was saved, and a `read` on a third machine then found a zero.
That was within about six seconds of node 1's kill and restart, which its keeper outlived. Node 1 logged no dropped writes of that file. The scenario reads only once, so the byte may have been lost, or only late.

**What did not show it.**
- Those four programs on each of twelve files, through 77 kills, 42 of them amid pauses of up to half a second: 24,000 saves.
- Four copies of the scenario on three cores for seven minutes, with kills for most of its faults.

**Ruled out by reading.** A page that was dirty or on its way at the kill. Its successor has no copy of it, so the other machine's saves would have had it refused, and that is logged.

**A bug with the same effect.** [N431](N431-a-retirement-outlasted-its-vnode.md) loses a confirmed store of these very programs at a restart, and logs nothing then. It has been fixed.
But it needs an earlier fence of the file on that node, and node 1's log has none. A fence is not logged if it finds only sent commits, or stores that changed no byte, and node 1 had lost locks twice, which can fence this file.
Of 79 such failures of a storing program on real nodes, 2 were not logged, and none of 51 simulated fences. So N431 fits only by that rare path, and this stays open.

**Also without result,** with N431's fix: the same programs in `lab/kernel` for 322 seeds, with threads that stall for up to 3 s, lost locks, and an `FSYNC` that is repeated after a restart.
That model lacks the keeper's own answers to write-backs, the witnesses, and Linux's marking of a page as unfilled when a write to it fails. Reading found no fault in those, nor in the scenario's check.

**Next.** Log each retirement of a vnode. Have the scenario read again, and say when the store and the save were made. That tells a loss from an old page on the reader's machine, and a store before the kill from one after the restart.

## The scenario itself, without N431's fix
We ran `jobs.py` with its own faults on real nodes at 4f3068ff, with each fence and retirement logged. N431's window was widened in both builds: witnesses were kept for 120 s, and not 5.

| | Kills | Starts that inherited a retirement | Stores that were not saved |
|---|---|---|---|
| Without N431's fix | 28 | 14 | 0 |
| With it | 12 | 0 | 0 |

So the scenario's schedule does lead into N431's state, and the fix ends that. But no store was lost, which also takes a dirty page and an empty buffer at the kill. And of 37 fences for a lost lock only one was not logged, and a logged one followed it. The sighting has none in its log.
That does not show that N431 was the cause, so the row stays. The sighting's own log is gone.

Following up the marking of a page as unfilled found [N500](N500-N601-N677-bytes-of-writes-that-never-arrived.md), which the kernel of the sighting does not have.

## A thousand aimed restarts
[N605](N605-a-crash-amid-a-truncation-undid-a-store.md) has this symptom too. But it undoes the store of the machine that was *not* restarted, and the sighting's store was on the one that was. So it is not known to have been the cause either.

`lab/bugs/searches/stores_through_restarts.py` has the sighting's four programs on two files, and storers that also truncate on ten more. Each reads its bytes on a third machine, after each save and before the next. Linux was 7.3.

| Build | Restarts | Confirmed saves | Missing |
|---|---|---|---|
| Without N605's fix | 50 | 4,329 | 5, all like N605 |
| With the fixes of N600 and N605 | 1,050 | 81,339 | 0 |

A first form of it had the four programs on every file, and a fifth that truncated at random. It found nothing in 400 restarts with the fixes, but nor did it in 100 without them, so it shows little.
The search loses no lock, as the sighting's node had, and its host was less loaded.
