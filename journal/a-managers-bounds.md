# A manager's bounds

**Problem.** A manager admitted 16,384 requests of each method, whatever their size. A client sent its request again every 6 s, and each waiting call probed and polled by itself. So waiting added work, and a crowd that had once fallen behind stayed behind.
[The bug's file](bugs/N690-N691-a-long-queue-was-never-answered.md) has the first two cures. This entry has the trace of what was left, and the design.

All real runs were on one host whose other cores were full, with disks in memory, and each was made once. Trust the counts before the rates.

## Tracing the standstill
`logs_stand_still.py` has 96 nodes on three cores, and 768 programs that append to eight logs. A release build of 5d8b73bc fell from 40 appends a second to none for up to ten seconds, and lost a lease in two runs of three.
A debug build with 36 nodes on one core is a cheaper case: it made 28 appends, none in the last 45 s, and lost eight leases.

| Found by | What |
|---|---|
| Each thread's time | The thread of timers took 40 to 55% of all processor time, in 250 wake-ups a second on each node. The threads that read replies took 15 to 20%. The manager's waited for a processor 85% of the time. |
| `perf` | Each waiting append had a timer of 20 ms (`await_announcement`, `reach_for_save`). Each waiting call also read two or three files of `/proc` four times a second. That tax grows with the waiters, and leaves nothing once it nears the whole. |
| Counters | Each waiting call probed its manager by itself: 1,200 to 2,000 probes a second. A manager that echoed late was taken for silent, up to 5,900 times in 11 s. All those calls were sent again, with complaints, and nine elections followed in that time. |
| The replicas' counters, each second | A crowd makes whichever node has it lag, so the shard was passed on every 3 to 20 s. The seconds without any append followed those moves. |

**Wrong guesses.** The thread of timers has nice -15, so it seemed to starve the one that reads replies. Giving it nice 0 changed nothing, and nor did giving the other -15. The cost was the number of wake-ups.
Renewals were thought to wait in the queue of tasks. Their answers are handled as they arrive, but the thread of datagrams must get the baton first, which a busy node's other threads held for over 90% of the time.

| Each step, in debug builds | 36 nodes on one core: appends in 30 s | 96 on three: calls failed as silent in 10 s, and the shard's moves in 40 s |
|---|---|---|
| Before | 28, with eight leases lost | 44 to 5,904, and four or more (a release build) |
| Calls stay in hand, probes are shared, leases go first | Not run | 3 to 63, and four. Its manager's lease lapsed four times. |
| A crowded shard stays for a minute, and the thread of datagrams leaves a note | 31, with none lost | None, and none. No lapse. |
| Waits look on common ticks, and at `/proc` once a second after two | 358, and all ended 20 s later | |

The standstill needed the last step, and the leases the others. These runs were before appends were made cheaper. With both, the 36 nodes make 45 appends a second and the 96 about 100, steadily, and the longest takes 13 and 23 s.

## The design
**Asking again** (`host/rpc/in_hand.rs`). After 4 s of each 6, a caller asks whether its call is in hand. The question follows the call on its connection, so a lost call, a lost reply and a stalled connection all end it at 6 s, as before.
It does not ask while earlier calls are still being answered. It also has the manager check its quorum, and asks another replica who leads, once a second for all its calls. It sends anew for a new lease, a new manager or a killed caller, and when it must forget 65,536 tokens that it has let go of meanwhile.

**Admission** (`host/rpc/admission.rs`). 48 MiB are for requests that are worked on, and 16 for those that wait, at about 2 KiB each. A kind of request may hold twice what is free, and a sender or a file as much as its kind could still get.
So no share is fixed, one flood can use half, and a newcomer finds room. The reserve for unlocks and for recalls' commits needs no number of its own: they are other kinds (`meta/claims.rs`).

No order of kinds is free of circles, since a recall can wait for almost any call of its holder's kernel. So a line in which nothing has ended for 3 s lets one request in beyond the bound every 50 ms. That trades a soft bound, of 0.4 MB a second during a standstill, for no deadlock.

**The sender's window** (`host/rpc/window.rs`). The same gates bound a node's calls to each shard: up to 512 of a kind, and 384 for one file. A failure narrows it by a quarter, an answer after more than 3 s by one call, and a timely one widens it by half a call.

**The order of tasks** (`host/backlog.rs`). It is unchanged until a run leaves tasks over. Then every fourth run, and one in each 50 ms, begins with leases and Raft, and the files take turns. Tasks that give way are let through in the same order.

## What failed
The simulator's manager pays 200 µs for each message, and is offered twice its best rate by 30 machines. All but the last row took that from a second or two, in which a burst of answers can exceed what the manager can carry.

| Design | Best, calls a second | Then |
|---|---|---|
| Refuse beyond the bound, and pace the refused calls' next tries ("Bound a manager's requests, and pace those that it refuses") | 1,513 | **None after 6 s.** A refusal costs as much as an answer, and first tries were not paced. The manager missed probes while it read them, and 729,000 calls failed as silent. |
| A window that narrows on failures | 1,513 | 1,050. The queue was over 4 s long, so a third of the messages were questions and probes. |
| It narrows on late answers too, and a reply counts as an echo | 1,903 | 1,020. Tasks that have given way come back one by one, so Raft sent three proposals at a time. That was so before, too. |
| Raft waits for the end of the run meanwhile | 2,408 | 1,950 |
| It goes first in every fourth run | About 2,400 | 2,000 to 2,100. In one seed of four a lease lapsed, since four runs took over a second. |
| And at least every 50 ms | 2,080 to 2,120 | 1,800 to 2,140 in six seeds, after a pause of a second or two at the start. No lease lapses. |

| Not built | Why |
|---|---|
| Asking by datagram | "No" would also be the answer while the call is still in the socket. |
| Fixed pools for kinds | Each would be small, and most would be idle. |
| Sharing by sender alone | A machine's calls to a hot log would fill its share, and hold up its other files. |
| A second, ordinary thread for timers | The trial with nice 0 showed no gain. |
| Trimming the heap while busy | A manager that had peaked at 80 MiB was back at 45 just after its crowd, and at 33 when quiet. Requests are now small enough for mimalloc, which gives pages back by itself. |

With the last design but no window, the rate is 924 and then nothing. With no admission, a flood of 30,000 creations takes 160 MiB of its manager, against 31. If calls are sent again, one whose commit takes 7 s never ends.

## Costs
- A plain call sends no further message. In a loop of `mknod` and `unlink` on four real nodes, `perf` puts under 0.5% of the nodes' time in the new functions. That misses what was inlined, and old and new were not timed side by side.
- Bounds and windows begin at level 9. Before that a client stops listening, so its copy must meet its first try at once.
- A crowded shard stays for 60 s, where a stand-in with a slow link stayed for 20, and a drain can wait as long.
- About 2,000 waits for locks are in hand at one node, where 16,384 were. Beyond that they take turns, and a deadlock among them is found later.
- A kill that Linux does not report is noticed within 1.5 s, and not 0.25, once a call has waited for 2 s.

**Not counted:** the recalls that a request sends, at about 4 KiB each, and replies that wait for a slow link. A call by way of a relay is still sent again every 6 s.

The wait for a call in hand has since been [bounded](bugs/N980-N981-N982-N983-finds-beside-the-crowds.md): a request is sent anew after 6 s, and then ever more rarely.
