# Reading a file that never stops changing

## The problem
One read sees one version of a file. A manager gives out the extent map in windows of 256 extents, and the reader started again whenever two windows had
different versions. A log of 60-byte lines has 17,000 extents in a MiB, which is 68 round trips. With a thousand appends a second no 68 were ever alike, and
`head -c 1M log` never returned.

## Options
| Option | Verdict |
|---|---|
| Return a short read. | Programs and the kernel's page cache take that for the end of the file. |
| Record in the inode when old bytes last changed, so that appends do not count. | It cures the log, and leaves the same hang for a database that is written in place. |
| Answer the whole range at once. | A MiB can have a million extents, and a manager's turn must stay short. |
| Hold the writers back while a reader pages through. | Saves would wait for readers, for as long as any user cares to make it. |
| Keep old versions at the manager. | It needs memory for every replaced extent, with nothing to bound it but time. |
| **Log which ranges change, and send corrections.** | Chosen. |

## How it works
The ordinary read is unchanged. Only after two windows disagree does the reader ask for a *scan*. The manager then logs the ranges that are rewritten in that file,
and each answer first corrects what the reader already has and then goes further. The last answer therefore leaves a map of one instant. Nobody waits, and a file that
nobody scans costs nothing. The log is a hint with fixed bounds: without it an answer starts from the beginning, so losing it costs only time.

A scan ends provided that less changes inside its range during one round trip than fits in one answer, which is about a thousand separate writes.

A page fill had the same fault by another road: every commit recalled its token and made it start again. After one such try it now counts the token as lent,
so that writers wait for it, as they would for any later fill.

## Measured
Twelve nodes on a host with three times as many runnable threads as cores, eight writers and 20,000 lines. The read of 1 MiB took 0.7 s and 37 calls to the manager, about what
it takes with the writers stopped. `busy_files.rs` in the client's tests holds it for appends, overwrites, holes and changes of size, and compares each read with
every version that the file had.
