# H23: a node that had fallen behind with its recalls never caught up

**Found by** running the cases of `lab/bugs` on an overloaded host.

## How it showed
`kernel/second_pause.py` pauses a node that has a hundred files open, which another machine overwrites ten times a second. On a starved host, the node's calls of `lseek` then never ended.
Its managers ended its lease again and again, with "a node answers no recall". No data was lost or wrong.

## The cause
A manager repeats a recall for as long as it has no answer, mostly by datagram, since a connection may have stalled. That makes some twenty copies in 15 s.
The holder obeyed each copy afresh, and for a file that is open for reading, each sent the kernel another notice of growth through the guard.

So once a recall took more than 300 ms, the work multiplied, which made the next recall slower still. The guard had up to 650 threads waiting to report such notices.
Each notice also voids the answers by which the guard gives the kernel a file's true size after a lapse, and `lseek` waits for that. The end of the lease brought no relief, because the notices stayed in line.
The pause only began this. Any burst of recalls on a busy machine could have.

## The fix
A copy that arrives while its recall is being obeyed waits for the same answer (`client/session/recall.rs`). The manager would have taken that answer at the same instant from its first call, so it relies on nothing new.

It was also tried to hold a recall's answer while the guard restores that file's size, so that a steady writer cannot void each attempt. That made no difference in the runs below, and was left out.

## Tests
In the client's `repeated_recalls.rs`, a simulated kernel takes 50 ms for each notice, one at a time, while a hundred files are overwritten. Without the fix, its node loses its lease. The planted bug `recalls-are-obeyed-again` shows that.

These are runs of `kernel/second_pause.py` with debug programs, with each copy's five nodes on the same four cores:

| Copies at once | Before | After |
|---|---|---|
| 10 | None got past its first turn of four in 120 s. A build shared the cores. | All passed, in under 60 s. |
| 14 | Not run | All passed, in under 95 s. |
| 22 | Not run | None had ended after 200 s. Seven were still in their first turn, and in ten a lease was still ended for want of an answer. |

So a host can still be starved too far for this case. The last row was not traced.

## Cost
One entry in a table for each recall under way. The meter `client_recalls` no longer counts these copies. No format changes.

## Review
A tester looked for a way in which a shared answer could leave a node with old data, and found none. By reading, a serial names one recall, since each term has one manager. The first copy lets go of the tokens, and distrusts the calls in flight.
A token that is granted after that has a later serial, which the manager does not release at this answer. The list of files that are still read is made as the answer is given, for all copies alike.

On five real nodes, one node overwrote, appended to, truncated, gave away and replaced files, and moved directories. Two others kept looking by reads, mappings, `lseek`, `stat` and listings.
Meanwhile their guards and nodes were paused for up to 4 s, managers were paused, and 12% of packets were dropped. None of 328,000 looks in five runs was stale, no call failed, and no lease was ended for want of an answer.
Under like pauses, nodes obeyed 46% more recalls than managers had made before the fix, and 8% more after it. With writers that confirmed too early, the check found stale looks. `--cached-reads` was not tried.
The same review met a hang, [H34](H34-a-file-hangs-amid-appends-and-fills.md), which is older than this fix.
