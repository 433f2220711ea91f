# Threads that clear a page after their node has gone

## The problem
Whichever thread gives Linux another size goes on to clear the rest of that page, at any later time ([K24](bugs/K24-stat-clears-the-last-page.md)). A running node keeps the size still until that thread is done.
A restarted node had forgotten it, and a node without privilege could not look at a closed file at all. Both forms were known only from reading.

`lab/kernel/tests/kernel/resizers.rs` stops a thread at each step, lets the file grow, and stores to its last page. This is what it gave on the code before.

| The thread | One or two restarts | No privilege | Neither |
|---|---|---|---|
| `stat` | Right | **Zeroes saved** | |
| `chmod`, `link`, `truncate` | **Zeroes saved** | **Zeroes saved** | |
| `ftruncate` | Right | Right | |
| The node's own errand | **Zeroes saved** | No errand, for a closed file | **A call fails,** if the file is closed and opened again meanwhile |

The row had named neither the errand nor `stat`. A killed thread finishes what it is doing in the kernel, so an errand outlasts its process just as a program's call does.
The last cell needed no fault. A cut was kept with the open file's state, which went at its last close.

## The rule
**What the node waits for, its next process waits for in the same way.** Each of the three is a note, from before its answer is sent until the node has seen it end.

| Note | Its end, for either process |
|---|---|
| A taker, which may not have taken its answer in | Its stamp shows, or the lock passes. |
| A resizer, which has the inode's lock | The lock passes. |
| An errand that has been given another size | Its thread has gone. Until then it is a cut if the file is open, and keeps openers out if not. |

A process can die between the note and the answer. That stamp would never show, and the lock's next holder could be waiting for it. But the request is then still pending, which the next process finds out anyway, and it forgets that taker.

## Options for the restart
| Option | Verdict |
|---|---|
| A restart does not finish until each such answer has been taken in | It does nothing for a crash, and one user's stalled thread would hold up a whole machine. |
| No notes: let each inherited inode's lock pass before its size changes | A `CREATE` and an errand have no such lock. And after every restart, each file's first look would wait for whoever has its lock. |
| Inherit a taker only as a holder of the lock | It could not deadlock on an answer that was never sent. But it stops no size from falling, and the record of the kernel's size would be wrong until the lock had passed. |
| **Notes** | Chosen. Only the file concerned waits. |

Nobody looks for most stamps, so `tar` would leave a note for each file, and the keeper reads all notes in a lapse. A thread's next such call proves that its last has ended, and erases that note.
At first the notes waited for level 8, in case the machine went back to 0b44131a, and so a cluster amid its upgrade kept the bug (N301). That was needless: 0b44131a takes a note that it cannot decode for an empty cell (`link.rs`), and its keeper skips it.
One that is never overwritten can come back after a second upgrade. It is then like any note whose call has long ended.
The other half of N301 is a limit. Pinning a file's old segments needs a manager that asks before it frees them, and 0b44131a's does not. Without a pin, the node could only copy the whole file, which nothing bounds.

## Options for a node without privilege
| Option | Verdict |
|---|---|
| Refuse to start | The demo and the tests run for ordinary users that way. |
| Call it a limit | It is none. The side door reached only open files because nothing else had needed more. |
| **The side door has every regular file** | Chosen. Such a node now runs the same rules, and four special cases have gone. |

A closed inode can be forgotten between the node's look and the answer at the side door, which then makes it anew. So that answer has the attributes on record, and not blank ones.
What such a node still lacks is fanotify and a look at other users' calls, as [the manual](../docs/fleet.md) says.

## Cost (reasoned)
One note for each `chmod`, `link` or `utimes`. One read of `/proc` for each errand that changes a size. Without privilege, the errands that a privileged node makes for closed files.

## Not shown
No real kernel has shown the loss, since a thread would have to stand still within a few instructions for a whole restart. No test forces a death between the note and the answer: the model sends both in one step.
