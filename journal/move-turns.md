# Turns at moving directories

## The problem
A `rename` of a directory keeps its kernel's locks until every other kernel has followed it, since `getcwd` asks nobody. Following needs the same locks there, and one of them covers all moves between directories.
So two machines that moved unrelated directories waited for each other. Both moves were committed by then, and one returned after 100 ms while `getcwd` was old on the other machine (W13).
`getcwd_amid_moves.py` showed that at its 30th move, with no fault. The old mount had passed it by tracing the program.

## Options
| Option | Verdict |
|---|---|
| Never give way | Both wait 2 s, and one still returns first. |
| Hold the first program after its locks have gone | Linux sends no request after that point of a `rename`. |
| Answer the *committed* `rename` with `ESTALE`, and hold Linux's second try | That try must then be told false names. Not built. |
| Take a turn before any kernel lock | With warm caches, the first request already comes under the locks. |
| Send every mover back whose turn is taken | It uses up Linux's one retry at any contention, and an overlay may make several renames in one call. Not built. |
| **Wait for the turn under the locks, and be sent back only if they are in somebody's way** | Built. Nothing is committed yet, so the second try is told the truth. It waits at its directory's gate, with no lock. |

I had earlier rejected turns, because every move would wait for any dead mover. That holds only if a turn is a lock. It is advice: a manager keeps it in memory and ends it after 500 ms, and a mover goes ahead without it after a second.
The old giving way is still there for those cases. A move takes the turns of its two parents, and the root's if they differ, which are just the locks that Linux takes. Files take none.

A second try that fails inside the kernel, as with `EEXIST`, sends no `RENAME`. Its turn ends at once if a lookup has found nothing, and otherwise after 100 ms.

## What it gains and costs
`getcwd_amid_moves.py` passed five runs of five, with 680 to 1,132 moves in each. Two machines that move directories which the other holds took 1.7 s for 60 moves, and 4.2 s before, in one run each.

Movers that used to overlap now do not. These are moves a second, in three runs in turn, with a development build and five nodes on four cores of a busy host.

| | Before | With turns |
|---|---|---|
| One machine, within a directory | 180, 199, 195 | 192, 235, 184 |
| One machine, between two | 58, 51, 89 | 53, 67, 73 |
| Five machines, within one shared directory | 374, 396, 346 | **238, 273, 231** |
| Five machines, each between its own two | 109, 115, 124 | **84, 70, 105** |

## Turns that last while their movers live
On crowded cores the case failed again. Three timeouts ended in going ahead: the 500 ms, the second and the 100 ms above. I changed them together, and did not trace which had fired.
A holder now asks again every 500 ms, and its turn ends with its lease or after 3 s of silence. A mover that was sent back keeps its turn while its thread is in `rename`, for up to 3 s. So a dead holder costs the next mover up to 3 s, where it cost half a second.
Four old and four new copies side by side, with 24 busy loops on their four cores: 4 old failed and 0 new. Without the loops none failed. Six copies beside other work, at different times: 4 old and 0 new.

## What was left
Turns ran out or were lost with their manager, callers that could not be seen went ahead without one, and `rmdir` took none. [W13](bugs/W13-old-paths.md#on-the-present-mount) has the cures.
