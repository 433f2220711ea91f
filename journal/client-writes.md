# Write buffers

Reasoned unless it says measured.

## A list of edits, not a map of dirty ranges
A map would drop overwritten bytes before they are sent, but it loses the order of writes, and then the only prefix that
can be published is all of them. So a file's buffer is a list of edits in batches of at most one segment. No write is split
between batches, a commit takes whole batches from the front, and promise 3 and whole appends follow with no further
mechanism. The price is that a byte written twice within a second may be stored twice, until the cleaner comes. Only a write that
goes back over the last edit of the open batch is folded into it.

## Reading while a commit is in flight
Such a write may or may not be in the manager's answer. Painting it over the answer is harmless for the bytes, until another
node overwrites them; and for an append it counts the length twice. A snapshot of the buffer taken before asking is worse: it
can paint an old write over a later one of the same node. So readers and the committer share a fair gate. A reader holds it
only to fix its version, not while bytes are fetched, and a commit's answer brings the new token, so waiting for it costs about
what asking would have. Page fills cannot use the gate, because a commit elsewhere may be waiting for them; they plan again
if a commit ended meanwhile, and their pages are dropped after a change in any case.

## A wrong guess: appends
Reads committed any buffered appends first, and I took it that painting an append that slipped in after that "where the file
ends now" was harmless. It is not: another node's append can get there first. The simulator found a reader that followed a log
and saw torn records, within its first 300 seeds. Now painting stops at the first append, which is then concurrent with the
read (`an_append_made_during_a_read_is_not_shown_where_it_will_not_land`).

## A full cluster
Dropping the bytes and reporting the error once, as Linux does, lets a program that goes on writing leave a file with a hole
that no later `fsync` mentions. Failing the handle for good means that a log file never recovers. Instead the bytes stay, and
are tried again, for as long as the file is open; meanwhile writes and flushes fail with `ENOSPC`. They are given up only at the
last close, which has reported it, or when the lock that covers them is released. Truncating to zero still works.

## A lost lock
When a lease ends, the commit in flight is withdrawn rather than sent again, the rest is dropped, and every handle that could
write fails from then on. Reads through a handle that had locked fail too, because SQLite with a lost shared lock would read
half a transaction. Failing for good would need a restart of every long-lived program after one network outage, and clearing the
error once it is reported would let SQLite roll back without its lock. It clears when the error has been reported and the
program has then unlocked the whole file.

## What is not buffered
Holding back `O_TRUNC`, or a create, until the first commit would save one replicated round trip of a save. But it would not be
visible elsewhere when the call returns, and `O_EXCL` would have no single winner. A save by rename is create, commit and
rename: three calls, and no recall of the saver's own tokens (counted by `a_save_by_rename_recalls_nothing_from_its_own_node`).
