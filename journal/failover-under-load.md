# A failover on a machine that is full

**Problem.** In the peak at 1,000 nodes on one host and one disk, a dead manager's file could be changed after 13.1 s, and the dead leader's
lease ended after 10.9 s. The target is 5 s. Some runs also cost a healthy node its lease. Syncs took 0.5 to 2 s, and a failover is five or six
in a row, so I expected to spend the time on the log's file: `O_DIRECT`, I/O priority, the file system's journal. None of that was the cause.

A workstation that is rendering on every core is in the same state as these nodes, only less so.

## How to see it
`scripts/scale deaths` now prints each failover's steps, from the nodes' logs. Two throwaway samplers did the rest. One read the kernel
stack of every thread that was not asleep. The other read the state and the scheduler's counts of each seat's datagram thread.

The manager's figure is one `chmod` from a node that is itself in the peak. It includes the election, a roll call of 667 leases, the end of
the dead node's lease if that is on the roll, and the commit. The leader's figure now runs to the commit that ends its lease. It used to stop
one commit sooner, so the old figures flatter.

## 1. The disk was idle
While 1,300 threads waited for it, the device answered in 1 to 2 ms and mostly had nothing in hand. The threads were in `wbt_wait`. The kernel
lets only a few writes into the queue, and passes each free place to a sleeper. That thread then waited for a processor, behind
hundreds of others, with the place in its hand. So the disk ran at the speed of the scheduler. The log's own thread was hastened already, but
it stood in the same line as the stores' threads, which were not.

Now any thread goes first for as long as it syncs (`runtime/directory.rs`). One run each, on 24 shared cores:

| | Before (`21a0f91`) | Hastened (`65302de`) |
|---|---|---|
| Syncs of a log over 262 ms | 19,226 | 83 |
| ... over 1 s | 1,452 | 0 |
| Saves: count; p99 | 4,088; 8.5 s | 7,003; 3.1 s |

`O_DIRECT` was not built. It would pass the throttle with the data, but not with the inode or the flush, which are two of a sync's three
waits here. With 1 to 25 writers and idle processors it gained nothing. I/O priority acts only after the throttle.

A 1 MB save costs about 23 batches in stores and at least 8 syncs of a log (212,000 and 76,000 for 9,313 saves, with the packs and the checker's
own load thrown in). Ten batches store its fragments, and about as many erase those that it replaces.

## 2. Then the leases failed
Faster disks let more work reach the processors. On the quiet machine, two runs of three now had 57,609 and 97,656 lapses, and lost a lease each.

- **The heap's lock.** On every seat the datagram thread slept on one address in the C library. All threads shared one arena, and its holder was
  waiting for a processor. Objects up to 32 KiB now come from mimalloc, which has no such lock. An idle node pays 2 MB.
- **Too much was urgent.** A seat's thread ran for 12% of the time and waited for 40 to 58%, behind other hastened threads. It now has three
  times their weight, and mostly waits for 10 to 25%. A call also does not probe until it has taken twice as long as replies have of late. That halved the probes.
- **Every other lock.** With all that, one run of three still lost a lease. A socket overflowed while no seat was behind, so some other node had stalled; I did not catch on what. There are several
  more locks, and the kernel's. Giving each a loan of priority would never be finished. So `runtime/rescue.rs` hastens *all* of a node's threads
  when it has heard no datagram for 0.6 s, until it does. Its thread never wakes while all is well.
- **The chair's planning** took 30 to 130 ms under the node's lock, every 0.6 s, for as long as any node was away. It now skips a case that it has seen.

Not built: hastening the whole of a seat for good. Its user's own reads and saves would then outrank the user's programs.

## 3. Elections waited for connections
Followers have no connections to each other, so an election began with handshakes, on threads that get a thirtieth of a core. In the worst run
it took 2.1 s from giving up on the leader to serving. Letters now go by datagram if they fit: always for the council, and for a shard until its term's
first entry is applied. So does the seats' testimony. Raft already allows for loss and reordering. The same step then took at most 0.3 s.

Ordinary entries stay on connections. Otherwise all metadata would be urgent, which is the mistake above.

## 4. Fewer syncs in a row
These matter where disks really are slow. In the simulator every sync takes 0.75 to 2.25 s, and a manager that has used its own shard is killed.

| Change | Saves |
|---|---|
| A candidate asks for votes while its own vote is synced. It says nothing as leader until that is done. | one sync of an election's three |
| A stand-in yields only to the preferred leader. It used to pass the group to a better stand-in after 1 s, in the middle of its roll call. | a second election and roll call |
| Changes that waited for a lease's end are logged before the entry that strikes it off. | the wait behind that entry's sync |
| A client asks again after 6 s. If its change is still in flight, it waits for that, and not for a barrier behind it. | one commit |

| Seconds until a file can be made, 400 seeds | Median | 90% | Worst |
|---|---|---|---|
| With the first two | 8.7 | 11.0 | 11.9 |
| and the third | 8.4 | 10.4 | 12.2 |
| and the fourth | 8.4 | 9.5 | 12.1 |

Before, 2 seeds of 60 took over 12 s. Now 1 of 400 does. The test is `a_failover_on_disks_that_are_all_slow_costs_a_few_syncs`, with its range of seeds widened.
What is left is the lease's 2 s, two commits to end it and one for the change. Each may first wait for a sync that is under way.

Why a request for votes may leave early: it promises nothing. A candidate that loses power before its own vote is synced has sent no entry in that term.
Only a synced log stands, so what it claimed of its log stays true.

**Considered and not built.**
- *Ending a lease in one commit,* by seats that pledge in memory to stop granting. It would save one commit of three. But a chair that died between pledge and
  commit would leave a healthy node a seat short, and that needs a mechanism of its own. With syncs of 50 ms there is nothing to gain.
- *Calling the roll while the first entry commits.* The roll call waits for the dead node's lease anyway.
- *Granting a vote before it is synced.* A voter that forgot it could let two leaders write one term.

[scale.md](scale.md) has the final figures.
