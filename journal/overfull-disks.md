# Three things that were left on overfull disks

## Saves of 5 to 6 s after one fault
**The problem.** About one seed in eighty of `larkfs-lab sim --cramped --lone-fault 8` had a save of over 5 s.

We traced every look for room in seed 3201470. No single wait was long. The call closed a file twice, and waited 1.9 s for room, then 1.7 s for the
failover, and then 1.4 s for room again. Each wait began without urgency, and took 1.5 s to be allowed its whole share of the reserve. So a segment of 4 KiB
waited for a second beside disks that had room for it.

The trace showed a second cause. A dead segment stays on its shard's list until every holder that is up has deleted it. A holder that has just died still counts as
up, so the round failed, and the manager slept for a second before it deleted anything else. Room was therefore freed slowest just after a death.

Now a save is as urgent as it gets after 0.6 s, accepts a worse stripe after 0.4 s, and looks every 0.1 s. The manager wakes for each new dead segment.

The table counts calls on spared nodes in the first 100 cramped seeds from 3201000, with a patch that we did not keep. The middle columns include waits for locks.

| | `ENOSPC` | ... after more than 4 s; 5 s | Other calls over 3 s | Seeds failed | Copied for each byte saved |
|---|---|---|---|---|---|
| Before | 2,553 | 11; 1 | 83 | 1 | 0.79 |
| Urgent after 0.6 s (kept) | 2,531 | 4; 0 | 34 | 0 | 0.81 |
| Urgent after 0.3 s, and refused after 1.5 s | 3,428 | 1; 0 | 24 | 0 | 0.81 |

The last row refuses a third more saves, among them some that a delete would have let through. With the kept row, 300 seeds had 931,077 calls and none over 5 s.
The price is that stores refuse twice as many puts, because more writers aim at the same room.

**What is left.** Those 300 seeds had 22 calls of 4 to 4.96 s, of which 15 ended with `ENOSPC`. In the two that we traced, the live data was 8% or more beyond the room of the nodes that were up.
So the 5 s hold with little to spare, and by measurement only: a call that closes a file several times can wait each time. Of 8,764 refused calls, eight were refused
when the live data, by the council's figures, would just have fitted. A hung disk is not covered: `sim --sick --lone-fault 14 --seed 165` has had saves of 5 to 13 s on such disks.
There the disk was found hung only after 10 s, and the cleaner's copies kept finding no room. One likely cause is that each round of deletes waits 5 s for the hung holder; we did not try a shorter wait.

## A replica without room
**The problem.** A replica that needed a snapshot refused it for as long as fragments filled its disk (`sim --heavy --seed 3603077`). Nothing moved them, and writers refilled whatever was freed.

| Option | Verdict |
|---|---|
| The council chooses another node | It needs each node's room and each shard's size in the reports. On evenly full disks no other node has room either. |
| The snapshot reserves its room, and the cleaner moves fragments away | Chosen. Fragments can live anywhere, and repair already makes room in this way. |

A reservation counts as used, so writers and repair go round the disk. It is renewed by each chunk, refused or not, and ends 5 s after the last.
A snapshot that would not fit even on a disk without fragments reserves nothing. That replica still stays behind, and status names it.

Of 40 seeds with `--cramped --heavy`, one still fails, as it did before (3600220). Metadata takes all of four disks of six, so a fragment has nowhere to be rebuilt. Status says `full`, and advises deleting.

## The drill on disks of 48 MiB
**The problem.** `larkfs-lab check --nodes 12 --capacity 48MiB --keep 500 --file-kib 4096 --may-fill` gave up waiting for "ok".

We suspected leaked space, so we stopped the load and counted. Files took 340 MiB, and deleted files that were still open took 14. With 8+2 parity that is 443 MiB, and the disks
held 467, of the 456 that twelve of them offer. Eleven offer 418, so after the last fault the files could not fit with no overhead at all. Status was right to say `full`, with the data safe.

Saying "ok" there would be false, and accepting `full` had been tried and taken back. So the drills now do what status advises (`lab/lab/src/check/operator.rs`): they delete
a fifth of the kept files, and go on requiring "ok". They do that only when everything has been rebuilt, and the files themselves take nine tenths of the size that `df` shows.
A repair that is stuck, or space that has leaked, still fails the drill.

### It did fail, and rightly
The drill failed twice with the files at 87%, and we put the rest down to deleted files that were still open or on their way out. That was a wrong guess, in part at least.
We lowered the share to four fifths, and it failed again, at 77%. We froze the load, and found that deleting a file from before the last death freed nothing. The shard kept all its older files for the dead node,
as it does when a new manager has no [open list](open-lists.md) for it. On the busy host that shard changed its manager about once a second, so we looked for moves that lose a list.

| A list was lost when | Now |
|---|---|
| The node died after the old manager had found it alive, and before the new one had asked it. | A shard that is too large to be kept whole saves every list before it moves. The new manager deletes each once its node has answered. |
| The node had joined the roll, and opened nothing. It then had no list to save. | It gets an empty one. |

Each has a test in `churn.rs`, in which all 64 files were kept before. We could not tell which of the two the drill had met: with logging added, it passed.
A manager that dies or stops within two seconds of another node's death still loses that node's list.

With both cured, the whole drill passed once with four fifths and once with nine tenths, which is the share again. In that last run, on a very busy host, one wait for "ok" took nearly all of its three minutes.
Before the cure, a run with three deaths, squeezed onto four cores, had failed with no large number of files kept for any node. We did not trace it.
