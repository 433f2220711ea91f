# Waiters for a lock stand in a line

**The problem.** Among 400 machines, one `flock` passed 5.6 times a second ([N692](bugs/N692-an-unlock-wakes-every-waiter.md)). An unlock woke every waiter, and each paid for a barrier and a refusal in the log. Nothing kept order either: beside 352 busy workers, one waiter had starved throughout.

**The limit.** A turn is: lock, read a counter, write it, save, unlock. Two commits must follow each other, the lock and the save. With a round trip of 2 ms and disks of 1 ms, each takes 5.2 ms as its caller sees it, and the unlock must reach the manager and the next waiter hear of it. That is 12.5 ms, or 80 turns a second.

## The design
`manager/lock_waits/line.rs` is a state machine with no `await`. It decides only who asks the log first, so it needs no replication, and any mistake in it costs time and never a lock.

| Question | Answer | Why not otherwise |
|---|---|---|
| Who is told? | Whoever could have its lock, in order of arrival, up to 64 at once. That is an *offer*, for which the bytes are kept 50 ms, and twice what the last waiter took to come. | To grant the lock in the unlock's own entry would save a round trip. But a dead waiter would then hold it for a whole lease, and an interrupted one would have to give it back. |
| When? | As the unlock is proposed. The next request is planned after it, and commits only if it does. | |
| What of a newcomer who can wait? | Its request says so (`in_turn`, level 9), and is refused while the bytes are kept for somebody earlier. | A node makes one change of a file's locks at a time. A request that waited at the manager would hold up the very unlock that it waits for. |
| And one who cannot, or a node of level 8? | It waits for the offers to be taken, once, and then the log decides. | P11 allows no refusal without a holder. |
| Shared locks that overlap for ever? | The first waiter who is blocked *guards* its bytes for 200 ms. If locks outlast that, it stops until those have gone, and then guards for twice as long, [up to 3.2 s](bugs/N960-guards-grew-without-end.md). | Strict order deadlocks programs that work on Linux: `flock -s F flock -s F true` would wait behind a writer that waits for it. A guard that merely grew with its age would have every reader wait for as long as one long holder. |
| A waiter that is interrupted or killed? | Its node says so (`LeaveLine`, level 9). The answer says whether a lock is held, since a signal must not end a wait for one that is merely kept. | Waiters with a time limit leave from the front, so in a crowd of them every turn would begin with offers to nobody. |
| One whose machine has died? | Its offer runs out. After two such, all calls are ended, and those who are there ask again and keep their places. | At 50 ms each, a machine with 40 waiters would cost 2 s. |
| One who is always late? | Only earlier places can keep bytes from it, and its offer doubles with each miss, up to a second. | If any offer could refuse it, a line of slow machines would never move. |
| The work of an unlock? | The held locks are sorted once, so that each waiter costs one binary search. The walk ends as soon as all wanted bytes are taken, which in a crowd is at the first place, and after 4,096 places in any case. | |

A change of manager loses the order, and nothing else. The search for deadlocks is as it was, and follows only locks that are held.

## What is in a row in one turn
Traced in the model of Linux, with the file open `O_RDWR`, as the fleet's script has it. A trip is 2.1 ms there, and a round of Raft 3.2.

| Step | Before | Now |
|---|---|---|
| The unlock reaches the manager, and commits | ½ trip, 1 round | ½ trip. Its round overlaps the next steps. |
| The waiter is told | 1 round for a barrier, ½ trip | ½ trip |
| The lock | 1 trip, 1 round | The same |
| Two looks at the attributes, which brought no token | 2 trips | None: the lock's answer brings the token. |
| The right to read, and the recall of the last holder's right to write | 2 trips | None: that is recalled while the waiter comes. |
| The mark, before the first page of a handle that could store to it | 1 trip, 1 round | The same |
| The right to write, and the recall of the last holder's pages | 2 trips | 1 trip |
| The save | 1 trip, 1 round | The same |
| `close` tells the manager that the handle may live on in a mapping | 1 trip | The same. An explicit unlock comes before it. |

## What each change gains by itself
In that model, with each machine taking turns without a pause, and every save still announced to every opener, which takes 4.2 ms of each turn. The simulator repeats exactly.

| Milliseconds a turn | 4 machines | 40 machines |
|---|---|---|
| The line | 31.4 | 32.8 |
| With the token in the lock's answer | 31.4 | 31.7 |
| With the early recall instead | 29.3 | 30.7 |
| With both | 23.1 | 24.6 |

With no notices for a save that keeps the size, and three turns for each machine:

| `flock` | 20 machines, before | 200, before | 20, now | 200, now |
|---|---|---|---|---|
| Entries a turn | 22.6 | 202.7 | 4.6 | 5.0 |
| Requests a turn | 27.6 | 208.3 | 11.3 | 14.0 |
| Milliseconds a turn | 23.6 | 24.0 | 19.9 | 19.8 |
| The longest turn with its wait, s | 1.4 | 14.4 | 0.5 | 4.8 |

Messages take no processor time there, which is why the old code keeps its rate. Requests still grow a little, since each waiter asks again every two seconds.
When 400 machines each rest 9 s between turns, the longest turn takes 1.3 s with its wait.

## What it costs
A lock that nobody waits for has no line, and takes the same messages and entries as before.
Order costs turns where a few machines loop with no pause. The old code gave the lock back to the machine that had it, whose tokens were at hand. On seven real nodes of a busy host, in one run of 12 s with 14 programs a file, 40c8c4e3 made 717 turns and had a program wait throughout. A debug build with the line made 415, and its longest wait was 0.6 s.

## What stands in the way
A turn whose machine has to mark the file anew takes about 22 ms in the model, or 45 a second, against the limit's 12.5.
- **The mark** is 5.3 ms. It could be made while the waiter comes for the lock. But a program that only locks the file would then be marked too, and its machine's death would make the file count as lacking writes. That was not built.
- **The right to write** is one trip. Nothing says beforehand that a holder will write, and the token would have other machines' readers recalled.
- **`close`** is one trip, which an explicit unlock saves.

## Wrong guesses
- I expected Raft's rounds to be most of a turn. With the line alone, round trips for tokens were 12.6 ms of 31.
- The early recall and the token in the lock's answer each gain little alone. The token is refused while the last holder may write, and without it the node asks three times anyway.
