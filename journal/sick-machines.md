# Sick machines

## The problem
A dead machine costs the others about two seconds. A machine that is only sick could cost them any amount, because everything that
finds a death relies on small datagrams, and a sick machine still answers those. An outside check showed it on real processes:

| The machine | What happened |
|---|---|
| A manager whose link drops packets of over 1,000 bytes | Saves on healthy nodes waited for as long as the fault lasted. Status named nobody. |
| The same with 30% loss; with no TCP | Saves of 11 s; of 8 s. |
| A disk that finishes no write | Never named, and never replaced. |
| One unreadable sector in the table of fragments | The node took a lease, failed to open its store, and was restarted for ever. Each lease reset the wait for its rebuild. |
| A truncated `raft.db` | A panic in redb at each start. |
| A clone of the data directory | Each of its starts ended the real machine's lease. |

## One mechanism: quarantine
The code for a death is well tested, so a sickness is turned into a death. The map says that the member is quarantined, and
`ClusterMap::is_up` is then false for it. Elections, placement, reads from parity and the rebuild after `lost-after` needed no change.
Two questions were left: who decides, and what becomes of the lease.

### Who decides
- *Peers accuse, and the council counts the accusations.* To a sick node everybody looks sick, so this needs a quorum of accusers. But one
  waiting client may be the only witness, and an accuser cannot tell a sick peer from a busy one. Not built.
- *Probes of the full size, or over a connection.* That finds a blocked link, but each caller finds it alone, status learns nothing, and a
  disk is not covered. Not built.
- **Each node tests itself, and only its own word can have it quarantined.** The report rides on renewals, which every one of these faults
  lets through. A sick node can harm nobody but itself. The one accusation that existed already, of a holder that answers no recall, is now
  refused if the accuser's own link is sick.

A crash loop is the exception, since the node forgets its crashes. The council counts them in its replicated state, and not in the
chair's memory, because the node that keeps crashing may be the preferred chair.

### What becomes of the lease
- *A sick node gives its lease up.* This is the simplest, and I began with it. But at 1,000 nodes on one host, connections have been seen to
  stall for longer than a lease on healthy nodes, and three tests demand that such a node keeps its locks. No test can tell that from a
  firewall in every case. It would also stop an artist whose only trouble is a hung disk that the mount does not need.
- **It keeps the lease until somebody waits for it.** A manager has the lease ended if the holder's link is sick, and a recall has waited a
  second or another node wants its lock. So a wrong verdict costs a failover and a few seconds off duty, and seldom a lock.

The price is in the worst case: two seconds to find the sickness, and then two for the lease to run out. That leaves less than one to spare.

## Telling sick from loaded
This section describes the first test of links. [starved-or-sick.md](starved-or-sick.md) says how it has changed since.

A loaded link is slow, and a sick one is selective. So the test compares two things that a healthy link treats alike: a message of 10 KiB
over a connection, and small pings by datagram. The message is longer than a jumbo frame, or a wrong MTU of 9,000 would pass.

- A time limit on the message alone would miss 30% loss: the best of four tries often gets through within a second. So loss is measured by the
  pings: over 10 lost of 64, where 30% loses 19 on average and the simulator's rough weather loses 4.
- Rounds in which nothing was answered are left out, so a short outage counts neither as loss nor as patience used up.
- The link is sick only if none of four witnesses finds it sound. A majority would let two sick witnesses convict a healthy node in a small cluster.
- Testing all the time would cost an idle node about 40 KB/s. A test runs when a call has had to wait for or at this node, and otherwise every 5 to 10 s.
- A disk is hung after 10 s without a finished job. Saves and reads go round it long before, and a loaded disk can take seconds over a sync.
- If over a tenth of the nodes fail at once, no more are quarantined.

No node failed its test in these runs, on a host that was itself at a load of 200 on 32 cores: the peak on 16 nodes at 100 Mbit/s;
72 foreign TCP flows into one node, and 32 out of another; 48 spinning programs on one node's only core. At 1,000 real nodes on one host, healthy nodes do fail it ([quiet-host-stalls.md](quiet-host-stalls.md)).

Once, at a load of 300, three healthy nodes of twelve did fail it for three seconds, amid calls of over 3 s on most nodes. I did not find what had
stalled. Pings are counted on an urgent thread, and connections are served by ordinary ones, so each round now also waits for an ordinary thread to run.
Whether that would have been enough is not known.

## What the first version got wrong
The first sweep passed 89 seeds of 90. Longer ones, and other changes to the code, found these:

| Found by | The fault | The cure |
|---|---|---|
| A blackout with two nodes missing | A node that had crashed often was quarantined at its next start, so three of a stripe counted as down. | A node that files would wait for stays on duty, and readers use a quarantined node where parity is not enough. |
| The same | It was then given up and unseated, before the dead nodes' leases had ended. That cost the council its majority. | Its clock stands still until the council is steady. |
| 30% loss, one seed in 40 | A call took 5.03 s. Most likely it followed a replica's stale hint to the quarantined manager, and waited there. | Such hints are ignored for two seconds. |
| Real processes, large packets lost | The sick node took a new lease at once and gathered tokens again, so one save waited for two ends of a lease: 5.4 s. | It takes no new lease until it passes its test. |
| Real processes, after a wrong verdict | Managers went on ending a healed node's leases, and each end restarted its time under observation. | The chair ends such a lease only while the node still reports a sick link. |
| Reading the code | A manager's read of cold metadata has no way round a hung disk. | It resigns after 3 s. |

A hung disk among overfull ones can hold a save for 9 s, because the cleaner waits for that disk until its quarantine. I tried two cures, and kept neither.
- *A round of deletions waits half a second for it, and not five.* 1 of 40 such seeds failed, with or without; and with any sickness 7 of 110, against 2.
- *A disk that finishes no read for 3 s is hung.* That took a disk for sick that was only very slow, which a test forbids.

## Damage and clones
- A sector of the table of fragments that fails eight reads is written anew as empty, and the audit restores the 32 fragments that it listed.
  With over 16 such sectors the store is left alone, since the whole disk is failing. In the metadata, an unreadable sector is damage, as a wrong checksum is.
- After a crash redb takes the file's length on trust. Catching its panic is no option in a program that aborts, so the header's sector now also holds
  a length that the file is known to have.
- Taking the lease only after the store has opened would have cured one crash loop of many. Quarantine outlasts a new lease, and cures all.
- A clone asks at the node's recorded address before it touches its disk. The chair asks too. It no longer ends a lease because another address
  has asked for one, but waits until the holder has let it run out.

## Figures
The longest call on another node, with eight real nodes under the checker's load, on that same busy host. Each is one run.

| No fault | Killed | Large packets lost | 30% loss | No TCP | Hung disk | Crash loop |
|---|---|---|---|---|---|---|
| 0.8 s | 1.9 s | 3.7 s | 3.0 s | 4.2 s | 0.7 s | 1.9 s |

With twelve nodes at a load of 300, one run had 5.4 s with large packets lost (cured above) and 5.1 s with a hung disk (not traced).
After the cure, with the council's leader as the victim, the five sicknesses took 3.7, 2.9, 3.8, 1.7 and 2.5 s. Calls that needed nothing
of the victim took up to 1.5 s on that host, where they took 0.7 s with no fault. In the simulator a sick store holds them for 25 ms.

## A lease ended after the link had healed
At first any node that was in quarantine for its link lost its lease once somebody waited for its tokens or locks. But a quarantine lasts at least five seconds longer
than its cause. With messages held up for as long as 3 s, two runs in 3,520 on three nodes ended the lease of a node that had already passed its self-test again. The chair now
ends such a lease only while the node's latest renewal reports the symptom, and a node that passes sends a renewal at once.

## A crash loop that was never named
Among three nodes, a drill killed the chair every second for three minutes, and status never named it. Earlier drills had crashed the other two nodes, so the council took
the loop for a series of power cuts. It would have forgotten those crashes after two minutes, but each new chair starts its clocks again, and the loop made a new chair every few seconds.
The hung disk just before it had nothing to do with it.

The council now remembers the map versions of a node's last three crashes, where it kept a count. Another node shares the cause only if it has crashed since the first of those.
Comparing counts needed no new record, but would have waited for as many crashes as the others had ever had. Status now also names a node that keeps crashing and stays on duty,
because files need it or because too many others crash too.

## Left open
- On disks that are overfull already, two or three seeds in 100 have a save that waits 5 to 9 s for room, with a sick node as with a dead one
  (`sim --cramped --lone-fault 14`, with and without `--sick`).
- A disk that fails every call stops its node, which then cannot read who it is. Status calls it down, and only its own log says why.
- A link that is sick towards only some nodes passes the test if one witness is on the good side. [H7](bugs/H7-bad-paths.md) has since cured that.
- While the real machine is off, a clone cannot be told from a disk that has been moved, and takes its place.
